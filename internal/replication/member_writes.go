package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// writeRequest is a change to the durable state, and the messages that must wait for it and for all
// earlier requests.
type writeRequest struct {
	hardState *hardState
	committed *entryID
	// trimmedTerms accompanies reset and trimIndex.
	trimmedTerms termIndex
	// baseConfiguration accompanies reset, or applies to a log without entries.
	baseConfiguration *configuration
	// reset replaces the log, before entries are appended.
	reset   *snapshot
	entries []*raftpb.Entry
	// snapshot is a snapshot of this log.
	snapshot     *snapshot
	trimIndex    uint64
	endsRecovery bool
	// keepsDamagedLog accompanies endsRecovery. It renames a quarantined log instead of removing it.
	keepsDamagedLog bool
	// removesDamagedLog frees the space of a quarantined log. The member still counts as damaged.
	removesDamagedLog bool

	raftResponses []*raftpb.Message
	response      *message
}

func (r *writeRequest) appendRecords(records []record) []record {
	if r.hardState != nil {
		records = append(records, record{kind: recordHardState, id: entryID{r.hardState.term, r.hardState.vote}})
	}
	if r.baseConfiguration != nil {
		records = append(records, record{kind: recordBaseConfiguration, data: r.baseConfiguration.marshal()})
	}
	if r.reset != nil {
		records = append(records, record{recordReset, r.reset.id, r.reset.data})
	}
	for _, entry := range r.entries {
		kind := recordEntry
		if entry.GetType() == configurationType {
			kind = recordConfigurationEntry
		}
		records = append(records, record{kind, getEntryID(entry), entry.Data})
	}
	if r.snapshot != nil {
		records = append(records, record{recordSnapshot, r.snapshot.id, r.snapshot.data})
	}
	if r.committed != nil {
		records = append(records, record{kind: recordCommitPoint, id: *r.committed})
	}
	return records
}

func (r *writeRequest) changesDisk() bool {
	changesLog := r.baseConfiguration != nil || r.reset != nil || len(r.entries) > 0 || r.snapshot != nil || r.trimIndex != 0
	return changesLog || r.hardState != nil || r.committed != nil || r.removesDamagedLog
}

func (r *writeRequest) getBytes() int {
	total := sumEntryBytes(r.entries)
	for _, s := range []*snapshot{r.reset, r.snapshot} {
		if s != nil {
			total += len(s.data)
		}
	}
	return total
}

// writeQueue holds the requests that are not durable yet. They are numbered from 1.
type writeQueue struct {
	waiting        []writeRequest
	active         []writeRequest
	bytes          int
	completedCount uint64
	startTick      uint64
	// durableCommitIndex is that of the latest commit point that is on disk.
	durableCommitIndex uint64
}

func (q *writeQueue) getRequestCount() int { return len(q.waiting) + len(q.active) }

// getStalledWriteTicks returns for how long the active write has been running, or 0 up to stalledWriteTicks.
func (m *member) getStalledWriteTicks() uint64 {
	if ticks := m.tickCount - m.writes.startTick; len(m.writes.active) > 0 && ticks > stalledWriteTicks {
		return ticks
	}
	return 0
}

// getStalledTicks also covers the other groups, because an idle one has no write that could show the stall.
func (m *member) getStalledTicks() uint64 { return max(m.getStalledWriteTicks(), m.hostStalledTicks) }

// queueWrite applies request to m.log and queues it for the disk.
func (m *member) queueWrite(request writeRequest) {
	if !request.changesDisk() && m.writes.getRequestCount() == 0 {
		m.releaseResponses(request)
		return
	}
	m.writes.waiting = append(m.writes.waiting, request)
	m.writes.bytes += request.getBytes()
	if request.hardState != nil {
		m.log.hardState = *request.hardState
	}
	if request.committed != nil {
		m.log.committed = *request.committed
	}
	if request.trimmedTerms != nil {
		m.log.trimmedTerms = request.trimmedTerms
	}
	if request.baseConfiguration != nil {
		m.log.configurations = configurationIndex{*request.baseConfiguration}
	}
	if request.reset != nil {
		m.log.reset(request.reset.id)
	}
	for _, entry := range request.entries {
		m.log.appendEntry(entry, m.writes.completedCount+uint64(m.writes.getRequestCount()))
	}
}

