# K75: an idle cluster never refills lost backups

**Found by** an independent tester (a model): ten intervals after the location was emptied it had no backup, status still showed them, and the next loss of a replica was permanent.

**Cause.** The writer looked at the location only while its cached backup generation was below its own. A former writer reported its cached one for ever.

**Fix.** The writer lists its backups in every interval, and writes one if the listing calls for it. Other replicas report none.

**Test.** `TestIdleShardReplacesLostBackups` in `internal/store`.

**Cost.** One listing for each idle shard and interval.
