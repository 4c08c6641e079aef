package kafka

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture/record"
)

// catalogPrefix is that of the logical messages of the heartbeat.action.query in docs/capture-kafka.md.
const catalogPrefix = "genpin"

// sourceCatalog is what a heartbeat has read about the database's tables. It is immutable.
type sourceCatalog struct {
	publishesViaRoot bool
	// slotPosition is the confirmed_flush_lsn of the connector's slot, or 0.
	slotPosition uint64
	// slotXmin is its catalog_xmin. It is 0 if that is an inactive slot's too, from which a new one inherits it.
	slotXmin     uint32
	publication  rowVersion
	labelsByEnum map[uint64][]enumLabel
	// hasDetails is false for an earlier form of the query, which does not read the publication's entries.
	hasDetails     bool
	relationByID   map[uint64]*relation
	relationByName map[string]*relation
	// tables has an element for each table of the mapping.
	tables []catalogTable
	// digest covers what concerns the mapped tables and changes only by DDL. It is not 0.
	digest uint64
}

// catalogTable is a mapped table.
type catalogTable struct {
	// members has the table and then its descendants, or nothing if it does not exist.
	members []*relation
	// ancestors are the tables that it is a partition of.
	ancestors  []*relation
	selectsAll bool
	// columns has an element for each column number, also of a dropped column.
	columns []catalogColumn
}

// Values of relation.kind.
const (
	partitionedKind = "p"
	// unpublishedKind is an unlogged or foreign partition.
	unpublishedKind = "u"
)

// Values of relation.size. Any other says that the relation may have rows.
const (
	emptySize  = "e"
	lockedSize = "l"
)

// relation is a row of pg_class. A field that ends in Version is the xmin of a catalog row, or a sum of those.
type relation struct {
	id, parentID         uint64
	name, kind, identity string
	// hasOtherPrimaryKey is set if it has a primary key whose index was not made its replica identity.
	hasOtherPrimaryKey bool
	// fileID changes when the rows are rewritten, and columnVersion when a column is altered. The first file has the
	// relation's id.
	fileID, columnVersion uint64
	// defaultColumns is the sum of the numbers of the columns that were added with a default since the last rewrite, and
	// alteredColumns that of the columns which changed in the same transaction as the relation itself.
	defaultColumns, alteredColumns uint64
	// typeDigest changes with a column's type or default. ALTER TYPE creates the default and the TOAST table anew. For a column
	// that has neither, any update counts.
	typeDigest uint64

	// publicationEntries has the id of each row that puts all its changes in the publication.
	publicationEntries []string
	// wasAttached is set in a partition that CREATE TABLE ... PARTITION OF may not have created.
	wasAttached bool
	columns     []string

	// attachVersion is that of its row of pg_inherits, or 0.
	attachVersion uint64
	// rowType is the array type of its row type, which has no privileges, and changes only with the table's name, schema and owner.
	rowType                     rowVersion
	classVersion, schemaVersion uint64
	// indexVersion is that of its oldest index, which each rewrite updates, or else classVersion.
	indexVersion uint64
	// entryVersion is that of the row that lists it by name in the publication, or 0.
	entryVersion uint64
	// toastID is the id of its TOAST table, or 0 if another transaction than the creating one has updated that.
	toastID uint64
	// uniqueIndexes has sums over the rows of pg_index that can be the replica identity, apart from the primary key.
	uniqueIndexes rowVersion

	size string
	// vacuumXID is its relfrozenxid, which the VACUUM that truncates a file advances. It is 0 before the first VACUUM.
	vacuumXID uint64

	// lineDigest covers all fields but size and vacuumXID.
	lineDigest uint64
}

// rowVersion shows DDL that was undone between two catalogs.
type rowVersion struct {
	// xmin is that of a row of the database's catalog, or 0. digest covers the columns that may change without a stop.
	xmin, digest uint64
}

// isRewriteOf reports whether the row was updated since previous, and digest does not explain that.
func (v rowVersion) isRewriteOf(previous rowVersion) bool {
	return previous.xmin != 0 && v.xmin != previous.xmin && v.digest == previous.digest
}

// parseXID returns the 32-bit id of the transaction in the source of an envelope, or 0.
func parseXID(source []record.Field) uint32 { return uint32(parseCount(findText(source, "txId"))) }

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
	converted.logPosition = parseCount(findText(c.envelope.source, "lsn"))
	converted.previousCommit = parsePreviousCommit(findText(c.envelope.source, "sequence"))
	converted.readTime = findTime(object.Fields).UnixMilli()
	converted.xid = parseXID(c.envelope.source)
	if message.Prefix != catalogPrefix && message.Prefix != catalogPrefix+"."+c.file.Debezium.TopicPrefix {
		converted.isLooseMessage = parseCount(findText(c.envelope.source, "txId")) == 0
		return nil
	}
	converted.kind = heartbeatKind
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

// catalogMessage is the result of the documented query. Details, Versions and Sizes have an element for each of Tables.
type catalogMessage struct {
	PublishesViaRoot   bool                   `json:"via_root"`
	SlotPosition       uint64                 `json:"slot"`
	SlotXmin           uint32                 `json:"slot_xmin"`
	Tables             []string               `json:"tables"`
	Details            []string               `json:"details"`
	Versions           []string               `json:"versions"`
	Sizes              []string               `json:"sizes"`
	Publication        string                 `json:"publication"`
	PublicationVersion uint64                 `json:"publication_version"`
	EnumIDByType       map[uint64]uint64      `json:"enum_types"`
	LabelsByEnum       map[uint64][]enumLabel `json:"enum_labels"`
}

