package kafka

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

// envelope has the fields of the objects within a record of Debezium. Those of a null object are empty.
type envelope struct {
	splitter                           record.Splitter
	before, after, source, transaction []record.Field
}

func hasEnvelope(object record.Object) bool {
	source := record.FindField(object.Fields, "source")
	return record.FindField(object.Fields, "op") != nil && bytes.Contains(source, []byte(`"connector"`))
}

func (e *envelope) splitObjects(object record.Object, isTransactional bool) error {
	names := [...]string{"before", "after", "source", "transaction"}
	for index, fields := range [...]*[]record.Field{&e.before, &e.after, &e.source, &e.transaction} {
		*fields = (*fields)[:0]
		value := record.FindField(object.Fields, names[index])
		if isMetadata := index >= 2; value == nil || isMetadata && !isTransactional {
			continue
		}
		var err error
		if *fields, err = e.splitter.AppendFields(*fields, value); err != nil {
			return record.NewInvalidError("the field %q is not an object", names[index])
		}
	}
	return nil
}

func findText(fields []record.Field, name string) []byte {
	return record.Unquote(record.FindField(fields, name))
}

func findTime(fields []record.Field) time.Time {
	return time.UnixMilli(int64(parseCount(findText(fields, "ts_ms"))))
}

// parseCount returns 0 unless text is an unsigned integer.
func parseCount(text []byte) uint64 {
	count, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0
	}
	return count
}

// parseTransactionID splits "571:53195829". Only the first part is the same in all records of a transaction.
func parseTransactionID(text []byte) (id string, logPosition uint64) {
	idText, positionText, _ := bytes.Cut(text, []byte(":"))
	return string(idText), parseCount(positionText)
}

// parsePreviousCommit returns the first element of source.sequence, such as ["53195829","53195832"], or 0.
func parsePreviousCommit(sequence []byte) uint64 {
	first, _, _ := bytes.Cut(sequence, []byte(","))
	return parseCount(bytes.Trim(first, `[" `))
}

// convertBoundary converts a record of the transaction topic.
func (c *converter) convertBoundary(ctx context.Context, source *kgo.Record, converted *change) error {
	object, err := c.values.DecodeObject(ctx, source.Value)
	if err != nil {
		return err
	}
	if parsed, isNotification := parseNotification(object); isNotification {
		converted.readTime = parsed.time
		switch {
		case parsed.isStart:
			converted.kind = startKind
		case parsed.isSkip:
			converted.kind = resumeKind
		default:
			converted.kind = notificationKind
			if parsed.tableName != "" {
				converted.scan = &parsed
			}
		}
		return nil
	}
	if record.FindField(object.Fields, "aggregate_type") != nil {
		return nil
	}
	status := string(findText(object.Fields, "status"))
	converted.transactionID, converted.logPosition = parseTransactionID(findText(object.Fields, "id"))
	var collections []struct {
		Name        string `json:"data_collection"`
		ChangeCount int64  `json:"event_count"`
	}
	list := record.FindField(object.Fields, "data_collections")
	switch {
	case status != "BEGIN" && status != "END" || list != nil && json.Unmarshal(list, &collections) != nil:
		return record.NewInvalidError("the record is no BEGIN, END or notification of Debezium")
	case status == "BEGIN":
		converted.kind = beginKind
		return nil
	case converted.logPosition == 0:
		return newRefusal("the id of the transaction has no position; %s", onlyPostgreSQL)
	}
	converted.kind = endKind
	converted.commitTime = findTime(object.Fields)
	converted.clockLead = time.Until(converted.commitTime)
	converted.changeCounts = make([]int64, len(c.file.Tables))
	for _, collection := range collections {
		if index := findTable(c.file.Tables, collection.Name); index >= 0 {
			converted.changeCounts[index] = collection.ChangeCount
		} else if strings.Contains(collection.Name, messageCollection) {
			converted.hasMessages = true
		} else {
			converted.unmappedTables = append(converted.unmappedTables, collection.Name)
		}
	}
	return nil
}

// messageCollection is part of the name under which an END counts logical messages.
const messageCollection = "LogicalDecodingMessageId"

const onlyPostgreSQL = `capture follows the transactions only of Debezium's connector for PostgreSQL; ` +
	`set "independent_records: true" under "debezium" if no two records need to become visible together`

