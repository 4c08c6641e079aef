# K465: capture identifies its server by a name that had one address at its start (open)

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

- **Found by** an independent tester (a model), as the rest of K458 and K459.
- **How it shows.** After a failover from A to B, capture starts while the name has only B.
  1. With a second name whose server is down, A returns to DNS without writes. Capture leaves B and waits, with a true staleness (3 of 3 runs). `96146e8` stays with B, so this is a regression of the fix of K370.
  2. With one name, A returns and B ends capture's sessions. Capture waits (3 of 3). `96146e8` takes A, and serves its old rows as fresh.
  3. With the list of 1, the name moves to A, which gets the writes. Capture stays with B, whose rows count as fresh (2 of 2), as in `96146e8`.
- **Cause.** `resolveHosts` keeps a name that has only had one address, and `hasHost` and `connectSameHost` then compare and dial the name.
- **No fix was tried,** and the project has no test for it. Identifying the server by `checkedAddress` may be enough. The fix of K370 stays, because it ends wrong answers, and case 1 is a wait.
