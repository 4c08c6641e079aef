package postgres

import (
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// toastThresholdBytes is the size of a row above which PostgreSQL moves values to the TOAST table.
const toastThresholdBytes = 2032

// check verifies that no two rows give the same item, and that the slot will send what the mappings need.
// It leaves the replica identities of partitions to checkIdentities.
func (t *sourceTable) check() error {
	for _, member := range t.members {
		if err := t.checkMember(member); err != nil {
			return err
		}
	}
	if t.hasStaleInheritanceFlag() {
		return t.Errorf("it had an inheritance child, so PostgreSQL's catalog would not record another one; run ANALYZE %s", t.root.quotedName)
	}
	for _, attribute := range t.attributes {
		if err := t.checkGeneration(attribute); err != nil {
			return err
		}
	}
	for _, used := range t.types {
		if used.refersToObjects {
			return t.Errorf("column %q holds names of database objects, which change without an update of the row; leave it out of the mapping",
				t.attributes[used.columnIndex].name)
		}
	}
	for _, use := range t.binding.ListColumnUses() {
		if t.findUniqueKey(use.UniqueColumns) == 0 {
			return t.Errorf("%s: the columns %q do not include a primary key or unique constraint that is not deferrable, "+
				"so two rows could give the same item", use.Mapping, use.UniqueColumns)
		}
	}
	if t.root.kind == partitionedKind {
		return nil
	}
	return t.checkIdentities()
}

// checkIdentities verifies that the slot sends the previous values that the mappings need. A table that passes has a
// replica identity, so publishing it does not make the application's updates fail.
//
// A partition does not inherit its replica identity, so a new one can fail this. Capture still follows its table,
// because the first row that lacks a needed value causes a copy, which requires this check.
func (t *sourceTable) checkIdentities() error {
	for _, use := range t.binding.ListColumnUses() {
		for _, leaf := range listLeaves(t.members) {
			if err := t.checkIdentity(leaf, use); err != nil {
				return t.Errorf("%s: %w; run ALTER TABLE %s REPLICA IDENTITY FULL", use.Mapping, err, leaf.quotedName)
			}
		}
	}
	return nil
}

// hasStaleInheritanceFlag reports whether a child could come and go without a trace. While the flag is clear, a new
// child sets it, which changes the version of the table's catalog row.
func (t *sourceTable) hasStaleInheritanceFlag() bool {
	return t.root.hasInheritanceFlag && len(t.members) == 1
}

func (t *sourceTable) checkMember(m *member) error {
	switch {
	case m != t.root && !m.isPartition:
		return t.Errorf("%s inherits from it, and no constraint keeps their keys apart, so it cannot be captured; use partitions, or run ALTER TABLE %[1]s NO INHERIT %s",
			m.quotedName, t.root.quotedName)
	case m.kind != partitionedKind && (m.kind != ordinaryKind || !m.isLogged):
		return t.Errorf("%s is a view or an unlogged or foreign table, which cannot be captured", m.quotedName)
	case m.hasRowSecurity:
		return t.Errorf("row-level security on %s applies to capture's user, but not to the replication slot; give the user BYPASSRLS", m.quotedName)
	}
	return nil
}

func (t *sourceTable) checkGeneration(column attribute) error {
	switch {
	case column.generation == virtualGeneration && t.isInAnyIdentity(column.name):
		return t.Errorf("column %q is a virtual generated column, so PostgreSQL would refuse updates once the table is published "+
			"with REPLICA IDENTITY FULL; make it STORED", column.name)
	case column.generation == virtualGeneration && column.isUsed:
		return t.Errorf("column %q is a virtual generated column, which PostgreSQL does not replicate; make it STORED, or list the other columns", column.name)
	case column.generation == storedGeneration && column.isUsed && t.serverVersion < generatedColumnsVersion:
		return t.Errorf("column %q is a generated column, which PostgreSQL replicates only from version 18; list the other columns", column.name)
	}
	return nil
}

// checkIdentity accepts columns that fit a row together, whatever other columns the table has. PostgreSQL moves the
// largest values first, so it rarely moves these. An update that then lacks one causes a copy.
func (t *sourceTable) checkIdentity(leaf *member, use mapping.ColumnUse) error {
	var toastableBytes int64
	for _, name := range use.Columns {
		switch {
		case slices.Contains(leaf.identityColumns, name):
		case slices.Contains(use.IDColumns, name):
			return fmt.Errorf("column %q is not in the replica identity, so its previous value would be unknown", name)
		case name == use.VectorColumn && t.mayLackDocument(name):
			return fmt.Errorf("column %q is not in the replica identity, so it would be unknown whether a changed row had a document", name)
		case leaf.hasToastTable:
			toastableBytes += t.attributes[t.findColumn(name)].maxToastableBytes
			if toastableBytes > toastThresholdBytes {
				return fmt.Errorf("column %q can be stored as a TOAST value, which an update does not send", name)
			}
		}
	}
	return nil
}
