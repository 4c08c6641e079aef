# Named snapshots and export

**Problem.** A campaign over a million customers failed with `LEASE_EXPIRED` after 75 s, and nothing could copy the three stores at one generation.

| Option | Verdict |
|---|---|
| A longer `lease_ttl` | Every generation is then kept that long, and publication stops when the history is full |
| The hosts keep one extra version of each row for a snapshot | It bounds the cost at one copy of the data, but every engine, the vector index and the adapters would need sparse retention |
| Restore a backup into a second cluster | It exists, and is the way to keep a generation for days. It needs the machines twice |
| **The coordinators hold the floor** | Chosen. A lease is recorded nowhere and works while its generation is retained, so no read, host or client changes |

The cost is all history since the snapshot, not only its own versions. At the brief's 50,000 events/s, the default budget of the `memory` engine lasts minutes, so hours need `engine: disk` or a larger budget.
The refusal says how long the budget would last.

- **Time.** Each commit of the list has the remaining times, and a member counts from when it applied that. The leader commits them every minute, so a restart adds at most that.
- **Failing the oldest snapshot only once the replica's floor has reached it** keeps one excess from failing all of them in turn, before the first has released anything.
- **The publication times** that the floor is computed from grew by 20 entries a second under a snapshot, and were scanned for every publication. They are now discarded.
- **A quarter of `erasure_deadline`** is the longest lifetime, because a round has half of it and waits for the floor.

An export reads each shard's checkpoint through an outbox node, as `ListItems` does, so it needs only a token, and works with adapters. That node picks each row's version. The transfer
spools to the host's disk when it is slow, and fails if that has no room. The command decodes the rows, so the conversion to Parquet costs the cluster nothing.

The first test found that every document lacked its vector: the check for a dropped one used a function that knows only named vectors.
