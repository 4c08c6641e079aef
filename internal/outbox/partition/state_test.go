package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// testLog commits every proposal at once.
type testLog struct {
	state  *State
	leader *Leader
	offset uint64
	now    time.Time
}

func newTestLog() *testLog {
	state := NewState()
	return &testLog{state: state, leader: NewLeader(state, 1)}
}

func (l *testLog) commitEntry(header *genpinv1.EntryHeader) {
	l.offset, l.now = l.offset+1, l.now.Add(time.Second)
	l.leader.RecordProposal(header, l.now)
	l.state.Apply(l.offset, header, l.now)
}

func (l *testLog) openStream(t require.TestingT, name string) *genpinv1.StreamRecord {
	record, err := l.leader.PlanOpen(name, 0)
	require.NoError(t, err)
	l.commitEntry(l.leader.NewHeader(record, 0))
	return record
}

// failOver replaces the state with its snapshot, and the leader with a new one.
func (l *testLog) failOver(t require.TestingT) {
	snapshot, err := l.state.EncodeSnapshot()
	require.NoError(t, err)
	l.state, err = DecodeSnapshot(snapshot, l.now)
	require.NoError(t, err)
	l.leader = NewLeader(l.state, 1)
}

func newRequest(name string, epoch, firstSequence uint64, count int) *genpinv1.AppendRequest {
	return &genpinv1.AppendRequest{Stream: name, Epoch: epoch, FirstSequence: firstSequence, Transactions: make([]*genpinv1.Transaction, count), CheckpointSequence: 1}
}

func TestStreamMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := newTestLog()
		var offsets []uint64 // of each transaction
		var epoch uint64
		exists := false
		t.Repeat(map[string]func(*rapid.T){
			"open": func(t *rapid.T) {
				record := log.openStream(t, "s")
				require.Greater(t, record.Epoch, epoch)
				require.EqualValues(t, len(offsets)+1, record.NextSequence)
				epoch, exists = record.Epoch, true
			},
			"expire": func(t *rapid.T) {
				require.Empty(t, log.leader.PlanExpiry(time.Time{}.Add(-time.Second)))
				header := log.leader.NewHeader(nil, 0)
				header.ExpiredStreams = log.leader.PlanExpiry(log.now)
				log.commitEntry(header)
				offsets, exists = nil, false
			},
			"fail over": func(t *rapid.T) { log.failOver(t) },
			"append": func(t *rapid.T) {
				first, count := rapid.IntRange(1, len(offsets)+2).Draw(t, "first"), rapid.IntRange(0, 4).Draw(t, "count")
				requestEpoch := rapid.Uint64Range(max(epoch, 1)-1, epoch).Draw(t, "epoch")
				record, duplicateCount, err := log.leader.PlanAppend(newRequest("s", requestEpoch, uint64(first), count))
				switch {
				case !exists:
					require.Equal(t, apierror.StreamNotFound, apierror.GetReason(err))
				case requestEpoch < epoch:
					require.Equal(t, apierror.StreamFenced, apierror.GetReason(err))
				case first > len(offsets)+1:
					require.Equal(t, apierror.SequenceGap, apierror.GetReason(err))
				default:
					require.NoError(t, err)
					require.Equal(t, min(count, len(offsets)+1-first), duplicateCount)
					if record != nil {
						log.commitEntry(log.leader.NewHeader(record, 100))
					}
					for len(offsets) < first+count-1 {
						offsets = append(offsets, log.offset)
					}
				}
			},
			"": func(t *rapid.T) {
				require.Equal(t, log.leader.GetByteCount(), log.state.GetEnd().ByteCount)
				for i, expected := range offsets {
					offset, isExact := log.state.Streams["s"].FindOffset(uint64(i + 1))
					require.True(t, isExact)
					require.Equal(t, expected, offset)
				}
			},
		})
	})
}

func TestDelayedAttemptOfOpenDoesNotFenceItsProducer(t *testing.T) {
	log := newTestLog()
	commitRecord := func(record *genpinv1.StreamRecord, err error) *genpinv1.StreamRecord {
		require.NoError(t, err)
		log.commitEntry(log.leader.NewHeader(record, 0))
		return record
	}
	epoch := commitRecord(log.leader.PlanOpen("s", 7)).Epoch
	for sequence := uint64(1); sequence <= 2; sequence++ {
		record, _, err := log.leader.PlanAppend(newRequest("s", epoch, sequence, 1))
		commitRecord(record, err)
		log.failOver(t)
		require.Equal(t, epoch, commitRecord(log.leader.PlanOpen("s", 7)).Epoch)
	}
	require.Equal(t, epoch+1, commitRecord(log.leader.PlanOpen("s", 8)).Epoch)
}

func TestOldReceiptsBecomeUpperBounds(t *testing.T) {
	log := newTestLog()
	log.openStream(t, "s")
	const requestCount = limits.RetainedReceipts + 10
	for sequence := uint64(1); sequence <= requestCount; sequence++ {
		record, _, err := log.leader.PlanAppend(newRequest("s", 1, sequence, 1))
		require.NoError(t, err)
		log.commitEntry(log.leader.NewHeader(record, 100))
	}
	requireOldestReceipt := func(oldest uint64) {
		log.failOver(t)
		for sequence, isExpectedExact := range map[uint64]bool{1: false, oldest - 1: false, oldest: true} {
			offset, isExact := log.state.Streams["s"].FindOffset(sequence)
			require.Equal(t, []any{oldest + 1, isExpectedExact}, []any{offset, isExact}, "sequence %d", sequence)
		}
	}
	requireOldestReceipt(11)
	for i := 1; i < 1024; i++ {
		log.openStream(t, fmt.Sprint(i))
	}
	requireOldestReceipt(11 + limits.RetainedReceipts/2)
}

func TestStreamCountIsLimited(t *testing.T) {
	leader := NewLeader(NewState(), 1)
	for i := range limits.MaxStreamsPerPartition {
		record, err := leader.PlanOpen(fmt.Sprint(i), 0)
		require.NoError(t, err)
		leader.RecordProposal(leader.NewHeader(record, 0), time.Time{})
	}
	_, err := leader.PlanOpen("new", 0)
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(err))
	_, err = leader.PlanOpen("0", 0)
	require.NoError(t, err)
}

func TestPositionsAreBoundedAndEndAtTheNewestEntry(t *testing.T) {
	log := newTestLog()
	const entryBytes = 50_000
	for range 10_000 {
		log.commitEntry(log.leader.NewHeader(nil, entryBytes))
	}
	positions := log.state.ListPositionsAfter(0)
	require.Len(t, positions, maxPositions)
	require.Equal(t, Position{log.offset, log.offset * entryBytes}, positions[len(positions)-1])
	for i, position := range positions[1:] {
		require.Equal(t, position.Offset*entryBytes, position.ByteCount)
		require.LessOrEqual(t, position.ByteCount-positions[i].ByteCount, uint64(positionSpacing))
	}
	require.Empty(t, log.state.ListPositionsAfter(log.offset))
}
