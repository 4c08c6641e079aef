# Capture's performance

These figures were measured on commit `8aafbad` or earlier.

| Workload | Median (range of 3 or 4 runs) |
|---|---|
| Updates of rows with 200 floats, 10 in each commit | 29,600 rows/s (28,200 to 31,400), where `pg_recvlogical` alone receives 26,300 (24,400 to 29,400) |
| Initial copy of 4 million such rows | 188,000 rows/s (175,000 to 276,000). Of 200,000 rows: 163,000 (142,000 to 190,000), so one run **missed** the target of 150,000 |
| One transaction of 2 million such rows, beside 30,000 reads/s | 73 s (71 to 74). No failed or mixed read; read p99 9.1 ms (8.5 to 9.7), 1.1 to 1.6 × that of reads alone. Other appends wait up to 2.8 s (2.0 to 3.1) |
| A new copy of 4 million such rows, all changed, beside 30,000 reads/s | 55 s (53 to 55). No failed or mixed read; read p99 15 ms (13 to 17), 1.7, 2.2 and 2.5 × that of reads alone, so two runs **missed** the target of 2 ×. Other appends wait up to 8.1 s (6.3 to 8.3) |

`go test ./test/capture -run '^$' -bench 'WideRows|ReadsBeside' -benchtime 1x -count 3 -timeout 30m -wide-rows 200000 -large-rows 4000000 -floats 200` times capture from its start until the last row is readable.
PostgreSQL 18, capture, a cluster with three outbox nodes and the readers shared the 32 otherwise idle virtual CPUs of one AMD EPYC machine, so the source and capture compete with reads for CPU.
For the last three rows the files were in memory (`TMPDIR=/dev/shm`, about 80 GB), and steal time was at most 0.02 cores in two runs and 0.23 in the third, which had the slowest small copy.
Other appends wait 1 to 2 s for each million changed rows of a commit, while the stores apply it.
A copy uses up to 8 connections, on which PostgreSQL alone delivers 480,000 rows/s; in an open cluster it stages at most [`backfill_events_per_second`](../docs/configuration.md).
PostgreSQL decodes a slot on one core, which bounds the rate of updates. The check of the catalog adds 1 to 3 ms to the time from a commit until it is readable (`-bench CommitToRead`).
