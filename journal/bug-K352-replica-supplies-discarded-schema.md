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
