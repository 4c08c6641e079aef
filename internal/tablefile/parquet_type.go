package tablefile

import (
	"fmt"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// These are the layouts of PostgreSQL's texts, so that a file and a capture of the same table give the same values.
const (
	timeLayout      = "15:04:05.999999999"
	timestampLayout = time.DateOnly + " " + timeLayout
	utcLayout       = timestampLayout + "-07"
)

const (
	secondsPerDay = 24 * 60 * 60
	// unixEpochJulianDay is the day number of 1970-01-01 in an INT96 timestamp.
	unixEpochJulianDay = 2440588
)

// parquetType converts the values of a column to text.
type parquetType struct {
	syntax     syntax
	appendText func(destination []byte, value parquet.Value) []byte
}

// appendJSON appends an element of a list.
func (t *parquetType) appendJSON(destination []byte, value parquet.Value) ([]byte, error) {
	switch {
	case value.IsNull():
		return append(destination, "null"...), nil
	case t.syntax == textSyntax || t.syntax == formattedSyntax:
		return jsontext.AppendQuote(destination, t.appendText(nil, value))
	}
	return t.appendText(destination, value), nil
}

// findParquetType returns nil for a type that has no text.
func findParquetType(source parquet.Type) *parquetType {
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
	case *parquetformat.DecimalType:
		return newDecimalType(int(logical.Scale))
	case *parquetformat.DateType:
		return newTimeType(time.DateOnly, secondsPerDay*time.Second)
	case *parquetformat.TimeType:
		return newTimeType(timeLayout, logical.Unit.Value.Duration())
	case *parquetformat.TimestampType:
		if logical.IsAdjustedToUTC {
			return newTimeType(utcLayout, logical.Unit.Value.Duration())
		}
		return newTimeType(timestampLayout, logical.Unit.Value.Duration())
	case *parquetformat.IntType:
		if !logical.IsSigned {
			return &parquetType{largeIntegerSyntax, appendUnsigned}
		}
	}
	return typeByKind[source.Kind()]
}

var typeByKind = map[parquet.Kind]*parquetType{
	parquet.Boolean: {boolSyntax, func(destination []byte, value parquet.Value) []byte {
		return strconv.AppendBool(destination, value.Boolean())
	}},
	parquet.Int32: {integerSyntax, appendSigned},
	parquet.Int64: {largeIntegerSyntax, appendSigned},
	parquet.Int96: {formattedSyntax, func(destination []byte, value parquet.Value) []byte {
		words := value.Int96()
		nanoseconds := int64(words[1])<<32 | int64(words[0])
		return time.Unix((int64(words[2])-unixEpochJulianDay)*secondsPerDay, nanoseconds).UTC().AppendFormat(destination, utcLayout)
	}},
	parquet.Float: {float32Syntax, func(destination []byte, value parquet.Value) []byte {
		return appendFloat(destination, float64(value.Float()), 32)
	}},
	parquet.Double: {float64Syntax, func(destination []byte, value parquet.Value) []byte {
		return appendFloat(destination, value.Double(), 64)
	}},
}

func appendFloat(destination []byte, number float64, bitSize int) []byte {
	return strconv.AppendFloat(destination, number, 'g', -1, bitSize)
}

func appendByteArray(destination []byte, value parquet.Value) []byte {
	return append(destination, value.ByteArray()...)
}

func appendUUID(destination []byte, value parquet.Value) []byte {
	id := value.ByteArray()
	return fmt.Appendf(destination, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

func getSigned(value parquet.Value) int64 {
	if value.Kind() == parquet.Int32 {
		return int64(value.Int32())
	}
	return value.Int64()
}

func appendSigned(destination []byte, value parquet.Value) []byte {
	return strconv.AppendInt(destination, getSigned(value), 10)
}

func appendUnsigned(destination []byte, value parquet.Value) []byte {
	if value.Kind() == parquet.Int32 {
		return strconv.AppendUint(destination, uint64(value.Uint32()), 10)
	}
	return strconv.AppendUint(destination, value.Uint64(), 10)
}

// newTimeType returns the type of an integer that counts units since the Unix epoch, or since midnight.
func newTimeType(layout string, unit time.Duration) *parquetType {
	return &parquetType{formattedSyntax, func(destination []byte, value parquet.Value) []byte {
		count := getSigned(value)
		if unit >= time.Second {
			return time.Unix(count*int64(unit/time.Second), 0).UTC().AppendFormat(destination, layout)
		}
		unitsPerSecond := int64(time.Second / unit)
		return time.Unix(count/unitsPerSecond, count%unitsPerSecond*int64(unit)).UTC().AppendFormat(destination, layout)
	}}
}

func newDecimalType(scale int) *parquetType {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return &parquetType{decimalSyntax, func(destination []byte, value parquet.Value) []byte {
		unscaled := new(big.Int)
		if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
			unscaled.SetInt64(getSigned(value))
		} else if encoded := value.ByteArray(); len(encoded) > 0 && int8(encoded[0]) < 0 {
			// The bytes are big-endian two's complement.
			unscaled.Sub(unscaled.SetBytes(encoded), new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
		} else {
			unscaled.SetBytes(encoded)
		}
		return append(destination, new(big.Rat).SetFrac(unscaled, divisor).FloatString(scale)...)
	}}
}
