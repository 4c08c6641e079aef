# K1134: a new source counted as lagging after a failover

Seed 40756 of the simulation, with the `disk` engine on `b0494296`, violated P10: four probes got `SOURCE_LAGGING` for a stream that was 0.2 s old, and whose bound was 2 s. No answer was wrong, and the next probe, 71 ms later, succeeded.

| Time | Event |
|---|---|
| 27.42 s | `coordinator-1` is isolated, while the outbox has old disks |
| 30.48 s | The outbox continues after a cold start |
| 30.82 s | The stream, which was opened at 30.80 s, reports its first marker |
| 30.86 s | The probes begin, and the leader `coordinator-0` is paused |
| 31.00 s | `coordinator-1` leads, and the generation that it confirms lists the stream as lagging |

A member dates a marker by an earlier read of the head of its own. The new leader probably had none, so the lag was unknown, which counts against the read. That is inferred, and not traced.
It was found as the code was frozen, and is not fixed. The test is unchanged: `scripts/simulate -s 40756 '^TestRandomFaultsOnDisk$/^seed-1$'` fails at that commit.

Seed 40928, with the `disk` engine on `27e0aa51`, had the same error in one probe, just after faults on two coordinators. Its log shows no election then, so it may have another cause. It is not traced either.

## No leader can know that lag

Those commits are no longer in the repository, so neither seed can be repeated. `TestNewSourceLagsUnderANewLeaderOnlyUntilItsNextMarker` runs the inferred cause on the state machines, and shows the symptom.

A marker says that the source was read after a generation existed. To turn that into an age, some running process must have seen, on its own clock, that the generation did not exist yet.
If every coordinator that has seen it is lost or paused, the new leader gets the same inputs from a producer that reported 0.2 s ago and from one that reported an hour ago and stopped. The second must fail reads, so the first does too.
Only synchronized clocks would tell them apart, and the fault model has none.

A stream that was healthy in the last publication is not affected, because the leader keeps that generation until a new marker arrives. A new stream has no such generation. Its reads have failed since its declaration, and they go on failing for one more marker, which capture sends within 0.6 s.
Asking the third coordinator for its reads of the head would shorten that in some failovers. It was not built: a round between the members saves at most one interval of markers.

## Further seeds

On `69668dd7` and `bd095dfa`, four of 815 seeds failed a few default reads with `SOURCE_LAGGING`, although the source was within its bound. The causes below are read from their records, and not traced.

| Seed | What preceded it |
|---|---|
| 50163 | All three coordinators restarted just after the marker, so no running process could date it. One read failed |
| 50183 | The source was 1.5 s behind, with a bound of 2 s, and reported a marker 20 ms before the outbox lost power. The generations between two reads of the head are judged by the earlier marker, at the later time. Reads failed for 30 ms |
| 51094 | A power loss of all nodes, 2.7 s earlier. Probes failed for about 80 ms |
| 51313 | A power loss of the outbox, 3.1 s earlier. One read failed |

These verdicts err on the safe side. The checker is unchanged.
