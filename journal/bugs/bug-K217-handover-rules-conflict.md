# K217: two handover rules pass the leadership back and forth

**Found by** a check of K206's fix, which caused it. With one coordinator cut from the gateways, and the others from a shard's only replica, the term rose by 51 in 20 s.
Coordinators that were each cut from some shard did the same, also before that fix.

**Cause.** The rule for a silent shard did not ask whether the successor reaches a gateway, or the other shards.

**Fix.** The candidates have one order: the outbox, then the gateways, then the shards. A leader that hears a gateway keeps leading if the member that hears the shard says
that it cannot serve one. A member of an earlier release says nothing, and stays a candidate.
Only a leader learns which shards it hears, so those cannot be ranked. Instead, a member that has handed over and has not heard every shard since waits 0.5 s in its next term, and then twice as long each time, up to 8 s.

**Not chosen.** Remembering a cut shard for good: a follower never learns that its link is repaired.
Ranking by the number of gateways: it would move the leadership to members that may be cut from a shard, while a client leaves a single cut gateway by itself (`TestClientLeavesTheGatewayThatIsCutFromTheCoordinatorLeader`).

**Tests.** `TestLeadershipStaysWithACoordinatorThatReachesTheGateways` and `TestHandoversSlowDownIfEveryCoordinatorIsCutFromAShard` in `test/streams`; `handover_test.go` in `internal/coordinator`.

**Cost.** If every coordinator was cut from a shard, publication resumes up to 8 s for each member after the repair of one link. `can_serve_gateway` is now optional, with the same encoding.
An independent tester (a model) found one more cost: with the leader cut from the gateways and both followers from a shard, publication now stops, where the changing leaders had kept it going.
