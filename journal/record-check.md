# A record check of `79a75d4`

An independent tester (a model) wrote the checker. It recorded clients' calls for 13 minutes under overlapping faults: TLS, clock steps, overload, expiry, network cuts, power losses, and empty or old disks on a majority.
It detected all 37 planted violations. Other work shared the machine, at load averages up to 230 on 32 CPUs. Restore, upgrades, capture, the `postgres` engine and the Python client were not covered.

Only one check failed: errors named a store that had no fault. Nearly all of those are from the run with old disks, where [K309](bug-K309-old-outbox-disks-fail-leased-reads.md) applied; they were not examined one by one.

| Promise and check | Checks | Violations |
|---|---|---|
| API-1,13 reason and code of other calls | 19009 | 0 |
| API-1,13 reason and code of reads | 48536 | 0 |
| API-10 each read of a burst gets one result | 29 | 0 |
| API-12,WRITE-18 schema covers earlier extensions | 4296 | 0 |
| API-17 LEASE_EXPIRED only with a lease | 4073 | 0 |
| EDGE-21,LIMIT-10 a deleted or expired stream refuses its producer | 1202 | 0 |
| EDGE-27 a write needs the append scope | 54 | 0 |
| FAULT-2 append without faults | 14 | 0 |
| FAULT-2 every replica serves every key | 144 | 0 |
| FAULT-2,23 every node recovers | 7 | 0 |
| FAULT-2,PAIR-2 a Raft member recovers from a disk fault | 70 | 0 |
| FILL-1,12 chunk follows its live checkpoint | 1108 | 0 |
| FILL-1,13,14 chunks in order and by end_generation | 2264 | 0 |
| FILL-2,11 backfill events that the model skips | 101467 | 0 |
| FILL-3 one final state | 431 | 0 |
| FILL-4,17 no generation before the opening | 417720 | 0 |
| FILL-6 second backfill of a store | 9 | 0 |
| FILL-7 resume | 325 | 0 |
| FILL-8 unique name | 287 | 0 |
| FILL-9,14 final state counts the applied chunks | 245 | 0 |
| GO-16 a producer fails only if fenced or refused | 3344 | 0 |
| GO-17 transaction that a producer reports as unsaved is not applied | 3344 | 0 |
| LIMIT-10,STAGE-5 a backfill does not expire early | 8 | 0 |
| LIMIT-10,STAGE-5 a staged transaction does not expire early | 22 | 0 |
| LIMIT-10,STAGE-5 a stream does not expire early | 4 | 0 |
| LIMIT-10,STAGE-5 idle state expires on time | 6 | 0 |
| LOOP-4,READ-9 a lease needs no coordinator (timing) | 63 | 0 |
| P1,FILL-9 acknowledged write is saved | 190228 | 0 |
| P1,P7,GO-16 stream order without gaps or repeats | 169283 | 0 |
| P10,HOST-4 one fault, move or burst fails no read (timing) | 7330 | 0 |
| P2,P6,READ-19,20,21,30 features | 227499 | 0 |
| P2,P6,READ-22,23,30,WRITE-5 walk, first page | 224271 | 0 |
| P2,P8,READ-26,27,30 documents | 76561 | 0 |
| P3,API-11 announcements increase | 42021 | 0 |
| P3,READ-6,18 at least every generation revealed before | 159425 | 0 |
| P3,READ-7,WRITE-3 at least the session's generation | 90222 | 0 |
| P4 STALENESS_EXCEEDED only with max_staleness | 5680 | 0 |
| P4 a read that waited for another store names no healthy shard (script) | 1 | 0 |
| P4,API-17 error names a shard that the read uses | 10163 | 0 |
| P4,LOOP-6 the named store had a fault (timing) | 10163 | 3844 |
| P4,READ-8,12 within max_staleness | 77007 | 0 |
| P5,READ-17,25 readable within the lease | 144028 | 0 |
| P6,WRITE-2 refused write is not applied | 3981 | 0 |
| P7 later than every write acknowledged before it | 191689 | 0 |
| P8,READ-2,28 documents with a walk filter | 79029 | 0 |
| READ-1 walk is not truncated | 315893 | 0 |
| READ-1,24 walk, later page | 91622 | 0 |
| READ-10 lease with max_staleness or a newer session | 2879 | 0 |
| READ-13,15 default read gets lease_ttl | 159425 | 0 |
| READ-15,16 retained for lease_ttl + grant_window | 4073 | 0 |
| READ-25 page token of another walk | 637 | 0 |
| READ-3 staleness is an upper bound | 403738 | 0 |
| READ-9,13 exactly the lease's generation, not extended | 181288 | 0 |
| SOURCE-1,P9 staleness covers the source | 8378 | 0 |
| SOURCE-1,P9 staleness covers the source, on a lease | 5083 | 0 |
| SOURCE-2 a lease on a cut-off gateway (script) | 1 | 0 |
| SOURCE-2 staleness is unknown before the first marker | 308 | 0 |
| SOURCE-2 staleness is unknown before the first marker, on a lease | 501 | 0 |
| SOURCE-2,P4 a new leader that missed a declaration (script) | 1 | 0 |
| SPAN-1 a span holds nothing else | 143 | 0 |
| STAGE-1 all parts or none | 11766 | 0 |
| STAGE-1 nothing is published between its first and last part | 10576 | 0 |
| STAGE-2 abandoned parts are never visible | 778 | 0 |
| STAGE-2 opening discards the parts | 670 | 0 |
| STAGE-3 resuming keeps every part | 604 | 0 |
| STAGE-4 a part is accepted | 9892 | 0 |
| STAGE-4 a repeated part is a duplicate | 852 | 0 |
| STAGE-6 no other transaction before the commit | 293 | 0 |
| WRITE-1 no write of a fenced epoch | 169283 | 0 |
| WRITE-1,2,10 outcome of a stream request | 20086 | 0 |
| WRITE-1,8,11,12 state covers every acknowledgement | 12680 | 0 |
| WRITE-1,GO-22 OpenStream fences and tells what is saved | 1958 | 0 |
| WRITE-10 duplicate | 526 | 0 |
| WRITE-15 duplicate has the original position | 9062 | 0 |
| WRITE-16 stream stays in its partition | 169359 | 0 |
| WRITE-18 type change | 217 | 0 |
| WRITE-19 schema only grows | 4296 | 0 |
| WRITE-3,14,P6 applied once, at the receipt's generation | 189412 | 0 |
| WRITE-8 state holds only applied transactions | 12680 | 0 |
| WRITE-8,9 OpenStream succeeds | 3081 | 0 |
| recovery a write is visible within 10 s without a fault (timing) | 183868 | 0 |
| (appends refused with OVERLOADED) | 12 |  |
| (disks lost: coordinator all empty) | 3 |  |
| (disks lost: coordinator all old) | 2 |  |
| (disks lost: coordinator most empty) | 2 |  |
| (disks lost: coordinator most old) | 2 |  |
| (disks lost: outbox all empty temporary) | 2 |  |
| (disks lost: outbox all old temporary) | 5 |  |
| (disks lost: outbox most empty temporary) | 2 |  |
| (disks lost: outbox most empty) | 3 |  |
| (disks lost: outbox most old) | 2 |  |
| (reads skipped for an unknown write order) | 8045 |  |
| (searches with a tie at rank k) | 18737 |  |
