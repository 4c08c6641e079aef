package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// checkDefinition fails if the table's topic cannot have all its changes.
func (t *catalogTable) checkDefinition(catalog *sourceCatalog) error {
	switch {
	case len(t.members) == 0 || t.members[0].kind == unpublishedKind:
		return errors.New("does not exist, or is not logged; correct the mapping or the table")
	case t.members[0].kind != partitionedKind && len(t.members) > 1:
		return errors.New("has inheriting tables, whose changes go to other topics; map tables without any")
	case t.members[0].kind == partitionedKind && !catalog.publishesViaRoot:
		return errors.New("is partitioned, and its changes go to the topics of its partitions; give the connector " +
			"publish.via.partition.root=true, and its publication publish_via_partition_root")
	case slices.ContainsFunc(t.members, func(r *relation) bool { return r.kind == unpublishedKind }):
		return errors.New("has an unlogged or foreign partition, whose changes the database does not publish; make it an ordinary table")
	case slices.ContainsFunc(t.members, func(r *relation) bool { return r.identity == "i" && r.hasOtherPrimaryKey }):
		return errors.New("has REPLICA IDENTITY USING INDEX, so its deletes lack the primary key; give it DEFAULT or FULL")
	case catalog.publishesViaRoot && slices.ContainsFunc(t.ancestors, func(r *relation) bool { return len(r.publicationEntries) > 0 }):
		return errors.New("is a partition, and its changes go to the topic of its partitioned table; map that table")
	case catalog.hasDetails && len(t.listPublicationEntries()) == 0:
		return errors.New("is not in the publication that heartbeat.action.query names; publish all its rows and operations")
	}
	return nil
}

// listPublicationEntries identifies each way in which the table is published.
func (t *catalogTable) listPublicationEntries() []string {
	entries, attachVersions := slices.Clone(t.members[0].publicationEntries), t.members[0].attachVersion
	for _, ancestor := range t.ancestors {
		// An ancestor's entry covers the table only while it is attached.
		for _, entry := range ancestor.publicationEntries {
			entries = append(entries, fmt.Sprint(entry, "@", attachVersions))
		}
		attachVersions += ancestor.attachVersion
	}
	return entries
}

// newDDLError continues a sentence about a table.
func newDDLError(format string, arguments ...any) error {
	return fmt.Errorf(format+"; finish that change", arguments...)
}

var (
	errRewritten     = newDDLError("was rewritten by an ALTER TABLE, which may have changed its values")
	errColumnDefault = newDDLError("has a new column with a default, which no record gives its rows")
)

// tableComparison compares a mapped table in two consecutive catalogs, in both of which it has passed checkDefinition.
type tableComparison struct {
	before, after *sourceCatalog
	// formerNames is the table's element of catalogState.FormerNamesByTopic. The comparison replaces it.
	formerNames []columnName
	checks      recordChecks
}

// compareTable fails if the items of the table at index may differ from its rows. It sets c.checks where only the records
// can tell.
func (c *tableComparison) compareTable(index int) error {
	before, after := &c.before.tables[index], &c.after.tables[index]
	oldRoot, root := before.members[0], after.members[0]
	oldEntries := before.listPublicationEntries()
	isOldEntry := func(entry string) bool { return slices.Contains(oldEntries, entry) }
	switch {
	case root.id != oldRoot.id:
		return newDDLError("was replaced")
	case root.rowType.isRewriteOf(oldRoot.rowType):
		return newDDLError("had another name, schema or owner for a time, so changes may be lost")
	case len(oldEntries) > 0 && !slices.ContainsFunc(after.listPublicationEntries(), isOldEntry):
		return newDDLError("has left the publication and returned, so changes may be lost")
	case root.fileID != oldRoot.fileID && isRewrittenByAlter(oldRoot, root):
		return errRewritten
	}
	// ATTACH PARTITION and DETACH PARTITION update the table and each of its columns. So can GRANT and REVOKE.
	mayHaveBeenAttached := c.after.publishesViaRoot && root.classVersion != oldRoot.classVersion && !after.hasUnchangedColumn(before)
	hasOtherGrants := after.hasChangedColumn(before, func(column catalogColumn) string { return column.grantDigest })
	mayHaveHadTemporaryParent := root.entryVersion == 0 && !hasOtherGrants
	if mayHaveBeenAttached && (mayHaveHadTemporaryParent || c.before.publishesPossibleParent(oldRoot) || c.after.publishesPossibleParent(root)) {
		return newDDLError("may have been a partition for a time, whose changes go to the topic of its partitioned table")
	}
	c.checks.MayHaveHadOtherName = root.rowType.xmin != oldRoot.rowType.xmin || mayHaveBeenAttached
	c.checks.MayHaveHadOtherSchema = root.schemaVersion != oldRoot.schemaVersion
	if err := c.comparePartitions(before, after); err != nil {
		return err
	}
	// A dropped column leaves the sum of defaultColumns, which can hide a new one.
	hasReplacedColumn := len(after.columns) > len(before.columns) &&
		after.hasChangedColumn(before, func(column catalogColumn) string { return column.Hash })
	for _, member := range after.members {
		previous := cmp.Or(c.before.relationByID[member.id], &relation{})
		hasNewDefault := member.defaultColumns > previous.defaultColumns || hasReplacedColumn && member.defaultColumns > 0
		// A named column that a row lacks has marked its items.
		if after.selectsAll && hasNewDefault && member.size != emptySize {
			return errColumnDefault
		}
		if member.hasOtherPrimaryKey && member.classVersion != previous.classVersion && member.uniqueIndexes.isRewriteOf(previous.uniqueIndexes) {
			return newDDLError("had REPLICA IDENTITY USING INDEX for a time, so its deletes may lack the primary key")
		}
		if member.classVersion != previous.classVersion || member.identity != previous.identity {
			c.checks.MayHaveHadOtherIdentity = true
		}
	}
	return c.compareColumns(before, after)
}

