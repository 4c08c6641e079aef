package kafka

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture/record"
)

// catalogPrefix is that of the logical messages of the heartbeat.action.query in docs/capture-kafka.md.
const catalogPrefix = "genpin"

// sourceCatalog is what a heartbeat has read about the database's tables. Debezium writes no record for DDL, so
// only two catalogs show that it has changed the rows of a table.
type sourceCatalog struct {
	publishesViaRoot bool
	maxID            uint64
	// slotPosition is the confirmed_flush_lsn of the connector's slot, or 0.
	slotPosition uint64
	publication  rowVersion
	labelsByEnum map[uint64][]enumLabel
	// hasDetails is false for an earlier form of the query, which does not read the publication's entries.
	hasDetails bool
	// members has, for each table of the mapping, that table and then its descendants, or nothing if it does not exist.
	members [][]relation
	// The following fields have an element for each table of the mapping. ancestors are the tables that it is a partition of.
	ancestors   [][]relation
	selectsAll  []bool
	usedColumns [][]usedColumn
}

// relation is a row of pg_class.
type relation struct {
	id, parentID         uint64
	name, kind, identity string
	// hasOtherPrimaryKey is "t" if it has a primary key whose index was not made its replica identity.
	hasOtherPrimaryKey string
	// fileID changes when the rows are rewritten, and columnVersion when a column is altered.
	fileID, columnVersion uint64
	// defaultColumns is the sum of the numbers of the columns that were added with a default since the last rewrite, and
	// alteredColumns that of the columns which changed in the same transaction as the relation itself.
	defaultColumns, alteredColumns uint64
	// typeVersion changes with a column's type or default.
	typeVersion uint64
	// The following fields are from the catalog's details. publicationEntries has the id of each row that puts all its changes
	// in the publication. wasAttached says that it became a partition after the transaction that created it.
	publicationEntries []string
	wasAttached        bool
	columns            []string
	// attachVersion is the xmin of its row of pg_inherits, or 0.
	attachVersion uint64
	// rowType is its row of pg_type, which changes only with the table's name, schema and owner.
	rowType rowVersion
}

const entrySeparator = "/"

// rowVersion shows DDL that was undone between two catalogs.
type rowVersion struct {
	// Xmin is that of a row of the database's catalog, or 0. Digest covers the columns that may change without a stop.
	Xmin   uint64 `json:"xmin"`
	Digest uint64 `json:"digest"`
}

// isRewriteOf reports whether the row was updated since saved, and Digest does not explain that.
func (v rowVersion) isRewriteOf(saved rowVersion) bool {
	return saved.Xmin != 0 && v.Xmin != saved.Xmin && v.Digest == saved.Digest
}

// catalogState is what the consumed catalogs have shown.
type catalogState struct {
	// Position is that of the last catalog's message, or 0. PreviousCommit is the commit before its transaction.
	Position       uint64 `json:"position"`
	PreviousCommit uint64 `json:"previous_commit"`
	// VerifiedCommit is the PreviousCommit of the catalog before. That heartbeat had committed before the last one read.
	VerifiedCommit uint64 `json:"verified_commit"`
	// MaxID is the highest id of any table or file. One with a higher id was created later.
	MaxID        uint64                `json:"max_id"`
	ShapeByTopic map[string]tableShape `json:"tables"`
	Slot         slotState             `json:"slot,omitzero"`
	Publication  rowVersion            `json:"publication,omitzero"`
	// NewPartitions has a hash of the name of each mapped partition that the last catalog was the first to have, and
	// EarlierPartitions that of the catalog before. A transaction that they verify may have created those.
	NewPartitions     []string `json:"new_partitions,omitempty"`
	EarlierPartitions []string `json:"earlier_partitions,omitempty"`
}

// maxNewPartitionCount bounds catalogState.NewPartitions, which is part of the checkpoint.
const maxNewPartitionCount = 1024

