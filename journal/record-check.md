# Record checks

[The promise check](promise-check.md) has the latest runs. Before them, `scripts/check-records` ran twelve clusters of real processes under faults for three minutes: two with `test/audit`, and ten with `test/recordcheck`.
An independent tester (a model) wrote the second, because the audit has one history, no invalid items or dropped columns, and one source that writes all data.
It rolls back every disk and the backup location, undoes refused rollbacks, and unmounts or loses the location. It derives ancestry from the times of those faults,
and not from the cluster's lineage. Other work shared the machine, at a load average of 30 to 150 on 32 CPUs.

## A record check of `1afedfab`

The next section's two runs were starved, so seeds 501 to 512 ran once more, with no measurement above them, at a load average of about 120. Every cluster recovered.
**It exited with 1, for two reports that we take for errors of the checker.** It was not repeated. Two other models read the changes. Both found the second explanation right,
and the first consistent but unproven. One found that the new clause admitted discarded branches, which is corrected. No planted error reaches that clause.

| Seed | Report | What the record shows | Change |
|---|---|---|---|
| 504 | 24 reads of a group outside the schema were answered | `ExtendSchema` was sent at 190.00 s, while appends were acknowledged until 190.21 s, and its connection was reset. The repetition met old disks and was refused. With the right disks back, default reads had the group and earlier leases did not. The run ended before another response listed it, so the model never learned of it | The recorder reads the schema at its end. This record cannot be checked again, because it lacks that response |
| 506 | One `INVALID_ITEM` for a mark that the read did not need | The node was marked in generation 11, the edge to it was added in 20, and the mark was replaced in 21. The read's session token required 20. The checker tried only 11, the newest that a client had seen | It also tries the later generations whose transactions preceded the response. The same record then passes, and its planted errors are still found |

| Promise and check | Checks | Violations |
|---|--:|--:|
| P1 refused disks, and a cold start without the marked location, acknowledge nothing | 5952 | 0 |
| P1 the final scan has each acknowledged write that no undetectable rollback has discarded | 73785 | 0 |
| P2 a response equals the model at its generation, also in a discarded branch | 399345 | 0 |
| P3 a default read contains every earlier publication that is not discarded | 306167 | 0 |
| P3 a discarded token gets no answer from another branch | 26228 | 0 |
| P3 a read contains the generation of each session token | 235673 | 0 |
| P4 a store error names a store that the read uses | 4224 | 0 |
| P4 staleness is within max_staleness | 50459 | 0 |
| P5 a lease gets its generation, and does not expire early | 151005 | 0 |
| P6 a transaction has one generation in a branch | 104440 | 0 |
| P7 a write contains every write that was acknowledged before it and is not discarded | 104240 | 0 |
| P8 a search repeats at its generation: on any gateway and replica, with or without the cache | 36427 | 0 |
| P8 an exact search, and that of one keyword, gives the top k | 6875 | 0 |
| P8 k matches give k hits, in order, each with the body and score of that generation | 24823 | 0 |
| P8 the mean recall of a run reaches the schema's | 5 | 0 |
| P9 SOURCE_LAGGING names a stream whose data the read uses | 14390 | 0 |
| P9 a default read gets SOURCE_LAGGING only if the source is at least half its bound behind (timing) | 9898 | 0 |
| P9 no answer pairs a write with a source that is older than the bound | 146901 | 0 |
| P9 staleness covers each source whose data the read uses | 130570 | 0 |
| audit: P1 | 52209 | 0 |
| audit: P10 | 24660 | 0 |
| audit: P2 | 195488 | 0 |
| audit: P3 | 159657 | 0 |
| audit: P4 | 14918 | 0 |
| audit: P5 | 30170 | 0 |
| audit: P6 | 53407 | 0 |
| audit: P7 | 50903 | 0 |
| audit: P8 | 102291 | 0 |
| audit: P9 | 30815 | 0 |
| audit: backfill retries | 780 | 0 |
| audit: backfills | 4929 | 0 |
| audit: errors | 62019 | 0 |
| audit: initial load | 121935 | 0 |
| audit: keys and entities | 71950 | 0 |
| audit: named vectors | 10173 | 0 |
| audit: own documents | 12282 | 0 |
| audit: pages | 6961 | 0 |
| audit: predicates | 42234 | 0 |
| audit: recovery | 2 | 0 |
| audit: restore | 16670 | 0 |
| audit: staged transactions | 2743 | 0 |
| audit: staleness | 179910 | 0 |
| audit: streams | 1505 | 0 |
| audit: walk filters | 41500 | 0 |
| errors: the reason is documented for the situation | 194052 | 0 |
| invalid items: INVALID_ITEM names a current mark that the read needs | 34068 | 1 |
| invalid items: no read that needs a mark is answered | 399345 | 0 |
| named snapshots: a snapshot is readable after its lease has expired, until it is deleted | 4721 | 0 |
| planted: a corrupted record is rejected | 159 | 0 |
| recovery: no process ends by itself, and service resumes after each episode | 10 | 0 |
| replacement and erasure: a group is its last finished replacement, with the erasures and later writes | 33834 | 0 |
| schema: a read is refused only for such a group | 29390 | 0 |
| schema: no read that names a group outside its generation's schema is answered | 399345 | 24 |

## A record check of `48a03651`

A third independent tester (a model) added the schedule `replacements`, in two further clusters. **Neither run found a wrong answer or a lost write, and both exited with 1.**
The machine was overloaded, at a load average of up to 560 in the first run and 710 in the last: measurements ran above them. So each cluster did much less than in earlier checks,
and recovery in time is not shown for this commit. K940 did not recur.

