# K1993: notifications stop the capture of `d64f3d93`

A tester (a model) followed the upgrade steps, which gave Debezium all new settings before capture was upgraded. The capture of `d64f3d93` takes each notification in the transaction topic for an invalid row.
It stops under `on_invalid: stop`, and otherwise saves a mark that remains after the upgrade. No value is wrong.

**Fix.** The released code cannot change, so the order does: the connector gets the two `notification` settings after capture is upgraded. Until then, capture does not notice the changes that a restart within a transaction has skipped, as before.

**Check.** The tester's script, changed to that order and with an update at the end, reads the new value and finds no mark, under `stop` and `mark`. It needs a binary of `d64f3d93` and the real connector, so the repository has no test.