// parseCatalog returns nil unless content is a catalogMessage. Most differ from the previous one only in their first field,
// and share the rest, which takes several times the record's memory.
func (c *converter) parseCatalog(content []byte) *sourceCatalog {
	firstField, rest, _ := bytes.Cut(content, []byte(","))
	slotText, isSlotFirst := bytes.CutPrefix(firstField, []byte(`{"slot" : `))
	if !isSlotFirst {
		return c.parseWholeCatalog(content)
	}
	if c.catalog == nil || !bytes.Equal(rest, c.catalogText) {
		if c.catalog, c.catalogText = c.parseWholeCatalog(content), rest; c.catalog == nil {
			return nil
		}
	}
	shared := *c.catalog
	shared.slotPosition = parseCount(slotText)
	return &shared
}

func (c *converter) parseWholeCatalog(content []byte) *sourceCatalog {
	var message catalogMessage
	if json.Unmarshal(content, &message) != nil {
		return nil
	}
	catalog := &sourceCatalog{
		publishesViaRoot: message.PublishesViaRoot, slotPosition: message.SlotPosition, labelsByEnum: message.LabelsByEnum,
		slotXmin:     message.SlotXmin,
		publication:  rowVersion{xmin: message.PublicationVersion, digest: xxhash.Sum64String(message.Publication)},
		hasDetails:   len(message.Details) > 0,
		relationByID: map[uint64]*relation{}, relationByName: map[string]*relation{},
	}
	childrenByID := map[uint64][]*relation{}
	for index := range message.Tables {
		r := message.parseRelation(index)
		if r == nil {
			return nil
		}
		catalog.relationByID[r.id] = r
		catalog.relationByName[r.name] = r
		childrenByID[r.parentID] = append(childrenByID[r.parentID], r)
	}
	for index, mapped := range c.file.Tables {
		named := c.mapper.Tables[index].Named
		table := catalogTable{selectsAll: named.SelectsAll}
		if root := catalog.relationByName[mapped.String()]; root != nil {
			table.members = []*relation{root}
			table.columns = parseColumns(root.columns, named, message.EnumIDByType)
			parent := catalog.relationByID[root.parentID]
			for parent != nil && parent.kind == partitionedKind && len(table.ancestors) < len(message.Tables) {
				table.ancestors = append(table.ancestors, parent)
				parent = catalog.relationByID[parent.parentID]
			}
		}
		for index := 0; index < len(table.members) && len(table.members) <= len(message.Tables); index++ {
			table.members = append(table.members, childrenByID[table.members[index].id]...)
		}
		catalog.tables = append(catalog.tables, table)
	}
	catalog.digest = catalog.computeDigest()
	return catalog
}

// parseRelation returns nil if the lines at index are malformed.
func (m *catalogMessage) parseRelation(index int) *relation {
	getLine := func(lines []string) string {
		if index < len(lines) {
			return lines[index]
		}
		return ""
	}
	const fieldCount = 11
	fields := strings.SplitN(m.Tables[index], " ", fieldCount)
	if len(fields) < fieldCount {
		return nil
	}
	r := &relation{kind: fields[2], identity: fields[3], hasOtherPrimaryKey: fields[4] == "t", name: fields[fieldCount-1]}
	r.lineDigest = xxhash.Sum64String(m.Tables[index] + "\n" + getLine(m.Details) + "\n" + getLine(m.Versions))
	if details := strings.Fields(getLine(m.Details)); len(details) >= 2 {
		r.publicationEntries = removeID(strings.Split(details[0], "/"), "0")
		r.wasAttached, r.columns = details[1] == "t", details[2:]
	}
	var vacuumText string
	r.size, vacuumText, _ = strings.Cut(getLine(m.Sizes), " ")
	isValid := parseNumbers(fields, &r.id, &r.parentID) &&
		parseNumbers(fields[5:], &r.fileID, &r.columnVersion, &r.defaultColumns, &r.alteredColumns, &r.typeDigest) &&
		parseNumbers(strings.Fields(vacuumText), &r.vacuumXID) &&
		parseNumbers(strings.Fields(getLine(m.Versions)), &r.attachVersion, &r.rowType.xmin, &r.rowType.digest, &r.classVersion,
			&r.schemaVersion, &r.indexVersion, &r.entryVersion, &r.toastID, &r.uniqueIndexes.xmin, &r.uniqueIndexes.digest)
	if !isValid {
		return nil
	}
	return r
}

// parseNumbers sets each target that has an element in fields. It returns false if that is no unsigned integer.
func parseNumbers(fields []string, targets ...*uint64) bool {
	for index := range min(len(fields), len(targets)) {
		var err error
		if *targets[index], err = strconv.ParseUint(fields[index], 10, 64); err != nil {
			return false
		}
	}
	return true
}

// computeDigest adds hashes, because the query gives its rows in any order.
func (c *sourceCatalog) computeDigest() uint64 {
	digest := c.publication.xmin + c.publication.digest
	for _, table := range c.tables {
		for _, r := range slices.Concat(table.members, table.ancestors) {
			digest += r.lineDigest
		}
		for _, label := range table.listLabels(c) {
			digest += xxhash.Sum64String(fmt.Sprint(label))
		}
	}
	return digest | 1
}
