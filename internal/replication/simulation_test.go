package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/timing"
)

// The simulation runs the real member, disk and message codec on one goroutine, with time, the
// network and the faults drawn from a seed.
const (
	stepsPerTick  = 4
	faultSteps    = 2500
	maxFinalSteps = 40_000
)

var crcTable = crc64.MakeTable(crc64.ISO)

type simulatedNode struct {
	id uint64
	fs *vfs.MemFS
	// view is stored on fs, and copies has the one of each old disk.
	view   membership.View
	copies []diskCopy
	// disk and member are nil while the node is down.
	disk   *disk
	member *member
	// hasLostData is true from the replacement of the disk until recovery completes.
	hasLostData bool
	// hasServed is false until the first recovery completes, so the member has not voted or acknowledged yet.
	hasServed bool
	// skipped are the members that the running recovery skips.
	skipped memberSet
	// constantVoters have been in the true electorate throughout the running recovery.
	constantVoters memberSet
	// committedVoterSets has the voters of each configuration that was the committed one during the running recovery.
	committedVoterSets []memberSet
	// sendDelaySteps delays every packet of this node.
	sendDelaySteps int
	// resumeStep ends a pause or a downtime.
	resumeStep   int
	writeEndStep int

	applied     entryID
	stateHash   uint64
	stateHashes map[uint64]uint64 // by index
	pendingRead *simulatedRead
}

type diskCopy struct {
	fs   *vfs.MemFS
	view membership.View
}

type simulatedRead struct{ number, minIndex uint64 }

type packet struct {
	from, to uint64
	data     []byte
}

type simulation struct {
	random      *rand.Rand
	hasRecovery bool
	// initialView is that of the cluster file, and view the newest that any member has applied.
	initialView, view membership.View
	founding          configuration
	// committedConfiguration is the newest that any member has applied.
	committedConfiguration configuration
	proposedViews          []membership.View
	// nodes has id n at index n-1. It grows as members are added.
	nodes   []*simulatedNode
	step    int
	packets map[int][]packet // by delivery step
	// blockedUntil holds the step until which packets from one member to another are held or lost.
	blockedUntil map[[2]uint64]int

	// Each run draws its own fault rates, which finds more than one average mix does.
	faultInterval, maxOutageSteps, maxWriteSteps, lossPercent, delayPercent int
	// targetedLossPercent is how often a member loses its disk right after a vote, an acknowledgement or a report.
	targetedLossPercent int
	// isRecoveryFast exempts recovery from delays, so that it overtakes an old incarnation's messages.
	isRecoveryFast bool
	// silenceTicks is short in runs with faults, so that members are often demoted and promoted.
	silenceTicks uint64
	// hasSeveralHistories is set if a majority may have wrong disks, so that the members need not agree.
	hasSeveralHistories bool
	// variesDiskSpace lets members run out of space until the faults end.
	variesDiskSpace bool
	// skipsMembers adds an operator who skips silent members, which go on running (fence_test.go).
	skipsMembers bool
	// changesMembers adds an operator who adds, removes and replaces members (reconfiguration_test.go).
	changesMembers bool
	// hasObservers lets changesMembers add, replace and remove observers too.
	hasObservers bool

	stateHashes    map[uint64]uint64    // by index
	leaders        map[uint64]uint64    // incarnation by term
	grantedVotes   map[uint64]hardState // the latest, by voter
	maxCommitIndex uint64
	// earlyLossCount counts the disks that were replaced before every member had served.
	earlyLossCount int
	// partialRecoveryCount counts the recoveries that did without some member of the view.
	partialRecoveryCount int
}

func newSimulation(seed uint64, size int, hasRecovery bool) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, uint64(size))), hasRecovery: hasRecovery, maxWriteSteps: 1, silenceTicks: defaultSilenceTicks,
		packets: map[int][]packet{}, blockedUntil: map[[2]uint64]int{}, stateHashes: map[uint64]uint64{}, leaders: map[uint64]uint64{},
		grantedVotes: map[uint64]hardState{},
	}
	var members []membership.Member
	for id := range uint64(size) {
		members = append(members, membership.Member{ID: id + 1, Name: fmt.Sprint(id + 1)})
	}
	var err error
	s.initialView, err = membership.NewView(1, members)
	s.requireNoError(err)
	s.founding = newFoundingConfiguration(s.initialView.ListFounders())
	s.committedConfiguration = s.founding
	s.observeView(s.initialView)
	return s
}

