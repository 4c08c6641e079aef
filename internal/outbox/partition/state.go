// Package partition holds the replicated state of an outbox partition and the rules by which its
// leader accepts requests. It does no I/O and reads no clock.
//
// Invariants:
//   - The leader decides before it proposes, so every entry of the log applies unconditionally, and
//     a reader of old entries needs no state.
//   - A stream's sequence numbers are contiguous across its epochs.
//   - No (stream, epoch) is used twice, also after the stream has expired.
//   - The parts of a staged transaction belong to one epoch, or to the next if that resumes it, and stay
//     in the log for as long as its commit does.
//   - An entry that changes the progress of a source is a data entry, so a cut carries that progress.
package partition

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	// Retained positions are about positionSpacing bytes apart. They span more than a leader lets
	// accumulate without a cut, so the sequencer can always split a backlog.
	positionSpacing = 256 << 10
	maxPositions    = 512
	// maxPartitionReceipts keeps a snapshot below the replication limit.
	maxPartitionReceipts = 512 * limits.RetainedReceipts
	// maxSingleCutCommitBytes is the largest staged transaction that one generation delivers.
	maxSingleCutCommitBytes = 8 << 20
)

// Position is the end of one data entry.
type Position struct {
	Offset, ByteCount uint64
	// The remaining fields are as in LogPosition. OldestSource and Sources are immutable.
	Sources      []*genpinv1.SourceProgress
	OldestSource *genpinv1.SourceProgress
	NeedsSpan    bool
	Term         uint64
}

type receipt struct{ lastSequence, offset uint64 }

// Stream is the state of one stream.
type Stream struct {
	// Record is immutable.
	Record *outboxpb.StreamRecord
	// LastOffset is the offset of the stream's newest data entry, or 0.
	LastOffset uint64
	// ActivityTime is when this member applied the stream's newest entry. It is not replicated.
	ActivityTime time.Time
	// receipts cover the sequence numbers above receiptFloor.
	receipts     []receipt
	receiptFloor uint64
	// stagedParts are those of the uncommitted transaction.
	stagedParts []*outboxpb.StagedPart
}

// FindOffset returns the offset of the entry that holds the transaction with the given sequence
// number. If that is no longer known, it returns an upper bound.
func (s *Stream) FindOffset(sequence uint64) (offset uint64, isExact bool) {
	index := sort.Search(len(s.receipts), func(i int) bool { return s.receipts[i].lastSequence >= sequence })
	if index == len(s.receipts) {
		return s.LastOffset, false
	}
	return s.receipts[index].offset, sequence > s.receiptFloor
}

// State is the replicated state of a partition. It is not safe for concurrent use.
type State struct {
	// HistoryID is 0 until the first entry.
	HistoryID uint64
	// Streams must not be modified by callers.
	Streams         map[string]*Stream
	maxExpiredEpoch uint64
	// ErasureGeneration is that of the newest round of erasure with a boundary in the log, and ErasureOffset its first.
	ErasureGeneration, ErasureOffset uint64

	supersededOpens supersededOpens
	erasures        recentErasures
	// positions is ascending, and its last element is the newest data entry.
	positions []Position
	// sources are the elements of Streams that follow a source.
	sources map[string]*Stream
	// stagedCommits are ascending by commit offset.
	stagedCommits []*outboxpb.StagedCommit
	// releasedOffset is the argument of the last ReleaseEntries. It is not replicated.
	releasedOffset uint64
	// removalOffset is an upper bound on the offset of the newest data entry that removed a stream. It is not replicated.
	removalOffset uint64
}

// NewState returns the state of an empty log.
func NewState() *State {
	return &State{Streams: map[string]*Stream{}, sources: map[string]*Stream{}, positions: []Position{{}}}
}

// GetEnd returns the position of the newest data entry.
func (s *State) GetEnd() Position { return s.positions[len(s.positions)-1] }

// GetLastOffset returns the offset that a cut must cover before the state or the absence of a stream is reported.
func (s *State) GetLastOffset(name string) uint64 {
	if stream := s.Streams[name]; stream != nil {
		return stream.LastOffset
	}
	return s.removalOffset
}

// ListPositionsAfter returns the positions above offset at which a cut may end, including GetEnd.
func (s *State) ListPositionsAfter(offset uint64) []Position {
	return slices.Clone(s.positions[sort.Search(len(s.positions), func(i int) bool { return s.positions[i].Offset > offset }):])
}

