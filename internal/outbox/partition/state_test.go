package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wire"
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

func (l *testLog) commitEntry(header *outboxpb.EntryHeader) {
	l.offset, l.now = l.offset+1, l.now.Add(time.Second)
	l.leader.RecordProposal(header, l.now)
	l.state.Apply(l.offset, header, l.now)
}

func (l *testLog) openStream(t require.TestingT, name string) *outboxpb.StreamRecord {
	return l.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: name})
}

func (l *testLog) commitOpen(t require.TestingT, request *genpinv1.OpenStreamRequest) *outboxpb.StreamRecord {
	header, err := l.leader.PlanOpen(request, format.Current)
	require.NoError(t, err)
	l.commitEntry(header)
	return header.Stream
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
	request := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 7}
	epoch := log.commitOpen(t, request).Epoch
	for sequence := uint64(1); sequence <= 2; sequence++ {
		record, _, err := log.leader.PlanAppend(newRequest("s", epoch, sequence, 1))
		require.NoError(t, err)
		log.commitEntry(log.leader.NewHeader(record, 0))
		log.failOver(t)
		require.Equal(t, epoch, log.commitOpen(t, request).Epoch)
	}
	require.Equal(t, epoch+1, log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 8}).Epoch)
}

func TestExpectedEpochFencesOnlyItsOwnProducer(t *testing.T) {
	log := newTestLog()
	epoch := log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", IsTemporary: true}).Epoch
	record, _, err := log.leader.PlanAppend(&genpinv1.AppendRequest{Stream: "s", Epoch: epoch, FirstSequence: 1, Part: &genpinv1.TransactionPart{Number: 1}})
	require.NoError(t, err)
	header := log.leader.NewHeader(record, 1)
	header.IsPart = true
	log.commitEntry(header)

	renewal := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 7, ExpectedEpoch: epoch}
	renewed := log.commitOpen(t, renewal)
	require.Equal(t, epoch+1, renewed.Epoch)
	require.True(t, renewed.IsTemporary)
	parts, isComplete := log.state.FindStagedParts(renewed)
	require.True(t, isComplete)
	require.Len(t, parts, 1)
	require.Equal(t, renewed.Epoch, log.commitOpen(t, renewal).Epoch, "a repeated attempt")

	log.openStream(t, "s")
	_, err = log.leader.PlanOpen(renewal, format.Current)
	require.Equal(t, apierror.StreamFenced, apierror.GetReason(err))
	_, err = log.leader.PlanOpen(&genpinv1.OpenStreamRequest{Stream: "deleted", ExpectedEpoch: epoch}, format.Current)
	require.Equal(t, apierror.StreamNotFound, apierror.GetReason(err))
}

func TestDelayedOpenDoesNotFenceARenewedEpoch(t *testing.T) {
	log := newTestLog()
	open := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1}
	epoch := log.commitOpen(t, open).Epoch
	for requestID := uint64(2); requestID <= 3; requestID++ {
		epoch = log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: requestID, ExpectedEpoch: epoch}).Epoch
		require.Equal(t, epoch, log.commitOpen(t, open).Epoch)
	}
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

func TestStreamCountIsLimitedButTemporaryStreamsMakeRoom(t *testing.T) {
	leader := NewLeader(NewState(), 1)
	var now time.Time
	openStream := func(name string, isTemporary bool) (evicted []string, err error) {
		header, err := leader.PlanOpen(&genpinv1.OpenStreamRequest{Stream: name, IsTemporary: isTemporary}, format.Current)
		if err == nil {
			now = now.Add(time.Second)
			leader.RecordProposal(header, now)
		}
		return header.GetExpiredStreams(), err
	}
	for i := range limits.MaxStreamsPerPartition {
		evicted, err := openStream(fmt.Sprint(i), i < 3)
		require.NoError(t, err)
		require.Empty(t, evicted)
	}
	for name, isTemporary := range map[string]bool{"0": true, "2": false, "3": true} {
		_, err := openStream(name, isTemporary)
		require.NoError(t, err)
	}
	for _, expected := range []string{"1", "0"} {
		evicted, err := openStream("after "+expected, false)
		require.NoError(t, err)
		require.Equal(t, []string{expected}, evicted, "the least recently used temporary stream")
	}
	_, err := openStream("new", false)
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(err))
}

func TestPositionsAreBoundedAndEndAtTheNewestEntry(t *testing.T) {
	log := newTestLog()
	const entryBytes = 50_000
	for range 10_000 {
		log.commitEntry(log.leader.NewHeader(nil, entryBytes))
	}
	positions := log.state.ListPositionsAfter(0)
	require.Len(t, positions, maxPositions)
	require.Equal(t, Position{Offset: log.offset, ByteCount: log.offset * entryBytes}, positions[len(positions)-1])
	for i, position := range positions[1:] {
		require.Equal(t, position.Offset*entryBytes, position.ByteCount)
		require.LessOrEqual(t, position.ByteCount-positions[i].ByteCount, uint64(positionSpacing))
	}
	require.Empty(t, log.state.ListPositionsAfter(log.offset))
}

