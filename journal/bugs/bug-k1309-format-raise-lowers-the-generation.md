# K1309: the raise of the format commits a generation below the head

**Found by** a model that tested the operator's tools. After a restore by another release than the nodes', the raise from format version 3 committed a lower generation, and every append got `HISTORY_MISMATCH`.

**Cause.** The raise always began epoch 1, although a restore can leave a head of version 3 in any epoch. Nothing compared an epoch's first generation with its parent, and nodes accepted the manifest of a newer `restore`.

**Fix.**
- The raise begins the epoch after the head's.
- `CheckSuccessor` refuses a cut that is not above its predecessor.
- The manifest's magic changes with the format version, so nodes of an earlier release refuse a cluster that this release has restored. Earlier manifests still open.

**Cost.** A restore by this release needs nodes of this release.

**Test.** `TestRaiseContinuesAboveARestoredHead`.
