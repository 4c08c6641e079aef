package partition

import (
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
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
	supersededOpens supersededOpens
	erasures        recentErasures
	streams         map[string]leaderStream
	// stagedPartCount and checkpointBytes are sums over streams. Their limits bound the size of a snapshot.
	stagedPartCount uint64
	checkpointBytes int
}

type leaderStream struct {
	record       *outboxpb.StreamRecord
	activityTime time.Time
}

// NewLeader starts a term from state, which must include every entry of earlier terms.
func NewLeader(state *State, historyID uint64) *Leader {
	leader := &Leader{
		historyID: historyID, byteCount: state.GetEnd().ByteCount, maxExpiredEpoch: state.maxExpiredEpoch,
		streams: make(map[string]leaderStream, len(state.Streams)), supersededOpens: slices.Clone(state.supersededOpens),
		erasures: state.erasures.clone(),
	}
	for _, stream := range state.Streams {
		leader.addStream(stream.Record, stream.ActivityTime)
	}
	return leader
}

// GetByteCount returns the size of all data entries, including the proposed ones.
func (l *Leader) GetByteCount() uint64 { return l.byteCount }

// GetRecord returns the record of a stream, or nil.
func (l *Leader) GetRecord(name string) *outboxpb.StreamRecord { return l.streams[name].record }

// NewHeader returns the header of an entry that sets record, which may be nil. dataSize is 0 for
// an entry that needs no cut.
func (l *Leader) NewHeader(record *outboxpb.StreamRecord, dataSize uint64) *outboxpb.EntryHeader {
	header := &outboxpb.EntryHeader{HistoryId: l.historyID, Stream: record}
	if dataSize > 0 {
		header.ByteCount = l.byteCount + dataSize
	}
	return header
}

// RecordProposal accounts for an entry that was appended to the leader's log.
func (l *Leader) RecordProposal(header *outboxpb.EntryHeader, now time.Time) {
	l.byteCount = max(l.byteCount, header.ByteCount)
	l.erasures.applyEntry(0, header) // The offset is not known yet.
	for _, name := range header.ExpiredStreams {
		l.maxExpiredEpoch = max(l.maxExpiredEpoch, l.streams[name].record.GetEpoch())
		l.supersededOpens.recordReplacement(l.GetRecord(name), nil)
		l.removeStream(name)
	}
	if header.Stream != nil {
		l.supersededOpens.recordReplacement(l.GetRecord(header.Stream.Name), header.Stream)
		l.removeStream(header.Stream.Name)
		l.addStream(header.Stream, now)
	}
}

func (l *Leader) addStream(record *outboxpb.StreamRecord, activityTime time.Time) {
	l.streams[record.Name] = leaderStream{record, activityTime}
	l.stagedPartCount += record.StagedPartCount
	l.checkpointBytes += len(record.Checkpoint) + len(record.ResumePosition)
}

func (l *Leader) removeStream(name string) {
	record := l.GetRecord(name)
	l.stagedPartCount -= record.GetStagedPartCount()
	l.checkpointBytes -= len(record.GetCheckpoint()) + len(record.GetResumePosition())
	delete(l.streams, name)
}

// NewStreamNotFound returns the error for a stream that does not exist.
func NewStreamNotFound(name string) error {
	return apierror.New(apierror.StreamNotFound, "stream %q was never opened, has expired or was deleted", name).
		With(apierror.KeyField, "stream").With(apierror.KeyValue, name)
}

func newStreamFenced(epoch uint64, current *outboxpb.StreamRecord) error {
	return apierror.New(apierror.StreamFenced, "epoch is %d, but stream %q has epoch %d: it was opened again, or its staged transaction was idle for too long or retained a full outbox log",
		epoch, current.Name, current.Epoch)
}

