# Scaling to many machines

The sections before "The third round" describe versions with one process for each shard. The current figures, and the machines, are in `journal/results-many-machines.md`. Every run was made once, on shared hosts whose speed changed from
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

### The results of that release

`full` on 47 machines with 205 cores, 4 outbox sets, a cut interval of 10 ms, and 9 more machines for backups: the load took 308 s; no error in 18 million reads; read p50 / p99 / p99.9 of
28 / 100 / 340 ms at a round trip p99 of 13.6 ms; visibility p50 / p99 of 59 / 99 ms. Document search took 26 of genpin's 56 cores, and the gateways 14.

| Role | Machines × cores | genpin's cores | With the tunnel | Peak memory, GiB | Sent, MB/s |
|---|---|---|---|---|---|
| Outbox, 4 sets with 1 partition each | 12 × 3 | 0.2–0.5 | 0.5–1.4 | 0.3 | 2–9 |
| Coordinator | 3 × 3 | 0.2–0.5 | 0.6–1.6 | 0.1 | 0–6 |
| Stores: a feature, a document and 1 or 2 graph replicas | 16 × 6 | 1.8–2.7 | 3.0–4.2 | 7.4–10.0 | 12–42 |
| Gateway | 16 × 4 | 0.8–0.9 | 2.1–2.4 | 2.7 | 44–60 |
| All | 47 machines, 205 cores | 56 | 108 | 181 | |

With a store machine down, one document replica had all 30,000 searches a second, and the read p99 of a typical second was 140 to 210 ms. On 111 cores, up to 30% of the reads were refused.

The first version had these faults at that load, on 87 machines with 340 cores. All 22 million answers were right.

| Fault | Failed reads | Slowest read | Slowest visibility | Recovery |
|---|---|---|---|---|
| Backfill of 5 million edges | 0 | 167 ms | 0.24 s | Done in 40 s, with read p99 56 ms |
| Rolling restart of all 99 nodes | 0 | 576 ms | 0.28 s | 61 s in all; a replica is in sync after 2 to 23 s |
| Power loss on a graph machine | 0 | 409 ms | 0.17 s | In sync 19 s after its start |
| Power loss on the sequencer's leader | 0 | 261 ms | 1.0 s | Appends resume within 1 s |
| Power loss on the coordinator leader | 0 | 395 ms | 0.5 s | Publication resumes within 0.5 s |
| For 20 s, nothing arrives from both leaders and a graph machine | 0 | 488 ms | 3.2 s | Publication resumes within 1 s |
| Clocks of 10 machines step by +1 h or −10 min, and back | 0 | 422 ms | 0.14 s | No effect |
| A graph machine is destroyed and replaced by an empty one | 0 | 319 ms | 0.24 s | In sync 65 s after its start (3.4 GiB) |
| Add a gateway, a document replica and a feature replica | 0 | 398 ms | 0.16 s | In sync after 21 s (0.7 GiB) and 51 s (2.3 GiB) |
| Stop the feature replica that the new one replaces | 0 | 429 ms | 0.22 s | None needed |
| Power loss on all machines at once | 892,443 | 196 ms, of those answered | 38 s | Every read succeeds again after 38 s |

Its scaling, with units of 11 machines and 49 cores, reads without text, and steps of only 15 s:

| Machines, cores | Most reads/s answered | Of linear | Highest rate tried with no error | Events/s then | Its read p99 / round trip p99 | Coordinator / sequencer leader, cores |
|---|---|---|---|---|---|---|
| 14, 58 | 71,000 | | 65,000 | 109,000 | 266 / 12 ms | 0.24 / 0.89 |
| 25, 107 | 138,000 | 97% | 130,000 | 217,000 | 234 / 14 ms | 0.23 / 1.00 |
| 47, 205 | 260,000 | **92%** | 260,000 | 433,000 | 295 / 20 ms | 0.33 / 0.87 |

## The third round: store hosts

### The layout of `full`

Memory and disk decided it. A graph host takes 17.4 GiB, so it needs the largest machine. A disk has 24 GiB, and a feature host needs twice its data, so it gets a quarter of the features. The 14 machines
that remained of 24 share the 800 MB/s of answers, and each has the documents, because a search is then local. I kept 4 outbox sets: one leader would have had to send the load three times through a tunnel of 350 MB/s,
and before the archive its disk could not hold it.

**A wrong estimate.** I expected 18 GiB of graph log and got 23, which left 0.8 GiB free. I moved 6.6 GiB of closed segments to a second disk behind symbolic links while the load ran. An initial load writes no checkpoint,
so the first round of checkpoints doubles the disk use before the log can go. The graph hosts therefore had `checkpoint.interval: 60m` in the first run, which has since become the default.

