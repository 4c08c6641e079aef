package outbox

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/row"
)

func TestEveryNodeAcceptsAppendsForEveryPartition(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		reader := c.startGraphReader()
		expected := map[string]uint64{}
		var previousGeneration uint64
		for partition := range c.config.Outbox.PartitionCount {
			stream := c.openStream(c.findStreamName(partition))
			for index, client := range c.clients {
				var response *genpinv1.AppendResponse
				c.waitUntil("the node acknowledges", func() bool {
					var err error
					response, err = client.Append(c.ctx, newAppend(stream, uint64(index+1), 1))
					require.True(t, err == nil || isOutcomeUnknown(err), "error: %v", err)
					return err == nil
				})
				require.EqualValues(t, partition, response.Partition)
				require.Greater(t, response.Generation, previousGeneration, "P7")
				content, err := token.NewCodec(c.config.ClusterID).Decode(token.Session, "session_token", response.SessionToken)
				require.NoError(t, err)
				require.Equal(t, response.Generation, content.Generation)
				require.NotZero(t, content.HistoryID)
				require.False(t, token.IsFirstReleaseHistory(content.HistoryID))
				if index/3 != c.config.Outbox.GetPartitionSet(partition) {
					require.NotEmpty(t, response.LeaderAddress)
				}
				previousGeneration, expected[formatTransactionID(stream.Stream, uint64(index+1))] = response.Generation, response.Generation
			}
		}
		require.Equal(t, expected, reader.readTransactions(c))
	})
}

func TestRetriesAreAppliedOnce(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, useSmallBuffers)
		stream := c.openStream("orders")
		var receipts []*genpinv1.AppendResponse
		for i := range uint64(40) {
			receipts = append(receipts, requireCall(c, testClient.Append, newAppend(stream, 1+2*i, 2)))
		}
		c.simulatePowerLoss(0)
		c.startNodes()
		for i, original := range receipts {
			retry := requireCall(c, testClient.Append, newAppend(stream, 1+2*uint64(i), 2))
			require.True(t, retry.Duplicate)
			require.False(t, retry.IsUpperBound)
			require.Equal(t, []uint64{original.Offset, original.Generation}, []uint64{retry.Offset, retry.Generation})
		}
		overlapping := requireCall(c, testClient.Append, newAppend(stream, 78, 5))
		require.False(t, overlapping.Duplicate)
		generations := c.startGraphReader().readTransactions(c)
		require.Len(t, generations, 82)
		require.Equal(t, receipts[39].Generation, generations["orders/80"])
		require.Equal(t, overlapping.Generation, generations["orders/81"])
	})
}

func TestStreamEpochsAndCheckpoints(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes)
		requireRefusal(c, apierror.StreamNotFound, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: "orders"})
		requireRefusal(c, apierror.StreamNotFound, testClient.Append, newAppend(&genpinv1.StreamState{Stream: "orders", Epoch: 1}, 1, 1))
		first := c.openStream("orders")
		requireCall(c, testClient.Append, newAppend(first, 1, 3))
		requireRefusal(c, apierror.SequenceGap, testClient.Append, newAppend(first, 5, 1))
		requireRefusal(c, apierror.InvalidArgument, testClient.Append, newAppend(first, 4, 0))
		saveCheckpoint := func(number uint64) *genpinv1.AppendResponse {
			request := newAppend(first, 4, 0)
			request.SourceCheckpoint, request.CheckpointSequence = fmt.Append(nil, "position-", number), number
			return requireCall(c, testClient.Append, request)
		}
		original := saveCheckpoint(8)
		saveCheckpoint(9)
		retry := saveCheckpoint(8)
		require.True(t, retry.Duplicate, "a delayed attempt must not replace a later checkpoint")
		require.True(t, retry.IsUpperBound && retry.Offset >= original.Offset && retry.Generation >= original.Generation, "original: %v, retry: %v", original, retry)
		state := requireCall(c, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: "orders"})
		require.Equal(t, []any{first.Epoch, uint64(4), "position-9"}, []any{state.Epoch, state.NextSequence, string(state.SourceCheckpoint)})

		second := c.openStream("orders")
		require.Greater(t, second.Epoch, first.Epoch)
		require.Equal(t, []any{uint64(4), "position-9"}, []any{second.NextSequence, string(second.SourceCheckpoint)})
		requireRefusal(c, apierror.StreamFenced, testClient.Append, newAppend(first, 4, 1))
		requireCall(c, testClient.Append, newAppend(second, 4, 1))
		require.Len(t, c.startGraphReader().readTransactions(c), 4)
	})
}

func TestIdleStreamExpires(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, func(c *testCluster) { c.options.streamIdleTimeout = 100 * time.Millisecond })
		first := c.openStream("orders")
		c.waitUntil("the stream has expired", func() bool {
			_, err := callAnyNode(c, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: "orders"})
			return apierror.GetReason(err) == apierror.StreamNotFound
		})
		requireRefusal(c, apierror.StreamNotFound, testClient.Append, newAppend(first, 1, 1))
		c.simulatePowerLoss(0)
		c.startNodes()
		require.Greater(t, c.openStream("orders").Epoch, first.Epoch)
	})
}

