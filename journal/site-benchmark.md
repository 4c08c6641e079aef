# Three sites on one machine

**Problem.** The `sites` profile needs round trips, jitter, bandwidth and cuts between sites, for clients too, as an ordinary user, at 30,000 reads/s.

| Option | Verdict |
|---|---|
| `netem` | Needs root, and does not exist on macOS |
| A relay process for all traffic between sites | Exact shared bandwidth, but a second injector, and it cannot follow addresses that nodes announce |
| Each end delays what it sends | The accepting end learns who calls only from the first call, and never for a client |
| **The end that dials delays both directions** | Chosen. It knows both sites. A client is a dialer too, so the generator gives each site an instance of the nodes' injector. Traffic within a site is not touched |

The links are in the cluster file and not a fault, so a node has them from its first connection and after a restart. Delivery uses the gateway's `timerfd` alarm,
because a runtime timer adds up to a millisecond to each direction. A kill that closes no connection is a partition on every survivor and client, and then SIGKILL.

**What it does not model.** Bandwidth is limited for each dialing process, not for the link. A one-way cut still carries TCP's acknowledgements. There is no loss, and so no
congestion window. A host that joins later is in no other node's file, so their connections to it have no delay; its own have.

**A wrong figure.** `log_copies_per_site` first divided by the growth of `genpin_outbox_log_bytes`. That was right in a small run (1.16), and gave 3.25 at full size, where
the log is trimmed between two samples. It now uses the bytes that the leaders propose.
