package kafka

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

// converter turns records into changes, for one goroutine.
type converter struct {
	file   *mapping.File
	mapper *record.Mapper
	// isTransactional is true if changes are grouped by Debezium's transaction metadata.
	isTransactional bool
	skippedRanges   skippedRanges

	values, keys record.Decoder
	// envelope, the rows and tombstoneEvents are reused for each record.
	envelope        envelope
	oldRow, newRow  []mapping.Value
	tombstoneEvents []*genpinv1.Event
	// events has those of the current chunk. Its changes refer to parts of it.
	events []*genpinv1.Event
	// writeKeys is shared in the same way.
	writeKeys []uint64
	// catalog is the last one that was parsed, or nil. catalogText is its message after the slot's position.
	catalog     *sourceCatalog
	catalogText []byte
}

// refusalError says that a record shows a source which the mapping cannot reflect. Unlike a record.InvalidError, it
// stops capture.
type refusalError struct{ error }

// errNoItem concerns a valid row for which the mapping gives nothing.
var errNoItem = record.NewInvalidError("the record gives no item")

func newRefusal(format string, arguments ...any) error {
	return &refusalError{fmt.Errorf(format, arguments...)}
}

func newConverter(
	file *mapping.File, catalog *record.Catalog, registry *record.Registry, skipped skippedRanges,
) (*converter, error) {
	mapper, err := catalog.NewMapper()
	c := &converter{file: file, mapper: mapper, isTransactional: file.GetTransactionTopic() != "", skippedRanges: skipped}
	c.values.Registry = registry
	c.keys.Registry = registry
	return c, err
}

// convertChunk sets the changes of fetched. Its error concerns no single record, such as a failure of the registry.
func (c *converter) convertChunk(ctx context.Context, fetched *chunk) error {
	fetched.changes = make([]change, len(fetched.records))
	c.events = make([]*genpinv1.Event, 0, len(fetched.records))
	c.writeKeys = make([]uint64, 0, len(fetched.records))
	for index, source := range fetched.records {
		converted := &fetched.changes[index]
		converted.next = position{offset: source.Offset + 1, leaderEpoch: source.LeaderEpoch}
		converted.recordBytes = changeOverheadBytes + len(source.Key) + len(source.Value)
		converted.sendTime = source.Timestamp.UnixMilli()
		if source.Attrs.IsControl() {
			continue
		}
		eventCount := len(c.events)
		if err := c.convertRecord(ctx, fetched, source, converted); err != nil {
			return err
		}
		converted.events = slices.Clip(c.events[eventCount:])
		for _, event := range converted.events {
			converted.eventBytes += event.SizeVT()
		}
		if !c.isTransactional {
			converted.writeKeys = c.computeWriteKeys(c.file.Tables[fetched.topicIndex], source, converted.events)
		}
	}
	hasKey := func(source *kgo.Record) bool { return len(source.Key) > 0 && !source.Attrs.IsControl() }
	if index := slices.IndexFunc(fetched.records, hasKey); index >= 0 && c.file.Debezium != nil && !c.isTransactional {
		table := c.mapper.Tables[fetched.topicIndex]
		key, name, err := c.findIDOutsideKey(ctx, table, fetched.records[index])
		fetched.idOutsideKey = name
		fetched.keyOutsideIDs = findColumnOutsideIDs(table, key)
		return err
	}
	return nil
}

// prepareFirstRecords adds the columns of the first records among chunks at once, which is only faster than their conversion.
// That reports every error.
func (c *converter) prepareFirstRecords(ctx context.Context, chunks []*chunk) {
	_ = c.mapper.PrepareTogether(ctx, func() {
		for _, fetched := range chunks {
			if first := fetched.firstRecord; first != nil && fetched.topicIndex < len(c.file.Tables) {
				_ = c.convertChunk(ctx, &chunk{topicIndex: fetched.topicIndex, records: []*kgo.Record{first}, firstRecord: first})
			}
		}
	})
}

