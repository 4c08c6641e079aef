package row

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

var testColumns = []*genpinv1.Column{
	{Name: "risk", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32},
	{Name: "spend", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT64},
	{Name: "calls", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64},
	{Name: "active", Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL},
	{Name: "plan", Type: genpinv1.ColumnType_COLUMN_TYPE_STRING},
}

func TestNamedValuesSurvivePacking(t *testing.T) {
	for _, values := range []map[string]any{
		{},
		{"risk": 0.1, "spend": 1e300, "calls": -3.0, "active": true, "plan": "gold ✓"},
		{"risk": nil, "calls": "9223372036854775807"},
		{"plan": nil, "active": false},
	} {
		named, err := structpb.NewStruct(values)
		require.NoError(t, err)
		cells := make([]Cell, len(testColumns))
		for i, column := range testColumns {
			if value, ok := named.Fields[column.Name]; ok {
				cells[i], err = ParseCell(column.Type, value)
				require.NoError(t, err)
			}
		}
		cells, err = Decode(nil, testColumns, Append(nil, testColumns, cells))
		require.NoError(t, err)
		var decoded structpb.Struct
		require.NoError(t, proto.Unmarshal(AppendNamed(nil, testColumns, cells), &decoded))
		require.Equal(t, values, decoded.AsMap())
		require.NoError(t, decoded.UnmarshalJSON(AppendJSON(nil, testColumns, cells)))
		require.Equal(t, values, decoded.AsMap())
	}
}

func TestParseCellRefusesLossyValues(t *testing.T) {
	for _, test := range []struct {
		columnIndex int
		value       any
	}{{0, 1e39}, {0, math.NaN()}, {0, "16777217"}, {1, "0.10000000000000001"}, {1, "NaN"}, {1, math.Inf(1)}, {2, 1.5}, {2, float64(1 << 53)}, {2, "x"}, {3, 1}, {4, 1}} {
		value, err := structpb.NewValue(test.value)
		require.NoError(t, err)
		_, err = ParseCell(testColumns[test.columnIndex].Type, value)
		require.ErrorContains(t, err, "expected", "%v", test)
	}
}

func TestDecodeReportsOutdatedSchema(t *testing.T) {
	_, err := Decode(nil, testColumns[:1], AppendFloat32s(nil, []float32{1, 2}))
	require.ErrorIs(t, err, ErrUnknownColumns)
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendFloat32s(nil, []float32{1}))
	f.Add(Append(nil, testColumns, []Cell{{State: Null}, {}, {State: Present, Int: 4}, {}, {State: Present, String: "a"}}))
	f.Fuzz(func(t *testing.T, packed []byte) {
		cells, err := Decode(nil, testColumns, packed)
		if err != nil {
			return
		}
		again, err := Decode(nil, testColumns, Append(nil, testColumns, cells))
		require.NoError(t, err)
		require.Equal(t, cells, again)
	})
}
