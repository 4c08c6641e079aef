// Package sequencer decides what each generation holds. It does no I/O and reads no clock.
//
// Invariants of consecutive cuts:
//   - The generation increases by one, except at the start of an epoch. The history id and the layout are constant, and no offset decreases.
//   - An offset is the end of a committed entry, so a transaction is split only by a span (P6).
//   - A span delivers no other entry and no change of control, and in an open cluster begins only after the coordinators hold it.
//   - A backfill ends in the cut that admits its end record, which follows all its chunks.
//
// P7 does not depend on which committed entries a cut takes: an append is acknowledged only after
// its cut, and a stream's entries are in one partition. So a cut may be capped in any way.
package sequencer

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// MaxCutBytes caps the entries of one cut. The last position or chunk that is taken may exceed it.
const MaxCutBytes = 8 << 20

// Stores lists the stores in the order in which their shards are numbered.
var Stores = []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT}

// NewGenesis returns generation 1. partitionCount includes the bulk partition.
func NewGenesis(historyID uint64, partitionCount int, layout []uint32, isOpen bool) *outboxpb.Cut {
	cut := &outboxpb.Cut{
		Generation: 1, HistoryId: historyID, Offsets: make([]uint64, partitionCount), ByteCounts: make([]uint64, partitionCount),
		ChangedStores: Stores, Schema: &genpinv1.Schema{}, Layout: layout, FormatVersion: format.Current,
	}
	if isOpen {
		cut.OpenGeneration = 1
	}
	return cut
}

// GetGenesisGeneration returns the first generation of the log that cut belongs to.
func GetGenesisGeneration(cut *outboxpb.Cut) uint64 { return max(cut.GetRestoreGeneration(), 1) }

// CheckSuccessor returns an error unless next may follow previous, which is nil before the genesis record.
func CheckSuccessor(previous, next *outboxpb.Cut) error {
	expected := max(previous.GetGeneration()+1, GetGenesisGeneration(next))
	if epoch := lineage.Lineage(next.Lineage).GetNewestEpoch(); epoch != nil && epoch.ParentGeneration == previous.GetGeneration() {
		expected = epoch.FirstGeneration
	}
	if next.Generation != expected || expected <= previous.GetGeneration() || previous != nil && next.HistoryId != previous.HistoryId {
		return fmt.Errorf("generation %d of history %d cannot follow generation %d of history %d",
			next.Generation, next.HistoryId, previous.GetGeneration(), previous.GetHistoryId())
	}
	for index, offset := range previous.GetOffsets() {
		if index >= len(next.Offsets) || next.Offsets[index] < offset {
			return fmt.Errorf("generation %d lowers offset %d of partition %d", next.Generation, offset, index)
		}
	}
	return nil
}

// FindBackfill returns the latest backfill of store at cut, or nil.
func FindBackfill(cut *outboxpb.Cut, store genpinv1.Store) *outboxpb.BackfillRecord {
	for _, backfill := range cut.GetBackfills() {
		if backfill.Store == store {
			return backfill
		}
	}
	return nil
}

// HasAdmitted reports whether cut holds the first eventCount events of the backfill of store that began at beginGeneration.
func HasAdmitted(cut *outboxpb.Cut, store genpinv1.Store, beginGeneration, eventCount uint64) bool {
	backfill := FindBackfill(cut, store)
	return backfill.GetBeginGeneration() > beginGeneration || backfill.GetBeginGeneration() == beginGeneration && backfill.GetAdmittedEventCount() >= eventCount
}

// GetControlChange returns the StoreControl that takes effect at cut, or nil if store's is unchanged.
func GetControlChange(cut *outboxpb.Cut, store genpinv1.Store) *genpinv1.StoreControl {
	if !slices.Contains(cut.ChangedStores, store) {
		return nil
	}
	control := &genpinv1.StoreControl{Schema: cut.Schema, Lineage: cut.Lineage, OpenGeneration: cut.OpenGeneration, FormatVersion: cut.FormatVersion}
	control.Format_5Generation = cut.Format_5Generation
	control.ErasureGeneration = cut.Erasure.GetRoundGeneration()
	if backfill := FindBackfill(cut, store); IsOpen(backfill) {
		control.BackfillGeneration = backfill.BeginGeneration
	}
	return control
}

// Draft is the cut that would follow a committed one. It never modifies that cut.
type Draft struct {
	Cut     *outboxpb.Cut
	Schema  *genpinv1.Schema
	Lineage lineage.Lineage
	// IsChanged is false if the cut is not worth a generation.
	IsChanged bool
	// ByteCount is the size of the entries that the cut adds.
	ByteCount uint64
}

