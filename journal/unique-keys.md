# Unique keys, and reads of several entities

**Problem.** A caller has a phone number, not a customer id, and needs the features of the customer's devices too. That took
three reads on one lease.

**A key is a row of the graph store,** under its value, with a subkey that no edge can have. So every engine, backup, backfill and
adapter holds keys without a change, and the outbox still writes blind: the last write wins. An index that the store derives
from a property was rejected, because it needs the old value at each write, and a row on another shard. A node with a reserved id
was rejected, because any UTF-8 id is legal already.

**A read has up to three stages** at its one generation: keys, the walk, and what depends on the walk. A key therefore costs one more
round to the graph store, and a read without one runs as before. A key that does not exist starts the walk at an id that cannot
exist, so a negated predicate on the walk's values needs no second code path.

**The ids at a hop** come from a collector, as a filter's values do, so they cover the whole walk on every page. Hosts do not know that
collector, and a host of `1f8b8a7` would return an empty set for it without an error. Such a walk therefore runs in the gateway, with one round for
each hop.

**In capture** a key has two templates like an edge, and its entity is left out of the stored key like a node's type. The digests and the
copy needed no other change. The check for a unique constraint did: it would have accepted a value that is not unique, because the
entity's column usually is the primary key.

**Reverse hops** have [their own entry](reverse-hops.md).

**Checkers.** The audit moves and deletes keys under faults, and models keys, hops and several entities. With `moving_key_share`, the benchmark moves keys too. Its checker compares the key with the model, and the rest of the answer
with the customer that the key has named and a second one.

**Found on the way.** The Go client's `Snapshot.Walk` copied the query field by field, and so dropped the filters of its hops without an error.
