# K356: a replica that is ahead of the outbox supplies no schema (open)

- **Found by** an independent tester (a model).
- **How it shows.** The outbox is on old disks, and all running replicas are above the published generation, because a store is down. After a restart of the gateway, leased feature reads fail with `STORE_UNAVAILABLE`.
- **Cause.** A replica has only its newest schema. While it is ahead of the outbox, it supplies that only if its newest generation is published.
- **Why it is open.** The replica's disk may be the wrong one. Without the check, the gateway would keep a schema of discarded generations ([K352](bug-K352-replica-supplies-discarded-schema.md)), which is worse than the refusal.
  A fix needs replicas to store the generation of each schema change.
- **Test.** `test/knownissues/K356_no_schema_while_ahead_of_the_outbox.py`, expected to fail.
- **A second case**, from another independent tester (a model), needs no rollback: publication has stopped, the sequencer has had an election, and the gateway and the replicas restart while the outbox is down.
  It came with the fix of K352, which stays, because that bug gave wrong answers. The error now has a replica's refusal, where it had the connection error of a stopped node (`TestSchemaFailureHasTheRefusalOfARunningReplica`).
  `test/knownissues/K356_no_schema_of_an_unpublished_term.py` is expected to fail.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
