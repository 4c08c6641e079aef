package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	maxArchiveInterval = backup.MaxArchiveInterval
	// The archive is listed and trimmed once in listingIntervalFactor intervals.
	listingIntervalFactor = 5
	// writerCheckTimeout is how long a node waits for a candidate writer to report that it serves.
	writerCheckTimeout = 250 * time.Millisecond
)

// archiver copies the generations of this set to the archive while this node is the set's writer. No append waits for
// it. Two writers at once do no harm, because they read only committed generations.
type archiver struct {
	node     *node.Node
	failures prometheus.Counter
	groups   *groups
	feed     *feed.Feed
	archive  *archive.Archive

	// listing is the archiver's own latest listing, which is of the pinned directory unless listingTime is zero.
	listing     backup.Segments
	listingTime time.Time
	stall       stallDetector
	isWriter    atomic.Bool
	// checkedPin identifies the latest directory that has passed that comparison, or is nil.
	checkedPin atomic.Pointer[backup.DirectoryPin]
	// segmentLimit bounds the size of the next segment.
	segmentLimit int
	// streams are the set's streams after streamsGeneration, where this node's last segment ended.
	streams           []*outboxpb.PartitionStreams
	streamsGeneration uint64
	tableSchedule     archive.TableSchedule
	// isTableOmitted is whether this node's last segment had no stream table, so that tableSchedule depends on the backups.
	isTableOmitted atomic.Bool
}

func (a *archiver) getInterval() time.Duration {
	return backup.ComputeArchiveInterval(a.node.Config.Checkpoint.Interval)
}

// isSelectedWriter reports whether this node is the first serving follower of the set's first partition. The leader writes only
// if none serves, because its link already carries every event three times.
func (a *archiver) isSelectedWriter(ctx context.Context) bool {
	partition := a.groups.livePartitions[0]
	leadership, _ := partition.group.WatchLeadership()
	members, _ := a.groups.memberOrder.watchMembers()
	leaderIndex := slices.Index(members, leadership.Leader)
	if leaderIndex < 0 {
		return false
	}
	for _, follower := range slices.Concat(members[leaderIndex+1:], members[:leaderIndex]) {
		if a.isMemberServing(ctx, follower) {
			return follower == a.node.Name
		}
	}
	return leadership.Leader == a.node.Name
}

// isMemberServing does not dial this node, whose address may be reachable only for others.
func (a *archiver) isMemberServing(ctx context.Context, member string) bool {
	if member == a.node.Name {
		return a.node.IsServing()
	}
	ctx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
	defer cancel()
	return a.node.WaitUntilServing(ctx, member) == nil
}

func (a *archiver) countFailure(err error) error {
	if err != nil {
		a.failures.Inc()
	}
	return err
}

func (a *archiver) writeSegments(ctx context.Context) error {
	a.stall.timeout = backup.ComputeStallTimeout(a.node.Config.Checkpoint.Interval)
	a.segmentLimit = minSegmentLimit
	return repeatTask(ctx, a.node.Logger, a.getInterval(), "cannot archive the log", func() error {
		err := a.updateArchive(ctx)
		// The first write creates the directory, which is no failure.
		if errors.Is(err, backup.ErrDirectoryChanged) {
			err = a.updateArchive(ctx)
		}
		return a.countFailure(err)
	})
}

// removeSegments confirms the trim generation, and on the writer removes what no retained backup needs. It is a task of its own,
// so that it delays no segment.
func (a *archiver) removeSegments(ctx context.Context) error {
	return repeatTask(ctx, a.node.Logger, listingIntervalFactor*a.getInterval(), "cannot trim the archive", func() error {
		head := a.groups.cuts.GetHeadCut()
		if head == nil {
			return nil
		}
		// The trim generation follows the second-newest backups, so it does not show the newest ones.
		needsBackupGeneration := a.isWriter.Load() && a.isTableOmitted.Load()
		isConfirmed := head.TrimGeneration > 0 && head.TrimGeneration == a.archive.GetConfirmedTrimGeneration()
		// A removal needs a new listing, because the previous one may be of another location.
		if isConfirmed && a.findRemovalEnd() == 0 && !needsBackupGeneration {
			return nil
		}
		// updateArchive may pin another directory at any time, so the removal is bound to the one that was checked before the listing.
		pin := a.checkedPin.Load()
		isListed, err := a.archive.ConfirmTrimGeneration(head, needsBackupGeneration)
		if end := a.findRemovalEnd(); isListed && end != 0 && pin != nil {
			a.node.Faults.Reach("outbox.before_segment_removal")
			err = errors.Join(err, a.archive.RemoveSegments(pin, head.HistoryId, end))
		}
		return a.countFailure(err)
	})
}

