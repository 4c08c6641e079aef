package postgres

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// replicator implements capture.Source. It holds the state that outlives a connection to the source.
type replicator struct {
	sourceConfig sourceConfig

	// gap and copyCauses hold what the slot has shown to need a copy of all tables, or of one.
	gap        string
	copyCauses map[*mapping.Table]string
	// emptinessProofs is the result of the last proveNewPartitionsEmpty.
	emptinessProofs map[partitionID]emptinessProof
	// reportedSlots are the names of the unused slots that this process has logged.
	reportedSlots map[string]bool
	// publishedTables are those that this process has seen in the publication.
	publishedTables map[publishedTable]bool
	// isCopyDiscarded is true if the last attempt failed in a way that continuing its copy would not overcome.
	isCopyDiscarded bool
	// hasInterruptedRead is true from a transient failure in reading a copy's rows until a copy is saved. The cause may
	// be tcp_user_timeout on a throttled connection, which would then end every attempt.
	hasInterruptedRead bool
	// hasContendedLeaves is true from a deadlock, or a rewrite between a copy's snapshot and its locks, until a copy is
	// saved.
	hasContendedLeaves bool
	// hasContendedIndexes is true from a deadlock in spite of the early locks of hasContendedLeaves until a copy is
	// saved.
	hasContendedIndexes bool
}

type publishedTable struct {
	database databaseID
	oid      uint32
}

// NewSource returns the source for a PostgreSQL connection string, which is never logged. It does not connect.
func NewSource(sourceURL string) (capture.Source, error) {
	config, err := parseSourceURL(sourceURL)
	if err != nil {
		return nil, err
	}
	return &replicator{
		sourceConfig: config, copyCauses: map[*mapping.Table]string{}, publishedTables: map[publishedTable]bool{},
		reportedSlots: map[string]bool{},
	}, nil
}

// RunAttempt implements capture.Source.
func (r *replicator) RunAttempt(ctx context.Context, sink *capture.Sink) error {
	err := (&attempt{replicator: r, Sink: sink}).run(ctx)
	copyNeeded, isCopyNeeded := errors.AsType[*copyNeededError](err)
	r.isCopyDiscarded = isCopyNeeded || !isTransient(err)
	switch {
	case errors.Is(err, errCatalogChanged):
	case isCopyNeeded && copyNeeded.table == nil:
		r.gap = copyNeeded.Error()
	case isCopyNeeded:
		r.copyCauses[copyNeeded.table.Table] = copyNeeded.Error()
	default:
		return err
	}
	return nil
}

// IsTransient implements capture.Source.
func (r *replicator) IsTransient(err error) bool { return isTransient(err) }

// ReleaseIfEmpty implements capture.Source. It drops the slot.
func (r *replicator) ReleaseIfEmpty(ctx context.Context, sink *capture.Sink) (bool, error) {
	a := &attempt{replicator: r, Sink: sink}
	if err := a.openWriter(ctx); err != nil || a.writer.checkpoint.manifest.hasItems() {
		return false, err
	}
	if err := a.fetchSlotName(ctx); err != nil {
		return false, err
	}
	source, err := a.connectPrimary(ctx)
	if err != nil {
		return false, err
	}
	defer source.connection.Close(ctx)
	slot, err := source.findSlot(ctx, a.slotName)
	if err == nil {
		err = source.dropSlot(ctx, a.slotName, slot)
	}
	return err == nil, err
}
