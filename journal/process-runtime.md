# Process runtime: GOMAXPROCS, minimum heap and gRPC buffers

**Problem.** A local cluster is 40 Go processes on one machine. By default each takes every core as `GOMAXPROCS`, and one with a
small heap collects garbage after every few MiB. A prototype stream server had spent 25, 39 and 44 µs a call with
`GOMAXPROCS` 1, 2 and 4, so idle processors were expected to cost a lot.

## GOMAXPROCS and heap ballast

A fixed number for each role was rejected without a trial: it would waste a machine that runs one node. Instead a node takes twice its
weighted share of its host's cores, and at least 2. A ballast that is never touched sets a minimum heap, without raising `GOGC` for stores
with large heaps. The weights and ballast sizes are estimates, not tuned values.

Measured with a throwaway open-loop driver on the first complete system: the default 40-node cluster with the demo's data, 10,000 reads/s
(features and a two-hop walk, no search) and 2,000 transactions/s for 4 s, alternating, on a 32-core machine that **other work was also loading**.

| Setting | Server CPU µs per read | p99 ms | Sum of RSS, MiB |
|---|---|---|---|
| Go's defaults | 1924, 1699, 1723 | 6.0, 51.2, 27.0 | 1930–1946 |
| GOMAXPROCS alone | 1739, 1660, 1604 | 4.6, 4.7, 4.4 | 1872–1880 |
| Ballast alone | 1899, 1812, 1715 | 4.5, 4.8, 4.0 | 2181–2257 |
| Both (chosen) | 1435, 1644, 1610 | 9.5, 6.4, 4.0 | 2137–2191 |

The guess was wrong in size. `GOMAXPROCS` saves about 4% of the CPU at the median, not a third. The ballast saves no measurable CPU and costs about
280 MiB; both may shorten the tail, but three noisy runs do not prove it. An earlier series, taken while the load average rose to 80, ranged from 481 to
1,886 µs with no order among the settings. In it, CPU per read *fell* as latency rose, which suggests that the cost is in small batches and wake-ups between
processes, and that no runtime setting will remove it. Measure again on an idle machine at peak load, and remove the ballast if it still shows no gain.

## gRPC's buffer pool

gRPC's default pool has sizes of 256 B, 4, 16 and 32 KiB and 1 MiB, and clears a buffer's whole capacity on reuse. Batched messages fall in the gap above
32 KiB. Ours has every power of two and does not clear. Get, fill and put (`go test ./internal/direct -bench BufferPool -cpu 1`, three runs):

| Message | gRPC's pool, ns | Ours, ns |
|---|---|---|
| 7 KiB | 311–371 | 108–111 |
| 33 KiB | 12,587–12,903 | 501–510 |
| 256 KiB | 17,178–18,597 | 3,431–5,105 |

Its effect on a whole read was not measured separately.

## Decoding untrusted messages

vtprotobuf's generated decoder has no depth limit, and `google.protobuf.Struct` is recursive, so a large append of nested lists could overflow the stack,
which Go cannot recover from. Appends above 2 MiB therefore go through the standard decoder, which stops at 10,000 levels. Clients that care about
throughput should keep requests below that size.
