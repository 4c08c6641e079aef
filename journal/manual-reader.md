# Following the manual as a new reader

**Problem.** The manual had 46,700 words, and nobody had deployed a cluster from it alone.

**How it was shortened.** The pages for users keep what a caller must know to get a right answer. Rules for one field moved to the comments of the `.proto` files, the details of a
command to its `--help`, and the rare cases of capture to the documentation of `internal/capture/mapping` and `internal/capture/postgres`. The alternative was to keep every fact on the page in
fewer words. The previous manual had done that, and its table cells held up to four sentences.

**The check.** A model followed `operations.md`, `configuration.md` and `security.md`. It had not written those pages, but it had written the API and command line pages and read the architecture,
so it knew more than a newcomer. It ran 18 processes with TLS on loopback, with one address for each machine of `deploy/three-sites.yaml`. Each node had a directory with only the files that
`security.md` gives it. systemd, S3 and real distances were not part of it.

| Step | Result |
|---|---|
| Certificates, start in any order | The cluster did not begin; see 1 |
| Load a CSV file, a Parquet file with `--replace`, and Parquet documents with a mapping | Worked |
| Read before `genpin open` | Refused as documented; see 2 |
| Open, and read with `--config`, with `--gateway` and `max_staleness`; status with `curl` | Worked |
| Replace a running outbox node | Worked |
| Replace a killed coordinator by one with `--join` | Worked; see 3 |
| Drain a killed graph host to a new one | Worked |
| Kill a site, read, and rebuild it under new names | Worked; see 4 |

## What stopped or slowed the reader

1. **The backup directory did not exist.** No page said that a `file://` location must be created first, or that a new cluster waits for it. Status blamed the link to the outbox, and only one
   node's log had the cause. Status now names it ([K1185](bugs/bug-k1185-status-omits-a-missing-backup-location.md)).
2. **`CLUSTER_CLOSED` named only the method `OpenCluster`.** It now names `genpin open` too.
3. **`--join` had no example.** The six further flags that a coordinator needs came from `--help`.
4. **Status was hard to read.** Its 108 lines for the replicas pushed the summary off the screen, and no page said what `awaited` means, or how a healthy new cluster looks.
5. **"Copy the files" was vague** in the steps that replace a node: the reader had to go back to `security.md` for the list.

The pages now cover items 1, 3, 4 and 5. Status still prints a line for each replica.