func (s *simulation) choose(values ...int) int { return values[s.random.IntN(len(values))] }
func (s *simulation) isDrawn(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) requireNoError(err error) { s.require(err == nil, "%v", err) }

// runWithFaults returns the first violation, which includes any panic in Raft.
func (s *simulation) runWithFaults() (err error) {
	defer func() {
		if violation := recover(); violation != nil {
			err = fmt.Errorf("step %d: %v%s", s.step, violation, s.describeNodes())
		}
	}()
	s.silenceTicks = uint64(s.choose(2, 5, 20, defaultSilenceTicks))
	for s.step < faultSteps {
		// Bursts of faults alternate with periods in which the group can commit.
		s.faultInterval, s.maxOutageSteps, s.maxWriteSteps = s.choose(4, 15, 60, 300), s.choose(2, 10, 150), s.choose(1, 3, 30)
		s.lossPercent, s.delayPercent = s.choose(0, 0, 10), s.choose(0, 3, 30, 80)
		s.targetedLossPercent, s.isRecoveryFast = s.choose(0, 5, 40), s.isDrawn(50)
		for range 50 + s.random.IntN(200) {
			if s.random.IntN(s.faultInterval) == 0 {
				s.injectFault()
			}
			s.runStep()
		}
	}
	s.maxWriteSteps, s.lossPercent, s.delayPercent, s.targetedLossPercent = 1, 0, 0, 0
	s.runUntilAllVote()
	s.runUntilAllApply(s.maxCommitIndex + 10)
	return nil
}

func (s *simulation) runUntilAllApply(index uint64) {
	isBehind := func(n *simulatedNode) bool { return s.isMember(n) && n.applied.index < index }
	for deadline := s.step + maxFinalSteps; slices.ContainsFunc(s.nodes, isBehind); {
		s.require(s.step < deadline, "entry %d is not applied everywhere after the faults ended", index)
		s.runStep()
	}
}

func (s *simulation) injectFault() {
	ids := s.view.ListIDs()
	n := s.nodes[ids[s.random.IntN(len(ids))]-1]
	outageEnd := s.step + 1 + s.random.IntN(s.maxOutageSteps)
	if s.changesMembers && s.isDrawn(5) {
		s.startUnheardCampaign(n, s.nodes[ids[s.random.IntN(len(ids))]-1])
		return
	}
	switch s.random.IntN(9) {
	case 0:
		n.resumeStep = outageEnd // A pause.
	case 1, 2:
		isOneWay, isComplete := s.isDrawn(50), s.isDrawn(50)
		for _, peer := range ids {
			if isComplete || s.isDrawn(50) {
				s.blockedUntil[[2]uint64{n.id, peer}] = s.step + s.random.IntN(200)
				if !isOneWay {
					s.blockedUntil[[2]uint64{peer, n.id}] = s.blockedUntil[[2]uint64{n.id, peer}]
				}
			}
		}
	case 3:
		n.copies = append(n.copies, diskCopy{n.fs.CrashClone(vfs.CrashCloneCfg{}), n.view})
	case 4:
		s.crashNode(n, outageEnd)
	case 5:
		for _, peer := range s.nodes {
			if peer.member != nil {
				peer.member.election.preferredLeader = n.id
				peer.member.election.fitness.IsImpaired = s.isDrawn(30)
			}
		}
	case 6:
		// Simultaneous candidates, which the staggered election timeouts would otherwise make rare.
		for _, peer := range s.nodes {
			if peer.member != nil && peer.member.isServing() && s.isDrawn(60) {
				s.startCampaign(peer.member)
			}
		}
	default:
		s.crashNode(n, outageEnd)
		s.replaceDisk(n)
	}
}

// startUnheardCampaign makes n a candidate whose messages reach only voter.
func (s *simulation) startUnheardCampaign(n, voter *simulatedNode) {
	if n.member == nil || !n.member.isServing() {
		return
	}
	endStep := s.step + s.random.IntN(200)
	for _, peer := range s.view.ListIDs() {
		if peer != voter.id {
			s.blockedUntil[[2]uint64{n.id, peer}] = endStep
			s.blockedUntil[[2]uint64{peer, n.id}] = endStep
		}
	}
	s.startCampaign(n.member)
}

