# K85: a silent connection to the coordinator leader disabled a gateway

**Found by** an independent tester (a model): behind a proxy that went silent, default reads failed for good, and `/healthz` stayed 200.

**Cause.** The `Confirm` stream had no timeout.

**Fix.** Came with the rewritten loop: every coordinator is asked ten times a second, and one that is silent for 2 s gets a new connection. The health check fails meanwhile.

**Test.** `TestSilentConfirmationLinkIsReplaced`, `TestImpairmentIsReportedWithinASecondAndEnds`.
