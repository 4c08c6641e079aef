# K1506: an admin call failed with `UNKNOWN` while a coordinator was replaced

**Found by** an independent tester (a model), in 8 of 12 replacements of a leader that the gateway's cluster file lacked.

**Cause.** The gateway read the members once for all attempts, and dialed by a name that it had meanwhile forgotten. It would also never have tried a new member.

**Fix.** Each attempt reads the members, and dials the address. The calls to the outbox do so too. It costs nothing.

**Test.** `TestAdminCallsSucceedWhileCoordinatorsAreReplaced`, which fails without the fix.