// tableShape has sums over a table and its descendants.
type tableShape struct {
	IDs            uint64 `json:"ids"`
	FileIDs        uint64 `json:"file_ids"`
	ColumnVersions uint64 `json:"column_versions"`
	DefaultColumns uint64 `json:"default_columns,omitzero"`
	TypeVersions   uint64 `json:"type_versions"`
	// AttachVersions covers only the descendants.
	AttachVersions uint64 `json:"attach_versions,omitzero"`
	// FullIdentityPosition is the position from which all had REPLICA IDENTITY FULL, or 0 if they do not.
	FullIdentityPosition uint64 `json:"full_identity_position,omitzero"`
	// The following fields describe only the table. NameHashes has, for each column number, the hash of the first name
	// under which the mapping has used it. PublicationEntry has the publication's entries, joined by entrySeparator.
	PublicationEntry string               `json:"publication_entry,omitzero"`
	RowType          rowVersion           `json:"row_type,omitzero"`
	NameHashes       string               `json:"names,omitzero"`
	ShapeByEnum      map[uint64]enumShape `json:"enums,omitempty"`
}

// convertMessage converts a record of the topic of logical messages. One that has no catalog keeps independentKind.
func (c *converter) convertMessage(ctx context.Context, source *kgo.Record, converted *change) error {
	object, err := c.values.DecodeObject(ctx, source.Value)
	if err != nil {
		return err
	}
	var message struct {
		Prefix  string `json:"prefix"`
		Content string `json:"content"`
	}
	if json.Unmarshal(record.FindField(object.Fields, "message"), &message) != nil {
		return nil
	}
	if err := c.envelope.splitObjects(object, true); err != nil {
		return err
	}
	if message.Prefix != catalogPrefix && message.Prefix != catalogPrefix+"."+c.file.Debezium.TopicPrefix {
		converted.isLooseMessage = parseCount(findText(c.envelope.source, "txId")) == 0
		return nil
	}
	converted.kind = heartbeatKind
	converted.logPosition = parseCount(findText(c.envelope.source, "lsn"))
	converted.previousCommit = parsePreviousCommit(findText(c.envelope.source, "sequence"))
	converted.readTime = findTime(object.Fields).UnixMilli()
	// The encoding is the connector's binary.handling.mode.
	for _, decode := range []func(string) ([]byte, error){
		hex.DecodeString, base64.StdEncoding.DecodeString, base64.URLEncoding.DecodeString,
	} {
		if content, err := decode(message.Content); err == nil && converted.catalog == nil {
			converted.catalog = c.parseCatalog(content)
		}
	}
	return nil
}

