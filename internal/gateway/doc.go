// Package gateway is the role that serves reads: it pins a generation, queries the stores at it, and merges their answers.
//
// A gateway keeps nothing on disk, and knows nothing that another one needs. Sessions, leases and pages are tokens that
// name a history and a generation, so they work at any gateway.
//
// # Selecting the generation
//
// A gateway learns of publications from the coordinator leader's announcements. Those may be late, or from a deposed
// leader, so they show that a generation is published, but not that it is the newest. Only a confirmation shows that:
// the leader's answer and those of a majority with no later term, to requests that were sent at a known time. Concurrent
// reads share one round (package confirmation). Package selection then distinguishes three kinds of read:
//
//   - A default read is answered at or above a generation that was confirmed by requests sent after it arrived.
//   - A read with max_staleness is answered at a published generation that is within that bound when the answer leaves.
//     It needs no confirmation unless it misses the bound. If a shard lags, it may fall back to an older generation.
//   - A read with a lease is answered at the lease's generation, unless the floor has passed that. Only a gateway that
//     knew of the publication can have issued the token, so it also works while no coordinator answers.
//
// A session token is a lower bound for each kind. The read waits until its generation is published, and fails if the
// lineage has skipped that generation, because a rollback has then discarded what the session has seen. A token of
// another history is refused.
//
// A default read does not wait for its confirmation. It executes at once, at the newest proposed generation, while the
// round is under way. Its results are released only when that generation is published, and not below the confirmed one.
// Otherwise the read starts again. A failure of such a speculative execution is never reported.
//
// Staleness and leases are counted from when the confirming requests were sent, on the gateway's monotonic clock, so a
// delay only makes them more cautious. A response without a lease token grants one, on a generation that was the newest
// at most grant_window before the read arrived. The coordinators' retention window covers that.
//
// Each publication lists the followed streams that lag at its generation. A default read that uses the data of one fails
// with SOURCE_LAGGING. A read with max_staleness counts the lag of the streams that it uses towards its bound. Either
// puts the streams that it could not have used into its lease token, so a later read on that lease cannot use them.
//
// # Executing a read
//
// Package read turns a request into queries: the features, the rounds of the walk, the search, and the bodies of its
// hits. Every query carries its read's attempt, which has one generation. A restart ends the attempt, and later results
// of it are dropped, so results of two generations never meet. A replica answers at exactly the requested generation or
// refuses. So any replica may be asked, and a read that no replica can serve fails with the name of the store.
//
// Package fanout sends a query to the awaited replica with the shortest expected wait, and when it is overdue also to
// another. A message costs far more than a query in it, so all messages share one token bucket. A lone read leaves at
// once, and under load the queries for a host accumulate into one message.
//
// A generation number has one content, so no cache is ever invalidated. A document's body is cached under its id and
// the generation that wrote it. A schema is cached under the generation of its last change, which replicas report with
// their results. A read therefore returns the columns that existed at its generation, and depends on the outbox for nothing.
//
// # Sites
//
// A query goes to a replica at the gateway's site for as long as one answers, and to the nearest other site once they have
// refused it, or have taken longer than the round trip to that site. A read with max_staleness first falls back to a
// generation that its site has. It waits through a failover that exceeds its bound, and while the site is cut off it is
// answered without a lease.
//
// # Overload
//
// Package admission bounds, independently, the executing reads, the delay of their queue, and their memory. Connections
// take turns, and those above an equal share are refused first. A read that outgrows its memory starts again in a second
// loop, which has its own connections and runs few reads at a time, so that it delays no ordinary read.
//
// A refusal costs a saturated gateway two messages, so long before it refuses, it marks the results of such connections,
// and the clients then withhold reads. A read's timeout counts from when its client sent it (admission.SendClock), and
// an expired one is not decoded. The receiveGate keeps thousands of clients from delaying the stores' responses.
//
// A gateway that has lost the coordinators, or a shard that they hear, fails its health check so that clients move
// away. It still serves what it can.
//
// # Structure
//
// Package loop, and the packages that it uses, are state machines without I/O or a clock, which tests drive with a
// simulated cluster. A loop has no goroutine. The goroutine that has an input runs a step and writes the output, or
// leaves the input to the one that is running a step. So a read changes threads only where it waits for the network.
// The loopPool runs as many loops as the load needs (package scaling), and spreads each stream's reads over them. They
// share only the caches. During one caller's burst, a spare loop lets the reads of light callers pass it.
//
// This package has the I/O: the public services, the connections to other nodes, and the discovery of routes.
package gateway
