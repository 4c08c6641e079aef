package kafka_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hamba/avro/v2"
	"github.com/jackc/pgx/v5"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// awkwardColumn has values of one type, and that type in each source.
type awkwardColumn struct {
	name, sqlType, avroType string
	parquetType             parquet.Node
	values                  []awkwardValue
}

// awkwardValue has a literal of SQL, and the value of the physical type that Avro and Parquet share.
type awkwardValue struct {
	literal  string
	physical any
}

func encodeUnscaled(digits string) [16]byte {
	unscaled, _ := new(big.Int).SetString(digits, 10)
	return [16]byte(unscaled.Mod(unscaled, new(big.Int).Lsh(big.NewInt(1), 128)).FillBytes(make([]byte, 16)))
}

func encodeInterval(months, days, milliseconds uint32) [12]byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, []uint32{months, days, milliseconds})
	return [12]byte(encoded)
}

var (
	ancientTime = time.Date(-43, 3, 15, 10, 0, 0, 0, time.UTC)
	distantTime = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)
)

var awkwardColumns = []awkwardColumn{
	{"big", "bigint", `"long"`, parquet.Int(64), []awkwardValue{
		{"9007199254740993", int64(1<<53 + 1)}, {"-9223372036854775808", int64(math.MinInt64)}, {"0", int64(0)},
	}},
	{
		"amount", "numeric(24, 2)", `{"type": "fixed", "name": "Amount", "size": 16, "logicalType": "decimal", "precision": 24, "scale": 2}`,
		parquet.Decimal(2, 24, parquet.FixedLenByteArrayType(16)),
		[]awkwardValue{
			{"19.90", encodeUnscaled("1990")},
			{"-0.05", encodeUnscaled("-5")},
			{"12345678901234567.89", encodeUnscaled("1234567890123456789")},
			{"90071992547409.91", encodeUnscaled("9007199254740991")},
			{"9007199254740993", encodeUnscaled("900719925474099300")},
		},
	},
	{"score", "double precision", `"double"`, parquet.Leaf(parquet.DoubleType), []awkwardValue{
		{"0.30000000000000004", 0.30000000000000004}, {"1234567", 1234567.0}, {"1e-7", 1e-7}, {"1.5e300", 1.5e300}, {"NaN", math.NaN()},
	}},
	{"flag", "boolean", `"boolean"`, parquet.Leaf(parquet.BooleanType), []awkwardValue{{"true", true}, {"false", false}}},
	{"note", "text", `"string"`, parquet.String(), []awkwardValue{
		{"a\r\n\"b\", c", "a\r\n\"b\", c"}, {"007", "007"}, {"1.10", "1.10"}, {"NaN", "NaN"}, {" Zoë ", " Zoë "},
	}},
	{"day", "date", `{"type": "int", "logicalType": "date"}`, parquet.Date(), []awkwardValue{
		{"1969-12-31", int32(-1)}, {"1500-03-01", int32(-171605)}, {"0044-03-15 BC", int32(-735160)}, {"10000-01-01", int32(2932897)},
	}},
	{"seen", "timestamptz", `{"type": "long", "logicalType": "timestamp-micros"}`, parquet.Timestamp(parquet.Microsecond), []awkwardValue{
		{"1969-12-31 23:59:58.5+00", int64(-1_500_000)},
		{"0044-03-15 10:00+00 BC", ancientTime.UnixMicro()},
		{"10000-01-01 00:00+00", distantTime.UnixMicro()},
		{"infinity", int64(math.MaxInt64)},
		{"-infinity", int64(math.MinInt64)},
	}},
	{
		"wall", "timestamp", `{"type": "long", "logicalType": "local-timestamp-micros"}`, parquet.TimestampAdjusted(parquet.Microsecond, false),
		[]awkwardValue{{"0044-03-15 10:00 BC", ancientTime.UnixMicro()}, {"10000-01-01", distantTime.UnixMicro()}, {"infinity", int64(math.MaxInt64)}},
	},
	{"clock", "time", `{"type": "long", "logicalType": "time-micros"}`, parquet.Time(parquet.Microsecond), []awkwardValue{
		{"24:00:00", int64(86_400_000_000)}, {"00:00:00.000001", int64(1)},
	}},
	{"term", "interval", `{"type": "fixed", "name": "Term", "size": 12, "logicalType": "duration"}`, parquet.IntervalNode(), []awkwardValue{
		{"14 months", encodeInterval(14, 0, 0)}, {"1 day 01:00:00.5", encodeInterval(0, 1, 3_600_500)}, {"0", encodeInterval(0, 0, 0)},
	}},
}