// parseCatalog returns nil unless content is the result of the documented query.
func (c *converter) parseCatalog(content []byte) *sourceCatalog {
	var parsed struct {
		PublishesViaRoot bool     `json:"via_root"`
		SlotPosition     uint64   `json:"slot"`
		Tables           []string `json:"tables"`
		// Details and Versions have an element for each of Tables.
		Details            []string               `json:"details"`
		Versions           []string               `json:"versions"`
		Publication        string                 `json:"publication"`
		PublicationVersion uint64                 `json:"publication_version"`
		EnumIDByType       map[uint64]uint64      `json:"enum_types"`
		LabelsByEnum       map[uint64][]enumLabel `json:"enum_labels"`
	}
	if json.Unmarshal(content, &parsed) != nil {
		return nil
	}
	catalog := &sourceCatalog{publishesViaRoot: parsed.PublishesViaRoot, slotPosition: parsed.SlotPosition, labelsByEnum: parsed.LabelsByEnum}
	catalog.publication = rowVersion{Xmin: parsed.PublicationVersion, Digest: xxhash.Sum64String(parsed.Publication)}
	catalog.hasDetails = len(parsed.Details) > 0
	relationByName := map[string]relation{}
	relationByID := map[uint64]relation{}
	childrenByID := map[uint64][]relation{}
	for index, line := range parsed.Tables {
		const fieldCount = 11
		fields := strings.SplitN(line, " ", fieldCount)
		var r relation
		_, err := fmt.Sscan(line, &r.id, &r.parentID, &r.kind, &r.identity, &r.hasOtherPrimaryKey, &r.fileID, &r.columnVersion,
			&r.defaultColumns, &r.alteredColumns, &r.typeVersion)
		if err != nil || len(fields) < fieldCount {
			return nil
		}
		if index < len(parsed.Details) {
			details := strings.Fields(parsed.Details[index])
			if len(details) < 2 {
				return nil
			}
			r.publicationEntries = removeID(strings.Split(details[0], entrySeparator), "0")
			r.wasAttached, r.columns = details[1] == "t", details[2:]
		}
		if index < len(parsed.Versions) {
			if _, err := fmt.Sscan(parsed.Versions[index], &r.attachVersion, &r.rowType.Xmin, &r.rowType.Digest); err != nil {
				return nil
			}
		}
		catalog.maxID = max(catalog.maxID, r.id, r.fileID)
		r.name = fields[fieldCount-1]
		relationByID[r.id] = r
		relationByName[r.name] = r
		childrenByID[r.parentID] = append(childrenByID[r.parentID], r)
	}
	for tableIndex, table := range c.file.Tables {
		var members, ancestors []relation
		root, exists := relationByName[table.String()]
		if exists {
			members = append(members, root)
		}
		parent := relationByID[root.parentID]
		for ; parent.kind == partitionedKind && len(ancestors) < len(parsed.Tables); parent = relationByID[parent.parentID] {
			ancestors = append(ancestors, parent)
		}
		for index := 0; index < len(members) && len(members) <= len(parsed.Tables); index++ {
			members = append(members, childrenByID[members[index].id]...)
		}
		catalog.members = append(catalog.members, members)
		catalog.ancestors = append(catalog.ancestors, ancestors)
		named := c.mapper.Tables[tableIndex].Named
		catalog.selectsAll = append(catalog.selectsAll, named.SelectsAll)
		catalog.usedColumns = append(catalog.usedColumns, selectColumns(root.columns, named, parsed.EnumIDByType))
	}
	return catalog
}

// consumeCatalogs consumes the logical messages until the next END is verified.
func (s *transactionSequencer) consumeCatalogs() error {
	for _, p := range s.messages.partitions {
		for ; p.getHead() != nil && s.positions.Catalog.VerifiedCommit < s.positions.Applied; p.pop() {
			head, state := p.getHead(), &s.positions.Catalog
			switch {
			case head.isLooseMessage:
				state.Slot.HasLooseMessages = true
			case head.kind != heartbeatKind || head.logPosition <= state.Position:
			case state.Position == 0 && head.readTime < s.positions.SnapshotStartTime:
			case state.Position != 0 && head.previousCommit == 0:
				return s.newLostOffsetsError()
			case head.catalog != nil:
				if err := s.addCatalog(head); err != nil {
					return fmt.Errorf("%s: %w%s", p.describeHead(), err, snapshotRemedy)
				}
			}
		}
	}
	return nil
}

// isVerified reports whether a catalog that was read after end's commit shows no DDL that has changed a mapped row.
// Without any catalog, only a transaction that names no other table than the mapped ones is taken.
func (s *transactionSequencer) isVerified(end *change) bool {
	if state := &s.positions.Catalog; state.Position != 0 {
		return state.VerifiedCommit >= s.positions.Applied
	}
	return len(end.unmappedTables) == 0 && !slices.ContainsFunc(s.messages.partitions, (*partition).isHeadUnknown)
}

