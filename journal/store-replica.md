# The store replica's runtime

## One runtime, small backends

The hard rules of the store protocol (floor after read, gaps, restores, the budget) are the same for every database, so
they are written once, over `storekit.Backend`. A read takes an immutable view, reads, and takes the view again. If the
floor passed it or the data was replaced, the batch is read again and that query fails. A backend then needs no
synchronization between reads and collection or restore.

Four deliberate bugs checked that the tests can fail; each was caught: no second floor check, no fsync, no contiguity
check, and a checkpoint that forgets its open backfill.

## Where the CPU goes

The setup is that of `store-checkpoints.md`: one process, 1,000 batches/s and 200 generations/s, on a busy machine.

| Lookups run on | CPU, ms per s | Read p50, µs |
|---|---|---|
| The stream's goroutine (chosen for the memory engine) | 407, 402, 355 | 331, 328, 262 |
| A goroutine per batch | 420, 416, 363 | 375, 325, 261 |

I had guessed 50 µs a batch for that hand-off; it is 8 to 14. The lookups themselves are small too: decoding, reading and
encoding take 0.9–1.0 µs for a point read and 1.4–1.5 µs for a scan of four 200 B rows, without allocation
(`BenchmarkLookup`, 500k uniform keys). The rest is system calls and wake-ups for each message.

Generations alone cost 258 ms/s in one run at a load of 98, or 1.3 ms each. Its profile showed 30% system calls (half of
that fdatasync) and 19% futex. So a cluster pays per generation and replica, almost whatever the
event rate, and the levers are the cut interval and the transport. Committing on the subscriber's goroutine would save
one hand-off but lose group commit, and was not built.

An idle replica used 20–25 ms/s while receiving 60 heartbeats/s from the fakes. Its own timeouts, reports and floor
commits share one 100 ms ticker. A new floor is committed with the next generation, and costs an fsync only when idle.

## Leaving an outbox node

Silence is not enough to detect a bad node: a follower that is cut off still sends heartbeats. Comparing with the
published generation is not enough either, because a shard whose replicas all use that node stops publication. The
directive therefore carries the head. A fixed timeout would abandon a large response for ever, so it doubles at each
expiry.

## PostgreSQL

Versions are only inserted. The alternative, a `superseded_at` column, would rewrite an 850 B row at every update; a
narrow `garbage` table serves collection instead. Scans skip from subkey to subkey in the index, so a hot key's history
does not slow them. A commit reads the newest version of its rows in one query, applies the backfill rule in Go, and
inserts arrays.

With 300k rows of 850 B, the same load and a local server, three runs: read p50 0.85–0.89 ms, p99 2.1, 9.5 and 1.8 ms;
commit p50 3.1–4.9 ms, p99 18, 52 and 167 ms. The initial load took 4.5 s. The most that it sustains was not measured.

A database can go back in time under a running replica, so every read checks the state row in its own snapshot. The
first version did only that and checked again at commits. It never answered wrongly, but an idle replica would have failed
reads for ever while reporting the lost generation. Now a failed read makes the next idle step check the state and reload.
