# The outbox's log: who decides, and how often it replicates

## Problem

A subscriber that is 90 s behind reads entries from the disk, long after the state that judged them is gone. It must
still get exactly the accepted transactions. And 50,000 events/s arrive as thousands of small requests a second, on
machines where a wake-up costs more than an event.

## The leader decides before it proposes

The usual state machine deduplicates in `Apply`. Its log then holds refused and half-duplicate entries, and every reader
needs the verdicts, so they would be a second log. That design was not built. Instead the leader keeps the state that the
partition will have once its proposals are applied (`partition.Leader`), and proposes only within its own term. Every
entry applies unconditionally, and carries its stream's whole new record.

The price is three rules. A duplicate waits for the entries that it was compared with. A refusal also needs a read
barrier, because a deposed leader would refuse what the new one accepts. If a proposal fails, the leader's state is
rebuilt from the log.

Cuts describe themselves in the same way: each holds the sequencer's whole state except an unchanged schema. So other
sets store no cuts; they follow the head and ask set 0 for old ones. Entries and cuts both carry each partition's running
byte count, and a generation is delivered only if they agree. Without that, a set that lost all its disks delivers an
empty generation as soon as its leaders' empty entries reach the cut's offset (`TestCutWithoutItsEntriesIsNotDelivered`).

**The cap and P7.** A capped cut may hold B and omit an earlier committed A of another partition. That is allowed: A has
not been acknowledged, because acknowledgements wait for the cut. Everything that tells a producer that A is saved must
therefore wait too: duplicates, `OpenStream`, `GetStream`, and the expected sequence number in `SEQUENCE_GAP`.

## One round of replication per cut interval

`go test -bench Cluster -benchtime 1x ./internal/outbox`: three processes with GOMAXPROCS 4 on one disk, 4 partitions, a 5 ms
cut interval, 32 subscribers, 80% feature rows of about 250 B and 20% edges, 3 s. Each stream sends every 2 ms, as the Go
client does. The machine was shared (load average about 25 on 32 cores). Ranges are three alternating runs at 50,000 events/s.

| Version | Streams | Leader cores | Follower cores | Acknowledgement p50, ms | p99, ms |
|---|---|---|---|---|---|
| Propose on arrival (`fc2fd5a`) | 4 | 1.50-1.80 | 0.98-1.21 | 5.4-5.9 | 9.3-11.2 |
| | 16 | 2.39-2.53 | 1.53-1.63 | 6.3-6.5 | 10.9-12.7 |
| All partitions propose together, once per interval (`e88b84f`) | 4 | 1.13-1.14 | 0.61-0.63 | 6.0-6.9 | 10.6-24.7 |
| | 16 | 1.60-1.68 | 0.83-0.89 | 6.7-7.5 | 12.5-13.8 |
| And each batch is one Raft message (`c3d60d3`) | 4 | 0.95-1.09 | 0.51-0.58 | 5.9-6.4 | 11.9-13.1 |
| | 16 | 1.31-1.52 | 0.62-0.74 | 6.8-7.4 | 12.8-17.6 |

The wrong guess was that Raft's own batching would suffice. A round takes about as long as the gap between requests, so
most requests had a round to themselves. Holding them costs only about 0.6 ms at the median, because they were waiting
for the cut anyway, provided that the cut follows the batch: the batch's commit triggers it, and it may be half an
interval early. A batch of 256 KiB is proposed at once.

Saturated, at `fc2fd5a`, one run: one stream reached 731,000 events/s and eight 1,749,000, at 2.4 µs an event on the
leader and 0.9 on a follower. All 32 subscribers together replayed that log from the page cache at over 6M events/s. An
idle set with its subscribers used 0.07 cores on the leader and 0.05 on a follower.

**Not reached:** at 50,000 events/s an event still costs 19 to 30 µs on the leader and 10 to 15 on a follower, ten times
the saturated cost. Decoding and converting events is under a tenth of the leader's profile. The rest is paid per round and per
message: five fsyncs and eleven subscription messages per node and cut, and gRPC's hand-offs. Fewer partitions and a
longer cut interval should both help; the one attempt to measure them met a load average of 120 and is void.

## One partition, and fewer requests

`local` with 100,000 customers at 300 reads/s and 50,000 events/s from 8 streams, 8 s, on 8 CPUs of a shared virtual machine, alternating.
The machine's speed drifted by a third between runs, so the last column divides by the coordinators' cores, whose work is the same in
every row. The first two runs of a row had one process for each shard and at most 0.4 cores of steal time, the others had hosts and 4 to 13.

| Partitions | Client's request spacing | Cores of the three outbox nodes | Relative to the coordinators |
|---|---|---|---|
| 4 | 2 ms | 1.31, 1.02, 1.23, 1.33 | 3.4, 3.5, 3.4, 3.3 |
| 1 | 2 ms | 0.96, 0.83, 1.14, 0.97 | 2.7, 2.8, 2.7, 2.7 |
| **1** | **5 ms** | 0.61, 0.86, 0.91, 1.00 | 2.3, 2.5, 2.4, 2.3 |

One partition saves a fifth: each costs every node an fsync and messages for each cut. The spacing saves another eighth, and may add
1.5 ms to the mean visibility, which these runs could not resolve (p50 18.7 to 23.8 ms in all quiet runs). A cluster file without
`partition_count` still means 4, because an existing cluster cannot change it. The saturated rate of one partition was not measured again.

The leader's profile is flat after that: decoding 13%, validating and converting 13%, Raft's sends 15%, its log 13%, the scheduler 10%.
Not built: decoding straight into mutations, which would save at most 0.07 cores and duplicate the converter; and letting the client time one
request just before each flush, which would save about as much, but costs a whole interval whenever it is late.

**Not reached:** the whole cluster used 2.8 to 3.0 cores in three runs with hosts and 4 to 6 cores of steal time, against a target of 2. A cut interval of 10 ms, for
a visibility p99 of 30 ms, used 3.1 to 3.5 cores, and steal time hid what it gains. The quiet runs had a visibility p99 of 37 to 55 ms at 15 ms.

## Where leaders run

Set 0's partitions follow the sequencer's leader, so neither a commit nor a cut needs a message before the
acknowledgement. Other sets need those messages anyway, and spread their leaders, because a leader sends every byte twice.
This was reasoned, not measured.

## Noticing a useless node

Recovering, cut off, far behind and a stalled disk have different symptoms, but one test: every 200 ms a node reads the
head linearizably and waits until it has applied that head's entries. After 900 ms without success it ends its
subscriptions and reports itself unhealthy. At first such a node still held appends for 3 s while it waited for a leader.
Refusing them after 1 s without contact shortened the one-set failover test, whose clients pick random nodes, from 27 s to 6 s.

## A history that is behind its peers

If a coordinator, or a node of another set, has seen more than the sequencer holds, the sequencer's leader halts until it
restarts. A subscriber with the same claim is only refused: one replica with a stale disk must not stop every append. A
halt is not written to the log, so that a mistaken peer cannot end a cluster for good. Two gaps remain, both only after a
majority of set 0 has lost its disks: appends are accepted until the first such peer calls, and a generation that only
replicas have seen is not protected.