func (s *transactionSequencer) addCatalog(heartbeat *change) error {
	previous, catalog := s.positions.Catalog, heartbeat.catalog
	next := catalogState{
		Position: heartbeat.logPosition, PreviousCommit: heartbeat.previousCommit, VerifiedCommit: previous.PreviousCommit,
		MaxID: max(previous.MaxID, catalog.maxID), ShapeByTopic: map[string]tableShape{}, Slot: previous.Slot,
		EarlierPartitions: previous.NewPartitions, Publication: catalog.publication,
	}
	if err := next.Slot.addPosition(catalog.slotPosition, s.positions.Applied); err != nil {
		return err
	}
	for index, t := range s.tables {
		members := catalog.members[index]
		saved, isSaved := previous.ShapeByTopic[t.name]
		// For a table that has become a partition in the transaction that created it, only that END can show rows.
		for _, member := range members {
			if isSaved && member.id > previous.MaxID && len(next.NewPartitions) < maxNewPartitionCount {
				next.NewPartitions = append(next.NewPartitions, hashName(member.name))
			}
		}
		older := computeShape(members, previous.MaxID)
		hasAttachedTable := slices.ContainsFunc(members, func(r relation) bool { return r.id > previous.MaxID && r.wasAttached })
		var cause string
		switch {
		case len(members) == 0:
			cause = "does not exist, or is not logged; correct the mapping or the table"
		case members[0].kind != partitionedKind && len(members) > 1:
			cause = "has inheriting tables, whose changes go to other topics; map tables without any"
		case members[0].kind == partitionedKind && !catalog.publishesViaRoot:
			cause = "is partitioned, and its changes go to the topics of its partitions; give the connector " +
				"publish.via.partition.root=true, and its publication publish_via_partition_root"
		case slices.ContainsFunc(members, func(r relation) bool { return r.identity == "i" && r.hasOtherPrimaryKey == "t" }):
			cause = "has REPLICA IDENTITY USING INDEX, so its deletes lack the primary key; give it DEFAULT or FULL"
		case isSaved && (older.IDs != saved.IDs || hasAttachedTable):
			cause = "was replaced, or has gained or lost a partition that may have rows; finish that change"
		case saved.AttachVersions != 0 && older.AttachVersions != saved.AttachVersions:
			cause = "has a partition that was detached and attached again, so changes may be lost; finish that change"
		case members[0].rowType.isRewriteOf(saved.RowType):
			cause = "had another name, schema or owner for a time, so changes may be lost; finish that change"
		case isSaved && older.FileIDs != saved.FileIDs && members[0].kind == partitionedKind:
			cause = "has a partition that was truncated or rewritten, which the database does not publish; finish that change"
		case isSaved && older.FileIDs != saved.FileIDs && older.ColumnVersions != saved.ColumnVersions &&
			!hasOnlyStoredDefaults(members, previous.MaxID, saved):
			cause = "was rewritten by an ALTER TABLE, which may have changed its values; finish that change"
		case isSaved && catalog.selectsAll[index] && older.DefaultColumns > saved.DefaultColumns:
			// A named column that a row lacks has marked its items.
			cause = "has a new column with a default, which no record gives its rows; finish that change"
		}
		if cause != "" {
			return fmt.Errorf("the table of topic %s %s", t.name, cause)
		}
		shape := computeShape(members, next.MaxID)
		if err := catalog.compareDetails(index, saved, &shape); err != nil {
			return fmt.Errorf("the table of topic %s %w", t.name, err)
		}
		switch {
		case slices.ContainsFunc(members, func(r relation) bool { return r.identity != "f" }):
		case !isSaved:
			shape.FullIdentityPosition = 1
		case saved.FullIdentityPosition == 0:
			shape.FullIdentityPosition = heartbeat.logPosition
		default:
			shape.FullIdentityPosition = saved.FullIdentityPosition
		}
		next.ShapeByTopic[t.name] = shape
	}
	if next.Publication.isRewriteOf(previous.Publication) {
		return errors.New("the publication was altered, and may have had other options for a time, so changes may be lost; finish that change")
	}
	s.positions.Catalog = next
	return nil
}

