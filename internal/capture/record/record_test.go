package record

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/hamba/avro/v2"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

func TestConnectValuesGetTheTextsOfPostgreSQL(t *testing.T) {
	const decimal = `"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "%d"}`
	for _, test := range []struct {
		schema, value, expected string
		kind                    mapping.Kind
	}{
		{fmt.Sprintf(decimal, 2), `"B8Y="`, "19.90", mapping.Numeric},
		{fmt.Sprintf(decimal, 3), `"+w=="`, "-0.005", mapping.Numeric},
		{fmt.Sprintf(decimal, -2), `"AQ=="`, "100", mapping.Numeric},
		{fmt.Sprintf(decimal, 2), `19.90`, "19.90", mapping.Numeric},
		{fmt.Sprintf(decimal, 1<<30), `"AQ=="`, "", mapping.Numeric},
		{`"name": "io.debezium.data.VariableScaleDecimal"`, `{"scale": 1, "value": "Dw=="}`, "1.5", mapping.Numeric},
		{`"type": "int32", "name": "io.debezium.time.Date"`, `-1`, "1969-12-31", mapping.Formatted},
		{`"type": "int64", "name": "io.debezium.time.MicroTime"`, `86400000000`, "24:00:00", mapping.Formatted},
		{`"name": "io.debezium.time.MicroTimestamp"`, `-1500000`, "1969-12-31 23:59:58.5", mapping.Formatted},
		{`"type": "int64", "name": "io.debezium.time.MicroTimestamp"`, `9223372036825200001`, "", mapping.Formatted},
		{`"name": "io.debezium.time.MicroTimestamp"`, `253402300799999999`, "9999-12-31 23:59:59.999999", mapping.Formatted},
		{`"name": "io.debezium.time.MicroTimestamp"`, `253402300800000000`, "10000-01-01 00:00:00", mapping.Formatted},
		{`"name": "io.debezium.time.NanoTimestamp"`, `9223372036854775807`, "infinity", mapping.Formatted},
		{`"name": "io.debezium.time.Timestamp"`, `-9223372036832400000`, "-infinity", mapping.Formatted},
		{`"name": "io.debezium.time.Timestamp"`, `2146033979`, "1970-01-25 20:07:13.979", mapping.Formatted},
		{`"name": "io.debezium.time.Date"`, `2146033979`, "infinity", mapping.Formatted},
		{`"name": "io.debezium.time.Date"`, `4294967297`, "", mapping.Formatted},
		{`"name": "io.debezium.time.IsoDate"`, `"2020-02-29Z"`, "2020-02-29", mapping.Formatted},
		{`"name": "io.debezium.time.IsoDate"`, `"+5877611-06-21Z"`, "infinity", mapping.Formatted},
		{`"name": "io.debezium.time.IsoDate"`, `"-0043-03-15Z"`, "0044-03-15 BC", mapping.Formatted},
		{`"name": "io.debezium.time.IsoTime"`, `"01:02:03.456789Z"`, "01:02:03.456789", mapping.Formatted},
		{`"name": "io.debezium.time.IsoTimestamp"`, `"2020-02-29T01:02:00Z"`, "2020-02-29 01:02:00", mapping.Formatted},
		{`"type": "int64", "name": "io.debezium.time.MicroDuration"`, `2802603500000`, "", mapping.Text},
		{
			`"type": "string", "name": "io.debezium.time.ZonedTimestamp"`,
			`"2020-01-01T01:00:00.250000+01:00"`, "2020-01-01 00:00:00.25+00", mapping.Formatted,
		},
		{`"type": "string", "name": "io.debezium.data.Json"`, `"{\"a\": 1}"`, `{"a": 1}`, mapping.JSON},
		{`"name": "io.debezium.time.ZonedTimestamp"`, `"-0043-03-15T10:00:00.000000Z"`, "0044-03-15 10:00:00+00 BC", mapping.Formatted},
		{`"name": "io.debezium.time.ZonedTimestamp"`, `"+10000-02-29T00:00:00Z"`, "10000-02-29 00:00:00+00", mapping.Formatted},
		{`"name": "io.debezium.time.ZonedTimestamp"`, `"-infinity"`, "-infinity", mapping.Formatted},
		{`"name": "io.debezium.time.ZonedTimestamp"`, `"soon"`, "", mapping.Formatted},
		{`"name": "io.debezium.time.Interval"`, `"P1Y2M0DT0H0M0S"`, "1 year 2 mons", mapping.Interval},
		{`"name": "io.debezium.time.Interval"`, `"P0Y-1M2DT-36H0M-0.5S"`, "-1 mons +2 days -36:00:00.5", mapping.Interval},
		{`"type": "map", "keys": {"type": "string"}, "values": {` + fmt.Sprintf(decimal, 2) + `}`, `{"a": "B8Y="}`, `{"a":19.90}`, mapping.JSON},
		{`"type": "map", "keys": {"type": "int32"}, "values": {` + fmt.Sprintf(decimal, 2) + `}`, `[[1, "B8Y="]]`, "", mapping.JSON},
		{`"type": "bytes"`, `"AP8="`, `\x00ff`, mapping.Text},
		{`"type": "int64"`, `9007199254740993`, "9007199254740993", mapping.Integer},
		{`"type": "array", "items": {"type": "string"}`, `[ "a b", null ]`, `["a b",null]`, mapping.JSON},
		{
			`"type": "array", "items": {"type": "struct", "fields": [{"field": "day", "name": "io.debezium.time.Date"}]}`,
			`[{"day": 1, "other": [2]}, {"day": null}]`, `[{"day":"1970-01-02","other":[2]},{"day":null}]`, mapping.JSON,
		},
	} {
		text := fmt.Sprintf(`{"schema": {"type": "struct", "fields": [{"field": "v", %s}]}, "payload": {"v": %s}}`,
			test.schema, test.value)
		var decoder Decoder
		// The second time, the schema is cached.
		for range 2 {
			object, err := decoder.DecodeObject(context.Background(), []byte(text))
			require.NoError(t, err, text)
			converted, err := convertValue(FindField(object.Fields, "v"), object.Schema.GetField("v"))
			require.Equal(t, test.expected, string(converted), text)
			require.Equal(t, test.expected == "", err != nil, text)
			require.Equal(t, test.kind, object.Schema.GetField("v").kind, text)
		}
		require.Len(t, decoder.wrappers, 1)
	}
}

