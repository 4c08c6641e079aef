# K70: a gateway that lists one of three coordinators reads backwards

**Found by** an independent tester (a model): such a gateway took one deposed leader's answer for a majority.

**Cause.** The size of the quorum came from the gateway's own file.

**Fix.** The layout header of [K65](bug-K65-gateway-with-other-shard-count.md) has the coordinators' names, so they refuse the gateway's confirmations.

**Test.** `TestGatewayWithOtherLayoutAnswersNoRead` in `internal/gateway`.

**Cost.** A gateway with an incomplete list of coordinators or outbox nodes serves nothing until its file is corrected.
