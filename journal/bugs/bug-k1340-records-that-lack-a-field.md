# K1340, K1522, K1347, K1521, K1523, K1524 and K1408: a record's form gave wrong values, or ended capture

Independent testers (models) found each with a real broker.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| K1340, K1522 | A generated or renamed column became null, because a field that an envelope lacks counted as NULL | A named column marks the item, and one in an id stops capture. For `columns: all`, the checkpoint has the last row's columns, and a row without one stops capture | `TestColumnThatAnEnvelopeLacksIsNotNull`, `TestRowMustKeepTheColumnsOfEarlierRows` |
| K1350 | A multidimensional array arrived as an array of nulls | Such an array marks its item | `TestArrayThatMayBeMultidimensionalMarksItsItem` |
| K1347 | `payload` before `schema` made every value null | Either order is read. A record with a `payload` and no mapped field is invalid | `TestFormsOfAPlainRecord` |
| K1521 | A key without its schema gave another id than the value, so the tombstone missed | Each put is compared with what its key would delete. The first record is refused, and a later one marked | the same |
| K1523 | A null payload was marked for good | It is a tombstone | the same |
| K1524 | Capture wrote a null for a dropped feature, and exited at the refusal | `columns: all` leaves it out. After a refusal, capture converts again if the schema has changed | `TestRecords/dropped_column` |
| K1408 | The Avro parser refused legal defaults and names | Names are not checked, and a refused schema is parsed again without defaults | `TestRecords/unusual_avro_schema` |
| K1350 | A registry's brief 404 made a good record invalid | Capture retries, unless `--skip-bad-records` covers the record | `TestRecords/avro` |

- **Rejected for `columns: all`:** marking a row that lacks any column seen so far. The converters run in parallel, so rows from before an `ADD COLUMN` would have been marked, and a restart forgets the columns.
- **Rejected for K1524:** no value in place of null for an absent field. It changes answers, and does not help a record that has the field.
- **K1723,** found by a tester of this fix: at first any record without a mapped field was invalid, but a producer that omits nulls writes such rows.
- **Cost:** the key of each plain record is decoded ([numbers](../kafka-proofs.md#cost)).