// readOrder sets what a transactionSequencer needs to know of the record in c.envelope.
func (c *converter) readOrder(table *mapping.Table, operation string, converted *change) error {
	source, transaction := c.envelope.source, c.envelope.transaction
	converted.kind = unsupportedKind
	converted.logPosition = parseCount(findText(source, "lsn"))
	converted.previousCommit = parsePreviousCommit(findText(source, "sequence"))
	converted.commitTime = findTime(source)
	marker := string(findText(source, "snapshot"))
	switch {
	case string(findText(source, "connector")) != "postgresql":
		return newRefusal("%s", onlyPostgreSQL)
	case operation == "r" && (marker == "incremental" || converted.previousCommit != 0 || converted.logPosition == 0):
		return newRefusal("the record belongs to an incremental or blocking snapshot, which is not one commit of the "+
			"database; take no such snapshots%s", snapshotRemedy)
	case operation == "r":
		converted.kind = snapshotKind
		converted.xid = parseXID(source)
		converted.isLastRow = marker == "last" || marker == "last_in_data_collection"
		return nil
	case len(transaction) == 0:
		return newRefusal(`the record has no transaction metadata; set "independent_records: true" under "debezium", `+
			"or give the connector provide.transaction.metadata=true%s", snapshotRemedy)
	case string(findText(source, "table")) != table.Name.Value || string(findText(source, "schema")) != table.Schema:
		return newRefusal("the record is not a change of table %s; each topic must have one table%s", table, snapshotRemedy)
	}
	converted.kind = transactionKind
	converted.transactionID, _ = parseTransactionID(findText(transaction, "id"))
	converted.number = int64(parseCount(findText(transaction, "data_collection_order")))
	return nil
}

func (c *converter) convertEnvelope(
	ctx context.Context, table *record.Table, source *kgo.Record, converted *change,
) error {
	object, err := c.values.DecodeObject(ctx, source.Value)
	if err != nil {
		return err
	}
	operation := string(findText(object.Fields, "op"))
	if !hasEnvelope(object) || !slices.Contains([]string{"c", "r", "u", "d", "t"}, operation) {
		return record.NewInvalidError("the record is not a change in Debezium's envelope")
	}
	if err := c.envelope.splitObjects(object, c.isTransactional); err != nil {
		return err
	}
	if c.isTransactional {
		err := c.readOrder(table.Binding.Table, operation, converted)
		converted.readTime = findTime(object.Fields).UnixMilli()
		converted.half = findKeyUpdateHalf(source)
		if converted.kind == transactionKind {
			converted.isInsert = operation == "c"
			converted.newRow = bytes.Clone(record.FindField(object.Fields, "after"))
		}
		if converted.kind == snapshotKind {
			for index, seed := range digestSeeds {
				converted.valueDigest[index] = maphash.Bytes(seed, source.Value)
			}
		}
		if err != nil {
			return err
		}
	}
	rowSchema := object.Schema.GetField("after")
	before := record.Object{Fields: c.envelope.before, Schema: rowSchema}
	after := record.Object{Fields: c.envelope.after, Schema: rowSchema}
	switch operation {
	case "t":
		return newRefusal("the table was truncated, and the record does not say which rows it had; use DELETE instead%s",
			c.getRemedy())
	case "d":
		return c.convertDelete(ctx, table, source, before, converted)
	}
	if err := table.Prepare(ctx, after, record.Object{}); err != nil {
		return err
	}
	if c.isTransactional && table.Named.SelectsAll {
		converted.columns = table.ListFieldNames(after)
	}
	var oldRow []mapping.Value
	if operation == "u" && len(before.Fields) > 0 {
		c.oldRow = table.NewRow(c.oldRow)
		oldRow = c.oldRow
		table.ReadRow(oldRow, before)
		if err := c.completeRow(table, oldRow); err != nil {
			return err
		}
	}
	c.newRow = table.NewRow(c.newRow)
	table.ReadRow(c.newRow, after)
	if err := c.completeRow(table, c.newRow); err != nil {
		return err
	}
	markNullArrays(table, after, c.newRow)
	if operation != "r" {
		resolveUnavailableValues(table, before, after, oldRow, c.newRow, mayLackValues(table, source, operation, oldRow))
	}
	switch {
	case operation == "u" && oldRow == nil:
		if err := c.requireKeyIDs(ctx, table, source); err != nil {
			return err
		}
		oldRow = c.newRow
	case oldRow == nil && !c.isTransactional:
		// An independent record may be repeated, or belong to a second snapshot.
		oldRow = c.newRow
	}
	return c.appendEvents(table, oldRow, c.newRow)
}

// missingColumnCause explains a field that an envelope lacks. Debezium writes a NULL as null.
const missingColumnCause = "it was renamed, dropped or excluded, is generated, or has a type that Debezium does not know"

