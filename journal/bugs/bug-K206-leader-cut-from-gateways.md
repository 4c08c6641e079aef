# K206: a coordinator leader that no gateway reaches keeps leading

**Found by** an independent tester (a model): with the leader cut from the gateways only, every default read failed with `COORDINATOR_UNAVAILABLE` for as long as the cut lasted, and bounded reads after `grant_window`.

**Cause.** A confirmation needs the leader's own answer, and the handover considered only the outbox and the shards (K23).

**Fix.** A leader that has had no request of a gateway for 0.8 s hands over to a member that has, and that reaches the outbox. Stopped gateways cause no election.
A leader that some gateway reaches stays: the clients move to that gateway, and a handover for each single gateway could repeat without end.

**Test.** `TestCoordinatorLeaderThatIsCutFromAllGatewaysHandsOver` in `test/streams`.

**Cost.** One optional field. While no gateway runs, the leader calls each follower ten times a second.
