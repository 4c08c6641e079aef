# Separating the records from the search index

`vector.Index` owned the stored documents, so a second kind of index could not be added without a second copy of them, and the document store named the one index type.

`vector.RecordStore` now owns ids, lifetimes, payloads and float32 vectors, and the shards with their floors. `vector.Searcher` is all that the document store knows
of an index. A searcher hears of each insert and of the number of other changes, and tells the store when none of its searches can reach an expired record.

| Option for reclaiming records | Verdict |
|---|---|
| Searches pin the store as well as their index's view | Rejected. It adds a lock to every batch, for readers that the index already counts |
| A reference count in each record, for several searchers | Deferred. Only an index that keeps two definitions needs it, and that can be one `Searcher` around both |
| **The searcher calls `reclaim` after its own readers have ended** | Chosen. The search path is unchanged. The store counts only its own readers, the lookups by id |

An insert now takes two uncontended mutexes instead of one, and computes its norm twice. Results are unchanged; the model tests ran without a change of their expectations.