// NewDraft returns an unchanged successor of head, at which currentSchema and currentLineage are in effect.
func NewDraft(head *outboxpb.Cut, currentSchema *genpinv1.Schema, currentLineage lineage.Lineage) *Draft {
	return &Draft{Schema: currentSchema, Lineage: currentLineage, Cut: &outboxpb.Cut{
		Generation: head.Generation + 1, HistoryId: head.HistoryId,
		Offsets: slices.Clone(head.Offsets), ByteCounts: slices.Clone(head.ByteCounts), Terms: slices.Clone(head.Terms),
		OpenGeneration: head.OpenGeneration, TrimGeneration: head.TrimGeneration, Backfills: head.Backfills, Layout: head.Layout,
		Sources: head.Sources, DeletedSources: head.DeletedSources, Span: head.Span, PartialEntry: head.PartialEntry,
		DeliveredGeneration: head.DeliveredGeneration, RestoreGeneration: head.RestoreGeneration, PausedStores: head.PausedStores,
		FormatVersion: head.FormatVersion, Format_5Generation: head.Format_5Generation, Erasure: head.Erasure,
	}}
}

// AddLiveEntries advances the live partitions towards their committed positions, one position of each in turn,
// until the cut is full. A partition stops before a position that needs a span. committed is indexed by partition.
func (d *Draft) AddLiveEntries(committed [][]partition.Position) {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for index := range d.rotatePartitions(len(committed)) {
			position, exists := d.findNextPosition(index, committed[index])
			if exists && !position.NeedsSpan && d.ByteCount < MaxCutBytes {
				d.advancePartition(index, position)
				hasAdvanced = true
			}
		}
	}
}

// rotatePartitions yields the indexes below count, beginning with another one in each generation.
func (d *Draft) rotatePartitions(count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		first := int(d.Cut.Generation % uint64(count))
		for turn := range count {
			if !yield((first + turn) % count) {
				return
			}
		}
	}
}

// findNextPosition returns the first of a partition's ascending positions that the cut lacks.
func (d *Draft) findNextPosition(index int, positions []partition.Position) (partition.Position, bool) {
	next := sort.Search(len(positions), func(i int) bool {
		return positions[i].Offset > d.Cut.Offsets[index] && positions[i].ByteCount > d.Cut.ByteCounts[index]
	})
	if next == len(positions) {
		return partition.Position{}, false
	}
	return positions[next], true
}

// setOffset makes the cut end at the entry of position.
func (d *Draft) setOffset(index int, position partition.Position) {
	d.Cut.Offsets[index] = position.Offset
	if len(d.Cut.Terms) == 0 && position.Term != 0 {
		d.Cut.Terms = make([]uint64, len(d.Cut.Offsets))
	}
	if len(d.Cut.Terms) > 0 {
		d.Cut.Terms[index] = position.Term
	}
}

func (d *Draft) advancePartition(index int, position partition.Position) {
	d.ByteCount += position.ByteCount - d.Cut.ByteCounts[index]
	d.setOffset(index, position)
	d.Cut.ByteCounts[index] = position.ByteCount
	d.IsChanged = true
	d.setSources(index, position)
}

// BulkEntry is a committed entry of the bulk partition: a chunk, an end record, or a boundary of erasure, which has
// no Record.
type BulkEntry struct {
	Position partition.Position
	Record   *outboxpb.StreamRecord
}

// CountBulkEvents returns the number of events in next, the first bulk entry that the draft lacks.
func (d *Draft) CountBulkEvents(next BulkEntry) uint64 {
	if next.Record == nil {
		return 0
	}
	return next.Record.StagedEventCount - FindBackfill(d.Cut, partition.GetBulkStreamStore(next.Record.Name)).GetAdmittedEventCount()
}

// AddBulkEntry admits next, the first bulk entry that the draft lacks.
func (d *Draft) AddBulkEntry(next BulkEntry) error {
	if next.Record == nil {
		d.advancePartition(len(d.Cut.Offsets)-1, next.Position)
		return nil
	}
	store := partition.GetBulkStreamStore(next.Record.Name)
	current := FindBackfill(d.Cut, store)
	if current == nil || current.BeginGeneration != next.Record.Epoch || current.EndGeneration != 0 {
		return fmt.Errorf("bulk entry %d belongs to the %v backfill of generation %d, which is not open", next.Position.Offset, store, next.Record.Epoch)
	}
	backfill := proto.CloneOf(current)
	backfill.AdmittedEventCount, backfill.Phase = next.Record.StagedEventCount, next.Record.Phase
	if backfill.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
		backfill.EndGeneration = d.Cut.Generation
		d.Cut.EndedBackfills = append(d.Cut.EndedBackfills, NewBackfillState(backfill, next.Record))
		d.changeControl(store)
		d.completeBackfill(backfill)
	}
	d.setBackfill(backfill)
	d.advancePartition(len(d.Cut.Offsets)-1, next.Position)
	return nil
}