// startCampaign omits the pre-vote, except where a fence relies on it. Only a leader can make a real member omit it.
func (s *simulation) startCampaign(m *member) {
	if s.skipsMembers {
		_ = m.node.Campaign()
	} else {
		m.receiveRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	}
	m.processReady()
}

// countLostMembers counts n, the members that have lost data, and those that a running recovery skips.
func (s *simulation) countLostMembers(n *simulatedNode) int {
	lost := newMemberSet(n.id)
	for _, other := range s.nodes {
		if other.hasLostData && !other.isRemoved() {
			lost = lost.addMember(other.id)
		}
		lost |= other.skipped
	}
	return lost.countMembers()
}

// crashNode is a kill or a power loss, after which any prefix of the active write may be durable.
func (s *simulation) crashNode(n *simulatedNode, restartStep int) {
	n.resumeStep = restartStep
	if n.member == nil {
		return
	}
	s.observeConfiguration(n.member)
	var records []record
	for _, request := range n.member.writes.active {
		records = request.appendRecords(records)
	}
	s.requireNoError(n.disk.writeRecords(records[:s.random.IntN(len(records)+1)]))
	if s.isDrawn(50) {
		n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	} else {
		for _, peer := range s.nodes {
			if peer.member != nil && peer != n {
				peer.member.observeDisconnect(n.id)
			}
		}
	}
	*n = simulatedNode{
		id: n.id, fs: n.fs, view: n.view, copies: n.copies, hasLostData: n.hasLostData, hasServed: n.hasServed, resumeStep: restartStep,
	}
}

// replaceDisk makes the disk empty, old or corrupt, unless a majority would then have lost data.
func (s *simulation) replaceDisk(n *simulatedNode) {
	if !s.isMember(n) || s.countLostMembers(n) > s.countToleratedLosses(s.view) || s.isViewChangePending() {
		return
	}
	n.hasLostData = true
	if slices.ContainsFunc(s.nodes, func(other *simulatedNode) bool { return !other.hasServed }) {
		s.earlyLossCount++
	}
	hasLog, err := checkExists(n.fs, s.getDiskConfig(n).directory)
	s.requireNoError(err)
	switch {
	case len(n.copies) > 0 && s.isDrawn(60):
		old := n.copies[s.random.IntN(len(n.copies))]
		n.fs = old.fs.CrashClone(vfs.CrashCloneCfg{})
		n.view = old.view
	case hasLog && s.isDrawn(30):
		s.requireNoError(quarantineDisk(s.getDiskConfig(n)))
	default:
		n.fs = vfs.NewCrashableMem()
		n.view = s.initialView
	}
}

func (s *simulation) getDiskConfig(n *simulatedNode) diskConfig {
	return diskConfig{fs: n.fs, directory: "/group", members: s.initialView.ListFounders(), segmentBytes: 1 << 10}
}

func (s *simulation) startNode(n *simulatedNode) {
	var err error
	n.disk, err = openDisk(s.getDiskConfig(n))
	s.requireNoError(err)
	// A node waits for a view that has it. Otherwise it starts with that of its disk, until spreadViews confirms it.
	if n.view.FindByID(n.id).ID == 0 {
		n.view = s.view
	}
	if n.isRemoved() {
		return
	}
	config := memberConfig{
		id: n.id, view: n.view, incarnation: s.random.Uint64() | 1, isDamaged: n.disk.isDamaged, damagedTerm: n.disk.damagedTerm,
		isViewUnconfirmed: !s.view.IsInitial(),
		tickInterval:      timing.Profile{}.GetRaftTick(), logHandover: func(uint64, leadership.Defect) {},
		silenceTicks: s.silenceTicks, cacheBytes: s.choose(1, 1000, 1<<20), logger: newRaftLogger(slog.New(slog.DiscardHandler)),
	}
	if !s.hasRecovery {
		config.skipped = newMemberSet(n.view.ListIDs()...).removeMember(n.id)
	}
	log := n.disk.newMemoryLog()
	// Short chunks let faults interrupt a copy.
	findChunkEnd, chunkEntries := log.findChunkEnd, uint64(s.choose(1, 8, 1000))
	log.findChunkEnd = func(first, maxBytes uint64) uint64 { return min(findChunkEnd(first, maxBytes), first+chunkEntries) }
	n.member, n.stateHashes = newMember(config, log), map[uint64]uint64{}
	n.member.areChangesEnabled = true
	n.constantVoters, n.committedVoterSets = s.getTrueElectorate(), []memberSet{s.committedConfiguration.voters}
}

