# Named vectors and own documents

The outbox writes blind, so neither feature may read before a write.

## Named vectors

| Option for storing a vector | Verdict |
|---|---|
| A field of the document's value | Rejected. Writing it alone would be a read-modify-write, and a backfill of it would lose to any live write of the document |
| **A row of its own under the document's key, with the digest of its text** | Chosen. It has its own versions and backfill rule, and lives on the document's shard |

A host derives each named index from the two kinds of row: an index row lives while both versions do and the digests
agree. So the order of arrival does not matter, and an import intersects the lifetimes. The row's payload is the
generation of the document, which keeps the gateway's cache keys valid for every vector.

- **A retraction hides the vectors and does not delete them**, as a deleted node hides its edges. A cascade would lose
  the vector of a document that is deleted and inserted again while the source's table of embeddings keeps its row.
- **The components are stored twice**, in the engine and in the index. The engine must keep a vector that matches no
  text at present. With `pebble` that copy is on disk.
- **The default vector stays inside the document**, so existing data and the plain search are unchanged.
- **Dropping** frees a named index once the floor reaches the drop. Exports leave out what was dropped at or below their
  floor. That is the same on every replica, and a restart or move then frees the rest without a rewrite in the log.
- `missing_vector_count` is a difference of counts that are kept for each generation, so it costs no scan.

## Own documents

| Option for ranking them | Verdict |
|---|---|
| In the shared index, with an owner label | Rejected. 300 million rows would need memory, and one forgotten filter would disclose them |
| On the host, inside the search | Rejected. Every adapter would have to implement it, and the search would wait for the disk |
| **The gateway scans the owner's key beside the search** | Chosen. `vector.Scorer` gives the index's bits, and ranking runs outside the event loop |

The cost is that a search transfers all of its owner's documents, so their size is limited. An owner's key begins with
a byte that UTF-8 lacks, so no id can reach it. Own documents bypass the gateway's cache, whose keys have no owner.

`put_own_document` is a separate event, not a field of `put_document`: an outbox of the previous release ignores unknown
fields, and would have saved the document as a shared one. It refuses an unknown event.

A `walk_hop` with several nodes is refused as an owner. A union would mix the documents of different customers.

## Checks

The conformance suite compares both with a naive model through backfills, restarts and transfers. A captured source's
answers are compared with SQL. A test replaces a 384- by a 768-dimensional model under load, and recomputes each hit's
score from its text. Both checkers model the features and reject planted errors.

The first audit reported wrong notes in one window. The workload was at fault: a one-off append that loses its receipt
has no known position in its generation, which is why those appends have private keys, but they also wrote the shared
notes and unique keys. With many lost receipts, a simulation had 179 such unordered pairs, and violations at their
generations; without those writes it had none.

The host's plain search took 59.1 and 59.3 µs at release `1f8b8a7`, and 59.5 and 59.4 µs with predicates and these
features (`BenchmarkReplica`, 100,000 clustered rows, both at once on a busy machine).

Not measured: 300 million own documents.
