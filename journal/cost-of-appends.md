# The cost of an append

**Decision.** Remove a cost where that is possible, count it where the outbox can know it, and add a limit only for normalized text.

## Problem

Admission counted encoded bytes. Legal requests took 70 times their size in the outbox, 160 times in a document host, or half a minute of publication
([the bugs](bugs/bug-k1383-to-k1389-costly-appends.md)). All figures here are from 32 shared cores with a load average of 30 to 130.

## Decoded requests (K1383)

| Option | Verdict |
|---|---|
| Limit the values of a request | A client combines transactions by their bytes, so it would get refusals that it cannot foresee |
| Charge the decoded size | One legal request still takes over 1 GiB. Ordinary requests count several times as much, so loads would get `OVERLOADED` sooner |
| Keep whole events encoded | A token's groups and a stream's write set need the events, the latter under the partition's lock |
| **Keep properties, feature values and labels encoded** | Chosen. They wait as unknown fields, which forwarding copies, and the encoder decodes one event at a time |

The first version was 10 to 20% slower than the generated decoder. Reusing one map, and using the generated decoder for a request without values, removed that:

| 1,000 events, best of 5, ms | Before | After |
|---|--:|--:|
| Nodes with 3 properties | 2.7 | 2.2 |
| Rows with 6 named values | 2.7 | 2.7 |

Packed rows and bare edges take the same path as before. A request of 250,000 nodes and documents took 1.4 to 1.7 s of CPU in all processes before, and 1.5 to 2.0 s after, in five
alternating runs. The outbox's peak fell from 330 to 275 MiB. The means differ by 8%, which is within the spread. Some cost is likely: the search for superseded mutations takes 0.16 µs for each document, and took 0.46 in its first version.

## Normalized text (K1386)

| MB/s into the keyword index | Before | Table, each segment alone | Table, and 128 bytes at once |
|---|--:|--:|--:|
| Russian | 5.8 | 19 | 31 |
| Hindi | 5.4 | 9.3 | 13.5 |
| U+FDFA | 0.7 | 2.4 | 5.0 |
| A letter and a combining mark | 4.5 | 1.1 | 7.1 |
| U+FDFA and a combining mark | 0.8 | 0.7 | 1.3 |

The guess was that a table would make a limit unnecessary. It does not: the terms of 11 times the text must still be counted. Normalizing each segment alone made marked text four times slower.
So the table stays for ordinary text, and a request's text has a limit of 1.5 times the largest request. Truncating instead would have changed the terms, and needed a format version.

## Property names (K1387)

A limit on distinct names needs state that the outbox does not have, and a host cannot refuse. So the names became cheap instead: beyond 4,096 columns a segment has one overflow column.
A million names took 2,752 MiB and take 490 to 710 at the peak; a million values under shared names took 298.

The own columns of a tail then lost their maps. For 2,048 rows with 3 properties:

| | Maps | Slices |
|---|--:|--:|
| Inserts | 8.1 ms, 3.0 MB | 4.6 ms, 1.6 MB |
| A range | 31 µs | 15 µs |
| An equality with 1,024 rows | 1.7 µs | 2.6 µs |

With 1,024 properties in each row that halves the memory, but saves only a quarter of the time, probably because each key touches other cache lines.

## The costliest requests

`go test ./test/costs -full -v`, with one process for each role and 4 shards in each store. CPU is the user time of all processes, and memory the largest peak apart from the gateway.
An ordinary client read and wrote throughout, and no call failed. Its slowest read took 406 ms beside the 64 chunks, and at most 50 ms otherwise.

| Request | CPU at a tenth, s | CPU, s | Memory, MiB | Delay of another write, s |
|---|--:|--:|--:|--:|
| Ordinary events |  | 1.8 | 277 (outbox) | 0.6 |
| Longest ids | 0.1 | 0.6 | 335 (outbox) | 0.6 |
| Edges of one node | 0.1 | 0.9 | 203 (outbox) | 0.5 |
| Distinct edge types | 0.1 | 0.6 | 154 (outbox) | 0.3 |
| Distinct node property names | 0.2 | 1.6 | 499 (outbox) | 0.3 |
| K1383 tiny elements | 0.2 | 2.9 | 446 (outbox) | 0.2 |
| Deepest nesting | 0.4 | 5.1 | 600 (outbox) | 0.3 |
| Widest rows | 0.2 | 1.2 | 276 (outbox) | 0.0 |
| First column of a wide group | 0.1 | 0.6 | 201 (outbox) | 0.1 |
| Last column of a wide group | 0.1 | 1.3 | 365 (outbox) | 0.5 |
| Distinct property values | 0.8 | 9.1 | 893 (document) | 4.7 |
| K1387 distinct property names | 0.9 | 11.7 | 927 (document) | 6.0 |
| Distinct labels | 1.0 | 13.1 | 1,562 (document) | 6.6 |
| Distinct terms | 0.7 | 11.1 | 887 (document) | 5.3 |
| K1386 expanding text | 0.1 | 0.6 | 248 (document) | 0.4 |
| Combining marks | 0.5 | 4.7 | 331 (outbox) | 1.8 |
| Longest vectors | 0.0 | 0.5 | 431 (outbox) | 0.4 |
| K1385 puts and retractions of one document | 0.0 | 0.3 | 169 (outbox) | 0.1 |
| K1385 vectors of one document | 0.1 | 0.6 | 296 (outbox) | 0.2 |
| Vectors of one request's documents | 0.3 | 4.7 | 937 (document) | 3.7 |
| Erasures of one node | 0.2 | 2.5 | 299 (outbox) | 0.7 |
| Distinct erasures | 0.3 | 6.0 | 360 (outbox) | 1.0 |
| Longest marks | 0.1 | 0.4 | 358 (outbox) | 0.3 |
| Largest schema | 0.2 | 2.5 | 272 (outbox) | 0.1 |
| Most streams | 0.2 | 1.9 | 222 (outbox) | 0.1 |
| Most staged parts | 0.6 | 5.3 | 210 (outbox) | 0.5 |
| Most chunks ahead | 0.5 | 4.0 | 651 (outbox) | 0.6 |

The test compares CPU times of one machine with each other, so its verdict does not depend on speed. By default it sends a fifth of these sizes.
At that size the code before these fixes fails only on the vectors of one document, among the six cases that were run, so each bug also has a test of its own.

## What remains

- **Indexing is in the commit.** 2 to 3 million distinct properties, labels or terms in one request delay publication by 5 to 7 s. That is linear. Indexing in the background would move the wait to the searches.
- **K1862.** A `put_vector` indexes its stored document's properties again, so 4,000 of them for documents with 1,000 properties delay publication by 12 s. The slices above halved its memory.
  A fix needs one index of attributes for all vectors. [K1922](bugs/bug-k1922-attributes-indexed-for-each-vector.md) has the same cause.
- **Each shard's checkpoint and backup has a copy of the schema.**
- **K1039 in a stream,** and the size of one entity's deletes. See [the bug](bugs/bug-k1039-erasure-event-pauses-publication.md).