// awkwardRow has one value, so that an invalid one hides no other. Its id is its index.
type awkwardRow struct {
	column *awkwardColumn
	awkwardValue
}

func listAwkwardRows() (rows []awkwardRow) {
	for index := range awkwardColumns {
		for _, value := range awkwardColumns[index].values {
			rows = append(rows, awkwardRow{&awkwardColumns[index], value})
		}
	}
	return rows
}

// formatAwkwardItems returns the mappings of a table, under names of the source's own.
func formatAwkwardItems(source string) string {
	var names []string
	for _, column := range awkwardColumns {
		names = append(names, column.name)
	}
	return fmt.Sprintf(`on_invalid: mark, features: [{group: %[1]s, id: "%[1]s-{id}", columns: [%[2]s], types: {note: string}}],
		nodes: [{type: %[1]s, id: "%[1]s-{id}", properties: [%[2]s]}], documents: [{id: "%[1]s-{id}", labels: [%[2]s]}]`,
		source, strings.Join(names, ", "))
}

// readAwkwardItems returns the feature, the properties and the labels of one row. An item is "invalid" if it is marked.
func (c *genpinCluster) readAwkwardItems(t *testing.T, source string, index int, column string) (items [3]any) {
	id := fmt.Sprint(source, "-", index)
	for position, request := range []*genpinv1.GetContextRequest{
		{Features: &genpinv1.FeatureQuery{EntityId: id}},
		{Walk: &genpinv1.WalkQuery{StartNodeId: id}},
		{Documents: &genpinv1.DocumentQuery{Ids: []string{id}}},
	} {
		waitUntil(t, id+" is visible", func() bool {
			response, err := c.read(t.Context(), request)
			switch {
			case apierror.GetReason(err) == apierror.InvalidItem:
				items[position] = "invalid"
			case len(response.GetFeatures()) > 0:
				items[position] = response.Features[0].Values.AsMap()[column]
			case response.GetWalk().GetStart() != nil:
				items[position] = response.Walk.Start.Properties.AsMap()
			case len(response.GetDocuments()) > 0:
				items[position] = response.Documents[0].Labels
			default:
				return false
			}
			return true
		})
	}
	return items
}

func writeAwkwardParquet(t *testing.T, path string, rows []awkwardRow) {
	group := parquet.Group{"id": parquet.Int(64)}
	for _, column := range awkwardColumns {
		group[column.name] = parquet.Optional(column.parquetType)
	}
	schema := parquet.NewSchema("awkward", group)
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	writer := parquet.NewWriter(file, schema)
	for id, row := range rows {
		var cells parquet.Row
		for index, field := range schema.Fields() {
			switch field.Name() {
			case "id":
				cells = append(cells, parquet.Int64Value(int64(id)).Level(0, 0, index))
			case row.column.name:
				cells = append(cells, parquet.ValueOf(row.physical).Level(0, 1, index))
			default:
				cells = append(cells, parquet.NullValue().Level(0, 0, index))
			}
		}
		_, err := writer.WriteRows([]parquet.Row{cells})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
}

// captureAwkwardAvro gives each column a schema of its own, as a topic with several versions has.
func captureAwkwardAvro(t *testing.T, genpin *genpinCluster, rows []awkwardRow) {
	f := newFixture(t, genpin)
	var schemas []string
	for id, row := range rows {
		schemas = append(schemas, fmt.Sprintf(`{"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"}, {"name": %q, "type": %s}]}`,
			row.column.name, row.column.avroType))
		writer := avro.NewWriter(nil, 0)
		writer.WriteLong(int64(id))
		switch value := row.physical.(type) {
		case int32:
			writer.WriteInt(value)
		case int64:
			writer.WriteLong(value)
		case float64:
			writer.WriteDouble(value)
		case bool:
			writer.WriteBool(value)
		case string:
			writer.WriteString(value)
		default:
			require.NoError(t, binary.Write(writer, binary.LittleEndian, value))
		}
		f.produce(fmt.Sprint(id), string(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)))+string(writer.Buffer()))
	}
	mappingText := "{name: avro, max_source_lag: 8760h, format: avro, tables: [{topic: usage, key: [id], " + formatAwkwardItems("avro") + "}]}"
	environment := []string{"GENPIN_SCHEMA_REGISTRY_URL=" + startRegistry(t, schemas...).url}
	genpin.startCapture(t, mappingText, environment, "--brokers", strings.Join(f.brokerAddresses, ","))
}

