package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
)

const partitionFilterCause = "a partition had a row filter or column list in the publication"

// partitionFilterError ends an attempt that has seen a row filter or column list on a partition of each of tables.
type partitionFilterError struct {
	// tables may be described only up to their members.
	tables []*sourceTable
	cause  error
}

func (e *partitionFilterError) Error() string { return e.cause.Error() }

func (e *partitionFilterError) Unwrap() error { return e.cause }

// listTablesWithPartitionFilter returns the tables whose filter can be removed without a change of their version: the
// publication needs no entry for a partition, so deleting one restores the previous catalog.
func (c *catalog) listTablesWithPartitionFilter() []*sourceTable {
	return slices.DeleteFunc(slices.Clone(c.tables), func(table *sourceTable) bool {
		return !slices.ContainsFunc(table.members, func(m *member) bool { return m != table.root && m.hasPublicationFilter })
	})
}

// recordPartitionFilters returns attemptErr. If that is a partitionFilterError, it first records that its tables need a copy.
func (a *attempt) recordPartitionFilters(ctx context.Context, attemptErr error) error {
	filterErr, hasFilter := errors.AsType[*partitionFilterError](attemptErr)
	if !hasFilter {
		return attemptErr
	}
	for _, table := range filterErr.tables {
		a.copyCauses[table.Table] = partitionFilterCause
		a.filteredTables[table.Table] = table
	}
	if err := a.invalidateFilteredTables(ctx); err != nil {
		return fmt.Errorf("%s; record that the table needs a copy: %w", attemptErr.Error(), err)
	}
	return attemptErr
}

// invalidateFilteredTables empties a.filteredTables, unless it fails.
func (a *attempt) invalidateFilteredTables(ctx context.Context) error {
	if len(a.filteredTables) == 0 {
		return nil
	}
	if err := a.invalidateTables(ctx, slices.Collect(maps.Values(a.filteredTables))); err != nil {
		return err
	}
	clear(a.filteredTables)
	return nil
}

// invalidateTables makes this process and every later one copy the tables. It discards an interrupted copy, which
// would replay their changes from the slot.
func (a *attempt) invalidateTables(ctx context.Context, tables []*sourceTable) error {
	if a.writer == nil {
		// Opening the stream fences a running capture, and this one is about to exit.
		if isNeeded, err := a.needsInvalidation(ctx, tables); err != nil || !isNeeded {
			return err
		}
		if err := a.openWriter(ctx); err != nil {
			return err
		}
	}
	if err := a.discardTransaction(ctx); err != nil {
		return err
	}
	records, hasChanged := invalidateRecords(a.writer.checkpoint.manifest, tables)
	if !hasChanged {
		return nil
	}
	invalidated, err := newManifest(records)
	if err != nil {
		return err
	}
	a.writer.checkpoint.manifest = invalidated
	return a.writer.save(ctx)
}

// needsInvalidation reports whether the stream's saved state would continue one of tables from the slot of a.source.
func (a *attempt) needsInvalidation(ctx context.Context, tables []*sourceTable) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, a.CallTimeout)
	defer cancel()
	// The slot is read first, because a running capture confirms only positions that it has saved.
	slot, err := a.source.findSlot(ctx, a.Mapping.Name)
	if err != nil || slot == nil {
		return false, err
	}
	state, err := a.Client.GetStream(ctx, a.Mapping.Name)
	if err != nil && apierror.GetReason(err) != apierror.StreamNotFound {
		return false, err
	}
	saved, err := decodeCheckpoint(state.GetSourceCheckpoint())
	if err != nil || saved.Database != a.source.database {
		return false, err
	}
	isSlotOwned := a.source.checkSlotOwner(a.Mapping.Name, slot, saved) == nil
	_, hasChanged := invalidateRecords(saved.manifest, tables)
	return isSlotOwned && (hasChanged || mayReplayTables(state.GetResumePosition(), tables)), nil
}

// invalidateRecords returns the records of saved, with a publication hash for tables that matches no catalog.
func invalidateRecords(saved manifest, tables []*sourceTable) (records map[string]tableRecord, hasChanged bool) {
	records = maps.Clone(saved.tables)
	for _, table := range tables {
		if record := records[table.root.quotedName]; record.Version.Publication != 0 {
			record.Version.Publication = 0
			records[table.root.quotedName] = record
			hasChanged = true
		}
	}
	return records, hasChanged
}
