package record

import (
	"testing"

	"github.com/hamba/avro/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAvroKeepsLogicalTypesAtEveryDepth(t *testing.T) {
	const (
		decimal = `{"type": "bytes", "logicalType": "decimal", "precision": 6, "scale": 2}`
		date    = `{"type": "int", "logicalType": "date"}`
		// amount is 12.34.
		amount = "\x04\x04\xd2"
	)
	for _, test := range []struct{ schema, encoded, expected string }{
		{`["null", ` + decimal + `, ` + date + `]`, "\x02" + amount, "12.34"},
		{`["null", ` + decimal + `, ` + date + `]`, "\x04\x02", "1970-01-02"},
		{
			`[{"type": "record", "name": "A", "fields": []}, {"type": "record", "name": "B", "fields": [
				{"name": "fee", "type": ` + decimal + `}, {"name": "other", "type": ["string", ` + decimal + `]}]}]`,
			"\x02" + amount + "\x02" + amount, `{"fee":12.34,"other":12.34}`,
		},
		{
			`{"type": "record", "name": "Tree", "fields": [
				{"name": "children", "type": {"type": "array", "items": "Tree"}}, {"name": "fee", "type": ` + decimal + `}]}`,
			"\x02\x00" + amount + "\x00" + amount, `{"children":[{"children":[],"fee":12.34}],"fee":12.34}`,
		},
		{`{"type": "long", "logicalType": "timestamp-nanos"}`, "\x02", "1970-01-01 00:00:00.000000001+00"},
		{`{"type": "bytes", "logicalType": "big-decimal"}`, "\x08" + amount + "\x04", "12.34"},
		{`{"type": "fixed", "name": "U", "size": 16, "logicalType": "uuid"}`, "0123456789abcdef", "30313233-3435-3637-3839-616263646566"},
		{`{"type": "fixed", "name": "D", "size": 12, "logicalType": "duration"}`, "\x0e\x00\x00\x00\x01\x00\x00\x00\xdc\x05\x00\x00", "1 year 2 mons 1 day 00:00:01.5"},
	} {
		schema, err := avro.ParseWithCache(test.schema, "", &avro.SchemaCache{})
		require.NoError(t, err)
		writerType := compileAvro(schema, map[string]*avroType{})
		text, err := new(avroTranscoder).appendJSON(nil, []byte(test.encoded), writerType)
		require.NoError(t, err, test.schema)
		converted, err := convertValue(text, writerType.schema)
		require.NoError(t, err, test.schema)
		assert.Equal(t, test.expected, string(converted), test.schema)
	}
}

func TestRecordOfAUnionHasTheSchemaOfItsBranch(t *testing.T) {
	schema := avro.MustParse(`["string", {"type": "record", "name": "Count", "fields": [{"name": "total", "type": "long"}]}]`)
	branch, body := compileAvro(schema, map[string]*avroType{}).selectBranch([]byte{2, 14})
	assert.Equal(t, []byte{14}, body)
	assert.Equal(t, schemaByPrimitive["long"], branch.schema.GetField("total"))
}
