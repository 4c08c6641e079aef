# One vector index for the shards of a host

**Problem.** A search has a large fixed cost: projecting the query on the anchors, seeding a threshold, and re-ranking k rows. With one index for each shard it is paid
for each shard, and each has a lower threshold. In the prototype of store hosts, one index instead of two saved 2.4 cores at 30,000 reads/s, and with 1M documents
a search took 196 µs in one shard and about 710 µs in eight. But a shard must still lag, collect, restore and move by itself.

## Options

| Option | Why not, or why |
|---|---|
| An index for each shard, with one threshold passed along | Saves the re-ranks only. Anchors, seeds, recent rows and merges remain for each shard, and clusters get 12 times smaller |
| One index with one floor, the lowest | A paused shard would keep the history of all others. A restored one has a higher floor than the index |
| The shard as a label | Every search would be a filtered one, which evaluates a bitmap over all rows |
| **One index, with the shard's id in each record** (chosen) | The record's header is read for visibility anyway, so the test is free |

None of the first three was built. The price of the choice: a search of a small share of a host's shards scans the rows of all of them. Gateways ask for all that a host has.

## Expiry instead of a floor

A merge used to compare each row with the floor. Now a shard marks a row as expired, by setting its deletion to generation 0, when its own floor passes the deletion or
when it is closed. Merges know nothing about shards, and replacing a shard is closing it and loading another. A search below a floor can then miss a row, so it checks
its shards after reading, as the host does.

- **A trap.** A row can expire after a merge has begun and before it reads the row. The merge drops it and its record is reused, but the record is still on the list whose payloads
  the next merge frees. I found this on paper; `finishMerge` removes such records from the list. `TestShardServesWhileOthersAreReplaced` reuses records in this way.
- Stores with different dimensions can coexist for a moment, when a history is replaced. They get separate indexes, and a search across both fails.

## Values of hits

A gateway caches documents by version, and asks for the values of hits that were written after some generation, which it probably lacks. Those values are optional:
they are sent in rank order up to 256 KiB (later 4 KiB, see gateway-documents.md), and the gateway looks up the rest. `include_values` alone stays all or nothing, because a released gateway would read a missing value as an
empty document. It now stops copying at the response limit; k = 1,000 with 2 MiB documents used to copy 2 GB before it failed.

A filter with one label 65,536 times merged that label's rows as often: 69 to 84 ms for a label on 1% of 100,000 rows, and 2.2 to 2.5 ms after removing the repeats.
