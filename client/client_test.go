package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeCluster is the state behind several fake servers: one stream, and a generation that every read advances.
type fakeCluster struct {
	isNextStreamSilent atomic.Bool
	// isNextStreamReset makes a stream end as it does when a proxy resets it.
	isNextStreamReset atomic.Bool
	// successorCount is added to the epoch that GetStream returns. renewalCount counts the opens with ExpectedEpoch.
	successorCount, renewalCount atomic.Uint64
	isOpenRefused                atomic.Bool
	lastAppendOpenRequestID      atomic.Uint64
	lastSchemaGeneration         atomic.Uint64
	// onGetSchema, if set, runs before GetSchema answers.
	onGetSchema       func(context.Context)
	lastOpenRequestID atomic.Uint64
	// minMaxEpoch is the lowest max_epoch that OpenStream accepts, and lastMaxEpoch the last that it has accepted.
	minMaxEpoch, lastMaxEpoch atomic.Uint64
	schema                    atomic.Pointer[genpinv1.Schema]
	genpinv1.UnimplementedReadServiceServer
	genpinv1.UnimplementedAppendServiceServer

	mutex        sync.Mutex
	generation   uint64
	readRequests []*genpinv1.GetContextRequest
	nodeIDs      []string
	checkpoint   []byte
	requestCount int
	// dropInterval makes every nth append lose its acknowledgement.
	dropInterval int
}

func (c *fakeCluster) GetSchema(ctx context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	if c.onGetSchema != nil {
		c.onGetSchema(ctx)
	}
	c.lastSchemaGeneration.Store(request.Generation)
	return cmp.Or(c.schema.Load(), &genpinv1.Schema{}), nil
}

var errStreamReset = status.Error(codes.Internal, "stream terminated by RST_STREAM with error code: INTERNAL_ERROR")

func (c *fakeCluster) StreamContexts(stream genpinv1.ReadService_StreamContextsServer) error {
	if c.isNextStreamReset.Swap(false) {
		return errStreamReset
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		results := &genpinv1.ContextResultBatch{}
		c.mutex.Lock()
		for _, item := range batch.Requests {
			c.generation++
			c.readRequests = append(c.readRequests, item.Request)
			text := strconv.FormatUint(c.generation, 10)
			result := &genpinv1.ContextResult{Id: item.Id, Response: &genpinv1.GetContextResponse{
				Generation: c.generation, SessionToken: "session" + text, LeaseToken: "lease" + text, LeaseDuration: durationpb.New(time.Minute),
			}}
			if item.Request.GetFeatures().GetEntityId() == "unavailable" {
				result.Response, result.Error = nil, apierror.New(apierror.StoreUnavailable, "down").WithShard(genpinv1.Store_STORE_GRAPH, 3).ToProto()
			}
			results.Results = append(results.Results, result)
		}
		c.mutex.Unlock()
		if err := stream.Send(results); err != nil {
			return err
		}
	}
}

func (c *fakeCluster) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	c.lastOpenRequestID.Store(request.RequestId)
	if c.isOpenRefused.Load() {
		return nil, status.Error(codes.Unknown, "the outcome is unknown")
	}
	if epoch := c.minMaxEpoch.Load(); request.MaxEpoch != nil && *request.MaxEpoch < epoch {
		return nil, apierror.New(apierror.StaleRequest, "max_epoch is too low").With(apierror.KeyValue, fmt.Sprint(epoch))
	}
	c.lastMaxEpoch.Store(request.GetMaxEpoch())
	if request.ExpectedEpoch != 0 {
		if epoch := 1 + c.successorCount.Load() + c.renewalCount.Load(); request.ExpectedEpoch != epoch {
			return nil, apierror.New(apierror.StreamFenced, "the stream has epoch %d", epoch)
		}
		c.renewalCount.Add(1)
	}
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: request.ExpectedEpoch + 1, NextSequence: 1}, nil
}

func (c *fakeCluster) GetStream(_ context.Context, request *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1}, nil
}

func (c *fakeCluster) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	if c.isNextStreamReset.Swap(false) {
		return errStreamReset
	}
	if c.isNextStreamSilent.Swap(false) {
		<-stream.Context().Done()
		return stream.Context().Err()
	}
	for {
		request, err := stream.Recv()
		if err == nil {
			err = c.applyRequest(request)
		}
		if err == nil {
			err = stream.Send(&genpinv1.AppendResponse{Generation: 1})
		}
		if err != nil {
			return err
		}
	}
}

