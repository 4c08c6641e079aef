package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func (c *testCluster) createMarker() uint64 {
	return requireCall(c, testClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{}).Marker
}

func TestErasureIsAppliedOnceOnAnyNodeAndAfterARestart(t *testing.T) {
	c := startCluster(t, twoSets)
	request := &genpinv1.EraseRequest{EntityIds: []string{"ann", "bob"}, SourceMarker: c.createMarker()}
	// The attempt of an earlier call that has failed.
	abandoned := &genpinv1.EraseRequest{EntityIds: []string{"bob", "ann"}, SourceMarker: request.SourceMarker}
	request.SourceMarker = c.createMarker()
	original := requireCall(c, testClient.Erase, request)
	requireDuplicate := func(repeated *genpinv1.EraseRequest) {
		receipt := requireCall(c, testClient.Erase, repeated)
		require.True(t, receipt.Duplicate)
		require.Equal(t, original.Generation, receipt.Generation)
	}
	for range 2 * len(c.nodes) {
		requireDuplicate(request)
	}
	c.simulatePowerLoss(0, 1, 2, 3, 4, 5)
	c.startNodes()
	requireDuplicate(request)
	requireDuplicate(abandoned)

	for _, marker := range []uint64{c.createMarker(), 0} {
		write := requireCall(c, testClient.Append, &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newEdges("bob", "ann")}}})
		later := requireCall(c, testClient.Erase, &genpinv1.EraseRequest{EntityIds: request.EntityIds, SourceMarker: marker})
		require.Greater(t, later.Generation, write.Generation)
	}
	request.SourceMarker = 1 << 62
	require.Equal(t, "source_marker", requireRefusal(c, apierror.InvalidArgument, testClient.Erase, request))
}

func TestRepetitionIsNotValidatedAgainstALaterDrop(t *testing.T) {
	c := startCluster(t, singleNode)
	group := &genpinv1.FeatureGroupSchema{Name: "usage"}
	transactions := map[string]*genpinv1.Transaction{}
	for _, name := range []string{"kept", "dropped"} {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_INT64})
		put := &genpinv1.PutFeatures{EntityId: "ann", Group: "usage", Values: &structpb.Struct{Fields: map[string]*structpb.Value{name: structpb.NewNumberValue(1)}}}
		transactions[name] = &genpinv1.Transaction{Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}}}}
	}
	requireCall(c, testClient.ExtendSchema, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}})
	kept, dropped := transactions["kept"], transactions["dropped"]
	request := &genpinv1.AppendRequest{Stream: "s", Epoch: c.openStream("s").Epoch, FirstSequence: 1, Transactions: []*genpinv1.Transaction{dropped}}
	original := requireCall(c, testClient.Append, request)
	part := &genpinv1.AppendRequest{
		Stream: "staged", Epoch: c.openStream("staged").Epoch, FirstSequence: 1, Part: &genpinv1.TransactionPart{Number: 1, Events: dropped.Events},
	}
	requireCall(c, testClient.Append, part)
	backfill := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_FEATURE, Name: "load"})
	chunk := &genpinv1.BackfillChunk{Store: backfill.Store, BeginGeneration: backfill.BeginGeneration, Sequence: 1, Events: dropped.Events}
	requireCall(c, testClient.StageBackfillChunk, chunk)

	requireCall(c, testClient.DropFromSchema, &genpinv1.DropFromSchemaRequest{Columns: []*genpinv1.ColumnReference{{Group: "usage", Name: "dropped"}}})

	receipt := requireCall(c, testClient.Append, request)
	require.True(t, receipt.Duplicate)
	require.Equal(t, original.Generation, receipt.Generation)
	require.True(t, requireCall(c, testClient.Append, part).Duplicate)
	require.EqualValues(t, 2, requireCall(c, testClient.StageBackfillChunk, chunk).NextSequence)

	// Only the new transactions of a request are validated.
	request.Transactions = []*genpinv1.Transaction{dropped, dropped}
	require.Contains(t, requireRefusal(c, apierror.InvalidArgument, testClient.Append, request), "transactions[1]")
	request.Transactions = []*genpinv1.Transaction{dropped, kept}
	require.Greater(t, requireCall(c, testClient.Append, request).Offset, original.Offset)
	part.Part.Number, chunk.Sequence = 2, 2
	requireRefusal(c, apierror.InvalidArgument, testClient.Append, part)
	requireRefusal(c, apierror.InvalidArgument, testClient.StageBackfillChunk, chunk)
}
