# K100: an unreadable sector or a lost identity block stopped a node at every start

- **Found by** an independent tester (a model).
- **Symptom:** `EIO` from a segment, or one zeroed block of `identity`, ended every start.
- **Cause:** only the scrub took `EIO` for corruption, and the three copies of the identity shared a block.
- **Fix:** a log whose reads fail three times, while the disk takes a write, is replaced like a corrupt one. Replacing it at the first `EIO` would let a short outage
  of shared storage cost all members their logs. The identity is also in `identity.copy`, and either file restores the other.
- **Tests:** `TestUnreadableSegmentIsRepaired`, `TestOutageOfAllDisksCostsNoLog`, `TestLostIdentityFileIsRestoredFromTheOther`.
- **Cost:** one more file, which the first release ignores.