var missingValueCause = []byte("the record lacks the column; " + missingColumnCause)

// completeRow makes each value of row Invalid that the mapping names and the envelope lacks.
func (c *converter) completeRow(table *record.Table, row []mapping.Value) error {
	for _, name := range table.Named.All {
		value := &row[table.FindColumn(name)]
		if value.State != mapping.Unavailable {
			continue
		}
		if slices.Contains(table.Named.IDs, name) {
			return newRefusal("the record lacks column %q, which is in an id; %s; correct the mapping or the table%s",
				name, missingColumnCause, c.getRemedy())
		}
		*value = mapping.Value{State: mapping.Invalid, Text: missingValueCause}
	}
	return table.CompleteRow(row)
}

// getRemedy returns how an operator gets past a refused record.
func (c *converter) getRemedy() string {
	if c.isTransactional {
		return snapshotRemedy
	}
	return "; then delete the partition's records up to this one" + startOverRemedy
}

// findIDOutsideKey returns the record's key, and a column of the table's ids that is not in it, or "".
func (c *converter) findIDOutsideKey(
	ctx context.Context, table *record.Table, source *kgo.Record,
) (key record.Object, name string, err error) {
	if key, err = c.decodeKey(ctx, table, source); err != nil && !isInvalid(err) {
		return key, "", err
	}
	for _, name := range table.Named.IDs {
		if record.FindField(key.Fields, name) == nil {
			return key, name, nil
		}
	}
	return key, "", nil
}

// findColumnOutsideIDs returns a column of the record's key that the ids of some item lack, or "". Such an item can pass
// from one row to another.
func findColumnOutsideIDs(table *record.Table, key record.Object) string {
	for _, field := range key.Fields {
		if name := string(field.Name); !table.Binding.Table.IsInEachID(name) {
			return name
		}
	}
	return ""
}

// requireKeyIDs fails unless an update cannot have changed an id, because a change of the key is a delete and a create.
func (c *converter) requireKeyIDs(ctx context.Context, table *record.Table, source *kgo.Record) error {
	_, name, err := c.findIDOutsideKey(ctx, table, source)
	if name == "" {
		return err
	}
	return newRefusal("the update lacks the previous value of column %q, which is in an id; "+
		"run ALTER TABLE %s REPLICA IDENTITY FULL%s", name, table.Binding.Table, c.getRemedy())
}

func (c *converter) convertDelete(
	ctx context.Context, table *record.Table, source *kgo.Record, before record.Object, converted *change,
) error {
	c.oldRow = table.NewRow(c.oldRow)
	table.ReadRow(c.oldRow, before)
	if err := c.completeRow(table, c.oldRow); err != nil {
		return err
	}
	if err := c.appendEvents(table, c.oldRow, nil); err != nil {
		return err
	}
	isDeclaredFull := table.Binding.Table.HasFullReplicaIdentity
	if isDeclaredFull && !c.isTransactional {
		return nil
	}
	key, name, err := c.findIDOutsideKey(ctx, table, source)
	if name == "" {
		return err
	}
	for _, field := range before.Fields {
		// Only a converter without the documented settings gives a nullable column its default.
		isSent := !isFallback(field, before.Schema) || isDeclaredFull && before.Schema.IsOptional(field) && string(field.Value) != "null"
		if isSent && record.FindField(key.Fields, string(field.Name)) == nil {
			return nil
		}
	}
	if converted.isKeyOnly = isDeclaredFull; isDeclaredFull {
		return nil
	}
	cause := record.NewInvalidError("the delete has only the row's key, so it may lack column %q, which is in an id; %s",
		name, fullIdentityRemedy)
	converted.err = c.appendMarks(table, source, nil, cause, false)
	converted.needsFullIdentity = true
	return nil
}

// zeroValues are the zero values of Debezium's types, in JSON.
var zeroValues = []string{
	"null", "0", "0.0", `""`, `"0"`, "false", "[]", "{}", `"{}"`, `"AA=="`, `{"scale":0,"value":"AA=="}`,
	`"1970-01-01T00:00:00Z"`, `"1970-01-01T00:00:00.000000Z"`, `"00000000-0000-0000-0000-000000000000"`,
}

// isFallback reports whether field has what Debezium writes for a column that the database did not send: null or, if
// the column is NOT NULL, its default or zero.
func isFallback(field record.Field, rowSchema *record.Schema) bool {
	return slices.Contains(zeroValues, string(field.Value)) || rowSchema.HasDefaultValue(field)
}
