package client

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/values/valuestest"
)

func TestNumbersAreKeptExactlyOrRefused(t *testing.T) {
	for _, number := range valuestest.ListNumbers(t) {
		for _, text := range number.Texts {
			_, propertyErr := NewProperties(map[string]any{"a": []any{json.Number(text)}})
			labelValues, labelErr := ListLabelValues(json.Number(text))
			if number.IsFloat64 {
				assert.NoError(t, propertyErr, text)
				assert.Equal(t, []string{number.Label}, labelValues, text)
			} else {
				assert.ErrorContains(t, propertyErr, "would round", text)
				assert.ErrorContains(t, labelErr, "would round", text)
			}
		}
	}
}

func TestGoValuesAreConverted(t *testing.T) {
	features, err := NewFeatureValues(map[string]any{"a": int64(math.MaxInt64), "b": 7, "c": float32(0.1), "d": nil, "e": time.Second})
	require.NoError(t, err)
	assert.Equal(t, map[string]any{"a": "9223372036854775807", "b": 7.0, "c": 0.1, "d": nil, "e": "1000000000"}, features.AsMap())
	labelValues, err := ListLabelValues([]any{`\ufffd`, "\ufffd", true, 1e15})
	require.NoError(t, err)
	assert.Equal(t, []string{`\ufffd`, "\ufffd", "true", "1000000000000000"}, labelValues)
	for _, value := range []any{int64(1234567890123456789), math.NaN(), "\xff"} {
		_, err := NewProperties(map[string]any{"account": value})
		assert.Error(t, err, value)
	}
}

func TestLargeIntegerInAFloat32IsKept(t *testing.T) {
	for _, value := range []float32{123_456_792, 1 << 31, -(1 << 40), 1 << 53} {
		features, err := NewFeatureValues(map[string]any{"value": value, "pointer": &value})
		require.NoError(t, err)
		assert.Equal(t, map[string]any{"value": float64(value), "pointer": float64(value)}, features.AsMap())
	}
}

func TestPointersToExactNumbersAreKept(t *testing.T) {
	features, err := NewFeatureValues(map[string]any{
		"integer": new(int64(1<<24 + 1)), "decimal": new(json.Number("0.1")), "nested": new(any(new(uint(1<<24 + 1)))),
		"big": big.NewInt(1<<24 + 1), "null": (*int)(nil), "big_null": (*big.Int)(nil),
	})
	require.NoError(t, err)
	assert.Equal(t, map[string]any{"integer": "16777217", "decimal": "0.1", "nested": "16777217", "big": "16777217", "null": nil, "big_null": nil}, features.AsMap())
}

type cents int64

func (c cents) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%d.%02d", c/100, c%100), nil }

type thousands uint64

func (n *thousands) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%d001", *n), nil }

type hexadecimal int64

func (h hexadecimal) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%x", int64(h)), nil }

type percentage float32

func (p percentage) MarshalJSON() ([]byte, error) { return json.Marshal(float64(p) / 100) }

func TestFeatureValuesOfEverySizeUseTheirMarshaler(t *testing.T) {
	features, err := NewFeatureValues(map[string]any{
		"small": cents(1990), "large": cents(1<<24 + 1), "pointer": new(cents(20_000_000)), "null": (*cents)(nil),
		"small_integer": new(thousands(2)), "large_integer": new(thousands(1 << 30)), "nested": new(new(thousands(20_000))),
		"text": hexadecimal(1 << 28), "float": percentage(1 << 25),
	})
	require.NoError(t, err)
	assert.Equal(t, map[string]any{
		"small": 19.9, "large": 167772.17, "pointer": 200000.0, "null": nil,
		"small_integer": 2001.0, "large_integer": "1073741824001", "nested": "20000001",
		"text": "10000000", "float": 335544.32,
	}, features.AsMap())
}

type embeddedFloat struct{ pgtype.Float4 }

type weightedCount struct {
	weight float64
	count  int64
}

func (w weightedCount) MarshalJSON() ([]byte, error) { return json.Marshal(w.count) }

func TestWrappedFloatIsConvertedLikeAPlainOne(t *testing.T) {
	for _, number := range []float64{0.1, 123_456_789, 123_456_789.5, 1 << 30, 1 << 60, -(1 << 60), 1e30} {
		single := pgtype.Float4{Float32: float32(number), Valid: true}
		features, err := NewFeatureValues(map[string]any{
			"float64": number, "Float8": pgtype.Float8{Float64: number, Valid: true},
			"float32": float32(number), "Float4": single, "pointer": &single, "embedded": embeddedFloat{single},
			"null": pgtype.Float8{Float64: number}, "count": weightedCount{number, 1<<24 + 1},
		})
		require.NoError(t, err, number)
		expectedSingle := features.Fields["float32"].GetNumberValue()
		assert.Equal(t, map[string]any{
			"float64": number, "Float8": number,
			"float32": expectedSingle, "Float4": expectedSingle, "pointer": expectedSingle, "embedded": expectedSingle,
			"null": nil, "count": "16777217",
		}, features.AsMap())
	}
}
