package kafka

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

const independentHeader = "debezium: {topic_prefix: p, independent_records: true}\n"

// schemaHolder is a record.Cluster without a cluster.
type schemaHolder struct{ schema *genpinv1.Schema }

func (h *schemaHolder) GetOutboxSchema(context.Context) (*genpinv1.Schema, error) {
	return h.schema, nil
}

func (h *schemaHolder) ExtendSchema(_ context.Context, extended *genpinv1.Schema) (*genpinv1.Schema, error) {
	h.schema = extended
	return extended, nil
}

func newTestConverter(t testing.TB, mappingText string) *converter {
	file, err := mapping.Parse("mapping.yaml", []byte(mappingText))
	require.NoError(t, err)
	require.NoError(t, file.CheckForKafka())
	reporter := record.Reporter{OnInvalid: func(string, error) {}, OnMissingColumns: func(*mapping.Table, []string) {}}
	catalog, err := record.NewCatalog(t.Context(), file, &schemaHolder{&genpinv1.Schema{}}, reporter)
	require.NoError(t, err)
	c, err := newConverter(file, catalog, nil, nil)
	require.NoError(t, err)
	return c
}

// describeChange returns the kinds and keys of a record's events, and the causes of its marks, or its error.
func describeChange(t *testing.T, c *converter, key, value string, headers ...kgo.RecordHeader) string {
	fetched := &chunk{records: []*kgo.Record{{Topic: "devices", Key: []byte(key), Value: []byte(value), Headers: headers}}}
	if value == "" {
		fetched.records[0].Value = nil
	}
	require.NoError(t, c.convertChunk(t.Context(), fetched))
	if err := fetched.changes[0].err; err != nil {
		return "stop: " + err.Error()
	}
	var parts []string
	for _, event := range fetched.changes[0].events {
		part := strings.TrimPrefix(fmt.Sprintf("%T", event.Change), "*genpinv1.Event_")
		switch {
		case event.GetMarkInvalid() != nil:
			part += fmt.Sprintf(" %.9q: %s", event.GetMarkInvalid().Item.Id, event.GetMarkInvalid().Cause)
		case event.GetDeleteEdge() != nil:
			part += " " + event.GetDeleteEdge().SourceId
		case event.GetPutEdge() != nil:
			part += " " + event.GetPutEdge().SourceId
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

func TestEnvelopesWithAndWithoutThePreviousRow(t *testing.T) {
	const edges = `edges: [{type: owns, source: "c-{owner}", target: "d-{id}"}]`
	const documents = `documents: [{id: "d-{id}", text: note, vector: embedding, dimension: 1}]`
	for _, test := range []struct{ items, operation, before, after, expected string }{
		{edges, "u", `{"id": 1, "owner": 2}`, `{"id": 1, "owner": 3}`, "^DeleteEdge c-2, PutEdge c-3$"},
		{edges, "u", `null`, `{"id": 1, "owner": 3}`, `^stop: .*previous value of column "owner".*REPLICA IDENTITY FULL`},
		{edges, "d", `{"id": 1, "owner": 2}`, `null`, "^DeleteEdge c-2$"},
		{edges, "d", `{"id": 1, "owner": null, "model": "x"}`, `null`, "^$"},
		{edges, "d", `{"id": 1, "owner": 0, "model": ""}`, `null`, "^stop: .* the delete has only the row's key"},
		{"replica_identity_full: true, " + edges, "d", `{"id": 1, "owner": null}`, `null`, "^$"},
		{edges, "c", `null`, `{"id": 1, "owner": {"a": 1}}`, "^MarkInvalid .*cannot be part of an id$"},
		{edges, "c", `null`, `{"other": 1}`, `^stop: .*lacks column "id", which is in an id`},
		{documents, "u", `{"id": 1, "embedding": [1]}`, `{"id": 1, "embedding": null}`, "^RetractDocument$"},
		{documents, "u", `null`, `{"id": 1, "embedding": null}`, `^MarkInvalid "d-1": .* NULL or an unchanged`},
		{documents, "u", `null`, `{"id": 1, "embedding": [1], "note": "x"}`, "^PutDocument$"},
		{
			documents, "u", `{"id": 1, "note": ""}`, `{"id": 1, "embedding": [1], "note": "` + placeholder + `"}`,
			`^MarkInvalid "d-1": the value is an unchanged TOAST`,
		},
		{documents, "c", `null`, `{"id": 1, "embedding": [1], "note": "x", "note": "y"}`, "^MarkInvalid .*twice$"},
		{"on_invalid: stop, " + documents, "x", `null`, `null`, "^stop: .*not a change in Debezium's envelope"},
		{"on_invalid: omit, " + documents, "x", `null`, `null`, "^RetractDocument$"},
	} {
		c := newTestConverter(t, independentHeader+"tables: [{table: devices, "+test.items+"}]")
		value := fmt.Sprintf(`{"op": %q, "before": %s, "after": %s, "source": {"connector": "mysql"}}`,
			test.operation, test.before, test.after)
		require.Regexp(t, test.expected, describeChange(t, c, `{"id": 1}`, value), value)
	}
}

func TestDeleteWithOnlyDefaultsIsMarked(t *testing.T) {
	const edges = `edges: [{type: owns, source: "c-{owner}", target: "d-{id}"}]`
	c := newTestConverter(t, independentHeader+"tables: [{table: devices, "+edges+"}]")
	const value = `{"schema": {"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": [
		{"field": "owner", "type": "int32", "default": 7}]}]},
		"payload": {"op": "d", "before": {"id": 1, "owner": %d}, "source": {"connector": "postgresql"}}}`
	require.Contains(t, describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, 7)), "the delete has only the row's key")
	require.Equal(t, "DeleteEdge c-8", describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, 8)))
}

