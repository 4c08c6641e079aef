# K202: a large integer in a float32 was stored as another int64

Found by an independent tester (a model).

**How it showed.** An `int64` column returned 2147483600 for NumPy's `float32(2**31)`. `client.NewFeatureValues` had the same mistake.

**Cause.** Both clients sent a float32 as its shortest decimal, which above 2^24 can be another integer.

**Fix.** As a feature, a float32 between 2^24 and 2^53 is sent with its exact value. Beyond that, an `int64` column refuses a float. Properties and labels keep the shortest decimal, which matches a captured `real`.

**Test.** `test_large_integer_in_a_float32_is_kept_or_refused`, `TestLargeIntegerInAFloat32IsKept`.

**Cost.** A `float64` column also gets the exact value in that range.
