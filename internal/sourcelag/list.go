package sourcelag

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// maxListBytes bounds a List, which every confirmation and every lease token carries while a stream lags.
const maxListBytes = 16 << 10

// List is an immutable set of streams that exceed a bound on their lag. A nil *List is empty.
type List struct {
	sources []*genpinv1.SourceState
	encoded []byte
}

// NewList returns the List of sources, each with the bound that it exceeds as its max_source_lag. The encoding is
// deterministic. If it would exceed maxListBytes, the later statuses are left out, and then the first stream stands for all,
// with the union of their write sets. So a List always fails every read that one of sources would.
func NewList(sources []*genpinv1.SourceState) *List {
	if len(sources) == 0 {
		return nil
	}
	message := &genpinv1.SourceList{}
	for _, source := range sources {
		message.Sources = append(message.Sources, &genpinv1.SourceState{
			Stream: source.Stream, Status: source.Status, MaxSourceLag: source.MaxSourceLag, WriteSet: source.WriteSet,
			MergedCount: source.MergedCount,
		})
	}
	slices.SortStableFunc(
		message.Sources,
		func(a, b *genpinv1.SourceState) int { return cmp.Compare(a.Stream, b.Stream) },
	)
	message.Sources = slices.CompactFunc(message.Sources, func(a, b *genpinv1.SourceState) bool {
		return a.Stream == b.Stream && proto.Equal(a, b)
	})
	if message.SizeVT() > maxListBytes {
		for _, source := range message.Sources[1:] {
			source.Status = ""
		}
	}
	if message.SizeVT() > maxListBytes {
		first := message.Sources[0]
		for _, source := range message.Sources[1:] {
			first.WriteSet = Union(first.WriteSet, source.WriteSet)
			first.MergedCount += 1 + source.MergedCount
		}
		message.Sources = message.Sources[:1]
	}
	encoded, _ := message.MarshalVT() // MarshalVT cannot fail for this message.
	return &List{sources: message.Sources, encoded: encoded}
}

// DecodeList is the inverse of GetEncoding. It does not retain encoded.
func DecodeList(encoded []byte) (*List, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if len(encoded) > maxListBytes {
		return nil, fmt.Errorf("the list of lagging sources has %d bytes: the limit is %d", len(encoded), maxListBytes)
	}
	var message genpinv1.SourceList
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, fmt.Errorf("decode the list of lagging sources: %w", err)
	}
	return NewList(message.Sources), nil
}

// GetEncoding returns an encoded SourceList, which is empty for an empty List. The caller must not modify it.
func (l *List) GetEncoding() []byte {
	if l == nil {
		return nil
	}
	return l.encoded
}

// GetSources returns the elements, which the caller must not modify.
func (l *List) GetSources() []*genpinv1.SourceState {
	if l == nil {
		return nil
	}
	return l.sources
}

// IsMerged reports whether an element also stands for streams that the List does not name.
func (l *List) IsMerged() bool {
	return slices.ContainsFunc(l.GetSources(), func(source *genpinv1.SourceState) bool { return source.MergedCount > 0 })
}

// Contains reports whether stream is an element.
func (l *List) Contains(stream string) bool {
	return slices.ContainsFunc(
		l.GetSources(),
		func(source *genpinv1.SourceState) bool { return source.Stream == stream },
	)
}

// CheckRead returns SOURCE_LAGGING if readSet uses the data of an element, and otherwise nil.
func (l *List) CheckRead(readSet *ReadSet, generation uint64) *apierror.Error {
	for _, source := range l.GetSources() {
		if readSet.Overlaps(source.WriteSet) {
			return newLaggingError(source, readSet, generation)
		}
	}
	return nil
}

func newLaggingError(source *genpinv1.SourceState, readSet *ReadSet, generation uint64) *apierror.Error {
	subject := "the read may use"
	if source.WriteSet != nil {
		subject = fmt.Sprintf("the read's %s query uses", readSet.findOverlappingField(source.WriteSet))
	}
	status := "check that its producer runs, and its status in `genpin status`"
	if source.Status != "" {
		status = fmt.Sprintf("its last status is %q", source.Status)
	}
	if source.MergedCount > 0 {
		status += fmt.Sprintf("; the data may instead be that of one of %d other lagging streams", source.MergedCount)
	}
	return apierror.New(apierror.SourceLagging,
		"%s data of stream %q, which at generation %d is not known to be within %s of its source; %s",
		subject, source.Stream, generation, GetMaxLag(source.MaxSourceLag), status).
		With(apierror.KeyStream, source.Stream).With(apierror.KeySourceStatus, source.Status)
}