// checkNewPartitions fails if the transaction of end has written a table under its own name that is now a mapped partition.
func (c *catalogState) checkNewPartitions(end *change) error {
	if len(c.NewPartitions)+len(c.EarlierPartitions) == 0 {
		return nil
	}
	for _, name := range end.unmappedTables {
		if hash := hashName(name); slices.Contains(c.NewPartitions, hash) || slices.Contains(c.EarlierPartitions, hash) {
			return fmt.Errorf("table %s got rows before it became a partition of a mapped table, whose topic lacks them%s", name, snapshotRemedy)
		}
	}
	return nil
}

// compareDetails sets the fields of shape that describe only the table at index, which exists. It fails if they show
// that the items differ from the rows, or will.
func (c *sourceCatalog) compareDetails(index int, saved tableShape, shape *tableShape) (err error) {
	table := c.members[index][0]
	entries, attachVersions := slices.Clone(table.publicationEntries), table.attachVersion
	for _, ancestor := range c.ancestors[index] {
		if c.publishesViaRoot && len(ancestor.publicationEntries) > 0 {
			return errors.New("is a partition, and its changes go to the topic of its partitioned table; map that table")
		}
		// An ancestor's entry covers the table only while it is attached.
		for _, entry := range ancestor.publicationEntries {
			entries = append(entries, fmt.Sprint(entry, "@", attachVersions))
		}
		attachVersions += ancestor.attachVersion
	}
	shape.PublicationEntry, shape.RowType = strings.Join(entries, entrySeparator), table.rowType
	savedEntries := strings.Split(saved.PublicationEntry, entrySeparator)
	hasSavedEntry := slices.ContainsFunc(entries, func(entry string) bool { return slices.Contains(savedEntries, entry) })
	switch {
	case c.hasDetails && len(entries) == 0:
		return errors.New("is not in the publication that heartbeat.action.query names; publish all its rows and operations")
	case saved.PublicationEntry != "" && !hasSavedEntry:
		return errors.New("has left the publication and returned, so changes may be lost; finish that change")
	}
	if shape.NameHashes, err = addColumnNames(saved.NameHashes, c.usedColumns[index]); err != nil {
		return err
	}
	shape.ShapeByEnum, err = compareEnums(saved.ShapeByEnum, c.usedColumns[index], c.labelsByEnum)
	return err
}

// hasOnlyStoredDefaults reports whether the rewrites since saved have changed only the columns that were added with a
// default, and not their types. VACUUM FULL and CLUSTER do that, because they store those defaults in the rows.
func hasOnlyStoredDefaults(members []relation, maxID uint64, saved tableShape) bool {
	var alteredColumns uint64
	for _, member := range members {
		if member.id <= maxID && member.fileID > maxID {
			alteredColumns += member.alteredColumns
		}
	}
	older := computeShape(members, maxID)
	return alteredColumns > 0 && older.DefaultColumns+alteredColumns == saved.DefaultColumns && older.TypeVersions == saved.TypeVersions
}

// partitionedKind is the relkind of a partitioned table.
const partitionedKind = "p"

// computeShape leaves out the members above maxID.
func computeShape(members []relation, maxID uint64) (shape tableShape) {
	for index, member := range members {
		if member.id <= maxID {
			if index > 0 {
				shape.AttachVersions += member.attachVersion
			}
			shape.IDs += member.id
			shape.FileIDs += member.fileID
			shape.ColumnVersions += member.columnVersion
			shape.DefaultColumns += member.defaultColumns
			shape.TypeVersions += member.typeVersion
		}
	}
	return shape
}

// hasFullIdentity reports whether a change at logPosition is known to have the whole previous row.
func (c *catalogState) hasFullIdentity(topicName string, logPosition uint64) bool {
	start := c.ShapeByTopic[topicName].FullIdentityPosition
	return start != 0 && start <= logPosition
}

func (s *transactionSequencer) describeHeartbeatSetting() string {
	return "the connector needs the heartbeat.action.query of docs/capture-kafka.md, and capture must be allowed to read topic " +
		s.messages.name
}