| | One process for each shard | Hosts (`ea7d19a`) | With the archive and later gateway changes (`3cbd4f2`) |
|---|---|---|---|
| Machines, cores | 47, 205 | 24, 140 | 24, 140 |
| genpin's cores: all, documents, gateways | 56, 26, 14 | 34.5, 12.8, 11.1 | 32.3, 11.8, 10.5 |
| Mean read in a gateway, ms | 31 | 5 to 7 | 5 |
| Read p99, in round trip p99s | 7.4 | 2.2 | 2.5 |
| Load, s | 308 | 160 | 363 |

The faults were measured on `ea7d19a`, and the scaling on `3cbd4f2`. Machines for the scaling runs were loaded beside the second run's initial load, and started during its last 3 minutes.

- **Search did not fall to the estimated 7 cores.** Fourteen replicas each index every write, and at 2,100 searches a second a message has one search, which costs about 350 µs with a million documents.
- **What sets the p99.** No genpin process is near its limit. A gateway whose machine lost 1.9 cores to its host had a mean of 22 ms and still got 2.4% of the reads. 5 to 12% of the reads restart at another generation, and a default
  read takes 1.5 to 2.7 ms longer than a leased one. Neither was changed.
- **No backup of a feature shard succeeded** once it had 2.7 GiB: the S3 server needed more than the 30 s without progress to assemble the parts. The wait is now 10 minutes, after the snapshot is released (`70f4737`).
  Only a unit test shows this, because no backup of that size was due in the second run. The objects of the failed attempts stayed in the bucket.
- **A drain took 123 s** because two shards came from the drained host at 24 MiB/s each, while the third came from its sibling at 150. I did not find out why.
- **Restarts** replayed logs at 310 to 440 MiB/s with an empty page cache, beside the load. I did not measure the disk alone.

### Scaling to 102 machines: 42% of linear

To afford 102 machines I halved the unit's cores. That made the fixed and replicated costs a large share of a machine, so the figure does not compare with the 92% above, which had document machines of 6 cores and 4 units.

| Units | Offered reads/s | Answered | Events/s | A document host: cores, writes/s | A gateway's cores |
|---|---|---|---|---|---|
| 1 | 45,000 | 39,000 | 75,000 | 1.0, 1,500 | 0.6 |
| 9 | 135,000 | 135,000 | 225,000 | 0.75, 4,500 | 0.48 |
| 9 | 171,000 | 150,000 | 285,000 | 0.78, 5,700 | 0.50 |
| 9 | 225,000 | 125,000 | 375,000 | 0.78, 7,500 | 0.48 |

I first chose rates from 225,000 up, expecting over 60% of linear. I stopped that run during its second rate and loaded the cluster again for the lower two. Three gateway machines sampled in that second rate each had 2.3 cores busy and 0.4 withheld,
of 3; about 1 went to the tunnel. Feature, graph and outbox machines were about half busy. Likely causes, not measured apart:

- Each of 36 document hosts indexes every write, and hears 9 outbox sets at every cut.
- A gateway has 27 clients and 18 feature hosts instead of 3 and 2, so its messages are smaller, and the tunnel charges for each.
- Events are not refused with the reads, so under overload they take a growing share, and answered reads fall.

Nothing was changed in response; there was no time for another run.

## The fourth round

The initial load, the drain and restarts have [their own entry](bulk-transfers.md).

### `full` with one and two outbox sets

The read p99 was 42.0 and 30.0 ms against limits of 36.7 and 26.0, where the third round had 25.9 against 25.5, and 42.0 against 42.9. So it did not improve, and relative to the round trip it is worse. Possible causes, not measured apart:

- Ten gateways instead of 14 send the answers, because the outbox and the coordinators got machines of their own. In a rehearsal, one machine with both leaders sent 26,000 packets/s.
- The message interval fell from 100 to 70 µs for the sake of one machine. A gateway's machine here sends up to 18,000 packets/s, and the tunnel's two single threads forward each.
- A shard was being backed up during much of each run, and the archive was behind at the start. In the second run a second's p99 fell from about 33 ms in the first 3 minutes to about 25.

The outbox's leader sends 13,000 packets/s, probably mostly receipts for 88 streams, and the visibility followed its machine's steal time. Sending the receipts of one cut together is the next thing to try.

### From 42% to 80% of linear

Exploratory steps lasted 10 to 20 s, once each. All have 9 units on 102 machines, and the percentages compare with one unit of the same layout.

