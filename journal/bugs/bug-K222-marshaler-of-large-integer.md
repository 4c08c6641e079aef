# K222: `NewFeatureValues` ignored the marshaler of a large integer

**Found by** an independent tester (a model): a `Cents` type whose `MarshalJSON` writes 19.90 was stored in that unit up to 2^24, and 100 times too high above it. The fix of K209 had extended this to pointers.

**Cause.** Large integers and large `float32` values were converted by their kind, and all others by `encoding/json`, which calls the method.

**Fix.** A value with `MarshalJSON` or `MarshalText` always has the form that it writes. If that is a large integer, it is sent as a decimal string like any other.

**Test.** `TestFeatureValuesOfEverySizeUseTheirMarshaler`.

**Cost.** `MarshalJSON` can be called twice for a value.
