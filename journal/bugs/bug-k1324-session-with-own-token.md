# K1324: a Go session read backwards when a request had its own token

**Found by** an independent tester (a model): with `MaxStaleness` and a gateway that was behind, a session read generation 2 after 3.

**Cause.** `Session.GetContext` sent the request's token instead of the session's.

**Fix.** It joins both, so the read satisfies both. That costs one string for such a read.

**Test.** `TestSessionJoinsItsTokenWithThatOfTheRequest`.
