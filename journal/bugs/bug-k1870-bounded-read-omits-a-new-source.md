# K1870: three kinds of gateway answered without a new source

**Found by** a tester (a model) who read the limits in this journal. The third case was found while fixing the others.

**How it showed.** After `OpenStream(follows_source)` had returned, a `max_staleness` read succeeded with a small `staleness` and nothing of the source.

| Gateway | Cause |
|---|---|
| At a site that is cut off | It answered without a time limit, and the declaration waited only for `grant_window` |
| Not in the leader's cluster file, and cut off before that leader's election | The leader did not know that it existed |
| With three or more loops, of which one had lost its call | The leader waited for two calls, which was the number of loops when that rule was written |

**Fix.** Each gateway has a *grant*: the time for which it may answer from one confirmation. The grants are replicated by name, by the rule of [the lease window](bug-k1323-lease-window-is-not-replicated.md): a longer one is committed before it is announced, and a shorter one the other way round.
A declaration waits until each gateway knows of it in every loop, or its grant has passed. Each request names its loop and the running ones.

A gateway without a committed grant gets 0.3 s, and no leader announces a source that soon after its election. So a new gateway answers at once, and no leader needs to know of it.

**Why it is safe.** A bounded answer rests on a confirmation that was requested at most one announced grant before the read arrived. That grant was 0.3 s, or is covered by the committed state, which every later leader has.
A confirmation from before the declaration was requested before the end of the gateway's last call, or before this leadership. The declaration waits one grant from then.

## The cut-off site

No system has all three of these. The cut-off site has the same inputs whether or not a source is declared.

1. A declaration ends within some time D although a site is cut off.
2. That site answers every read within its bound, also after D.
3. No answer after the declaration leaves the source out.

| Option | Verdict |
|---|---|
| Give up 3, as before | The answer is one that a read at an earlier time would have got. But the promise is about the source's commits, and a wrong answer is worse than an error |
| Answer, and omit `staleness` | The caller's bound is still broken |
| Give up 1 | With one site lost, no source could be added until an operator removes its gateways, and a removal does not stop them |
| D is `grant_window` | A cut-off site would serve for only 10 s |
| One long D | Every new source would wait that long for a lost gateway, even if all reads have a bound of 1 s |
| **D is the longest bound that the gateway has served, from 1 to 10 minutes** | Chosen. Within those limits it is the shortest wait that keeps 2 for the bounds in use. The upper limit keeps one read from blocking declarations for days |

**Cost.** Availability, with sites only: a cut-off site stops answering bounded reads after its grant. A new source, or a changed mapping, waits that long after a gateway is lost, and again if the coordinators elect a leader meanwhile.
Below format version 5 the grant is `grant_window`. Everywhere, a source waits up to 0.3 s after an election. A request has 6 more bytes, and its answer takes one lookup in a map; neither was timed.

**Limit.** Until the first grants are committed, about 0.1 s after format version 5 begins, each leader goes by its own file, as in `d64f3d93`.

**Tests.** `TestIsolatedSiteAnswersNoBoundedReadOnceASourceIsDeclared` and `TestDeclarationWaitsForAGatewayThatOnlyAnEarlierLeaderKnew` got the wrong answer without the fix.
`TestAnnouncementWaitsForALoopWhoseCallHasEnded`, `TestAnnouncementOutlastsTheGrantsOfEarlierLeaders`, `TestGrantIsCommittedWhileAGatewayMayUseIt` and `TestCutOffSiteAnswersOnlyWithinItsGrant` run the state machines.
