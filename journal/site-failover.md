# What the loss of the leaders' site costs

**Problem.** The loss cost up to 1.5 unavailable seconds and paused appends for 1.8 s on one machine. [On real machines](results-sites.md#on-real-machines) an append took 3.1 s, and the site's return cost
more than its loss. Nobody knew which phase took the time.

"Simulated" means `test/simulation/site_failover_test.go`: a Go client with a producer at each site, the lost one included. It has the round trips, and no limit of bandwidth or CPU. The survivors are R = 66 ms apart.
A figure is the median and, in brackets, the worst of the seeds.

## The phases

Times are from the loss, in ms. "Before" has 20 seeds and "now" 100. The limit counts only round trips, from a detection time D, below which no failure can be told from a delay. The last
column takes D = 100, the shortest silence at which a client suspects anything.

| Phase ends when | Before | Now | Round trips that it needs | Limit with the present D | With D = 100 |
|---|--:|--:|---|--:|--:|
| A coordinator campaigns (election − 2 R) | 224 | 230 | D | 230 | 100 |
| It is elected | 356 (385) | 362 (386) | Pre-vote and vote: D + 2 R | 362 | 232 |
| The slowest default read at a surviving site is answered | 406 (435) | 415 (435) | Its first commit: D + 3 R, less the read's later start | 428 | 298 |
| The slowest bounded read at the lost site is answered | 590 (600) | 191 (266) | The client's 100 ms, and one round trip of 30 | 130 | 130 |
| An outbox node campaigns (election − 2 R) | 389 | 390 | D | 390 | 100 |
| It is elected | 521 (580) | 522 (575) | D + 2 R | 522 | 232 |
| The first new transaction has its receipt, at the worst site | 996 (1,131) | 855 (929) | First commit, entry and cut: D + 5 R, and R / 2 to the other site | 753 | 463 |
| The slowest append | 1,086 (1,236) | 876 (950) | The same. It was submitted up to 100 ms before the loss | | |
| A read has that transaction | 1,216 (1,335) | 1,110 (1,205) | Report, record, commit and announcement: 3 R more than the receipt | 951 | 661 |
| Highest staleness | 1,024 (1,144) | 1,029 (1,194) | 280 at the loss, + D + 5.5 R | 1,033 | 743 |
| Unavailable, at the lost site; at the worst other | 240 (310); 95 (155) | 85 (160); 98 (190) | | | |

So the machines wait, and every phase is within 1.2 times its limit once a member has decided to campaign, except the client's, at 1.5. An append is at 1.9 times the limit with the shortest D.

**What stands in the way is D.** The outbox waits for 325 ms of silence, or for its probes of the site to be 200 ms late. A fsync, one TCP retransmission or a virtual machine's host can each take 200 ms, and
a needless failover costs as much as this one. The other round trip is the new leader's read of the sequencer's head, which is how old disks are detected.

## Each change

| Change | Its own gain, simulated |
|---|---|
| **Reads leave a silent site.** Hedges go to the site's other gateways first, and spend every token before one crosses. The reads then waited for the ping's timeout. A pinged gateway now gets no new read, and its reads move once another gateway has answered one that was sent after the ping | Slowest bounded read 590 → 191, default read 686 → 401 |
| **A producer tries the nearest other site,** and not the next node in turn, which could forward the request straight back | Slowest append at the new leader's site 1,086 → 899, but at the other 1,052 → **1,156**: that producer now always meets a redirect |
| **A redirected producer first takes the receipts of what was forwarded.** It had sent its whole backlog again | At that site 1,156 → 934 |
| **A partition's term starts without a second read barrier.** Only a mismatch with the head needs one | 912, 900, 934 → 856, 844, 866 |

At 180,000 events/s and 20,000 reads/s on a machine with nothing else, these four took the slowest append from 1.35, 1.41 and 1.47 s to 1.22, 1.14 and 1.17 s, in alternating runs. The two seconds
around the loss had 0.25, 0.28 and 0.21 unavailable seconds, and then 0.06, 0.10 and 0.09. The 300 ms above the simulation are probably the backlog of 30 MB.
All six runs had one more slow second, 3 to 5 s after the loss, of up to 0.41. I suspected the demotion, but neither the real machines nor a run at 30,000 events/s showed it. Its cause is unknown.

## A site does not fail at one instant

I had assumed equal logs. On real machines the links went silent up to 200 ms apart, and the member that campaigns first had the shorter log. Its pre-vote was refused, or ignored during the lease, and the
other waited for its own rank's timer: 0.95 s for the partition. The groups then had leaders at two sites, and two handovers followed within 0.7 s, while the backlog was arriving.

The simulation shows that if one link is cut 15 to 120 ms earlier (16 seeds, the worst site):

| | Partition elected | Slowest default read | Slowest append | Highest staleness | Unavailable |
|---|--:|--:|--:|--:|--:|
| With the four changes | 776 | 658 (871) | 1,038 (1,558) | 1,389 (1,975) | 570 (1,100) |
| **No handover for distance or preference** by a leader that a lost site has just elected | 776 | 658 (871) | 1,038 (1,238) | 1,308 (1,453) | 475 (655) |
| **A pre-vote waits for the end of the lease, and one with a shorter log starts the receiver's campaign** | 634 | 522 (610) | 895 (1,047) | 1,126 (1,337) | 202 (295) |

Holding a pre-vote is a delay of a message, so safety is untouched. Dropping the receiver's rank delay instead was rejected on paper: with equal logs, the two pre-votes would cross.

**A mistake.** The first version postponed handovers for as long as a site counted as newly lost. A slow site's late answers renew that, so the coordinator stayed away from the sequencer, and
`TestSlowSiteHoldsNoOtherBack` failed with a visibility of 669 ms instead of 550. The limit is now the leader's first 1.5 s.

## A restart while the site is lost

Nothing was changed here. The simulated figures, of 12 and 8 seeds, include the four changes.

| The restarted leader | Elected | Slowest default read | Slowest append | Unavailable |
|---|--:|--:|--:|--:|
| Outbox node | 570 (624) | 248 (248) | 1,080 (1,441) | 68 (155) |
| Coordinator | 558 (608) | 624 (672) | 375 (375) | 350 (395) |

That is 8.5 R to the election. A connection, the two rounds of recovery's reports and the two of the vote need about 6. The worst appends are those after which the groups had different leaders.

## The site's return

The return cost 4.4 unavailable seconds on real machines, nearly all at the returning site. Its gateways start in a second, and its hosts needed 40. A client went back whenever a gateway had answered, and left when
a read was overtaken. Those gateways, with cold caches, sent every query and fetched every body from the other sites.

| Option | Verdict |
|---|---|
| Clients choose by measured latency | Under probes alone, a gateway that reads remotely is as fast as a remote one: both cross once. It slows only when the clients come, so they would still alternate |
| A gateway does not serve before its site has caught up | It fails the clients that have no other |
| The gateway tells whether its site is awaited | A site beyond 100 ms never is, although it reads locally |
| **The gateway tells whether other sites have answered most of its recent queries** | Chosen, as `reads_other_sites`. A client prefers any gateway without it, and probes the others. One failed store of three does not move the clients |

In the simulation, the restarted site's gateways then get under a tenth of the reads until its hosts serve, and afterwards all.

The catch-up itself is not paced. The outbox node copies the log while the hosts fetch it once more from another site. Appends took up to 1 s meanwhile, against 0.3.
