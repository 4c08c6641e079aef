package replication

import (
	"encoding/binary"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
)

const (
	kindRaft             = replicationpb.ReplicationMessage_KIND_RAFT
	kindIdentityRequest  = replicationpb.ReplicationMessage_KIND_IDENTITY_REQUEST
	kindIdentityResponse = replicationpb.ReplicationMessage_KIND_IDENTITY_RESPONSE
	kindReportRequest    = replicationpb.ReplicationMessage_KIND_REPORT_REQUEST
	kindReportResponse   = replicationpb.ReplicationMessage_KIND_REPORT_RESPONSE
	kindCopyRequest      = replicationpb.ReplicationMessage_KIND_COPY_REQUEST
	kindCopyResponse     = replicationpb.ReplicationMessage_KIND_COPY_RESPONSE
	kindPollRequest      = replicationpb.ReplicationMessage_KIND_POLL_REQUEST
	kindPollResponse     = replicationpb.ReplicationMessage_KIND_POLL_RESPONSE
)

const (
	sizePrefixBytes = 4
	// sharedPayloadBytes is the size from which a separate fragment is cheaper than a copy.
	sharedPayloadBytes = 8 << 10
)

// message is a replicationpb.ReplicationMessage with its endpoints. from and to are
// member ids. An outgoing message may lack data that is only on disk.
type message struct {
	from, to uint64
	kind     replicationpb.ReplicationMessage_Kind
	nonce    uint64
	// report.incarnation is set in every message; the other fields depend on kind.
	report
	raft *raftpb.Message
	// isDeferrable marks a message that may wait for the next one to the same peer.
	isDeferrable bool
	// isOverdue marks a heartbeat to a peer that has answered neither of the last two.
	isOverdue bool
	// fitness is the sender's.
	fitness leadership.Fitness
	// stalledTicks is the sender's getStalledTicks.
	stalledTicks uint64
}

// report is what recovery learns of a member.
type report struct {
	incarnation uint64
	term        uint64
	last        entryID
	// terms and committed are the log's terms and commit point.
	terms     termIndex
	committed entryID
	// isEmpty is true until a recovery has been completed on the member's disk.
	isEmpty     bool
	isDamaged   bool
	isServing   bool
	isLeader    bool
	viewVersion uint64
	// configuration is the log's latest. With a snapshot, or a chunk that begins the log, it is the one in effect there.
	configuration            *configuration
	isConfigurationCommitted bool
}

func encodeEntryID(id entryID) *replicationpb.ReplicationEntryID {
	return &replicationpb.ReplicationEntryID{Term: id.term, Index: id.index}
}

func decodeEntryID(id *replicationpb.ReplicationEntryID) entryID {
	return entryID{id.GetTerm(), id.GetIndex()}
}

func encodeTerms(terms termIndex) (encoded []*replicationpb.ReplicationEntryID) {
	for _, id := range terms {
		encoded = append(encoded, encodeEntryID(id))
	}
	return encoded
}

func decodeTerms(encoded []*replicationpb.ReplicationEntryID) (terms termIndex) {
	for _, id := range encoded {
		terms = append(terms, decodeEntryID(id))
	}
	return terms
}

// needsDisk is true if encodeMessage will read from the disk.
func (m message) needsDisk() bool {
	entries := m.raft.GetEntries()
	return m.raft.GetSnapshot() != nil || len(entries) > 0 && entries[0].GetType() == placeholderType
}

// encodeMessage loads from d the entries and snapshot that m refers to. The encoding is the
// concatenation of the returned parts, of which the large ones share memory with the entries.
func encodeMessage(m message, d *disk) ([][]byte, error) {
	wire := &replicationpb.ReplicationMessage{
		Kind: m.kind, Incarnation: m.incarnation, Nonce: m.nonce,
		Term: m.term, Damaged: m.isDamaged, TermEnds: encodeTerms(m.terms),
		Serving: m.isServing, Empty: m.isEmpty, Leader: m.isLeader, ViewVersion: m.viewVersion,
		Configuration: m.configuration.encode(), ConfigurationCommitted: m.isConfigurationCommitted, StalledTicks: m.stalledTicks,
	}
	encodeFitness(m.fitness, wire)
	if m.committed != (entryID{}) {
		wire.Committed = encodeEntryID(m.committed)
	}
	if m.last != (entryID{}) {
		wire.Last = encodeEntryID(m.last)
	}
	if m.raft == nil {
		return joinMessageParts(wire, nil)
	}
	wire.Raft = &replicationpb.ReplicationRaftMessage{
		Type: int32(m.raft.GetType()), Term: m.raft.GetTerm(), LogTerm: m.raft.GetLogTerm(), Index: m.raft.GetIndex(),
		Commit: m.raft.GetCommit(), Reject: m.raft.GetReject(), RejectHint: m.raft.GetRejectHint(), Context: m.raft.Context,
	}
	var payloads [][]byte
	encodeEntry := func(id entryID, data []byte) *replicationpb.ReplicationEntry {
		payloads = append(payloads, data)
		return &replicationpb.ReplicationEntry{Term: id.term, Index: id.index, DataBytes: uint64(len(data))}
	}
	entries, err := d.loadEntries(m.raft.Entries)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		encoded := encodeEntry(getEntryID(entry), entry.Data)
		encoded.IsConfiguration = entry.GetType() == configurationType
		wire.Raft.Entries = append(wire.Raft.Entries, encoded)
	}
	if m.raft.Snapshot != nil {
		stored, err := d.loadSnapshot(m.raft.Snapshot.GetMetadata().GetIndex())
		if err != nil {
			return nil, err
		}
		wire.Raft.Snapshot = encodeEntry(stored.id, stored.data)
	}
	return joinMessageParts(wire, payloads)
}

