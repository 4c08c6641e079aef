# Journal

Each entry records one design decision as it was made, with the options that were tried, their numbers and the wrong guesses.
A later entry can replace an earlier one; [the architecture](../docs/architecture.md) describes the present. `bugs/` has an entry for each bug, by its id.

## Order and publication

- [Refusing appends early](append-refusals.md)
- [Backfill pacing](backfill-pacing.md)
- [Cut interval](cut-interval.md)
- [The outbox's log: who decides, and how often it replicates](outbox-log.md)
- [Outbox log storage: Pebble against segment files](outbox-log-storage.md)
- [One log for an outbox node, or one partition](outbox-shared-log.md)
- [Publication and retention in the coordinator](publication-and-retention.md)
- [The cost of an append](cost-of-appends.md)
- [Staged transactions](staged-transactions.md)
- [Visibility: from an append to its publication](visibility.md)
- [Failing the reads that use a lagging source](source-lag.md)
- [Write sets and markers that cover what is stored](write-sets-and-markers.md)
- [Fenced calls](fenced-calls.md)
- [Staleness that covers a source](source-staleness.md)
- [One replicated format version](format-version.md)
- [A schema belongs to a generation](schema-by-generation.md)

## Recovery and backups

- [Numbered epochs](numbered-epochs.md)
- [The size of recovery, schema caching and server selection](recovery-size.md)
- [The marked backup location](marked-backup-location.md)
- [The archive, and restoring a lost cluster](archive-and-restore.md)
- [What a restore discards, and how it treats failures](restore-discards-and-retries.md)
- [Replaying a read](replay.md)
- [Increments that are checked against their shard](checked-increments.md)
- [Erasure](erasure.md)
- [A cluster that has lost its disks](lost-cluster.md)
- [Raft: fast failover without spurious elections](raft-elections.md)
- [Recovery of Raft members](raft-recovery.md)
- [Restarting while a member is gone](raft-pairing.md): pairing, which demotion has replaced
- [Fencing a skipped member (K470)](raft-fence.md)
- [Membership as a value](membership.md)
- [Changing members online](raft-membership.md)
- [Confirming the members before a cold start](confirmed-views.md)
- [What no recovery can know](limits-of-recovery.md)
- [A leader that cannot do its job](leadership-handover.md)
- [One leadership policy, and timeouts from the round trip](leadership-policy.md)
- [Replay after a failed fsync](failed-fsync.md)

## Sites

- [Sites in the servers](sites.md)
- [Relays, and the idle CPU of a large cluster](site-relays.md)
- [How a client finds its site](client-sites.md)
- [What the loss of the leaders' site costs](site-failover.md)
- [Rebuilding a site](site-rebuild.md)
- [Three sites on one machine](site-benchmark.md), and [its runs](results-sites.md)

## Stores

- [Store engine: memory-resident against Pebble](store-engine.md)
- [The disk engine](disk-engine.md), which has replaced Pebble
- [Store hosts](store-hosts.md)
- [The built-in store host: thresholds and timing](built-in-host.md)
- [The store replica's runtime](store-replica.md)
- [Store checkpoints and backups](store-checkpoints.md)
- [What a version carries, and one data model for three stores](version-tags.md)
- [A graph in two thirds of the memory](graph-memory.md)
- [Walks on the graph host, in bounded steps](host-walk.md)
- [Moving shards](moving-shards.md)
- [Splitting shards](shard-split.md)
- [Named snapshots and export](named-snapshots.md)
- [Bulk transfers: the initial load, shard copies and restarts](bulk-transfers.md)
- [The speed of repairs on the disk engine](repair-speed.md)
- [Disk interference](disk-interference.md)
- [Engine faults: a dead PostgreSQL client, and Pebble on a full disk](engine-faults.md)
- [The postgres engine's connections and state row](postgres-engine-connections.md)

## Search

- [Exact vector search](vector-search.md)
- [The approximate index](approximate-index.md)
- [Publishing index definitions](index-definitions.md)
- [Keyword and hybrid search](keyword-search.md)
- [Search rules that belong to a generation](search-rules-by-generation.md)
- [Search on real vectors](real-vectors.md)
- [Separating the records from the search index](record-store.md)
- [One vector index for the shards of a host](shared-vector-index.md)
- [Search and indexing inside a loaded replica](search-in-situ.md)
- [Scheduling searches](search-scheduling.md)
- [Searches right after a load](index-warm-up.md)
- [Calibration beside reads](calibration-beside-reads.md)
- [Where a document replica keeps vectors and text](document-bodies.md)

## Queries

- [Predicates](predicates.md)
- [Unique keys, and reads of several entities](unique-keys.md)
- [Reverse hops](reverse-hops.md)
- [Named vectors and own documents](named-vectors-and-own-documents.md)
- [One generation through an agent's turn](mcp-turns.md)
- [An independent test of the query features (K690 to K695)](queries-test.md)

## Gateway and clients

- [The gateway's loop](gateway-loop.md)
- [Several loops, and fewer processors](gateway-loops.md)
- [Admission at the gateway](gateway-admission.md)
- [The cost of a read](read-limits.md)
- [Overload from thousands of clients](gateway-overload.md)
- [Gateway: one event loop, paced rounds, and admission](gateway-batching.md)
- [Gateway: confirming before or beside the fan-out](gateway-confirmation.md)
- [Gateway: document bodies](gateway-documents.md)
- [Searches that are divided among hosts](divided-searches.md)
- [Which message leaves next](gateway-pacing.md)
- [Gateway: paginating a walk](gateway-walk.md)
- [Direct streams beside gRPC](direct-streams.md)
- [Shared memory between the processes of one machine](shared-memory.md)
- [The clients' document cache](client-document-cache.md)
- [How the Go client chooses a gateway](client-hedging.md)
- [The clients' rules for failing gateways](client-failover.md)
- [One client's effect on the others](client-isolation.md)
- [Limits of a token](token-limits.md)
- [The Python client on direct streams](python-client.md)
- [Named features, JSON and Python](public-interfaces.md)

## Capture and input

- [Change capture from PostgreSQL](change-capture.md)
- [Capture follows one endpoint, with a slot for each history](capture-endpoint.md)
- [Which changes of the source need a copy](capture-without-copies.md)
- [Resuming a copy, and leaving out what is stored](resumed-copies.md)
- [Capture from Kafka and Debezium](kafka-capture.md)
- [What Kafka's records prove](kafka-proofs.md)
- [Debezium's catalogs](kafka-catalogs.md)
- [Replacing a feature group, and loading files](replacing-a-group.md)
- [Invalid items, and documents without a vector (K473)](invalid-items.md)
- [One conversion of values](value-conversion.md)
- [Each cell keeps its own kind](kinds-of-cells.md)
- [The end record of a pipe](pipe-end-record.md)

## Measurements

- [The carrier's load on real machines](results-carrier.md), and [what binds at 1,000](a-thousand-machines.md)
- [All figures at `d64f3d93`](results-d64f3d93.md)
- [Where the time goes on one machine](where-the-time-goes-one-machine.md)
- [The peak on real embeddings, and reads during repairs](limits-at-the-peak.md)
- Results of `8aafbad`, run by run: [one machine](results-one-machine.md), [many machines](results-many-machines.md), [search](results-search.md),
  [other workloads](results-workloads.md), [capture](results-capture.md), [faults](results-faults.md), [sizing](results-sizing.md)
- [Baseline](baseline.md)
- [Read latency at the peak](peak-latency.md)
- [Where a read's latency goes](read-latency.md)
- [The comparison with PostgreSQL](peer-comparison.md)
- [Comparison with the released a358601](release-comparison.md)
- [What the second release changed](second-release.md)
- [Scaling to many machines](scaling.md)
- [What the bug fixes cost on the main read](cost-of-bug-fixes.md)
- [The cost of a generation, and a host's write rate](cost-of-a-generation.md)
- [CPU of an idle cluster](idle-cpu.md)
- [Pinning processes to CPUs](cpu-pinning.md)
- [Process runtime: GOMAXPROCS, minimum heap and gRPC buffers](process-runtime.md)
- [The assistant profile, and the tutorial's model](assistant-profile.md)
- [The generator's own cost](benchmark-generator.md)

## Testing

- [Simulating the whole cluster](simulation.md)
- [The independent audit](audit.md)
- [The audit's counts](results-audit.md)
- [Checking every answer at full rate](benchmark-checker.md)
- [Fault injection inside the process](fault-injection.md)
- [Fault schedules, and what they found](fault-schedules.md)
- [Tests on a slow machine](machine-speed.md)
- [Promise check](promise-check.md)
- [Record checks](record-check.md)
- [Checks of the release with format version 5](results-format-5.md)
- [Promises of the parts that are new since a358601](promises-of-new-parts.md)
- [Adapted reproductions](adapted-reproductions.md)
- [A check of the replaced tests](replaced-tests.md)
- [Bugs of other systems, as tests](bugs-of-other-systems.md)
- [Following the manual as a new reader](manual-reader.md)
- [Leads that did not become bugs](leads.md)
- [Caveats that a review collected](open-items.md)