// Apply applies the entry at offset. It retains header.Stream.
func (s *State) Apply(offset uint64, header *outboxpb.EntryHeader, now time.Time) {
	s.HistoryID = header.HistoryId
	s.erasures.applyEntry(offset, header)
	hasSourceChanged := header.Stream.GetSourceMarker() != 0
	for _, name := range header.ExpiredStreams {
		if stream := s.Streams[name]; stream != nil {
			s.maxExpiredEpoch = max(s.maxExpiredEpoch, stream.Record.Epoch)
			hasSourceChanged = hasSourceChanged || stream.Record.SourceMarker != 0
			s.supersededOpens.recordReplacement(stream.Record, nil)
			delete(s.Streams, name)
			delete(s.sources, name)
		}
	}
	if header.Stream != nil {
		s.applyRecord(offset, header, now)
	}
	if header.ErasureGeneration > s.ErasureGeneration {
		s.ErasureGeneration = header.ErasureGeneration
		s.ErasureOffset = offset
	}
	if header.Restored != nil {
		s.applyRestoredStreams(offset, header.Restored, now)
		hasSourceChanged = true
	}
	if len(header.CommittedParts) > 0 {
		s.stagedCommits = append(s.stagedCommits, &outboxpb.StagedCommit{FirstPartOffset: header.CommittedParts[0].Offset, CommitOffset: offset})
	}
	if header.ByteCount == 0 {
		return
	}
	if len(header.ExpiredStreams) > 0 {
		s.removalOffset = offset
	}
	previous := s.GetEnd()
	position := Position{Offset: offset, ByteCount: header.ByteCount, OldestSource: previous.OldestSource, Sources: previous.Sources}
	position.NeedsSpan = len(header.CommittedParts) > 0 && header.ByteCount-previous.ByteCount > maxSingleCutCommitBytes
	if hasSourceChanged {
		s.setSources(&position)
	}
	s.addPosition(position)
}

func (s *State) applyRestoredStreams(offset uint64, restored *outboxpb.RestoredStreams, now time.Time) {
	s.maxExpiredEpoch = restored.Epoch
	for _, record := range restored.Streams {
		stream := &Stream{Record: record, LastOffset: offset, ActivityTime: now, receiptFloor: record.NextSequence - 1}
		s.Streams[record.Name] = stream
		if record.SourceMarker != 0 {
			s.sources[record.Name] = stream
		}
	}
}

// FindStagedParts returns the parts of the transaction that record is staging, and false if some are not applied yet.
// Callers must not modify the result.
func (s *State) FindStagedParts(record *outboxpb.StreamRecord) ([]*outboxpb.StagedPart, bool) {
	stream := s.Streams[record.Name]
	if stream == nil || stream.Record.Epoch != record.Epoch || stream.Record.NextSequence != record.NextSequence {
		return nil, false
	}
	return stream.stagedParts, uint64(len(stream.stagedParts)) == record.StagedPartCount
}

// ReleaseEntries notes that no subscriber needs the entries up to deliveredOffset, and returns the offset up to which the
// log may be trimmed. That is lower if a staged transaction that begins there is uncommitted or commits later.
func (s *State) ReleaseEntries(deliveredOffset uint64) uint64 {
	s.stagedCommits = slices.DeleteFunc(s.stagedCommits, func(commit *outboxpb.StagedCommit) bool { return commit.CommitOffset <= deliveredOffset })
	s.releasedOffset = deliveredOffset
	// An entry that is not applied yet may be a part.
	trimOffset := min(deliveredOffset, s.GetEnd().Offset)
	for _, commit := range s.stagedCommits {
		trimOffset = min(trimOffset, commit.FirstPartOffset-1)
	}
	for _, stream := range s.Streams {
		if len(stream.stagedParts) > 0 {
			trimOffset = min(trimOffset, stream.stagedParts[0].Offset-1)
		}
	}
	return trimOffset
}

func (s *State) applyRecord(offset uint64, header *outboxpb.EntryHeader, now time.Time) {
	record := header.Stream
	stream := s.Streams[record.Name]
	// The chunks of each backfill are numbered from 1.
	if stream == nil || record.Phase != 0 && record.Epoch != stream.Record.Epoch {
		stream = &Stream{}
		s.Streams[record.Name] = stream
	}
	if header.ByteCount != 0 {
		stream.LastOffset = offset
	}
	if record.SourceMarker != 0 {
		s.sources[record.Name] = stream
	}
	if header.IsPart {
		stream.stagedParts = append(stream.stagedParts, &outboxpb.StagedPart{Offset: offset, Size: header.ByteCount - s.GetEnd().ByteCount})
	} else if record.StagedPartCount == 0 {
		stream.stagedParts = nil
	}
	if record.NextSequence > max(stream.Record.GetNextSequence(), 1) {
		stream.receipts = append(stream.receipts, receipt{record.NextSequence - 1, offset})
		if excess := len(stream.receipts) - s.getReceiptLimit(); excess > 0 {
			stream.dropReceipts(excess)
		}
	}
	s.supersededOpens.recordReplacement(stream.Record, record)
	isNew := stream.Record == nil
	stream.Record, stream.ActivityTime = record, now
	if limit := s.getReceiptLimit(); isNew && limit < limits.RetainedReceipts {
		for _, other := range s.Streams {
			if excess := len(other.receipts) - limit; excess > 0 {
				other.dropReceipts(excess)
			}
		}
	}
}

func (s *State) getReceiptLimit() int {
	return min(limits.RetainedReceipts, maxPartitionReceipts/len(s.Streams))
}

