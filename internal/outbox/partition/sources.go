package partition

import (
	"cmp"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// declareSource applies the declarations of request, which has follows_source, to record.
//
// Invariant: the write set has all data that the stream has stored or may write, and the marker was reported for all of it.
func (l *Leader) declareSource(
	record *outboxpb.StreamRecord,
	request *genpinv1.OpenStreamRequest,
	formatVersion uint32,
) error {
	if record.SourceMarker == 0 {
		if count := l.countSources() + 1; count > limits.MaxSourcesPerPartition {
			return apierror.NewLimitExceeded(
				"stream",
				count,
				limits.MaxSourcesPerPartition,
				"followed streams in its partition",
			)
		}
		record.SourceMarker = sourcelag.UnreportedMarker
		// What a node knows of the lag of a deleted stream with this name does not hold for the new one.
		if l.maxExpiredEpoch != 0 && formatVersion >= format.V5 {
			record.MarkerEpoch = record.Epoch
		}
		// Nothing has recorded the earlier writes of a stream, and a leader of format 3 would record no later one.
		hasWritten := record.NextSequence > 1 || record.StagedPartCount > 0
		if !hasWritten && formatVersion >= format.V4 {
			record.WriteSet = &genpinv1.WriteSet{}
		}
	}
	record.MaxSourceLag = cmp.Or(request.MaxSourceLag, record.MaxSourceLag)
	hasNewItems, isWholeSetDeclared := false, false
	if request.WriteSet != nil {
		declared := sourcelag.NormalizeWriteSet(request.WriteSet)
		hasNewItems = !sourcelag.Includes(record.WriteSet, declared)
		isWholeSetDeclared = sourcelag.Includes(declared, record.WriteSet)
		replaceWriteSet(record, declared, request.ExpectedEpoch != 0 || record.StagedPartCount > 0, formatVersion)
	}
	// A leader of format 4 would not maintain the other fields.
	if formatVersion < format.V5 {
		return nil
	}
	if request.WriteSet != nil {
		// The write set also has what the stream has only written or deleted, for which no marker was reported.
		digest := sourcelag.ComputeDigest(request.WriteSet)
		isUnchanged := digest == record.DeclarationDigest || record.DeclarationDigest == 0 && (isWholeSetDeclared || request.IsMappingUnchanged)
		hasNewItems = hasNewItems || !isUnchanged
		record.DeclarationDigest = digest
	}
	if request.MappingDigest != 0 {
		isUnchanged := request.MappingDigest == record.MappingDigest || record.MappingDigest == 0 && request.IsMappingUnchanged
		hasNewItems = hasNewItems || !isUnchanged
		record.MappingDigest = request.MappingDigest
	}
	if hasNewItems && record.SourceMarker != sourcelag.UnreportedMarker {
		record.SourceMarker = sourcelag.UnreportedMarker
		record.MarkerEpoch = record.Epoch
	}
	return nil
}

// replaceWriteSet applies a declaration. The data that it lacks may still have the stream's items, so that counts until
// the next marker. continuesWrites is set if the new epoch continues what the previous one was writing.
func replaceWriteSet(record *outboxpb.StreamRecord, declared *genpinv1.WriteSet, continuesWrites bool, formatVersion uint32) {
	next := declared
	if continuesWrites && record.IsNarrowing {
		next = sourcelag.Union(declared, record.NarrowedWriteSet)
	} else if continuesWrites {
		next = sourcelag.Union(declared, record.WriteSet)
	}
	record.IsWriteSetDeclared = true
	record.IsNarrowing = formatVersion >= format.V5 && !sourcelag.Includes(next, record.WriteSet)
	if record.IsNarrowing {
		record.WriteSet, record.NarrowedWriteSet = sourcelag.Union(record.WriteSet, next), next
	} else {
		record.WriteSet, record.NarrowedWriteSet = next, nil
	}
}

func (l *Leader) countSources() (count int) {
	for _, stream := range l.streams {
		if stream.record.SourceMarker != 0 {
			count++
		}
	}
	return count
}

// updateWriteSet applies the events and the marker of request to record. A part counts as soon as it is staged.
func updateWriteSet(record *outboxpb.StreamRecord, request *genpinv1.AppendRequest) {
	record.WriteSet = addRequest(record.WriteSet, request)
	record.NarrowedWriteSet = addRequest(record.NarrowedWriteSet, request)
	if record.IsNarrowing && request.SourceMarker != 0 {
		record.WriteSet, record.NarrowedWriteSet, record.IsNarrowing = record.NarrowedWriteSet, nil, false
	}
}

func addRequest(writeSet *genpinv1.WriteSet, request *genpinv1.AppendRequest) *genpinv1.WriteSet {
	if writeSet == nil {
		return nil
	}
	writeSet = sourcelag.AddEvents(writeSet, request.Part.GetEvents())
	for _, transaction := range request.Transactions {
		writeSet = sourcelag.AddEvents(writeSet, transaction.GetEvents())
	}
	return writeSet
}

// setSources makes position describe the streams that follow a source now.
func (s *State) setSources(position *Position) {
	position.Sources = nil
	position.OldestSource = nil
	writeSetBytes := 0
	for _, name := range slices.Sorted(maps.Keys(s.sources)) {
		record := s.sources[name].Record
		source := &genpinv1.SourceProgress{
			Stream: name, Marker: record.SourceMarker, Status: record.SourceStatus,
			MaxSourceLag: record.MaxSourceLag, IsWriteSetDeclared: record.IsWriteSetDeclared, MarkerEpoch: record.MarkerEpoch,
		}
		if writeSetBytes += record.WriteSet.SizeVT(); writeSetBytes <= limits.MaxWriteSetBytesPerPartition {
			source.WriteSet = record.WriteSet
		}
		position.Sources = append(position.Sources, source)
		if position.OldestSource == nil || source.Marker < position.OldestSource.Marker {
			position.OldestSource = &genpinv1.SourceProgress{Stream: name, Marker: source.Marker, Status: source.Status}
		}
	}
}
