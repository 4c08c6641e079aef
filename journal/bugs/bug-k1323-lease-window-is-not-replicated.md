# K1323: a lease ended early, because each node went by its own lease_ttl

**Found by** a tester (a model), on real processes.

**How it showed.** A lease of 60 s expired after 9 s once the coordinators had joined through a node that still had a shorter setting. It expired after 6 s when the setting was shortened and a coordinator returned with an empty disk.

**Cause.** Gateways promised their own `lease_ttl`, and the leader raised the floor by its own. Nothing compared the two, and the previous window was only in a local file.

| Option | Verdict |
|---|---|
| Refuse a node whose setting differs | No change of the setting could be made by a rolling restart |
| A joining node fetches the newest file | No node knows which is newest, and it does not help an empty disk |
| Each leader retains for what the gateways ask | A new leader does not know the leases of a gateway that has ended |
| **Replicate the window, and let the gateways ask for it** | Chosen |

**Fix.** Each `ConfirmRequest` has the gateway's window. The leader commits the longest, and announces only a committed one. A gateway shortens its leases to the announced window.
A shorter window is announced first, and committed once the longer one has passed. The command needs format version 5, so the local file stays for the versions before it.

**Cost.** 7 bytes in each request and 8 in each answer of a leader, and one commit for each change. A gateway with a longer setting grants shorter leases for its first 200 ms.

**Limit.** If a majority of the coordinators loses its disks just after a shortening, the longer window is lost with them.

**Tests.** `TestCoordinatorsRetainForTheGatewaysLongerLeases`, `TestEmptyCoordinatorsKeepTheLeasesOfALongerWindow`, `TestWindowIsCommittedWhileItsLeasesLast` and `TestWindowSurvivesASnapshot`.
