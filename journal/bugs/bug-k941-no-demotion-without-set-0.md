# K941: a restarted node outside set 0 demoted nobody while set 0 was down (open)

- **Found by** the [record check](../record-check.md), audit seed 401.
- **Symptom:** a member of set 1 was isolated for 9 s, and one partition did not demote it. After a restart, the other two then waited for it. No data was lost.
- **Cause:** a demotion needs format version 4, which such a node learned only from set 0's cuts. The partition's leader had restarted while set 0 was down.
- **Proposed fix:** the node records in the file `format-4` that the cluster has reached that version.
- **Remains:** coordinators also learn the version from set 0, and a node with an empty disk has no record. By reading the code, they have the same delay
  until their log holds a first change of the voters.
- **Reproduction:** with two sets, kill set 0 and two nodes of set 1. Start those two, and then kill the third. It is not demoted.
