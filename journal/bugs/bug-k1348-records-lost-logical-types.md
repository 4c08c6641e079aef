# K1348, K1421: records lost logical types, and had other texts than PostgreSQL

**Found** by a tester (a model) with Avro and Debezium.

**How they showed.**

- K1348: in a union of several branches, a recursive record or a map of Kafka Connect, the decimal 12.34 was saved as `"BNI="`. `timestamp-nanos`, `big-decimal` and a fixed `uuid` stayed numbers or bytes.
- K1421: an interval was `P1Y2M0DT0H0M0S`, and 44 BC was `-0043-03-15T10:00:00.000000Z`.

**Causes.** A record becomes JSON, and one schema then converts it. The JSON does not show a union's branch. A recursive type was asked whether it needs a conversion before it had all its fields. Times had a converter of their own.

**Fix.** The transcoder converts such a union's branch itself, and a record of a union gets its branch's schema. A recursive type always counts as needing a conversion.
Times, intervals and decimals get their texts from package `values`, for the years 4713 BC to 294246. A Connect map with a logical type and keys that are no strings is invalid.
`money` and `hstore` [cannot be known](../kinds-of-cells.md) from a record, and the manual lists them.

**Stored items** keep their old text until their next record or a new snapshot. An id that had such a value is another id now.

**Tests.** `TestAvroKeepsLogicalTypesAtEveryDepth`, `TestConnectValuesGetTheTextsOfPostgreSQL` and `TestAwkwardValuesGiveTheSameItemsFromEverySource`. Two cases of the second expected a refusal for the years 10000 and 44 BC, and now expect PostgreSQL's text.
The script of K1421 passes once its connector has the settings that capture now needs.
