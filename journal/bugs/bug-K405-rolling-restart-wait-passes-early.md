# K405: the documented wait of a rolling restart passed while the restarted node was down

- **Found by** an independent tester (a model), who followed `docs/operations.md` literally.
- **How it showed.** The wait ended before a host had reconnected, its sibling was stopped, and reads got `STORE_UNAVAILABLE`.
- **Cause.** `genpin status` printed `silent for …` in place of `not in sync`. The document named neither that, nor unreachable members, nor a missing coordinator leader, without which no replica is listed.
- **Fix.** The status prints both, and the document lists every condition.
- **Test.** `TestDisconnectedReplicaIsShownAsNotInSync` in `internal/cli`. With the tester's unchanged script, 0 of 435 reads failed.
- **Cost.** The text of a silent replica's state is longer. `--json` is unchanged.
