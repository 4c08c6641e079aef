# K448: after a column is added, a Python client's reads of unchanged groups time out

- **Found by** an independent tester (a model), testing the fix of [K361](bug-K361-gateway-keeps-unpublished-schema.md), which caused it. It was never released.
- **How it showed.** With 500 groups of 100 columns, steady writes and a new column every 3 s, 86 to 589 of 16,000 reads exceeded a timeout of 1 s. No answer was wrong.
- **Cause.** A schema with `max_written_generation` replaced the client's copy without one, so each newly written row of another group needed a fetch. The Python client shares no fetches.
- **Fix.** In both clients, all columns of a copy without a limit stay verified. The client was already decoding every row of that term with them.
- **Tests.** `TestUnpublishedSchemaIsFetchedOnlyForLaterRowsWithUnverifiedColumns` and its Python equivalent.
- **Cost.** One map entry for each group of a copy.
- **Not covered.** A client whose first schema of a term has a limit has no earlier copy, so it fetches for each later row of another group until it gets a schema without one. The tester counted 35 such fetches in one run.
