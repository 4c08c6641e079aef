# K200: adding an unmapped `text` column stopped capture

Found by an independent tester (a model).

**How it showed.** Capture of a table with only short columns, such as `varchar(20)` and `numeric(6, 2)`, stopped and asked for `REPLICA IDENTITY FULL`.

**Cause.** The new column gave the table its first TOAST table, and capture then counted every mapped column of variable length as a possible TOAST value.

**Fix.** The setting is required only if a mapping's own columns can exceed the TOAST threshold together, which is never so in a table without a TOAST table. If a wide row still moves such a value out, the update that lacks it causes a copy.

**Test.** `TestUnmappedTextColumnDoesNotStopCapture`, which covers both.

**Cost.** Updates of such wide rows each cause a copy. The log names the setting that avoids it.
