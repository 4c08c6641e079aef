# What binds at 1,000 machines, on paper

Nothing here was run. It scales the [carrier's site](results-carrier.md) of 16 machines 21 times at each of three sites: 336 machines a site, 3 billion customers, 1.3 million reads/s at a site and 3.8 million events/s, with the
profile's mix. The unit costs are those measured there. [The earlier estimate](scaling.md#1000-machines-on-paper) was for one site and the memory engine.

| Order | Limit | Arithmetic | Binds at about | Remedy |
|--:|---|---|---|---|
| 1 | Own documents share the shards of the shared ones | Searches scale only with whole replicas ([why](divided-searches.md)), and a whole replica has everybody's own documents: 84 million of 2.8 KB are 235 GB on each of 126 hosts | Now, on these disks | Separate placements for the two |
| 2 | Every document replica indexes every write | 2% of the events are 76,000 writes/s. At about 125 µs each, that is 9.5 cores of 8 | 140 machines a site (half of a host's CPU) | The same separation, if most writes are to own documents. Otherwise one replica indexes, and ships its lists |
| 3 | A hot key has one writer | The first key of Zipf 0.99 gets 4% of the feature events, 120,000 a second, and 50,000 reads/s | A writer applies 650,000 events/s, so not yet. Its host's reads do at about this size | Replicas of that shard |
| 4 | Messages between gateways and hosts | 147 gateways × 336 hosts. A gateway here sends about 6,000 messages/s to hosts. With 210 feature and graph hosts its 9,000 reads/s make about 45,000 queries/s, nearly each in a message of its own | 60 machines a site, where a message costs what it does in these tunnels | Send a read to a gateway that serves only its customer's slots; keep a customer's contracts and devices in its shard |
| 5 | The slowest machine sets publication | With one replica at a site, a generation waits for the slowest of 336 hosts. Here 2 to 4 of 16 machines were short of CPU at any time | Any size; visibility p99 was already 0.2 to 0.7 s | Two replicas at a site, so that one may trail |
| 6 | Subscriptions | Every host hears every outbox set at every cut. 21 sets × 67 cuts/s are 1,400 messages/s for a host, and 470,000 at a site | This size: each of a site's 21 outbox nodes sends 22,000 a second, as many packets as a machine here could | A longer `cut_interval`, or a relay that merges the sets |
| 7 | Links between sites | The log is 720 MB/s, which a leader's site sends to two others: 11.5 Gbit/s | The links | Compress ordinary generations too; place each set's leader near its producers |
| 8 | Confirmations | The leader grants 16,000 rounds/s in all, so each of 441 gateways gets one every 28 ms | 160 gateways, from which a default read waits over 10 ms more | [A relay at each site](site-relays.md), which was left out for good reasons at this size |
| 9 | Routes and reports | Each change of the awaited replicas sends all routes to all gateways: about 3,000 replicas to 441 | Not estimated | Send the changes only |

The sequencer orders offsets, not events, and is not near a limit. 4,096 shards and 256 partitions suffice. The benchmark stops earlier, because each worker models every write.
