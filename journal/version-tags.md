# What a version carries, and one data model for three stores

## Problem

The starting design tags each version with its generation and its source position, and has three stores with
three read protocols.

## Source positions

A position costs 8 bytes a version, on graph rows whose payload is 20 to 30 bytes. Nothing reads it:

- Order inside a generation is fixed by the outbox before a replica sees it, and only the last write of a key
  in a generation is kept.
- The backfill rule, "skip if a live event changed the key after B", needs the generation and one bit.
- A generation is bound to one offset per partition, so the range of positions can be recovered from it.

Versions therefore carry the generation and a backfill flag. Receipts still carry the position.

## One map

Feature groups of an entity, and edges of a node, are both "the rows under one key, in order". The outbox
converts each event to a mutation of `(key, subkey) -> bytes` once, when it validates it. All stores then share
one engine, one commit log, one checkpoint format and one `Lookup` message, and an adapter for a real database
needs one table. The cost: a store cannot filter by property or project columns, so whole groups travel to the
gateway. Selection is by group, which is the unit that is written.

## Feature rows

A `google.protobuf.Struct` of 50 named floats with 10-byte names is 50 × 25 = 1,250 bytes; the packed row is 201.
Rows are stored packed and sent packed on request. Named values are the default, because they are what `curl`
should show.
