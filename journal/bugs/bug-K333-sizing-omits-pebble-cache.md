# K333: the sizing guide omits the memory of the `pebble` engine

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** A graph host that had loaded and read 3.7 GiB of nodes took 2,796 MiB with one shard and 4,598 MiB with 4. A build with cgo took 1,794 and 2,588 MiB. The guide had only the formulas of the `memory` engine, and said that shards cost little.
- **Cause.** Each shard has a block cache of 512 MiB. Without cgo, as in the release archives, that is on the Go heap, which grows to twice its live size.
- **Fix.** `docs/operations.md` has a formula for `pebble`. The memory is bounded as designed, so the code is unchanged. One cache for a host would lower it, but also the hit rate of existing hosts.
- **Test.** None, because only the docs changed.
- **Cost.** None.
- **No broken promise.** The memory use is unchanged. It is bounded, and within the formula that the guide now has; only the guide was wrong.