// publishesPossibleParent reports whether the publication has another partitioned table with the columns of table.
func (c *sourceCatalog) publishesPossibleParent(table *relation) bool {
	nameHashes := table.listNameHashes()
	for _, r := range c.relationByID {
		if r.kind == partitionedKind && r.id != table.id && len(r.publicationEntries) > 0 && slices.Equal(r.listNameHashes(), nameHashes) {
			return true
		}
	}
	return false
}

// isRewrittenByAlter tells the rewrite of ALTER TABLE from that of VACUUM FULL or CLUSTER. Those keep the TOAST table, and
// change only the columns that were added with a default, because they store those defaults in the rows.
func isRewrittenByAlter(before, after *relation) bool {
	hasOnlyStoredDefaults := after.alteredColumns > 0 && after.defaultColumns+after.alteredColumns == before.defaultColumns &&
		after.typeDigest == before.typeDigest
	return after.toastID != 0 && after.toastID != before.toastID || after.columnVersion != before.columnVersion && !hasOnlyStoredDefaults
}

// indexLeaves returns, by the id of each partition that can have rows, the sum of the attachVersion values up to the table.
func (t *catalogTable) indexLeaves() map[uint64]uint64 {
	versionByID := map[uint64]uint64{}
	for _, member := range t.members[1:] {
		versionByID[member.id] = versionByID[member.parentID] + member.attachVersion
	}
	for _, member := range t.members {
		if member.kind == partitionedKind {
			delete(versionByID, member.id)
		}
	}
	return versionByID
}

// hasStayedEmpty reports whether r has had no row since previous, which is nil if the previous catalog lacks r. Only
// VACUUM shrinks a file.
func (r *relation) hasStayedEmpty(previous *relation) bool {
	if previous == nil {
		previous = &relation{fileID: r.id}
	}
	return r.size == emptySize && r.fileID == previous.fileID && r.vacuumXID == previous.vacuumXID
}

// comparePartitions fails if rows may have joined or left the table with a partition. The database publishes neither.
func (c *tableComparison) comparePartitions(before, after *catalogTable) error {
	oldLeaves, leaves := before.indexLeaves(), after.indexLeaves()
	for id, oldVersion := range oldLeaves {
		previous, current := c.before.relationByID[id], c.after.relationByID[id]
		version, isMember := leaves[id]
		isReattached := isMember && version != oldVersion
		switch {
		case isMember && !isReattached && current.fileID == previous.fileID:
		case current != nil && current.hasStayedEmpty(previous):
		case previous.size == emptySize && (!isMember || current.size == emptySize):
			c.checks.MayHaveLostInserts = true
		case !isMember:
			return newDDLError("has gained or lost a partition that may have rows: %s has left it", previous.name)
		case isReattached:
			return newDDLError("has a partition that was detached and attached again, so changes may be lost: %s", current.name)
		default:
			return newDDLError("has a partition that was truncated or rewritten, which the database does not publish: %s", current.name)
		}
	}
	for _, member := range after.members {
		_, isLeaf := leaves[member.id]
		if _, wasLeaf := oldLeaves[member.id]; !isLeaf || wasLeaf {
			continue
		}
		previous := c.before.relationByID[member.id]
		isCreated := previous == nil && !c.hasAttachedLink(member, before)
		switch {
		case member.hasStayedEmpty(previous), isCreated && member.fileID == member.id:
		case isCreated && member.size == emptySize:
			c.checks.MayHaveLostInserts = true
		default:
			return newPartitionError(member)
		}
	}
	return nil
}

// hasAttachedLink reports whether partition or one of its ancestors that before lacks may have existed outside the table.
func (c *tableComparison) hasAttachedLink(partition *relation, before *catalogTable) bool {
	for r := partition; !slices.ContainsFunc(before.members, func(old *relation) bool { return old.id == r.id }); r = c.after.relationByID[r.parentID] {
		if r.wasAttached || c.before.relationByID[r.id] != nil {
			return true
		}
	}
	return false
}

func newPartitionError(partition *relation) error {
	return newDDLError("has gained or lost a partition that may have rows: %s may have got some before it became a partition, "+
		"or have been rewritten", partition.name)
}

// lacksNeededSize reports whether c has found a relation locked that has joined or left a mapped table since previous, or
// that was an empty partition.
func (c *sourceCatalog) lacksNeededSize(previous *sourceCatalog) bool {
	for index := range c.tables {
		before, after := previous.tables[index].members, c.tables[index].members
		for _, member := range slices.Concat(before, after) {
			old, current := previous.relationByID[member.id], c.relationByID[member.id]
			if member.id == before[0].id || current == nil || current.size != lockedSize {
				continue
			}
			if old == nil && current.wasAttached || old != nil && (old.size == emptySize || old.attachVersion != current.attachVersion) {
				return true
			}
		}
	}
	return false
}