func TestEntriesAreReleasedOnlyOutsideStagedTransactions(t *testing.T) {
	log := newTestLog()
	log.openStream(t, "s")
	commitPart := func(part *genpinv1.TransactionPart) uint64 {
		request := newRequest("s", 1, 1, 0)
		request.Part = part
		parts, isApplied := log.state.FindStagedParts(log.leader.GetRecord("s"))
		require.True(t, isApplied)
		record, _, err := log.leader.PlanAppend(request)
		require.NoError(t, err)
		header := log.leader.NewHeader(record, 100)
		header.IsPart = !part.Commit
		if part.Commit {
			header.CommittedParts = parts
		}
		log.commitEntry(header)
		log.failOver(t)
		return log.offset
	}
	log.commitEntry(log.leader.NewHeader(nil, 100))
	require.Equal(t, log.offset, log.state.ReleaseEntries(log.offset+5), "an entry that is not applied may be a part")
	first := commitPart(&genpinv1.TransactionPart{Number: 1})
	second := commitPart(&genpinv1.TransactionPart{Number: 2})
	require.Equal(t, first-1, log.state.ReleaseEntries(second))
	commit := commitPart(&genpinv1.TransactionPart{Number: 3, Commit: true})
	require.Equal(t, first-1, log.state.ReleaseEntries(second))
	require.Equal(t, commit, log.state.ReleaseEntries(commit))
}

func TestPositionsNameTheOldestSource(t *testing.T) {
	log := newTestLog()
	reportMarker := func(name string, marker uint64) error {
		current := log.leader.GetRecord(name)
		request := newRequest(name, current.Epoch, current.NextSequence, 1)
		request.SourceMarker = marker
		record, _, err := log.leader.PlanAppend(request)
		if err == nil {
			log.commitEntry(log.leader.NewHeader(record, 100))
			log.failOver(t)
		}
		return err
	}
	requireOldest := func(name string, marker uint64) {
		t.Helper()
		oldest := log.state.GetEnd().OldestSource
		require.Equal(t, []any{name, marker}, []any{oldest.GetStream(), oldest.GetMarker()})
	}
	log.openStream(t, "plain")
	require.Equal(t, apierror.InvalidArgument, apierror.GetReason(reportMarker("plain", 1)))
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "a", FollowsSource: true})
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "b", FollowsSource: true})
	requireOldest("a", wire.UnreportedSourceMarker)
	require.NoError(t, reportMarker("a", 20))
	requireOldest("b", wire.UnreportedSourceMarker)
	require.NoError(t, reportMarker("b", 30))
	require.NoError(t, reportMarker("b", 5))
	log.openStream(t, "a")
	require.NoError(t, reportMarker("plain", 0))
	requireOldest("a", 20)
	require.Equal(t, []string{"plain"}, log.leader.PlanExpiry(log.now))

	deleteStream := func(name string, epoch uint64) error {
		header, err := log.leader.PlanDeletion(&genpinv1.DeleteStreamRequest{Stream: name, Epoch: epoch})
		if err == nil {
			log.commitEntry(header)
		}
		return err
	}
	require.Equal(t, apierror.StreamFenced, apierror.GetReason(deleteStream("a", 1)))
	require.NoError(t, deleteStream("a", 2))
	require.NoError(t, deleteStream("a", 2), "a retry")
	require.Equal(t, apierror.StreamNotFound, apierror.GetReason(deleteStream("a", 0)))
	requireOldest("b", 30)
	require.NoError(t, deleteStream("b", 0))
	requireOldest("", 0)
	require.EqualValues(t, 3, log.openStream(t, "a").Epoch)
}

func TestCheckpointsOfAPartitionAreLimited(t *testing.T) {
	log := newTestLog()
	setCheckpoint := func(name string, size int) error {
		current := log.openStream(t, name)
		request := newRequest(name, current.Epoch, 1, 0)
		request.SourceCheckpoint = make([]byte, size)
		record, _, err := log.leader.PlanAppend(request)
		if err == nil {
			log.commitEntry(log.leader.NewHeader(record, 100))
		}
		return err
	}
	for i := range limits.MaxCheckpointBytesPerPartition / limits.MaxSourceCheckpointBytes {
		require.NoError(t, setCheckpoint(fmt.Sprint(i), limits.MaxSourceCheckpointBytes))
	}
	log.failOver(t)
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(setCheckpoint("new", 1)))
	require.NoError(t, setCheckpoint("0", limits.MaxSourceCheckpointBytes-1))
	require.NoError(t, setCheckpoint("new", 1))
}