func TestAwkwardValuesGiveTheSameItemsFromEverySource(t *testing.T) {
	if testing.Short() {
		t.Skip("starts Java servers")
	}
	t.Parallel()
	servers := startBroker(t)
	servers.createTopic("shop.transaction", 1, nil)
	database := postgrestest.Start(t, "timezone=UTC")
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	execute := func(statement string, arguments ...any) {
		_, err := connection.Exec(t.Context(), statement, arguments...)
		require.NoError(t, err, statement)
	}
	// JSON has no timestamp, and "t" in CSV is a letter, so those are cast to text.
	definition, jsonColumns, csvColumns := "id int PRIMARY KEY", "id", "id"
	for _, column := range awkwardColumns {
		definition += fmt.Sprintf(", %s %s", column.name, column.sqlType)
		if jsonColumns += ", " + column.name; strings.HasPrefix(column.sqlType, "timestamp") {
			jsonColumns += "::text"
		}
		csvColumns += ", " + column.name + "::text"
	}
	// Debezium converts the rows of its snapshot and those of the log differently.
	execute(fmt.Sprintf("CREATE TABLE snapshot (%s); CREATE TABLE streamed (LIKE snapshot INCLUDING ALL); "+
		"ALTER TABLE snapshot REPLICA IDENTITY FULL; ALTER TABLE streamed REPLICA IDENTITY FULL", definition))
	rows := listAwkwardRows()
	for id, row := range rows {
		execute(fmt.Sprintf("INSERT INTO snapshot (id, %s) VALUES ($1, $2::text::%s)", row.column.name, row.column.sqlType), id, row.literal)
	}
	servers.startConnector(database.URL)
	genpin := startCluster(t, cluster.Shape{PartitionCount: 1}, false)
	directory := t.TempDir()
	newCommand := func(source string, arguments ...string) *exec.Cmd {
		path := filepath.Join(directory, source+".yaml")
		text := fmt.Sprintf("{name: %s, max_source_lag: 8760h, tables: [{table: snapshot, %s}]}", source, formatAwkwardItems(source))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return exec.Command(clustertest.GetBinary(t), append(arguments, path, "--config", genpin.configPath)...)
	}

	var csvText strings.Builder
	_, err = connection.PgConn().CopyTo(t.Context(), &csvText, "COPY (SELECT "+csvColumns+" FROM snapshot) TO STDOUT (FORMAT csv, HEADER)")
	require.NoError(t, err)
	var jsonText string
	query := fmt.Sprintf(`SELECT string_agg(to_json(source)::text, E'\n') FROM (SELECT %s FROM snapshot) source`, jsonColumns)
	require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&jsonText))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "csv"), []byte(csvText.String()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "jsonl"), []byte(jsonText), 0o600))
	writeAwkwardParquet(t, filepath.Join(directory, "parquet"), rows)
	for _, source := range []string{"csv", "jsonl", "parquet"} {
		output, err := newCommand(source, "load", filepath.Join(directory, source), "--mapping").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	capturePostgres := newCommand("postgres", "capture", "postgres")
	capturePostgres.Env = append(os.Environ(), "GENPIN_POSTGRES_URL="+database.URL)
	startProcess(t, capturePostgres, t.Output())
	captureAwkwardAvro(t, genpin, rows)
	genpin.startCapture(t, fmt.Sprintf("{max_source_lag: 8760h, debezium: {topic_prefix: shop}, tables: [{table: snapshot, %s}, {table: streamed, %s}]}",
		formatAwkwardItems("snapshot"), formatAwkwardItems("streamed")), nil, "--brokers", servers.brokerAddress)
	genpin.readAwkwardItems(t, "snapshot", 0, "id")
	execute("INSERT INTO streamed SELECT * FROM snapshot")

	for index, row := range rows {
		expected := genpin.readAwkwardItems(t, "postgres", index, row.column.name)
		for _, source := range []string{"snapshot", "streamed", "avro", "csv", "jsonl", "parquet"} {
			assert.Equal(t, expected, genpin.readAwkwardItems(t, source, index, row.column.name), "%s %q from %s", row.column.sqlType, row.literal, source)
		}
	}
}
