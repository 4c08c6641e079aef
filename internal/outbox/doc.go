// Package outbox is the role that saves events and orders them into generations.
//
// # Logs and cuts
//
// A transaction is saved in a partition, which is a Raft group. A stream always uses the same partition, so its order
// is that of one log. Partitions know nothing of each other. One more group, the sequencer, orders them: each entry of
// its log is a cut, which binds a generation to one committed offset of every partition. A generation holds the entries
// between its cut and the previous one, for ever. Cuts also carry the schema, the backfills, the followed streams and
// the format version, so each of those changes at a generation.
//
// Nodes form sets. A set replicates a range of the partitions, and set 0 also the sequencer and the bulk partition.
// Every node has the newest cuts (package cutlog), and forwards a request to the leader that must handle it (package
// router). In set 0 the partitions prefer the sequencer's leader, where a commit reaches the sequencer with no message.
//
// # An append
//
//  1. The partition's leader validates the events against the schema, and converts them to the mutations that stores
//     apply (package ingest). So nothing that is saved can be refused later. Only a refusal needs the newest schema,
//     and it does not apply to the transactions that the stream already has.
//  2. It checks the stream's epoch and sequence numbers against a state that includes its own uncommitted proposals
//     (package partition). Opening a stream raises its epoch, which fences the previous producer. A transaction that
//     the log already has is not proposed again, and gets a receipt for the first copy.
//  3. The flusher proposes the waiting entries of all partitions together, once per cut interval, and at once after an
//     idle one.
//  4. The leader reports the committed offsets to the sequencer's leader, which commits a cut that covers them (package
//     sequencer). A partition that is idle or unavailable keeps its offset, and delays no other.
//  5. Only then is the append acknowledged, with the cut's generation in its session token.
//
// Step 5 gives causal order without a clock. If A was acknowledged before B was submitted, A's cut was committed before
// B was saved, so no generation has B without A. That holds whichever committed entries a cut takes, so cuts can be
// capped freely.
//
// The same two rules apply to every response:
//
//   - It reveals a stream's progress only after a committed cut covers that progress. A producer treats what it learns
//     from a duplicate, a refusal or GetStream as acknowledged.
//   - A refusal that depends on replicated state is sent only after a read barrier, in the term that decided it.
//
// NOT_LEADER means that a request had no effect. Once its entry is committed, a later cut may still cover it, so any
// failure from then on is reported as an unknown outcome.
//
// # Large writes
//
// A staged transaction is saved in parts, which no generation delivers, and a commit entry that stands for them. A
// commit that exceeds one cut is delivered by a span: consecutive generations that hold nothing else, of which only the
// last may be published. The sequencer first announces the span in a cut, and begins it once the coordinators have
// committed that they hold it. Stores need not know of spans. Other appends wait meanwhile, and reads do not.
//
// A backfill is not atomic. Its chunks wait in the bulk partition, and enter cuts only as fast as the stores keep up
// (package backfill).
//
// # Delivery and retention
//
// A store host subscribes to one node of each set, leader or follower, and merges their streams by generation (package
// feed). A node that has not confirmed the head recently sends its subscribers elsewhere.
//
// One follower of each set copies the set's generations to the archive in the backup location (package archiver). No
// append waits for that, and two writers at once do no harm, because both read only committed cuts. A partition's log
// is trimmed below what is both delivered and archived, or covered by every shard's backups. A late subscriber is
// served from the archive.
//
// While a set has no serving node, nothing can be published, and a restore would end at that set's last archived
// generation. So the other sets then refuse appends.
//
// # The coordinators
//
// The coordinators read the head with a linearizable call, from which they derive staleness. The same call tells the
// sequencer how far the stores have got, which paces backfills and spans, and permits trimming. Before the coordinators
// publish a generation, they have it recorded in the sequencer's log. That log therefore bounds every publication,
// whatever disks the coordinators restart with.
//
// # Cold starts
//
// Invariant: within a history, a generation number has one content.
//
// A sequencer that starts without a serving majority may have old disks, and cannot tell. It answers nothing from them,
// and makes no cut, until it has passed the head check (sequencer.HeadCheck), which has no timeout:
//
//  1. Its set's partitions have what the head claims.
//  2. A coordinator has reported, and neither it, a replica nor another set has a generation above the head.
//  3. A member has read the backup location, whose archive has none either, and has claimed a new epoch there by a
//     conditional write. A location without the cluster's marker is unavailable, not empty.
//
// Until then nothing new is exposed, so putting the right disks back undoes a rollback. The first cut is empty, and
// jumps to a generation number of the claimed epoch. Whatever lay above the head without being seen now has numbers that
// the lineage has skipped, and every role refuses those (package lineage).
//
// The other sets cannot tell old disks either, but the cuts can. After its own cold start, a set takes requests only
// once the sequencer has discarded the set's uncut reports, and all its partitions contain the positions that the head
// then claims. Each leader then commits an entry without events, which tells later leaders that the check has passed.
// From that entry's cut on, these disks are the right ones, and any that they have replaced are old.
//
// An entry that the head does not cover may have been acknowledged before a rollback, and the new epoch cuts it again.
// So no node saves a write in an epoch before the cuts cover what the partitions had (epochBarrier).
//
// A sequencer with empty disks looks like a new cluster. So a history is recorded in the backup location before its
// first acknowledgement, and begins only if that has nothing of the cluster, or a restore that has not been used.
//
// # Structure
//
// The packages ingest, partition and sequencer decide, without I/O or a clock. This package connects them to Raft
// (partitionMember, sequencerMember), implements the services, and runs the background tasks. A component gets its
// dependencies from its constructor, and owns its state.
package outbox