func TestBadRecordNeverLeavesThePreviousValue(t *testing.T) {
	const table = `topic: devices, key: [id], nodes: [{type: device, id: "d-{id}"}]}]`
	for _, test := range []struct{ policy, key, value, expected string }{
		{"mark", "1", `{"id": 1`, `^MarkInvalid "d-1"`},
		{"mark", "1", `{"id": [1]}`, `^MarkInvalid "d-1"`},
		{"mark", "", `{"id": 1`, "^stop: "},
		{"mark", "\x00\x01", "", "^stop: "},
		{"mark", `{"id": [1]}`, `{"id": [1]}`, `^MarkInvalid "\\x00invalid`},
		{"omit", "1", `{"id": 1`, "^DeleteNode$"},
		{"omit", "", `{"id": 1`, "^stop: "},
	} {
		c := newTestConverter(t, "tables: [{on_invalid: "+test.policy+", "+table)
		require.Regexp(t, test.expected, describeChange(t, c, test.key, test.value), test)
	}
}

func TestNullThatMayBeAnUnchangedValueMarksItsItem(t *testing.T) {
	const payload = `{"op": %q, "after": {"id": 1, "scores": null}, "source": {"connector": "postgresql"}}`
	addSchema := func(columnType string) string {
		return `{"schema": {"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": [
			{"field": "scores", ` + columnType + `}]}]}, "payload": ` + payload + "}"
	}
	const marked = `^MarkInvalid "d-1": the value is NULL or an unchanged TOAST value`
	oldKey := kgo.RecordHeader{Key: oldKeyHeader}
	for value, expected := range map[string]string{
		payload: marked,
		addSchema(`"type": "array", "items": {"type": "float"}`): marked,
		addSchema(`"type": "array", "items": {"type": "int16"}`): marked,
		addSchema(`"type": "struct"`):                            marked,
		addSchema(`"type": "float"`):                             "^PutNode$",
	} {
		const table = `table: d, nodes: [{type: d, id: "d-{id}", properties: all}]}]`
		c := newTestConverter(t, independentHeader+"tables: [{"+table)
		require.Regexp(t, expected, describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, "c"), oldKey), value)
		require.Regexp(t, expected, describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, "u")), value)
		require.Equal(t, "PutNode", describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, "c")), value)
		c = newTestConverter(t, independentHeader+"tables: [{replica_identity_full: true, "+table)
		require.Equal(t, "PutNode", describeChange(t, c, `{"id": 1}`, fmt.Sprintf(value, "c"), oldKey), value)
	}
}

