package partition

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// maxExpiredPerEntry bounds the size of an expiry entry.
const maxExpiredPerEntry = 1024

// Leader is the state that a partition will have once the entries that its leader proposed in the
// current term are applied. Raft commits those entries in order or not at all, so a decision that
// depends on one of them is final once that entry has committed. Plan methods change nothing.
type Leader struct {
	historyID       uint64
	byteCount       uint64
	maxExpiredEpoch uint64
	streams         map[string]leaderStream
}

type leaderStream struct {
	record       *genpinv1.StreamRecord
	activityTime time.Time
}

// NewLeader starts a term from state, which must include every entry of earlier terms.
func NewLeader(state *State, historyID uint64) *Leader {
	leader := &Leader{
		historyID: historyID, byteCount: state.GetEnd().ByteCount, maxExpiredEpoch: state.maxExpiredEpoch,
		streams: make(map[string]leaderStream, len(state.Streams)),
	}
	for name, stream := range state.Streams {
		leader.streams[name] = leaderStream{stream.Record, stream.ActivityTime}
	}
	return leader
}

// GetByteCount returns the size of all data entries, including the proposed ones.
func (l *Leader) GetByteCount() uint64 { return l.byteCount }

// NewHeader returns the header of an entry that sets record, which may be nil. dataSize is 0 for
// an entry that needs no cut.
func (l *Leader) NewHeader(record *genpinv1.StreamRecord, dataSize uint64) *genpinv1.EntryHeader {
	header := &genpinv1.EntryHeader{HistoryId: l.historyID, Stream: record}
	if dataSize > 0 {
		header.ByteCount = l.byteCount + dataSize
	}
	return header
}

// RecordProposal accounts for an entry that was appended to the leader's log.
func (l *Leader) RecordProposal(header *genpinv1.EntryHeader, now time.Time) {
	l.byteCount = max(l.byteCount, header.ByteCount)
	for _, name := range header.ExpiredStreams {
		l.maxExpiredEpoch = max(l.maxExpiredEpoch, l.streams[name].record.GetEpoch())
		delete(l.streams, name)
	}
	if header.Stream != nil {
		l.streams[header.Stream.Name] = leaderStream{header.Stream, now}
	}
}

// NewStreamNotFound returns the error for a stream that was never opened or has expired.
func NewStreamNotFound(name string) error {
	return apierror.New(apierror.StreamNotFound, "stream %q was never opened or has expired", name).
		With(apierror.KeyField, "stream").With(apierror.KeyValue, name)
}

// PlanOpen returns the record of the stream's next epoch, or the current record if requestID started its epoch.
func (l *Leader) PlanOpen(name string, requestID uint64) (*genpinv1.StreamRecord, error) {
	if current := l.streams[name].record; current != nil {
		if requestID != 0 && requestID == current.OpenRequestId {
			return current, nil
		}
		return &genpinv1.StreamRecord{
			Name: name, Epoch: current.Epoch + 1, NextSequence: current.NextSequence, Checkpoint: current.Checkpoint, OpenRequestId: requestID,
		}, nil
	}
	if len(l.streams) >= limits.MaxStreamsPerPartition {
		return nil, apierror.NewLimitExceeded("stream", len(l.streams)+1, limits.MaxStreamsPerPartition, "streams in its partition")
	}
	return &genpinv1.StreamRecord{Name: name, Epoch: l.maxExpiredEpoch + 1, NextSequence: 1, OpenRequestId: requestID}, nil
}

// PlanAppend returns the stream's record after request, and the number of leading transactions
// that it already has. The record is nil if the whole request is a duplicate.
func (l *Leader) PlanAppend(request *genpinv1.AppendRequest) (record *genpinv1.StreamRecord, duplicateCount int, err error) {
	current := l.streams[request.Stream].record
	switch {
	case current == nil:
		return nil, 0, NewStreamNotFound(request.Stream)
	case request.Epoch < current.Epoch:
		return nil, 0, apierror.New(apierror.StreamFenced, "epoch is %d, but stream %q was opened again and has epoch %d",
			request.Epoch, request.Stream, current.Epoch)
	case request.Epoch > current.Epoch:
		return nil, 0, apierror.NewInvalidField("epoch", request.Epoch, "stream %q has epoch %d", request.Stream, current.Epoch)
	case request.FirstSequence > current.NextSequence:
		return nil, 0, apierror.New(apierror.SequenceGap, "first_sequence is %d, but stream %q continues at %d",
			request.FirstSequence, request.Stream, current.NextSequence)
	}
	overlap, count := current.NextSequence-request.FirstSequence, uint64(len(request.Transactions))
	// Consecutive requests without transactions have the same first_sequence, so only checkpoint_sequence orders them.
	if overlap > 0 && overlap >= count || count == 0 && request.CheckpointSequence <= current.CheckpointSequence {
		return nil, int(count), nil
	}
	record = &genpinv1.StreamRecord{
		Name: current.Name, Epoch: current.Epoch, NextSequence: request.FirstSequence + count, Checkpoint: current.Checkpoint,
		OpenRequestId: current.OpenRequestId, CheckpointSequence: current.CheckpointSequence,
	}
	if count == 0 {
		record.CheckpointSequence = request.CheckpointSequence
	}
	if len(request.SourceCheckpoint) > 0 {
		record.Checkpoint = request.SourceCheckpoint
	}
	return record, int(overlap), nil
}

// PlanExpiry returns streams that have had no entry since idleSince.
func (l *Leader) PlanExpiry(idleSince time.Time) []string {
	var names []string
	for name, stream := range l.streams {
		if !stream.activityTime.After(idleSince) && len(names) < maxExpiredPerEntry {
			names = append(names, name)
		}
	}
	return names
}