// findRemovalEnd returns the generation before which this node should remove segments, or 0 if there are none.
func (a *archiver) findRemovalEnd() uint64 {
	// The newest segment stays, because it has the streams.
	segments := a.archive.GetSegments()
	end := min(a.archive.GetConfirmedTrimGeneration(), segments.GetEnd())
	if !a.isWriter.Load() || len(segments) == 0 || segments[0].Through >= end {
		return 0
	}
	return end
}

func (a *archiver) updateArchive(ctx context.Context) error {
	available := a.feed.GetAvailableGeneration()
	head := a.groups.cuts.GetHeadCut()
	if available == 0 {
		return nil
	}
	isSelected := a.isSelectedWriter(ctx)
	if hasChanged, err := a.archive.PinDirectory(head.HistoryId); err != nil {
		return err
	} else if hasChanged {
		a.isWriter.Store(false)
		a.listingTime = time.Time{}
	}
	if isSelected && !a.isWriter.Load() || time.Since(a.listingTime) >= listingIntervalFactor*a.getInterval() {
		listing, err := a.archive.RefreshSegments(head.HistoryId)
		if err != nil {
			return err
		}
		a.listing, a.listingTime = listing, time.Now()
		if end := findGaplessEnd(a.archive.GetSegments(), a.archive.GetTrimGeneration(head)); a.stall.observeListing(end, available, a.listingTime) {
			a.failures.Inc()
			a.node.Logger.Warn("the archive has a gap or does not grow; this node writes it",
				"archived_generation", end, "available_generation", available, "is_selected_writer", isSelected)
		}
	}
	a.checkedPin.Store(a.archive.GetDirectoryPin())
	isWriter := func() bool { return isSelected || a.stall.isSubstituting(time.Now()) }
	if a.isWriter.Store(isWriter()); !a.isWriter.Load() {
		return nil
	}
	var namesErr error
	if a.groups.sequencer != nil {
		namesErr = a.archive.StoreBackfillNames(head, *a.groups.sequencer.endedNames.Load())
	}
	return errors.Join(namesErr, a.extendArchive(ctx, head, available, isWriter))
}

// extendArchive writes segments until the archive reaches available, or isWriter returns false. It prepares each during the upload
// of the previous one. Uploads do not overlap, so the archive never has a gap.
func (a *archiver) extendArchive(ctx context.Context, head *outboxpb.Cut, available uint64, isWriter func() bool) error {
	var upload errgroup.Group
	nextLimit := a.segmentLimit
	for segments := a.archive.GetSegments(); ; {
		next, err := a.prepareSegment(ctx, head, segments, available)
		err = cmp.Or(upload.Wait(), err)
		if a.segmentLimit = nextLimit; err != nil || next == nil || !isWriter() {
			return err
		}
		upload.Go(func() error {
			start := time.Now()
			err := a.archive.AddSegment(next)
			if nextLimit = minSegmentLimit; err == nil {
				nextLimit = a.stall.computeSegmentLimit(next.DecodedBytes, time.Since(start))
			}
			return err
		})
		segments = segments.Insert(next.Key)
	}
}

