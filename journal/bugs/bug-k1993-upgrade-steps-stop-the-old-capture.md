# K1993: the first step of the upgrade stopped the running capture

**Found by** a tester (a model) on real processes. The step gave Debezium its notifications while capture was still of `d64f3d93`, which takes each for an invalid row. It then stopped, or saved a false mark.

**Fix.** The changelog adds the notifications after capture's upgrade. The released capture cannot be changed.

**Check.** The tester's script, in the new order and with an update after the last step, reads that update and finds no invalid item. No test of the repository runs a released capture beside Debezium.
