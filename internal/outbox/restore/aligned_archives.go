package restore

import (
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// segmentID names a segment among those of all sets.
type segmentID struct {
	set int
	key backup.Segment
}

// segmentReader returns a segment that the caller may modify, or a damageError.
type segmentReader func(context.Context, segmentID) (*outboxpb.ArchiveSegment, error)

// alignedArchives brings the archives of the outbox sets to one end, with segments that it derives from the stored
// ones.
//
// A set that was lost before the others has not archived their last generations. The cuts in their archives show
// whether it had entries in those. Up to the first that it had, its share of each generation is known to be empty.
type alignedArchives struct {
	// inventory includes the derived segments.
	*inventory
	outbox     *cluster.Outbox
	readStored segmentReader
	derived    map[segmentID]*outboxpb.ArchiveSegment
	// consistentGeneration is the newest complete generation up to which no set lacks a write.
	consistentGeneration uint64
}

func newAlignedArchives(outbox *cluster.Outbox, objects *inventory, readStored segmentReader) *alignedArchives {
	return &alignedArchives{
		inventory: objects.clone(), outbox: outbox, readStored: readStored,
		derived: map[segmentID]*outboxpb.ArchiveSegment{},
	}
}

// align ends the archives at options.MaxGeneration, and then extends the shorter ones as far as options allow.
func (a *alignedArchives) align(ctx context.Context, options *Options) error {
	for set := 0; set < len(a.archives) && options.MaxGeneration != 0; set++ {
		if err := a.truncateArchive(ctx, set, options.MaxGeneration); err != nil {
			return err
		}
	}
	longest := a.findLongestArchive()
	a.consistentGeneration = math.MaxUint64
	for set := range a.archives {
		if err := a.extendArchive(ctx, set, longest, false); err != nil {
			return err
		}
		a.consistentGeneration = min(a.consistentGeneration, a.archives[set].FindCompleteGeneration(math.MaxUint64))
	}
	if options.KeepsLaterWrites {
		return a.skipLostWrites(ctx, longest)
	}
	return nil
}

// skipLostWrites extends every archive toward that of the set longest. Each transaction and each replacement of a
// feature group stays whole or absent.
func (a *alignedArchives) skipLostWrites(ctx context.Context, longest int) error {
	for set, segments := range a.archives {
		if segments.GetEnd() == a.archives[longest].GetEnd() {
			continue
		}
		// The rest of a transaction that the archive has in part is lost.
		if err := a.truncateArchive(ctx, set, segments.FindCompleteGeneration(math.MaxUint64)); err != nil {
			return err
		}
		if err := a.extendArchive(ctx, set, longest, true); err != nil {
			return err
		}
	}
	// A later backup has its shard's part of the lost transactions, which the other shards would lack.
	for shard, backups := range a.backups {
		a.backups[shard] = slices.DeleteFunc(backups,
			func(b backup.Backup) bool { return b.Generation > a.consistentGeneration })
	}
	return nil
}

// hasLaterWrites reports whether skipLostWrites would restore more than generation.
func (a *alignedArchives) hasLaterWrites(generation uint64) bool {
	chain := a.archives[a.findLongestArchive()].FindChain(generation)
	return generation == a.consistentGeneration && chain.FindCompleteGeneration(math.MaxUint64) > generation
}

func (a *alignedArchives) findLongestArchive() (longest int) {
	for set, segments := range a.archives {
		if segments.GetEnd() > a.archives[longest].GetEnd() {
			longest = set
		}
	}
	return longest
}

// truncateArchive removes the generations above last from the archive of set.
func (a *alignedArchives) truncateArchive(ctx context.Context, set int, last uint64) error {
	chain := a.archives[set].FindChain(last)
	a.archives[set] = slices.DeleteFunc(a.archives[set], func(key backup.Segment) bool { return key.Through > last })
	if len(chain) == 0 || chain[0].After == last || a.archives[set].GetEnd() == last {
		return nil
	}
	segment, err := a.readSegment(ctx, segmentID{set, chain[0]})
	if err != nil {
		return err
	}
	a.addSegment(archive.TruncateSegment(segment, last))
	return nil
}

// extendArchive continues the archive of set with empty generations, whose cuts it takes from the set longest.
// It stops before the first in which a partition of set has advanced or, with skipsWrites, that needs the skipped writes.
func (a *alignedArchives) extendArchive(ctx context.Context, set, longest int, skipsWrites bool) error {
	segments := a.archives[set]
	chain := a.archives[longest].FindChain(segments.GetEnd())
	if len(segments) == 0 || len(chain) == 0 {
		return nil
	}
	previous, err := a.readSegment(ctx, segmentID{set, segments[len(segments)-1]})
	if err != nil {
		return err
	}
	// A stream table that is ahead of its segment would include the skipped writes.
	if err := a.addMissingTable(ctx, previous); err != nil {
		return err
	}
	last := archive.GetLastCut(previous)
	isDerivable := func(cut *outboxpb.Cut) bool {
		if skipsWrites {
			return (set != 0 || !finishesIncompleteReplacement(last, cut)) && !switchesToIncompletelySweptSlot(last, cut)
		}
		return !a.hasSetAdvanced(set, last, cut)
	}
	for _, key := range chain {
		other, err := a.readSegment(ctx, segmentID{longest, key})
		if err != nil {
			return err
		}
		previous = deriveEmptySegment(previous, other, isDerivable)
		a.addSegment(previous)
		if archive.GetLastCut(previous).GetGeneration() < key.Through {
			break
		}
	}
	return nil
}

// deriveEmptySegment returns the successor of previous that has the cuts of other, a segment of another set, up to
// the first that isDerivable refuses. It may have none.
func deriveEmptySegment(
	previous, other *outboxpb.ArchiveSegment, isDerivable func(*outboxpb.Cut) bool,
) *outboxpb.ArchiveSegment {
	last := archive.GetLastCut(previous)
	segment := &outboxpb.ArchiveSegment{
		Set: previous.Set, AfterGeneration: last.Generation, Partitions: archive.ComputeFinalStreams(previous),
	}
	for _, generation := range other.Generations {
		if generation.Cut.Generation <= last.Generation {
			continue
		}
		if !isDerivable(generation.Cut) {
			break
		}
		segment.Generations = append(segment.Generations, &outboxpb.ArchivedGeneration{Cut: generation.Cut})
	}
	segment.Lineage = lineage.Lineage(other.Lineage).Truncate(archive.GetLastCut(segment).GetGeneration())
	return segment
}

// finishesIncompleteReplacement reports whether cut has replaced a feature group by chunks that follow archived, the
// last cut of set 0. Without them, the group would lose its old rows and have only some of the new ones.
func finishesIncompleteReplacement(archived, cut *outboxpb.Cut) bool {
	before := sequencer.FindBackfill(archived, genpinv1.Store_STORE_FEATURE)
	after := sequencer.FindBackfill(cut, genpinv1.Store_STORE_FEATURE)
	return after.GetReplacedGroup() != "" && after.Phase == genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED &&
		(after.BeginGeneration != before.GetBeginGeneration() || after.AdmittedEventCount != before.AdmittedEventCount)
}

// switchesToIncompletelySweptSlot reports whether cut has replaced a feature group in a slot that was swept after archived, the
// last cut of a set. That sweep has not deleted the rows that the skipped writes of the set had deleted.
func switchesToIncompletelySweptSlot(archived, cut *outboxpb.Cut) bool {
	return slices.ContainsFunc(cut.Schema.GetFeatureGroups(), func(group *genpinv1.FeatureGroupSchema) bool {
		count := len(group.Replacements)
		return count > 1 && group.Replacements[count-1].SwitchGeneration == cut.Generation &&
			group.Replacements[count-2].SweepGeneration > archived.Generation
	})
}

func (a *alignedArchives) hasSetAdvanced(set int, earlier, later *outboxpb.Cut) bool {
	for index := range earlier.Offsets {
		hasAdvanced := later.Offsets[index] != earlier.Offsets[index] ||
			later.ByteCounts[index] != earlier.ByteCounts[index]
		if hasAdvanced && a.outbox.GetPartitionSet(index) == set {
			return true
		}
	}
	return false
}

// addSegment ignores a segment without generations.
func (a *alignedArchives) addSegment(segment *outboxpb.ArchiveSegment) {
	if len(segment.Generations) > 0 {
		id := segmentID{int(segment.Set), archive.IdentifySegment(segment)}
		a.derived[id] = segment
		a.archives[id.set] = a.archives[id.set].Insert(id.key)
	}
}

// readSegment is a segmentReader that also has the derived segments.
func (a *alignedArchives) readSegment(ctx context.Context, id segmentID) (*outboxpb.ArchiveSegment, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if segment, isDerived := a.derived[id]; isDerived {
		return proto.CloneOf(segment), nil
	}
	return a.readStored(ctx, id)
}

// addMissingTable gives segment a stream table that is valid for its last generation.
func (a *alignedArchives) addMissingTable(ctx context.Context, segment *outboxpb.ArchiveSegment) error {
	last := archive.GetLastCut(segment)
	if archive.HasTableAt(segment, last) {
		return nil
	}
	set := int(segment.Set)
	readSegment := func(key backup.Segment) (*outboxpb.ArchiveSegment, error) {
		return a.readSegment(ctx, segmentID{set, key})
	}
	streams, oldestRequired, err := archive.CollectStreams(a.archives[set], last.Generation, readSegment)
	if err != nil {
		return err
	}
	if streams == nil {
		err := fmt.Errorf("the archive of outbox set %d lacks the streams at generation %d, "+
			"because it lacks generation %d",
			set, last.Generation, oldestRequired)
		return &damageError{err, func(objects *inventory) {
			objects.archives[set] = slices.DeleteFunc(objects.archives[set],
				func(key backup.Segment) bool { return key.After >= oldestRequired })
		}}
	}
	segment.Partitions = streams
	return nil
}
