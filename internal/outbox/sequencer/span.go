package sequencer

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	// spanStepBytes is what each cut of a span delivers. See journal/staged-transactions.md.
	spanStepBytes = 4 << 20
	// spanWindow is how many generations a span may be ahead of the watermark.
	spanWindow = 12
	// maxWatermarkAge is how long a span waits for a watermark that does not advance. Publication has then
	// stalled anyway, and waiting would only delay the appends that follow the span.
	maxWatermarkAge = 500 * time.Millisecond
)

// Publication is what the sequencer's leader has heard from the coordinators. The zero value is ready for use.
type Publication struct {
	published uint64
	heldSpan  uint64
	watermark uint64
	// progressTime is when the watermark last advanced, or a span began.
	progressTime time.Time
}

// Record adds a coordinator's request.
func (p *Publication) Record(request *genpinv1.SyncHeadRequest, now time.Time) {
	p.published = max(p.published, request.PublishedGeneration)
	p.heldSpan = max(p.heldSpan, request.HeldSpan)
	if request.Watermark > p.watermark {
		p.watermark = request.Watermark
		p.progressTime = now
	}
}

// HasPublished reports whether span, which may be nil, is known to have been published.
func (p *Publication) HasPublished(span *genpinv1.CommitSpan) bool {
	return span == nil || span.LastGeneration != 0 && p.published >= span.LastGeneration
}

// AddSpanStep begins or continues a span if one is due. It reports whether the draft belongs to a span,
// and so must take no other entry. Such a draft is unchanged if the stores have to catch up first.
func (d *Draft) AddSpanStep(committed [][]partition.Position, publication *Publication, now time.Time) bool {
	if d.Cut.PartialEntry == nil && !d.beginSpan(committed, publication, now) {
		return false
	}
	isAhead := d.Cut.Generation > max(publication.watermark, d.Cut.Span.FirstGeneration)+spanWindow
	if isAhead && now.Sub(publication.progressTime) < maxWatermarkAge {
		return true
	}
	index := int(d.Cut.PartialEntry.Partition)
	end := partition.DecodePosition(d.Cut.PartialEntry.End)
	if end.ByteCount-d.Cut.ByteCounts[index] > spanStepBytes {
		d.setOffset(index, end)
		d.Cut.ByteCounts[index] += spanStepBytes
		d.ByteCount += spanStepBytes
		d.IsChanged = true
		return true
	}
	d.advancePartition(index, end)
	d.Cut.PartialEntry = nil
	d.Cut.Span = &genpinv1.CommitSpan{
		AnnouncedGeneration: d.Cut.Span.AnnouncedGeneration, FirstGeneration: d.Cut.Span.FirstGeneration, LastGeneration: d.Cut.Generation,
	}
	return true
}

// beginSpan begins the announced span once the coordinators hold it.
func (d *Draft) beginSpan(committed [][]partition.Position, publication *Publication, now time.Time) bool {
	span := d.Cut.Span
	if span == nil || span.FirstGeneration != 0 || d.Cut.OpenGeneration != 0 && publication.heldSpan != span.AnnouncedGeneration {
		return false
	}
	next := d.findSpanEntry(committed)
	if next == nil {
		return false
	}
	d.Cut.PartialEntry = next
	d.Cut.Span = &genpinv1.CommitSpan{AnnouncedGeneration: span.AnnouncedGeneration, FirstGeneration: d.Cut.Generation}
	publication.progressTime = now
	return true
}

// AnnounceSpan announces a span if a partition waits for one. A cut describes only one span, so the
// previous one must have been published, unless the cluster is closed.
func (d *Draft) AnnounceSpan(committed [][]partition.Position, publication *Publication) {
	hasEndedWhileClosed := d.Cut.OpenGeneration == 0 && d.Cut.Span.GetLastGeneration() != 0
	if (hasEndedWhileClosed || publication.HasPublished(d.Cut.Span)) && d.findSpanEntry(committed) != nil {
		d.Cut.Span = &genpinv1.CommitSpan{AnnouncedGeneration: d.Cut.Generation}
		d.IsChanged = true
	}
}

// findSpanEntry returns a partition whose next position needs a span, or nil.
func (d *Draft) findSpanEntry(committed [][]partition.Position) *outboxpb.PartialEntry {
	for index := range d.rotatePartitions(len(committed)) {
		if position, exists := d.findNextPosition(index, committed[index]); exists && position.NeedsSpan {
			return &outboxpb.PartialEntry{Partition: uint32(index), End: position.Encode()}
		}
	}
	return nil
}