// newNextEpoch returns the record that fences the producer of current and discards its staged parts.
func newNextEpoch(current *outboxpb.StreamRecord) *outboxpb.StreamRecord {
	return &outboxpb.StreamRecord{
		Name: current.Name, Epoch: current.Epoch + 1, NextSequence: current.NextSequence, Checkpoint: current.Checkpoint,
		SourceMarker: current.SourceMarker, SourceStatus: current.SourceStatus, IsTemporary: current.IsTemporary,
		MaxSourceLag: current.MaxSourceLag, WriteSet: current.WriteSet, IsWriteSetDeclared: current.IsWriteSetDeclared,
		IsNarrowing: current.IsNarrowing, NarrowedWriteSet: current.NarrowedWriteSet,
		MappingDigest: current.MappingDigest, MarkerEpoch: current.MarkerEpoch, DeclarationDigest: current.DeclarationDigest,
	}
}

// checkMaxEpoch refuses a request that was sent before the current epoch began. current may be nil.
func (l *Leader) checkMaxEpoch(request *genpinv1.OpenStreamRequest, current *outboxpb.StreamRecord) error {
	epoch := current.GetEpoch()
	// The stream may have been opened and deleted since. A source without a producer would fail reads.
	if current == nil && request.FollowsSource {
		epoch = l.maxExpiredEpoch
	}
	if request.MaxEpoch == nil || epoch <= *request.MaxEpoch {
		return nil
	}
	return apierror.New(apierror.StaleRequest, "max_epoch is %d, but stream %q may have had epoch %d", *request.MaxEpoch, request.Stream, epoch).
		With(apierror.KeyValue, strconv.FormatUint(epoch, 10))
}

// PlanOpen returns the entry that starts the stream's next epoch, or that repeats the current record if the request
// started its epoch or the one that was renewed. It is a data entry, because only a cut shows that old disks lack an epoch.
func (l *Leader) PlanOpen(request *genpinv1.OpenStreamRequest, formatVersion uint32) (*outboxpb.EntryHeader, error) {
	current := l.GetRecord(request.Stream)
	if request.RequestId != 0 && (request.RequestId == current.GetOpenRequestId() || request.RequestId == current.GetRenewalRequestId()) {
		return l.NewHeader(current, entry.EmptySize), nil
	}
	if request.PreviousRequestId != 0 && request.PreviousRequestId != current.GetOpenRequestId() {
		return nil, apierror.New(apierror.StreamFenced, "stream %q was opened again or deleted after previous_request_id %d", request.Stream, request.PreviousRequestId)
	}
	isRenewal := request.ExpectedEpoch != 0
	if isRenewal && current == nil {
		return nil, NewStreamNotFound(request.Stream)
	}
	if isRenewal && request.ExpectedEpoch != current.Epoch {
		return nil, newStreamFenced(request.ExpectedEpoch, current)
	}
	if l.supersededOpens.containsRequest(request.Stream, request.RequestId) {
		return nil, apierror.New(apierror.StreamFenced, "request_id %d has already opened stream %q, which was since opened again or deleted",
			request.RequestId, request.Stream)
	}
	if err := l.checkMaxEpoch(request, current); err != nil {
		return nil, err
	}
	var evicted []string
	if current == nil {
		if len(l.streams) >= limits.MaxStreamsPerPartition {
			evicted = l.findEvictableStream()
		}
		if count := len(l.streams) - len(evicted) + 1; count > limits.MaxStreamsPerPartition {
			return nil, apierror.NewLimitExceeded("stream", count, limits.MaxStreamsPerPartition, "streams in its partition")
		}
		current = &outboxpb.StreamRecord{Name: request.Stream, Epoch: l.maxExpiredEpoch, NextSequence: 1, IsTemporary: true}
	}
	record := newNextEpoch(current)
	record.OpenRequestId = request.RequestId
	if isRenewal {
		// An attempt of the request that opened the producer may still arrive.
		record.OpenRequestId, record.RenewalRequestId = current.OpenRequestId, request.RequestId
	}
	record.IsTemporary = current.IsTemporary && (request.IsTemporary || isRenewal)
	if isRenewal || request.ResumeTransaction && len(current.ResumePosition) > 0 {
		record.StagedPartCount = current.StagedPartCount
		record.StagedEventCount = current.StagedEventCount
		record.ResumePosition = current.ResumePosition
	}
	if request.FollowsSource {
		if err := l.declareSource(record, request, formatVersion); err != nil {
			return nil, err
		}
	}
	header := l.NewHeader(record, entry.EmptySize)
	header.ExpiredStreams = evicted
	return header, nil
}

