// Package coordinator is the role that decides which generations may be read: from the floor to the published one.
//
// The coordinators are one Raft group. Its state is small: the published generation with its lineage, the floor, the
// span that is held, the streams that lag, and the placement of shards. It has nothing about single reads or leases.
//
// # Publication
//
//  1. Each store host reports to the leader how far its shards are durable. Reports count only for the leadership and
//     the call that received them, so a new leader assumes nothing.
//  2. The watermark is the lowest durable generation of the awaited replicas, over all shards. A replica that trails its
//     siblings for a few milliseconds is no longer awaited until it has caught up, and the gateways are told to avoid
//     it. So one slow replica delays nothing, and every shard has a replica with the watermark.
//  3. The leader has the sequencer record the watermark in its own log.
//  4. It proposes the watermark, one proposal at a time. It tells the gateways of the proposed generation, so that they
//     can begin reads at it, but they may answer none.
//  5. After the commit it announces the generation as published, to gateways and hosts.
//
// Invariant: the published generation and the floor never decrease, and nothing is announced before it is committed.
//
// A generation inside a span holds part of a transaction, and must never be published. The sequencer begins a span only
// after this group has committed that it holds it. So while none is held, every generation is complete, and publication
// need not read the outbox's head. While one is held, this leader and every later one publish only generations that they
// have seen to be complete.
//
// If publication stalls, the leader names the blocker: the shard, outbox set or group that accounts for most of the lag.
// Gateways put it into their errors.
//
// # Confirmation
//
// A default read needs the newest published generation as of its arrival, and a deposed leader does not know that it is.
// So a gateway sends a Confirm request to a majority. Every serving member answers with its term, and the leader also
// with its publication. If no member of that majority is in a later term than the leader's, no later leader can have
// published anything before the requests were sent. The gateway counts the answers itself, which saves the leader's
// round trip to its followers. A member raises its term before it votes, and does not count while it recovers. A request
// takes no lock and waits for no disk. The majority is of the voters that the leader names in its answer, so it follows
// every change of members at once. A gateway that does not reach the leader gets its answers through a follower
// (gateway_relay.go).
//
// # Retention
//
// A lease is recorded nowhere. A gateway grants one only on a generation that was the newest at most grant_window ago,
// and it lasts lease_ttl. So the floor may pass a generation once its successor has been published for the retention
// window: the sum of those two and a margin. Retained history then depends on the write rate, not on the readers, and
// leases outlive gateways and coordinators. The window is replicated state: the longest that the settings of the leader
// and the gateways need, until the leases of a longer one have expired (lease_window.go).
//
// Every member notes on its monotonic clock when it applied each publication, so a new leader goes on raising the floor.
// Any error in those times makes them late, which only retains more. A restarted member copies them from its peers. If
// all have restarted, the floor waits for one window.
//
// A named snapshot is replicated state that keeps the floor at or below its generation. The leader ends it when its time
// has passed, and fails the oldest when a replica's history nears its budget, before that replica would pause. Reads know
// nothing of snapshots: they use a lease, whose generation is simply still retained.
//
// # Staleness and sources
//
// Every member reads the sequencer's head periodically, with a linearizable call. A call that was sent at time t and
// returned head h shows that h holds every event acknowledged before t. Once h is published, its staleness is at most
// the time since t. No two clocks are ever compared.
//
// A stream that follows a source reports a marker: a generation that existed before it last read the source to its end.
// A member knows from its reads of the head when that generation did not exist yet, which bounds the source's lag. With
// each publication the leader commits the streams that exceed their max_source_lag at that generation, and gateways fail
// the reads of their data (package sourcelag). A generation is judged as of its cut, so a stalled publication is no
// source lag. After an interruption of the cluster, publication waits briefly for new markers, so that a healthy stream
// fails no read.
//
// # Cold starts
//
// A group that starts without a serving majority may have old or empty disks, and may have published more than they
// show. It confirms nothing until it has read the outbox's head, after the sequencer's own head check, and has committed
// a generation at or above the one recorded there. Step 3 makes that a bound of every earlier publication. Every shard has
// had that generation, so one that is down now does not stop the reads of the others.
//
// Conversely, if the head lacks the published generation or its lineage has skipped it, the outbox has lost history.
// Nothing more is published then.
//
// # Placement
//
// The placement says which hosts are to hold which shards, where that differs from the cluster file. A host adds the
// shards that it lacks. It gives one up only after every host that is to hold that shard can serve every leased
// generation. Both follow from the committed placement and the current reports, so a move survives any crash.
//
// The placement also says how often each store has been split. The leader counts shards at that split count, and takes a
// shard that a host has not divided yet for a replica of each shard in it (splits.go).
//
// # Leadership
//
// Each member reports whether it reaches the outbox and the gateways, and package leadership moves the leadership to one
// that does. A leader that hears no replica of a shard prefers a member that such a replica is calling.
//
// # Sites
//
// Lag has two scales. A replica is awaited if it keeps up with its siblings at the same site, to within milliseconds. It
// must also be in sync with the newest replica anywhere, which allows it the leader's round trip to its site. A site with
// most of its replicas out of sync is not awaited at all until it has kept up for a while, except for the shards that only
// it has. So no site delays a publication by more than its distance and the limit of being in sync.
//
// A host reports to the coordinator at its own site. If the leader is at another one, that member forwards the calls of
// all its hosts on one stream (progressRelay), and the leader serves each as if the host had made it. A host whose relay
// is silent calls the leader itself.
//
// # Structure
//
// stateMachine, progress, freshness, sourceTracker and publisher are pure state machines. A leadership runs a publisher
// for one term, and copies what gateways may know into an immutable announcement.
package coordinator
