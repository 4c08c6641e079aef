# K320: a client decodes rows with the schema of an earlier cluster

**Found by** an independent tester (a model): after a cluster was created anew under its id with another order of columns, a running Python client returned values under the wrong names.

**Cause.** Both clients decode packed rows by position, and fetched the schema again only for an unknown group or column.

**Fix.** A packed group has the `history_id`, and both clients keep one schema for each history. A gateway serves one history in its life, capture fetches the schema in each attempt, and a command in each run.

Rejected: taking the history from the response's token, because Go's `DecodeFeatures` gets only the group.

A client that fetched the schema for a row only after that row's cluster was replaced got the new cluster's, until [K338](bug-K338-schema-needs-coordinators.md).

**Test.** `TestRowsAreDecodedWithTheSchemaOfTheirHistory` in `client`; `test_schema_cache.py`; `TestEachPartCanBeReadAlone` in `internal/gateway`.

**Cost.** At most 11 bytes for each packed group. Earlier gateways name no history, so the fix needs both the gateways and the client.
