# K39: `OVERLOADED` without overload

**Found by** fault runs: on a new gateway under the full load, and once 4,106 times in a second without a fault, beside other work.

**Cause.** The old admission took a slow start for overload. The single event was never explained; a stall of the machine would give the same.

**Fix.** That code is gone. Overload now begins only once the queue has grown for 300 ms and holds 500 ms of work at the recent peak throughput, or 2 s with a cold cache.

**Test.** `TestNewGatewayRefusesNothingBelowCapacity`, `TestColdCacheIsNotRefused`, `TestShortPauseIsNotRefused`.
