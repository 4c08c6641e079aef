# K83: a rolling restart of the coordinators doubles the history

**Found by** an independent tester (a model): the floor stood still for a window, the replicas reached `history_budget`, and publication stopped.

**Cause.** A restarted member gave each replayed publication the time of the replay.

**Fix.** At its start a member asks each peer for the ages of the retained publications, counts them from the response's arrival, and passes them on in turn. They count only for the same history, and only up to the member's own published generation. Wall-clock times in the log would also cover a restart of all members, but a clock step could then end leases early.

**Test.** `TestRestartedMembersCopyPublicationTimes` in `internal/coordinator`.

**Cost.** One call to each peer at a start. If all members restart at once, or the group has one member, the floor still waits for one window.
