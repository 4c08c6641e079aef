# K308: the printed remedy for a replica that is ahead does not end the halt (open)

- **Found by** an independent tester (a model), who tested the fix of [K299](bug-K299-replica-ahead-of-the-outbox.md).
- **How it shows.** `genpin status` says to remove that peer's data and restart the outbox. Afterwards every replica is at generation 20, but the outbox halts again for generation 25, and appends get `HISTORY_MISMATCH`.
  Restarting the coordinators together with the outbox recovers. The bug predates that fix.
- **Cause.** The coordinator leader's `newestDurable` never decreases within a term, and `head.go` sends it as `NewestGeneration`.
- **No fix was tried**, for lack of time.
- **To try.** Compute `NewestGeneration` from each replica's latest report, keeping those of replicas that are down. Or name the coordinators in the printed remedy, as `docs/operations.md` does.
- **Test.** `test/knownissues/K308_remedy_omits_coordinators.py` is the expected failure. Its control also restarts the coordinators.