// digestSeeds are those of the hashes that one process compares.
var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// computeWriteKeys hashes the item of each event with the row of source. Many records of a mapping without "key" may
// give the same item, such as a node at the end of edges, so only those with the same key in Kafka have an order.
func (c *converter) computeWriteKeys(table *mapping.Table, source *kgo.Record, events []*genpinv1.Event) []uint64 {
	start := len(c.writeKeys)
	for _, event := range events {
		c.writeKeys = append(c.writeKeys, maphash.Comparable(digestSeeds[0], mapping.GetEventKey(event)))
	}
	keys := c.writeKeys[start:]
	var rowDigest uint64
	switch {
	case c.file.Debezium != nil:
		// Each item belongs to one row at a time.
	case len(table.KeyColumns) > 0:
		// The key's bytes can differ for the same row, as after a change of its schema.
		for _, key := range keys {
			rowDigest += key
		}
	case len(source.Key) > 0:
		rowDigest = maphash.Bytes(digestSeeds[0], source.Key)
	default:
		return nil
	}
	for index, key := range keys {
		keys[index] = maphash.Comparable(digestSeeds[1], [2]uint64{rowDigest, key}) | 1
	}
	return keys
}

func (c *converter) convertRecord(ctx context.Context, fetched *chunk, source *kgo.Record, converted *change) error {
	if isMessage := fetched.topicIndex > len(c.mapper.Tables); isMessage {
		// Applications can write any messages.
		if err := c.convertMessage(ctx, source, converted); !isInvalid(err) {
			return err
		}
		return nil
	}
	// The mark of a record of the transaction topic goes to the first table.
	isBoundary := fetched.topicIndex == len(c.mapper.Tables)
	table := c.mapper.Tables[fetched.topicIndex%len(c.mapper.Tables)]
	var err error
	switch {
	case source.Value == nil && !isBoundary:
		err = c.convertTombstone(ctx, table, source)
	case source.Value == nil:
	case source == fetched.firstRecord && c.values.Registry == nil && record.HasAvroHeader(source.Value):
		err = newRefusal(`the topic's first record is in Avro; set "format: avro" in the mapping`)
	case isBoundary:
		err = c.convertBoundary(ctx, source, converted)
	case c.file.Debezium != nil:
		err = c.convertEnvelope(ctx, table, source, converted)
	default:
		err = c.convertPlainRecord(ctx, table, source, source == fetched.firstRecord)
	}
	if errors.Is(err, record.ErrNullValue) && !isBoundary {
		err = c.convertTombstone(ctx, table, source)
	}
	if err == nil {
		return nil
	}
	origin := describeRecord(source.Topic, source.Partition, source.Offset)
	if _, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		converted.err = fmt.Errorf("%s: %w", origin, err)
		return nil
	}
	if errors.Is(err, record.ErrUnknownSchema) {
		if !c.skippedRanges.contains(source) {
			return fmt.Errorf("%s: %w; if the record is no Avro, restart with --skip-bad-records %s:%d:%d", origin, err,
				source.Topic, source.Partition, source.Offset)
		}
		err = record.NewInvalidError("%v", record.ErrUnknownSchema)
	}
	if !isInvalid(err) {
		return err
	}
	var keyRow []mapping.Value
	if hasKey := c.file.Debezium != nil || len(table.Binding.Table.KeyColumns) > 0; hasKey && !isBoundary {
		var keyErr error
		if keyRow, keyErr = c.readKeyRow(ctx, table, source); keyErr != nil && !isInvalid(keyErr) {
			if !errors.Is(keyErr, record.ErrUnknownSchema) || !c.skippedRanges.contains(source) {
				return keyErr
			}
		}
	}
	// A record that no transaction or snapshot counts cannot hide a change, which is awaited instead.
	isHarmless := c.isTransactional && converted.kind == independentKind || errors.Is(err, errNoItem)
	converted.err = c.appendMarks(table, source, keyRow, err, isHarmless)
	return nil
}