| Promise | How it is checked |
|---|---|
| A replacement makes a group exactly its chunks in one generation, and a cancelled one changes nothing | One client replaces a group continuously, beside a stream that writes it. Readers compare all of it with a model, through a split of its store |
| An erasure deletes an entity, an open replacement skips it, and an earlier lease still reads it | That stream also erases the group's entities |
| A named snapshot outlasts its lease, restarts and lost disks | Every check on reads with its token, until it is deleted after 80 s |

Not covered: a replacement or snapshot through a rollback, a change of members or the loss of a site, exports, P12's files, limited tokens, capture, the `postgres` engine and upgrades.
[Trials by hand](bugs/bug-k1060-load-and-token-limits.md) covered exports, that engine, restores, replay and an upgrade.

| Run | Violations | Finding |
|---|---|---|
| First, `074faced`, seeds 501 to 512 | 33 reads before the first schema was published, and 4 clusters without a final scan | The recorder's errors. It took four documented outcomes for failures: `ExtendSchema` that returns after 2 s, `GENERATION_NOT_PUBLISHED` in the scan, an election during the last append, and `genpin member` before any node listens. `aabe6249` waits for each. Another model read that: the checker is unchanged, but the last append and the scan may now be retried for their 2 minutes, and the wait for the schema is not recorded |
| | 1 probe of P10 failed after 5 s | The hosts of all three stores logged nothing for 3 s, their backups took 5 s instead of 0.3 s, and two groups elected. A stall of the machine's disk is inferred, not shown |
| Last, `48a03651`, the same seeds | Audit seed 501: set 0 did not recover without `outbox-2`, so the contents of that audit were not checked | K25. The audit waits 8 s for a demotion. The other two elected their leaders only 4 s before one lost its disk, and had not demoted it. They served once it was back |
| | Seed 505: no append for 60 s after a rollback, so it has no final scan | Every `OpenStream` missed the recorder's deadline of 1 s. Leaders were elected, reads were answered, and a generation took 2.5 s. Backups of the other clusters took up to 16 s in that minute. Overload is inferred, not shown |

Each missed planted error is that of a final scan which did not take place.

| Promise and check | First: checks | Violations | Last: checks | Violations |
|---|--:|--:|--:|--:|
| P1 refused disks, and a cold start without the marked location, acknowledge nothing | 5012 | 0 | 1996 | 0 |
| P1 the final scan has each acknowledged write that no undetectable rollback has discarded | 5654 | 0 | 16096 | 0 |
| P2 a response equals the model at its generation, also in a discarded branch | 66865 | 0 | 81116 | 0 |
| P3 a default read contains every earlier publication that is not discarded | 58096 | 0 | 64247 | 0 |
| P3 a discarded token gets no answer from another branch | 5225 | 0 | 4839 | 0 |
| P3 a read contains the generation of each session token | 25396 | 0 | 46287 | 0 |
| P4 a store error names a store that the read uses | 2695 | 0 | 2069 | 0 |
| P4 staleness is within max_staleness | 9347 | 0 | 9235 | 0 |
| P5 a lease gets its generation, and does not expire early | 54518 | 0 | 39787 | 0 |
| P6 a transaction has one generation in a branch | 9846 | 0 | 23736 | 0 |
| P7 a write contains every write that was acknowledged before it and is not discarded | 9737 | 0 | 23665 | 0 |
| P8 a search repeats at its generation: on any gateway and replica, with or without the cache | 18644 | 0 | 10137 | 0 |
| P8 an exact search, and that of one keyword, gives the top k | 3482 | 0 | 1853 | 0 |
| P8 k matches give k hits, in order, each with the body and score of that generation | 12341 | 0 | 6723 | 0 |
| P8 the mean recall of a run reaches the schema's | 5 | 0 | 5 | 0 |
| P9 SOURCE_LAGGING names a stream whose data the read uses | 19771 | 0 | 7548 | 0 |
| P9 a default read gets SOURCE_LAGGING only if the source is at least half its bound behind (timing) | 13255 | 0 | 4877 | 0 |
| P9 no answer pairs a write with a source that is older than the bound | 20371 | 0 | 25956 | 0 |
| P9 staleness covers each source whose data the read uses | 17273 | 0 | 22806 | 0 |
| audit: P1 | 19277 | 0 | 10265 | 0 |
| audit: P10 | 7909 | 1 | 13215 | 0 |
| audit: P2 | 108957 | 0 | 72182 | 0 |
| audit: P3 | 86571 | 0 | 67923 | 0 |
| audit: P4 | 7926 | 0 | 6436 | 0 |
| audit: P5 | 14176 | 0 | 4800 | 0 |
| audit: P6 | 19955 | 0 | 16742 | 0 |
| audit: P7 | 19105 | 0 | 10214 | 0 |
| audit: P8 | 43782 | 0 | 30877 | 0 |
| audit: P9 | 7574 | 0 | 2475 | 0 |
| audit: backfill retries | 125 | 0 | 112 | 0 |
| audit: backfills | 960 | 0 | 488 | 0 |
| audit: errors | 71840 | 0 | 38746 | 0 |
| audit: initial load | 85508 | 0 | 85764 | 0 |
| audit: keys and entities | 30105 | 0 | 21632 | 0 |
| audit: named vectors | 4247 | 0 | 3187 | 0 |
| audit: own documents | 4857 | 0 | 3783 | 0 |
| audit: pages | 1411 | 0 | 189 | 0 |
| audit: predicates | 17642 | 0 | 12829 | 0 |
| audit: recovery | 2 | 0 | 2 | 2 |
| audit: restore | 14045 | 0 | 8513 | 0 |
| audit: staged transactions | 1756 | 0 | 1462 | 0 |
| audit: staleness | 97281 | 0 | 72754 | 0 |
| audit: streams | 319 | 0 | 201 | 0 |
| audit: walk filters | 17421 | 0 | 12354 | 0 |
| errors: the reason is documented for the situation | 102050 | 0 | 94377 | 0 |
| invalid items: INVALID_ITEM names a current mark that the read needs | 5483 | 0 | 6518 | 0 |
| invalid items: no read that needs a mark is answered | 66865 | 0 | 81116 | 0 |
| named snapshots: a snapshot is readable after its lease has expired, until it is deleted | 3481 | 0 | 1739 | 0 |
| planted: a corrupted record is rejected | 159 | 2 | 159 | 1 |
| recovery: no process ends by itself, and service resumes after each episode | 10 | 4 | 10 | 1 |
| replacement and erasure: a group is its last finished replacement, with the erasures and later writes | 16934 | 0 | 7765 | 0 |
| schema: a read is refused only for such a group | 2609 | 33 | 4085 | 0 |
| schema: no read that names a group outside its generation's schema is answered | 66865 | 0 | 81116 | 0 |
| (acknowledged writes in discarded branches) | 619 |  | 1225 |  |
| (approximate searches that differ from the exact top k) | 3982 |  | 1663 |  |
| (approximate searches) | 6803 |  | 3775 |  |
| (audit: faults) | 385 |  | 246 |  |
| (cancelled replacements) | 15 |  | 20 |  |
| (epochs) | 65 |  | 48 |  |
| (erasures) | 109 |  | 141 |  |
| (finished replacements) | 28 |  | 45 |  |
| (rows that were erased during their replacement) | 28 |  | 35 |  |
| (recorded faults) | 659 |  | 456 |  |

