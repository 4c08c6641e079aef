# An independent test of the query features

A model that wrote none of the code tested them on real processes, starting from the manual. It also read the code for
likely mistakes. The machine was shared and busy, so the times show only large differences.

## What was tried

| Check | Result |
|---|---|
| Random reads over HTTP against a naive model: predicates, pages, keys, several entities, drops, named vectors, own documents, fetches and, in one run, reverse hops. Reads use old leases across restarts, emptied hosts, shard moves and `genpin restore`, with each engine, on 1 or 3 hosts. Ids contain U+0000, have 1,024 bytes, or equal an owner's | 13,700 reads in 8 runs. 286 had a `missing_vector_count` of 0 against the text, see below; nothing else differed |
| Capture: keys that move or are exchanged, truncation, changed mappings, documents that change their owner, vectors in a second table, and 17 predicates against SQL | K690, and the texts below |
| A transaction that is staged before a drop and committed after the floor has passed it; backfills of keys, vectors and own documents; which reads a lagging source of those fails | As documented |
| An edge type is declared reversible beside live writes, a staged transaction and an open backfill; marks, page tokens and capture with it | All 30,000 edges agree, with `pebble` and `postgres`. Cancelling the cluster's own backfill is refused, with a confusing message that went to its author |
| Mistakes and unusual values through HTTP, the command line, Python and Go | K692 to K694 |
| `genpin mcp`: 3,000 calls of 150 turns, 32 at a time, beside writes and a killed gateway | No mixed turn and no failed call; K695 |
| JSON Lines, the cluster file and the mapping, saved in 110 other ways | No misread. Changed values are kept as they are, and each refusal names its cause |

Not tried: more than 101,000 documents in a cluster.

## Finds

| Id | Symptom | Cause and fix |
|---|---|---|
| K690 | A mapping with `owner:` and no value, or `owner: #{id}`, showed all own documents to every reader | The decoder treats null as absent. It is refused now |
| K691 | A time range took 2.7 to 6.9 ms on an index with 30,000 recent rows, and takes 0.043 ms now (medians of three alternating runs) | A range visits every key of a tail, but only scanning the matches counted towards a minor merge. Both count now |
| K692 | In Go, `LessThan("price", json.Number("20"))` left out a price of 9 | Its kind is string, so it was compared as text |
| K693 | In Python, `np.float32(19.9) == Property("p")` matched nothing, but the reverse did | NumPy converted the scalar first. `__array_ufunc__ = None` makes it defer |
| K694 | `--owner-hop 0` left out the own documents of an entity without a node, and `walk(0, p)` failed without `--walk` | Hop 0 now names the entity itself as the owner, and a use of the walk implies one |
| K695 | The tool could not walk 100 nodes of 500 bytes, refused null arguments, blamed the agent for a wrong embedding model, and named flags that it lacks | Fixed by its author; see [the turns](mcp-turns.md) |

Two texts were corrected. The counts of invalid documents and missing vectors are 0 if a filter has no value, because
nothing is searched. Operands must have capture's saved form: `citext` in lower case, `money` and `interval` as text.

## Costs

| Median, ms | HTTP | Python | Command line, with its start |
|---|---|---|---|
| Search of 5,000 shared documents, 768 dimensions, `pebble` | 2.8 | 1.9 | 39 |
| With 10, 300 and 3,000 own documents of 4 KiB | 4.2, 26, 81 | 5.4, 23, 76 | 40, 53, 112 |
| Fetch of 1 and 1,000 documents | 1.1, 51 | 0.5, 53 | 40, 248 |

In Go, on tiny data, a key, 100 entities, 100 own documents and a fetch each took 0.5 to 0.9 ms, and a plain read 0.5.
No costly request failed another client's read; the slowest of those took 138 ms.

## Reverse hops and the upgrade

A second model, which wrote none of the code either, tested these with its own naive model of the data.

| Check | Result |
|---|---|
| A type with about 8,000 edges is declared reversible beside two writers, a staged transaction and a user's backfill. Then, while it is incomplete: each outbox node is killed in turn, all graph hosts are killed or emptied, all nodes are killed, shards move, or the cluster is restored, also with `--keep-later-writes`. Two outbox sets, `memory` and `pebble` | 16 declarations. At each lease, the pages of both directions agreed with each other, including `edge_written_generation`, and with the model |
| Ids, type names and edges at their size limits, a loop, marks, overlapping declarations, a declaration during the initial load, leases from before completion, and a transaction of 120 MB to one target. `memory`, and `postgres` with edges of 1 MiB | As documented |
| An upgrade from `1f8b8a7` by the changelog, with TLS, capture and load. Old sessions, leases, page tokens and the old command line; a staged transaction and a backfill stay open across it. One set with `memory`, two with `pebble` | No wrong answer. Only calls to a restarting node or group failed |
| On that data: a migration from 384 to 768 dimensions under load, keys, own documents, reverse hops with capture, drops, a cold start and a restore | About 1,100 reads in two runs agreed with the model |
| 18 uses of new features at 7 stages of the upgrade, by the new command line and over HTTP | K740 to K743 |

Not tried: the released Go and Python libraries, which `test/upgrade` covers, and `--keep-later-writes` with a set that is
far behind.

| Id | Symptom | Cause and fix |
|---|---|---|
| K740 | An upgraded outbox node acknowledged a document and lost its `properties` | It forwarded the request to an old leader, which ignored the field. The receiving node now refuses it |
| K741 | A search with `vector_name` returned the hits of the default vector, if the query had its dimension | An old gateway ignored the field. The clients now require `has_applied_predicates` for it too |
| K742 | `ExtendSchema` succeeded without adding vectors, keys, labels or edge types | Only a new gateway checked the outbox's answer. The clients now do too |
| K743 | The same as K740, when a new client calls an old outbox node | The clients send such a document as `put_document_with_properties`, a kind of event that the old node refuses. Asking for the format version first would have needed state and a call in each client |
| K696 | A filter on a node with 40,000 times, reached by 200 paths, failed at the deadline of 5 s. It takes 0.3 s now, in three reads each | It was evaluated for each path. A walk now caches the outcome for nodes and edges of 4 KiB or more |

## Left open

- **Own documents are the largest gap in ordinary use**: 3,000 make a search 30 to 40 times slower, and above 16 MiB,
  about 3,800 of these, every search that names their owner fails.
- Distinct property names are costly: 500 documents with 1,000 each took 700 MiB of a host.
- Lists of 1,000 times in 500 recent documents make a range take about 100 ms, and 64 ranges fail with
  `STORE_UNAVAILABLE` at the deadline. K691's fix did not change that; seconds later the same read took 4 ms. The likely
  cause is that this index, of 4 dimensions, has no trained layout and so no minor merges.
- The marks of a dropped feature group are still listed and counted, until `delete_features` removes them, so
  `GenpinInvalidItems` keeps firing. A store counts marks without the schema, and would need a count for each group in every
  engine and adapter. Leaving them out of the list alone would hide what the operator has to delete. `genpin invalid --delete-dropped` deletes them.