// appendMarks applies on_invalid to a record. Unless isHarmless, it also returns an error if keyRow, which may be nil,
// does not name each of the record's items, because no mark would then keep a read from their previous values.
func (c *converter) appendMarks(
	table *record.Table, source *kgo.Record, keyRow []mapping.Value, cause error, isHarmless bool,
) error {
	origin := describeRecord(source.Topic, source.Partition, source.Offset)
	binding := table.Binding
	if !isHarmless && !c.skippedRanges.contains(source) && !binding.NamesEachItem(keyRow) {
		return fmt.Errorf("%s: %w; capture cannot tell which items it changes; restart with --skip-bad-records %s:%d:%d "+
			"to leave them at their previous values",
			origin, cause, source.Topic, source.Partition, source.Offset)
	}
	events, err := binding.AppendMarks(c.events, keyRow, origin, cause)
	if err != nil {
		return err
	}
	c.events = events
	if binding.OmitsInvalidValues() && !isHarmless {
		c.events = binding.AppendDeletes(c.events, keyRow)
	}
	return nil
}

func isInvalid(err error) bool {
	_, isInvalid := errors.AsType[*record.InvalidError](err)
	return isInvalid
}

// decodeKey returns the fields of a record's key. It fails unless they include the table's key columns.
func (c *converter) decodeKey(ctx context.Context, table *record.Table, source *kgo.Record) (record.Object, error) {
	keyColumns := table.Binding.Table.KeyColumns
	var scalarName string
	if len(keyColumns) == 1 {
		scalarName = keyColumns[0]
	}
	key, err := c.keys.DecodeKey(ctx, source.Key, scalarName)
	if err != nil {
		return key, fmt.Errorf("key: %w", err)
	}
	for _, name := range keyColumns {
		if record.FindField(key.Fields, name) == nil {
			return key, record.NewInvalidError("the record's key has no value for the field %q", name)
		}
	}
	return key, nil
}

// readKeyRow returns a row that has only the values of a record's key, or nil and an error.
func (c *converter) readKeyRow(ctx context.Context, table *record.Table, source *kgo.Record) ([]mapping.Value, error) {
	key, err := c.decodeKey(ctx, table, source)
	if err != nil {
		return nil, err
	}
	c.oldRow = table.NewRow(c.oldRow)
	table.ReadKey(c.oldRow, key)
	return c.oldRow, nil
}

func (c *converter) convertTombstone(ctx context.Context, table *record.Table, source *kgo.Record) error {
	switch {
	case c.isTransactional:
		// It follows a delete, and is not counted.
		return nil
	case c.file.Debezium == nil && len(table.Binding.Table.KeyColumns) == 0:
		return record.NewInvalidError(`the record is a tombstone, which deletes items only if the mapping has "key"`)
	}
	keyRow, err := c.readKeyRow(ctx, table, source)
	if err == nil {
		c.events = table.Binding.AppendDeletes(c.events, keyRow)
	}
	return err
}

