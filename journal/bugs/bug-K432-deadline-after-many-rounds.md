# K432: a read that runs out of time after many rounds says that no replica answered

- **Found by** an independent tester (a model): walks over large values on the pebble engine, with a timeout of 200 ms and no fault of that store.
- **How it showed.** In 60 s on a busy machine without faults, a build that logged each missed deadline had 89. Most reads had results of earlier rounds, some of over 90, and the unanswered query was often a few milliseconds old.
- **Cause.** The message described the last query as if it were the whole read.
- **Fix.** If the shard is working and the query is not of the first round, the message gives the round.
- **Not changed.** The reason is still `STORE_UNAVAILABLE`, with the shard of the unanswered query, although that shard may be healthy. No other reason describes a read that is too long for its timeout, and the gateway cannot tell it from one at a slow store.
- **Test.** `TestOversizedReadWithoutADelayNamesTheStoreAndItsAnsweredRounds`.
- **Cost.** None.
