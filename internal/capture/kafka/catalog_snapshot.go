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

// snapshotPoint has the transaction id and the log position of a snapshot's records.
type snapshotPoint struct {
	XID      uint32 `json:"xid"`
	Position uint64 `json:"position"`
}

// maxSnapshotAge is the number of transaction ids after which a snapshotPoint is dropped, long before they wrap around.
const maxSnapshotAge = 1 << 30

// checkFirstCatalog fails if DDL that the snapshot has not seen may have changed items.
func (s *transactionSequencer) checkFirstCatalog(heartbeat *change) error {
	if s.positions.Catalog.HasEmptySnapshot {
		return s.checkEmptySnapshot(heartbeat)
	}
	snapshot, catalog := s.positions.Catalog.Snapshot, heartbeat.catalog
	later := xidRange{after: snapshot.XID, before: heartbeat.xid}
	unseen := later
	// A transaction with a lower id can have been running. A slot that was created with the snapshot, and has not advanced,
	// bounds those ids. The connector creates its publication just before, possibly within that bound.
	if catalog.slotPosition == snapshot.Position && catalog.slotXmin != 0 && int32(snapshot.XID-catalog.slotXmin) > 0 {
		unseen.after = catalog.slotXmin - 1
	}
	if err := s.checkUnseenDDL(catalog, later, later); err != nil {
		return err
	}
	if err := s.checkUnseenDDL(catalog, unseen, later); err != nil {
		return fmt.Errorf("%w; if it has preceded the snapshot, let the database's other slots pass it", err)
	}
	return nil
}

// checkEmptySnapshot is checkFirstCatalog for a snapshot without a record, whose transaction id is therefore unknown. A
// snapshot reads no row of a table that was rewritten after its start. Only a table that may have rows can lack items.
func (s *transactionSequencer) checkEmptySnapshot(heartbeat *change) error {
	catalog := heartbeat.catalog
	// The catalog_xmin of a slot that has not passed the snapshot is a lower bound. Without one, each rewrite counts.
	isBounded := catalog.slotXmin != 0 && catalog.slotPosition <= s.positions.Snapshot
	for index, t := range s.tables {
		table := &catalog.tables[index]
		var err error
		switch {
		case !slices.ContainsFunc(table.members, (*relation).mayHaveRows):
		case isBounded:
			err = table.findRecentDDL(catalog, xidRange{after: catalog.slotXmin - 1, before: heartbeat.xid}, s.firstColumnsByTopic[t.name])
		case slices.ContainsFunc(table.members, func(r *relation) bool { return r.mayHaveRows() && r.fileID != r.id }):
			err = newDDLError("may have been truncated or rewritten")
		}
		if err != nil {
			return fmt.Errorf("the table of topic %s had no row in the snapshot although its file is not empty, and %w, or run "+
				"VACUUM if it has no rows", t.name, err)
		}
	}
	return nil
}

func (r *relation) mayHaveRows() bool { return r.kind != partitionedKind && r.size != emptySize }

// checkOverlappingEnd is checkFirstCatalog for a transaction that was running during the snapshot, whatever the slot's age.
func (s *transactionSequencer) checkOverlappingEnd(end *change) error {
	state := &s.positions.Catalog
	if state.Snapshot.XID == 0 || state.last == nil {
		return nil
	}
	xid := uint32(parseCount([]byte(end.transactionID)))
	if int32(state.Snapshot.XID-xid) <= 0 {
		return nil
	}
	own := xidRange{after: xid - 1, before: xid + 1}
	if err := s.checkUnseenDDL(state.last, own, own); err != nil {
		return fmt.Errorf("%w%s", err, snapshotRemedy)
	}
	return nil
}

// checkUnseenDDL looks for the DDL of the transactions in unseen. Of the publication's, only that in unseenInPublication counts.
func (s *transactionSequencer) checkUnseenDDL(catalog *sourceCatalog, unseen, unseenInPublication xidRange) error {
	if unseenInPublication.contains(catalog.publication.xmin) {
		return errAlteredPublication
	}
	for index, t := range s.tables {
		table := &catalog.tables[index]
		err := cmp.Or(table.findRecentDDL(catalog, unseen, s.firstColumnsByTopic[t.name]), table.findLostPartition(catalog, unseen, s.rowCountByName))
		if root := table.members[0]; err == nil && unseenInPublication.contains(root.entryVersion) && len(root.publicationEntries) == 1 {
			err = newDDLError("has joined the publication")
		}
		if err != nil {
			return fmt.Errorf("the table of topic %s was altered during the snapshot, and %w", t.name, err)
		}
	}
	return nil
}

// findRecentDDL takes the columns of the table's first row if the mapping selects all.
func (t *catalogTable) findRecentDDL(catalog *sourceCatalog, recent xidRange, snapshotColumns []string) error {
	root := t.members[0]
	switch {
	case recent.contains(root.rowType.xmin):
		return newDDLError("was replaced, or has got another name, schema or owner")
	case recent.contains(root.schemaVersion):
		return newDDLError("may have been replaced together with its schema")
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