func (c *fakeCluster) applyRequest(request *genpinv1.AppendRequest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastAppendOpenRequestID.Store(request.OpenRequestId)
	var ids []string
	for _, transaction := range request.Transactions {
		if ids = append(ids, transaction.Events[0].GetDeleteNode().Id); ids[len(ids)-1] == "invalid" {
			return apierror.NewInvalidField("id", "invalid", "refused")
		}
		if reason, isRefused := strings.CutPrefix(ids[len(ids)-1], "refused "); isRefused {
			return apierror.New(apierror.Reason(reason), "refused")
		}
	}
	appliedCount := len(c.nodeIDs) + 1 - int(request.FirstSequence)
	if appliedCount < 0 {
		return apierror.New(apierror.SequenceGap, "gap")
	}
	if len(ids) == 0 && request.CheckpointSequence == 0 {
		return apierror.NewInvalidField("checkpoint_sequence", 0, "refused")
	}
	if appliedCount <= len(ids) {
		c.nodeIDs, c.checkpoint = append(c.nodeIDs, ids[appliedCount:]...), request.SourceCheckpoint
	}
	if c.requestCount++; c.dropInterval > 0 && c.requestCount%c.dropInterval == 0 {
		return apierror.New(apierror.OutboxUnavailable, "the leader changed")
	}
	return nil
}

// startServer serves cluster. While isPaused is true, every call hangs, as on a paused process.
func startServer(t *testing.T, cluster *fakeCluster, isPaused *atomic.Bool) (string, *grpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return nil }),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if isPaused.Load() {
				<-stream.Context().Done()
				return stream.Context().Err()
			}
			return handler(server, stream)
		}))
	genpinv1.RegisterReadServiceServer(server, cluster)
	genpinv1.RegisterAppendServiceServer(server, cluster)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server
}

// newTestClient returns a client of one stopped, one paused and one working server.
func newTestClient(t *testing.T, cluster *fakeCluster) *Client {
	var paused, running atomic.Bool
	paused.Store(true)
	stoppedAddress, stoppedServer := startServer(t, cluster, &running)
	pausedAddress, _ := startServer(t, cluster, &paused)
	workingAddress, _ := startServer(t, cluster, &running)
	stoppedServer.Stop()
	addresses := []string{stoppedAddress, pausedAddress, workingAddress}
	c, err := New(Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestReadsFailOverAndKeepStoreErrors(t *testing.T) {
	c := newTestClient(t, &fakeCluster{})
	errs := make(chan error, 100)
	for range cap(errs) {
		c.GetContextAsync(&genpinv1.GetContextRequest{}, 30*time.Second, func(_ *genpinv1.GetContextResponse, err error) { errs <- err })
	}
	for range cap(errs) {
		require.NoError(t, <-errs)
	}
	_, err := c.GetContext(t.Context(), &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "unavailable"}})
	var storeErr *Error
	require.ErrorAs(t, err, &storeErr)
	require.Equal(t, map[string]string{"store": "graph", "shard": "3"}, storeErr.Metadata)
}

func TestSessionAndSnapshotSendTheirTokens(t *testing.T) {
	cluster := &fakeCluster{}
	session := newTestClient(t, cluster).NewSession()
	snapshot := session.NewSnapshot()
	request := &genpinv1.GetContextRequest{}
	for _, read := range []func(context.Context, *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error){
		session.GetContext, snapshot.GetContext, snapshot.GetContext, snapshot.GetContext, session.GetContext,
	} {
		_, err := read(t.Context(), request)
		require.NoError(t, err)
	}
	var tokens []string
	for _, sent := range cluster.readRequests {
		tokens = append(tokens, sent.SessionToken+sent.LeaseToken)
	}
	require.Equal(t, []string{"", "session1", "lease2", "lease2", "session2"}, tokens)
	require.Empty(t, request.SessionToken+request.LeaseToken)
}

func newDeleteEvents(id string) []*genpinv1.Event {
	return []*genpinv1.Event{{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: id}}}}
}

