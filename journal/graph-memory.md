# A graph in two thirds of the memory

## Problem

The graph of `full`, 40 million customers, took 29 GiB in 12 processes. A walk is one round only if a whole copy fits one machine of 32 GiB, so the aim was 18 GiB. The engine held about 620 bytes
for a customer (23 GiB); the rest was history and the fixed cost of each process. A node's value is 58 bytes, of which 16 are its two properties' values. The others are its type, its property names and protobuf framing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A general compressor with a learned symbol table | Needs training data before the first write, and expands the random bytes of numbers. |
| One template for each layout of a value | Strings of varying length and optional properties multiply the layouts. |
| Short codes for edge types in subkeys | Saves about 36 bytes a customer, but the codes must keep the order of subkeys while new types arrive. Not needed for the aim. |
| Compact values in the outbox | Would also shrink logs and backups, but changes stored data and the public store protocol. |
| **Intern types and property names in the engine's memory** | Chosen. Reads and exports return the original bytes, so no file or message changes. |

The encoder expands what it produced and compares that with its input; on any difference it stores the input verbatim. That is about a quarter of its time, and means that no encoding of a value can be changed
silently. A dictionary holds 4,095 names and never shrinks. Later names are stored in place.

## Results

`go test ./internal/store/walk -run '^$' -bench Graph -customers N`: 12 shards of a graph with the shape of the benchmark's. The machine had load averages of 35 to 130 on 32 CPUs, so times are noisy. Memory is not.

| | Before | After |
|---|---|---|
| Bytes a customer, at 0.5, 1 and 2 million (478 raw) | 610, 632, 618 | 409, 406, 417 |
| The same for 40 million, extrapolated, without history | 23 GiB | 15.3 GiB |
| A walk in a batch of 1, 4 and 16, µs; medians of 201 alternations | 6.3, 5.1, 5.0 | 6.8, 5.5, 5.5 |
| Import of 12 shards on 8 CPUs, MB/s; three alternating runs | 731, 283, 231 | 286, 224, 400 |
| Export on one CPU, MB/s; the same runs | 307, 231, 227 | 160, 164, 182 |

The guess was that smaller records would save as many cache misses as expanding them costs. They do not: a walk takes 0.45 µs longer. The first version, which built each entry field by field, took 88 to 99 ns
to expand a node and added about 1.5 µs to a walk. Copying a prepared prefix for each name brought that to 48 to 55 ns. The import and export rows predate that change.

Import varies too much on this machine to show a difference. Its best run with the dictionary was 518 MB/s, at 100 MB per CPU second, of which encoding values was 45%. Prefetching the index slots of the next 32
versions cut the search of the index from 21% of an import to 13% of its time without that encoding.

## Applying and collecting

`go test ./internal/store/local -run '^$' -bench ApplyAndCollect`, feature rows, 16 in a generation, three alternating runs: prefetching a generation's keys and the next 32 items of garbage took an event from
3.4, 3.3 and 2.8 µs to 2.6, 2.3 and 1.9 µs, which is 0.10 to 0.13 cores at 50,000 events/s. The largest remaining cost, a sixth, is the allocator's `Free`, which reads the headers of a cold block and of its neighbor.
Prefetching those could save 0.02 cores, and was not built.

## Readers behind an export

An export holds one stripe's lock nearly all the time. If it was descheduled there, the writer soon waited for that stripe, and a waiting writer keeps new readers out. This was found by reading the code, not in a trace.
Exports now have their own lock in each stripe, which the writer takes first, so only the writer waits. `TestReadsPassAWriterThatWaitsForAnExport` holds that state.
