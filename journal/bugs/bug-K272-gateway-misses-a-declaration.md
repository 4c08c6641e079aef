# K272: a gateway that missed a source's declaration understates staleness

**Found by** an independent tester (a model): after `OpenStream(follows_source)` had returned, a gateway that was cut from the coordinators reported a staleness of 10 s for a leased generation with nothing of the source.
Two more cases showed during the fix. The lease kept that staleness after the cut had healed. And `max_staleness` reads succeeded again if the gateway reached a new leader that could not read the outbox.

**Cause.** `OpenStream` waits only `grant_window` for a silent gateway, but the gateway used its staleness for longer. It dropped it only if it heard a publication while the source had no marker.

**Fix.**
- A gateway reports no staleness while its latest confirmation is older than `grant_window`.
- If the confirmation that ends such a gap has no staleness, the gateway discards what it knew: that leader may lack the declaration too.
- Every publication has `unreported_generation` (K271), and no generation up to it has a staleness, in whatever order the messages arrive.

**Tests.** `TestLeaseHasNoStalenessOnAGatewayThatMissedADeclaration` and `TestBoundedReadFailsIfTheGatewayAndTheLeaderMissedADeclaration` in `test/streams`;
`TestGenerationsBeforeAFirstMarkerHaveNoStaleness` and `TestStalenessOutlastsTheLatestConfirmationByTheGrantWindow` in `internal/gateway/selection`.

**Cost.** After `grant_window` without coordinators, leased reads succeed without `staleness`, and `genpin_gateway_staleness_seconds` is NaN.
If the next leader cannot read the outbox, `max_staleness` reads keep failing until it can.
