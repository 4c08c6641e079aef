package record

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/hamba/avro/v2"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/values"
)

// converter appends PostgreSQL's text for a value. input is the content of a JSON string, or any other JSON value.
type converter func(text, input []byte) ([]byte, error)

const (
	// maxDecimalScale and maxDecimalBytes bound the text of a decimal, and the time to compute it.
	maxDecimalScale = 1000
	maxDecimalBytes = 1000
)

// schemaByLogicalName has the names of Kafka Connect and Debezium, and Avro's logical types.
var schemaByLogicalName = map[string]*Schema{
	"org.apache.kafka.connect.data.Date":      newEpochSchema(day, values.AppendDate),
	"org.apache.kafka.connect.data.Time":      newTimeOfDaySchema(time.Millisecond),
	"org.apache.kafka.connect.data.Timestamp": newEpochSchema(time.Millisecond, appendTimestamp),
	"io.debezium.time.Date":                   newEpochSchema(day, values.AppendDate),
	"io.debezium.time.IsoDate":                newISOSchema("2006-01-02Z", values.AppendDate),
	"io.debezium.time.IsoTime":                {kind: mapping.Formatted, convert: convertISOTime},
	"io.debezium.time.IsoTimestamp":           newISOSchema("2006-01-02T15:04:05Z", appendTimestamp),
	"io.debezium.time.MicroDuration":          {kind: mapping.Text, convert: refuseDuration},
	"io.debezium.time.Time":                   newTimeOfDaySchema(time.Millisecond),
	"io.debezium.time.MicroTime":              newTimeOfDaySchema(time.Microsecond),
	"io.debezium.time.NanoTime":               newTimeOfDaySchema(time.Nanosecond),
	"io.debezium.time.Timestamp":              newEpochSchema(time.Millisecond, appendTimestamp),
	"io.debezium.time.MicroTimestamp":         newEpochSchema(time.Microsecond, appendTimestamp),
	"io.debezium.time.NanoTimestamp":          newEpochSchema(time.Nanosecond, appendTimestamp),
	"io.debezium.time.ZonedTimestamp":         newISOSchema(time.RFC3339Nano, appendZonedTimestamp),
	"io.debezium.time.Interval":               {kind: mapping.Interval, convert: convertISOInterval},
	"io.debezium.data.VariableScaleDecimal":   {kind: mapping.Numeric, convert: convertVariableDecimal},
	"io.debezium.data.Uuid":                   {kind: mapping.Formatted},
	"io.debezium.data.Json":                   {kind: mapping.JSON},
	"date":                                    newEpochSchema(day, values.AppendDate),
	"time-millis":                             newTimeOfDaySchema(time.Millisecond),
	"time-micros":                             newTimeOfDaySchema(time.Microsecond),
	"timestamp-millis":                        newEpochSchema(time.Millisecond, appendZonedTimestamp),
	"timestamp-micros":                        newEpochSchema(time.Microsecond, appendZonedTimestamp),
	"local-timestamp-millis":                  newEpochSchema(time.Millisecond, appendTimestamp),
	"local-timestamp-micros":                  newEpochSchema(time.Microsecond, appendTimestamp),
	"timestamp-nanos":                         newEpochSchema(time.Nanosecond, appendZonedTimestamp),
	"local-timestamp-nanos":                   newEpochSchema(time.Nanosecond, appendTimestamp),
	"duration":                                {kind: mapping.Interval, convert: convertAvroDuration},
	"big-decimal":                             {kind: mapping.Numeric, convert: convertBigDecimal},
	"uuid":                                    {kind: mapping.Formatted},
}

// findLogicalSchema returns nil unless name is that of a logical type. scale applies to a decimal.
func findLogicalSchema(name string, scale int) *Schema {
	if name != "decimal" && name != "org.apache.kafka.connect.data.Decimal" {
		return schemaByLogicalName[name]
	}
	convert := func(text, input []byte) ([]byte, error) { return appendDecimal(text, input, scale) }
	return &Schema{kind: mapping.Numeric, convert: convert}
}

func convertBytes(text, input []byte) ([]byte, error) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, input)
	if err != nil {
		return nil, errors.New("the value is not in base64")
	}
	return hex.AppendEncode(append(text, `\x`...), decoded), nil
}

var errInvalidDecimal = errors.New("the value is not a decimal in base64 of at most 1,000 bytes and 1,000 places")

func convertVariableDecimal(text, input []byte) ([]byte, error) {
	var decimal struct {
		Scale int    `json:"scale"`
		Value string `json:"value"`
	}
	if json.Unmarshal(input, &decimal) != nil {
		return nil, errInvalidDecimal
	}
	return appendDecimal(text, []byte(decimal.Value), decimal.Scale)
}

// convertBigDecimal takes bytes that hold the unscaled value and the scale, both in Avro's encoding.
func convertBigDecimal(text, input []byte) ([]byte, error) {
	encoded, err := base64.StdEncoding.AppendDecode(nil, input)
	reader := avro.NewReader(nil, 0).Reset(encoded)
	size := reader.ReadLong()
	if err != nil || size < 0 || size > maxDecimalBytes {
		return nil, errInvalidDecimal
	}
	unscaled := make([]byte, size)
	reader.Read(unscaled)
	scale := reader.ReadInt()
	if reader.Error != nil {
		return nil, errInvalidDecimal
	}
	return appendUnscaled(text, unscaled, int(scale))
}

// appendDecimal takes the unscaled value in base64.
func appendDecimal(text, input []byte, scale int) ([]byte, error) {
	unscaled, err := base64.StdEncoding.AppendDecode(nil, input)
	if err != nil {
		return nil, errInvalidDecimal
	}
	return appendUnscaled(text, unscaled, scale)
}

// appendUnscaled takes a big-endian two's complement.
func appendUnscaled(text, unscaled []byte, scale int) ([]byte, error) {
	if len(unscaled) == 0 || len(unscaled) > maxDecimalBytes || scale > maxDecimalScale || scale < -maxDecimalScale {
		return nil, errInvalidDecimal
	}
	return values.AppendScaledInteger(text, values.DecodeTwosComplement(unscaled), scale), nil
}

func convertFixedUUID(text, input []byte) ([]byte, error) {
	encoded, decodeErr := base64.StdEncoding.AppendDecode(nil, input)
	id, err := uuid.FromBytes(encoded)
	if decodeErr != nil || err != nil {
		return nil, errors.New("the value is not a UUID of 16 bytes")
	}
	return append(text, id.String()...), nil
}
