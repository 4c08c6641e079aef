package tablefile

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	parquetformat "github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/bilmora/genpin/internal/values"
)

const (
	secondsPerDay = 24 * 60 * 60
	// unixEpochJulianDay is the day number of 1970-01-01 in an INT96 timestamp.
	unixEpochJulianDay = 2440588
)

// parquetType converts the values of a column to PostgreSQL's text. Those of an INT32 column may be INT64 (see isDeltaInt32).
type parquetType struct {
	syntax     syntax
	appendText func(destination []byte, value parquet.Value) []byte
}

// appendJSON appends an element of a list.
func (t *parquetType) appendJSON(destination []byte, value parquet.Value) ([]byte, error) {
	switch {
	case value.IsNull():
		return append(destination, "null"...), nil
	case t.syntax&(textSyntax|formattedSyntax|intervalSyntax) != 0:
		return jsontext.AppendQuote(destination, t.appendText(nil, value))
	}
	return t.appendText(destination, value), nil
}

// findParquetType returns nil for a type that has no text.
func findParquetType(source parquet.Type, writer string) *parquetType {
	var annotation parquetformat.LogicalTypeValue
	if logical := source.LogicalType(); logical != nil {
		annotation = logical.Value
	}
	switch logical := annotation.(type) {
	case *parquetformat.StringType, *parquetformat.EnumType:
		return &parquetType{textSyntax, appendByteArray}
	case *parquetformat.JsonType:
		return &parquetType{jsonSyntax, appendByteArray}
	case *parquetformat.NullType:
		return &parquetType{0, appendByteArray}
	case *parquetformat.UUIDType:
		return &parquetType{formattedSyntax, appendUUID}
	case *parquetformat.Float16Type:
		return &parquetType{float32Syntax, appendFloat16}
	case *parquetformat.DecimalType:
		return newDecimalType(source.Kind(), int(logical.Scale))
	case *parquetformat.DateType:
		return newTimeType(secondsPerDay*time.Second, math.MaxInt32, values.AppendDate)
	case *parquetformat.TimeType:
		// Other writers set this flag for a time without a zone too.
		if logical.IsAdjustedToUTC && strings.HasPrefix(writer, "DuckDB") {
			return newDurationType(formattedSyntax, logical.Unit.Value.Duration(), "+00")
		}
		return newDurationType(formattedSyntax, logical.Unit.Value.Duration(), "")
	case *parquetformat.TimestampType:
		return newTimeType(logical.Unit.Value.Duration(), math.MaxInt64, func(destination []byte, instant time.Time) []byte {
			return values.AppendTimestamp(destination, instant, logical.IsAdjustedToUTC)
		})
	case *parquetformat.IntType:
		if !logical.IsSigned {
			return unsignedTypeByKind[source.Kind()]
		}
	}
	if converted := source.ConvertedType(); converted != nil && *converted == deprecated.Interval {
		return &parquetType{intervalSyntax, appendInterval}
	}
	return typeByKind[source.Kind()]
}

var unsignedTypeByKind = map[parquet.Kind]*parquetType{
	parquet.Int32: {integerSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendUint(destination, uint64(value.Uint32()), 10)
	}},
	parquet.Int64: {largeIntegerSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendUint(destination, value.Uint64(), 10)
	}},
}

var typeByKind = map[parquet.Kind]*parquetType{
	parquet.Boolean: {boolSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendBool(destination, value.Boolean())
	}},
	parquet.Int32: {integerSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendInt(destination, int64(value.Int32()), 10)
	}},
	parquet.Int64: {largeIntegerSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendInt(destination, value.Int64(), 10)
	}},
	parquet.Int96: {formattedSyntax, func(destination []byte, value parquet.Value) []byte {
		words := value.Int96()
		nanoseconds := int64(words[1])<<32 | int64(words[0])
		return values.AppendTimestamp(destination, time.Unix((int64(words[2])-unixEpochJulianDay)*secondsPerDay, nanoseconds), true)
	}},
	parquet.Float: {float32Syntax, func(destination []byte, value parquet.Value) []byte {
		return values.AppendFloatText(destination, float64(value.Float()), 32)
	}},
	parquet.Double: {float64Syntax, func(destination []byte, value parquet.Value) []byte {
		return values.AppendFloatText(destination, value.Double(), 64)
	}},
}

func appendByteArray(destination []byte, value parquet.Value) []byte {
	return append(destination, value.ByteArray()...)
}

func appendUUID(destination []byte, value parquet.Value) []byte {
	id := value.ByteArray()
	return fmt.Appendf(destination, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// newTimeType returns the type of an integer that counts units since the Unix epoch. DuckDB writes the infinities as
// infinity and its negation.
func newTimeType(unit time.Duration, infinity int64, appendTime func([]byte, time.Time) []byte) *parquetType {
	return &parquetType{formattedSyntax, func(destination []byte, value parquet.Value) []byte {
		count := value.Int64()
		if infinity == math.MaxInt32 {
			count = int64(value.Int32())
		}
		switch {
		case count == infinity:
			return append(destination, "infinity"...)
		case count <= -infinity:
			return append(destination, "-infinity"...)
		}
		return appendTime(destination, values.AddToEpoch(count, unit))
	}}
}

// newDurationType returns the type of a duration or a time of day.
func newDurationType(valueSyntax syntax, unit time.Duration, suffix string) *parquetType {
	return &parquetType{valueSyntax, func(destination []byte, value parquet.Value) []byte {
		return append(values.NewInterval(value.Int64(), unit).AppendText(destination), suffix...)
	}}
}

func appendInterval(destination []byte, value parquet.Value) []byte {
	return values.DecodePackedInterval(value.ByteArray()).AppendText(destination)
}

func appendFloat16(destination []byte, value parquet.Value) []byte {
	number := float16.Frombits(binary.LittleEndian.Uint16(value.ByteArray())).Float32()
	return values.AppendFloatText(destination, float64(number), 32)
}

func newDecimalType(kind parquet.Kind, scale int) *parquetType {
	return &parquetType{decimalSyntax, func(destination []byte, value parquet.Value) []byte {
		switch kind {
		case parquet.Int32:
			return values.AppendScaledInteger(destination, big.NewInt(int64(value.Int32())), scale)
		case parquet.Int64:
			return values.AppendScaledInteger(destination, big.NewInt(value.Int64()), scale)
		}
		return values.AppendScaledInteger(destination, values.DecodeTwosComplement(value.ByteArray()), scale)
	}}
}