// findEvictableStream returns the name of the least recently used temporary stream, if there is one.
func (l *Leader) findEvictableStream() []string {
	var oldest leaderStream
	for _, stream := range l.streams {
		if stream.record.IsTemporary && (oldest.record == nil || stream.activityTime.Before(oldest.activityTime)) {
			oldest = stream
		}
	}
	if oldest.record == nil {
		return nil
	}
	return []string{oldest.record.Name}
}

// PlanDeletion returns the entry that deletes a stream.
func (l *Leader) PlanDeletion(request *genpinv1.DeleteStreamRequest) (*outboxpb.EntryHeader, error) {
	current := l.GetRecord(request.Stream)
	if current == nil && request.Epoch == 0 {
		return nil, NewStreamNotFound(request.Stream)
	}
	if current != nil && request.Epoch != 0 {
		if err := checkEpoch(request.Epoch, current); err != nil {
			return nil, err
		}
	}
	header := l.NewHeader(nil, entry.EmptySize)
	header.ExpiredStreams = []string{request.Stream}
	return header, nil
}

func checkEpoch(epoch uint64, current *outboxpb.StreamRecord) error {
	switch {
	case epoch < current.Epoch:
		return newStreamFenced(epoch, current)
	case epoch > current.Epoch:
		return apierror.NewInvalidField("epoch", epoch, "stream %q has epoch %d", current.Name, current.Epoch)
	}
	return nil
}

// PlanAppend returns the stream's record after request, and the number of leading transactions
// that it already has. The record is nil if the whole request is a duplicate.
func (l *Leader) PlanAppend(request *genpinv1.AppendRequest) (record *outboxpb.StreamRecord, duplicateCount int, err error) {
	current := l.GetRecord(request.Stream)
	if current == nil {
		return nil, 0, NewStreamNotFound(request.Stream)
	}
	if err := checkEpoch(request.Epoch, current); err != nil {
		return nil, 0, err
	}
	if request.OpenRequestId != 0 && request.OpenRequestId != current.OpenRequestId {
		return nil, 0, apierror.New(apierror.StreamFenced, "open_request_id is %d, but another producer has epoch %d of stream %q, as after the cluster was created anew",
			request.OpenRequestId, current.Epoch, current.Name)
	}
	if request.FirstSequence > current.NextSequence {
		return nil, 0, apierror.New(apierror.SequenceGap, "first_sequence is %d, but stream %q continues at %d",
			request.FirstSequence, request.Stream, current.NextSequence)
	}
	if isDuplicate(request, current) {
		return nil, len(request.Transactions), nil
	}
	if err := l.checkNewRequest(request, current); err != nil {
		return nil, 0, err
	}
	record = proto.CloneOf(current)
	record.NextSequence = request.FirstSequence + uint64(len(request.Transactions))
	record.SourceMarker = max(current.SourceMarker, request.SourceMarker)
	updateWriteSet(record, request)
	if request.SourceStatus != nil {
		record.SourceStatus = *request.SourceStatus
	}
	if len(request.SourceCheckpoint) > 0 {
		record.Checkpoint = request.SourceCheckpoint
	}
	switch {
	case request.Part.GetCommit():
		record.NextSequence++
		record.StagedPartCount = 0
		record.StagedEventCount = 0
		record.ResumePosition = nil
	case request.Part != nil:
		record.StagedPartCount++
		record.StagedEventCount += uint64(len(request.Part.Events))
		if len(request.Part.ResumePosition) > 0 {
			record.ResumePosition = request.Part.ResumePosition
		}
	case len(request.Transactions) == 0:
		record.CheckpointSequence = request.CheckpointSequence
	}
	return record, int(current.NextSequence - request.FirstSequence), nil
}

