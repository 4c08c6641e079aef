package kafka

import (
	"cmp"
	"fmt"
	"slices"
)

// No catalog is as old as a snapshot. The first one after it is therefore compared with the id of the snapshot's
// transaction: a catalog row with a later xmin was written by DDL that the snapshot may not have seen.

// xidRange has the transactions that got their ids between two others. It is empty if one of those is 0.
type xidRange struct{ after, before uint32 }

// contains allows for the wraparound of the ids.
func (r xidRange) contains(xid uint64) bool {
	return r.after != 0 && r.before != 0 && xid != 0 && int32(uint32(xid)-r.after) > 0 && int32(r.before-uint32(xid)) > 0
}

// checkUnchangedSinceSnapshot fails if DDL in recent may have changed the table's items. snapshotColumns has the columns of
// its rows if the mapping selects all, and rowCountByName each table that the snapshot has read.
func (t *catalogTable) checkUnchangedSinceSnapshot(
	catalog *sourceCatalog, recent xidRange, snapshotColumns []string, rowCountByName map[string]int,
) error {
	if err := cmp.Or(t.findRecentDDL(catalog, recent, snapshotColumns), t.findLostPartition(catalog, recent, rowCountByName)); err != nil {
		return fmt.Errorf("was altered during the snapshot, and %w", err)
	}
	return nil
}

func (t *catalogTable) findRecentDDL(catalog *sourceCatalog, recent xidRange, snapshotColumns []string) error {
	root := t.members[0]
	switch {
	case recent.contains(root.rowType.xmin):
		return newDDLError("was replaced, or has got another name, schema or owner")
	case recent.contains(root.entryVersion) && len(root.publicationEntries) == 1:
		return newDDLError("has joined the publication")
	case slices.ContainsFunc(t.listLabels(catalog), func(label enumLabel) bool { return recent.contains(label.Version) }):
		return newDDLError("has a mapped enum with a value that was added or renamed")
	}
	// isAttached has the members that may have joined the table with rows.
	isAttached := map[uint64]bool{}
	for _, member := range t.members {
		if member != root {
			isAttached[member.id] = isAttached[member.parentID] || member.wasAttached && recent.contains(member.attachVersion)
		}
		switch {
		case member.kind == partitionedKind || member.hasStayedEmpty(nil):
		case isAttached[member.id]:
			return newPartitionError(member)
		case member.fileID != member.id && recent.contains(member.classVersion) && recent.contains(member.indexVersion):
			return newDDLError("may have been truncated or rewritten: %s", member.name)
		}
	}
	return t.findRecentColumnDDL(recent, snapshotColumns)
}

// findLostPartition needs a connector that also reads the partitions under their own names. Their counts alone prove
// nothing, because a snapshot with an existing slot reads each table at its own time.
func (t *catalogTable) findLostPartition(catalog *sourceCatalog, recent xidRange, rowCountByName map[string]int) error {
	root := t.members[0]
	missingCount := rowCountByName[root.name]
	for _, member := range t.members {
		if member.kind != partitionedKind && (member == root || !recent.contains(member.attachVersion)) {
			missingCount -= rowCountByName[member.name]
		}
	}
	isRead := func(r *relation) bool { _, exists := rowCountByName[r.name]; return exists }
	if missingCount <= 0 || len(t.members) > 1 && !slices.ContainsFunc(t.members[1:], isRead) {
		return nil
	}
	for name, rowCount := range rowCountByName {
		if r := catalog.relationByName[name]; rowCount > 0 && r != root && (r == nil || recent.contains(r.classVersion)) {
			return newDDLError("may have lost its partition %s", name)
		}
	}
	return nil
}

// findRecentColumnDDL relies on this: a name that passes between columns updates both, and a new default the relation too.
func (t *catalogTable) findRecentColumnDDL(recent xidRange, snapshotColumns []string) error {
	var alteredCount, oldNumber int
	hasNewColumn := false
	for _, column := range t.columns {
		if !recent.contains(column.version) {
			continue
		}
		alteredCount++
		if t.selectsAll && !slices.ContainsFunc(snapshotColumns, func(name string) bool { return hashName(name) == column.Hash }) {
			hasNewColumn = true
		} else if column.isUsed {
			oldNumber = column.Number
		}
	}
	if oldNumber != 0 && alteredCount > 1 {
		return newDDLError("may have given the name of its mapped column number %d to another column", oldNumber)
	}
	hasNewDefault := func(r *relation) bool { return r.defaultColumns > 0 && recent.contains(r.classVersion) }
	if hasNewColumn && len(snapshotColumns) > 0 && slices.ContainsFunc(t.members, hasNewDefault) {
		return errColumnDefault
	}
	return nil
}
