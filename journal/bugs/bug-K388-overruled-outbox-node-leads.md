# K388: one halted outbox node stops a set whose other nodes could serve

**Ended by [numbered epochs](../numbered-epochs.md).** An unmarked location is unavailable, and a running node compares nothing with the archive. The rest describes the mechanism that they replaced.

- **Found by** a developer (a model), from a lead.
- **How it showed.** One node halted for a stray segment in its own backup location. Outside set 0 it kept its partitions, which refused every request.
  In set 0 it won the next election of the sequencer, and the whole outbox answered `HISTORY_MISMATCH`.
- **Cause.** A majority overrules one halted node ([K291](bug-K291-one-halted-node-stops-backups.md)), but Raft's choice of a leader does not know of the halt.
- **Attempt** (83f399a, reverted). A halted node yielded its leaderships once a majority of its set had not halted. That ended the refusals,
  but lost acknowledged appends when the halted node was right ([K433](bug-K433-overruled-halt-loses-appends.md)).
- **Why no narrower rule.** Only a peer that has compared the real archive with its log may count. A peer without its mount writes segments into the mount point,
  and they survive its restart, so neither a non-empty listing nor a segment from before its start proves that.
- **Test.** `TestHaltedNodeHandsOverItsPartition` is an expected failure.