func (s *simulation) runStep() {
	s.step++
	for _, p := range s.packets[s.step] {
		s.deliverPacket(p)
	}
	delete(s.packets, s.step)
	for _, n := range s.nodes {
		if s.step < n.resumeStep {
			continue
		}
		if n.member == nil {
			s.startNode(n)
		}
		if s.spreadViews(n); n.member == nil || n.member.err != nil {
			continue
		}
		if s.step >= faultSteps {
			n.member.diskSpace = SpaceSufficient
			// A leaving leader does not hand over to an impaired member.
			n.member.election.fitness.IsImpaired = n.member.election.fitness.IsImpaired && !s.changesMembers
		} else if s.variesDiskSpace && s.isDrawn(10) {
			n.member.diskSpace = DiskSpace(s.random.IntN(int(SpaceExhausted) + 1))
		}
		if (s.step+int(n.id))%stepsPerTick == 0 {
			n.member.tick()
		}
		s.acceptUnusedDisks(n)
		s.skipSilentMembers(n)
		s.changeMembers(n)
		s.runClients(n)
		s.runDisk(n)
		s.applyEntries(n)
		s.sendPackets(n)
	}
	s.checkInvariants()
}

// acceptUnusedDisks acts as the operator of a new group, in which one lost disk and the disk of a member that has never
// served look like a lost majority. Accepting the loss of the unused disk must lose nothing.
func (s *simulation) acceptUnusedDisks(n *simulatedNode) {
	if n.member.recovery == nil || s.hasSeveralHistories {
		return
	}
	for _, peer := range n.member.recovery.listLostPeers() {
		if !s.nodes[peer-1].hasServed {
			n.member.skipPeer(peer)
		}
	}
}

func (s *simulation) schedulePacket(p packet, step int) { s.packets[step] = append(s.packets[step], p) }

func (s *simulation) deliverPacket(p packet) {
	n := s.nodes[p.to-1]
	if heldUntil := max(n.resumeStep, s.blockedUntil[[2]uint64{p.from, p.to}]); s.step < heldUntil || n.member == nil {
		if s.isDrawn(50) {
			s.schedulePacket(p, max(heldUntil, s.step)+1+s.random.IntN(10))
		}
		return
	}
	incoming, err := decodeMessage(p.data, p.from, p.to, &s.founding)
	s.requireNoError(err)
	n.member.receive(incoming)
}

func (s *simulation) sendPackets(n *simulatedNode) {
	hasSentState := false
	for _, outgoing := range n.member.outgoing {
		if outgoing.raft.GetType() == raftpb.MsgVoteResp && !outgoing.raft.GetReject() {
			s.grantedVotes[n.id] = hardState{term: outgoing.raft.GetTerm(), vote: outgoing.to}
		}
		switch outgoing.raft.GetType() {
		case raftpb.MsgVote, raftpb.MsgVoteResp:
			hasSentState = true
		case raftpb.MsgApp, raftpb.MsgAppResp:
			hasSentState = hasSentState || s.isDrawn(10)
		default:
			hasSentState = hasSentState || outgoing.kind == kindReportResponse && s.isDrawn(30)
		}
		if outgoing.to > uint64(len(s.nodes)) {
			continue // The step that applies the view has not ended yet.
		}
		parts, err := encodeMessage(outgoing, n.disk)
		if errors.Is(err, errStale) || s.isDrawn(s.lossPercent) {
			continue
		}
		s.requireNoError(err)
		p := packet{outgoing.from, outgoing.to, slices.Concat(parts...)}
		if (outgoing.kind == kindRaft || !s.isRecoveryFast) && s.isDrawn(s.delayPercent) {
			s.schedulePacket(p, s.step+1+s.random.IntN(s.choose(20, 200)))
			if s.isDrawn(80) { // Otherwise the packet is duplicated.
				continue
			}
		}
		s.schedulePacket(p, s.step+1+n.sendDelaySteps)
	}
	n.member.outgoing = nil
	if hasSentState && s.isDrawn(s.targetedLossPercent) {
		s.crashNode(n, s.step+1)
		s.replaceDisk(n)
		if candidate := s.grantedVotes[n.id].vote; s.changesMembers && s.isDrawn(50) {
			s.blockedUntil[[2]uint64{n.id, candidate}] = s.step + s.random.IntN(200)
			s.blockedUntil[[2]uint64{candidate, n.id}] = s.blockedUntil[[2]uint64{n.id, candidate}]
		}
	}
}

