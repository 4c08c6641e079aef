# Staged transactions

## Problem

A transaction had to fit one request of 32 MiB. A nightly job of 25,000 rows of 200 features stopped capture, and splitting it showed
readers half. A new copy of a table needs the same atomicity for gigabytes, with bounded memory, and with store adapters that know only
"apply generations in order".

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One huge generation | A generation is one message and one commit, so its size is the memory of every outbox node and store. |
| Stores keep the parts aside until the commit | They still apply them at the commit, and everything later waits as long. It changes every adapter and saves only the transfer. |
| Stores write the parts at once, under a future generation | The only design in which other streams stay visible throughout. But later writes then go *below* newer versions, which no engine, checkpoint or adapter supports, and an abandoned transaction has to be undone. |
| Deliver the parts as they arrive, and publish none until the commit | Publication stops for as long as the producer takes, and an abandoned transaction cannot be taken back. |
| **Keep the parts in the log, and deliver them after the commit in generations that are not published** | Chosen. |

## Design

**Parts** are ordinary entries of the stream's partition that the reader skips. They count as data, so cuts cover them as they come.
Giving them no size would have saved the empty generations, but the next cut of the partition would then scan gigabytes at once.

**The commit** is one entry that lists its parts, and whose size is theirs again. A cut can therefore end anywhere inside it by byte count
alone, and the sequencer needs neither the partition's log nor its leader. A run of small "release" entries, written by the partition's
leader, would have held publication for everyone if that partition lost its quorum halfway. The log is not trimmed between a
transaction's first part and its commit, which is all that an abandoned one costs, for ten minutes.

**A span holds nothing else.** If another stream's transaction were delivered in the middle, it could win one key and lose another to the
same staged transaction, which no order explains. So other appends come after it in any case, and the choice is only when they are
acknowledged. Acknowledging at once makes them stale while the stores apply, which fails `max_staleness` and session reads. So the span
follows the watermark, at most 48 MiB ahead, and the writers wait instead of the readers. It stops waiting for a watermark that has not moved for 500 ms.

**The coordinators must know before the stores have it.** They publish what the stores report, ahead of their own reads of the head.

| How they learn of a span | Cost |
|---|---|
| Publish only up to the last head that they have read | Up to 10 ms more visibility, always, and publication needs the link to the sequencer |
| Announce each span 256 generations ahead | The same dependence, after 1 s, and 256 empty generations for each span |
| Stores report it from their control record | Unsafe with released adapters, unless those fall back to the first row |
| **The group commits that it holds the span, and only then does it begin** | One more round before a large commit, nothing otherwise. A coordinator of the previous release never answers, so it cannot publish half. |

Two other places could expose or block a span. A `max_staleness` read fell back to a lagging shard's newest generation, which may be
partial; it now rounds down to one that was published. And a replica that pauses at its history budget inside a span waits for a floor
that cannot rise; the directive's `required_generation` exempts it.

## Measurements

`go test -run '^$' -bench Staged -benchtime 1x ./test/streams -rows 600000 -reads-per-second 10000`: rows of 200 floats, 490 MB, three outbox nodes, one feature
host, everything and the generator on 8 CPUs of a shared virtual machine with 1.5 to 7.5 cores of steal time. Three alternating runs.

| Step for each cut | Commit until visible, s | Slowest other append, s | Read p99 before; staging; commit, ms | Outbox leader's peak, MiB |
|---|---|---|---|---|
| 2 MiB | 3.7, 3.8, 3.8 | 3.6, 3.8, 3.8 | 64; 24; 177, then 22; 67; 33, then 79; 88; 120 | 383-392 |
| **4 MiB** | 3.4, 2.7, 4.0 | 3.3, 2.6, 3.8 | 47; 28; 51, then 47; 28; 32, then 53; 56; 95 | 379-421 |
| 8 MiB | 3.3, 4.0, 5.8 | 3.0, 3.7, 5.4 | 43; 68; 65, then 44; 52; 96, then 57; 81; 129 | 391-471 |

No read failed in these runs. The read latencies are the machine's: they cannot show whether the p99 stays within twice the normal one.
An earlier run with 2 MiB and 30,000 reads/s had 6.6 ms before, 42 while staging and 42 in the commit, on the same 8 saturated CPUs; in
another, reads failed even before the transaction.

The wrong guess was that the step sets the duration. 2 MiB for each 15 ms cut is 140 MB/s, but four times that gained nothing: the
feature host was the limit, in page faults for new memory and in writing its log. 4 MiB leaves a faster machine twice the rate.

One run of 2 million rows, 1.6 GB, with one outbox node and 5,000 reads/s on the busy machine: staging took 15 s, the commit 9.0 s, no read
failed, and the outbox's peak was 475 MiB.

## Shorter spans, and reads beside them

On 16 CPUs with files in memory, the wrong guess above was wrong in turn: a profile showed the hosts applying for a fifth of the time, and the span taking exactly one step for each cut interval. Its cuts now follow
each other at once, and only the watermark paces them. A commit of 800,000 rows of 200 floats went from 2.5 to 1.45 s, and other appends wait about 1.5 s for each million rows. A copy also
[leaves out unchanged items](resumed-copies.md).

Parts are limited to `backfill_events_per_second` in an open cluster. Read p99 in ms, for each half second of a copy of 400,000 rows beside 30,000 reads/s, one run each on 16 CPUs of a busy machine; it is 2 alone.

| Events/s staged; time between steps | While staging | During the span |
|---|---|---|
| 200,000; none | 7 to 17 | 20 to 27 |
| 100,000; 15 ms | 6 to 15 | 8 to 10 |
| 50,000; 40 ms | mostly 5 to 6, up to 26 | 3 to 8 |
| 200,000; none, with PostgreSQL and the outbox on other CPUs than stores and gateways (2 to 6 alone) | 2 to 6 | 30 |
| 100,000; 15 ms, likewise | 2 to 6 | 23 to 71 |

So staging harms reads only by competing for CPUs, and no tolerable rate cures that. The span harms them by itself. An execution trace of a host showed gaps of up to 39 ms between its reads while
both of its processors were held by goroutines that applied, or faulted in memory: the runtime polls the network only every 10 ms unless a processor is idle. With 12 shards on a host:

| Processors; applying goroutines | p99 during the span, ms | Span of 300,000 rows, s |
|---|---|---|
| 2; 12 | 23 to 76 | |
| 12; 12 | 9 to 15 | |
| 4; 12 | 9 to 22 | 0.87 |
| **4; 1** | 5 to 9 | 1.2 |
| **8; 2** | 3 to 13 | 0.8 |

A host now applies a span on a quarter of its processors. One with only two, as on a shared machine of 16 cores, still had 16 to 24 ms. None of these runs meets the target of twice the normal p99, and none was on a quiet machine.

Letting other appends pass a span was considered again. Acknowledging them at once, by cutting the whole span ahead of the stores, makes them visible no sooner, and turns the writers' wait into failed
session reads. Making them visible needs engines that write below a newer version, in every adapter, checkpoint and index. Neither was built.

## Limits

- Other streams are not visible, and not acknowledged, while the stores apply a large commit.
- A commit that waits for the coordinators, or for the previous span's publication, holds the later appends of its partition.
- A transaction that exceeds `history_budget` is published, but the replica then pauses until the floor has passed it.

## Listing a store

A new copy must delete the items that the source no longer has. A mutation "delete everything in this scope" would need patterns in
every adapter. Instead an outbox node reads a replica's checkpoint, which every adapter can produce, and returns the keys. It transfers
the values too and drops them, which is acceptable for a rare operation.