// prepareSegment returns the segment that follows segments, or nil if they reach available. If the logs no longer have what follows
// a gap, which only the loss of segments causes, it continues with the oldest generation that they have, so that the archive reaches
// the backups that were written meanwhile.
func (a *archiver) prepareSegment(ctx context.Context, head *outboxpb.Cut, segments backup.Segments, available uint64) (_ *archive.EncodedSegment, err error) {
	// The first segment includes the trim generation, because that can be the generation of every backup.
	trimGeneration := a.archive.GetTrimGeneration(head)
	first := max(trimGeneration, 1) - 1
	chainEnd := max(first, segments.FindChain(first).GetEnd())
	var segment *outboxpb.ArchiveSegment
	for _, after := range []uint64{chainEnd, max(segments.GetEnd(), trimGeneration)} {
		if after >= available {
			return nil, nil
		}
		if segment, err = a.buildSegment(ctx, head.HistoryId, after, available, a.segmentLimit); !feed.IsTrimmed(err) {
			break
		}
	}
	if feed.IsTrimmed(err) {
		segment, err = a.buildSegment(ctx, head.HistoryId, a.findLogStart(ctx, head.HistoryId, segments.GetEnd(), available), available, a.segmentLimit)
	}
	if err != nil {
		return nil, err
	}
	a.streams = archive.ComputeFinalStreams(segment)
	a.streamsGeneration = archive.GetLastCut(segment).Generation
	if !a.tableSchedule.RecordSegment(segment, segments, a.archive.GetBackupGeneration()) {
		segment.Partitions = nil
	}
	a.isTableOmitted.Store(segment.Partitions == nil)
	return archive.EncodeSegment(segment)
}

// findLogStart returns the lowest generation from first to available-1 after which the logs still have a whole segment.
// One generation proves nothing, because it can be read if it is cached or has no entry of a trimmed partition.
func (a *archiver) findLogStart(ctx context.Context, historyID, first, available uint64) uint64 {
	return first + uint64(sort.Search(int(available-1-first), func(index int) bool {
		_, err := a.buildSegment(ctx, historyID, first+uint64(index), available, maxSegmentLimit)
		return !feed.IsTrimmed(err)
	}))
}

// buildSegment returns the generations from after+1 to at most last: the first one, and as many more as fit maxBytes.
func (a *archiver) buildSegment(ctx context.Context, historyID, after, last uint64, maxBytes int) (*outboxpb.ArchiveSegment, error) {
	// Generation 1 has no entries, so it stands for its own predecessor.
	previous, err := a.groups.cuts.ReadCuts(ctx, max(after, 1), 1)
	if err != nil {
		return nil, err
	}
	segment := &outboxpb.ArchiveSegment{Set: uint32(a.node.Spec.Set), AfterGeneration: after, AfterTerm: previous[0].Term}
	var readers []*streamChangeReader
	for _, member := range a.groups.livePartitions {
		readers = append(readers, newStreamChangeReader(member, previous[0]))
	}
	for byteCount, through := 0, after; through < last && byteCount < maxBytes; {
		generations, err := a.feed.ReadGenerations(ctx, through+1, last)
		if err != nil {
			return nil, err
		}
		for _, generation := range generations {
			// The changes count towards maxBytes: each has its stream's source checkpoint, which can far exceed the events.
			for _, reader := range readers {
				if err := reader.addChanges(generation, generations[len(generations)-1].Cut); err != nil {
					return nil, err
				}
			}
			if byteCount += generation.SizeVT(); byteCount > maxBytes && through != after {
				break
			}
			segment.Generations = append(segment.Generations, generation)
			through = generation.Cut.Generation
		}
	}
	segment.Partitions = a.findStreams(ctx, historyID, after)
	return segment, nil
}

// findStreams returns the set's streams after generation. If its segment is missing or has no table, it returns the applied ones, which are later.
func (a *archiver) findStreams(ctx context.Context, historyID, generation uint64) []*outboxpb.PartitionStreams {
	if a.streams != nil && a.streamsGeneration == generation {
		return a.streams
	}
	if generation > 0 {
		if loaded, err := a.archive.LoadSegment(ctx, historyID, generation); err == nil && len(loaded.Partitions) > 0 {
			return archive.ComputeFinalStreams(archive.TruncateSegment(loaded, generation))
		}
	}
	var partitions []*outboxpb.PartitionStreams
	for _, member := range a.groups.livePartitions {
		streams := &outboxpb.PartitionStreams{Partition: uint32(member.index)}
		if generation > 0 {
			streams.Offset, streams.Streams = member.listStreams()
		}
		partitions = append(partitions, streams)
	}
	return partitions
}

// listStreams returns the applied streams and the offset of the newest data entry.
func (m *partitionMember) listStreams() (offset uint64, records []*outboxpb.StreamRecord) {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	for _, stream := range m.state.Streams {
		records = append(records, stream.Record)
	}
	return m.state.GetEnd().Offset, records
}
