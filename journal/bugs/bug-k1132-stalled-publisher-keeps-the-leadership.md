# K1132: a leader whose publisher was blocked failed default reads, and kept the leadership

Seed 40545 of the simulation, on `b0494296`, violated P10: four probes got `COORDINATOR_UNAVAILABLE` while only one node was impaired. A failpoint had blocked the coordinator leader's
publishing goroutine between planning a proposal and announcing it. Such a leader stops confirming after half of `margin`, which protects the leases. Its Raft member went on sending heartbeats, so nobody
replaced it until the fault ended. No answer was wrong. It takes that failpoint, on the leader, among the few single faults during which reads must succeed.

The leader now reports itself as impaired once it has stopped confirming, and so hands over. It also waits for the delay of an unreachable outbox, so that a short `margin` does not turn each slow commit into a handover.
Default reads still wait for the handover. A publisher that is blocked after its announcement stops publication without a handover, and fails no default read.

`TestLeaderWhosePublicationIsStalledHandsOver` fails without the fix. With it, that seed has the same fault at the same time, a new leader 1.2 s later, and no violation.
