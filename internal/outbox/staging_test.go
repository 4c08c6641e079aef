package outbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// largePartCount parts of largePartBytes need a span.
const (
	largePartBytes = 1 << 20
	largePartCount = 12
)

// newPart returns a part with about byteCount bytes, in one edge from every source to the part's id.
func newPart(stream *genpinv1.StreamState, number uint64, byteCount int) *genpinv1.AppendRequest {
	events := newEdges(formatPartID(stream, number), edgeSources...)
	padding := structpb.NewStringValue(strings.Repeat("x", byteCount/len(events)))
	for _, event := range events {
		event.GetPutEdge().Properties = &structpb.Struct{Fields: map[string]*structpb.Value{"padding": padding}}
	}
	part := &genpinv1.TransactionPart{Number: number, Events: events}
	return &genpinv1.AppendRequest{Stream: stream.Stream, Epoch: stream.Epoch, FirstSequence: stream.NextSequence, Part: part}
}

func newCommit(stream *genpinv1.StreamState, partCount uint64) *genpinv1.AppendRequest {
	part := &genpinv1.TransactionPart{Number: partCount + 1, Commit: true}
	return &genpinv1.AppendRequest{Stream: stream.Stream, Epoch: stream.Epoch, FirstSequence: stream.NextSequence, Part: part, SourceCheckpoint: []byte("end")}
}

func formatPartID(stream *genpinv1.StreamState, number uint64) string {
	return fmt.Sprintf("%s/epoch %d/part %d", stream.Stream, stream.Epoch, number)
}

// stageParts repeats a part only after an error, because a second copy would delay a part that is merely slow. No node may be paused.
func (c *testCluster) stageParts(stream *genpinv1.StreamState, first, last uint64, byteCount int) {
	c.t.Helper()
	for number := first; number <= last; number++ {
		_, err := callAnyNodeWithTimeout(c, testTimeout, testClient.Append, newPart(stream, number, byteCount))
		require.NoError(c.t, err)
	}
}

// startCommit returns a function that waits for the receipt.
func (c *testCluster) startCommit(stream *genpinv1.StreamState, partCount uint64) func() *genpinv1.AppendResponse {
	var receipt *genpinv1.AppendResponse
	done := make(chan error, 1)
	go func() {
		var err error
		receipt, err = callAnyNode(c, testClient.Append, newCommit(stream, partCount))
		done <- err
	}()
	return func() *genpinv1.AppendResponse {
		require.NoError(c.t, <-done)
		return receipt
	}
}

// waitForSpan plays a coordinator that has committed request, until isSatisfied accepts the latest span.
func (c *testCluster) waitForSpan(request *genpinv1.SyncHeadRequest, isSatisfied func(*genpinv1.CommitSpan) bool) (span *genpinv1.CommitSpan) {
	c.t.Helper()
	request.HistoryId = c.syncHead().HistoryId
	c.waitUntil("the span changes", func() bool {
		span = requireCall(c, testClient.SyncHead, request).Span
		return span != nil && isSatisfied(span)
	})
	return span
}

func isAnySpan(*genpinv1.CommitSpan) bool { return true }

func isEndedSpan(span *genpinv1.CommitSpan) bool { return span.LastGeneration != 0 }

func TestSmallStagedTransactionIsInOneGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		reader := c.startGraphReader()
		abandoned := c.openStream("orders")
		c.stageParts(abandoned, 1, 2, 100)
		stream := c.openStream("orders")
		require.Zero(t, stream.StagedPartCount)
		requireRefusal(c, apierror.StreamFenced, testClient.Append, newCommit(abandoned, 2))
		requireRefusal(c, apierror.SequenceGap, testClient.Append, newPart(stream, 2, 100))

		c.stageParts(stream, 1, 3, 100)
		require.True(t, requireCall(c, testClient.Append, newPart(stream, 2, 100)).Duplicate)
		require.Equal(t, "transactions", requireRefusal(c, apierror.InvalidArgument, testClient.Append, newAppend(stream, 1, 1)))
		requireRefusal(c, apierror.SequenceGap, testClient.Append, newCommit(stream, 2))
		requireRefusal(c, apierror.SequenceGap, testClient.Append, newCommit(stream, 4))
		state := requireCall(c, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: "orders"})
		require.EqualValues(t, 3*len(edgeSources), state.StagedEventCount)
		require.Empty(t, state.SourceCheckpoint)
		require.Empty(t, reader.readTransactions(c))

		receipt := requireCall(c, testClient.Append, newCommit(stream, 3))
		retry := requireCall(c, testClient.Append, newCommit(stream, 3))
		require.True(t, retry.Duplicate)
		require.Equal(t, receipt.Generation, retry.Generation)
		require.True(t, requireCall(c, testClient.Append, newPart(stream, 1, 100)).Duplicate)
		expected := map[string]uint64{formatTransactionID("orders", 2): requireCall(c, testClient.Append, newAppend(stream, 2, 1)).Generation}
		for number := range uint64(3) {
			expected[formatPartID(stream, number+1)] = receipt.Generation
		}
		require.Equal(t, expected, reader.readTransactions(c))
		require.Nil(t, c.syncHead().Span)
	})
}

