# K1130 (also K1415) and K1131: reads that could not be replayed

## K1130: every read of captured data

The [promise check](../promise-check.md) replayed 114 logged reads, and 26 failed with `SOURCE_LAGGING`: every read that used the data of a followed stream.
A restored cluster has no producers, so each source's lag is unknown, and `genpin replay` made a default read. `max_staleness` fails too while the lag is unknown.
The earlier tests of replay had no source, and those of sources had no replay.

| Option | Verdict |
|---|---|
| The operator or the command deletes the streams | Pointed at the original cluster by mistake, it would fence capture |
| `restore --at` ends the following | That is also the restore to a point in time, after which old data must not be served as fresh |
| A request field that waives the bound | Any application could then give up P9 by accident |
| **After `SOURCE_LAGGING`, the command reads with a lease token of its own that lists no lagging source** | Chosen. It changes no server, and the digest still decides. It takes the generation from the status, so it needs the `admin` scope |

## K1131: a search just before the activation of an index

The next check replayed 98 reads of one cluster, and 3 had another digest. Their generation had a vector index that was built but not yet active, so they were exact.
The restored cluster activated it 3 s after its start. The docs said to replay promptly, which nobody can do that fast.

The command's lease is now for the floor, which begins at the restored generation, and it also uses that lease after a different digest. So a replay is exact for a retention window after the
cluster's first change. A named snapshot would last longer, but would hold history back in the original cluster if the command were pointed there.

`TestReadIsReplayedWithoutItsSourceAndAfterALaterGeneration` fails without either fix. On a new restore of that generation, the earlier command failed at the third of 18 reads, and this one replayed all.
