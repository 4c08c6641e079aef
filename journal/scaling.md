# Scaling to many machines

The sections up to "The second round" describe the first version. The figures of the final runs, and the machines, are in `docs/performance-cluster.md`. Every run was made once, on shared hosts whose speed changed from
minute to minute, so none of the comparisons below meets the standard of three alternating runs.

## Cheap checks first

165 processes on one 8-core machine (74 shards, 8 gateways, 2 outbox sets, a 25 ms cut interval) served 500 reads/s with no error or violation, at
6.3 cores and a p99 of 803 ms. It found nothing. Six real machines found more in a minute: one gateway on a busy host was overloaded at 5,000 reads/s
in all, and an echo test between pairs of machines gave 31 to 177 MB/s and an idle p50 of 1.6 to 4.7 ms. CUBIC and BBR did not differ.

## The first `full` run: p99 150 ms

16 gateways, and 4 document shards × 2 replicas on 8 cores each. Nine gateways were restarted during it for the experiment below.

**Wrong guess: too many packets.** A gateway sent 20,000 packets/s, and its kernel reported round trips of 8 ms over a minimum of 1 ms. So I lengthened the
round interval on some gateways while the load ran:

| Round interval | Store messages/s, per gateway | Mean read in the gateway, ms |
|---|---|---|
| 0 (7 gateways) | 10,300–14,200 | 20–44 |
| Half the queueing delay, up to 3 ms (3) | 7,500–16,200 | 18–29 |
| 1.5 ms (3) | 5,500–7,200 | 33–54 |
| 4 ms (3) | 4,400–5,300 | 26–46 |

Halving the messages did not help. Every machine whose host took 0.3 cores or more from it had round trips of 9 to 14 ms, whatever it sent. The change
was a five-line trial and was not committed.

**The cause.** Reads of one part each, through the best gateway, gave p50 / p99 of 2.7 / 7 ms for features, 7.3 / 17 for the walk and 12 / 53 for the
search. The document machines used 4.7 to 6.5 of 8 cores, with 33 searches waiting on average, and a read waits for the slowest of four. A search
costs 70 µs before it scans anything, so 2 shards × 6 replicas needed 28 cores instead of 33, on more machines. With that, 20 gateways, four slow machines
exchanged and the client change below, p99 was 53 ms. These were not measured apart.

## Changes

| Commit | Problem | Gain |
|---|---|---|
| `1ef1c2b` | The gateway's cache was fixed at 512 MiB, half of the `full` texts. | With 2 GiB, 0.5 of 20 bodies miss. The old size was not run. |
| `92cc8ba` | Clients took gateways strictly in turn, so the slowest set the p99 and was overloaded first. A read now moves to a random other gateway that is 1.5 times as fast. | Gateways of equal size took 840 to 2,700 reads/s according to their speed. Its effect on p99 was not measured alone. |
| `ad22b0f` | A subscription moved only on failure. After a start, one node of a set often served no subscriber. | At 87 machines, outbox nodes sent 44 to 103 MB/s; before, one of three sent 0. One later run, with two document shards, again had an idle node; not explained. |
| `9ec18b9` | Confirmations grew with the gateways. They are now 16,000 rounds/s in all. | With 28 gateways the leader sent 29,000–34,000 packets/s and used 0.60–0.66 cores; now 16,000–20,000 and 0.57–0.60. The two runs had different document shards. It was not yet the limit. |

The `full` run has only the first two.

## What stops the growth: document writes

| 87 machines, events growing with reads | Most reads/s answered |
|---|---|
| 1 document shard × 20 replicas, 8 graph shards | 234,000 |
| 2 × 10 | 191,000 (stopped at the first errors) |
| 1 × 28, 4 graph shards | 292,000 |
| The same with 50,000 events/s in all | 559,000 |

The document machines were at 3.5 of 4 cores in all of them. At 292,000 reads/s a replica indexes 10,000 writes/s, and 75 s of them are 750,000 retained
versions beside 100,000 live ones. Its CPU per search is 286 µs against 147 µs at the low write rate. I expected two shards to win by halving this. They lost:
each read paid the fixed cost twice, and merges were still 16% and the unmerged tail up to 17% of a replica's profile.

Two designs would reduce the term; the first was built later. Versions could move to segments by the generation that superseded
them, so that a merge copies, and a current read scans, only live rows. And one replica of a shard could merge, and ship the segment to the others.

At 24, 45 and 87 machines that version answered 110,000, 177,000 and 292,000 reads/s; with a constant 50,000 events/s, 130,000 and 559,000 at 24 and 87.

## The second round

Visibility has [its own entry](visibility.md).

### Appends of 3 s in a one-way partition

**Wrong guess: `leaderTimeout`,** which is also 3 s. Each node of another set kept its own guess of the leader, and noticed a silent one after 750 ms. A producer
tries the nodes in turn, and waited that long at each. A node now probes the set's members before it forwards, unless a call succeeded in the last 250 ms. On 14 machines
with 2 sets the slowest visibility fell from 2,064 and 1,674 ms to 640 and 636 ms. It was not repeated with 4 sets.

### `full` in the profile's shape