func TestResumedTransactionKeepsItsParts(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		resumeStream := func() *genpinv1.StreamState {
			return requireCall(c, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: "orders", ResumeTransaction: true})
		}
		c.stageParts(c.openStream("orders"), 1, 1, 100)
		first := resumeStream()
		require.Zero(t, first.StagedPartCount, "a transaction without a resume position was kept")
		part := newPart(first, 1, 100)
		part.Part.ResumePosition = []byte("row 7")
		requireCall(c, testClient.Append, part)
		c.stageParts(first, 2, 2, 100)

		second := resumeStream()
		require.Equal(t, "row 7", string(second.ResumePosition))
		require.EqualValues(t, 2, second.StagedPartCount)
		requireRefusal(c, apierror.StreamFenced, testClient.Append, newCommit(first, 2))
		c.stageParts(second, 3, 3, 100)
		requireCall(c, testClient.Append, newCommit(second, 3))
		transactions := c.startGraphReader().readTransactions(c)
		require.Len(t, transactions, 3)
		require.Empty(t, resumeStream().ResumePosition)
	})
}

// stageExpiringPart stages a part and waits until it is discarded.
func (c *testCluster) stageExpiringPart(stream *genpinv1.StreamState) {
	c.t.Helper()
	// If the first attempt times out, the part can expire before the next one.
	if _, err := callAnyNode(c, testClient.Append, newPart(stream, 1, 100)); apierror.GetReason(err) != apierror.StreamFenced {
		require.NoError(c.t, err)
	}
	c.waitUntil("the part is discarded", func() bool {
		state := requireCall(c, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: stream.Stream})
		return state.StagedPartCount == 0 && state.Epoch == stream.Epoch+1
	})
}

func TestIdleStagedTransactionIsDiscarded(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, func(c *testCluster) { c.options.stagingIdleTimeout = 50 * time.Millisecond })
		stream := c.openStream("orders")
		c.stageExpiringPart(stream)
		requireRefusal(c, apierror.StreamFenced, testClient.Append, newCommit(stream, 1))
		require.Empty(t, c.startGraphReader().readTransactions(c))
	})
}

func TestOnlyTheLastOpenRequestGetsTheEpochAfterAnExpiry(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, func(c *testCluster) { c.options.stagingIdleTimeout = 50 * time.Millisecond })
		stream := requireCall(c, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: "orders", RequestId: 7})
		c.stageExpiringPart(stream)
		repeated := &genpinv1.OpenStreamRequest{Stream: "orders", RequestId: 7, ExpectedEpoch: stream.Epoch}
		require.Equal(t, stream.Epoch+1, requireCall(c, testClient.OpenStream, repeated).Epoch)
		c.openStream("orders")
		requireRefusal(c, apierror.StreamFenced, testClient.OpenStream, repeated)
	})
}

func TestSpanWaitsForTheCoordinatorsAndSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	for _, shape := range []cluster.Shape{threeNodes, twoSets} {
		t.Run(fmt.Sprint(max(shape.OutboxSetCount, 1), " sets"), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				shape.PartitionCount = 4
				c := startCluster(t, shape, useSmallBuffers)
				reader := c.startGraphReader()
				stream, other := c.openStream(c.findStreamName(3)), c.openStream(c.findStreamName(0))
				c.stageParts(stream, 1, largePartCount/2, largePartBytes)
				leader := c.findLeader("partition-3")
				c.simulatePowerLoss(leader)
				c.disks[leader] = vfs.NewCrashableMem()
				c.startNodes()
				c.stageParts(stream, largePartCount/2, largePartCount, largePartBytes)

				waitForReceipt := c.startCommit(stream, largePartCount)
				announced := c.waitForSpan(&genpinv1.SyncHeadRequest{}, isAnySpan)
				before := requireCall(c, testClient.Append, newAppend(other, 1, 1))
				require.Len(t, reader.readTransactions(c), 1, "the span must not begin before it is held")

				pause := &faultpb.Failpoint{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE, SkipCount: 2}
				for _, instance := range c.nodes[:3] {
					instance.SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{pause}})
				}
				held := &genpinv1.SyncHeadRequest{HeldSpan: announced.AnnouncedGeneration}
				require.Zero(t, c.waitForSpan(held, func(span *genpinv1.CommitSpan) bool { return span.FirstGeneration != 0 }).LastGeneration)
				var all []int
				for index := range c.nodes {
					all = append(all, index)
				}
				c.simulatePowerLoss(all...)
				c.startNodes()
				after := requireCall(c, testClient.Append, newAppend(other, 2, 1))

				span := c.syncHead().Span
				require.Equal(t, span.LastGeneration, waitForReceipt().Generation)
				require.Less(t, before.Generation, span.FirstGeneration)
				require.Greater(t, after.Generation, span.LastGeneration)
				generations := reader.readTransactions(c)
				require.Equal(t, generations, c.startGraphReader().readTransactions(c))
				require.Len(t, generations, largePartCount+2)
				previous := span.FirstGeneration
				for number := range uint64(largePartCount) {
					generation := generations[formatPartID(stream, number+1)]
					require.GreaterOrEqual(t, generation, previous)
					previous = generation
				}
				require.LessOrEqual(t, previous, span.LastGeneration)
			})
		})
	}
}