// beginWrite returns the waiting requests. If there are any, the caller makes them durable and then
// calls completeWrite.
func (m *member) beginWrite() []writeRequest {
	m.writes.active, m.writes.waiting, m.writes.startTick = m.writes.waiting, nil, m.tickCount
	return m.writes.active
}

func (m *member) completeWrite() {
	for _, request := range m.writes.active {
		m.writes.bytes -= request.getBytes()
		if request.committed != nil {
			m.writes.durableCommitIndex = request.committed.index
		}
		for _, s := range []*snapshot{request.reset, request.snapshot} {
			if s != nil && s.id.index >= m.log.terms.getBase().index {
				m.log.snapshotIndexes = append(m.log.snapshotIndexes, s.id.index)
			}
		}
		m.releaseResponses(request)
		if request.endsRecovery {
			m.startRaft()
		}
	}
	m.writes.completedCount += uint64(len(m.writes.active))
	m.writes.active = nil
	m.processReady()
	m.log.evictEntries(m.writes.completedCount, m.cacheBytes)
}

func (m *member) releaseResponses(request writeRequest) {
	for _, response := range request.raftResponses {
		m.routeRaftMessage(response)
	}
	if response := request.response; response != nil {
		if peer := &m.peers[response.to]; peer.pendingReportNonce == response.nonce {
			peer.pendingReportNonce = 0
		}
		m.send(*response)
	}
}

// newAppendRequest returns the request for entries after base, which may be nil. sender has what came with base.
func newAppendRequest(base *snapshot, sender *report, entries []*raftpb.Entry) writeRequest {
	request := writeRequest{reset: base, entries: entries}
	if base != nil {
		request.trimmedTerms = sender.terms.getPrefix(base.id)
		request.baseConfiguration = sender.configuration
	}
	return request
}

// addSnapshot stores a snapshot of the state machine, unless the log has moved past it.
func (m *member) addSnapshot(s snapshot) {
	if s.id.index > m.log.getNewestSnapshotIndex() && m.log.terms.contains(s.id) {
		m.queueWrite(writeRequest{snapshot: &s})
	}
}

// trimLog moves the base to the newest durable snapshot at or below allowedIndex.
func (m *member) trimLog(allowedIndex uint64) {
	count, isExact := slices.BinarySearch(m.log.snapshotIndexes, allowedIndex)
	if isExact {
		count++
	}
	if count == 0 || m.log.snapshotIndexes[count-1] <= m.log.terms.getBase().index {
		return
	}
	m.log.snapshotIndexes = m.log.snapshotIndexes[count-1:]
	allTerms := m.log.getAllTerms()
	m.log.terms.trim(m.log.snapshotIndexes[0])
	m.log.configurations.trim(m.log.snapshotIndexes[0])
	trimmedTerms := allTerms.getPrefix(m.log.terms.getBase())
	m.queueWrite(writeRequest{trimIndex: m.log.snapshotIndexes[0], trimmedTerms: trimmedTerms})
}

// getApplyWork returns what a state machine at appliedIndex needs next: the index of a snapshot to
// restore, or committed entries, which may be placeholders, or neither.
func (m *member) getApplyWork(appliedIndex uint64) (snapshotIndex uint64, entries []*raftpb.Entry) {
	switch {
	case !m.isServing() || appliedIndex >= m.commitIndex:
		return 0, nil
	case appliedIndex >= m.log.getNewestSnapshotIndex():
		// The range is above the base and within the log, so Entries cannot fail.
		entries, _ = m.log.Entries(appliedIndex+1, m.commitIndex+1, maxChunkBytes)
		return 0, entries
	case len(m.log.snapshotIndexes) == 0:
		return 0, nil // The snapshot is not written yet.
	default:
		return m.log.getNewestSnapshotIndex(), nil
	}
}
