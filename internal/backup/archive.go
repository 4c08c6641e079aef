package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
)

const (
	segmentSuffix     = ".segment"
	segmentNameFormat = "%020d-%020d-%020d" + segmentSuffix
)

// Segment identifies the object CLUSTER/outbox-SET/HISTORY/AFTER-THROUGH-COMPLETE.segment, which holds the
// generations in (After, Through] of one outbox set.
type Segment struct {
	After, Through uint64
	// Complete is the newest generation up to Through that holds no partial transaction. It may precede the segment.
	Complete uint64
}

func (s Segment) String() string {
	return fmt.Sprintf(segmentNameFormat, s.After, s.Through, s.Complete)
}

// Segments is a part of one archive, ascending by Through. Segments overlap if two nodes have written at once, and then
// agree.
type Segments []Segment

// Insert returns a copy that also has segment.
func (s Segments) Insert(segment Segment) Segments {
	index, _ := slices.BinarySearchFunc(s, segment, compareSegments)
	return slices.Insert(slices.Clone(s), index, segment)
}

// DropSkipped returns a copy without the segments whose last generation is not in the lineage path. Those were uploaded
// from disks that a rollback has discarded. Their earlier generations are archived again.
func (s Segments) DropSkipped(path lineage.Lineage) Segments {
	return slices.DeleteFunc(slices.Clone(s), func(segment Segment) bool { return path.HasSkipped(segment.Through) })
}

func compareSegments(a, b Segment) int { return cmp.Compare(a.Through, b.Through) }

// GetEnd returns the newest generation, or 0.
func (s Segments) GetEnd() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Through
}

// FindChain returns segments that hold the generations after generation, up to the first gap.
func (s Segments) FindChain(generation uint64) Segments {
	var chain Segments
	for _, segment := range s {
		if segment.After <= generation && generation < segment.Through {
			chain = append(chain, segment)
			generation = segment.Through
		}
	}
	return chain
}

// FindGaplessEnd returns where the part of s that the backups from trimGeneration on need ends, or has its first gap.
func (s Segments) FindGaplessEnd(trimGeneration uint64) uint64 {
	if len(s) == 0 {
		return 0
	}
	// An archive that begins in a running cluster may lack the trim generation itself.
	first := max(max(trimGeneration, 1)-1, min(s[0].After, trimGeneration))
	return min(s.GetEnd(), max(first, s.FindChain(first).GetEnd()))
}

// FindGaplessStart returns the oldest generation from which s reaches its end, or 0 if s is empty.
func (s Segments) FindGaplessStart() uint64 {
	start := s.GetEnd()
	for _, segment := range slices.Backward(s) {
		if segment.Through < start {
			break
		}
		start = min(start, segment.After)
	}
	return start
}

// FindDurableEnd returns the end of the chain after generation without its last segment, whose write may not have
// returned yet, or 0.
func (s Segments) FindDurableEnd(generation uint64) uint64 {
	chain := s.FindChain(generation)
	return chain[:max(len(chain), 1)-1].GetEnd()
}

// FindCompleteGeneration returns the highest Complete of the segments that end at or before limit, or 0.
func (s Segments) FindCompleteGeneration(limit uint64) uint64 {
	var complete uint64
	for _, segment := range s {
		if segment.Through <= limit {
			complete = max(complete, segment.Complete)
		}
	}
	return complete
}

// SegmentRepository is the archive of one outbox set in one history.
type SegmentRepository struct{ *location }

// GetArchive returns the archive of an outbox set. It shares the bucket of h.
func (h *History) GetArchive(set int) *SegmentRepository {
	return &SegmentRepository{h.narrow(fmt.Sprintf("%s/outbox-%d/%016x/", h.clusterID, set, h.historyID))}
}

// FindArchivedGeneration returns the lowest of the newest complete generations of the lineage path in the archives of
// setCount outbox sets. A set that has no archive sets no limit.
func (h *History) FindArchivedGeneration(ctx context.Context, setCount int, path lineage.Lineage) (uint64, error) {
	var archived uint64 = math.MaxUint64
	for set := range setCount {
		segments, err := h.GetArchive(set).ListSegments(ctx)
		if err != nil {
			return 0, err
		}
		if len(segments) > 0 {
			archived = min(archived, segments.DropSkipped(path).FindCompleteGeneration(math.MaxUint64))
		}
	}
	return archived, nil
}

