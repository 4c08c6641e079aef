package capture

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
)

const partitionFilterCause = "a partition had a row filter or column list in the publication"

// listTablesWithPartitionFilter returns the tables whose filter can be removed without a change of their version: the
// publication needs no entry for a partition, so deleting one restores the previous catalog.
func (c *catalog) listTablesWithPartitionFilter() []*sourceTable {
	return slices.DeleteFunc(slices.Clone(c.tables), func(table *sourceTable) bool {
		return !slices.ContainsFunc(table.members, func(m *member) bool { return m != table.root && m.hasPublicationFilter })
	})
}

// checkCatalog is current.check, but first records that the tables with a partition filter need a copy.
func (a *attempt) checkCatalog(ctx context.Context, current *catalog) error {
	checkErr := current.check()
	if filtered := current.listTablesWithPartitionFilter(); len(filtered) > 0 {
		if err := a.invalidateTables(ctx, filtered); err != nil {
			return fmt.Errorf("%s; record that the table needs a copy: %w", checkErr.Error(), err)
		}
	}
	return checkErr
}

// invalidateTables makes this process and every later one copy the tables. It discards an interrupted copy, which
// would replay their changes from the slot.
func (a *attempt) invalidateTables(ctx context.Context, tables []*sourceTable) error {
	for _, table := range tables {
		a.copyCauses[table.Table] = partitionFilterCause
	}
	if a.writer == nil {
		// Opening the stream fences a running capture, and this one is about to exit.
		if isNeeded, err := a.needsInvalidation(ctx, tables); err != nil || !isNeeded {
			return err
		}
		if err := a.openWriter(ctx); err != nil {
			return err
		}
	}
	if err := a.writer.reset(ctx); err != nil {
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

// needsInvalidation reports whether the stream's saved state would continue one of tables from the slot.
func (a *attempt) needsInvalidation(ctx context.Context, tables []*sourceTable) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, a.CallTimeout)
	defer cancel()
	state, err := a.Client.GetStream(ctx, a.Mapping.Name)
	if err != nil && apierror.GetReason(err) != apierror.StreamNotFound {
		return false, err
	}
	saved, err := decodeCheckpoint(state.GetSourceCheckpoint())
	if err != nil || saved.Database != a.source.database {
		return false, err
	}
	_, hasChanged := invalidateRecords(saved.manifest, tables)
	return hasChanged || len(state.GetResumePosition()) > 0, nil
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