func (s *simulation) runClients(n *simulatedNode) {
	m := n.member
	if !m.isServing() {
		return
	}
	if m.election.isLeader && !m.handover.isTransferring && s.isDrawn(20) {
		_, err := m.propose(binary.LittleEndian.AppendUint64(nil, s.random.Uint64()))
		s.requireNoError(err)
	}
	if n.pendingRead == nil && s.isDrawn(3) {
		n.pendingRead = &simulatedRead{minIndex: s.maxCommitIndex, number: m.requestRead()}
	}
	if read := n.pendingRead; read != nil && m.reads.confirmedNumber >= read.number {
		s.require(s.hasSeveralHistories || m.reads.index >= read.minIndex, "member %d: read index %d misses committed entry %d", n.id, m.reads.index, read.minIndex)
		n.pendingRead = nil
	}
	if s.isDrawn(1) && !s.hasSeveralHistories {
		m.allowedTrimIndex = max(m.allowedTrimIndex, s.random.Uint64N(n.applied.index+1))
	}
}

func (s *simulation) runDisk(n *simulatedNode) {
	if active := n.member.writes.active; len(active) == 0 {
		n.member.beginWrite()
		n.writeEndStep = s.step + 1 + s.random.IntN(s.maxWriteSteps)
	} else if s.step >= n.writeEndStep {
		s.requireNoError(n.disk.write(active))
		s.requireNoError(n.disk.removeSegments())
		r := n.member.recovery
		n.member.completeWrite()
		if r != nil && n.member.isServing() {
			s.checkRecoveredVote(n.member, r)
			s.checkReporters(n, r)
			if r.required.countMembers() < r.view.CountMembers()-1 {
				s.partialRecoveryCount++
			}
		}
	}
}

func (s *simulation) applyEntries(n *simulatedNode) {
	snapshotIndex, entries := n.member.getApplyWork(n.applied.index)
	if snapshotIndex != 0 {
		stored, err := n.disk.loadSnapshot(snapshotIndex)
		s.requireNoError(err)
		s.recordState(n, stored.id, binary.LittleEndian.Uint64(stored.data))
	}
	entries, err := n.disk.loadEntries(entries)
	s.requireNoError(err)
	for _, entry := range entries {
		s.require(entry.GetIndex() == n.applied.index+1, "member %d applies entry %d after %d", n.id, entry.GetIndex(), n.applied.index)
		s.recordState(n, getEntryID(entry), crc64.Update(n.stateHash+entry.GetTerm(), crcTable, entry.Data))
	}
	if len(entries) > 0 && s.isDrawn(5) {
		n.member.addSnapshot(snapshot{n.applied, binary.LittleEndian.AppendUint64(nil, n.stateHash)})
	}
}

func (s *simulation) recordState(n *simulatedNode, applied entryID, stateHash uint64) {
	expected, found := s.stateHashes[applied.index]
	s.require(!found || expected == stateHash || s.hasSeveralHistories, "member %d has a different state at index %d: a committed entry was lost", n.id, applied.index)
	n.applied, n.stateHash, s.stateHashes[applied.index] = applied, stateHash, stateHash
	n.stateHashes[applied.index] = stateHash
}

func (s *simulation) checkInvariants() {
	var serving []*simulatedNode
	for _, n := range s.nodes {
		if n.member == nil {
			continue
		}
		s.observeConfiguration(n.member)
		if errors.Is(n.member.err, errLogOutdated) {
			s.crashNode(n, s.step)
			continue
		}
		s.requireNoError(n.member.err)
		if n.member.isServing() {
			serving = append(serving, n)
			n.hasLostData, n.hasServed = false, true
			n.skipped = 0
			s.maxCommitIndex = max(s.maxCommitIndex, n.member.commitIndex)
			s.observeView(n.member.view)
		}
	}
	if s.hasSeveralHistories {
		return
	}
	for _, n := range serving {
		s.checkCandidate(n.member, serving)
		m, term := n.member, n.member.log.hardState.term
		if !m.election.isLeader {
			continue
		}
		previous, found := s.leaders[term]
		s.require(!found || previous == m.incarnation, "term %d has two leaders", term)
		s.leaders[term] = m.incarnation

		// What GetQuorumState promises: a leader whose term a majority has not passed knows every commit.
		var confirming memberSet
		for _, other := range serving {
			if other.member.log.hardState.term <= term {
				confirming = confirming.addMember(other.id)
			}
		}
		if n.applied.term == term && m.configuration.voters.hasQuorum(confirming) {
			s.require(m.commitIndex == s.maxCommitIndex, "confirmed leader %d is at %d, behind commit %d", n.id, m.commitIndex, s.maxCommitIndex)
		}
	}
}

