package replication

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
)

const (
	heartbeatTicks = 2
	// electionTicks is how long a follower refuses votes after hearing its leader, and how long a
	// leader continues without hearing a majority.
	electionTicks = 12
	// retryTicks separates retransmissions of recovery, identity and read requests.
	retryTicks = 2
	// pollTicks separates the requests that only show whether a peer runs.
	pollTicks = 20

	maxAppendMessageBytes = 512 << 10
	maxInflightMessages   = 512
	maxInflightBytes      = 64 << 20
	// Beyond these bounds, a member with a stalled disk accepts neither entries nor requests.
	maxUnwrittenBytes    = 256 << 20
	maxUnwrittenRequests = 64 << 10
)

var (
	// errLogShortened restarts recovery. Only UnsafeSkipMembers can cause it.
	errLogShortened = errors.New("the leader counts on entries that this member does not have")
	// errLogOutdated restarts recovery, which then goes by the current view.
	errLogOutdated = errors.New("the group's members have changed since this member's log")
	errDiverged    = errors.New("the most complete log of the group conflicts with this member's committed entries: a majority lost data")
	errStateAhead  = errors.New("this process has applied entries that the group has lost; start it again")
)

type memberConfig struct {
	id uint64
	// incarnation is random and not zero. It also seeds nonces and election timeouts.
	incarnation uint64
	// view is the newest committed view that the member knows.
	view membership.View
	// isViewUnconfirmed makes a cold start wait for confirmView.
	isViewUnconfirmed bool
	// declaredLost are the members that an operator has skipped in a recovery that this incarnation repeats. It skips each
	// once the operator could.
	declaredLost memberSet
	// skipped are the members that recovery does not wait for.
	skipped   memberSet
	isDamaged bool
	// damagedTerm is disk.damagedTerm.
	damagedTerm uint64
	// resumesFromMinority is GroupConfig.ResumesFromMinority.
	resumesFromMinority bool
	// usesReserve is GroupConfig.UsesReserve.
	usesReserve bool
	// applied is the last entry that earlier incarnations of this process have applied.
	applied    entryID
	cacheBytes int
	logger     raft.Logger
	// defersCommitNotices is GroupConfig.DefersCommitNotices.
	defersCommitNotices bool
	// failsOverQuickly is HostConfig.FailsOverQuickly.
	failsOverQuickly bool
	// silenceTicks is how long a peer must be silent before it is demoted, or may be skipped.
	silenceTicks uint64
	// tickInterval is HostConfig.TickInterval.
	tickInterval time.Duration
	// logHandover is called when this member begins to hand over because of a defect.
	logHandover func(successor uint64, defect leadership.Defect)
}

// member is one incarnation of a group member, as a deterministic state machine. Its inputs are
// ticks, messages, proposals and completed writes. Its outputs are outgoing, the write queue and
// commitIndex. It is not safe for concurrent use.
type member struct {
	memberConfig
	log     *memoryLog
	peers   []peerState // by member id
	peerIDs []uint64
	random  *rand.Rand
	// Exactly one of recovery and node is set.
	recovery *recovery
	node     *raft.RawNode

	outgoing    []message
	writes      writeQueue
	commitIndex uint64
	// err ends the incarnation.
	err error

	// minimumTerm is the highest fence term that this incarnation has learned of before it started Raft.
	minimumTerm uint64

	tickCount     uint64
	election      electionState
	handover      handoverState
	configuration configurationState
	contacts      *contacts
	reads         readState
	repairProbe   repairProbe
	// raftAppliedIndex is the index up to which Raft no longer reads the log in order to apply it.
	raftAppliedIndex uint64
	allowedTrimIndex uint64
	diskSpace        DiskSpace
	// hostStalledTicks is the highest getStalledWriteTicks of the groups that share this member's disk.
	hostStalledTicks uint64
	// areChangesEnabled is the result of HostConfig.AreChangesEnabled.
	areChangesEnabled   bool
	lastAcknowledgement entryID
	proposedData        [][]byte
	// snapshotReport came with the last snapshot that Raft was given.
	snapshotReport report
}

// peerState fences a peer's earlier incarnations: once the peer has begun recovery, nothing that
// it sent before reaches Raft. Incarnations have no order, so a request only revokes the accepted
// one, and the response to a fresh nonce establishes the next.
type peerState struct {
	acceptedIncarnation   uint64
	recoveringIncarnation uint64
	identityNonce         uint64
	// conflictingIncarnation has a log that is in conflict with this member's.
	conflictingIncarnation uint64
	// pendingReportNonce is the report request whose response waits in the write queue.
	pendingReportNonce uint64
	lastMessageTick    uint64
	fitness            leadership.Fitness
	preVote            preVote
	// stalledTicks is that of the last Raft message.
	stalledTicks uint64
	// hasAcknowledged is set if the peer has acknowledged an append since this leader's last heartbeat was due.
	hasAcknowledged bool
	// unansweredCount counts the heartbeats since the peer's last response to an append or a heartbeat.
	unansweredCount int
}

