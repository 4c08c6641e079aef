# K232: `genpin shards` waits for ever after the coordinators lose their disks

- **Found by** an independent tester (a model).
- **How it showed.** The command logged that it waited for a leader, although there was one. Once other commands had raised the placement's version, it would have reported an undrained host as drained.
- **Cause.** It compared only the version, which begins at 0 again.
- **Fix.** It also compares the hosts' target shards with its changes, and fails once one leader has lacked them for 5 s.
- **Test.** `TestDrainFailsIfTheCoordinatorsLoseItsPlacement`.
- **Cost.** A command whose changes a later one replaces now fails too.