// getTrueElectorate returns the voters of the newest settled configuration, and of a later committed one.
func (s *simulation) getTrueElectorate() memberSet {
	if s.committedConfiguration.isChange {
		return s.committedConfiguration.voters | s.committedConfiguration.previousVoters
	}
	return s.committedConfiguration.voters
}

func (s *simulation) observeConfiguration(m *member) {
	if applied := m.configuration.applied; applied.id.index > s.committedConfiguration.id.index {
		s.committedConfiguration = applied
		for _, n := range s.nodes {
			n.constantVoters &= s.getTrueElectorate()
			n.committedVoterSets = append(n.committedVoterSets, applied.voters)
		}
	}
}

// isEveryQuorumFenced reports whether every majority of one of voterSets has a peer that reported to r as serving, in at
// least its fence term. It uses none of the recovery's own rules, which it checks.
func isEveryQuorumFenced(r *recovery, voterSets []memberSet) bool {
	var fenced memberSet
	for id, peerReport := range r.reports {
		if r.fenceTerm != 0 && peerReport.isServing && peerReport.term >= r.fenceTerm {
			fenced = fenced.addMember(id)
		}
	}
	return slices.ContainsFunc(voterSets, func(voters memberSet) bool {
		return 2*(voters&fenced).countMembers() >= voters.countMembers()
	})
}

// checkReporters fails if a voter has recovered without another, by what all logs together show, unless the other was
// silent and every quorum has a fenced, serving peer.
func (s *simulation) checkReporters(n *simulatedNode, r *recovery) {
	omitted := n.constantVoters.removeMember(n.id) &^ r.required &^ r.skipped
	if !r.isColdStart() && isEveryQuorumFenced(r, n.committedVoterSets) {
		omitted &^= r.omitted
	}
	isExempt := s.hasSeveralHistories || !n.constantVoters.contains(n.id)
	s.require(isExempt || omitted == 0, "member %d has recovered without the voters %v", n.id, omitted.listIDs())
}

// checkRecoveredVote fails if m would take part in a term below that of a campaign which still counts its vote. It could
// then commit an entry that the winner lacks.
func (s *simulation) checkRecoveredVote(m *member, r *recovery) {
	granted := s.grantedVotes[m.id]
	voters := r.electorate.getVoters()
	if granted.term <= m.log.hardState.term || !voters.contains(m.id) || !voters.contains(granted.vote) || s.hasSeveralHistories {
		return
	}
	if candidate := s.nodes[granted.vote-1].member; candidate != nil && candidate.isServing() && r.skipped == 0 {
		state := candidate.node.BasicStatus()
		isCampaigning := state.RaftState == raft.StateCandidate && state.GetTerm() == granted.term
		s.require(!isCampaigning, "member %d has forgotten its vote for member %d in term %d", m.id, granted.vote, granted.term)
	}
}

// checkCandidate fails if m could win an election without a committed entry, which finds a violation before it loses one.
func (s *simulation) checkCandidate(m *member, serving []*simulatedNode) {
	last := m.log.terms.getLast()
	if last.index >= s.maxCommitIndex || !m.configuration.voters.contains(m.id) {
		return
	}
	var supporters memberSet
	for _, other := range serving {
		if !other.member.log.terms.getLast().isAfter(last) {
			supporters = supporters.addMember(other.id)
		}
	}
	s.require(!m.configuration.voters.hasQuorum(supporters), "a committed entry was lost: %v of the voters %v would elect member %d without entry %d",
		supporters.listIDs(), m.configuration.voters.listIDs(), m.id, s.maxCommitIndex)
}