func newMember(config memberConfig, log *memoryLog) *member {
	m := &member{
		memberConfig: config,
		log:          log,
		peers:        make([]peerState, membership.MaxID+1),
		random:       rand.New(rand.NewPCG(config.incarnation, config.id)),
	}
	m.contacts = newContacts(config.silenceTicks)
	m.recovery = newRecovery(config.id, config.skipped, m.random.Uint64())
	m.recovery.isViewUnconfirmed = config.isViewUnconfirmed
	if config.resumesFromMinority {
		m.recovery.acceptedLosses = ^memberSet(0)
	}
	log.ownID = config.id
	m.adoptView(config.view)
	m.recovery.completeRound(m.getReportWithTerms())
	m.requestIdentities()
	m.continueRecovery()
	return m
}

func (m *member) isServing() bool { return m.node != nil && m.err == nil }

func (m *member) isOutOfSpace() bool { return m.diskSpace == SpaceExhausted && !m.usesReserve }

// hasSpaceFor is always true for configurations, and for the empty entries with which leaders begin their terms.
func (m *member) hasSpaceFor(entries []*raftpb.Entry) bool {
	return !m.isOutOfSpace() || !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return len(getApplicationData(entry)) > 0
	})
}

func (m *member) startRaft() {
	m.commitIndex = m.log.getInitialCommitIndex()
	m.raftAppliedIndex = m.commitIndex
	m.node, m.err = raft.NewRawNode(&raft.Config{
		ID:                        m.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             m.getHeartbeatTicks(),
		Storage:                   m.log,
		Applied:                   m.commitIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxChunkBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    m.logger,
	})
	if m.err != nil {
		return
	}
	m.configuration.skipped = m.recovery.skipped
	m.configuration.consulted = m.recovery.getConsultedMembers()
	m.recovery, m.isDamaged = nil, false
	m.replaceOutdatedVoters()
	m.resetRaftMembers(m.log.getInitialVoters())
	m.applyConfiguration()
	m.election.lastLeaderTerm = m.log.hardState.term
	m.raiseTerm(m.minimumTerm)
	m.scheduleEarlyCampaign()
	m.checkActiveMembers()
}

func (m *member) tick() {
	m.tickCount++
	m.contacts.tick()
	isRetryDue := m.tickCount%retryTicks == 0
	if isRetryDue {
		m.requestIdentities()
	}
	m.repeatSkips()
	if m.recovery != nil {
		m.recovery.tick(m.contacts)
		// A member of release 1f8b8a7 does not bound its campaigns, as the fence requires.
		if m.areChangesEnabled || m.log.configurations.getLatest().id.index != 0 {
			m.recovery.silent = m.getSilentPeers()
		}
		if isRetryDue && m.recovery.phase == phaseCollecting {
			m.recovery.completeRound(m.getReportWithTerms()) // The view may have changed.
			m.continueRecovery()
		}
		return
	}
	m.tickElection()
	if m.election.isLeader {
		m.processReady()
		m.reconfigure()
	}
	if m.tickCount%pollTicks == 0 {
		m.pollPeers()
	}
	if isRetryDue {
		m.sendReadRequest()
	}
	m.processReady()
	m.trimLog(min(m.allowedTrimIndex, m.raftAppliedIndex))
	m.saveCommitPoint()
	m.checkVoters()
}

func (m *member) send(outgoing message) {
	outgoing.from, outgoing.incarnation = m.id, m.incarnation
	outgoing.fitness = m.election.fitness
	outgoing.stalledTicks = m.getStalledTicks()
	if outgoing.raft.GetSnapshot() != nil {
		outgoing.terms = m.log.trimmedTerms
		outgoing.configuration = new(m.log.configurations[0])
	}
	m.outgoing = append(m.outgoing, outgoing)
}

func (m *member) requestIdentities() {
	for _, peer := range m.peerIDs {
		if m.peers[peer].acceptedIncarnation == 0 {
			m.requestIdentity(peer)
		}
	}
}

// pollPeers lets followers hear each other, so that a new leader knows for how long a voter has been silent.
func (m *member) pollPeers() {
	for _, peer := range m.peerIDs {
		if m.contacts.getSilentTicks(peer) >= pollTicks {
			m.send(message{to: peer, kind: kindPollRequest})
		}
	}
}

