package demo_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestClientDecodesPackedRowsAfterTheSchemaGrows(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(*cluster.Config) {}))
	config, err := cluster.Load(up.ConfigPath)
	require.NoError(t, err)
	genpinClient, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	defer genpinClient.Close()

	for index, name := range []string{"minutes", "calls"} {
		up.runCommand(`{"feature_groups": [{"name": "usage", "columns": [{"name": "`+name+`", "type": "COLUMN_TYPE_INT64"}]}]}`, "schema", "extend", "-")
		appended := up.runAppend(`{"put_features": {"entity_id": 7, "group": "usage", "values": {"` + name + `": 42}}}`)
		snapshot := genpinClient.NewSnapshot()
		require.Zero(t, snapshot.GetExpiry())
		startTime := time.Now()
		response, err := snapshot.GetContext(t.Context(), &genpinv1.GetContextRequest{
			SessionToken: appended.SessionToken, Features: &genpinv1.FeatureQuery{EntityId: "7", Packed: true},
		})
		require.NoError(t, err)
		require.WithinRange(t, snapshot.GetExpiry(), startTime.Add(config.LeaseTTL), time.Now().Add(config.LeaseTTL))

		columns, cells, err := genpinClient.DecodeFeatures(t.Context(), response.Features[0])
		require.NoError(t, err)
		require.Equal(t, name, columns[index].Name)
		require.EqualValues(t, 42, cells[index].Int)
	}
}