| Layout of a unit; change | Answered reads/s | What bound |
|---|---|---|
| 6 gateways of 1 core, 2 store machines of 8 | 114,000 of 120,000 offered, caches still cold; one unit answered 40,000 | Gateway machines: genpin 0.25 cores, the rest tunnel and steal |
| The generator batches for 1 ms; fewer probes; messages paced by the shortest round trip | 171,000 | The same. Document bodies were three quarters of a gateway's input |
| 2 gateways of 2 cores, and each store on its own machines; labels come with the hits | 210,000–213,000, about 68% | 512 permits over a read's 45 ms, so a message held about three queries |
| Four times the permits | 253,000 | Gateway machines |
| And an interval of a twentieth of the queueing delay | 270,000 | |
| A seventh instead, with two or four times the permits | 186,000; 197,000 | The pacer itself |

The last three rows are 6 s samples of the gateways' counters, in one run in which they were restarted with each setting. The final code has the fourth and fifth, with the interval capped at 500 µs.

- **The third round's guess was wrong.** I had blamed the document hosts' writes. They need a third more CPU for a search at 9 units, but had room. What grew with the square of the size was on the gateways.
- **Bodies.** Every gateway's cache fetches every rewritten document, 10 MB/s at 9,000 writes/s, and did so even for reads that omit the text. Those now bypass the cache. Reads with text still pay it, up to the size of their answers.
- **Probes.** Each of a gateway's two loops probed every idle host ten times a second. Two replicas of a group are now probed in turn. Not measured alone. An idle gateway with 9 feature groups still sends 950 packets/s.
- **Natural batching does not happen** on a saturated gateway, because each response is a step that ends by sending. Only the permits and the pacer make batches.
- **A cheap model misled me.** One gateway of 1 core against 54 hosts on 9 machines answered 3,900 reads/s, and 2,900 with the stretched interval, against 7,200 with 6 hosts. It was offered three times its capacity,
  so refusals made most of its packets. I dropped the change, and took it up again after the real cluster showed the opposite.
- **Route tables.** With 12 graph shards on 18 hosts the coordinator sent 26 MB/s of them, because replicas leave and join the awaited set all the time. The runs use 2 graph shards, and it sends 3 to 4. Applying them is 8% of a gateway's CPU. Not changed.

The final run, with steps of 60 s, gave 238,000: 80% of the mean of three single units, which answered 38,000, 30,000 and 31,000. It differs from the 270,000 in its machines, its length and the pacer's other changes of that day,
and its generators ran 114 ms late at p99. A gateway's machine has 1.85 of 2 cores busy or withheld, 0.7 of them in genpin, and sends 6,800 packets/s.
What remains is a message for each of 9 feature groups and an answer for each of 18 clients, where one unit has 1 and 2. Clients that keep to a few gateways, and gateways of more than 2 cores, would both reduce it; neither was run.

## 1,000 machines, on paper

Ten times the largest run: 180 gateways, 180 hosts of each store, and 90 outbox sets. At the measured 13,000 reads/s a gateway that would be 2.4 million reads/s and 4 million events/s.
**That layout would not get there,** because the first two rows would take most of each machine. In the order in which they bind:

| Limit | Arithmetic | Remedy |
|---|---|---|
| Document writes | 80,000 writes/s × 60 µs is 5 cores on every host that has all documents: a whole machine of this size, or a sixth of one with 32 cores. A gateway that serves text fetches up to 90 MB/s of rewritten bodies. | Large machines. Then ship merged segments; beyond that, place documents by their nearest anchor, and skip the shards whose bound is below the 20th score. |
| A whole graph on each host | 1.2 million graph events/s × 2 µs, the rate of a replay, is 2.4 cores on each, and 256 GiB hold about 500 million customers. | Split the graph, at the price of more rounds for a walk. |
| Subscriptions | Every host hears every set at every cut: 540 × 90 × 67 = 3.3 million messages/s, or 6,000 a host. It grows with the square of the size. | One set took 180,000 events/s, so 25 suffice. Then a longer cut interval, or relays. |
| Batching | With 90 groups of feature hosts and 2,000 messages/s, a round takes 45 ms and a message has about 7 queries. | Larger hosts and gateways; send a customer's reads to a gateway that serves only part of the shards. |
| Publication | It follows the slowest of 90 groups; visibility p99 grew from about 90 to 240 ms between 1 and 9 units, measured through saturated gateways. Every change of the awaited set sends all routes to all gateways. | Slack on those machines; send only the changed routes. |
| Confirmations | The bound of 16,000 rounds/s gives each gateway a round every 11 ms, which reads would wait for. The leader used 0.4 cores with 18 gateways. | One relay for 30 gateways that shares a round. |
| The sequencer | 0.7 cores with 9 sets. It orders offsets, not events. | None needed. |
| Hot keys | The top key of Zipf 0.99 is 5% of the traffic: 200,000 events/s on one shard's single writer. | More replicas for its reads; nothing for its writes. |
| Fixed sizes | 256 partitions, 4,096 shards and 4,096 subscribers a node suffice. Shards move, but their number is fixed. | Enough shards at the start. |

The benchmark stops earlier: it allows 127 workers, and each models every write.