func TestOnlyRecordsOfOneRowHaveTheSameWriteKeys(t *testing.T) {
	const items = `nodes: [{type: n, id: "n-{a}"}], edges: [{type: e, source: "n-{a}", target: "n-{b}"}]}]`
	listKeys := func(tableStart, key, value string) []uint64 {
		fetched := &chunk{records: []*kgo.Record{{Key: []byte(key), Value: []byte(value)}}}
		require.NoError(t, newTestConverter(t, tableStart+items).convertChunk(t.Context(), fetched))
		return fetched.changes[0].writeKeys
	}
	const keyed, unkeyed = "tables: [{topic: t, key: [a, b], ", "tables: [{topic: t, "
	const row, otherRow = `{"a": 1, "b": 2}`, `{"a": 1, "b": 3}`
	require.Equal(t, listKeys(keyed, row, row), listKeys(keyed, `{"b": 2.0, "a": "1"}`, "{}"))
	require.NotEqual(t, listKeys(keyed, row, row)[0], listKeys(keyed, otherRow, otherRow)[0])
	require.Equal(t, listKeys(unkeyed, "1", row)[0], listKeys(unkeyed, "1", otherRow)[0])
	require.NotEqual(t, listKeys(unkeyed, "1", row)[1], listKeys(unkeyed, "1", otherRow)[1])
	require.NotEqual(t, listKeys(unkeyed, "1", row)[0], listKeys(unkeyed, "2", row)[0])
	require.Empty(t, listKeys(unkeyed, "", row))
}

func TestPlainRecordWithoutAnItemIsMarked(t *testing.T) {
	c := newTestConverter(t, `tables: [{topic: devices, nodes: [{type: device, id: "d-{id}"}]}]`)
	require.Contains(t, describeChange(t, c, "", `{"id": null}`), "the record gives no item")
}

func TestTopicWhoseKeysNoTombstoneCouldUseIsRefused(t *testing.T) {
	c := newTestConverter(t, `tables: [{topic: devices, key: [id], nodes: [{type: device, id: "d-{id}"}]}]`)
	for key, isRefused := range map[string]bool{"\x00\x00\x00\x07": true, `{"serial": 7}`: true, "7": false, "": false} {
		first := &kgo.Record{Topic: "devices", Key: []byte(key), Value: []byte(`{"id": 7}`)}
		fetched := &chunk{records: []*kgo.Record{first}, firstRecord: first}
		require.NoError(t, c.convertChunk(t.Context(), fetched))
		require.Equal(t, isRefused, fetched.changes[0].err != nil, "%q", key)
	}
}

func TestSnapshotRecordHasTheTimeOfItsOwnRead(t *testing.T) {
	c := newTestConverter(t, `{debezium: {topic_prefix: p}, tables: [{table: d, nodes: [{type: d, id: "d-{id}"}]}]}`)
	const value = `{"op": "r", "after": {"id": 1}, "ts_ms": 9000,
		"source": {"connector": "postgresql", "snapshot": "last", "lsn": 5, "ts_ms": 1000}}`
	fetched := &chunk{records: []*kgo.Record{{Value: []byte(value)}}}
	require.NoError(t, c.convertChunk(t.Context(), fetched))
	require.Equal(t, int64(9000), fetched.changes[0].readTime)
}

func TestEachFormOfThePlaceholderMarksItsItem(t *testing.T) {
	c := newTestConverter(t, independentHeader+`tables: [{table: d, nodes: [{type: d, id: "d-{id}", properties: all}]}]`)
	for _, form := range []string{
		`"__debezium_unavailable_value"`, `["__debezium_unavailable_value"]`, `"X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="`,
		`["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]`,
		`[95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101]`,
	} {
		value := `{"op": "u", "after": {"id": 1, "large": ` + form + `}, "source": {"connector": "postgresql"}}`
		require.Contains(t, describeChange(t, c, `{"id": 1}`, value), `"d-1": the value is an unchanged TOAST`, form)
	}
}