## A record check of `e75a0d9d`

Another independent tester (a model) added the schedules `members` and `sites`, and searches of a changing corpus. Both engines ran each schedule, at a load average of 60 to 180.
**No run found a wrong answer or a lost write.** The contents of one audit of the last run were not checked.

| Promise | How it is checked |
|---|---|
| Members are replaced, added and removed through any crash | Kills, pauses, cuts, empty disks and cold starts during the change. The clients keep calling the removed node |
| After a demotion the others can restart | Service is required after one or both have |
| P11: the promises hold through the loss of one of three sites, and tokens work everywhere | Every check, with each call sent to a random site. Service is required during the loss, and with one link cut |
| P8: an approximate or keyword search repeats, and k matches give k hits with exact scores | Leased searches are repeated on any gateway, and compared with a model |
| The document cache and shared memory change no answer | Half of the searches use the Go client, with a cache that is smaller than the corpus |
| The `disk` engine keeps every promise | Every check |

Not covered: overload and several loops (the load is a few hundred calls a second for each cluster of `test/recordcheck`), the latencies and failover times of sites, `genpin site rebuild`, groups of five, changes of gateways,
the values of BM25 scores and the ranking of several words, erasure, capture and upgrades.

| Run | Violations | Finding |
|---|---|---|
| First, `b75665bc`, seeds 301 to 306, six clusters | 4 `SOURCE_LAGGING` | [K940](bugs/bug-k940-source-lag-outlasts-its-cause.md), open |
| Trials of the new schedules, 14 clusters | 3 runs saw no demotion | The schedule's error: `genpin status` shows a member that is down only as unreachable |
| | 1 run had no service after a restart | The schedule's error: it restarted a site while the demotion was in progress, which is K25. It now waits for the completion. Nobody else has checked these two corrections |
| | 11 `SOURCE_LAGGING` | K940 |
| Last, `e75a0d9d`, seeds 401 to 410 | 6 `SOURCE_LAGGING` | K940, in one case just after the stream's first marker |
| | Audit seed 401: set 1 did not recover, so it has no final scan | [K941](bugs/bug-k941-no-demotion-without-set-0.md), open |

