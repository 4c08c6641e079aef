# K352: a replica supplies the schema of discarded generations

- **Found by** a developer (a model), while fixing [K292](bug-K292-replica-serves-before-the-comparison.md).
- **How it shows.** A replica starts on a discarded disk while the outbox is down, and shares the requested generation with the published history. It returns its newest schema, which the gateway keeps.
- **Cause.** `GetSchema` compared terms only up to the requested generation.
- **Fix** (`Shard.CheckSchema`). Until the outbox has confirmed its data, a replica supplies a schema only if the request or the directive has its newest term.
- **Test.** `TestReplicaSuppliesNoSchemaOfAnUnconfirmedTerm`.
- **Cost.** If the outbox and the coordinators are down and the gateway and all replicas have restarted, a lease from before the sequencer's last election gets no schema.
  If the replicas' newest term is unpublished, no read gets one, even with coordinators ([K356](bug-K356-no-schema-while-ahead-of-the-outbox.md)).
- **Not covered.** Discarded generations at the end of a published term, while the replica and the gateway know no later term. That takes a rollback that is kept, and a replica that was not rolled back.
  Requiring a match up to the replica's newest generation would refuse nearly every lease in such an outage.
  `TestReplicaSuppliesNoSchemaOfUnconfirmedGenerationsOfAPublishedTerm` shows it, and is expected to fail. It makes no rollback, because the nodes that would know of one are down.
- **Fix of the wrong values that followed** (`schemaCache.coverRow`). That schema has the right columns for the lease's generation, and since [K361](bug-K361-gateway-keeps-unpublished-schema.md) serves no later one.
  But the gateway also gave it to a Go client for an old row of a response in a later term, and the client then decoded that term's new rows with discarded columns. Any unpublished schema that a rollback discarded had that effect.
  The schema for a row now covers the first generation of the response's term. A gateway that knows no term does not use a schema that it has fetched for a lease of another term.
  `TestUnpublishedSchemaIsNotSuppliedForAnOldRowInALaterTerm` shows both cases. It costs one fetch after an election of the sequencer.
- **Still open.** The replica supplies that schema, so `GetSchema` can list discarded groups and columns, and a read may name them. A fix needs replicas to store the generation of each schema change, which changes their format and the adapters' protocol.
  Tried: `CheckSchema` requiring a match up to the replica's newest generation. The expected failure then passes, but only by a refusal, and that test has no rollback:
  after a restart without the outbox and the coordinators, every lease below the replica's newest generation would get no schema.
  No rule can refuse less. The replica's disk and the request are the same whether its later generations were published or discarded, and it does not store which columns they added.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