func (s *Stream) dropReceipts(count int) {
	s.receiptFloor, s.receipts = s.receipts[count-1].lastSequence, s.receipts[count:]
}

func (s *State) addPosition(position Position) {
	count := len(s.positions)
	if count > 1 && position.ByteCount-s.positions[count-2].ByteCount <= positionSpacing {
		s.positions[count-1] = position
		return
	}
	s.positions = append(s.positions[max(0, count+1-maxPositions):], position)
}

// Encode converts p to its protobuf form.
func (p Position) Encode() *outboxpb.LogPosition {
	return &outboxpb.LogPosition{
		Offset: p.Offset, ByteCount: p.ByteCount, NeedsSpan: p.NeedsSpan, Term: p.Term,
		OldestSource: p.OldestSource, Sources: p.Sources,
	}
}

// DecodePosition is the inverse of Position.Encode.
func DecodePosition(message *outboxpb.LogPosition) Position {
	return Position{
		Offset: message.Offset, ByteCount: message.ByteCount, NeedsSpan: message.NeedsSpan, Term: message.Term,
		OldestSource: message.OldestSource, Sources: message.Sources,
	}
}

// EncodePositions converts positions to their protobuf form.
func EncodePositions(positions []Position) []*outboxpb.LogPosition {
	messages := make([]*outboxpb.LogPosition, len(positions))
	for i, position := range positions {
		messages[i] = position.Encode()
	}
	return messages
}

// DecodePositions is the inverse of EncodePositions.
func DecodePositions(messages []*outboxpb.LogPosition) []Position {
	positions := make([]Position, len(messages))
	for i, message := range messages {
		positions[i] = DecodePosition(message)
	}
	return positions
}

// EncodeSnapshot returns the same bytes on every member that has applied and released the same entries.
func (s *State) EncodeSnapshot() ([]byte, error) {
	snapshot := outboxpb.PartitionSnapshot{
		HistoryId: s.HistoryID, MaxExpiredEpoch: s.maxExpiredEpoch, Positions: EncodePositions(s.positions), StagedCommits: s.stagedCommits,
		SupersededOpens: s.supersededOpens, ErasureGeneration: s.ErasureGeneration, ErasureOffset: s.ErasureOffset,
		RecentErasures: s.erasures.records, ForgottenErasureGeneration: s.erasures.forgottenGeneration,
	}
	// A list for each position could exceed the size limit of a snapshot. DecodeSnapshot derives the last one.
	for _, position := range snapshot.Positions {
		position.Sources = nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.Streams)) {
		stream := s.Streams[name]
		deltas := make([]uint64, 0, 2*len(stream.receipts))
		var previous receipt
		for _, current := range stream.receipts {
			deltas = append(deltas, current.lastSequence-previous.lastSequence, current.offset-previous.offset)
			previous = current
		}
		snapshot.Streams = append(snapshot.Streams, &outboxpb.StreamSnapshot{
			Record: stream.Record, LastOffset: stream.LastOffset, ReceiptFloor: stream.receiptFloor, ReceiptDeltas: deltas, StagedParts: stream.stagedParts,
		})
	}
	return snapshot.MarshalVT()
}

// DecodeSnapshot is the inverse of EncodeSnapshot. Every stream counts as active at now.
func DecodeSnapshot(data []byte, now time.Time) (*State, error) {
	var snapshot outboxpb.PartitionSnapshot
	if err := snapshot.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode partition snapshot: %w", err)
	}
	state := NewState()
	state.HistoryID, state.maxExpiredEpoch = snapshot.HistoryId, snapshot.MaxExpiredEpoch
	state.stagedCommits = snapshot.StagedCommits
	state.ErasureGeneration = snapshot.ErasureGeneration
	state.ErasureOffset = snapshot.ErasureOffset
	state.supersededOpens = snapshot.SupersededOpens
	state.erasures = recentErasures{snapshot.RecentErasures, snapshot.ForgottenErasureGeneration}
	if len(snapshot.Positions) > 0 {
		state.positions = DecodePositions(snapshot.Positions)
	}
	state.removalOffset = state.GetEnd().Offset
	for i, saved := range snapshot.Streams {
		if saved.Record == nil || len(saved.ReceiptDeltas)%2 != 0 {
			return nil, fmt.Errorf("stream %d of the partition snapshot is incomplete", i)
		}
		stream := &Stream{Record: saved.Record, LastOffset: saved.LastOffset, ActivityTime: now, receiptFloor: saved.ReceiptFloor, stagedParts: saved.StagedParts}
		var current receipt
		for pair := range slices.Chunk(saved.ReceiptDeltas, 2) {
			current = receipt{current.lastSequence + pair[0], current.offset + pair[1]}
			stream.receipts = append(stream.receipts, current)
		}
		state.Streams[saved.Record.Name] = stream
		if saved.Record.SourceMarker != 0 {
			state.sources[saved.Record.Name] = stream
		}
	}
	state.setSources(&state.positions[len(state.positions)-1])
	return state, nil
}