func (m *member) requestIdentity(peer uint64) {
	m.send(message{to: peer, kind: kindIdentityRequest, nonce: m.peers[peer].identityNonce})
}

func (m *member) receive(incoming message) {
	if m.err != nil || m.writes.getRequestCount() > maxUnwrittenRequests || !m.configuration.members.contains(incoming.from) {
		return
	}
	m.contacts.observeMessage(incoming.from)
	peer := &m.peers[incoming.from]
	switch incoming.kind {
	case kindRaft:
		if incoming.incarnation != peer.acceptedIncarnation {
			m.requestIdentity(incoming.from)
		} else if incoming.raft != nil && !m.isConflicting(incoming.from) {
			m.acceptRaftMessage(incoming)
		}
	case kindIdentityRequest:
		m.answerIdentityRequest(incoming)
	case kindIdentityResponse:
		m.repairProbe.addResponse(incoming)
		// The newer view may show that this member has recovered from too few peers (checkActiveMembers).
		isViewOutdated := incoming.isServing && incoming.viewVersion > m.view.GetVersion()
		if incoming.nonce == peer.identityNonce && !isViewOutdated {
			peer.acceptedIncarnation, peer.identityNonce = incoming.incarnation, m.random.Uint64()
			m.observeTerms(incoming.from, incoming.report)
		}
	case kindReportRequest:
		m.answerReportRequest(incoming)
	case kindReportResponse:
		if m.recovery != nil && m.recovery.addReport(incoming.from, incoming.nonce, incoming.report, m.getReportWithTerms()) {
			m.continueRecovery()
		}
	case kindCopyRequest:
		m.answerCopyRequest(incoming)
	case kindCopyResponse:
		if m.recovery != nil && m.recovery.isChunkExpected(incoming.from, incoming.nonce) {
			m.storeChunk(incoming)
		}
	case kindPollRequest:
		// The response also releases a member of 1f8b8a7 that ignores the third one. It promises nothing.
		m.send(message{to: incoming.from, kind: kindPollResponse, nonce: incoming.nonce})
	}
	m.processReady()
}

// acceptRaftMessage handles a Raft message of a peer's accepted incarnation. Of those, recovery uses only a fence.
func (m *member) acceptRaftMessage(incoming message) {
	if m.node == nil {
		if incoming.raft.GetType() == raftpb.MsgHeartbeatResp {
			m.raiseTerm(incoming.raft.GetTerm())
		}
		return
	}
	peer := &m.peers[incoming.from]
	peer.lastMessageTick = m.tickCount
	peer.fitness = incoming.fitness
	peer.stalledTicks = incoming.stalledTicks
	if incoming.raft.GetSnapshot() != nil {
		m.snapshotReport = incoming.report
	}
	if incoming.raft.GetType() == raftpb.MsgPreVoteResp {
		m.observeCommit(incoming.committed)
		m.applyConfiguration()
	}
	if incoming.raft.GetType() == raftpb.MsgPreVote {
		m.receivePreVote(incoming)
	} else if m.admitVote(incoming) {
		m.receiveRaftMessage(incoming.raft)
	}
}

func (m *member) receiveRaftMessage(incoming *raftpb.Message) {
	messageType := incoming.GetType()
	isFromLeader := incoming.GetTerm() >= m.log.hardState.term &&
		(messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap)
	if isFromLeader && m.isBehindLostLink(incoming.GetFrom()) {
		return
	}
	if isFromLeader {
		m.recordLeaderMessage(incoming.GetTerm())
		if messageType == raftpb.MsgHeartbeat && incoming.GetCommit() > m.log.terms.getLast().index {
			m.err = errLogShortened
			return
		}
		if messageType != raftpb.MsgHeartbeat && m.writes.bytes > maxUnwrittenBytes {
			return
		}
		if !m.hasSpaceFor(incoming.Entries) {
			return
		}
	}
	if messageType == raftpb.MsgAppResp && !incoming.GetReject() {
		m.peers[incoming.GetFrom()].hasAcknowledged = true
	}
	if messageType == raftpb.MsgAppResp || messageType == raftpb.MsgHeartbeatResp {
		m.peers[incoming.GetFrom()].unansweredCount = 0
	}
	if messageType == raftpb.MsgReadIndex && !m.canConfirmRead() {
		return
	}
	if messageType == raftpb.MsgPreVote {
		// Raft would grant it without learning the candidate's current term (fence.go).
		m.raiseTerm(incoming.GetTerm() - 1)
	}
	// Step fails only for a message that has no effect, such as one of a local type.
	_ = m.node.Step(incoming)
	if messageType == raftpb.MsgTimeoutNow {
		m.recordHandoverCampaign()
	}
}

