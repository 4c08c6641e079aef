# K377: a feature group that was just added is briefly unknown again (open)

- **Found by** an independent tester (a model), reading the fix of [K361](bug-K361-gateway-keeps-unpublished-schema.md), which caused it.
- **How it showed.** The graph store was down during an election of the sequencer, 150 appends and an `ExtendSchema`. That gateway accepted reads of the new group.
  While the store caught up, it refused 16 and 65 of them with `INVALID_ARGUMENT` (2 of 2 runs; none in 1 run without the election). No value was wrong.
- **Cause.** `schemaCache.applyUpdate` drops the result of `ExtendSchema` when another term is published, because a rollback may have discarded it.
  That term can also be the extension's own. A replica that has not applied the extension then supplies the schema.
- **Not fixed.** The result of `ExtendSchema` has no generation or term, so the gateway cannot distinguish the two cases. A fix needs the outbox to return them.
  Keeping the extension longer was not tried: `GetSchema` would give clients discarded columns under the new term.
- **Test.** `TestExtensionIsKeptWhilePublicationReachesItsTerm`, which is expected to fail.
