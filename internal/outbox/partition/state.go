// Package partition holds the replicated state of an outbox partition and the rules by which its
// leader accepts requests. It does no I/O and reads no clock.
//
// Invariants:
//   - The leader decides before it proposes, so every entry of the log applies unconditionally, and
//     a reader of old entries needs no state.
//   - A stream's sequence numbers are contiguous across its epochs.
//   - No (stream, epoch) is used twice, also after the stream has expired.
package partition

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// Retained positions are about positionSpacing bytes apart. They span more than a leader lets
	// accumulate without a cut, so the sequencer can always split a backlog.
	positionSpacing = 256 << 10
	maxPositions    = 512
	// maxPartitionReceipts keeps a snapshot below the replication limit.
	maxPartitionReceipts = 512 * limits.RetainedReceipts
)

// Position is the end of one data entry.
type Position struct{ Offset, ByteCount uint64 }

type receipt struct{ lastSequence, offset uint64 }

// Stream is the state of one stream.
type Stream struct {
	// Record is immutable.
	Record *genpinv1.StreamRecord
	// LastOffset is the offset of the stream's newest data entry, or 0.
	LastOffset uint64
	// ActivityTime is when this member applied the stream's newest entry. It is not replicated.
	ActivityTime time.Time
	// receipts cover the sequence numbers above receiptFloor.
	receipts     []receipt
	receiptFloor uint64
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
	// positions is ascending, and its last element is the newest data entry.
	positions []Position
}

// NewState returns the state of an empty log.
func NewState() *State {
	return &State{Streams: map[string]*Stream{}, positions: []Position{{}}}
}

// GetEnd returns the position of the newest data entry.
func (s *State) GetEnd() Position { return s.positions[len(s.positions)-1] }

// ListPositionsAfter returns the positions above offset at which a cut may end, including GetEnd.
func (s *State) ListPositionsAfter(offset uint64) []Position {
	return slices.Clone(s.positions[sort.Search(len(s.positions), func(i int) bool { return s.positions[i].Offset > offset }):])
}

// Apply applies the entry at offset. It retains header.Stream.
func (s *State) Apply(offset uint64, header *genpinv1.EntryHeader, now time.Time) {
	s.HistoryID = header.HistoryId
	for _, name := range header.ExpiredStreams {
		if stream := s.Streams[name]; stream != nil {
			s.maxExpiredEpoch = max(s.maxExpiredEpoch, stream.Record.Epoch)
			delete(s.Streams, name)
		}
	}
	if header.ByteCount != 0 {
		s.addPosition(Position{offset, header.ByteCount})
	}
	record := header.Stream
	if record == nil {
		return
	}
	stream := s.Streams[record.Name]
	// The chunks of each backfill are numbered from 1.
	if stream == nil || record.Phase != 0 && record.Epoch != stream.Record.Epoch {
		stream = &Stream{}
		s.Streams[record.Name] = stream
	}
	if header.ByteCount != 0 {
		stream.LastOffset = offset
	}
	if record.NextSequence > max(stream.Record.GetNextSequence(), 1) {
		stream.receipts = append(stream.receipts, receipt{record.NextSequence - 1, offset})
		if excess := len(stream.receipts) - s.getReceiptLimit(); excess > 0 {
			stream.dropReceipts(excess)
		}
	}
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

// EncodePositions converts positions to their protobuf form.
func EncodePositions(positions []Position) []*genpinv1.LogPosition {
	messages := make([]*genpinv1.LogPosition, len(positions))
	for i, position := range positions {
		messages[i] = &genpinv1.LogPosition{Offset: position.Offset, ByteCount: position.ByteCount}
	}
	return messages
}

// DecodePositions is the inverse of EncodePositions.
func DecodePositions(messages []*genpinv1.LogPosition) []Position {
	positions := make([]Position, len(messages))
	for i, message := range messages {
		positions[i] = Position{message.Offset, message.ByteCount}
	}
	return positions
}

// EncodeSnapshot returns the same bytes on every member that has applied the same entries.
func (s *State) EncodeSnapshot() ([]byte, error) {
	snapshot := genpinv1.PartitionSnapshot{HistoryId: s.HistoryID, MaxExpiredEpoch: s.maxExpiredEpoch, Positions: EncodePositions(s.positions)}
	for _, name := range slices.Sorted(maps.Keys(s.Streams)) {
		stream := s.Streams[name]
		deltas := make([]uint64, 0, 2*len(stream.receipts))
		var previous receipt
		for _, current := range stream.receipts {
			deltas = append(deltas, current.lastSequence-previous.lastSequence, current.offset-previous.offset)
			previous = current
		}
		snapshot.Streams = append(snapshot.Streams, &genpinv1.StreamSnapshot{
			Record: stream.Record, LastOffset: stream.LastOffset, ReceiptFloor: stream.receiptFloor, ReceiptDeltas: deltas,
		})
	}
	return snapshot.MarshalVT()
}

// DecodeSnapshot is the inverse of EncodeSnapshot. Every stream counts as active at now.
func DecodeSnapshot(data []byte, now time.Time) (*State, error) {
	var snapshot genpinv1.PartitionSnapshot
	if err := snapshot.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode partition snapshot: %w", err)
	}
	state := NewState()
	state.HistoryID, state.maxExpiredEpoch = snapshot.HistoryId, snapshot.MaxExpiredEpoch
	if len(snapshot.Positions) > 0 {
		state.positions = DecodePositions(snapshot.Positions)
	}
	for i, saved := range snapshot.Streams {
		if saved.Record == nil || len(saved.ReceiptDeltas)%2 != 0 {
			return nil, fmt.Errorf("stream %d of the partition snapshot is incomplete", i)
		}
		stream := &Stream{Record: saved.Record, LastOffset: saved.LastOffset, ActivityTime: now, receiptFloor: saved.ReceiptFloor}
		var current receipt
		for pair := range slices.Chunk(saved.ReceiptDeltas, 2) {
			current = receipt{current.lastSequence + pair[0], current.offset + pair[1]}
			stream.receipts = append(stream.receipts, current)
		}
		state.Streams[saved.Record.Name] = stream
	}
	return state, nil
}
