# K20: overload from 64 connections cut goodput

**Found by** a benchmark of the first release: goodput fell from 9,600 to 1,251 reads a second, and errors named healthy shards.

**Cause.** Admitted reads waited until they timed out at the stores.

**Fix.** The gateway refuses the excess early, a read that spent its time in the queue gets `OVERLOADED`, and the Go client refuses most of the excess itself. client-isolation.md has the figures: 92 to 98% of the capacity with 64 clients.

**Test.** `TestOverloadKeepsGoodputAndRefusesQuickly`, `TestDeadlineBehindOtherReadsDoesNotBlameTheShard`, and the `overload` schedule, which tolerates only `OVERLOADED`.
