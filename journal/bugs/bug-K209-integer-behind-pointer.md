# K209: `NewFeatureValues` let a column round an integer behind a pointer

Found by an independent tester (a model).

**How it showed.** A `*int64` of 16777217 was read from a `float32` column as 16777216, where the plain integer is refused.

**Cause.** Only plain integers were sent as decimal strings.

**Fix.** The client follows pointers first, and treats a `*big.Int` alike.

**Test.** `TestPointersToExactNumbersAreKept`.

**Cost.** None.
