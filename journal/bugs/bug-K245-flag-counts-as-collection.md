# K245: Python took an `IntFlag` for a collection

**Found by** an independent tester (a model): a flag without named bits was stored as the property `[]` and as no label. Other flags raised `RecursionError` or exceeded the nesting limit.

**Cause.** A `Flag` is iterable since Python 3.11, and a member yields itself.

**Fix.** A `Flag` is a scalar: an `IntFlag` is its integer, and any other is refused.

**Test.** `test_integer_flag_is_its_value`, `test_other_flag_is_refused`.

**Cost.** None.
