package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	kindRaft             = genpinv1.ReplicationMessage_KIND_RAFT
	kindIdentityRequest  = genpinv1.ReplicationMessage_KIND_IDENTITY_REQUEST
	kindIdentityResponse = genpinv1.ReplicationMessage_KIND_IDENTITY_RESPONSE
	kindReportRequest    = genpinv1.ReplicationMessage_KIND_REPORT_REQUEST
	kindReportResponse   = genpinv1.ReplicationMessage_KIND_REPORT_RESPONSE
	kindCopyRequest      = genpinv1.ReplicationMessage_KIND_COPY_REQUEST
	kindCopyResponse     = genpinv1.ReplicationMessage_KIND_COPY_RESPONSE
)

// message is a genpinv1.ReplicationMessage with its endpoints. Members are numbered from 1, in the
// order of their names. An outgoing message may lack data that is only on disk.
type message struct {
	from, to uint64
	kind     genpinv1.ReplicationMessage_Kind
	nonce    uint64
	// report.incarnation is set in every message; the other fields depend on kind.
	report
	terms termIndex
	raft  *raftpb.Message
	// isDeferrable marks a message that may wait for the next one to the same peer.
	isDeferrable bool
}

// report is what recovery learns of a member.
type report struct {
	incarnation uint64
	term        uint64
	last        entryID
	isDamaged   bool
}

func encodeEntryID(id entryID) *genpinv1.ReplicationEntryID {
	return &genpinv1.ReplicationEntryID{Term: id.term, Index: id.index}
}

func decodeEntryID(id *genpinv1.ReplicationEntryID) entryID {
	return entryID{id.GetTerm(), id.GetIndex()}
}

func encodeTerms(terms termIndex) (encoded []*genpinv1.ReplicationEntryID) {
	for _, id := range terms {
		encoded = append(encoded, encodeEntryID(id))
	}
	return encoded
}

func decodeTerms(encoded []*genpinv1.ReplicationEntryID) (terms termIndex) {
	for _, id := range encoded {
		terms = append(terms, decodeEntryID(id))
	}
	return terms
}

// encodeMessage loads from d the entries and snapshot that m refers to, and encodes it.
func encodeMessage(m message, d logStorage) ([]byte, error) {
	wire := &genpinv1.ReplicationMessage{
		Kind: m.kind, Incarnation: m.incarnation, Nonce: m.nonce,
		Term: m.term, Damaged: m.isDamaged, TermEnds: encodeTerms(m.terms),
	}
	if m.last != (entryID{}) {
		wire.Last = encodeEntryID(m.last)
	}
	if m.raft == nil {
		return wire.MarshalVT()
	}
	wire.Raft = &genpinv1.ReplicationRaftMessage{
		Type: int32(m.raft.GetType()), Term: m.raft.GetTerm(), LogTerm: m.raft.GetLogTerm(), Index: m.raft.GetIndex(),
		Commit: m.raft.GetCommit(), Reject: m.raft.GetReject(), RejectHint: m.raft.GetRejectHint(), Context: m.raft.Context,
	}
	entries, err := d.loadEntries(m.raft.Entries)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		wire.Raft.Entries = append(wire.Raft.Entries, &genpinv1.ReplicationEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.Data})
	}
	if m.raft.Snapshot != nil {
		stored, err := d.loadSnapshot(m.raft.Snapshot.GetMetadata().GetIndex())
		if err != nil {
			return nil, err
		}
		wire.Raft.Snapshot = &genpinv1.ReplicationEntry{Term: stored.id.term, Index: stored.id.index, Data: stored.data}
	}
	return wire.MarshalVT()
}

// decodeMessage returns a message that refers to data.
func decodeMessage(data []byte, from, to uint64, voters []uint64) (message, error) {
	var wire genpinv1.ReplicationMessage
	if err := wire.UnmarshalVTUnsafe(data); err != nil {
		return message{}, err
	}
	m := message{
		from: from, to: to, kind: wire.Kind, nonce: wire.Nonce, terms: decodeTerms(wire.TermEnds),
		report: report{wire.Incarnation, wire.Term, decodeEntryID(wire.Last), wire.Damaged},
	}
	r := wire.Raft
	if r == nil {
		return m, nil
	}
	m.raft = &raftpb.Message{
		From: &from, To: &to, Type: (*raftpb.MessageType)(&r.Type), Term: &r.Term, LogTerm: &r.LogTerm, Index: &r.Index,
		Commit: &r.Commit, Reject: &r.Reject, RejectHint: &r.RejectHint, Context: r.Context,
	}
	for _, entry := range r.Entries {
		m.raft.Entries = append(m.raft.Entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: entry.Data})
	}
	if s := r.Snapshot; s != nil {
		m.raft.Snapshot = newRaftSnapshot(snapshot{entryID{s.Term, s.Index}, s.Data}, voters)
	}
	return m, nil
}
