# Sites in the servers

**Problem.** The servers were right across sites, but did not know about them. A site 60 ms away had every shard and read
remotely, because its replicas trailed by more than 8 ms. One cut link failed a site's default reads (K487), or delayed
appends by 3 s (K488). Timeouts assumed one data centre, and idle CPU grew with hosts × gateways.

All figures are for round trips of 30, 40 and 66 ms. "Simulated" means `test/simulation/sites_test.go`, whose load never
fails over, so it shows what the servers of each site do by themselves.

## One cut link: move the leaders

| Option | Verdict |
|---|---|
| A quorum read without the leader: the highest generation that a majority has accepted | That generation may not be committed yet, so the read waits for the commit or writes it back. Half of the reads would take two round trips. And the cut site's outbox node would still get no log |
| Forward confirmations, reports, the log and appends through the third site | Four protocols with a second path. A default read would take 96 ms, where the nearest majority is 66 ms away |
| **The leaders move to the member that reaches the most sites** | Chosen. With three sites and one cut, the third reaches both. It is one more comparison in `leadership`, and ends K487 and K488 together |

Simulated, the cut site has 0.45 to 0.67 s of default reads above 250 ms, and no failed read. Its appends pause for 0.8 to
1.1 s. Afterwards each site's default reads take the round trip to its nearest reachable site, plus 1.5 ms.

Sets of cut links did not work as the measure. A slow site has a cut link to each other site, and each of those has one to
it, so neither is the worse by inclusion. Counts compare. The count is of reachable sites, not of unreachable ones, so that
a node whose file still lists a removed site is not the less fit.

Members notice a site's return up to a second apart, which would move the leaders to whichever is first. So a regained site
counts only after 2 s. That delayed the move after a second fault: with cuts back to back on real processes, an append took
2.0 s. A leader that has just lost a site therefore compares without that delay.

Without sites, the same comparison applies to single gateways. A coordinator reported one link for all gateways together, and now one for each. The leader hands over to a member that hears
more of them, 1.1 s after the cut. A gateway that is down is silent for every member, and moves nothing. The limit: if each coordinator is cut from another gateway, one of those gateways confirms nothing, until [followers relayed](bugs/bug-k1395-gateway-cut-from-the-leader.md).

## Where the leaders are

A member's distance is twice its round trip to a majority, plus that to the farthest site. In a triangle that selects the
site opposite the longest link, which is the nearest neighbour of both others. So the leader is in every site's nearest
majority, and the confirmation protocol needed no change. The coordinators add their round trip to the sequencer's leader,
which keeps both at one site when all distances are equal.

A follower counted as caught up only if it had the previous tick's commit index. One outside the nearest majority never has
that under load, so `preferred_site` would have worked only in an idle cluster. It is now allowed its distance.

Two older handovers misfired on real processes when the leaders' site became slow, and cost 400 ms each: a new coordinator
leader was "impaired" by the old sequencer's timeouts, and its successor handed back because distant hosts had not reached
it within 300 ms. Both limits now grow with the round trip. Publication had paused for 2.4 s.

## Distance and faults

A link's baseline is its shortest probe of the last 30 to 60 s, so neither load nor a short fault changes a timeout. A site
that answers 200 ms later than that counts as cut. Timeouts follow the farthest member, which a group of three needs as soon
as a nearer one fails. Raft's tick was half a round trip, and is a third: at 66 ms, half would make every election 30% slower.

Members campaigned 50 ms apart, and the coordinators 25 ms, which is less than one way between the two surviving sites. In 20
simulated losses of the leaders' site, the sequencer or a partition split its vote in 5, and the coordinators in 16. With a round
trip more between the ranks, none did: appends pause for 0.84 to 0.97 s instead of up to 1.32, and default reads are above 250 ms
for 0.19 s instead of up to 0.63.

