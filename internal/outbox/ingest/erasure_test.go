package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
)

func TestCheckErasureNamesTheNumberOfIDsThatFit(t *testing.T) {
	config := &cluster.Config{}
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).ShardCount = 1024
	}
	encoder := AcquireEncoder(entry.NewLayout(config), NewBudget())
	defer encoder.Release()
	rules := Rules{Schema: schema.NewIndex(&genpinv1.Schema{}), FormatVersion: format.V4}
	convertIDs := func(count int) *genpinv1.AppendRequest {
		converted, err := ConvertEraseRequest(&genpinv1.EraseRequest{EntityIds: slices.Repeat([]string{strings.Repeat("x", 1000)}, count)})
		require.NoError(t, err)
		return converted
	}
	const fittingCount = 48
	require.Nil(t, encoder.CheckErasure(rules, convertIDs(fittingCount)))
	require.Nil(t, encoder.EncodeAppend(rules, convertIDs(fittingCount), 0))
	require.NotNil(t, encoder.EncodeAppend(rules, convertIDs(fittingCount+1), 0))
	failure := encoder.CheckErasure(rules, convertIDs(fittingCount+1))
	require.Equal(t, apierror.LimitExceeded, failure.Reason)
	require.Equal(t, "entity_ids", failure.Metadata[apierror.KeyField])
	require.ErrorContains(t, failure, "the limit is 48")
}

func TestErasureIsRefusedUnlessEveryStoreAppliesIt(t *testing.T) {
	config := &cluster.Config{}
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).ShardCount = 4
	}
	encoder := AcquireEncoder(entry.NewLayout(config), NewBudget())
	defer encoder.Release()
	request, err := ConvertEraseRequest(&genpinv1.EraseRequest{EntityIds: []string{"ann"}})
	require.NoError(t, err)
	rules := Rules{Schema: schema.NewIndex(&genpinv1.Schema{}), FormatVersion: format.V4}
	require.Nil(t, encoder.EncodeAppend(rules, request, 0))
	shardCount := 0
	for range encoder.IterateSections() {
		shardCount++
	}
	require.Equal(t, 1+4+1, shardCount)

	chunk := &genpinv1.BackfillChunk{Store: genpinv1.Store_STORE_GRAPH, Events: request.Transactions[0].Events}
	require.ErrorContains(t, encoder.EncodeChunk(rules, chunk, nil), "append this event instead")

	config.Stores.Graph.MissingCapabilities = []cluster.Capability{cluster.CapabilityErasure}
	rules.StoreWithoutErasure = config.FindStoreWithoutErasure()
	require.ErrorContains(t, encoder.EncodeAppend(rules, request, 0), "stores.graph.missing_capabilities")

	rules.FormatVersion = 0
	require.Equal(t, apierror.UpgradeIncomplete, rules.CheckForwardedAppend(request).Reason)

	for _, ids := range [][]string{nil, {"ann", ""}} {
		_, err := ConvertEraseRequest(&genpinv1.EraseRequest{EntityIds: ids})
		require.ErrorContains(t, err, "entity_ids")
	}
}
