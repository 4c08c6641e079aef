# K239: a sequencer's leader with a slow link keeps leading

**Found by** an independent tester (a model). With 170 to 250 ms of delay on what the sequencer's leader sent, every `max_staleness` read failed, and from 200 ms also appends, for as long as the delay lasted. At 300 ms Raft elected another member.

**Cause.** A coordinator's read of the head takes the leader two round trips, and has 300 ms. The monitor of K205 accepted a single round trip of 500 ms.

**Fix** (`internal/outbox/isolation_monitor.go`). A node is also impaired after six checks in a row in which its fastest probe of a group took more than 120 ms, and a peer's at most 60 ms.
If all members are slow, nothing moves. A partition's leader in another set needs no such rule: delays of 130 to 250 ms failed no append.

**The first fix was incomplete**, as a second tester showed. A coordinator on the slow machine answers at once, and above 1 s of delay the peers answered too late. So a node also compares its round trip
to the fastest peer, for up to 3 s, with the round trips between its peers. Above 500 ms two checks suffice. The transfer itself needed [K250](bug-K250-slow-leader-abandons-transfer.md).

**Not chosen.** Longer timeouts would keep every append and the staleness waiting for the slow node, and would delay each real failover.

**Test.** `TestSequencerLeaderWithASlowLinkHandsOver` and `TestSequencerLeaderWithASlowLinkToItsPeersHandsOver` in `internal/outbox`.

**Cost.** The handover takes about 6 s. One optional field. Each node of set 0 probes its peers twice a second.