| Promise and check | First: checks | Violations | Last: checks | Violations |
|---|--:|--:|--:|--:|
| P1 refused disks, and a cold start without the marked location, acknowledge nothing | 5013 | 0 | 4674 | 0 |
| P1 the final scan has each acknowledged write that no undetectable rollback has discarded | 17876 | 0 | 41223 | 0 |
| P2 a response equals the model at its generation, also in a discarded branch | 163854 | 0 | 254767 | 0 |
| P3 a default read contains every earlier publication that is not discarded | 107323 | 0 | 184868 | 0 |
| P3 a discarded token gets no answer from another branch | 30696 | 0 | 19133 | 0 |
| P3 a read contains the generation of each session token | 88357 | 0 | 149826 | 0 |
| P4 a store error names a store that the read uses | 1513 | 0 | 2615 | 0 |
| P4 staleness is within max_staleness | 19466 | 0 | 32742 | 0 |
| P5 a lease gets its generation, and does not expire early | 37065 | 0 | 87472 | 0 |
| P6 a transaction has one generation in a branch | 34195 | 0 | 60717 | 0 |
| P7 a write contains every write that was acknowledged before it and is not discarded | 34003 | 0 | 60531 | 0 |
| P8 a search repeats at its generation: on any gateway and replica, with or without the cache |  |  | 23104 | 0 |
| P8 an exact search, and that of one keyword, gives the top k |  |  | 4579 | 0 |
| P8 k matches give k hits, in order, each with the body and score of that generation |  |  | 16173 | 0 |
| P8 the mean recall of a run reaches the schema's |  |  | 4 | 0 |
| P9 SOURCE_LAGGING names a stream whose data the read uses | 3833 | 0 | 6670 | 0 |
| P9 a default read gets SOURCE_LAGGING only if the source is at least half its bound behind (timing) | 2688 | 4 | 4549 | 6 |
| P9 no answer pairs a write with a source that is older than the bound | 57876 | 0 | 86685 | 0 |
| P9 staleness covers each source whose data the read uses | 48602 | 0 | 79000 | 0 |
| audit: P1 | 59204 | 0 | 27268 | 0 |
| audit: P10 | 8529 | 0 | 11478 | 0 |
| audit: P2 | 178615 | 0 | 98311 | 0 |
| audit: P3 | 141379 | 0 | 99909 | 0 |
| audit: P4 | 13223 | 0 | 9868 | 0 |
| audit: P5 | 35707 | 0 | 24704 | 0 |
| audit: P6 | 60129 | 0 | 40495 | 0 |
| audit: P7 | 57349 | 0 | 26397 | 0 |
| audit: P8 | 87489 | 0 | 46855 | 0 |
| audit: P9 | 47048 | 0 | 25604 | 0 |
| audit: backfill retries | 1096 | 0 | 675 | 0 |
| audit: backfills | 6825 | 0 | 3292 | 0 |
| audit: errors | 65645 | 0 | 51943 | 0 |
| audit: initial load | 121427 | 0 | 116461 | 0 |
| audit: keys and entities | 60836 | 0 | 33840 | 0 |
| audit: named vectors | 8944 | 0 | 4731 | 0 |
| audit: own documents | 10836 | 0 | 5999 | 0 |
| audit: pages | 11520 | 0 | 4181 | 0 |
| audit: predicates | 34711 | 0 | 19432 | 0 |
| audit: recovery | 2 | 0 | 2 | 2 |
| audit: restore | 17297 | 0 | 9621 | 0 |
| audit: staged transactions | 2864 | 0 | 2394 | 0 |
| audit: staleness | 159914 | 0 | 101829 | 0 |
| audit: streams | 1835 | 0 | 773 | 0 |
| audit: walk filters | 35859 | 0 | 19237 | 0 |
| errors: the reason is documented for the situation | 99752 | 0 | 123533 | 0 |
| invalid items: INVALID_ITEM names a current mark that the read needs | 14471 | 0 | 22054 | 0 |
| invalid items: no read that needs a mark is answered | 163854 | 0 | 254767 | 0 |
| planted: a corrupted record is rejected | 56 | 0 | 124 | 0 |
| recovery: no process ends by itself, and service resumes after each episode | 4 | 0 | 8 | 0 |
| schema: a read is refused only for such a group | 10922 | 0 | 17145 | 0 |
| schema: no read that names a group outside its generation's schema is answered | 163854 | 0 | 254767 | 0 |
| (acknowledged writes in discarded branches) | 7482 |  | 5697 |  |
| (approximate searches that differ from the exact top k) |  |  | 3668 |  |
| (approximate searches) |  |  | 8984 |  |
| (audit: faults) | 508 |  | 435 |  |
| (epochs) | 84 |  | 95 |  |
| (faults: addition and removal of a member) |  |  | 6 |  |
| (faults: copy for a rollback) | 16 |  | 15 |  |
| (faults: cut during a member change) |  |  | 12 |  |
| (faults: cut link between sites) |  |  | 5 |  |
| (faults: cut) | 17 |  | 20 |  |
| (faults: demotion after cut) |  |  | 4 |  |
| (faults: demotion after empty disk) |  |  | 2 |  |
| (faults: demotion after kill) |  |  | 1 |  |
| (faults: demotion after pause) |  |  | 2 |  |
| (faults: empty disk during a member change) |  |  | 8 |  |
| (faults: empty disk) | 8 |  | 13 |  |
| (faults: end of the refusal) | 23 |  | 22 |  |
| (faults: kill during a member change) |  |  | 7 |  |
| (faults: kill) | 22 |  | 29 |  |
| (faults: loss of a site by cut) |  |  | 7 |  |
| (faults: loss of a site by empty disk) |  |  | 4 |  |
| (faults: loss of a site by kill) |  |  | 6 |  |
| (faults: loss of a site by pause) |  |  | 6 |  |
| (faults: lost backup location) | 2 |  | 1 |  |
| (faults: old disks except the archive) | 4 |  | 3 |  |
| (faults: old disks except the coordinators) | 5 |  | 6 |  |
| (faults: old disks except the replicas) | 7 |  | 6 |  |
| (faults: one-way cut during a member change) |  |  | 9 |  |
| (faults: one-way cut) | 8 |  | 13 |  |
| (faults: pause during a member change) |  |  | 9 |  |
| (faults: pause) | 23 |  | 21 |  |
| (faults: refusal expected) | 23 |  | 22 |  |
| (faults: replacement of a lost member) |  |  | 11 |  |
| (faults: replacement of a running member) |  |  | 10 |  |
| (faults: restart during a member change) |  |  | 7 |  |
| (faults: restart of a majority) | 14 |  | 15 |  |
| (faults: restart of a site while another is lost) |  |  | 9 |  |
| (faults: restart of the cluster) | 87 |  | 88 |  |
| (faults: undetectable rollback) | 16 |  | 15 |  |
| (faults: unmounted backup location) | 5 |  | 6 |  |

## A record check of `cd44eb6`

Not covered: capture and the `postgres` engine, upgrades, the fence of a skipped member, declared edge types and labels, and `restore --keep-later-writes`.

