# K388: one halted outbox node stopped a set whose other nodes could serve

- **Found by** a developer (a model), from a lead.
- **How it showed.** One node halted for a stray segment in its own backup location. Outside set 0 it kept its partitions, which refused every request.
  In set 0 it won the next election of the sequencer, and the whole outbox answered `HISTORY_MISMATCH`.
- **Cause.** A majority overrules one halted node ([K291](bug-K291-one-halted-node-stops-backups.md)), but Raft's choice of a leader did not know of the halt.
- **Fix** (`compareHaltWithPeers` in `internal/outbox/archive_check.go`). A node that has halted for its archive is impaired once it has seen a majority of its set that has not halted.
  It then campaigns last and hands over what it leads. That ends when a majority or the sequencer's leader has halted.
- **Result.** On real processes, 2 of 24 calls of `OpenStream` failed with a halted node in set 1, and 24 of 24 after the election in set 0. With the fix none did (2 runs of each).
- **Unchanged on purpose.** A node that halts while it leads the sequencer keeps leading, because its successor would acknowledge appends on disks that may be old.
  So does one that is elected before it has seen the majority.
- **Tests.** `TestOverruledNodeHandsOverItsPartition` and `TestOverruledNodeDoesNotSucceedTheSequencersLeader` fail without the fix. `TestSequencerLeaderThatHaltsKeepsLeading` covers the unchanged case.
- **Cost.** A halted node outside set 0 now calls its peers in each round of the archiver. In the open case of [K231](bug-K231-old-disks-pass-a-slow-archive.md), the halted node is the one that is right.
  Its leadership used to stop some partitions, or by the chance of an election all of them. Those now go on acknowledging appends until a second node or the sequencer's leader reads the archive.
