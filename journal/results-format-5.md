# Checks of the release with format version 5

## Records of real processes

Independent testers (models) wrote a checker of their own, which is not in the repository. It records clients while nodes are killed, paused, cut off, replaced and given old or empty disks, and while shards move and split.
It rejected all 34 planted errors.

| Commit | Records | Reads | Writes | Faults and changes | Violations |
|---|--:|--:|--:|--:|---|
| `1c5c4a87` | 10 | 358,164 | 343,256 | 796 | None |
| `bf603020` | 22, four of them upgrades from `d64f3d93` | 676,385 | 449,142 | 1,702 | Three, below. No lost write or wrong data |
| `195a5af1`, after the last fix | 2 | 79,907 | 38,164 | 154 | None in 691,390 checks |

- A full disk ended one snapshot, which is K1942. That is the 4 and the 58 of the table.
- A repeated append was refused while five of six outbox nodes still ran `d64f3d93`, which is that release's K1418.
- A new probe of P10 was wrong: its gateway was cut from two of four coordinators, which is no minority.

The checker found none of K1930, K1940, K1941, K1980 and K2000, which came from reading. It leaves out BM25's scores, capture, loads, Python, TLS, the `postgres` engine and the loss of unsynced writes.
These are the counts on `bf603020`:

| Promise | Checks | Violations |
|---|--:|--:|
| ANN-2: the mean recall reaches the target, filtered | 22 | 0 |
| ANN-2: the mean recall reaches the target, unfiltered | 22 | 0 |
| P10: a gateway that is cut from a minority of the coordinators answers default reads | 77 | 1 |
| P12 (control): the scan finds a value that was not deleted | 581 | 0 |
| P12: no file has a value that status reports as erased | 4080 | 0 |
| P1: an acknowledged Erase is applied | 1332 | 0 |
| P1: an acknowledged write is in the final scan | 417792 | 0 |
| P2: a walk equals the model | 143538 | 0 |
| P2: a walk equals the model, with predicates | 33634 | 0 |
| P2: a walk equals the model, with reverse hops | 112096 | 0 |
| P2: features equal the model, with replacements, erasures and drops | 222754 | 0 |
| P2: no answer to a read that needs a mark, or a name outside its generation's schema | 483550 | 0 |
| P3: WatchGenerations ascends | 369870 | 0 |
| P3: a default read has every generation that was seen before it | 243397 | 0 |
| P3: a read has at least the generation of its session tokens | 119137 | 0 |
| P4: a store error names a store of the read, and a shard | 17106 | 0 |
| P4: staleness is within max_staleness | 81397 | 0 |
| P5: a default read grants a whole lease | 243397 | 0 |
| P5: a lease does not expire early | 141463 | 0 |
| P5: a lease or page token gets its generation | 234442 | 0 |
| P6: a refused, fenced or abandoned write is never applied | 3836 | 0 |
| P6: a repeated request is a duplicate | 4245 | 1 |
| P6: a write is applied once, in its receipt's generation | 424163 | 0 |
| P7: a stream is applied in order, each number once | 408038 | 0 |
| P7: a write follows every write that was acknowledged before its submission | 436742 | 0 |
| P8: a search repeats at its generation, on any transport and cache | 55867 | 0 |
| P8: documents equal the model | 55798 | 0 |
| P8: documents equal the model, by a named vector | 34244 | 0 |
| P8: documents equal the model, with own documents | 71960 | 0 |
| P8: k matches give k current hits, by approximate search | 76081 | 0 |
| P8: k matches give k current hits, by keywords | 31167 | 0 |
| P9: SOURCE_LAGGING names a stream whose data the read uses | 70678 | 0 |
| P9: a bounded read, and its lease, use no source beyond the bound | 65536 | 0 |
| P9: a default read, and its lease, use no source beyond max_source_lag | 186808 | 0 |
| REST-2: a restored store equals the model | 66 | 0 |
| REST-2: the restore succeeds | 22 | 0 |
| REST-2: the restored cluster recovers | 22 | 0 |
| SNAP-5: an export of a store equals the model | 491 | 0 |
| SOURCE-12: a new source applies to every read from when OpenStream returns | 15228 | 0 |
| WRITE-9: a delayed OpenStream fences no later producer, and recreates no deleted source | 7155 | 0 |
| backfill retries: one final state | 4313 | 0 |
| backfills: an acknowledged chunk is visible by end_generation | 15049 | 0 |
| errors: HISTORY_MISMATCH and IDENTITY_MISMATCH occur only during a rollback | 449 | 0 |
| errors: INVALID_ARGUMENT is true of a generation that the read could use | 11151 | 0 |
| errors: INVALID_ITEM is true of a generation that the read could use | 8689 | 0 |
| errors: REVERSE_EDGES_INCOMPLETE is true of a generation that the read could use | 918 | 0 |
| errors: a failure has a documented reason and code that fit the situation | 394953 | 0 |
| errors: only a read with a token gets LEASE_EXPIRED | 341 | 0 |
| initial load: no read sees a generation before the opening | 4292 | 0 |
| keys: resolved at the read's generation | 98609 | 0 |
| members: a restart beside silent voters has ended (count only) | 47 | 0 |
| named vectors: invalid_document_count and missing_vector_count are exact | 230770 | 0 |
| pages: a walk is never cut short silently | 31784 | 0 |
| recovery: a member change ends | 114 | 0 |
| recovery: a retried write ends within 90 s | 37885 | 0 |
| recovery: every member votes again after a sequence of faults | 161 | 0 |
| recovery: every node recovers, and every move ends | 22 | 0 |
| recovery: the cluster's own backfill ends within 90 s | 4313 | 0 |
| recovery: the final scan is complete | 22 | 0 |
| recovery: the right disks restore service after a rollback | 4 | 0 |
| recovery: two of five members recover from old or empty disks | 8 | 0 |
| schema: each result is an ancestor of the final schema | 1635 | 0 |
| snapshots: it has the lease's generation | 216 | 0 |
| snapshots: it is listed until its ttl ends | 4231 | 4 |
| snapshots: readable after the lease has expired | 38653 | 58 |
| staged: a resumed transaction keeps every acknowledged part | 2545 | 0 |
| staleness: covers each source that the read uses | 225639 | 0 |
| staleness: covers every acknowledged write | 482418 | 0 |
| streams: STALE_REQUEST names a higher epoch | 7120 | 0 |
| streams: opening a stream fences its previous producer | 1292 | 0 |
| streams: the state covers every acknowledged transaction and checkpoint | 34645 | 0 |
| upgrade: the format version rises to 5 | 4 | 0 |