func TestMalformedJSONIsInvalidAndNotQuoted(t *testing.T) {
	for _, text := range []string{
		``, `secret`, `["secret"]`, `{"a": secret}`, `{"a": "secret"`, `{"a": "secret"} {}`, `{"a": "secret",}`,
		"{\"a\": \"secret\xff\"}", `{"schema": {}, "payload": "secret"}`, `{"schema": {"type": 1}, "payload": {}}`,
	} {
		_, err := new(Decoder).DecodeObject(context.Background(), []byte(text))
		require.ErrorAs(t, err, new(*InvalidError), text)
		require.NotContains(t, err.Error(), "secret")
	}
}

const nodeSchema = `{"type": "record", "name": "Node", "fields": [
	{"name": "text", "type": "string"},
	{"name": "numbers", "type": {"type": "array", "items": "double"}},
	{"name": "counts", "type": {"type": "map", "values": "long"}},
	{"name": "color", "type": {"type": "enum", "name": "Color", "symbols": ["RED", "BLUE"]}},
	{"name": "raw", "type": "bytes"},
	{"name": "nulls", "type": {"type": "array", "items": "null"}},
	{"name": "flag", "type": "boolean"},
	{"name": "next", "type": ["null", "Node"]}]}`

func encodeNode(t *testing.T) ([]byte, *avroType) {
	schema, err := avro.ParseWithCache(nodeSchema, "", &avro.SchemaCache{})
	require.NoError(t, err)
	encoded, err := avro.Marshal(schema, map[string]any{
		"text": "a\"\u00e9", "numbers": []float64{0.1, math.NaN(), math.Inf(-1)},
		"counts": map[string]int64{"k": math.MinInt64}, "color": "BLUE", "raw": []byte{255}, "nulls": []any{},
		"flag": true, "next": nil,
	})
	require.NoError(t, err)
	return encoded, compileAvro(schema, map[string]*avroType{})
}

func TestAvroBecomesJSON(t *testing.T) {
	encoded, writerType := encodeNode(t)
	var transcoder avroTranscoder
	text, err := transcoder.appendJSON(nil, encoded, writerType)
	require.NoError(t, err)
	require.Equal(t, `{"text":"a\"é","numbers":[0.1,"NaN","-Infinity"],"counts":{"k":-9223372036854775808},`+
		`"color":"BLUE","raw":"/w==","nulls":[],"flag":true,"next":null}`, string(text))
	for length := range len(encoded) {
		_, err := transcoder.appendJSON(nil, encoded[:length], writerType)
		require.ErrorAs(t, err, new(*InvalidError), "a prefix of %d bytes", length)
	}
	_, err = transcoder.appendJSON(nil, append(encoded, 0), writerType)
	require.ErrorAs(t, err, new(*InvalidError), "a trailing byte")
}

func TestLogicalValuesInAnAvroMapAreConverted(t *testing.T) {
	schema := avro.MustParse(
		`{"type": "map", "values": {"type": "bytes", "logicalType": "decimal", "precision": 6, "scale": 2}}`)
	converted, err := convertValue([]byte(`{"fee":"B8Y="}`), compileAvro(schema, nil).schema)
	require.NoError(t, err)
	require.Equal(t, `{"fee":19.90}`, string(converted))
}

func TestDamagedAvroIsInvalidOrGivesValidJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	encoded, writerType := encodeNode(t)
	var transcoder avroTranscoder
	for range 5000 {
		damaged := append([]byte(nil), encoded...)
		for range 1 + random.IntN(2) {
			damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		}
		if text, err := transcoder.appendJSON(nil, damaged, writerType); err == nil {
			require.True(t, jsontext.Value(text).IsValid(allowDuplicateNames), "%x", damaged)
		}
	}
}
