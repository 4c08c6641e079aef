# A schema belongs to a generation

**Problem.** A replica had only its newest schema, which could be unpublished, and which a rollback could discard. The gateway
had grown seven caches of schemas in 524 lines, and both clients had rules about unpublished columns. Eight bugs stayed open
(K352, K356, K361, K366, K426, K427, K457, K464), and the fix of one had been reverted because it added a wrong answer. All of it
also relied on a schema that only grows: a cached one was good until a row or a request did not fit. Dropping a column and
declaring edge types both break that, because then an old schema accepts what the new one refuses.

A read needs two things: the schema of its generation, and evidence of which schema that is.

**The schema.** The sequencer stamps each element with the generation that added or dropped it. One schema then contains all of
its ancestors, and `schema.Project` recovers each. Replicas keep one schema as before, and no format on disk changes. The
alternative, a list of schemas down to the floor, multiplies 2 MiB by the changes and the shards, in every engine and adapter.

**The evidence.** These were considered, in this order:

| Option | Result |
|---|---|
| The publication names the last change | Leased reads must work without coordinators. Rejected |
| A digest in each store response | Right, but a replica must keep or recompute the digest of each retained schema, in any language. A unique generation number identifies a schema as well |
| The response has the host's newest change, and the gateway caches intervals of one epoch | Implemented first, and wrong twice. An epoch number is claimed again if the backup location is rolled back with the disks, so an interval can span two branches. And the shards of one host can be on different branches, so neither their maximum nor their minimum is right for every query of a batch |
| **The response has the last change at each generation that it answers** | Chosen. That number is the cache key in the gateway and in the clients. Nothing compares lineages, and nothing is invalidated |

It costs one short list in each store response, usually with one element, and one map lookup for each read.

**Consequences.**
- A read that names a group which was added after its generation is refused. Before, it succeeded, so the same leased read failed
  first and succeeded later. To keep "extend, then read" working, the gateway's `ExtendSchema` waits for publication. That replaces
  the cache of its result (K426), and also works through other gateways.
- An unknown name needs no fetch, and a stream no longer waits for another read's fetch (K427).
- Every read needs the schema now, also a walk. A new gateway's first reads wait for one fetch.
- Clients of `1f8b8a7` key their schemas by `FeatureGroup.term`. It now carries the same number, which makes them right too.

**Before format version 4,** changes have no stamp, and share the key 0. That entry is fetched again when a request or a row does
not fit, as before. So a rollback of disks during an upgrade can misname columns until the version is raised. The raise stamps the schema,
which ends the use of that key.

**What failed.** The audit's checker compares whole feature groups, and failed on the new field. The audit had not been run before
the change landed.

**Dropping.** A dropped element stays, with an end generation, because rows address columns by index. The gateway removes its values,
also from packed rows, so old clients and adapters need no change. Reusing a dropped name was considered, since that would change a
column's type. But a retried drop could then hit the new column, and capture would silently add a dropped column again, empty for
every row that it does not rewrite. With names that are never reused, a drop is idempotent, and capture fails with the cause.
A drop frees no space by itself: that needs compaction by the schema in every engine.