// A backfill that began inside a span would overwrite the earlier parts of the transaction, and not the later ones.
func TestBackfillDoesNotBeginInsideASpan(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		// A span of this size waits for the watermark, which no coordinator reports.
		const partCount = 5 * largePartCount
		c := startCluster(t, singleNode)
		stream := c.openStream("staged")
		c.stageParts(stream, 1, partCount, largePartBytes)
		waitForReceipt := c.startCommit(stream, partCount)
		announced := c.waitForSpan(&genpinv1.SyncHeadRequest{}, isAnySpan)
		c.waitForSpan(&genpinv1.SyncHeadRequest{HeldSpan: announced.AnnouncedGeneration}, func(span *genpinv1.CommitSpan) bool { return span.FirstGeneration != 0 })
		backfill := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_GRAPH, Name: "edges"})
		require.Greater(t, backfill.BeginGeneration, waitForReceipt().Generation)
	})
}

func TestNextSpanWaitsUntilThePreviousIsPublished(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		first, second, other := c.openStream(c.findStreamName(0)), c.openStream("second"), c.openStream(c.findStreamName(0)+"/other")
		c.stageParts(first, 1, largePartCount, largePartBytes)
		c.stageParts(second, 1, largePartCount, largePartBytes)
		waitForFirst := c.startCommit(first, largePartCount)
		span := c.waitForSpan(&genpinv1.SyncHeadRequest{}, isAnySpan)
		span = c.waitForSpan(&genpinv1.SyncHeadRequest{HeldSpan: span.AnnouncedGeneration}, isEndedSpan)
		waitForFirst()
		requireCall(c, testClient.Append, newAppend(other, 1, 1))

		waitForSecond := c.startCommit(second, largePartCount)
		c.waitUntil("the second commit is in the log", func() bool {
			status := requireCall(c, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{})
			return !slices.ContainsFunc(status.Streams, func(stream *genpinv1.StreamState) bool { return stream.StagedPartCount > 0 })
		})
		requireCall(c, testClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{})
		require.Equal(t, span.AnnouncedGeneration, c.waitForSpan(&genpinv1.SyncHeadRequest{PublishedGeneration: span.LastGeneration - 1}, isAnySpan).AnnouncedGeneration)
		span = c.waitForSpan(&genpinv1.SyncHeadRequest{PublishedGeneration: span.LastGeneration}, func(next *genpinv1.CommitSpan) bool { return next.FirstGeneration == 0 })
		span = c.waitForSpan(&genpinv1.SyncHeadRequest{HeldSpan: span.AnnouncedGeneration}, isEndedSpan)
		require.Equal(t, span.LastGeneration, waitForSecond().Generation)
	})
}

func TestTrimmingKeepsTheStagedParts(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, useSmallBuffers, useFrequentListings)
		reader := c.startGraphReader()
		stream := c.openStream("orders")
		const partCount = 60
		c.stageParts(stream, 1, partCount, 100<<10)
		head := c.syncHead()
		reader.readTransactions(c)
		c.writeBackups(head.HistoryId, head.HeadGeneration-1)
		c.waitUntil("the outbox is trimmed", func() bool {
			requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, TrimGeneration: head.HeadGeneration - 1})
			return requireCall(c, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{}).TrimmedGeneration > 0
		})
		time.Sleep(2 * maintenanceInterval)
		c.simulatePowerLoss(0)
		c.startNodes()
		requireCall(c, testClient.Append, newCommit(stream, partCount))
		require.Len(t, reader.readTransactions(c), partCount)
	})
}
