# K464: a gateway keeps a lease's schema through a rollback (open)

- **Found by** an independent tester (a model), testing the fix of K457. `96146e8` has it too.
- **How it shows.** A gateway misses the generations that add a column, and serves one leased read of them while the coordinators and the outbox are down. All other nodes are rolled back, and another column is added.
  Current reads through that gateway give its value under the discarded name, until publication passes the generation that the cached schema covers.
- **Cause** (from the code). `refreshSchema` caches a schema above the gateway's known terms. The new term also starts above those, so `checkTermContinuity` finds no conflict, and `leaseTerm` is never compared with later publications.
- **No fix was tried.** Dropping the schema when a publication has another term than `leaseTerm` at such a generation may be enough. The fix of K457, which added a way to reach this, is reverted.
- **Test.** `test/knownissues/K464_lease_schema_outlives_a_rollback.py`, which is expected to fail.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
