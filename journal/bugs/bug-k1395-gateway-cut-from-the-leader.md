# K1395: a gateway that was cut from the leader failed its default reads

**Found by** a tester (a model), on real processes. [Sites](../sites.md) had accepted it as a limit.

**Cause.** Only the leader's answer confirms a generation. If each coordinator is cut from another gateway, no move of the leadership helps.

**Fix.** After 0.5 s without a confirmation, a gateway that misses some member opens a second `Confirm` call to one that answers, with `may_relay`. That follower passes the messages to its leader and back. `WatchPublications` follows the same way.
The gateway tries the next follower after 2 s, and closes the call once the leader answers itself. Relayed requests do not count as a link, so the leadership still moves if that helps.

**Why it is safe.** The follower keeps nothing and changes no answer. Each answer names its member and its request, whose id is the gateway's time of sending. So a relayed answer is the leader's own on a slower link, and the majority is counted as before.
The request names the gateway, so a declaration waits for it. A leader of `d64f3d93` would not read that name, so followers relay only from format version 5 on.

| Option | Verdict |
|---|---|
| A follower answers after a read barrier | Not built. It has neither the staleness nor the sources, the proposal or the blocker, so it would be a second protocol |
| The gateway dials the leader through a tunnel | Not built. It would bypass the follower's authorization and fault injection |
| **The follower relays both calls** | Chosen |

**Cost.** One more hop for that gateway's default reads, and one more message in each of its rounds. Nothing changes while the leader answers.

## The leadership went round for ever

Three members with one slow, one delayed and one prompt link, in rotation, each had a defect relative to the next. Distance could close such a cycle too.
A move for a slow link must now lower the number of slow links, and one for distance must not raise it. Every move then lowers the tuple of impairment, lost sites, cut links, slow links and distance.

**Tests.** `TestGatewayThatIsCutFromTheLeaderServesDefaultReads`, `TestAuditWithRelayedConfirmations` and `TestLeadershipSettlesAmongThreeMembers`.
