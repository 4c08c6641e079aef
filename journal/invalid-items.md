# Invalid items, and documents without a vector (K473)

## Problem

One row with an all-zero embedding stopped every table of a capture, which then began a new copy on the primary every 3 s. `on_invalid: omit` avoided that, but
answered without the value and without saying so. Since a lagging source fails the reads of its data, a stop is an outage of everything that the capture writes.

## Where the mark lives

| Option | Verdict |
|---|---|
| A list of invalid keys in the outbox or the schema | Rejected. Every put would have to look at the list, and the outbox writes blind. Every read would too |
| A second row beside the item | Rejected. Every ordinary put would have to delete it, which doubles the writes |
| A flag on the version, like `delete` | Rejected. It changes the checkpoint format, `Row`, each engine and every adapter |
| **A value with a reserved prefix** | Chosen. It is versioned, checkpointed, moved and restored like any value, and the next put or delete replaces it |

The prefix is three bytes `0xff`. A protobuf value cannot begin with them (wire type 7), nor can a packed row (2^20 columns). One byte would not do: a row of
127 columns with bitmaps begins with `0xff`. The whole event follows, so the gateway builds the error from the value alone. A plain read pays one comparison for each row.

The event is `mark_invalid`, and not a field of each put: an outbox of 1f8b8a7 ignores an unknown field and would save an empty item, but refuses an unknown event.

A mark is no protobuf message, so `HashValue`, which sorts a graph value's fields, first gave it the hash of an edge without properties. A copy would have left such
an edge in place of its mark. It now hashes a mark as it is.

## Which reads fail

A read fails only for a mark that its answer depends on: a selected feature group, a step of this page, or a step that a filter takes values from. The walker
reads ahead, so the check is at the visit and not at the lookup. Otherwise the error would depend on how lookups were grouped.

A search cannot know whether an invalid document would have been a hit. Failing would let one article fail every search, so it skips them and returns their number at its
generation. Each shard keeps that number as a step function over its readable generations, and rebuilds it from the versions of a checkpoint.

Status needs only the newest count. The engines already read the previous version of a row at each write, so they count there. The memory engine looks at the
previous value only while it holds a mark, which saves a cache miss for each large row.

## Rows without a usable id

An id can be too long, ambiguous, or reserved for another mapping. Dropping such a row was the first plan, since no read can name it. That is wrong for edges: a walk from
a valid source would silently lack a step. So the mark goes under a surrogate id, and an edge keeps its usable source. For the same reason a marked edge fails a walk even if its target does not exist.

A surrogate is U+0000, a hash of the mapping's key space, and a hash of the row's id columns. The first hash lets a copy find its own marks, and keeps a
template such as `"{id}"`, whose pattern matches everything, from deleting those of another table.

## Documents without a vector

`StoredDocument` simply lacks the field, and the engine holds it without a row in the index. The subkey of a document is still unused. That leaves room for named vectors
that are written alone: one subkey each, beside the body.

A NULL vector still means no document, and `on_invalid: omit` still drops a document with an unusable vector. Both decide which keys a table has, and the checkpoint
holds a digest of those. A change would need a copy of every such table at the upgrade, during which reads fail, and no read can tell the difference until documents can be fetched by id.

## Adapters

Feature and graph adapters store opaque values, so marks work there unchanged; only their count is optional. A document adapter parses its values, and one that it
cannot parse would stall the store after the append was acknowledged. The outbox must therefore refuse first.

| Option | Verdict |
|---|---|
| Another format version, which such an adapter does not report | Rejected. A new cluster does not negotiate, and the adapter would block every later version |
| The runtime turns these puts into deletes | Rejected. Searches would claim that no document is invalid, and backups would lose the marks |
| Outbox nodes poll the hosts | Rejected. An append would depend on the stores, or be unsafe while they are down |
| **The cluster file lists the missing capabilities** | Chosen. A host refuses to start if the list is incomplete, so the unsafe case cannot run. It costs such an adapter one line at the upgrade |

## What still stops capture

A mapped value that PostgreSQL itself cannot send, such as invalid bytes in a `SQL_ASCII` database, fails the whole statement, so capture never sees the row.
