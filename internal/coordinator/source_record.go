package coordinator

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// sourcesPrefix begins an encoded record that has sources. The lagging ones follow with their length.
const sourcesPrefix = "genpin sources\x00"

// sourceRecord is the part of a record that says which streams lag at its published generation. It is replicated, so a
// leader that cannot read the outbox announces what its predecessor has found. It is zero before format version 4.
type sourceRecord struct {
	// hasSources is set if any stream follows a source.
	hasSources bool
	// lagging is the encoding of a sourcelag.List.
	lagging string
}

// appendEncoding appends nothing for the zero value.
func (r sourceRecord) appendEncoding(data []byte) []byte {
	if !r.hasSources {
		return data
	}
	return protowire.AppendString(append(data, sourcesPrefix...), r.lagging)
}

// consumeSourceRecord is the inverse of appendEncoding.
func consumeSourceRecord(data []byte) (decoded sourceRecord, rest []byte, err error) {
	rest, hasSources := bytes.CutPrefix(data, []byte(sourcesPrefix))
	if !hasSources {
		return sourceRecord{}, data, nil
	}
	lagging, length := protowire.ConsumeBytes(rest)
	if length < 0 {
		return sourceRecord{}, nil, fmt.Errorf("decode the lagging sources: %w", protowire.ParseError(length))
	}
	if _, err := sourcelag.DecodeList(lagging); err != nil {
		return sourceRecord{}, nil, err
	}
	return sourceRecord{hasSources: true, lagging: string(lagging)}, rest[length:], nil
}

func (r sourceRecord) decodeLagging() *sourcelag.List {
	lagging, _ := sourcelag.DecodeList([]byte(r.lagging)) // consumeSourceRecord has checked it.
	return lagging
}

// planSources completes next with the streams that lag at its generation. If this leader cannot tell yet, next keeps
// the committed generation.
func (p *publisher) planSources(next record) record {
	committed := p.announced
	tracker := &p.outbox.sources
	next.sources = committed.sources
	// What this member has read as a follower may lack a declaration.
	if p.firstHead == 0 {
		if committed.sources.hasSources {
			next.published = committed.published
		}
		return next
	}
	if tracker.hasOnlyOldest || len(tracker.sources) == 0 && !committed.sources.hasSources {
		return next
	}
	if judged := p.findJudgedGeneration(next.published); judged < next.published {
		next.published = max(committed.published, p.outbox.findCompleteGeneration(judged))
	}
	committedLagging := committed.sources.decodeLagging()
	isAwaitingMarker := p.isAwaitingMarker(next.published, committedLagging)
	if isAwaitingMarker {
		next.published = committed.published
	}
	// The verdict on a published generation is final once it has a successor, so a stall is no source lag.
	isFinal := next.published == committed.published && (isAwaitingMarker || next.published < tracker.getHead())
	next.sources.hasSources = isFinal && committed.sources.hasSources
	var lagging []*genpinv1.SourceState
	for _, source := range tracker.sources {
		next.sources.hasSources = next.sources.hasSources || !source.isDeletedAt(next.published)
		isLagging := source.isLaggingAt(next.published, p.outbox.now)
		if isFinal {
			isNew := source.isUnreported() && isLagging
			isLagging = isNew || committedLagging.Contains(source.progress.Stream)
		}
		if isLagging {
			state := source.describeState(0, false)
			state.WriteSet = sourcelag.GetWriteSetAt(state.WriteSet, state.Former, next.published)
			lagging = append(lagging, state)
		}
	}
	if isFinal {
		lagging = keepVerdicts(lagging, committedLagging)
	}
	next.sources.lagging = string(sourcelag.NewList(lagging).GetEncoding())
	return next
}

// keepVerdicts returns lagging with all data of committed, an earlier list of the same generation. That can have a stream that
// was deleted before this process started, a write set that has narrowed since, or one that stands for several streams.
func keepVerdicts(lagging []*genpinv1.SourceState, committed *sourcelag.List) []*genpinv1.SourceState {
	for _, earlier := range committed.GetSources() {
		index := slices.IndexFunc(lagging, func(state *genpinv1.SourceState) bool { return state.Stream == earlier.Stream })
		if index < 0 {
			lagging = append(lagging, earlier)
			continue
		}
		lagging[index].MergedCount = earlier.MergedCount
		lagging[index].WriteSet = sourcelag.Union(lagging[index].WriteSet, earlier.WriteSet)
	}
	return lagging
}

// findJudgedGeneration returns the newest generation up to limit whose write sets are known, and that no stream's
// followedSource.findJudgedGeneration excludes. While the head is unreadable, only the write sets count.
func (p *publisher) findJudgedGeneration(limit uint64) uint64 {
	tracker := &p.outbox.sources
	if tracker.hasBoundedWriteSet {
		limit = min(limit, tracker.getHead())
	}
	if tracker.hasReadGap(p.outbox.now) {
		return limit
	}
	for _, source := range tracker.sources {
		limit = source.findJudgedGeneration(limit, p.outbox.now)
	}
	return limit
}

// isAwaitingMarker reports whether a working stream would lag at generation, perhaps only because an interruption in the
// cluster has delayed its marker, or the read that dates it. Delaying publication until its next marker fails no read.
func (p *publisher) isAwaitingMarker(generation uint64, committedLagging *sourcelag.List) bool {
	tracker := &p.outbox.sources
	if !tracker.isRecovering(p.outbox.now) {
		return false
	}
	return slices.ContainsFunc(tracker.sources, func(source *followedSource) bool {
		wasHealthy := !source.isUnreported() && !committedLagging.Contains(source.progress.Stream)
		hasNewMarker := !source.isUnreported() && source.markerHead > p.announced.published
		return (wasHealthy || hasNewMarker) && source.isLaggingAt(generation, p.outbox.now)
	})
}

// needsHead reports whether planSources will wait for a read of the head before it publishes what a replica has.
func (p *publisher) needsHead() bool {
	return p.newestDurable > p.outbox.head && p.findJudgedGeneration(p.newestDurable) < p.newestDurable
}

// hasCommittedSources reports whether the committed record reflects the streams of a head at or above generation.
func (p *publisher) hasCommittedSources(generation uint64) bool {
	hasHead := p.firstHead != 0 && p.outbox.sources.getHead() >= generation
	return hasHead && p.planSources(p.announced) == p.announced
}
