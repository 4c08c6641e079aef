# K336: Python gives obscure errors for an infinite or NaN `max_staleness`

**Found by** a developer (a model), from a lead.

**How it showed.** Infinity, NaN and huge values raised `OverflowError` or a `ValueError` that named no parameter. `1e12` was refused as not positive. No value gave a wrong bound. `timeout` failed only for an integer beyond the range of a float.

**Cause.** The value went unchecked to `timedelta` and to a protobuf `Duration`, which have limited ranges.

**Fix.** Both parameters must be positive, or get an `InvalidArgumentError` that names them. A value above 10^9 seconds counts as that.
The first version compared the value before converting it, so `max_staleness="5"`, which bbb1c4a and 973879a accept, raised a `TypeError`. It was not released. Both parameters now take whatever `float()` does.

**Test.** `test_durations.py`.

**Cost.** None.
