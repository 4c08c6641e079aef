# K177: a float32 feature stored 123456790 as 123456792

Found by an independent tester (a model). The rest of K157.

**How it showed.** `packed_row` had another integer than the source. A JSON read hid it.

**Cause.** `Decimal.ToFloat` compared an integer with the float's value only for 64 bits.

**Fix.** It does so for both sizes, which covers capture and decimal strings.

**Test.** `TestInvalidValuesStopOrAreOmitted`, and 123456790 in `numbers.json`.

**Cost.** As an integer or a decimal string, 10^15 no longer fits a float32 column. `numbers.json` had listed it and 10^18 as exact.
