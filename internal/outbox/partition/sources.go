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
		// Nothing has recorded the earlier writes of a stream, and a leader of format 3 would record no later one.
		hasWritten := record.NextSequence > 1 || record.StagedPartCount > 0
		if !hasWritten && formatVersion >= format.V4 {
			record.WriteSet = &genpinv1.WriteSet{}
		}
	}
	record.MaxSourceLag = cmp.Or(request.MaxSourceLag, record.MaxSourceLag)
	if request.WriteSet != nil {
		record.WriteSet = sourcelag.NormalizeWriteSet(request.WriteSet)
		record.IsWriteSetDeclared = true
	}
	return nil
}

func (l *Leader) countSources() (count int) {
	for _, stream := range l.streams {
		if stream.record.SourceMarker != 0 {
			count++
		}
	}
	return count
}

// extendWriteSet adds the events of request to the write set of record. A part counts as soon as it is staged.
func extendWriteSet(record *outboxpb.StreamRecord, request *genpinv1.AppendRequest) {
	if record.WriteSet == nil {
		return
	}
	record.WriteSet = sourcelag.AddEvents(record.WriteSet, request.Part.GetEvents())
	for _, transaction := range request.Transactions {
		record.WriteSet = sourcelag.AddEvents(record.WriteSet, transaction.GetEvents())
	}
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
			MaxSourceLag: record.MaxSourceLag, IsWriteSetDeclared: record.IsWriteSetDeclared,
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
