# K426: a restarted gateway supplies a discarded extension for rows of a later term

- **Found by** an independent tester (a model), as the rest of [K361](bug-K361-gateway-keeps-unpublished-schema.md).
- **How it showed.** A gateway restarted without coordinators and forwarded an `ExtendSchema`, which a rollback discarded. Its first publication was of the new term.
  It kept listing the discarded column, and a new client returned a later column's value under that name.
- **Cause.** `schemaCache.applyUpdate` dropped an extension only when the published term changed, and did not count the first publication as a change. An extension that was recorded after the change stayed too.
- **Fix.** The first publication counts, and `recordExtension` ignores an extension whose term is below the published one.
- **Test.** `TestExtensionIsNotUsedAfterALaterTermIsPublished`.
- **Cost.** An outbox of an earlier release names no term. A group that it adds before the gateway's first publication is readable only once a replica supplies it.
- **Not covered.** For the same reason, such an outbox's extension stays if it is recorded after the gateway has seen the later term.
  Its response must be in flight during the rollback, within the call's timeout of 15 s. `TestDelayedExtensionWithoutATermIsNotUsedInALaterTerm` is expected to fail. No fix was tried.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
