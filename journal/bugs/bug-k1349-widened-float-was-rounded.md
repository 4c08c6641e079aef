# K1349: a field that was widened from float to double was rounded

**Found** by a tester (a model) with Avro and Debezium.

**How it showed.** 1234567.89 was read as 1234567.9, without a mark.

**Cause.** `parseFloatCell` assumed that only a declared type can be narrower than its source. A record's feature keeps the cluster's type.

**Fix.** Without a declared type, a double that a float32 would round is invalid. `load` and records without a schema still round a fraction to an existing float32 feature, because they have no type that could have changed.

**Test.** `TestRecordWithAWidenedFloatIsNotRounded`.
