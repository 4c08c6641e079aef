# K1430: a restore resets the erasure age

An independent tester (a model) saw the age go from 56 s to 0 in a restore, while the copied backups had an erased value. `GenpinErasureLate` would have fired a deadline late.

The first cut of a restored cluster had no schedule. It now has the age of the restored cut. It takes neither the round nor the erased generation, so that the first tick begins a round over the copies.

Test: `TestRestoreKeepsTheErasureAge`.
