# K243: `NewFeatureValues` took a whole wrapped float for an exact integer

**Found by** an independent tester (a model), after the fix of K222: a float32 column refused `pgtype.Float8{123456789}`, which failed the producer, and an int64 column stored `Float8{2^60}` as another number. Before that fix too, a large `Float4` became another integer, and a plain `float64(1<<60)` was refused for every column.

**Cause.** Only the kind of a value told a float from an integer, and `encoding/json` writes a whole float like an integer.

**Fix.** A value whose marshaler writes the float that it holds is converted like that float. A float64 above 2^53 is written with an exponent.

**Test.** `TestWrappedFloatIsConvertedLikeAPlainOne`.

**Cost.** One more call of `MarshalJSON` for such a value. If a struct writes a large whole number that is not its first float, that still counts as an exact integer.
