# The postgres engine's connections and state row

## Connections (K479)

Each shard had a pool of 1 + 8 connections, with its schema in `search_path`. Four hosts of 12 shards could open 432, where PostgreSQL allows 100.

| Option | Connections of those four hosts | Verdict |
|---|--:|---|
| Smaller pools for each shard | 96 at one reader each | Still grows with the shards, and serializes each shard's reads |
| Shared readers, and a writer for each shard | 80 | Six hosts exceed the limit again |
| Shared pools that set `search_path` for each use | 64 | A change of `search_path` makes PostgreSQL plan every prepared statement again |
| **Shared pools, and the schema in every statement** | 64 | Chosen |

A connection checks a schema's owner before it first uses that schema, as each connection did before. A backup or a restore takes its connection out of the pool, because twelve at once would otherwise leave none.
A pool that the server does not let grow waits for a connection that it has.

## The state row (K480)

Every generation updates the one row of `state`. Beside a long transaction none of its old versions is pruned, and the sequential scan passed them all.
An index on `generation`, read backwards, finds the newest first. Dropping the check from reads was rejected: it is what notices a database that went back in time.
A separate counter column would also order the updates within one generation, but those are few, and an earlier release would not maintain it.

## Schema names (K478)

A name above 63 bytes was an error that ended the host, also when a move caused it. It now ends in a hash. No stored schema is affected, because such names never worked.
