package postgres

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// catalog is what one snapshot of the source says about the mapped tables.
type catalog struct {
	publication *publication
	tables      []*sourceTable
	// versions has the version of the table at the same index.
	versions []tableVersion
}

// describeCatalog describes the tables of file, without checking them. It needs a transaction with one snapshot.
func (s *source) describeCatalog(ctx context.Context, file *mapping.File) (*catalog, error) {
	described, err := s.describePublication(ctx, file.Name)
	if err != nil {
		return nil, err
	}
	c := &catalog{publication: described}
	for _, mapped := range file.Tables {
		table, err := s.describeTable(ctx, mapped, described)
		if err != nil {
			return nil, err
		}
		c.tables = append(c.tables, table)
	}
	if described.oid == 0 {
		described.isViaPartitionRoot = c.hasPartitionedTable()
	}
	for _, table := range c.tables {
		c.versions = append(c.versions, table.getVersion(described))
	}
	return c, nil
}

// runInSnapshot calls read in a transaction with one new snapshot.
func (s *source) runInSnapshot(ctx context.Context, read func() error) error {
	if _, err := s.connection.Exec(ctx, beginSnapshotStatement); err != nil {
		return err
	}
	readErr := read()
	_, err := s.connection.Exec(ctx, "ROLLBACK")
	return errors.Join(readErr, err)
}

// runAndReleaseLocks calls read, and releases the locks that it took. If a copy kept those on the catalog, its other
// connections could wait behind a VACUUM FULL or REINDEX that waits for the copy.
func (s *source) runAndReleaseLocks(ctx context.Context, read func() error) error {
	if s.connection.PgConn().TxStatus() == 'I' {
		return read()
	}
	if _, err := s.connection.Exec(ctx, "SAVEPOINT catalog_read"); err != nil {
		return err
	}
	readErr := read()
	_, err := s.connection.Exec(ctx, "ROLLBACK TO catalog_read; RELEASE catalog_read")
	return cmp.Or(readErr, err)
}

// readCatalog is describeCatalog in a transaction of its own.
func (s *source) readCatalog(ctx context.Context, file *mapping.File) (current *catalog, err error) {
	err = s.runInSnapshot(ctx, func() (err error) {
		current, err = s.describeCatalog(ctx, file)
		return err
	})
	return current, err
}

// clearInheritanceFlags analyzes the tables that no longer have inheritance children. PostgreSQL skips a table that is
// locked or that the user may not analyze, which check then refuses.
func (s *source) clearInheritanceFlags(ctx context.Context, tables []*sourceTable) error {
	for _, table := range tables {
		_, err := s.connection.Exec(ctx, "ANALYZE (SKIP_LOCKED) "+table.root.quotedName)
		// From version 17, ANALYZE has this search_path in every session.
		if isFunctionError(err) && !isTransient(err) {
			return table.Errorf("it had an inheritance child, so it must be analyzed, but an index or statistics expression calls a function that "+
				"fails with search_path = pg_catalog; run ALTER FUNCTION with SET search_path on it: %w", err)
		}
		if err != nil {
			return table.Errorf("it had an inheritance child, so it must be analyzed; run ANALYZE %s, which failed for capture: %w", table.root.quotedName, err)
		}
	}
	return nil
}

func (c *catalog) listTablesWithStaleInheritanceFlag() []*sourceTable {
	return slices.DeleteFunc(slices.Clone(c.tables), func(table *sourceTable) bool { return !table.hasStaleInheritanceFlag() })
}

// check verifies that every table can be captured once it is published.
func (c *catalog) check() error {
	tableByMember := map[uint32]*sourceTable{}
	for _, table := range c.tables {
		if err := table.check(); err != nil {
			return err
		}
		// Its rows would be sent under the name, and with the filter, of any ancestor that is published for a while.
		if table.root.isPartition && c.hasPartitionedTable() {
			return table.Errorf("it is a partition, so it cannot be captured if it or another mapped table is " +
				"partitioned; map the table at the top of its hierarchy, or no partitioned table")
		}
		if err := c.publication.checkTable(table); err != nil {
			return err
		}
		for _, m := range table.members {
			if other := tableByMember[m.oid]; other != nil {
				return table.Errorf("%s is also mapped as %s or as its partition; map only one of the two", m.quotedName, other)
			}
			tableByMember[m.oid] = table
		}
	}
	return mapping.CheckComparedTypes(c.listBindings())
}

func (c *catalog) listBindings() []*mapping.Binding {
	var bindings []*mapping.Binding
	for _, table := range c.tables {
		bindings = append(bindings, table.binding)
	}
	return bindings
}

func (c *catalog) listColumns() [][]mapping.Column {
	var columns [][]mapping.Column
	for _, table := range c.tables {
		columns = append(columns, table.columns)
	}
	return columns
}

func (c *catalog) listUnpublishedTables() []*sourceTable {
	return slices.DeleteFunc(slices.Clone(c.tables), c.publication.hasTable)
}

// hasPartitionedTable reports whether a relation can join a table and leave it again without a trace in the catalog.
func (c *catalog) hasPartitionedTable() bool {
	return slices.ContainsFunc(c.tables, func(table *sourceTable) bool { return table.root.kind == partitionedKind })
}

// lacksRootOption reports whether the publication needs publish_via_partition_root, and does not have it.
func (c *catalog) lacksRootOption() bool {
	return c.hasPartitionedTable() && !c.publication.isViaPartitionRoot
}

func (c *catalog) newManifest() (manifest, error) {
	records := map[string]tableRecord{}
	for index, table := range c.tables {
		records[table.root.quotedName] = tableRecord{Version: c.versions[index], KeySpaces: table.binding.ListKeySpaces()}
	}
	return newManifest(records)
}

// newManifestWithoutKeySpaces returns the manifest of a stream that did not record its key spaces. It claims none,
// because nothing tells the stream's items from another producer's.
func (c *catalog) newManifestWithoutKeySpaces() (manifest, error) {
	current, err := c.newManifest()
	if err != nil {
		return manifest{}, err
	}
	for name, record := range current.tables {
		record.KeySpaces = nil
		current.tables[name] = record
	}
	return newManifest(current.tables)
}