A search cost 80 µs at 125,000 documents, 175 at 250,000, 365 at 500,000 and 550 at a million (one run each, before `7d16f86`). One of 2 replicas must take all 30,000 a second, so I kept
the profile's 8 shards. That is 8 searches and up to 8 body lookups a read, and the first minutes were far slower than the 2 × 6 of the first round. I changed the gateways while the load ran.
Every restart emptied a cache, and backups came and went, so these are not clean comparisons.

| Gateways | Mean read in the gateway, ms | Store messages/s | Read p99 of a typical second, ms |
|---|---|---|---|
| `7f8b022`, cache still filling | 59 | 259,000–266,000 | 120–170 |
| Bodies fetched separately (`42dad72`); half of the gateways also paced | 45 after a minute, 36–41 after three | 209,000 | 100–125 |
| All paced (`e61bd89`), and the faster replica preferred (`1eb3bea`) | 36 with empty caches, 31 after four minutes | 150,000 | 69 |

- **Bodies.** To save a round trip, a filtered read took bodies with its candidates: 160 to use 20. By arithmetic that was 480 MB/s; the store machines sent 39–145 MB/s each in one sample before, backups included, and 12–42 in the final run.
- **Pacing** by half a round trip, alone: in the same seconds the 8 paced gateways had means of 34 and 39 ms, and the other 8 had 37 and 42. With colder caches they did not differ. In the
  first round it had not helped, because search CPU was the limit then.
- **The faster replica.** One gateway's round trips to the store machines ranged from 2 to 13 ms, and a read touches at least half of them. The change was not measured apart from the pacing of the
  other 8 gateways. The decay of an unused replica's estimate came after this run.

The 10-minute result still misses the read limit, 100 ms against 73. I had killed a machine for the test below and restarted it too late, so the result includes its absence and reload.
Without them the p99 would probably be 80 to 90 ms; that is an estimate from the per-second figures.

**Fewest cores.** I meant to lower genpin's cores with `taskset` until it failed with one machine down. The latency limit failed before any was taken away, and 111 cores refused
reads. So the search gave only bounds.

### Scaling

The vector index now keeps superseded versions in separate segments (`bf53b6b`). I also changed the unit, from 7 document machines of 4 cores to 2 of 6, so that a replica has
32,000 searches a second to set against the same writes, and not 10,000. The two were not measured apart.

| Units | Most reads/s | Document CPU per search at 65,000 reads/s a unit, µs | A replica's writes/s |
|---|---|---|---|
| 1 | 71,000 | 96 | 2,200 |
| 2 | 138,000 | 116 | 4,300 |
| 4 | 260,000 | 124 | 8,700 |

That is 92% of linear, and a write still costs 60 to 140 µs. The smallest cluster's document machines used only 3.5 of 6 cores at 100 MB/s, so their tunnel may have been its limit, which would
flatter the ratio. At 4 units the generators ran 60 to 80 ms late. The largest size has 47 machines, because the budget of machine time allowed no more.

### systemd

The test machines are not booted with systemd (`systemctl is-system-running` says `offline`), and `systemd --user` exits with status 1. The unit has still never been started.

## 1,000 machines, on paper

Eleven times the first round's largest run, with its costs: about 320 gateways, 500 replicas, 46 outbox sets, 3.3 million reads/s and 5.5 million events/s. In the order in which they bind:

| Limit | Arithmetic | Remedy |
|---|---|---|
| Document writes | 110,000 writes/s × 140 µs is 15 cores on each replica of one shard. S shards divide that, but a read then costs S × 70 + 80 µs. With 3 usable cores a machine the best is S = 11 and about 1,750 document machines, where proportion gives 320. | Ship segments. Beyond that, place documents by their nearest anchor, and skip the shards whose bound is below the 20th score. |
| Subscriptions | Every replica hears every set at every cut: 500 × 46 × 100 = 2.3 million messages/s, or 17,000 per outbox node and 4,600 per replica. It grows with the square of the size. | Fewer and larger sets, a longer cut interval, or one relay per shard. |
| Batching | With 90 feature and graph shards, a gateway's round of 5 reads has about one query per message, so the cost per read returns to that of 7 messages. | Larger shards and gateways; send a customer's reads to a gateway that serves only part of the shards. |
| Publication | It follows the slowest of 90 shards, each at its median replica plus 8 ms. Every change of the awaited set sends all 500 routes to all 320 gateways. | Send only the changed routes. |
| Confirmations | The bound gives each gateway a round every 19 ms, which reads would wait for. Without it, 320 × 1,200 = 380,000 rounds/s. Reports add 50,000 messages/s and announcements 64,000. | One relay per 30 gateways that shares a round: one more round trip, beside the walk. |
| The sequencer | 46 sets report up to 400 times a second and 135 nodes receive 100 cuts: 32,000 messages/s, about a core. | None needed. It orders offsets, not events. |
| Hot keys | The top key of Zipf 0.99 is 5% of the traffic: 220,000 events/s on one shard's single writer, a quarter to a half of what it can apply. | More replicas for its reads; nothing for its writes. |
| Fixed sizes | 256 partitions, 4,096 shards and 4,096 subscribers a node suffice. Shard counts cannot change in a live cluster. | Moving slots between shards. |

The benchmark stops earlier: it allows 127 workers, and each models every write.