| Run | Violations | Finding |
|---|---|---|
| Trial, `f502836`, three clusters | 16 reads understated `staleness` | A wrong answer: [K660](bugs/bug-K660-freshness-outlives-a-rollback.md). Fixed |
| | 1 `HISTORY_MISMATCH` for a valid token | [K661](bugs/bug-K661-valid-token-called-discarded.md), whose record led to [K662](bugs/bug-K662-discarded-source-marker.md) |
| | The audit's scan of a restored cluster failed | The recorder left a restored source without a producer. Fixed |
| | 1 of 14 planted errors was missed, in both runs | The corruption was never applied. Fixed |
| First, `24998f4`, seeds 101 to 106 | 51 more of K661 | Its first fix was incomplete. Fixed |
| | 13 of the audit's P2, also counted under keys and predicates | In both generations that the examples name, a write without a receipt shared a unique key with another, so their order is unknown. The recorder is fixed |
| Last, `cd44eb6`, seeds 201 to 206 | 90 `SOURCE_LAGGING` without a lag | All before the stream's first marker, as documented. The new check was wrong; corrected, it finds none in the same records |
| | Audit seed 201 has no final scan, so its contents were not checked | The Python producer ended at the documented `HISTORY_MISMATCH` of wrong disks. The script now has it in the other audit |
| Seed 201 again, without Python | None | 286,184 reads under 266 faults; not in the table below |

| Promise and check | First: checks | Violations | Last: checks | Violations |
|---|--:|--:|--:|--:|
| P1 refused disks, and a cold start without the marked location, acknowledge nothing | 7379 | 0 | 6481 | 0 |
| P1 the final scan has each acknowledged write that no undetectable rollback has discarded | 25272 | 0 | 25635 | 0 |
| P2 a response equals the model at its generation, also in a discarded branch | 233730 | 0 | 244238 | 0 |
| P3 a default read contains every earlier publication that is not discarded | 152717 | 0 | 158220 | 0 |
| P3 a discarded token gets no answer from another branch | 41789 | 0 | 43940 | 0 |
| P3 a read contains the generation of each session token | 125072 | 0 | 130168 | 0 |
| P4 a store error names a store that the read uses | 2093 | 0 | 1410 | 0 |
| P4 staleness is within max_staleness | 28500 | 0 | 30407 | 0 |
| P5 a lease gets its generation, and does not expire early | 52513 | 0 | 55611 | 0 |
| P6 a transaction has one generation in a branch | 49559 | 0 | 47004 | 0 |
| P7 a write contains every write that was acknowledged before it and is not discarded | 49331 | 0 | 46794 | 0 |
| P9 SOURCE_LAGGING names a stream whose data the read uses | 6185 | 0 | 4897 | 0 |
| P9 a default read gets SOURCE_LAGGING only if the source is at least half its bound behind (timing) |  |  | 3531 | 90 |
| P9 no answer pairs a write with a source that is older than the bound | 82853 | 0 | 89670 | 0 |
| P9 staleness covers each source whose data the read uses | 71073 | 0 | 77508 | 0 |
| audit: P1 | 76166 | 0 | 42283 | 0 |
| audit: P10 | 24157 | 0 | 14314 | 0 |
| audit: P2 | 268432 | 13 | 135588 | 0 |
| audit: P3 | 215377 | 0 | 149494 | 0 |
| audit: P4 | 22037 | 0 | 20416 | 0 |
| audit: P5 | 55792 | 0 | 47574 | 0 |
| audit: P6 | 77534 | 0 | 71723 | 0 |
| audit: P7 | 73857 | 0 | 40966 | 0 |
| audit: P8 | 164362 | 0 | 73396 | 0 |
| audit: P9 | 77354 | 0 | 64753 | 0 |
| audit: backfill retries | 1321 | 0 | 1234 | 0 |
| audit: backfills | 8508 | 0 | 4877 | 0 |
| audit: errors | 70200 | 0 | 66968 | 0 |
| audit: initial load | 153713 | 0 | 156938 | 0 |
| audit: keys and entities | 103025 | 13 | 52067 | 0 |
| audit: named vectors |  |  | 7511 | 0 |
| audit: own documents |  |  | 9392 | 0 |
| audit: pages | 18703 | 0 | 9384 | 0 |
| audit: predicates | 63591 | 1 | 30281 | 0 |
| audit: recovery | 2 | 0 | 2 | 2 |
| audit: restore | 14929 | 0 | 10162 | 0 |
| audit: staged transactions | 3239 | 0 | 2866 | 0 |
| audit: staleness | 244554 | 0 | 174808 | 0 |
| audit: streams | 2341 | 0 | 1375 | 0 |
| audit: walk filters | 67986 | 0 | 30570 | 0 |
| errors: the reason is documented for the situation | 110435 | 51 | 117578 | 0 |
| invalid items: INVALID_ITEM names a current mark that the read needs | 21047 | 0 | 21524 | 0 |
| invalid items: no read that needs a mark is answered | 233730 | 0 | 244238 | 0 |
| planted: a corrupted record is rejected | 56 | 0 | 56 | 0 |
| recovery: no process ends by itself, and service resumes after each episode | 4 | 0 | 4 | 0 |
| schema: a read is refused only for such a group | 16497 | 0 | 18050 | 0 |
| schema: no read that names a group outside its generation's schema is answered | 233730 | 0 | 244238 | 0 |
| (acknowledged writes in discarded branches) | 11471 |  | 9002 |  |
| (audit: faults) | 500 |  | 515 |  |
| (epochs) | 102 |  | 93 |  |
| (faults: copy for a rollback) | 21 |  | 17 |  |
| (faults: cut) | 20 |  | 22 |  |
| (faults: empty disk) | 10 |  | 9 |  |
| (faults: end of the refusal) | 26 |  | 27 |  |
| (faults: kill) | 18 |  | 25 |  |
| (faults: lost backup location) | 4 |  | 3 |  |
| (faults: old disks except the archive) | 6 |  | 4 |  |
| (faults: old disks except the coordinators) | 7 |  | 5 |  |
| (faults: old disks except the replicas) | 4 |  | 9 |  |
| (faults: one-way cut) | 8 |  | 21 |  |
| (faults: pause) | 19 |  | 19 |  |
| (faults: refusal expected) | 26 |  | 27 |  |
| (faults: restart of a majority) | 21 |  | 12 |  |
| (faults: restart of the cluster) | 102 |  | 97 |  |
| (faults: undetectable rollback) | 21 |  | 17 |  |
| (faults: unmounted backup location) | 5 |  | 6 |  |