func TestInvalidAppendChangesNothing(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		head := c.syncHead().HeadGeneration
		for field, change := range map[string]func(*genpinv1.AppendRequest){
			"transactions[1].events[2].put_edge.type": func(r *genpinv1.AppendRequest) { r.Transactions[1].Events[2].GetPutEdge().Type = "" },
			"transactions[0].events[0].change":        func(r *genpinv1.AppendRequest) { r.Transactions[0].Events[0] = &genpinv1.Event{} },
			"epoch":                                   func(r *genpinv1.AppendRequest) { r.Epoch++ },
			"first_sequence":                          func(r *genpinv1.AppendRequest) { r.FirstSequence = 0 },
			"stream":                                  func(r *genpinv1.AppendRequest) { r.Stream = "a\x00" },
			"source_checkpoint":                       func(r *genpinv1.AppendRequest) { r.SourceCheckpoint = make([]byte, limits.MaxSourceCheckpointBytes+1) },
			"request": func(r *genpinv1.AppendRequest) {
				r.Transactions[0].Events[0].GetPutEdge().SourceId = string(bytes.Repeat([]byte("x"), limits.MaxAppendRequestBytes))
			},
		} {
			request := newAppend(stream, 1, 2)
			change(request)
			_, err := c.clients[0].Append(c.ctx, request)
			require.Error(t, err, field)
			require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField], "error: %v", err)
		}
		require.Equal(t, head, c.syncHead().HeadGeneration)
		require.False(t, requireCall(c, testClient.Append, newAppend(stream, 1, 2)).Duplicate)
	})
}

func TestNewSchemaIsUsableAtOnceOnEveryNode(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		watcher, firstChange := c.startSubscriber(0, 0, 1, 2), c.syncHead().HeadGeneration+1
		for index, client := range c.clients {
			group := fmt.Sprint("group-", index)
			request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutFeatures{
				PutFeatures: &genpinv1.PutFeatures{EntityId: "customer", Group: group, PackedRow: row.AppendFloat32s(nil, []float32{1})},
			}}}}}}
			requireRefusal(c, apierror.InvalidArgument, testClient.Append, request)
			addition := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: group, Columns: []*genpinv1.Column{{Name: "x", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}}}}
			previousHead := c.syncHead().HeadGeneration
			extended := requireCall(c, testClient.ExtendSchema, addition)
			require.EqualValues(t, index+1, extended.Version)
			require.Greater(t, extended.HeadGeneration, previousHead)
			require.Equal(t, extended.ChangeGenerations[index], extended.FeatureGroups[index].FirstGeneration)
			require.Greater(t, extended.ChangeGenerations[index], previousHead)
			if _, err := client.Append(c.ctx, request); err != nil {
				require.True(t, isOutcomeUnknown(err), "error: %v", err)
			}
			require.Len(t, requireCall(c, testClient.GetSchema, &genpinv1.GetSchemaRequest{}).FeatureGroups, index+1)
			require.EqualValues(t, index+1, requireCall(c, testClient.ExtendSchema, addition).Version)
		}
		watcher.waitForGeneration(c, firstChange)
		require.EqualValues(t, 1, watcher.getControl(1).OpenGeneration)
		require.Equal(t, "group-0", watcher.getControl(firstChange).Schema.FeatureGroups[0].Name)
		require.Zero(t, watcher.getControl(firstChange).Schema.HeadGeneration)
	})
}

func TestInitialLoadEndsWithOpen(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, func(c *testCluster) { c.config.InitialLoad = true })
		loaded := requireCall(c, testClient.Append, &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newEdges("x", edgeSources...)}}})
		require.Zero(t, c.syncHead().OpenGeneration)
		opened := requireCall(c, testClient.OpenCluster, &genpinv1.OpenClusterRequest{})
		require.Greater(t, opened.Generation, loaded.Generation)
		require.Equal(t, opened.Generation, requireCall(c, testClient.OpenCluster, &genpinv1.OpenClusterRequest{}).Generation)
		require.Equal(t, opened.Generation, c.syncHead().OpenGeneration)
		watcher := c.startSubscriber(0, 0)
		watcher.waitForGeneration(c, opened.Generation)
		require.Zero(t, watcher.getControl(1).OpenGeneration)
		require.Equal(t, opened.Generation, watcher.getControl(opened.Generation).OpenGeneration)
	})
}

func TestPipelineAnswersEarlierRequestsBeforeItsError(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		for _, last := range []struct {
			reason  apierror.Reason
			request *genpinv1.AppendRequest
		}{
			{apierror.SequenceGap, newAppend(stream, 500, 1)},
			{apierror.InvalidArgument, newAppend(&genpinv1.StreamState{Stream: "other", Epoch: 1}, 1, 1)},
		} {
			call, err := c.clients[0].StreamAppends(c.ctx)
			require.NoError(t, err)
			for sequence := range uint64(100) {
				require.NoError(t, call.Send(newAppend(stream, sequence+1, 1)))
			}
			require.NoError(t, call.Send(last.request))
			if err := call.Send(newAppend(stream, 101, 1)); err != nil {
				require.ErrorIs(t, err, io.EOF)
			}
			for range 100 {
				_, err := call.Recv()
				require.NoError(t, err)
			}
			_, err = call.Recv()
			require.Equal(t, last.reason, apierror.GetReason(err))
		}
		require.Len(t, c.startGraphReader().readTransactions(c), 100)
	})
}

func TestNestedRequestIsRefusedOnEveryMethod(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		value := structpb.NewNullValue()
		for range 1000 {
			value = structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{value}})
		}
		events := newEdges("b", "a")
		events[0].GetPutEdge().Properties = &structpb.Struct{Fields: map[string]*structpb.Value{"nested": value}}
		request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
		const field = "events[0].put_edge.properties.nested"
		require.Equal(t, "transactions[0]."+field, requireRefusal(c, apierror.InvalidArgument, testClient.Append, request))
		require.Equal(t, field, requireRefusal(c, apierror.InvalidArgument, testClient.StageBackfillChunk, &genpinv1.BackfillChunk{Events: events}))
		call, err := c.clients[0].StreamAppends(c.ctx)
		require.NoError(t, err)
		require.NoError(t, call.Send(request))
		_, err = call.Recv()
		require.Equal(t, apierror.InvalidArgument, apierror.GetReason(err), "error: %v", err)
	})
}
