# K88: a large generation never crosses a slow link

**Found by** an independent tester (a model): an acknowledged 30 MB append never reached a replica over 4 MB/s, so nothing later was published. With compression the script needs incompressible data.

**Cause.** The subscription's watchdog counted only complete responses, and allowed at most 6.4 s. The copy of a shard from a peer (3 s for a chunk) and the gateway's link to a store (2 s for a response) made the same mistake.

**Fix.** The call option `direct.OnRead` reports arriving bytes, and all three timeouts count them. A subscription that is behind in the middle of a response still tries the set's other two nodes first, because only one link may be slow, and then keeps its transfer. Calls that fall back to gRPC, as to an adapter without direct streams, still count messages.

**Test.** `TestLargeGenerationCrossesASlowLink` and `TestLargeStoreResponseCrossesASlowLink` in `test/streams`, `TestCheckpointWithALargeRowCrossesASlowLink` in `internal/store`, and `TestWatchdogKeepsASlowTransferOnceEachNodeHasBeenTried`.

**Cost.** One read of the clock for each read of a store's socket in the gateway.
