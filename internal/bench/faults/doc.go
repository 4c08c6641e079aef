// Package faults interprets fault schedules beside the load of a benchmark step.
//
// A schedule is a list of scenarios, and a scenario a list of actions. Invariants:
//   - Every round of scenarios starts on a healthy cluster and ends with a recovery, which fails unless
//     every node catches up, a new generation is published, and a lease from before the round still holds.
//   - Scenarios overlap only if they lock different resources. A Raft group thus loses at most one disk
//     between two recoveries, which keeps every run inside the fault model.
//   - A scenario runs no step or all of them, unless its round fails. Otherwise its faults could block the scenarios beside it.
//   - No verdict depends on speed: a condition gets livenessTimeout, and times are only reported.
//
// # Scenarios
//
// A scenario's name is the prefix of its figures, and scenarios of one name report their highest values. With for_each
// it stands for one scenario per combination of values, which replace $key. Its locks are words that no concurrent
// scenario may list; without any, it runs alone. [Schedule] has the other keys of a file.
//
// # Nodes
//
// NODES is a comma-separated list of terms; !term removes nodes, as in outbox,!sequencer-leader. A term is a node's
// name, a role (outbox, coordinator, store, gateway), a store (feature, graph, document), sequencer (the first outbox
// set), coordinator-leader, sequencer-leader, coordinator-follower, sequencer-follower, a site, leading-site (that with
// the most leaders), all, or a NAME from an earlier step.
//
// # Actions
//
// Those marked * control processes or their files, so they cannot run with --config. Those marked † need
// fault_injection. A clock step reaches only certificate validation, because Go cannot step time.Now.
//
// For a replica in PostgreSQL, copy-disk, restore-disk and erase-disk include its schemas. In a scenario that changes
// single files or uses a checkpoint failpoint, no term includes such a replica. If that leaves a term without a node,
// the scenario runs no step, and counts in skipped_scenario_count.
//
//   - select, select-one, select-some, select-shard NAME NODES: Names all the nodes, a random one, a random subset, or
//     all hosts of a random shard of theirs.
//   - select-replica NAME NODES: Names one random shard on one of the hosts, for the actions that concern shards.
//   - kill, stop, start, pause, resume NODES *: SIGKILL, SIGTERM, a new process, SIGSTOP, SIGCONT. With fault injection
//     kill drops unsynced writes.
//   - kill-at, pause-at *, block-at NAME NODES FAILPOINT †: Waits until the first node reaches a failpoint, and there
//     kills it, pauses it or blocks the goroutine.
//   - arm, unblock NODES FAILPOINT †: Blocks each goroutine that reaches the failpoint from now on; releases them.
//   - isolate NODES †: Cuts the nodes off from all other nodes, but not from clients.
//   - drop-traffic, cut NODES NODES †: Holds back what the first nodes send to the second; the traffic in both
//     directions.
//   - delay-traffic NODES DURATION †: Delays what they send, also to clients, by one to two times that long.
//   - cut-sites, drop-site-traffic NODES NODES †: cut and drop-traffic between two sites and their clients. Like all
//     actions on sites, they need emulated_links.
//   - isolate-site NODES; slow-site NODES DURATION MEGABITS †: Cuts a site off; adds to its round trips and limits its
//     bandwidth. Its clients may then fail, and are left out of the figures.
//   - measure-other-sites NODES: begin-measurement without the clients of that site.
//   - lose-site, rebuild-site NODES *†: Kills the nodes without closing their connections; rebuilds them from empty
//     disks.
//   - add-member, replace-member NAME NODES *; remove-member NODES *: Starts a node like the selected one and names it,
//     and records the change without waiting.
//   - split NODES; await-splits: Records a split of their store; waits until every host has divided its shards.
//   - await-members *: Waits until no member joins or leaves, and kills the removed nodes for good.
//   - silence-clients NODES †: Holds back what they send on their clients' open connections; new ones work.
//   - stall-disk, fill-disk, nearly-fill-disk NODES †: Blocks every fsync; fails every write with ENOSPC; reports the
//     disk as 95% full.
//   - step-clock NODES DURATION †: Offsets the wall clock.
//   - throttle NODES EDGES DURATION †: Limits graph replicas to their live load plus EDGES, over all shards, per
//     DURATION.
//   - clear-faults NODES †: Lifts the injected faults.
//   - copy-disk, restore-disk, erase-disk NODES *: Saves the data directory; puts that copy back, any number of times;
//     removes the directory.
//   - corrupt-disk NODES SHARE *: Flips one bit in each of that share of the files, and in at least one.
//   - corrupt-shard, restore-shard NODES *: Flips a bit in each file of their shards; puts those files back from
//     copy-disk. The host's log stays as it is.
//   - append-edges, start-backfill EDGES; await-backfill: Writes edges as ordinary events, or by a backfill in the
//     background; at most 6 per customer.
//   - scale-reads FACTOR: Changes the read rate.
//   - use-clients COUNT: Spreads the reads over that many clients, each with its own connections.
//   - overload FACTOR DURATION: Sends that multiple of the capacity, which the first such step finds.
//   - misbehave CLIENT DURATION: Runs one of the misbehaving clients beside the load, and measures the load meanwhile.
//   - begin-measurement, end-measurement: Bound the measured. figures. The last step also ends a measurement.
//   - take-lease; read-lease SHARE: Keeps a lease; reads on it once that share of it has passed.
//   - measure-memory: Reports rss_bytes of all nodes.
//   - wait DURATION; wait-retention FACTOR: Waits for a scaled time; for a multiple of the retention window.
//   - await-appends, await-publication: Waits until every stream has a new write acknowledged; published.
//   - await-serving, await-recovering, await-out-of-sync NODES: Waits until the nodes serve; wait for another Raft
//     member; have left the in-sync set.
//   - await-replicas; await-other-shards NODES: Waits until every replica has caught up; until the hosts' other shards
//     are in sync and these are not.
//   - await-unhealthy NODES: Waits until their /healthz fails, and reports unhealthy_after_ms.
//   - await-other-leader NODES: Waits until another member leads their group.
//   - await-trim, await-lease-expiry: Waits until the outbox has trimmed its current head; until the kept lease is
//     refused and its history freed.
//   - await-log NODES WORD... *: Waits until one of the nodes logs a line with the words.
//   - tolerate REASON...; tolerate-shards NODES: Expects read errors with those reasons, or any; errors that name those
//     shards, and beside a scenario that locks coordinator also a STALENESS_EXCEEDED that names none.
//   - expect-reads, expect-lease; expect-error NODES REASON; expect-blocker, expect-fallback NODES; expect-staleness
//     DURATION: Waits for answers, or for answers on the kept lease before it expires; for a read error that names
//     their shard; until status names it; for a max_staleness answer below the published generation; for a default read
//     with that scaled staleness. Skipped with max_overlap.
//
// # Failpoints
//
//   - coordinator-before-propose, -after-propose, -after-commit, -after-announce: The steps of a publication.
//   - outbox.before_cut, outbox.before_acknowledgement: Between an append's commit, its cut and its receipt.
//   - outbox.before_chunk_acknowledgement: Between a backfill chunk's commit and its response.
//   - store.split_half_opened, store.split_halves_ready, store.shard_stopped: The steps of a shard's division.
//   - store.committed, store.read_admitted, store.restore_chunk, store.checkpoint_unsynced, store.checkpoint_renamed,
//     store.backup_upload, store.index_appended: A replica's commit, read, restore, checkpoint and backup; a write of
//     the index controller.
//
// # Misbehaving clients
//
// Each has its own connections and ids, and fails the run unless it gets the expected result. A profile with fewer than
// 170,000 customers has fewer edges.
//
//   - deleted-edges: Puts and deletes 250,000 edges of a node, and walks to that node by 500 paths. Expected: the
//     answer.
//   - old-lease: The same walk, on a lease from before 1 million added edges. Expected: the answer.
//   - large-children: Walks from a root with 100 children of 1 MB. Expected: every page.
//   - large-pages: Sends 500 such walks in one message. Expected: answers, OVERLOADED or timeouts.
//   - large-k: Searches for 1,000 documents without their text, repeatedly on one lease. Expected: the same answer each
//     time.
//   - repeated-filter: Searches with a filter that has one value 65,536 times. Expected: the answer.
//   - stalled-stream: Never receives, and sends 8 large walks and 90 requests of 3.2 MiB to each gateway. Expected:
//     anything.
//   - stalled-http: Asks for a page of 16 MB on 100 connections, and reads none. Expected: anything.
//   - waiting-reads: While a shard is down, sends session reads that must wait, at half the load's rate. Expected:
//     anything; but no read of another client that needs only the graph may fail.
//   - oversized-appends: Appends 61 MiB, too many events, and 2 MiB of nesting, as JSON and as protobuf. Expected:
//     LIMIT_EXCEEDED or INVALID_ARGUMENT.
//
// # Figures
//
// The result has these for each scenario, from its first step to the end of its recovery. A figure that is 0 is left
// out.
//
//   - read_p99_ms, read_p999_ms, local_read_p99_ms, visibility_p99_ms, unavailable_seconds: As in the result; an error
//     counts as infinite.
//   - slowest_default_read_ms, slowest_bounded_read_ms, slowest_leased_read_ms: The slowest answer of each kind.
//   - slowest_append_ms: The longest wait for a receipt, which is how long appends were interrupted.
//   - publication_pause_ms: The longest time in which clients saw no new generation.
//   - highest_staleness_ms: The highest staleness of a default read.
//   - highest_replica_history_bytes, history_full_sample_count: The most history in one replica; how often one was seen
//     at its budget.
//   - error_count: Failed reads, tolerated or not. unexpected_errors.REASON counts the others over the whole run, and
//     with a scenario's name up to its end.
//   - measured. + a read figure or error_count: The same during a measurement or a misbehave.
//   - slowest_offending_call_ms, highest_gateway_rss_bytes: The slowest call of a misbehaving client; the most memory
//     of one gateway beside it.
//   - recovery_seconds: From the last step until the cluster is healthy.
package faults