## The simulation

| Commit | Seeds | Failures |
|---|---|---|
| `69668dd7` | 315, from 50001 | 50163 and 50183: [K1134](bugs/bug-k1134-new-source-lags-after-a-failover.md). 50003: the schedule's own error, below |
| `bd095dfa`, after the last fix | 500, from 51001 | 51094 and 51313: K1134 |

So the target that 500 new seeds pass is **missed**: 498 did. In each failure a few reads got `SOURCE_LAGGING` within seconds of a restart. None lost data or had a wrong answer.

With seed 50003 the schedule gave a set empty disks before it had any entry. The set rightly began on those, so the return of its own disks lost all of its data, and it refused to serve. The schedule now creates an entry first, as it did for old disks.

## The reproductions of the known bugs

On `69668dd7`, 294 of 310 scripts pass unchanged. The other 16 are these. The adapted copies and the repetitions ran on `bd095dfa`.

| Scripts | Result |
|---|---|
| K25, K1400 and K1401 | Fail. They are known issues |
| Six of Kafka capture | They have the released settings of Debezium, or accept only another error. Capture waits or stops, and no value is wrong. Their [adapted copies](adapted-reproductions.md) pass |
| Four others | Their setup no longer works, and their adapted copies pass |
| `old_server_loses_updates`, `python_fork_hang` | They could not install their programs without a network, and pass with one |
| `move_ends_postgres_host` | Its new cluster had no leader for 60 s, and no log was kept. It passed 45 repetitions. A port that a concurrent script took is suspected, but not shown |

The differential test of Debezium passed 50 further seeds before the fixes of K1990 to K1992, and three after them.
On a loaded machine, Kafka capture took 117,000 to 167,000 events/s of JSON, so the target of 180,000 is not shown. `load --replace` of 40 million scores was not timed again.
