# Performance on many machines

These figures were measured on commit `8aafbad` or earlier. "The previous release" is `a358601`.

All figures are single runs of [`genpin-bench`](../docs/benchmarks.md) with TLS and default settings, and every answer was checked. No run had a violation.

**The machines are slow to talk to each other.** They are AMD EPYC virtual machines with 4 GiB a core and 32 GiB of disk, on shared hosts. Their traffic passes through a user-space tunnel, which
takes up to 2 of a machine's cores. It carries about 350 MB/s for a machine, and 35 to 235 MB/s between two. A round trip takes 2 ms or more when idle, and its p99 under load is 10 to 30 ms.
Processors differ by up to a factor of 2, and the host withholds up to 2.5 cores from some machines.

## The `full` profile

40 million customers, 1 million documents, 30,000 reads/s and 50,000 events/s for 10 minutes, on **24 machines with 140 cores**. Each store has 12 shards.

| Machines × cores | Each runs |
|---|---|
| 7 × 7 and 3 × 6 | A gateway and a document host with all shards |
| 6 × 4 | A feature host with 4 shards |
| 2 × 8 | A graph host with all shards. Its log of 23 GiB is spread over both disks of the machine |
| 3 × 8 | An outbox node |
| 3 × 3 | A coordinator |

The second run has a second outbox set, on three of the gateways' machines. Each set's machines were chosen for their links to each other, about 200 MB/s; on a set with links of 40 and 55 MB/s, the load took 761 s.
Eleven more machines of 5 cores generate the load. Four of 3 cores serve `backup_url` with SeaweedFS, whose S3 gateway also runs beside each outbox node.

```sh
genpin-bench run --profile full --config cluster.yaml --duration 10m --details --json --workers ... --worker-index ...
```

| | Target | One outbox set | Two outbox sets |
|---|---|---|---|
| Initial load, 56 GiB | 300 s | **488 s: missed** | 274 s |
| Errors in 18 million reads | 0 | 0 | 0 |
| Round trip p99 | | 15.9 ms | 10.5 ms |
| Read p50 / p99 / p99.9 / slowest, ms | | 11.8 / 42.0 / 72 / 214 | 9.7 / 30.0 / 42 / 290 |
| Read p99 against 5 ms + 2 round trips | At most that | **42.0 against 36.7: missed** | **30.0 against 26.0: missed** |
| Visibility p50 / p99, ms | p99 ≤ 100 | 48 / **225: missed** | 56 / **106: missed** |
| genpin's cores | | 28.9 | 29.2 |

With one set the load filled the outbox's disks, and then ran at the speed of the archive. Both runs began while the archive was still behind, and shards were backed up during them.
In the last 3 minutes of the first run the host withheld 1.4 to 2.5 cores from the outbox's leader; until then no transaction took over 150 ms to become visible.
[The journal](bulk-transfers.md) has the limits of the load.

| Process, with one set | Count | Cores each | Cores in all | Peak memory each, GiB |
|---|--:|---|--:|---|
| Document host, 1.6 GiB of data | 10 | 1.0–1.2 | 10.9 | 2.4–2.6 |
| Gateway | 10 | 0.9–1.1 | 9.9 | 2.4–2.7 |
| Feature host, 11 GiB | 6 | 0.4–0.55 | 2.9 | 12.0–12.2 |
| Outbox node | 3 | 0.4–0.75; the leader 1.3 | 2.4 | 0.4–0.8 |
| Graph host, 21 GiB | 2 | 0.9–1.0 | 1.9 | 17.3 |
| Coordinator | 3 | 0.2–0.45 | 0.9 | 0.1 |

With the tunnel, a gateway's machine uses 3 to 4 of its cores and sends 35 to 110 MB/s. The number of machines follows from 800 MB/s of answers and from the disks, not from CPU.

## Faults at that load

These ran one after another in 10 further minutes of the run with one set. **No read or append failed,** all 19 million answers were right, and 100,000 written customers were read back.
Over the 10 minutes, read p99 was 42 ms and round trip p99 17.9 ms. In the minute before the first fault, the read p99 of a second had a median of 29 ms and a worst value of 54 ms.

| Fault | Times | Read p99 of a second: median / worst, ms | Slowest read, ms | Slowest visibility, s | Recovery |
|---|--:|---|--:|--:|---|
| Power loss: a graph host | 1 | 33 / 53 | 124 | 0.23 | Loads 24 GiB in 62 s |
| Power loss: a feature host | 1 | 40 / 55 | 147 | 0.14 | Loads 13 GiB in 31 s |
| Power loss: a gateway and a document host | 1 | 48 / 56 | 151 | 0.13 | Loads and indexes in 15 s |
| Power loss: the outbox's leader | 1 | 44 / 51 | 104 | 0.58 | |
| Power loss: the coordinator leader | 1 | 50 / 311 | 475 | 0.36 | Default reads wait for the election |
| A feature host is added, and another drained to it | 1 | 40 / 82 | 208 | 0.12 | 11 GiB move in 107 s |
| A gateway is cut from all other servers, but not from the clients | 3 | 35–41 / 64 | 145 | 0.14 | Its `/healthz` fails |
| A gateway's machine delays all that it sends by 200 ms | 3 | 30–36 / 38 | 82 | 0.09 | |
| Two of three sites cannot reach each other | 3 | 30–35 / 211 | 418 | 0.43 | Twice the coordinators elect another leader |
| The coordinator leader is cut from both hosts of four shards | 3 | 36–40 / 45 | 174 | 0.95 | It hands over within 1 s |
| The outbox leader's disk is below its reserve | 3 | 33–34 / 38 | 161 | 0.17 | Status names the disk and another leader within 0.1 to 0.4 s |
| An outbox machine is lost, and 10 s later a second one reboots | 2 | 29–39 / 76 | 179 | 2.9 | Appends resume unaided |

