// Package archiver copies the generations of one outbox set to the archive in the backup location, and removes the
// segments that no backup needs. Every node of the set runs one, and one of them is the writer. No append waits for it.
//
// Invariants:
//   - A segment holds only committed generations, and a generation number has one content. So two writers at once, or a
//     late upload from disks that a rollback has discarded, do no harm.
//   - Nothing is written to a location without the marker, or by a node whose head is below the archive's end.
//   - A node removes only segments below the backups that it has listed itself, and never the newest segment.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// writerCheckTimeout is how long a node waits for a candidate writer to report that it serves.
const writerCheckTimeout = 250 * time.Millisecond

// Partition is this node's member of a live partition.
type Partition struct {
	Index int
	Group *replication.Group
	// ListStreams returns the applied streams and the offset of the newest data entry.
	ListStreams func() (offset uint64, records []*outboxpb.StreamRecord)
}

// Config is what an Archiver needs from its node.
type Config struct {
	Node    *node.Node
	Cuts    cutlog.Log
	Feed    *feed.Feed
	Archive *archive.Archive
	// Partitions are the live partitions of the node's set.
	Partitions []Partition
	// ListMembers returns the nodes of the set, in an order that they agree on.
	ListMembers func() []string
	// GetEndedNames returns the ended backfills as of the head. It is nil outside set 0.
	GetEndedNames func() outboxpb.EndedNames
	// Failures counts the attempts that fail.
	Failures prometheus.Counter
}

// Archiver writes and trims the archive of a set. WriteSegments and RemoveSegments must each run once.
type Archiver struct {
	config   Config
	interval time.Duration
	isWriter atomic.Bool
	// isTableOmitted is whether this node's last segment had no stream table, so that the next depends on the backups.
	isTableOmitted atomic.Bool
	// locationErr is the error of the latest listing of the archive.
	locationErr atomic.Pointer[error]

	// The other fields belong to WriteSegments.
	builder segmentBuilder
	stall   stallDetector
	// listingTime is when the archive was last listed, or zero if that must be repeated.
	listingTime time.Time
	// segmentLimit bounds the size of the next segment.
	segmentLimit int
}

// New returns an Archiver. It does no I/O.
func New(config Config) *Archiver {
	// A round of erasure waits for several listings, as a checkpoint interval does.
	roundInterval := erasure.Timing{Deadline: config.Node.Config.GetErasureDeadline()}.GetBackupDelay()
	checkpointInterval := min(config.Node.Config.Checkpoint.Interval, roundInterval)
	a := &Archiver{
		config:       config,
		interval:     backup.ComputeArchiveInterval(checkpointInterval),
		builder:      segmentBuilder{config: config},
		stall:        stallDetector{timeout: backup.ComputeStallTimeout(checkpointInterval)},
		segmentLimit: MinSegmentLimit,
	}
	a.locationErr.Store(new(error))
	return a
}

// CheckLocation returns the error of this node's latest listing of the archive, such as backup.ErrUnmarked, or one for a
// gap at which a restore would stop.
func (a *Archiver) CheckLocation() error {
	return cmp.Or(*a.locationErr.Load(), a.config.Archive.CheckGaps())
}

// WriteSegments extends the archive, whenever this node is the writer, until ctx ends.
func (a *Archiver) WriteSegments(ctx context.Context) error {
	return wait.Repeat(ctx, a.config.Node.Logger, a.interval, "cannot archive the log", func() error {
		err := a.updateArchive(ctx)
		if err != nil {
			// The location may be another one when it answers again.
			a.listingTime = time.Time{}
		}
		return a.countFailure(err)
	})
}

func (a *Archiver) countFailure(err error) error {
	if err != nil {
		a.config.Failures.Inc()
	}
	return err
}