## A record check of `b6b4f0a`

Independent testers (models) wrote the checker. It recorded clients' calls in ten configurations, and in an idle cluster, for 380 s under overlapping faults: TLS, overload, network cuts, slow links, kills, lost members, shard moves, damaged disks,
empty or old disks on a majority, crashes of PostgreSQL, and restores. Other work shared the machine, at a load average of about 100 on 32 CPUs. It found no violation. Later commits revert that one (K457), and otherwise change only capture's host names, tests and documents.

- Upgrades, capture, the Python client, idle expiry and really full disks are not covered.
- An error may name a store without an injected fault if that store or a gateway answered a health check over 30 ms late, or if the coordinator measured that it was still applying. The table's last rows count those. The earlier checker below had no such allowance.
- Of three runs on `96146e8`, at a load average of 300 or more, none had a violation outside the timing checks. Errors that named a healthy store led to K431 and K432.

| Promise and check | Checks | Violations |
|---|---|---|
| API-1,13 reason and code of other calls | 17764 | 0 |
| API-1,13 reason and code of reads | 21937 | 0 |
| API-10 StreamContexts: a call ends after its last result | 347 | 0 |
| API-10 StreamContexts: a result has a pending id | 10801 | 0 |
| API-10 each read of a burst gets one result | 5 | 0 |
| API-12,WRITE-18 schema covers earlier extensions | 4808 | 0 |
| API-17 LEASE_EXPIRED only with a lease | 1163 | 0 |
| EDGE-21 DeleteStream succeeds | 31 | 0 |
| EDGE-21 a deleted stream refuses its producer | 645 | 0 |
| EDGE-22 ListItems has the keys of min_generation or later | 172 | 0 |
| EDGE-27 TLS: a call needs its scope | 10 | 0 |
| FAULT-2 append without faults | 16 | 0 |
| FAULT-2 every replica serves every key | 25 | 0 |
| FAULT-2 idle cluster: an operation ends within 30 s after its fault (timing) | 134 | 0 |
| FAULT-2,23 every node recovers | 8 | 0 |
| FAULT-2,PAIR-2 a Raft member recovers from a disk fault | 75 | 0 |
| FILL-1,12 chunk follows its live checkpoint | 545 | 0 |
| FILL-1,13,14 chunks in order and by end_generation | 1188 | 0 |
| FILL-2,11 backfill events that the model skips | 68406 | 0 |
| FILL-3 one final state | 299 | 0 |
| FILL-4,17 no generation before the opening | 218867 | 0 |
| FILL-6 second backfill of a store | 42 | 0 |
| FILL-7 resume | 155 | 0 |
| FILL-8 unique name | 126 | 0 |
| FILL-9,14 final state counts the applied chunks | 174 | 0 |
| GO-16 a producer fails only if fenced or refused | 2122 | 0 |
| GO-17 transaction that a producer reports as unsaved is not applied | 2122 | 0 |
| K166,K230,K234 a delayed OpenStream fences nobody | 837 | 0 |
| K166,K230,K234 a producer can reopen and renew its stream | 837 | 0 |
| K327 another open_request_id is fenced | 837 | 0 |
| K338,K351 GetSchema for a packed row decodes it | 2298 | 0 |
| K47 StreamAppends: a first attempt is no duplicate | 18180 | 0 |
| LOOP-2,WALK-1 pages of large reads | 483 | 0 |
| P1,FILL-9 acknowledged write is saved | 188896 | 0 |
| P1,P3 idle cluster: a repeated operation succeeds and is visible | 134 | 0 |
| P1,P7,GO-16 stream order without gaps or repeats | 133091 | 0 |
| P10,HOST-4,FAULT-14,16,17 one fault beside moves and bursts fails no read (timing) | 4704 | 0 |
| P2,P6,READ-19,20,21,30 features | 112512 | 0 |
| P2,P6,READ-22,23,30,WRITE-5 walk, first page | 131273 | 0 |
| P2,P8,READ-26,27,30 documents | 43501 | 0 |
| P3,API-11 announcements increase | 27229 | 0 |
| P3,READ-6,18 at least every generation revealed before | 129842 | 0 |
| P3,READ-7,WRITE-3 at least the session's generation | 31066 | 0 |
| P4 STALENESS_EXCEEDED only with max_staleness | 8140 | 0 |
| P4,API-17 error names a shard that the read uses | 1527 | 0 |
| P4,K37,K80 other errors name a store with a fault or a measured delay (timing) | 560 | 0 |
| P4,LOOP-6 STORE_UNAVAILABLE and STORE_LAGGING name a store with a fault or a measured delay (timing) | 1527 | 0 |
| P4,READ-8,12 within max_staleness | 20131 | 0 |
| P5,READ-17,25 readable within the lease | 51226 | 0 |
| P6,WRITE-2 refused write is not applied | 9848 | 0 |
| P7 later than every write acknowledged before it | 191296 | 0 |
| P8,READ-2,28 documents with a walk filter | 34707 | 0 |
| P8,READ-26 exact top k of dense float vectors | 3600 | 0 |
| PAIR-1 two members restart beside a lost one (timing) | 4 | 0 |
| READ-1 walk is not truncated | 160853 | 0 |
| READ-1,24 walk, later page | 29097 | 0 |
| READ-10 lease with max_staleness or a newer session | 1092 | 0 |
| READ-13,15 a read without a lease gets lease_ttl | 149973 | 0 |
| READ-15,16 retained for lease_ttl + grant_window | 1163 | 0 |
| READ-25 page token of another walk | 191 | 0 |
| READ-3 staleness is an upper bound | 193607 | 0 |
| READ-9,13 exactly the lease's generation, not extended | 68894 | 0 |
| REST-2 no partial transaction is restored | 976 | 0 |
| REST-2 restored reads equal the model at that generation | 9586 | 0 |
| REST-2 the restored cluster becomes healthy | 4 | 0 |
| REST-2 the restored cluster has exactly the writes up to its generation | 100715 | 0 |
| REST-3 an old token is refused | 4 | 0 |
| REST-4 streams have the position of that generation | 45 | 0 |
| REST-6 restore succeeds | 4 | 0 |
| SOURCE-1,P9 staleness covers the source | 46774 | 0 |
| SOURCE-1,P9 staleness covers the source, on a lease | 20730 | 0 |
| SOURCE-2 staleness is unknown before the first marker | 1976 | 0 |
| SOURCE-2 staleness is unknown before the first marker, on a lease | 19084 | 0 |
| SPAN-1 a span holds nothing else | 20 | 0 |
| STAGE-1 nothing is published between its first and last part | 1692 | 0 |
| STAGE-1,4 all parts or none, in order | 2013 | 0 |
| STAGE-2 abandoned parts are never visible | 1291 | 0 |
| STAGE-2 opening discards the parts | 279 | 0 |
| STAGE-3 resuming keeps every part | 567 | 0 |
| STAGE-4 a commit is accepted | 1336 | 0 |
| STAGE-4 a part is accepted | 8173 | 0 |
| STAGE-4 a repeated part is a duplicate | 616 | 0 |
| STAGE-6 no other transaction before the commit | 197 | 0 |
| WRITE-1 no write of a fenced epoch | 133091 | 0 |
| WRITE-1,2,10 outcome of a stream request | 12654 | 0 |
| WRITE-1,8,11,12 state covers every acknowledgement | 9611 | 0 |
| WRITE-1,GO-22 OpenStream fences and tells what is saved | 3059 | 0 |
| WRITE-10 duplicate | 344 | 0 |
| WRITE-15 duplicate has the original position | 8043 | 0 |
| WRITE-16 stream stays in its partition | 176709 | 0 |
| WRITE-18 type change | 88 | 0 |
| WRITE-19 schema only grows | 4808 | 0 |
| WRITE-3,14,P6 applied once, at the receipt's generation | 189172 | 0 |
| WRITE-8 state holds only applied transactions | 9611 | 0 |
| WRITE-8,9 OpenStream succeeds | 862 | 0 |
| harness: a run ends with a checked record | 14 | 0 |
| no crash | 134 | 0 |
| planted: each kind of violation is detected | 41 | 0 |
| planted: the best dense hit is missing | 98 | 0 |
| (appends refused with OVERLOADED) | 47 |  |
| (backup locations emptied) | 2 |  |
| (faults injected) | 177 |  |
| (faults: backup-outage) | 7 |  |
| (faults: lost-member) | 4 |  |
| (faults: majority-disks) | 3 |  |
| (faults: majority-old-disks) | 2 |  |
| (faults: postgres-crash) | 5 |  |
| (faults: rolling-restart) | 11 |  |
| (named store without an injected fault: a host of that store answered health checks over 30 ms late) | 6 |  |
| (named store without an injected fault: the coordinator measured that it was still applying) | 31 |  |
| (reads skipped for an unknown write order) | 2168 |  |
| (searches with a tie at rank k) | 10875 |  |
| (shards moved) | 217 |  |