// isDuplicate reports whether the stream has everything of a request that leaves no gap.
func isDuplicate(request *genpinv1.AppendRequest, current *outboxpb.StreamRecord) bool {
	overlap := current.NextSequence - request.FirstSequence
	switch {
	case len(request.Transactions) > 0:
		return overlap >= uint64(len(request.Transactions))
	case overlap > 0:
		return true
	case request.Part != nil:
		return !request.Part.Commit && request.Part.Number <= current.StagedPartCount
	}
	// Consecutive requests without transactions have the same first_sequence, so only checkpoint_sequence orders them.
	return request.CheckpointSequence <= current.CheckpointSequence
}

// checkNewRequest applies the partition's limits, and the rules of sources and of staged transactions.
func (l *Leader) checkNewRequest(request *genpinv1.AppendRequest, current *outboxpb.StreamRecord) error {
	const notSourceHint = "stream %q was not opened with follows_source"
	const stagingHint = "stream %q has staged %d parts; commit them, or open the stream again to discard them"
	part := request.Part
	checkpointBytes := l.checkpointBytes + len(request.SourceCheckpoint) - len(current.Checkpoint)
	if position := part.GetResumePosition(); len(position) > 0 {
		checkpointBytes = l.checkpointBytes + len(position) - len(current.ResumePosition)
	}
	switch {
	case checkpointBytes > limits.MaxCheckpointBytesPerPartition:
		return apierror.NewLimitExceeded("source_checkpoint", checkpointBytes, limits.MaxCheckpointBytesPerPartition, "bytes together with the others of its partition")
	case current.SourceMarker == 0 && request.SourceMarker != 0:
		return apierror.NewInvalidField("source_marker", request.SourceMarker, notSourceHint, current.Name)
	case current.SourceMarker == 0 && request.SourceStatus != nil:
		return apierror.NewInvalidField("source_status", *request.SourceStatus, notSourceHint, current.Name)
	case part != nil && part.Number != current.StagedPartCount+1:
		return apierror.New(apierror.SequenceGap, "part.number is %d, but the transaction of stream %q continues at part %d",
			part.Number, current.Name, current.StagedPartCount+1)
	case part != nil && !part.Commit && l.stagedPartCount >= limits.MaxStagedParts:
		return apierror.NewLimitExceeded("part", int(l.stagedPartCount)+1, limits.MaxStagedParts, "uncommitted parts in its partition")
	case part != nil || current.StagedPartCount == 0:
		return nil
	case len(request.Transactions) > 0:
		return apierror.NewInvalidField("transactions", len(request.Transactions), stagingHint, current.Name, current.StagedPartCount)
	case request.SourceMarker != 0:
		return apierror.NewInvalidField("source_marker", request.SourceMarker, stagingHint, current.Name, current.StagedPartCount)
	}
	return nil
}

// PlanExpiry returns streams that have had no entry since idleSince. A stream that follows a source
// does not expire, because staleness would then hide that the source has stopped.
func (l *Leader) PlanExpiry(idleSince time.Time) []string {
	var names []string
	for name, stream := range l.streams {
		if !stream.activityTime.After(idleSince) && stream.record.SourceMarker == 0 && len(names) < maxExpiredPerEntry {
			names = append(names, name)
		}
	}
	return names
}

// PlanStagingExpiry returns the records that discard the staged parts of streams that have had no entry since idleSince.
func (l *Leader) PlanStagingExpiry(idleSince time.Time) []*outboxpb.StreamRecord {
	var records []*outboxpb.StreamRecord
	for _, stream := range l.streams {
		if !stream.activityTime.After(idleSince) && stream.record.StagedPartCount > 0 {
			records = append(records, l.PlanDiscard(stream.record))
		}
	}
	return records
}