func TestTombstoneWithoutKeyColumnsStopsUntilItIsSkippedForEachKindOfItem(t *testing.T) {
	for _, items := range []string{
		`edges: [{type: calls, source: "a-{a}", target: "b-{b}"}]`, `keys: [{name: phone, value: "{a}", entity: "b-{b}"}]`,
		`documents: [{id: "a-{a}", owner: "b-{b}"}]`,
	} {
		c := newTestConverter(t, "tables: [{topic: devices, "+items+"}]")
		require.Regexp(t, `^stop: .* the record is a tombstone`, describeChange(t, c, "1", ""))
		c.skippedRanges = skippedRanges{{topic: "devices"}: 0}
		require.Regexp(t, `^MarkInvalid "\\x00invalid-": the record is a tombstone`, describeChange(t, c, "1", ""))
	}
}

func TestMappingsThatKafkaCannotReflectAreRefused(t *testing.T) {
	const node = `nodes: [{type: device, id: "d-{id}"}]`
	for text, expected := range map[string]string{
		`tables: [{table: devices, ` + node + `}]`:                                  `expected the key "topic"`,
		`tables: [{topic: devices, key: [serial], ` + node + `}]`:                   `column "id", which is not in key`,
		`tables: [{topic: "a b", ` + node + `}]`:                                    "not the name of a topic",
		`{format: xml, tables: [{topic: devices, ` + node + `}]}`:                   "must be json or avro",
		`{debezium: {}, tables: [{table: devices, ` + node + `}]}`:                  "needs topic_prefix",
		`{debezium: {topic_prefix: p}, tables: [{topic: p.devices, ` + node + `}]}`: `needs the key "table"`,
	} {
		file, err := mapping.Parse("mapping.yaml", []byte(text))
		require.NoError(t, err)
		_, err = NewSource(file, Config{Brokers: []string{"localhost:1"}})
		require.ErrorContains(t, err, expected)
	}
}

func TestErrorsOfTheConfigurationHaveNoSecret(t *testing.T) {
	const text = `{format: avro, tables: [{topic: t, nodes: [{type: n, id: "{id}"}]}]}`
	file, err := mapping.Parse("mapping.yaml", []byte(text))
	require.NoError(t, err)
	brokers := []string{"localhost:1"}
	for _, config := range []Config{
		{Brokers: []string{"user:secret@localhost:1"}},
		{Brokers: brokers, User: "user", Password: "secret"},
		{Brokers: brokers, RegistryURL: "https://user:secret%zz@localhost"},
		{Brokers: brokers, RegistryURL: "https://user:1/secret@localhost"},
		{Brokers: brokers, RegistryURL: "user:secret@localhost"},
	} {
		_, err := NewSource(file, config)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}

// BenchmarkConvertRecord converts plain records of 50 columns.
func BenchmarkConvertRecord(b *testing.B) {
	c := newTestConverter(b, `tables: [{topic: usage, features: [{group: usage, id: "c-{id}", columns: all}]}]`)
	fetched := &chunk{}
	for id := range maxChunkRecordCount {
		value := fmt.Appendf(nil, `{"id":%d`, id)
		for column := range 49 {
			value = fmt.Appendf(value, `,"column_%02d":%g`, column, float32(id*column%9973)/7)
		}
		fetched.records = append(fetched.records, &kgo.Record{Value: append(value, '}')})
	}
	for b.Loop() {
		require.NoError(b, c.convertChunk(b.Context(), fetched))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*maxChunkRecordCount), "ns/record")
}

