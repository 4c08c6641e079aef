# K351: a client decodes rows with the schema of a discarded history

- **Found by** a developer (a model), reading the clients for the mistake of [K350](bug-K350-gateway-keeps-discarded-history.md).
- **How it shows.** A client that runs while a rollback is undone returns values under discarded column names.
- **Cause.** Both clients kept one schema for each history id ([K320](bug-K320-client-keeps-schema-of-earlier-cluster.md)), which a rollback does not change.
- **Fix.** A packed group has the `term` of its response's generation, which is part of the key. A client keeps at most 16 schemas.
- **Tests.** `TestRowsAreDecodedWithTheSchemaOfTheirHistory`, `test_rows_are_decoded_with_the_schema_of_their_term`, `TestPackedRowHasTheTermOfItsResponse`.
- **Cost.** At most 11 bytes for each packed group, and one `GetSchema` for each client after an election of the sequencer. The fix needs both the gateways and the client.
- **Not covered.** A row that is read before the switch and first decoded after it gets the new schema.
