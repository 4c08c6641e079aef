# Rebuilding a site

**Problem.** A lost site of the `sites` profile took six `genpin member` commands and three drains, and its hosts copied at whatever rate TCP reached, over the links that carry Raft and confirmations.

## The command

| Question | Options | Chosen, and why |
|---|---|---|
| What names the new nodes | Flags; nodes that announce themselves; an edited cluster file | The file. The new nodes start from it anyway, and a node that is not a member yet cannot announce itself |
| Which nodes go | All that the file lacks; only those that also do not answer | The second. Nodes that joined with `--join` are in no file |
| Groups | Follow the file; one new member for each lost one, or an error | The second. An outdated file would otherwise change a group's size. It is also refused by its retired names |
| Who copies | The command moves shards; hosts start with their shards | The hosts. The copy then needs no running command, and a rebuild at the old addresses is paced too |

The lost hosts were first drained last. A new coordinator that leads by then has never heard of them, and refused. They are now drained first, and again at the end for a shard whose last
replica was lost. A host that had joined, and has not reported to the present leader, has no known site; it stays in `genpin status` until it is drained by hand.

Clients must learn the new gateways, or the rebuilt site's applications keep reading from another site. Following the cluster's list always would move a client off its proxy, or a batch job
off its own gateway. So only a client that was given every gateway follows. The first version fetched the list after a second, and never followed if it had changed by then.

## The gateways come last

`site-loss` at its full 60,000 reads/s failed reads with `OVERLOADED` during the rebuild. The new gateways took their site's 20,000 reads/s at once, and sent every step of each read, and every document of a cold cache, across sites.
The command now adds them once the hosts have their shards. Until then their clients stay at the next site, for one round trip a read. One run of each on the same machine, whose host withheld 2 to 3 cores:

| Gateways | Errors | Unavailable seconds | Rebuild | The other sites' local p99 during it |
|---|--:|--:|--:|---|
| First | 94,743 | 3.98 | 29.8 s | Failed reads |
| **Last** | 0 | 1.52 | 16.2 s | 209 ms |

Both runs also had [another cause](#a-host-with-some-of-its-shards-splits-every-search), for different times, so the table overstates the gain.

A rebuild at the old addresses has no such order, because clients still list those gateways. Start them last.

## What still delays the other sites

| Experiment, on a machine with other work | Result |
|---|---|
| The same schedule at 10,000 reads/s | In 10 of the rebuild's 11 seconds their local p99 was 7 to 13 ms, as before it. In the other, all three sites and the generator stalled together |
| At 48,000 reads/s | 15 to 30 ms before, and a plateau of about 75 ms during it. That is a read from the farthest site, which a gateway chooses when its local host has stalled for 30 ms |
| Execution traces of a surviving graph host, document host and gateway | No more time was spent waiting for a lock. Spans above 8 ms, mostly of a goroutine that was running, rose from 13, 32 and 11 in 2 s to 31, 178 and 119, at arbitrary lines |

The gateway takes no part in a transfer, and was affected as much. So the threads were descheduled: the seven new processes take 3 to 4 cores of the same machine. Wrong guesses were that the senders' encoding holds the hosts' processors, and that
probes of the new hosts slow the gateway's pacer. The effect on machines of their own is unmeasured.

## A host with some of its shards splits every search

That explained the plateau, but not the overload, and the run without errors was luck. A later run with the gateways last had 337,540 `OVERLOADED`, from second 33 to 51. The new document host restored its two shards at 32.8 and 51.4 s.
In exactly that time the two surviving document hosts used 10.3 cores instead of 6.5, while they answered fewer reads. Three earlier runs have the same rise at the first restore, for 1 to 4 s.

By reading the code: a gateway groups the shards that have equal routes, and sends one query for each group. While the new host has one shard, the two shards' routes differ, so every search becomes two on the local host,
which no longer share their work. That is not confirmed by an experiment. Moving one of a host's shards should have the same effect. The slower the transfer, the longer it lasts, and an overloaded sender slows it further.

| Option | Verdict |
|---|---|
| Group by the routes at the gateway's own site | It does not help a replaced host in a cluster of one site. And where another site divides its shards differently, no host there has the whole group |
| The coordinator lists a new host only once it has all its shards | It hides a replica that may be the last one that a gateway reaches, and does not help a move |
| **Merge two groups if the preferred hosts of one all hold the other** | Chosen. Every search goes to one of those hosts anyway. With equal replica counts nothing merges, so overlapping hosts keep their shares |

A merged group lacks the hosts that have only a part, so a failure or a stall restarts the read with the parts, which the next second's reads use too. Walks had the same fault, because
one small host in a group ended them, and use the same merged groups.

## Pacing

| Option | Verdict |
|---|---|
| A configured rate for each host | Rejected. It is wrong for 3 hosts or for 64, and the link is shared |
| A rate for the site, divided by its hosts | Rejected. Replacing one host of 64 would get a 64th |
| **Each transfer yields to queueing delay** | Chosen. The receiver probes the sender every 50 ms, adds 0.5 MiB/s, and takes a quarter off while the least of three round trips is 5 ms above the lowest. It needs no setting, and also yields to a saturated sender |

The outbox node's copy of the log is not paced. Its size is bounded by the trim.