func TestColumnThatAnEnvelopeLacksIsNotNull(t *testing.T) {
	c := newTestConverter(t, independentHeader+`tables: [{table: d, features: [{group: d, id: "d-{id}", columns: [fee], types: {fee: int64}}],
    keys: [{name: phone, value: "{phone}", entity: "d-{id}"}]}]`)
	describe := func(after string) string {
		return describeChange(t, c, `{"id": 1}`, `{"op": "c", "after": `+after+`, "source": {"connector": "postgresql"}}`)
	}
	require.Equal(t, "PutFeatures", describe(`{"id": 1, "fee": null, "phone": null}`))
	require.Regexp(t, `^MarkInvalid "d-1": the record lacks the column`, describe(`{"id": 1, "phone": null}`))
	require.Regexp(t, `^stop: .*lacks column "phone"`, describe(`{"id": 1, "fee": 1}`))
}

func TestFormsOfAPlainRecord(t *testing.T) {
	c := newTestConverter(t, `tables: [{topic: d, key: [id], nodes: [{type: d, id: "d-{id}", properties: [calls]}]}]`)
	const schema = `"schema": {"type": "struct", "fields": [{"field": "id", "type": "int32", "name": "io.debezium.time.Date"}]}`
	for _, test := range []struct{ key, value, expected string }{
		{"1", `null`, "^DeleteNode$"},
		{"1", `{` + schema + `, "payload": null}`, "^DeleteNode$"},
		{"1", `{` + schema + `, "payload": null}`, "^DeleteNode$"},
		{"1", `{"payload": null, ` + schema + `}`, "^DeleteNode$"},
		{"1970-01-02", `{"payload": {"id": 1}, ` + schema + `}`, "^PutNode$"},
		{"1", `{` + schema + `, "payload": {"id": 1}}`, `^MarkInvalid "d-1970-01": .*give different ids`},
		{"007", `{"id": 7}`, `^MarkInvalid "d-7": .*give different ids`},
		{"7", `{"id": 7.0}`, "^PutNode$"},
		{"7", `{"name": "x"}`, "^PutNode$"},
		{"7", `{"payload": {"calls": 1}}`, `^MarkInvalid "d-7": the record has none of the fields`},
	} {
		require.Regexp(t, test.expected, describeChange(t, c, test.key, test.value), test)
	}
}

func TestIDThatCanPassBetweenPartitionsIsRefused(t *testing.T) {
	for items, isMovable := range map[string]bool{
		`nodes: [{type: n, id: "n-{phone}"}]`:                         true,
		`keys: [{name: phone, value: "{phone}", entity: "n-{id}"}]`:   true,
		`edges: [{type: has, source: "n-{phone}", target: "n-{id}"}]`: false,
	} {
		c := newTestConverter(t, independentHeader+"tables: [{table: d, "+items+"}]")
		fetched := &chunk{records: []*kgo.Record{{Key: []byte(`{"id": 1}`)}}}
		require.NoError(t, c.convertChunk(t.Context(), fetched))
		require.NoError(t, checkMovableIDs(&topic{partitions: make([]*partition, 1)}, fetched))
		require.Equal(t, isMovable, checkMovableIDs(&topic{partitions: make([]*partition, 2)}, fetched) != nil, items)
	}
}

func TestArrayThatMayBeMultidimensionalMarksItsItem(t *testing.T) {
	c := newTestConverter(t, independentHeader+`tables: [{table: d, nodes: [{type: d, id: "d-{id}", properties: all}]}]`)
	for array, expected := range map[string]string{"[null,null]": "multidimensional", "[null,1]": "^PutNode$", "[]": "^PutNode$"} {
		value := `{"op": "r", "after": {"id": 1, "grid": ` + array + `}, "source": {"connector": "postgresql"}}`
		require.Regexp(t, expected, describeChange(t, c, `{"id": 1}`, value), array)
	}
}

