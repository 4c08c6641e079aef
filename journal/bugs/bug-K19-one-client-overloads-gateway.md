# K19: a stalled stream or waiting session reads got other clients refused

**Found by** a review of the first release: other clients got `OVERLOADED`.

**Cause.** All clients shared one limit for queued, waiting and unsent reads.

**Fix.** Each has its own quota, in which the connections above an equal share are refused first.

**Test.** `TestClientThatStopsReadingIsRefusedAlone`, `TestWaitingSessionReadsDoNotAffectOtherClients`.