func TestProducerAppliesEveryTransactionOnceThroughFailures(t *testing.T) {
	cluster := &fakeCluster{dropInterval: 5}
	producer, err := newTestClient(t, cluster).OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	defer producer.Close()
	var expected, acknowledged []string
	for i := range 300 {
		id := strconv.Itoa(i)
		expected = append(expected, id)
		require.NoError(t, producer.Submit(t.Context(), newDeleteEvents(id), []byte(id), func(_ *genpinv1.AppendResponse, err error) {
			if err == nil {
				acknowledged = append(acknowledged, id)
			}
		}))
		if i%20 == 0 {
			require.NoError(t, producer.Flush(t.Context()))
		}
	}
	require.NoError(t, producer.Submit(t.Context(), nil, []byte("idle"), nil))
	require.NoError(t, producer.Flush(t.Context()))
	require.Equal(t, expected, acknowledged)
	require.Equal(t, expected, cluster.nodeIDs)
	require.Equal(t, "idle", string(cluster.checkpoint))
}

func TestProducerReplacesAStreamThatAloneIsSilent(t *testing.T) {
	cluster := &fakeCluster{}
	cluster.isNextStreamSilent.Store(true)
	producer, err := newTestClient(t, cluster).OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	defer producer.Close()
	require.NoError(t, producer.Submit(t.Context(), newDeleteEvents("a"), nil, nil))
	require.NoError(t, producer.Flush(t.Context()))
	require.Equal(t, []string{"a"}, cluster.nodeIDs)
}

func TestStreamThatAProxyResetsIsReplaced(t *testing.T) {
	cluster := &fakeCluster{}
	c := newTestClient(t, cluster)
	cluster.isNextStreamReset.Store(true)
	producer, err := c.OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	defer producer.Close()
	_, err = producer.Append(t.Context(), newDeleteEvents("a"), nil)
	require.NoError(t, err)

	cluster.isNextStreamReset.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = c.GetContext(ctx, &genpinv1.GetContextRequest{})
	require.NoError(t, err)
}

func TestProducerSavesEverythingBeforeAnInvalidTransaction(t *testing.T) {
	cluster := &fakeCluster{}
	producer, err := newTestClient(t, cluster).OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	defer producer.Close()
	var outcomes []error
	for _, id := range []string{"a", "b", "c", "invalid", "d"} {
		record := func(_ *genpinv1.AppendResponse, err error) { outcomes = append(outcomes, err) }
		if producer.Submit(t.Context(), newDeleteEvents(id), nil, record) != nil {
			break // the producer has already failed
		}
	}
	require.Equal(t, apierror.InvalidArgument, apierror.GetReason(producer.Flush(t.Context())))
	require.Equal(t, []string{"a", "b", "c"}, cluster.nodeIDs)
	require.Equal(t, []error{nil, nil, nil}, outcomes[:3])
	require.NotErrorIs(t, outcomes[3], ErrProducerFailed)
	for _, outcome := range outcomes[4:] {
		require.ErrorIs(t, outcome, ErrProducerFailed)
	}
}

// K1419
func TestProducerSavesEverythingBeforeAnyRefusedTransaction(t *testing.T) {
	for _, reason := range []apierror.Reason{apierror.PermissionDenied, apierror.CapabilityMissing, apierror.UpgradeIncomplete} {
		cluster := &fakeCluster{}
		producer, err := newTestClient(t, cluster).OpenProducer(t.Context(), "stream")
		require.NoError(t, err)
		var expectedIDs []string
		var lastOutcome error
		// The producer combines the transactions that it gets between two requests.
		for index := range 200 {
			expectedIDs = append(expectedIDs, strconv.Itoa(index))
			require.NoError(t, producer.Submit(t.Context(), newDeleteEvents(expectedIDs[index]), nil, nil))
		}
		record := func(_ *genpinv1.AppendResponse, err error) { lastOutcome = err }
		require.NoError(t, producer.Submit(t.Context(), newDeleteEvents("refused "+string(reason)), nil, record))
		require.Equal(t, reason, apierror.GetReason(producer.Flush(t.Context())))
		producer.Close()
		require.Equal(t, expectedIDs, cluster.nodeIDs)
		require.Equal(t, reason, apierror.GetReason(lastOutcome))
		require.NotErrorIs(t, lastOutcome, ErrProducerFailed)
	}
}

func TestSessionJoinsItsTokenWithThatOfTheRequest(t *testing.T) {
	cluster := &fakeCluster{}
	session := newTestClient(t, cluster).NewSession()
	request := &genpinv1.GetContextRequest{SessionToken: "own"}
	for index, expected := range []string{"own", "own.session1"} {
		_, err := session.GetContext(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, cluster.readRequests[index].SessionToken)
	}
	require.Equal(t, "own", request.SessionToken)
}
