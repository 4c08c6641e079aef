# K377: a feature group that was just added is briefly unknown again

- **Found by** an independent tester (a model), reading the fix of [K361](bug-K361-gateway-keeps-unpublished-schema.md), which caused it.
- **How it showed.** The graph store was down during an election of the sequencer, 150 appends and an `ExtendSchema`. That gateway accepted reads of the new group.
  While the store caught up, it refused 16 and 65 of them with `INVALID_ARGUMENT` (2 of 2 runs; none in 1 run without the election). No value was wrong.
- **Cause.** `schemaCache.applyUpdate` dropped the result of `ExtendSchema` when another term was published, because a rollback may have discarded it.
  That term can also be the extension's own. A replica that had not applied the extension then supplied the schema.
- **Fix.** The outbox returns a generation that has the extension, and its term. The gateway keeps the extension when that term is published.
  While publication passes an earlier term, which may be of another history, the extension only keeps reads from being refused (`GetPendingExtension`). That ends at its generation, or at a later term.
- **Tests.** `TestExtensionIsKeptWhilePublicationReachesItsTerm`, `TestExtensionOnlyAcceptsReadsWhilePublicationPassesAnEarlierTerm`, `TestUnpublishedExtensionEndsWithItsTerm`, `TestNewSchemaIsUsableAtOnceOnEveryNode`.
- **Cost.** Two optional fields, `Schema.head_generation` and `head_term`, which are never stored and which an upgraded gateway clears. The fix needs both the outbox and the gateway.
  After a rollback is undone, a read of a discarded group can get no row instead of `INVALID_ARGUMENT`, until publication reaches that generation or a later term.
