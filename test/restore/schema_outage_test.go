package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestPackedRowIsDecodedWithoutCoordinators(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	column := &genpinv1.Column{Name: "is_premium", Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL}
	_, err := c.client.ExtendSchema(c.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "account", Columns: []*genpinv1.Column{column}}}})
	require.NoError(t, err)
	values := &structpb.Struct{Fields: map[string]*structpb.Value{column.Name: structpb.NewBoolValue(true)}}
	receipt, err := c.client.Append(c.ctx, &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{
		PutFeatures: &genpinv1.PutFeatures{EntityId: "ann", Group: "account", Values: values},
	}})
	require.NoError(t, err)
	query := &genpinv1.FeatureQuery{EntityId: "ann", Packed: true}
	first, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: query, SessionToken: receipt.SessionToken})
	require.NoError(t, err)

	c.killSelectedNodes(c.Config.Coordinators...)
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	leased, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Features: query, LeaseToken: first.LeaseToken})
	require.NoError(t, err)
	columns, cells, err := c.client.DecodeFeatures(ctx, leased.Features[0])
	require.NoError(t, err)
	require.Equal(t, column.Name, columns[0].Name)
	require.Len(t, cells, 1)
}

func (c *testCluster) killSelectedNodes(specs ...*cluster.Node) {
	for _, spec := range specs {
		require.NoError(c.t, c.Kill(spec.Name))
	}
}
