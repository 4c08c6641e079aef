package client

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/row"
)

func TestRowsAreDecodedWithTheSchemaOfTheirHistory(t *testing.T) {
	cluster := &fakeCluster{}
	address, _ := startServer(t, cluster, &atomic.Bool{})
	c, err := New(Options{Gateways: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	setColumnName := func(name string) {
		columns := []*genpinv1.Column{{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
		cluster.schema.Store(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}}})
	}
	decodeColumnName := func(historyID, term uint64) string {
		group := &genpinv1.FeatureGroup{Name: "usage", PackedRow: row.AppendFloat32s(nil, []float32{1}), HistoryId: historyID, Term: term}
		columns, _, err := c.DecodeFeatures(t.Context(), group)
		require.NoError(t, err)
		return columns[0].Name
	}

	setColumnName("minutes")
	require.Equal(t, "minutes", decodeColumnName(2, 5))
	setColumnName("calls")
	require.Equal(t, "calls", decodeColumnName(4, 5))
	require.Equal(t, "calls", decodeColumnName(2, 3))
	require.EqualValues(t, 3, cluster.lastSchemaTerm.Load())
	require.Equal(t, "minutes", decodeColumnName(2, 5))
}
