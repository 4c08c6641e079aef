# Failing the reads that use a lagging source

## Problem

Capture was stopped, a contract was cancelled, and usage was appended. 15 s later a read without `max_staleness` returned the
active contract beside the new usage (K466). [Staleness](source-staleness.md) covered the source, but only a caller with a bound was protected.

Failing every read would turn one stopped capture into an outage of the whole cluster. So the cluster must know which data each
stream writes, and each generation needs a verdict for each stream, which every gateway applies alike, also to a lease.

## Who holds the clock

| Option | Result |
|---|---|
| The sequencer stamps each cut with the lags | Not built. A new sequencer leader knows only when it *applied* a marker, which is too late to bound its age. So each failover of the outbox would fail default reads until the next marker. An idle cluster would need heartbeat cuts, and the coordinator would have to read every cut before it publishes it. |
| The verdict travels with the data, and hosts refuse | Not built. It changes the public store protocol, and every adapter. |
| **The coordinators judge, from their reads of the head** | Chosen. They already date markers, followers included, so no failover loses a date. |

The first sketch kept the time at which each generation was first seen, and judged a generation when it was published. That timeline is
thinned, with an error of 1/64 of the age, so after a stall of ten minutes a healthy stream would have seemed 10 s behind. Each read of the head now
judges the generations since the previous read at once, and only the ranges that lag are kept. That is exact, and usually empty.

A generation counts as cut anew for as long as it is the head. That fails the reads of an idle cluster without any new cut. Once it has a successor,
its verdict is final, so a stalled publication changes nothing.

## Where the verdict lives

- **In the coordinators' log.** Held only in memory, it was unknown to a restarted leader while the outbox is down. That leader would have had to fail the
  default reads of every cluster, or to pass those of a lagging stream. The record has only the streams that lag, so it is normally 16 bytes longer.
- **In each publication.** A default read may be answered above its confirmed generation, and the first generation after an outage is the one
  most likely to lag. So the verdict cannot come only with confirmations.
- **In the lease and page tokens.** The alternative was a bound in the token, and a history of verdicts in every gateway. A gateway that starts later, or
  without coordinators, has no such history. A token now lists the streams that the read which got it could not have used, and is unchanged if there are none.

## Interruptions of the cluster

After a restart, a coordinator cannot date any existing marker. After an outage of the outbox or a long span, no stream has been able to report. In
each case a healthy stream seems to lag until its next marker, which for capture is up to 0.6 s away, and a rolling restart would have failed reads.
A leader therefore delays publication for up to 1.5 s after an interruption, instead of marking a stream that was healthy. Reads continue at the
previous generation, whose verdict holds. The first version did this only after a restart; one rule for all three cases was shorter.

## Write sets

The partition's leader adds each append's groups and edge types to the stream's record, so a write set reaches a cut together with the data, and
the archive and a restore need nothing new. A producer can also declare it, which capture does: only then do reads depend on a stream before its first write.

- **A learned write set needs the head first.** Publication normally runs ahead of the coordinator's last read of the head, by up to 50 ms. A lagging stream's first write to a group
  was readable for that long, and a lease kept it so. While a stream has no declaration, the leader reads the head as soon as a replica has a newer generation, and publishes no further.
- **Nodes are one bit.** A walk names no node type, and a node that is missing because its stream lags has no type to compare.
- **Unknown means all data.** Nothing has recorded what a stream of the previous release wrote. It counts as writing everything until its producer declares a set.
- **Sizes are bounded** by the same rule: a write set above 8 KiB becomes all data. Refusing the append would have stopped an existing program.
- **A deletion applies at its generation.** At first it applied as soon as a coordinator saw it. Writing the audit's check showed that a lease
  from before the deletion would then have understated its staleness.

## What was removed, and what stayed

Each stream now has its own freshness in coordinators and gateways, which begins when they first hear of it. Earlier generations therefore have no staleness,
however late the news arrives, so `unreported_generation` (K271, K272) and its bookkeeping in the sequencer, the coordinator and the gateway are gone.

`AnnounceSources` stayed, and now also waits until the declaration is in the coordinators' log. Without it, a leader that is cut off from the outbox would publish
a new stream's data without knowing that there is a source, and `max_staleness` reads would succeed for a moment after `OpenStream` (K148).

## Cost

Without sources, a read compares three empty lists, and a confirmation has three more bytes. With sources, a read tests its query against each stream that is older than the
oldest so far. Selecting, releasing and granting one read took 70 to 84 ns without sources, 80 ns with one and 120 to 180 ns with ten, on a busy machine and without allocation. The table of streams is sent on a `Confirm` call only when it has changed, at most once for each read of the head.

## A test without its precondition

`TestVerdictAndWriteSetOutlastRestartsAndTheOutbox` failed under the race detector, with an answer after the restart. It waited for `SOURCE_LAGGING` right after the stream's first marker.
In 27 of 32 logged runs that wait ended within 33 ms, at a generation before the marker, and all three failures were among those: the marker was then published as fresh, which it was.
The test now waits for an answer, and for the bound to pass, before it waits for the error.
