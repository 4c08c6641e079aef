# How a client finds its site

**Problem.** A client that lists the gateways of three sites spread its reads over all of them. On `sites`, scaled to 1,500 reads/s, the p99 of
leased and `max_staleness` reads was 152 ms, and a site received 20 times the log's bytes from the others. One-off appends went to the outbox nodes in turn, and waited 3 s
on one that was cut from its leader (K488).

| Question | Options | Chosen, and why |
|---|---|---|
| Where the client is | An option; the latency of reads; a site name from each server, with measured round trips | The last. An option is wrong after a copy of the configuration. Latency alone would rank the gateways of one site by noise, and starve one that was busy when it was measured. A cluster without sites costs one call for each server, and nothing changes |
| Whose name | A list of sites by address; each server's own | Its own, because the client's addresses may be those of proxies |
| Which statistic | A mean; the minimum | The minimum over all samples and all servers of a site. Queues only add to it, so an overloaded site does not send all its clients elsewhere at once |
| When reads leave the site | When its gateways are late; when another site has answered first, or the streams have failed | The second. Lateness starts at 10 ms, and the next site is 30 ms away. For the same reason a hedge crosses only once the read is as old as the distance |
| When a read is late | One mean for each gateway; one for reads that need a confirmation and one for the others | Two. With 1 ms and 40 ms in one mean, ordinary default reads are late |
| A site that refuses reads | More attempts; the last of the three goes to another site | The second. A cut-off site with three gateways would otherwise fail a read that the next site can answer |
| K488 | The node fails at once; the client times its check of the leader out | The client, after three times the last check's duration. The node cannot tell a cut from an election. It then gets no first attempt for 5 s |

Python measures in threads of its own, because its driver sees an answer only while a call runs. Its first read does not wait for that. Go's first blocking
call waits for the first answer, for at most 100 ms, which is how one command of `genpin` finds its site.

**A mistake that the test found.** After a failed site had returned, one remote gateway got 100 copies a second for ever. Each copy was overtaken by the local answer,
which marked the gateway as avoided, which made it a target for the next copy. An attempt now counts as overtaken only after allowing for its distance.

**Result,** on the same busy machine, together with the servers' local routing: 26 ms instead of 152, and 1.16 copies of the log instead of 20.