// FindGaplessStart returns the oldest generation of the lineage path from which the archives of setCount outbox sets all reach
// their ends. A restore from an older backup stops at a gap.
func (h *History) FindGaplessStart(ctx context.Context, setCount int, path lineage.Lineage) (start uint64, _ error) {
	for set := range setCount {
		segments, err := h.GetArchive(set).ListSegments(ctx)
		if err != nil {
			return 0, err
		}
		start = max(start, segments.DropSkipped(path).FindGaplessStart())
	}
	return start, nil
}

// ListArchive returns the segments of one outbox set of a cluster, with or without the marker.
func ListArchive(ctx context.Context, config *cluster.Config, set int, historyID uint64) (Segments, error) {
	history, err := OpenHistory(ctx, config.BackupURL, config.ClusterID, historyID)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	return history.IgnoreMarker().GetArchive(set).ListSegments(ctx)
}

// ListSegments returns all segments.
func (r *SegmentRepository) ListSegments(ctx context.Context) (Segments, error) {
	keys, err := r.listKeys(ctx)
	var segments Segments
	for _, key := range keys {
		if segment, isSegment := r.parseKey(key); isSegment {
			segments = append(segments, segment)
		}
	}
	slices.SortFunc(segments, compareSegments)
	return segments, err
}

// parseKey also returns the segment of a temporary file, whose name begins with that of the object.
func (r *SegmentRepository) parseKey(key string) (segment Segment, isSegment bool) {
	name := strings.TrimPrefix(key, r.prefix)
	_, err := fmt.Sscanf(name, segmentNameFormat, &segment.After, &segment.Through, &segment.Complete)
	return segment, err == nil && name == segment.String()
}

// ReadSegment returns the bytes of a segment.
func (r *SegmentRepository) ReadSegment(ctx context.Context, segment Segment) ([]byte, error) {
	return r.readObject(ctx, r.prefix+segment.String())
}

// ReadSegmentRange returns length bytes of a segment from offset on, or fewer if it ends before. A server that ignores ranges
// returns the whole segment.
func (r *SegmentRepository) ReadSegmentRange(ctx context.Context, segment Segment, offset, length int) ([]byte, error) {
	return r.readRange(ctx, r.prefix+segment.String(), int64(offset), int64(length))
}

// WriteSegment stores a segment durably.
func (r *SegmentRepository) WriteSegment(ctx context.Context, segment Segment, data []byte) error {
	return r.writeBytes(ctx, r.prefix+segment.String(), data)
}

// RemoveSegments removes up to maxCount of the oldest segments that end before generation, and what writers that
// crashed have left of them.
func (r *SegmentRepository) RemoveSegments(ctx context.Context, generation uint64, maxCount int) error {
	keys, err := r.listKeys(ctx)
	if err != nil {
		return err
	}
	// The segments stay after a failure, so that the caller repeats it.
	if err := r.abortSupersededUploads(ctx, r.prefix+Segment{After: generation}.String()); err != nil && !isUploadCallRefused(err) {
		return err
	}
	for _, key := range slices.Backward(keys) {
		if segment, _ := r.parseKey(key); segment.Through == 0 || segment.Through >= generation || maxCount == 0 {
			continue
		}
		if err := r.removeObject(ctx, key); err != nil {
			return err
		}
		maxCount--
	}
	return nil
}

// A segment is written every MaxArchiveInterval, which bounds what a lost cluster loses, and at least
// archiveIntervalDivisor times in each checkpoint interval, because backups wait for the archive.
const (
	MaxArchiveInterval     = 2 * time.Second
	archiveIntervalDivisor = 20
)

// The stall timeout is stallIntervalFactor archive intervals, and at least MinStallTimeout.
const (
	MinStallTimeout     = 2 * time.Second
	stallIntervalFactor = 9
)

// ComputeStallTimeout returns the time after which another node writes an archive that is behind and unchanged.
func ComputeStallTimeout(checkpointInterval time.Duration) time.Duration {
	return max(stallIntervalFactor*ComputeArchiveInterval(checkpointInterval), MinStallTimeout)
}

// ListingIntervalFactor is the number of archive intervals between a node's listings of the archive.
const ListingIntervalFactor = 5

// ComputeArchiveInterval returns the time between the segments of a cluster that changes.
func ComputeArchiveInterval(checkpointInterval time.Duration) time.Duration {
	return max(min(MaxArchiveInterval, checkpointInterval/archiveIntervalDivisor), time.Millisecond)
}