func joinMessageParts(wire *replicationpb.ReplicationMessage, payloads [][]byte) ([][]byte, error) {
	headerBytes := sizePrefixBytes + wire.SizeVT()
	copiedBytes := 0
	for _, payload := range payloads {
		if len(payload) < sharedPayloadBytes {
			copiedBytes += len(payload)
		}
	}
	buffer := make([]byte, headerBytes, headerBytes+copiedBytes)
	binary.LittleEndian.PutUint32(buffer, uint32(headerBytes-sizePrefixBytes))
	if _, err := wire.MarshalToSizedBufferVT(buffer[sizePrefixBytes:]); err != nil {
		return nil, err
	}
	var parts [][]byte
	for _, payload := range payloads {
		if len(payload) < sharedPayloadBytes {
			buffer = append(buffer, payload...)
			continue
		}
		if len(buffer) > 0 {
			parts = append(parts, buffer)
			buffer = buffer[len(buffer):]
		}
		parts = append(parts, payload)
	}
	if len(buffer) > 0 {
		parts = append(parts, buffer)
	}
	return parts, nil
}

// decodeMessage returns a message that refers to data. Unless that has a configuration, the message has founding.
func decodeMessage(data []byte, from, to uint64, founding *configuration) (m message, err error) {
	takeBytes := func(count uint64) (taken []byte) {
		if count > uint64(len(data)) {
			err = io.ErrUnexpectedEOF
			return nil
		}
		taken, data = data[:count:count], data[count:]
		return taken
	}
	prefix := takeBytes(sizePrefixBytes)
	if err != nil {
		return m, err
	}
	var wire replicationpb.ReplicationMessage
	if err := wire.UnmarshalVTUnsafe(takeBytes(uint64(binary.LittleEndian.Uint32(prefix)))); err != nil {
		return m, err
	}
	m = message{
		from: from, to: to, kind: wire.Kind, nonce: wire.Nonce,
		fitness: decodeFitness(&wire), stalledTicks: wire.StalledTicks,
		report: report{
			incarnation: wire.Incarnation, term: wire.Term, last: decodeEntryID(wire.Last), isDamaged: wire.Damaged,
			isServing: wire.Serving, isLeader: wire.Leader, viewVersion: wire.ViewVersion,
			configuration: founding, isConfigurationCommitted: wire.ConfigurationCommitted,
			terms: decodeTerms(wire.TermEnds), committed: decodeEntryID(wire.Committed), isEmpty: wire.Empty,
		},
	}
	if wire.Configuration != nil {
		decoded, err := decodeConfiguration(wire.Configuration)
		if err != nil {
			return m, err
		}
		m.configuration = &decoded
	}
	r := wire.Raft
	if r == nil {
		return m, err
	}
	m.raft = &raftpb.Message{
		From: &from, To: &to, Type: (*raftpb.MessageType)(&r.Type), Term: &r.Term, LogTerm: &r.LogTerm, Index: &r.Index,
		Commit: &r.Commit, Reject: &r.Reject, RejectHint: &r.RejectHint, Context: r.Context,
	}
	for _, entry := range r.Entries {
		decoded := &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: takeBytes(entry.DataBytes)}
		if entry.IsConfiguration {
			decoded.Type = configurationType.Enum()
			if _, err := unmarshalConfiguration(decoded.Data); err != nil {
				return m, err
			}
		}
		m.raft.Entries = append(m.raft.Entries, decoded)
	}
	if s := r.Snapshot; s != nil {
		m.raft.Snapshot = newRaftSnapshot(snapshot{entryID{s.Term, s.Index}, takeBytes(s.DataBytes)}, newConfState(m.configuration.voters, to))
	}
	return m, err
}