// canPropose is false while a leader must hold proposals back.
func (m *member) canPropose(maxPendingBytes int) bool {
	return m.writes.bytes < maxPendingBytes && !m.handover.isTransferring
}

// propose appends each element of data, which it retains, to the log, and returns the last entry.
// Raft would copy data while the group is locked, so it gets empty entries, and appendRaftOutput
// fills those in before anything reads them.
func (m *member) propose(data ...[]byte) (entryID, error) {
	var entries []*raftpb.Entry
	for range data {
		entries = append(entries, &raftpb.Entry{})
	}
	return m.proposeEntries(entries, data)
}

func (m *member) proposeEntries(entries []*raftpb.Entry, data [][]byte) (entryID, error) {
	if err := m.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(m.id), Entries: entries}); err != nil {
		return entryID{}, err
	}
	m.proposedData = data
	m.processReady()
	return m.log.terms.getLast(), nil
}

// processReady moves Raft's output to the write queue and to outgoing. Every input ends with it, so
// m.log always reflects everything that Raft has processed.
func (m *member) processReady() {
	if m.node == nil {
		return
	}
	for m.applyConfiguration(); m.node.HasReady(); m.applyConfiguration() {
		ready := m.node.Ready()
		// The storage messages come last but go first: later steps rely on an up-to-date m.log.
		var responses []*raftpb.Message
		for _, output := range ready.Messages {
			switch output.GetType() {
			case raftpb.MsgStorageAppend:
				m.appendRaftOutput(output)
			case raftpb.MsgStorageApply:
				// The group applies entries from the log by itself, as soon as they are committed.
				m.raftAppliedIndex = output.Entries[len(output.Entries)-1].GetIndex()
				responses = append(responses, output.Responses...)
			default:
				responses = append(responses, output)
			}
		}
		if ready.SoftState != nil {
			m.observeSoftState(ready.SoftState)
		}
		m.applyConfiguration()
		m.observeReadStates(ready.ReadStates)
		for _, response := range responses {
			m.routeRaftMessage(response)
		}
	}
}

func (m *member) appendRaftOutput(output *raftpb.Message) {
	for i, data := range m.proposedData {
		output.Entries[len(output.Entries)-len(m.proposedData)+i].Data = data
	}
	m.proposedData = nil
	request := newAppendRequest(convertRaftSnapshot(output.Snapshot), &m.snapshotReport, output.Entries)
	if request.reset != nil {
		m.resetRaftMembers(request.baseConfiguration.voters)
	}
	request.raftResponses = output.Responses
	if state := (hardState{output.GetTerm(), output.GetVote()}); output.Term != nil && state != m.log.hardState {
		request.hardState = &state
	}
	if len(output.Entries) > 0 {
		m.advanceCommitPoint(&request)
	}
	m.commitIndex = max(m.commitIndex, output.GetCommit())
	m.queueWrite(request)
	if request.hardState != nil {
		m.resetElectionTimer()
	}
}

func (m *member) routeRaftMessage(output *raftpb.Message) {
	if output.GetTo() == m.id {
		_ = m.node.Step(output)
		return
	}
	outgoing := message{to: output.GetTo(), kind: kindRaft, raft: output}
	switch output.GetType() {
	case raftpb.MsgApp:
		outgoing.isDeferrable = m.defersCommitNotices && len(output.Entries) == 0 && output.GetIndex() == m.log.terms.getLast().index
	case raftpb.MsgHeartbeat:
		// Appends do a heartbeat's work, unless it confirms a read.
		peer := &m.peers[outgoing.to]
		if peer.hasAcknowledged && len(output.Context) == 0 {
			peer.hasAcknowledged = false
			return
		}
		outgoing.isOverdue = peer.unansweredCount >= 2
		peer.unansweredCount++
	case raftpb.MsgAppResp:
		// The leader announces each commit with an empty append, whose response tells it nothing.
		if id := (entryID{output.GetTerm(), output.GetIndex()}); !output.GetReject() {
			outgoing.isDeferrable, m.lastAcknowledgement = id == m.lastAcknowledgement, id
		}
	case raftpb.MsgPreVoteResp:
		outgoing.committed, _ = m.log.terms.getID(m.getCommittedIndex())
	case raftpb.MsgSnap:
		// If the snapshot is lost, the follower rejects the next append, and Raft sends it again.
		m.node.ReportSnapshot(output.GetTo(), raft.SnapshotFinish)
	}
	if !m.isConflicting(outgoing.to) {
		m.send(outgoing)
	}
}