A power loss drops the unsynced writes of the node's log. The machine is silent for 8 s, and then starts its nodes with an empty page cache. The network faults and the full disk last 5 to 6 s.
A lost machine is silent and without power for 19 s. A row's figures cover the fault and its recovery.

| Target | Result |
|---|---|
| After a power loss, p99 ≤ 5 ms + 3 round trips = 59 ms | Met by every second for four of the five. **Missed** by two seconds after the coordinator leader's, one of them by far |
| During a drain, p99 within 1.5 times normal | Met by the median second (1.4 times). The worst second had 2.8 times that median, and 1.5 times the worst normal one |
| A host restarts from its disk at 500 MiB/s | **Missed:** 400 and 440 MiB/s, replaying a log |

A copied shard moves at the speed of the link: two shared 160 MiB/s from one host, and two 55 MiB/s from another.

## Restoring `local`

All nodes of `local`, with 4 million customers and one replica of each shard, were killed during its writes, and their data was deleted. On one machine of 8 cores with a `file://` location,
[`genpin restore`](../docs/operations.md) took 11 s, and the first read succeeded after 29 s. It lost 18 generations, which is 0.3 s. Every customer's features and walk, and the documents of 400,000 searches,
equalled the model at the restored generation; 1,000 of the searches were also compared by brute force.

```sh
go test ./internal/bench -run '^$' -bench Restore -benchtime 1x -args -restore-profile local shape.replica_count=1
```

## Scaling

A cluster has 3 coordinators and 1 or 9 units of 11 small machines. A unit has an outbox set (3 × 2 cores), 2 gateways (2 cores), 2 feature hosts (2 cores), 2 hosts of the whole graph (3 cores) and 2 of all
documents (5 cores). It adds 200,000 customers, and 2 load machines of 5 cores drive it. There are 100,000 documents, and 5 events for every 3 reads. **Reads omit the documents' text,**
because the network would otherwise be the limit, and those that are due within 1 ms share a message. Backups go to local directories. Each rate lasts 60 s.

```sh
genpin-bench run --profile local --omit-text --set customer_count=1800000 --set large_account_count=99 --set client_count=1 \
  --set stream_count=2 --set events_per_second=0 --set events_per_read=1.6667 --set send_interval=1ms \
  --reads-per-second 216000,306000 --duration 60s --warm-up 5s --config cluster.yaml --workers ... --worker-index ...
```

| Machines | Most reads/s answered | Of linear | Highest rate tried with no error | Its read p50 / p99 | Round trip p99 |
|---|---|---|---|---|---|
| 14, three separate clusters | 38,000; 30,000; 31,000 | | 34,000, on the first | 40 / 238 ms | 13 ms |
| 102 | 238,000 | **80%: missed,** the target is 85% | 216,000 | 152 / 340 ms | 29 ms |

Linear is nine times the mean of the small clusters, which ran on three of the large one's units. Excess reads are refused with `OVERLOADED`. Offered 306,000 reads/s, the large cluster took all 510,000 events/s, and
0.14% of the reads failed on a timeout or a silent gateway instead. [`scaling.csv`](scaling.csv) has every rate.

The gateways' machines are saturated at both sizes, mostly by the tunnel, and the stores' machines are about half busy. With 9 units a gateway talks to 9 times as many feature hosts and clients, and a search costs
a third more, because every document host indexes all writes. So give gateways and document hosts **few large machines.** [The journal](scaling.md) has the limits at 1,000 machines.

## A layout for 32-core, 256 GiB servers

This is **derived** from the [sizing formulas](../docs/operations.md), and was not run. Three such servers hold `full`. Each runs an outbox node, a coordinator, a gateway, and one host
with all 12 shards of each store, so a read needs the network only for its confirmation. The table is for one server while another is down, at 15,000 reads/s.

| Node | Cores | Memory, GiB | Disk, GiB |
|---|--:|--:|--:|
| Document host | 5.0 | 2.7 | 4 |
| Graph host | 1.1 | 18 | 44 |
| Feature host | 0.7 | 37 | 70 |
| Gateway | 1.5 | 3 | |
| Outbox node and coordinator | 1.7 | 1 | 100, for the initial load and an hour without `backup_url` |
| All | 10 | 62 | 218 |

Its answers are 390 MB/s, so use 10 Gbit/s links, and give the outbox a disk of its own. For more reads, add servers with a gateway and a document host. Above about 120 million customers,
move the feature shards to servers of their own, and keep the graph whole.

## Not measured on this design

- `full` for longer than `checkpoint.interval`. A graph host's first checkpoints would not fit these disks, and the backup location was full after 30 minutes.
- Scaling with large machines, with the documents' text, or at a size between the two.
- A restore of `full`.
- A backfill, a rolling restart, clock steps and a power loss on all machines at once, at this load. [The fault schedules](results-faults.md) have them on one machine.
