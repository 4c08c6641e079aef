# K29: failovers, standbys and timeouts stopped capture

Found by an independent check of the first release.

**How it showed.** A failover stopped capture for good, a standby was copied and abandoned with its slot, and `transaction_timeout` ended the copy. On 8aafbad, capture retried a lone standby without end.

**Cause.** The first release knew one server and one copy. 8aafbad took every standby for a failover in progress.

**Fix.** 8aafbad handles failovers and timeouts. A connection string whose only server is a standby is now refused at the start. With several servers, capture logs the cause and waits for a promotion.

**Test.** `TestStandbyAsTheOnlyServerIsRefused`, `TestFailoverResumesFromASynchronizedSlot`, `TestTimeoutsOfTheRoleDoNotEndACopy`.

**Cost.** None.