Ranks do not help when the members disagree on the last leader, as a restarted one does. With a site lost, two voters remain, and two pre-votes that cross are both granted, so that the vote
is split for certain. Their timers then restart together, and split it again. On real processes the restart in `site-loss` delayed an append by 1.3 to 2.2 s. In the simulation, appends paused for 0.9, 1.8, 2.0, 2.8 and 4.4 s,
and a sixth seed had reads unavailable for 2.0 s. A member now ignores the pre-vote of a higher id while its own is unanswered, unless that log is longer: 0.88 to 1.21 s in eight seeds.
It does so only for one round trip, because a member that can never win must not block another. Making the survivor forget the last leader was rejected: it separates the second attempts, but not the first.

## A saturated link (K840)

A slow site passed with a small log. With a log six times its link's bandwidth, publication paused for 3.9 s, an append took
6.2 s, and 1,268 reads at the other sites failed. The leader did decide to hand over after 0.7 s. But a handover follows the log
that is queued in the link, while heartbeats overtake that on their second stream, and kept the followers from campaigning.

A leader that resigned would not help, because its heartbeats are in the queue already. So the followers decide: one that has
just lost the leader's site, and reaches a majority without it, ignores the leader and campaigns. The pre-vote keeps one
follower from deposing a leader alone. The same run then paused publication for 0.63 s, and failed no read at the other sites.

Producers then still waited at the old leader, which took their bytes and answered probes: the slowest append took 1.4, 1.9 and
2.1 s. The Go producer now asks another site for the leader after 400 ms without a receipt, which gave 1.2, 1.5 and 1.7 s. All
these runs had 12,000 events/s and a link of 3 Mbit/s, on a busy machine. The Python producer does the same; that has a test, but no measurement behind a saturated link.

## Lag

The two existing limits became the two scales: 8 ms against the median at the same site, and 100 ms plus the site's round
trip against the newest replica anywhere. A rule by site alone was rejected, because one paused host would then have made
its whole site read remotely.

A site with only store hosts had no distance, because nodes probe only members and gateways. The coordinator leader now probes one of its connected hosts. That is no part of the leader's
reach: only a leader knows the hosts, so it would always seem to reach one site more than its followers.

Sites beyond 100 ms are not awaited. Otherwise a link that stays slow becomes distance after a minute, and holds everyone back.

## Local reads

A gateway tries its own replica first even if that has just refused a newer generation. The old penalty of 250 ms would have
sent leased reads abroad that the replica could serve. A hedge goes to another site only after that site's round trip: with
a paused local host, simulated p99 is 49 ms at a distance of 40.

A lease from the leaders' site can reach another site before the announcement does. That gateway has already heard the
proposal, and takes the token as proof of the rest. A session token proves nothing, because an append's receipt looks the
same. Such a read waits for the announcement, which is at most one way. No client can carry a token faster than that.

Rounds of confirmation were a fifth of their duration apart, which added up to 8 ms. Between sites they are 1 ms apart.

## Reads with `max_staleness`

Losing the leaders' site takes staleness to 1.1 to 1.3 s, so reads with a bound of 1 s failed. They now wait while a blocker
is younger than the leader timeout, as default reads wait for an election.

A cut-off site's answer after `grant_window` keeps its `lease_token`, and omits `lease_duration`. With an empty token, the
released clients' snapshots would have gone on unpinned, without an error. With it they get their generation or `LEASE_EXPIRED`.

## On real processes

One run of the `sites` profile at `38b845b`, on a quiet machine at 30,000 reads/s, gave a p99 of 5.8, 5.8 and 6.1 ms for local reads,
37, 37 and 48 ms for default reads, and 332 ms for visibility. So local reads miss their 6 ms at one site, as `local` itself can.

## Visibility

From submitting at the farthest site to the publication at all three, simulated p99 is 300 ms: four commits of 30 ms, up to
three waits for the previous cut or publication, and four crossings. With 60 ms between all sites it is 513 ms. Overlapping a
publication's record with the previous commit would save one round trip. It was not built, because it doubles the
publications, and a default read at the farthest site would then always guess its generation wrong.
