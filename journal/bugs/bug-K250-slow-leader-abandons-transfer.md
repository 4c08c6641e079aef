# K250: a leader with a slow link could not complete its handover

**Found** while rerunning the script of K239. With 500 to 700 ms of delay, a leader that knew that it was impaired kept leading for 11 s in one run, and `max_staleness` reads failed for 30 s in another.

**Cause.** Raft transfers the leadership once the successor has acknowledged the last entry, and abandons the transfer after an election timeout of 300 ms. With a longer round trip, an attempt succeeded only if no entry was in flight. Attempts are 5 s apart.

**Fix** (`internal/replication/handover.go`). An impaired leader repeats an abandoned transfer at once, with no proposal in between, for up to 3 s, as long as a member can take over.

**Test.** `TestImpairedLeaderWithARoundTripAboveTheElectionTimeoutHandsOver`.

**Cost.** If a successor keeps up but does not take over, an impaired leader holds proposals back for 3 s instead of 300 ms before it waits 5 s.