## A record check of `e3906b9`

An independent tester (a model) wrote the checker. It recorded clients' calls in eight configurations for 9 minutes under overlapping faults: TLS, overload, network cuts, kills, shard moves, damaged disks, and empty or old disks on a majority.
It detected all 37 planted violations. Other work shared the machine, at a load average of about 120 on 32 CPUs. Restore, upgrades, capture, the `postgres` engine, the Python client and idle expiry were not covered.

Only one kind of check failed: 21 of 8,024 errors named a store that had no fault. They were not examined. In two earlier runs, those that the tester examined were missed deadlines of short reads, bursts or heavy walks.
A check of `79a75d4` with another checker had 3,844 of 10,163, nearly all beside old outbox disks ([K309](bugs/bug-K309-old-outbox-disks-fail-leased-reads.md)).

| Promise and check | Checks | Violations |
|---|---|---|
| API-1,13 reason and code of other calls | 14757 | 0 |
| API-1,13 reason and code of reads | 73172 | 0 |
| API-10 each read of a burst gets one result | 12 | 0 |
| API-12,WRITE-18 schema covers earlier extensions | 2603 | 0 |
| API-17 LEASE_EXPIRED only with a lease | 3522 | 0 |
| EDGE-21 DeleteStream succeeds | 62 | 0 |
| EDGE-21 a deleted stream refuses its producer | 643 | 0 |
| EDGE-22 ListItems has the keys of min_generation or later | 178 | 0 |
| EDGE-27 TLS: a call needs its scope | 10 | 0 |
| FAULT-2 append without faults | 12 | 0 |
| FAULT-2 every replica serves every key | 17 | 0 |
| FAULT-2,23 every node recovers | 6 | 0 |
| FAULT-2,PAIR-2 a Raft member recovers from a disk fault | 42 | 0 |
| FILL-1,12 chunk follows its live checkpoint | 738 | 0 |
| FILL-1,13,14 chunks in order and by end_generation | 1552 | 0 |
| FILL-2,11 backfill events that the model skips | 108950 | 0 |
| FILL-3 one final state | 292 | 0 |
| FILL-4,17 no generation before the opening | 228886 | 0 |
| FILL-6 second backfill of a store | 38 | 0 |
| FILL-7 resume | 203 | 0 |
| FILL-8 unique name | 145 | 0 |
| FILL-9,14 final state counts the applied chunks | 166 | 0 |
| GO-16 a producer fails only if fenced or refused | 4698 | 0 |
| GO-17 transaction that a producer reports as unsaved is not applied | 4698 | 0 |
| P1,FILL-9 acknowledged write is saved | 174102 | 0 |
| P1,P7,GO-16 stream order without gaps or repeats | 135228 | 0 |
| P10,HOST-4,FAULT-14,16,17 one fault beside moves and bursts fails no read (timing) | 5025 | 0 |
| P2,P6,READ-19,20,21,30 features | 118703 | 0 |
| P2,P6,READ-22,23,30,WRITE-5 walk, first page | 126204 | 0 |
| P2,P8,READ-26,27,30 documents | 43900 | 0 |
| P3,API-11 announcements increase | 21334 | 0 |
| P3,READ-6,18 at least every generation revealed before | 124991 | 0 |
| P3,READ-7,WRITE-3 at least the session's generation | 35159 | 0 |
| P4 STALENESS_EXCEEDED only with max_staleness | 15705 | 0 |
| P4,API-17 error names a shard that the read uses | 8024 | 0 |
| P4,LOOP-6 the named store had a fault, for timeouts below 1 s (timing) | 2246 | 18 |
| P4,LOOP-6 the named store had a fault, for timeouts from 1 s (timing) | 5778 | 3 |
| P4,READ-8,12 within max_staleness | 19753 | 0 |
| P5,READ-17,25 readable within the lease | 61282 | 0 |
| P6,WRITE-2 refused write is not applied | 3294 | 0 |
| P7 later than every write acknowledged before it | 177504 | 0 |
| P8,READ-2,28 documents with a walk filter | 37395 | 0 |
| P8,READ-26 exact top k of dense float vectors | 5100 | 0 |
| READ-1 walk is not truncated | 166120 | 0 |
| READ-1,24 walk, later page | 39916 | 0 |
| READ-10 lease with max_staleness or a newer session | 1271 | 0 |
| READ-13,15 a read without a lease gets lease_ttl | 144744 | 0 |
| READ-15,16 retained for lease_ttl + grant_window | 3522 | 0 |
| READ-25 page token of another walk | 256 | 0 |
| READ-3 staleness is an upper bound | 178955 | 0 |
| READ-9,13 exactly the lease's generation, not extended | 84142 | 0 |
| SOURCE-1,P9 staleness covers the source | 74107 | 0 |
| SOURCE-1,P9 staleness covers the source, on a lease | 25622 | 0 |
| SOURCE-2 staleness is unknown before the first marker | 7475 | 0 |
| SOURCE-2 staleness is unknown before the first marker, on a lease | 31559 | 0 |
| SPAN-1 a span holds nothing else | 28 | 0 |
| STAGE-1 nothing is published between its first and last part | 1545 | 0 |
| STAGE-1,4 all parts or none, in order | 1778 | 0 |
| STAGE-2 abandoned parts are never visible | 825 | 0 |
| STAGE-2 opening discards the parts | 176 | 0 |
| STAGE-3 resuming keeps every part | 360 | 0 |
| STAGE-4 a commit is accepted | 994 | 0 |
| STAGE-4 a part is accepted | 5852 | 0 |
| STAGE-4 a repeated part is a duplicate | 453 | 0 |
| STAGE-6 no other transaction before the commit | 133 | 0 |
| WRITE-1 no write of a fenced epoch | 135228 | 0 |
| WRITE-1,2,10 outcome of a stream request | 9689 | 0 |
| WRITE-1,8,11,12 state covers every acknowledgement | 6808 | 0 |
| WRITE-1,GO-22 OpenStream fences and tells what is saved | 1067 | 0 |
| WRITE-10 duplicate | 226 | 0 |
| WRITE-15 duplicate has the original position | 7995 | 0 |
| WRITE-16 stream stays in its partition | 164322 | 0 |
| WRITE-18 type change | 166 | 0 |
| WRITE-19 schema only grows | 2603 | 0 |
| WRITE-3,14,P6 applied once, at the receipt's generation | 173633 | 0 |
| WRITE-8 state holds only applied transactions | 6808 | 0 |
| WRITE-8,9 OpenStream succeeds | 548 | 0 |
| harness: a run ends with a checked record | 10 | 0 |
| planted: each kind of violation is detected | 37 | 0 |
| planted: the best dense hit is missing | 182 | 0 |
| (appends refused with OVERLOADED) | 47 |  |
| (backup locations emptied) | 4 |  |
| (faults injected) | 240 |  |
| (faults: majority-disks) | 7 |  |
| (faults: majority-old-disks) | 4 |  |
| (reads skipped for an unknown write order) | 5167 |  |
| (searches with a tie at rank k) | 11762 |  |
| (shards moved) | 393 |  |
