# K941: restarted members demoted nobody while set 0 was down

- **Found by** the [record check](../record-check.md), audit seed 401.
- **Symptom:** a member of set 1 was isolated for 9 s, and one partition did not demote it. After a restart, the other two then waited for it. No data was lost.
- **Cause:** a demotion needs format version 4, which such a node learned only from set 0's cuts. The partition's leader had restarted while set 0 was down. A test showed the same for the coordinators.
- **Fix:** both record in the file `format-4` that the cluster has reached that version.
- **A member with an empty disk** has no record, and at first still demoted nobody. It now learns the version from the other members with the views. It believes them only until it has heard the sequencer, because one may have another cluster's disk.
- **Tests:** `test/simulation/demotion_without_head_test.go`.
