// Package replication runs Raft groups that stay correct when a member returns with an old, empty or corrupt disk.
//
// The outbox's partitions and sequencer, and the coordinators, are such groups. Elections and log replication are those
// of etcd/raft. This package adds the log on disk, the transport, and the protocols below, which remove Raft's assumption
// that a disk keeps what was synced, and change a group's members.
//
// # Guarantees
//
// As long as only a minority of a group has lost disk contents at one time:
//
//   - Every member applies the same entries in the same order, and only committed ones.
//   - A committed entry is never lost, and a term has at most one leader.
//   - ReadBarrier returns only after every entry committed before the call is applied.
//
// A member has lost contents from the moment that its disk is replaced or damaged until its recovery ends. A member that
// an operator has skipped counts as lost too. Beyond a minority, the group stops and its Status names the remedy, if it
// can tell: empty, corrupt and foreign disks show. Old disks on a majority look like a power loss, so the application
// must compare the log with what it has exposed elsewhere (see Cold starts).
//
// No guarantee depends on a clock. Bytes that fail their checksum are never applied, returned or sent.
//
// # Usage
//
// A process has one Host, whose groups share a membership.View and one stream to each peer. The caller must:
//
//  1. Call NewHost, then AddGroup for each group with an empty StateMachine, then Run. If Run returns an error, exit.
//  2. Decide from applied state only on a leader whose TermState.IsLeader is set, and propose the result with
//     ProposeInTerm. An error from that means that the entry will never be applied. ErrUnknownOutcome from
//     Proposal.Wait means that it may be.
//  3. Call ReadBarrier before it answers from applied state, including a refusal. A deposed leader does not know that it is.
//  4. Call SetMembers with the views that other nodes report, and pass those of OnMembers on to them.
//  5. Call AllowTrim on every member. Nothing is trimmed otherwise, because the outbox reads old entries as data.
//
// # Structure
//
// A member is a deterministic state machine without I/O or a clock. Its inputs are ticks, messages, proposals and
// completed writes, and its outputs are messages, write requests and a commit index. It contains raft.RawNode and
// recovery. A Group steps it under a mutex, from whichever goroutine has the input, and runs writes and Apply
// outside that mutex. The tests run the same member, disk and codec from a seed.
//
// Writes form one queue. A message that reports state, such as a vote, an acknowledgement or a recovery report, is
// attached to a write request, and leaves only when that and all earlier requests are durable. After a failed write the
// member opens its log again, because it cannot know what reached the disk.
//
// # Incarnations
//
// An incarnation is one run of a member, from opening its log until it stops or fails. It has a random number, which
// every message carries. A message of an earlier incarnation may report state that the member no longer has, so a peer
// passes Raft only the messages of the one incarnation that it has accepted.
//
// Incarnations have no order, since a disk cannot be trusted to count. So no request establishes one: it may be a delayed
// request of an incarnation that has ended. A recovery request only revokes the accepted incarnation. The peer then sends
// a fresh nonce, and accepts the incarnation that answers it.
//
// # Recovery
//
// An old disk looks like a current one, so every incarnation recovers before it votes, acknowledges or serves:
//
//  1. It asks all other members for a report: their incarnation, term, latest configuration, and the terms of their log.
//     It needs that of every voter of the electorate (see below). A majority is not enough. Any one voter may hold the
//     only other copy of an entry that this member acknowledged, or may be a candidate that still counts its vote.
//  2. It repeats that until two rounds in a row have the same incarnations. A peer that restarted during a round may
//     have reported before it lost, or recovered, such an entry.
//  3. It computes a verdict. It waits for an operator if a majority of the disks are empty, corrupt or foreign, or if
//     logs are in conflict and no majority decides between them.
//  4. It copies the most complete log, by Raft's order of last entries. It replaces the differing suffix chunk by chunk.
//     Each intermediate log keeps every entry that both logs share, so an interrupted copy loses nothing.
//  5. It stores the highest reported term with a vote for itself, because it may have voted in that term before. Then it
//     starts Raft.
//
// A cold start (see below) also waits for HostConfig.IsViewConfirmed before step 4.
//
// A corrupt log is renamed, and the member recovers as if its disk were empty. A scrubber reads the retained log in a
// cycle, so that damage is found before the other copies are needed. A member that still serves gives up its damaged log
// only while all its peers serve, and a probe ensures that two members do not do so at once.
//
// # Configurations
//
// A configuration is a log entry that names the voters. Every other member of the view is a learner. A leader changes one
// voter at a time, and the change takes effect on a member when that learns of its commit. The leader then appends the
// same voters again, which settles the change once it is committed too: a majority now knows of the change, so no member
// can win among the previous voters. Each configuration shows that its predecessor is committed, so a restarted member
// is never more than one change behind its own log (memoryLog.InitialState).
//
// The electorate is the voters of the newest settled configuration and of a later one, in the most complete log that a
// recovery hears of. Four more rules apply to step 1:
//
//   - A voter that has been silent for 200 ticks is not needed if every quorum has a serving peer. Those have recovered, so
//     they hold every committed entry, and a fence (see Skipping a member) voids what the silent voter has counted. So the
//     third of five members can restart while two are lost.
//   - A member outside the electorate needs only a serving majority that includes the leader. Nothing that it may have
//     forgotten counts. So a new or demoted member can join while a voter is lost.
//   - A member also needs every active member of its view that has never voted in that log. After a group has grown, all
//     voters of an old configuration can have old disks, and still be a minority. Their views are as old, so a cold start
//     needs a view that is confirmed from outside the group. If a member learns of such a member only
//     later, it recovers again. That was a cold start, so the application has exposed nothing yet, provided that its
//     check includes an exchange of views. Meanwhile it accepts no serving peer that has a newer view. What it has committed
//     then conflicts with the group's log, and decides nothing: a verdict needs a majority of all that have reported.
//   - A member that has left the view is never needed. If the most complete log still has it as a voter, that log is
//     outdated: recovery needs every member of the view, and those vote until a leader has recorded them.
//
// # Demotion
//
// Step 1 would keep a member from restarting while a voter is gone. So a leader demotes a voter that has been silent for
// 200 ticks, or whose disk has been stalled for as long, if the others have caught up. It promotes that voter again once it has
// caught up too. It demotes only one at a time, and of an odd number, so a commit still needs two
// of three copies, or three of five. With five, a member that restarts before the demotion waits only until the three
// others have committed it. With three it must wait for the silent one, which may have the only copy of its entries.
//
// # Changing the members
//
// The groups of a Host share a membership.View. ChangeMembers commits the next one as a configuration of the first group,
// with members marked as joining or leaving. Each group's leader then follows it (planVoters): it promotes a joining
// member that has caught up, and removes a leaving one after its successor votes. A leaving leader hands over first. Once
// all groups have settled that, the first group's leader commits a view without the marks. Every step follows from the
// committed view and the group's log, so a change survives any crash, and needs no process that drives it.
//
// A log is identified by its founders, the members of the first view. If every member's disk is empty, the group begins
// anew with the members of the current view.
//
// # Skipping a member
//
// Recovery waits until a silent voter is demoted or returns, possibly empty, or an operator skips it. The
// skipped process may still run, and count a vote or an acknowledgement that the recovering member has forgotten. So if
// every quorum has one of the remaining peers, recovery first moves them all to a fence term: the highest reported term plus 2.
// A member takes a candidate's term before it grants a pre-vote, and a candidate counts only the votes of the
// incarnations that granted those. So an unheard candidate that can win is at most one term ahead, and the fence ends
// its campaign as well as any leadership.
//
// If the voters have no majority without the skipped ones, the demoted member votes again at once. Quorums still
// intersect, because its demotion had not reduced their size.
//
// # Cold starts
//
// A cold start is a recovery that does not find a serving member in every quorum. Nothing then vouches for
// the logs, which may all be old. The group continues in a new Raft epoch: a range of a million terms, entered at a random
// term. So two continuations of the same disks share no term, and an entry's term and index identify its whole log.
// An application can tell from a term that a cold start has happened, and must then verify its state before it extends it.
//
// A log keeps the terms of its trimmed entries, and a commit point: an entry that was committed in its own term. Every
// log of the group that does not end before that point contains it. Two logs that violate this are in conflict, as a
// disk from another cluster is, and neither is ever copied over the other or replicated to it.
//
// # Leadership
//
// Members campaign in a fixed order, two ticks apart, which makes split votes rare. A closed stream to the leader starts
// a campaign at once, and pre-votes keep that from deposing a leader that a majority still hears. The timeout doubles
// after failed elections, so that a vote with a slow fsync eventually counts. A pre-vote that arrives during the leader's
// lease waits for its end, and in a group of three one with a shorter log starts the receiver's own campaign.
//
// Each message carries its sender's leadership.Fitness. At every tick the leader asks leadership.SelectLeader whether
// another member should lead, and transfers the leadership if so. Proposals wait during a transfer.
//
// # Transport
//
// The messages of all groups to one peer share frames on one stream. Log messages keep their order within a group and
// are split, so that a large entry delays neither other groups nor heartbeats, which overtake it. A heartbeat that is
// overdue is repeated on a second stream, because the first may be stuck behind entries in socket buffers. Any message
// may be dropped: Raft and recovery repeat theirs.
package replication
