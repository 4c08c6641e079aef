# K238: a paused backfill's waiting chunks get other stores' chunks refused

- **Found by** an independent tester (a model).
- **How it showed.** Beside 64 waiting graph chunks of 4 MiB, every chunk of a document backfill got `OVERLOADED`.
- **Cause.** All stores shared one limit on queued chunks, and a paused store's chunks hold their share for as long as the pause lasts.
- **Fix.** Each store has its own limit.
- **Test.** `TestWaitingChunksOverloadNeitherLiveAppendsNorOtherStores`.
- **Cost.** With three backfills at once, an outbox node can hold 768 MiB of chunks instead of 256 MiB.
