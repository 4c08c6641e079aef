package record

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// converter appends PostgreSQL's text for a value. input is the content of a JSON string, or any other JSON value.
type converter func(text, input []byte) ([]byte, error)

const (
	dateLayout      = "2006-01-02"
	timeLayout      = "15:04:05.999999999"
	timestampLayout = dateLayout + " " + timeLayout
	zonedLayout     = timestampLayout + "-07"
	day             = 24 * time.Hour
	// maxDecimalScale and maxDecimalBytes bound the text of a decimal, and the time to compute it.
	maxDecimalScale = 1000
	maxDecimalBytes = 1000
)

// schemaByLogicalName has the names of Kafka Connect and Debezium, and Avro's logical types.
var schemaByLogicalName = map[string]*Schema{
	"org.apache.kafka.connect.data.Date":      newTimeSchema(day, dateLayout),
	"org.apache.kafka.connect.data.Time":      newTimeSchema(time.Millisecond, timeLayout),
	"org.apache.kafka.connect.data.Timestamp": newTimeSchema(time.Millisecond, timestampLayout),
	"io.debezium.time.Date":                   newTimeSchema(day, dateLayout),
	"io.debezium.time.IsoDate":                newISOSchema("2006-01-02Z", dateLayout),
	"io.debezium.time.IsoTime":                newISOSchema("15:04:05Z", timeLayout),
	"io.debezium.time.IsoTimestamp":           newISOSchema("2006-01-02T15:04:05Z", timestampLayout),
	"io.debezium.time.MicroDuration":          {kind: mapping.Text, convert: refuseDuration},
	"io.debezium.time.Time":                   newTimeSchema(time.Millisecond, timeLayout),
	"io.debezium.time.MicroTime":              newTimeSchema(time.Microsecond, timeLayout),
	"io.debezium.time.NanoTime":               newTimeSchema(time.Nanosecond, timeLayout),
	"io.debezium.time.Timestamp":              newTimeSchema(time.Millisecond, timestampLayout),
	"io.debezium.time.MicroTimestamp":         newTimeSchema(time.Microsecond, timestampLayout),
	"io.debezium.time.NanoTimestamp":          newTimeSchema(time.Nanosecond, timestampLayout),
	"io.debezium.time.ZonedTimestamp":         {kind: mapping.Formatted, convert: convertZonedTimestamp},
	"io.debezium.data.VariableScaleDecimal":   {kind: mapping.Numeric, convert: convertVariableDecimal},
	"io.debezium.data.Uuid":                   {kind: mapping.Formatted},
	"io.debezium.data.Json":                   {kind: mapping.JSON},
	"date":                                    newTimeSchema(day, dateLayout),
	"time-millis":                             newTimeSchema(time.Millisecond, timeLayout),
	"time-micros":                             newTimeSchema(time.Microsecond, timeLayout),
	"timestamp-millis":                        newTimeSchema(time.Millisecond, zonedLayout),
	"timestamp-micros":                        newTimeSchema(time.Microsecond, zonedLayout),
	"local-timestamp-millis":                  newTimeSchema(time.Millisecond, timestampLayout),
	"local-timestamp-micros":                  newTimeSchema(time.Microsecond, timestampLayout),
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

// infinityByValue has what Debezium writes for PostgreSQL's infinities: in days, in milliseconds, in smaller units, and
// in ISO 8601.
var infinityByValue = map[string]string{
	"2146033979": "infinity", "-2147472691": "-infinity",
	"9223372036825200000": "infinity", "-9223372036832400000": "-infinity",
	strconv.Itoa(math.MaxInt64): "infinity", strconv.Itoa(math.MinInt64): "-infinity",
	"+5877611-06-21Z": "infinity", "-5877611-06-22Z": "-infinity",
	"+292278994-08-16T23:00:00Z": "infinity", "-292275055-05-16T23:00:00Z": "-infinity",
}

var errTimeOutOfRange = errors.New("the value is not a time in the years 1 to 9999")

// appendInfinity converts a value that is no time in the years 1 to 9999.
func appendInfinity(text, input []byte) ([]byte, error) {
	if infinity, isInfinite := infinityByValue[string(input)]; isInfinite {
		return append(text, infinity...), nil
	}
	return nil, errTimeOutOfRange
}

// newISOSchema returns the schema of a text with time.precision.mode=isostring.
func newISOSchema(inputLayout, layout string) *Schema {
	convert := func(text, input []byte) ([]byte, error) {
		instant, err := time.Parse(inputLayout, string(input))
		if isBeforeYearOne := instant.Year() == 0 && layout != timeLayout; err != nil || isBeforeYearOne {
			return appendInfinity(text, input)
		}
		return instant.AppendFormat(text, layout), nil
	}
	return &Schema{kind: mapping.Formatted, convert: convert}
}

func refuseDuration(_, _ []byte) ([]byte, error) {
	return nil, errors.New("the connector has approximated the interval; give it interval.handling.mode=string")
}

// newTimeSchema returns the schema of a count of units since the epoch, or since midnight.
func newTimeSchema(unit time.Duration, layout string) *Schema {
	convert := func(text, input []byte) ([]byte, error) {
		count, err := strconv.ParseInt(string(input), 10, 64)
		if err != nil {
			return nil, errTimeOutOfRange
		}
		if layout == timeLayout && count == int64(day/unit) {
			return append(text, "24:00:00"...), nil
		}
		instant, isInRange := addToEpoch(count, unit)
		if !isInRange {
			return appendInfinity(text, input)
		}
		return instant.AppendFormat(text, layout), nil
	}
	return &Schema{kind: mapping.Formatted, convert: convert}
}

// addToEpoch returns false unless the result is in the years 1 to 9999, and count is neither extreme of its type.
func addToEpoch(count int64, unit time.Duration) (instant time.Time, isInRange bool) {
	const maxYear = 9999
	if unit == day {
		instant = time.Unix(int64(int32(count))*int64(day/time.Second), 0).UTC()
		isInRange = count == int64(int32(count))
	} else {
		unitsPerSecond := int64(time.Second / unit)
		instant = time.Unix(count/unitsPerSecond, count%unitsPerSecond*int64(unit)).UTC()
		isInRange = count != math.MinInt64 && count != math.MaxInt64
	}
	return instant, isInRange && instant.Year() >= 1 && instant.Year() <= maxYear
}

// convertZonedTimestamp keeps a text that is not in RFC 3339, such as "infinity".
func convertZonedTimestamp(text, input []byte) ([]byte, error) {
	if instant, err := time.Parse(time.RFC3339Nano, string(input)); err == nil {
		return instant.UTC().AppendFormat(text, zonedLayout), nil
	}
	return append(text, input...), nil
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

// appendDecimal takes the unscaled value as a big-endian two's complement in base64.
func appendDecimal(text, input []byte, scale int) ([]byte, error) {
	encoded, err := base64.StdEncoding.AppendDecode(nil, input)
	if err != nil || len(encoded) == 0 || len(encoded) > maxDecimalBytes || max(scale, -scale) > maxDecimalScale {
		return nil, errInvalidDecimal
	}
	unscaled := new(big.Int).SetBytes(encoded)
	if isNegative := encoded[0] >= 0x80; isNegative {
		unscaled.Sub(new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))), unscaled)
		text = append(text, '-')
	}
	digits := unscaled.Append(bytes.Repeat([]byte{'0'}, max(scale+1-len(unscaled.String()), 0)), 10)
	if scale <= 0 {
		return append(append(text, digits...), bytes.Repeat([]byte{'0'}, -scale)...), nil
	}
	pointIndex := len(digits) - scale
	return append(append(append(text, digits[:pointIndex]...), '.'), digits[pointIndex:]...), nil
}