func (c *converter) convertPlainRecord(
	ctx context.Context, table *record.Table, source *kgo.Record, isFirst bool,
) error {
	object, err := c.values.DecodeObject(ctx, source.Value)
	switch {
	case err != nil:
		return err
	case isFirst && hasEnvelope(object):
		return newRefusal(`the record has Debezium's envelope; add "debezium: {topic_prefix: ...}" to the mapping, ` +
			`and give the connector provide.transaction.metadata=true or the mapping "independent_records: true"`)
	case hasEnvelope(object):
		return record.NewInvalidError("the record has Debezium's envelope, unlike the topic's first record")
	}
	if record.FindField(object.Fields, "payload") != nil && table.LacksEveryColumn(object) {
		return record.NewInvalidError(`the record has none of the fields %q, and its "payload" is not Kafka Connect's`, table.Named.All)
	}
	var key record.Object
	isMissing := func(name string) bool { return record.FindField(object.Fields, name) == nil }
	switch keyColumns := table.Binding.Table.KeyColumns; {
	case slices.ContainsFunc(keyColumns, isMissing):
		if key, err = c.decodeKey(ctx, table, source); err != nil {
			return err
		}
	case isFirst && len(keyColumns) > 0 && len(source.Key) > 0:
		if _, err = c.decodeKey(ctx, table, source); isInvalid(err) {
			return newRefusal(`the key of the topic's first record is unusable (%v), so no tombstone would delete an item; `+
				`remove "key" from the mapping if the topic has no tombstones`, err)
		}
	}
	if err != nil {
		return err
	}
	if err := table.Prepare(ctx, object, key); err != nil {
		return err
	}
	hasKey, hasUnusableKey, err := c.readTombstoneEvents(ctx, table, source)
	if err != nil {
		return err
	}
	c.newRow = table.NewRow(c.newRow)
	table.ReadRow(c.newRow, object)
	table.ReadKey(c.newRow, key)
	if err := table.CompleteRow(c.newRow); err != nil {
		return err
	}
	if len(table.Binding.Table.KeyColumns) > 0 && !hasUnusableKey && table.Binding.HasUnusableID(c.newRow) {
		// Unless the record's key has the same id, it names other items, which must not keep their values.
		return record.NewInvalidError("the fields %q give an id that cannot be saved", table.Named.IDs)
	}
	// The row is its own predecessor, so an item that it no longer gives is deleted.
	eventCount := len(c.events)
	if err := c.appendEvents(table, c.newRow, c.newRow); err != nil {
		return err
	}
	if len(c.events) > eventCount && hasKey {
		return c.checkTombstoneEvents(table, source, eventCount, isFirst)
	}
	if len(c.events) > eventCount {
		return nil
	}
	return fmt.Errorf("%w, because each has a null among the fields %q", errNoItem, table.Named.IDs)
}

// readTombstoneEvents sets c.tombstoneEvents to what a tombstone with the key of source would give. It returns false if
// that would stop capture instead. It sets the kinds of the key's columns, so the value must be read afterwards.
func (c *converter) readTombstoneEvents(
	ctx context.Context, table *record.Table, source *kgo.Record,
) (hasKey, hasUnusableID bool, _ error) {
	if len(table.Binding.Table.KeyColumns) == 0 || len(source.Key) == 0 {
		return false, false, nil
	}
	keyRow, err := c.readKeyRow(ctx, table, source)
	if err != nil && !isInvalid(err) {
		return false, false, err
	}
	c.tombstoneEvents = table.Binding.AppendDeletes(c.tombstoneEvents[:0], keyRow)
	return keyRow != nil, table.Binding.HasUnusableID(keyRow), nil
}

// checkTombstoneEvents applies on_invalid to c.newRow, whose events start at eventIndex, unless c.tombstoneEvents would
// delete its items.
func (c *converter) checkTombstoneEvents(table *record.Table, source *kgo.Record, eventIndex int, isFirst bool) error {
	isKept := func(event *genpinv1.Event) bool {
		key := mapping.GetEventKey(event)
		return !slices.ContainsFunc(c.tombstoneEvents, func(other *genpinv1.Event) bool { return mapping.GetEventKey(other) == key })
	}
	if !slices.ContainsFunc(c.events[eventIndex:], isKept) {
		return nil
	}
	c.events = c.events[:eventIndex]
	cause := fmt.Errorf("the record's key and its value give different ids from the fields %q, so a tombstone would not "+
		"delete its items; give keys and values the same types and schemas", table.Named.IDs)
	if isFirst {
		return newRefusal(`%v, or remove "key" from the mapping if the topic has no tombstones`, cause)
	}
	if err := c.appendMarks(table, source, c.newRow, cause, false); err != nil {
		return &refusalError{err}
	}
	return nil
}

func (c *converter) appendEvents(table *record.Table, oldRow, newRow []mapping.Value) error {
	events, _, err := table.Binding.AppendEvents(c.events, oldRow, newRow)
	if err != nil {
		return &refusalError{err}
	}
	c.events = events
	return nil
}