func (a *Archiver) updateArchive(ctx context.Context) error {
	available := a.config.Feed.GetAvailableGeneration()
	head := a.config.Cuts.GetHeadCut()
	if available == 0 {
		return nil
	}
	isSelected := a.isSelectedWriter(ctx)
	isListingDue := time.Since(a.listingTime) >= backup.ListingIntervalFactor*a.interval || isSelected && !a.isWriter.Load()
	if isListingDue {
		if err := a.listArchive(head, available); err != nil {
			a.isWriter.Store(false)
			return err
		}
	}
	// A backlog can take minutes, in which another node may be selected and would upload the same.
	selectionTime := time.Now()
	shouldWrite := func() bool {
		if time.Since(selectionTime) >= a.interval {
			isSelected, selectionTime = a.isSelectedWriter(ctx), time.Now()
		}
		return isSelected || a.stall.isSubstituting(time.Now())
	}
	if !shouldWrite() {
		a.isWriter.Store(false)
		return nil
	}
	if err := a.config.Archive.CheckHeadIsCurrent(); err != nil {
		a.isWriter.Store(false)
		return err
	}
	a.isWriter.Store(true)
	var namesErr error
	if a.config.GetEndedNames != nil {
		namesErr = a.config.Archive.StoreBackfillNames(head, a.config.GetEndedNames())
	}
	return errors.Join(namesErr, a.extendArchive(ctx, head, available, shouldWrite))
}

// listArchive refreshes the segments, and begins a substitution if they have stalled below available.
func (a *Archiver) listArchive(head *outboxpb.Cut, available uint64) error {
	setArchive := a.config.Archive
	err := setArchive.RefreshSegments(head.HistoryId)
	a.locationErr.Store(&err)
	if errors.Is(err, backup.ErrUnmarked) && token.IsFirstReleaseHistory(head.HistoryId) && a.config.Node.IsServing() {
		return errors.Join(err, setArchive.MarkIfBackupsAreCurrent(head))
	}
	if err != nil {
		return err
	}
	a.listingTime = time.Now()
	// A writer cannot fill a gap below its own trimmed log, but another node may.
	end := setArchive.GetSegments().FindGaplessEnd(setArchive.GetTrimGeneration(head))
	if a.stall.observeListing(end, available, a.listingTime) {
		a.config.Failures.Inc()
		a.config.Node.Logger.Warn("the archive has a gap or does not grow; this node writes it",
			"archived_generation", end, "available_generation", available)
	}
	return nil
}

// isSelectedWriter reports whether this node is the first serving follower of the set's first partition. The leader
// writes only if none serves, because its link already carries every event three times.
func (a *Archiver) isSelectedWriter(ctx context.Context) bool {
	leadership, _ := a.config.Partitions[0].Group.WatchLeadership()
	members := a.config.ListMembers()
	leaderIndex := slices.Index(members, leadership.Leader)
	if leaderIndex < 0 {
		return false
	}
	for _, follower := range slices.Concat(members[leaderIndex+1:], members[:leaderIndex]) {
		if a.isMemberServing(ctx, follower) {
			return follower == a.config.Node.Name
		}
	}
	return leadership.Leader == a.config.Node.Name
}

// isMemberServing does not dial this node, whose address may be reachable only for others.
func (a *Archiver) isMemberServing(ctx context.Context, member string) bool {
	if member == a.config.Node.Name {
		return a.config.Node.IsServing()
	}
	ctx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
	defer cancel()
	return a.config.Node.WaitUntilServing(ctx, member) == nil
}

// extendArchive writes segments until the archive reaches available, or shouldWrite returns false. It prepares each
// during the upload of the previous one. Uploads do not overlap, so they leave no gap.
func (a *Archiver) extendArchive(
	ctx context.Context, head *outboxpb.Cut, available uint64, shouldWrite func() bool,
) error {
	var upload errgroup.Group
	nextLimit := a.segmentLimit
	segments := a.config.Archive.GetSegments()
	for {
		next, err := a.builder.prepareSegment(ctx, head, segments, available, a.segmentLimit)
		err = cmp.Or(upload.Wait(), err)
		a.segmentLimit = nextLimit
		if err != nil || next == nil || !shouldWrite() {
			return err
		}
		a.isTableOmitted.Store(!next.HasTable)
		upload.Go(func() error {
			start := time.Now()
			nextLimit = MinSegmentLimit
			if err := a.config.Archive.AddSegment(next); err != nil {
				return err
			}
			nextLimit = a.stall.computeSegmentLimit(next.DecodedBytes, time.Since(start))
			return nil
		})
		segments = segments.Insert(next.Key)
	}
}
