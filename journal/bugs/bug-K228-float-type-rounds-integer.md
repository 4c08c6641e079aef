# K228: `types` changed an integer in a float column

Found by an independent tester (a model), as a lead.

**How it showed.** The `double precision` 16777217 became 16777216 under `types: float32`. The test also showed that the `real` 1073741824 became 1073741800 under `float64`.

**Cause.** Capture parsed a float's text directly at the feature's width, without the check that other types have. The text of a large `real` is its shortest decimal, and not its value.

**Fix.** From 2^24 on, capture parses the text at the column's width. A `real` keeps that value, and an integer that a `float32` would round is invalid.

**Test.** `TestDeclaredFloatTypeDoesNotRoundAnInteger`.

**Cost.** Such a value now stops capture, or is omitted. Capture copies all tables once after the upgrade.
