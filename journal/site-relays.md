# Relays, and the idle CPU of a large cluster

**Problem.** 192 hosts and 24 gateways saturated 8 cores without load. The first plan had relays at each site for that, and
so that one copy of the log enters a site, and one stream of reports and one of confirmations leave it.

## Idle CPU was the gateways' probes

Each loop of each gateway probed two replicas of every group of shards ten times a second: 61,000 probes a second at that
size. A relay would only have moved them. A loop now probes a fixed number of hosts in turn. A shard counts as unreachable
when its hosts have been asked and have not answered, where before it was enough that they had not answered.

| 192 hosts and 24 gateways at three sites | Cores |
|---|---|
| Six probes in each period | 2.7 |
| One, after 3 s without a query or a failure | 2.3 |

Both rows are from a busy machine, and include a scrape of every node. On a quiet one, `BenchmarkIdleSites` gave 0.54, 0.89
and 1.76 cores for 48, 96 and 192 hosts. The rest is ten directives, reports and heartbeats a second for each host.
The cost: an idle gateway of a large cluster notices a lost shard later, by a tenth of a second for each host. A query
notices it at once.

## The log needs no relay

Raft sends one copy to each site's outbox node, and hosts now prefer that node. In the simulation 1.00 copies enter a
follower's site, and 0.67 the leaders', as appends from the other two. A site without an outbox node gets each shard once for
each of its replicas there. A gateway's fetch of a schema also chose a random host, and so crossed sites; an audit showed that.

For a read-only site with several replicas:

| Option | Verdict |
|---|---|
| Hosts subscribe to a sibling | A host would have to keep a log, and repeat the outbox's rules for trims and discarded generations |
| A relay process that caches subscriptions | The same, and hosts with different shards share nothing |
| **An outbox node that never votes** | Chosen. Every member of a view that does not vote is already a Raft learner, and hosts already prefer their site's node |

Such an **observer** is a state in the view. It never changes into another, so it needs no two versions and no argument about quorums. `View.ListMembers` leaves observers out, so code that has
not heard of them counts majorities, leaders and recoveries without them; only the subscriptions, the replication links and the lists for operators ask for all. Simulated, with two replicas at the site and a
small log, 2.09 copies entered it without an observer and 1.25 with one, including the constant. Coordinators cannot be observers, so each host of such a site still sends its own reports.

## Reports go through the site's coordinator

| Option | Verdict |
|---|---|
| The relay computes its site's watermark, and reports only that | Routes, moves, backups and status all need each replica. They would need a second protocol |
| **The relay multiplexes the hosts' calls, and keeps only the latest report of each** | Chosen. The leader serves each call with the same code |

The gain that mattered was not bandwidth. After the leaders left a slow site, hosts had searched for the new one through the
slow member. Their coordinator learns of it from Raft. Batching adds 2 ms to simulated visibility, 300 against 302 ms.

## Confirmations do not

This departs from that plan, by reasoning and by a measurement of the direct path. The relay was not built.

- All gateways together start at most 16,000 rounds a second, whatever their number, or a multiple of that if each runs several loops.
  At 30,000 reads/s, a follower's site receives 11.1 to 11.3 MB/s in all, about one copy of the log.
- A default read may take 10 ms beyond its round trip, and takes 7 to 8 at p99. A relay adds two hops and a batching delay.
- Today a paused follower costs a site one round trip. A paused relay would stop its default reads until the gateways had
  noticed that and connected directly, about 400 ms. Reports can afford that, because publication goes on without the site.
- A new source waits until each gateway has applied a later confirmation. A relay would have to prove that for its gateways.

A relay becomes worthwhile if the leader's 16,000 rounds a second are too much, or their spacing is, at 60 µs for each gateway.
