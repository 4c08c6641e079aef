# K414: behind a host name with several addresses, capture stayed with the fenced former primary

Found by an independent tester (a model). The fix of [K387](bug-K387-addresses-of-one-host-name.md) caused it, and it was never released.

**How it showed.** After a planned switchover with a visible fence, capture followed the former primary, and its old rows counted as fresh. The same addresses as a list gave the right answer.
The tester also suspected, rightly, that capture exits at its start if such a name has only standbys, where a list waits.

**Cause.** The check of the fence, the exit at a standby and the return to the previous server all looked at the connection string before its names were resolved.
So the name had no check of the fence, and capture dialed the previous address also when the name no longer had it.

**Fix.** Each reconnection resolves the names first, and all three decisions use the result. Capture returns to the previous address only if that is still in it.
If a lookup fails, the connection does not repeat it, since it would then take all addresses as one server.

**Test.** `TestHostNameIsResolvedAndCheckedAtEachReconnection`, `TestFailedLookupIsNotRepeatedByTheConnection`, `TestAddressesOfOneHostNameAreComparedAsServers`.

**Cost.** As with a list, capture skips a server with `default_transaction_read_only` on for all roles, also if every address of the name leads to it. `target_session_attrs=primary` accepts such a server.
