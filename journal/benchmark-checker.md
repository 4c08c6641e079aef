# Checking every answer at full rate

**Problem.** Every answer must be compared with the source at its generation: 30,000 answers of 22 KB a second beside the servers
on one machine, and ten times that from many machines. Any read can depend on any writer, through hot keys and documents.

## Decisions

Only the chosen designs were built. The figures of the others are arithmetic.

| Question | Chosen | Rejected |
|---|---|---|
| What the model stores | A stamp per written version. Content is a function of (seed, key, stamp), and the initial load is stamp 0, which takes no memory. | Values: 32 GB of features alone in `full`, on every worker. |
| How workers share it | A transaction is a function of (seed, stream, sequence). Workers exchange receipts and each rebuilds all writes. | Sending answers to the owner of a key: documents have no one owner. A hub relaying receipts: it would send each receipt once per worker. |
| When an answer can be checked | When every stream's frontier has passed its generation. A committed generation cannot hold a transaction submitted later, so the frontier needs no clock, and a receipt below it is itself a P7 violation. | "Every transaction submitted before the read returned has its receipt": that compares times across machines. |
| What waits meanwhile | About 1 KB of (key, written generation, digest). | The response: 660 MB for each second of an outbox failover. |
| Version lookup | Pointer-free chains with links that skip 32 and 1,024 versions. | A slice per key: millions of objects for each garbage collection to mark. |
| Unknown outcomes, upper-bound receipts, backfill chunks | The key has several permitted versions, and the one that the answer shows is selected. | Skipping the key: one unknown write would leave a hot key unchecked. |
| Pacing | `select(2)` with a microsecond timeout. | `time.Sleep`: Go's poller rounds waits up to a millisecond, which would count as read latency. |

## Measurements

On a shared 32-core AMD EPYC with a load average above 20, so these are upper bounds.

| What | Figure |
|---|---|
| `BenchmarkCheckAnswer`: digest and compare one answer, with its 20 scores recomputed | 18.5, 21.2, 21.8 µs |
| `BenchmarkApply`: 30M events of `full` | 578 ns an event; 9.6M keys; 1.4 GB resident |
| The whole generator in `local` at 5,000, 15,000 and 30,000 reads/s with 50,000 events/s | 1.7, 2.4, 3.4 cores |
| 30 workers on loopback, 6,000 reads/s without text and 100,000 events/s | 0.44 cores each; 160,184 answers checked, none unchecked |

So 500,000 events/s cost each worker about 0.3 core and 1.4 GB in the first minute. Superseded versions are dropped after two
minutes, but the newest stamp of each written key stays, so memory keeps growing with the number of distinct keys. 300,000 reads/s
from 30 machines was not run.

## What went wrong

- The first 30-worker run failed with `STREAM_FENCED` on a stream that had one producer: the stream had been opened twice. The client
  retries `OpenStream` on another node when one is slow, and an abandoned attempt can be applied later. `OpenStreamRequest.request_id` (`34e2e27`) makes it idempotent.
- The round trip was first the duration of `Dial`. On a saturated machine it gave a p99 of 8 ms on loopback, which would have loosened any latency
  target stated in round trips. It is now the kernel's own handshake time, from `TCP_INFO`.
- The control sends unbatched calls, and under the race detector on a saturated machine it could not hold 500 reads/s. Its test uses 50.

## Limits

- The promise named for a wrong row (P1, P2, P6, P7 or P8) is a diagnosis from what else the answer shows. The count is exact.
- Between workers, the real-time order of default reads is checked with up to 20 ms of delay, the period of the exchange.
- While a write's outcome is uncertain, a paginated walk that it touches is checked row by row, not for missing rows. An unknown transaction is not
  checked for atomicity.

## The model at the carrier's size

A worker needed 14 GB for 15 minutes at 180,000 events/s. Each written key took a slot of 48 bytes, in a table at a load of 25 to 50%, on the Go heap, which doubles it between two collections.
The links to older versions are now only in the superseded entries, so a slot has 32 bytes. The table is outside the heap, at a load of 47 to 70%. That is about 56 bytes a key instead of 266, by arithmetic.
`BenchmarkApply` went from 609 to 775 ns an event in single runs on a busy machine.