// UpdatePausedStores pauses the open backfills for which limiter has no room, and resumes the others.
func (d *Draft) UpdatePausedStores(limiter *HistoryLimiter) {
	var paused []genpinv1.Store
	for _, store := range Stores {
		if backfill := FindBackfill(d.Cut, store); IsOpen(backfill) && d.Cut.OpenGeneration != 0 && !limiter.CanAdmit(store) {
			paused = append(paused, store)
		}
	}
	d.IsChanged = d.IsChanged || !slices.Equal(paused, d.Cut.PausedStores)
	d.Cut.PausedStores = paused
}

// BeginBackfill opens a backfill of store. If one with the same name is open, it records the resumption, which ends its idle time.
// replacedGroup may be empty.
func (d *Draft) BeginBackfill(store genpinv1.Store, name, replacedGroup, owner string) error {
	if current := FindBackfill(d.Cut, store); IsOpen(current) {
		if err := CheckCallerOwns(current); err != nil {
			return err
		}
		if current.Name == name && replacedGroup != "" && replacedGroup != current.ReplacedGroup {
			return apierror.NewInvalidField("replaced_group", replacedGroup, "backfill %q began with %q", name, current.ReplacedGroup)
		}
		if current.Name == name {
			resumed := proto.CloneOf(current)
			resumed.ResumeGeneration, d.IsChanged = d.Cut.Generation, true
			d.setBackfill(resumed)
			return nil
		}
		return apierror.New(apierror.BackfillConflict, "name is %q, but the %s store has the open backfill %q with begin_generation %d; "+
			"if its caller has abandoned it, run `genpin backfill --store %[2]s --name %[3]q --cancel`",
			name, apierror.GetStoreName(store), current.Name, current.BeginGeneration).With(apierror.KeyStore, apierror.GetStoreName(store))
	}
	if replacedGroup != "" {
		if err := d.beginReplacement(store, replacedGroup); err != nil {
			return err
		}
	}
	if d.Cut.FormatVersion < format.V5 {
		owner = ""
	}
	d.setBackfill(&outboxpb.BackfillRecord{
		Store: store, Name: name, BeginGeneration: d.Cut.Generation, Phase: genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN,
		ReplacedGroup: replacedGroup, Owner: owner,
	})
	d.changeControl(store)
	return nil
}

func (d *Draft) setBackfill(backfill *outboxpb.BackfillRecord) {
	others := slices.DeleteFunc(slices.Clone(d.Cut.Backfills), func(other *outboxpb.BackfillRecord) bool { return other.Store == backfill.Store })
	d.Cut.Backfills = append(others, backfill)
}

// OpenCluster ends the initial load, unless it has ended.
func (d *Draft) OpenCluster() {
	if d.Cut.OpenGeneration == 0 {
		d.Cut.OpenGeneration = d.Cut.Generation
		d.changeControl(Stores...)
	}
}

// RaiseFormat raises the format version to version, unless it is that high. Every node must support version.
func (d *Draft) RaiseFormat(version uint32) {
	if d.Cut.FormatVersion < format.V5 && version >= format.V5 {
		d.Cut.Format_5Generation = d.Cut.Generation
	}
	if version > d.Cut.FormatVersion {
		d.Cut.FormatVersion = version
		d.changeControl(Stores...)
	}
}

// RaiseTrim raises the trim generation. That alone is worth a generation only if entries become
// trimmable: lastDataGeneration is at least the newest generation that holds one. Otherwise each
// backup of an idle cluster would cause the next.
func (d *Draft) RaiseTrim(generation, lastDataGeneration uint64) {
	generation = d.limitTrimGeneration(generation)
	if generation > d.Cut.TrimGeneration && generation < d.Cut.Generation {
		d.IsChanged = d.IsChanged || d.Cut.TrimGeneration < lastDataGeneration
		d.Cut.TrimGeneration = generation
	}
}

// RaiseDelivered raises the delivered generation. That alone is not worth a generation.
func (d *Draft) RaiseDelivered(generation uint64) {
	if generation > d.Cut.DeliveredGeneration && generation < d.Cut.Generation {
		d.Cut.DeliveredGeneration = generation
	}
}

func (d *Draft) changeControl(stores ...genpinv1.Store) {
	for _, store := range stores {
		if !slices.Contains(d.Cut.ChangedStores, store) {
			d.Cut.ChangedStores = append(d.Cut.ChangedStores, store)
		}
	}
	d.Cut.Schema = d.Schema
	d.Cut.Lineage = d.Lineage
	d.IsChanged = true
}