// K1881: each table's first record bound every table again, and each binding indexed the whole schema.
func TestFirstRecordOfATableCostsTheSameAmongManyTables(t *testing.T) {
	countAllocations := func(tableCount int) float64 {
		text := "tables:"
		for index := range tableCount {
			text += fmt.Sprintf("\n- {topic: t%[1]d, nodes: [{type: n%[1]d, id: 'n%[1]d-{id}', properties: all}]}", index)
		}
		c, topicIndex := newTestConverter(t, text), 0
		return testing.AllocsPerRun(4, func() {
			fetched := &chunk{topicIndex: topicIndex, records: []*kgo.Record{{Value: []byte(`{"id": 1, "fee": 2}`)}}}
			require.NoError(t, c.convertChunk(t.Context(), fetched))
			require.Len(t, fetched.changes[0].events, 1)
			topicIndex++
		})
	}
	require.Less(t, countAllocations(100), 1.5*countAllocations(5))
}

// K1881
func TestFirstRecordsOfOneFetchShareAnExtensionOfTheSchema(t *testing.T) {
	file, err := mapping.Parse("mapping.yaml", []byte(`tables: [{topic: a, features: [{group: a, id: "a-{id}", columns: all}]},
  {topic: b, features: [{group: b, id: "b-{id}", columns: all}]}, {topic: c, features: [{group: c, id: "c-{id}", columns: all}]}]`))
	require.NoError(t, err)
	cluster := &countingCluster{schemaHolder: schemaHolder{&genpinv1.Schema{}}}
	catalog, err := record.NewCatalog(t.Context(), file, cluster, record.Reporter{OnInvalid: func(string, error) {}})
	require.NoError(t, err)
	c, err := newConverter(file, catalog, nil, nil)
	require.NoError(t, err)
	cluster.extensionCount = 0
	var chunks []*chunk
	for index, value := range []string{`{"id": 1, "fee": 2}`, `no JSON`, `{"id": 1, "plan": "s"}`} {
		first := &kgo.Record{Value: []byte(value)}
		chunks = append(chunks, &chunk{topicIndex: index, records: []*kgo.Record{first}, firstRecord: first})
	}
	c.prepareFirstRecords(t.Context(), chunks)
	for index, fetched := range chunks {
		require.NoError(t, c.convertChunk(t.Context(), fetched))
		require.Equal(t, index == 1, fetched.changes[0].err != nil)
	}
	require.Equal(t, 1, cluster.extensionCount)
}

type countingCluster struct {
	schemaHolder
	extensionCount int
}

func (c *countingCluster) ExtendSchema(ctx context.Context, extended *genpinv1.Schema) (*genpinv1.Schema, error) {
	c.extensionCount++
	return c.schemaHolder.ExtendSchema(ctx, extended)
}

func TestKeyReservationOutlastsNewColumns(t *testing.T) {
	c := newTestConverter(t, `tables: [{topic: a, nodes: [{type: a, id: "n-{id}", properties: all}]}, {topic: b, nodes: [{type: b, id: "n-b-{id}"}]}]`)
	require.Equal(t, "PutNode", describeChange(t, c, "", `{"id": "1"}`))
	require.Contains(t, describeChange(t, c, "", `{"id": "b-1", "fee": 2}`), "also fits the template of another mapping")
}

// K1784
func TestDeleteWithOnlyItsKeyIsNotTrustedForTheDeclaredIdentity(t *testing.T) {
	c := newTestConverter(t, `{debezium: {topic_prefix: p}, tables: [{table: d, replica_identity_full: true, nodes: [{type: d, id: "d-{phone}"}]}]}`)
	for before, isKeyOnly := range map[string]bool{`{"id": 1, "phone": null}`: true, `{"id": 1, "phone": 7}`: false} {
		fetched := &chunk{records: []*kgo.Record{{Key: []byte(`{"id": 1}`), Value: []byte(`{"op": "d", "before": ` + before +
			`, "source": {"connector": "postgresql", "schema": "public", "table": "d"}, "transaction": {"id": "1:1"}}`)}}}
		require.NoError(t, c.convertChunk(t.Context(), fetched))
		require.NoError(t, fetched.changes[0].err)
		require.Equal(t, isKeyOnly, fetched.changes[0].isKeyOnly, before)
	}
}
