package replication

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

const readContextBytes = 16

// readState batches read barriers onto numbered ReadIndex requests, one in flight at a time. A
// barrier is satisfied by any request that was sent after it began.
type readState struct {
	requiredNumber  uint64
	sentNumber      uint64
	confirmedNumber uint64
	// index covers every entry that was committed before request confirmedNumber was sent.
	index uint64
}

// requestRead returns the number that confirmedNumber must reach for a barrier that begins now.
func (m *member) requestRead() uint64 {
	number := m.reads.sentNumber + 1
	m.reads.requiredNumber = number
	if m.reads.sentNumber == m.reads.confirmedNumber {
		m.sendReadRequest()
		m.processReady()
	}
	return number
}

func (m *member) sendReadRequest() {
	if m.reads.confirmedNumber >= m.reads.requiredNumber || m.election.leader == raft.None || !m.canConfirmRead() {
		return
	}
	m.reads.sentNumber++
	m.node.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.incarnation), m.reads.sentNumber))
}

// canConfirmRead is false for a sole voter whose commit index may not cover the earlier terms, which Raft does not check.
func (m *member) canConfirmRead() bool {
	committed, _ := m.log.terms.getID(m.commitIndex)
	return m.configuration.voters != newMemberSet(m.id) || committed.term == m.log.hardState.term
}

func (m *member) observeReadStates(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != readContextBytes || binary.LittleEndian.Uint64(state.RequestCtx) != m.incarnation {
			continue
		}
		m.reads.confirmedNumber = max(m.reads.confirmedNumber, binary.LittleEndian.Uint64(state.RequestCtx[8:]))
		m.reads.index = max(m.reads.index, state.Index)
		if m.reads.sentNumber < m.reads.requiredNumber {
			m.sendReadRequest()
		}
	}
}
