package streams_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// outboxProxy forwards calls to an outbox node, unless the test takes their requests.
type outboxProxy struct {
	genpinv1.UnimplementedAppendServiceServer
	outbox genpinv1.AppendServiceClient
	client *client.Client
	// onRequest gets the next request instead of the outbox, and the call then fails.
	onRequest atomic.Pointer[func(*genpinv1.AppendRequest)]
	hookMutex sync.Mutex
	// beforeRenewal runs before a producer's OpenStream that has an expected epoch.
	beforeRenewal atomic.Pointer[func()]
}

func (c *testCluster) startOutboxProxy() *outboxProxy {
	connection, err := grpc.NewClient(c.Config.ListOutboxNodes()[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	proxy := &outboxProxy{outbox: genpinv1.NewAppendServiceClient(connection)}
	server := grpc.NewServer()
	genpinv1.RegisterAppendServiceServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	proxy.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(c.Config.Gateways), Outbox: []string{listener.Addr().String()}})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		assert.NoError(c.t, errors.Join(proxy.client.Close(), connection.Close()))
		server.Stop()
	})
	return proxy
}

func (p *outboxProxy) OpenStream(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	p.hookMutex.Lock()
	defer p.hookMutex.Unlock()
	if request.ExpectedEpoch != 0 {
		if hook := p.beforeRenewal.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return p.outbox.OpenStream(ctx, request)
}

func (p *outboxProxy) GetStream(ctx context.Context, request *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	return p.outbox.GetStream(ctx, request)
}

func (p *outboxProxy) CreateSourceMarker(ctx context.Context, request *genpinv1.CreateSourceMarkerRequest) (*genpinv1.CreateSourceMarkerResponse, error) {
	return p.outbox.CreateSourceMarker(ctx, request)
}

func (p *outboxProxy) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		// A call that the client has replaced must finish its hook before the next call is forwarded.
		p.hookMutex.Lock()
		hook := p.onRequest.Swap(nil)
		if hook != nil {
			(*hook)(request)
		}
		p.hookMutex.Unlock()
		if hook != nil {
			return status.Error(codes.Unavailable, "the connection is lost")
		}
		response, err := p.outbox.Append(stream.Context(), request)
		if err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return err
		}
	}
}

func (p *outboxProxy) openProducer(c *testCluster, stream string) *client.Producer {
	producer, err := p.client.OpenProducer(c.ctx, stream)
	require.NoError(c.t, err)
	c.t.Cleanup(producer.Close)
	return producer
}

// delayNextRequest returns a function that delivers the next request, whose call fails.
func (p *outboxProxy) delayNextRequest(ctx context.Context) (deliver func() error) {
	delayed := make(chan *genpinv1.AppendRequest, 1)
	p.onRequest.Store(new(func(request *genpinv1.AppendRequest) { delayed <- request }))
	return func() error {
		_, err := p.outbox.Append(ctx, <-delayed)
		return err
	}
}

func (c *testCluster) addGroup(group string) error {
	columns := []*genpinv1.Column{{Name: "value", Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL}}
	_, err := c.client.ExtendSchema(c.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: group, Columns: columns}}})
	return err
}

func newRowEvents(group string) []*genpinv1.Event {
	row := &genpinv1.PutFeatures{EntityId: "e", Group: group, Values: &structpb.Struct{}}
	return []*genpinv1.Event{{Change: &genpinv1.Event_PutFeatures{PutFeatures: row}}}
}

func (c *testCluster) getStream(stream string) *genpinv1.StreamState {
	state, err := c.client.GetStream(c.ctx, stream)
	require.NoError(c.t, err)
	return state
}

func TestProducerReportsTheTrueOutcome(t *testing.T) {
	shared := startCluster(t, cluster.Shape{})
	events := []*genpinv1.Event{newNode("n", "")}
	runCase := func(name string, run func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer)) {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{Supervisor: shared.Supervisor, t: t, ctx: shared.ctx, client: shared.client}
			proxy := c.startOutboxProxy()
			run(t, c, proxy, proxy.openProducer(c, name))
		})
	}

	runCase("refused", func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer) {
		deliver := proxy.delayNextRequest(c.ctx)
		_, err := producer.Append(c.ctx, newRowEvents("refused"), nil)
		require.Equal(t, apierror.InvalidArgument, apierror.GetReason(err))
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NoError(t, c.addGroup("refused"))
		require.Equal(t, apierror.StreamFenced, apierror.GetReason(deliver()))

		_, err = producer.Append(c.ctx, events, nil)
		require.ErrorIs(t, err, client.ErrProducerFailed, "a valid transaction after the refused one")
	})

	runCase("applied-before-renewal", func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer) {
		require.NoError(t, producer.Stage(c.ctx, events))
		require.NoError(t, producer.Flush(c.ctx))
		deliver := proxy.delayNextRequest(c.ctx)
		proxy.beforeRenewal.Store(new(func() { assert.NoError(t, errors.Join(c.addGroup("late"), deliver())) }))
		require.NoError(t, producer.Stage(c.ctx, newRowEvents("late")))
		require.NoError(t, producer.Commit(c.ctx, nil, nil))
		require.NoError(t, producer.Flush(c.ctx))
		require.Contains(t, c.listItems(genpinv1.Store_STORE_FEATURE), "e|late|||")
		require.Contains(t, c.listItems(genpinv1.Store_STORE_GRAPH), "n||item||")
	})

	runCase("takeover", func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer) {
		proxy.onRequest.Store(new(func(request *genpinv1.AppendRequest) {
			_, appendErr := proxy.outbox.Append(c.ctx, request)
			_, openErr := proxy.outbox.OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: request.Stream})
			assert.NoError(t, errors.Join(appendErr, openErr))
		}))
		_, err := producer.Append(c.ctx, events, nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, client.ErrProducerFailed)
		require.Equal(t, apierror.StreamFenced, apierror.GetReason(err))
		require.ErrorIs(t, producer.Flush(c.ctx), client.ErrOutcomeUnknown)
	})

	runCase("takeover-before-renewal", func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer) {
		proxy.delayNextRequest(c.ctx)
		successors := make(chan *client.Producer, 1)
		proxy.beforeRenewal.Store(new(func() { successors <- c.openProducer("takeover-before-renewal") }))
		_, err := producer.Append(c.ctx, newRowEvents("absent"), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		_, err = (<-successors).Append(c.ctx, events, nil)
		require.NoError(t, err)
	})

	runCase("other-writer", func(t *testing.T, c *testCluster, proxy *outboxProxy, _ *client.Producer) {
		// After a replaced call, which a busy machine can cause, a duplicate is legitimate.
		for index := 0; ; index++ {
			producer := c.openProducer(fmt.Sprint("other-writer-", index))
			state := producer.GetResumeState()
			_, err := proxy.outbox.Append(c.ctx, &genpinv1.AppendRequest{
				Stream: state.Stream, Epoch: state.Epoch, FirstSequence: 1, Transactions: []*genpinv1.Transaction{{Events: events}},
			})
			require.NoError(t, err)
			if _, err = producer.Append(c.ctx, events, nil); err != nil || index == 10 {
				require.ErrorContains(t, err, "another writer")
				return
			}
		}
	})

	runCase("timeouts", func(t *testing.T, c *testCluster, proxy *outboxProxy, producer *client.Producer) {
		resume := make(chan struct{})
		proxy.onRequest.Store(new(func(*genpinv1.AppendRequest) { <-resume }))
		ended, cancel := context.WithCancel(c.ctx)
		cancel()
		const transactionCount = 20 // more than Submit's window holds
		for range transactionCount {
			_, err := producer.Append(ended, []*genpinv1.Event{newNode("large", strings.Repeat("x", 1<<20))}, nil)
			assert.ErrorIs(t, err, context.Canceled)
			assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
		}
		close(resume)
		require.NoError(t, producer.Flush(c.ctx))
		require.EqualValues(t, transactionCount+1, c.getStream("timeouts").NextSequence)
	})

	runCase("empty-checkpoint", func(t *testing.T, c *testCluster, _ *outboxProxy, producer *client.Producer) {
		for index := range 100 {
			require.NoError(t, producer.Submit(c.ctx, events, fmt.Append(nil, index), nil))
		}
		require.NoError(t, producer.Submit(c.ctx, events, []byte{}, nil))
		require.NoError(t, producer.Flush(c.ctx))
		require.Equal(t, "99", string(c.getStream("empty-checkpoint").SourceCheckpoint))
	})

	runCase("nil-values", func(t *testing.T, c *testCluster, _ *outboxProxy, producer *client.Producer) {
		event := newNode("nil-values", "")
		event.GetPutNode().Properties.Fields = map[string]*structpb.Value{"list": structpb.NewListValue(nil), "object": structpb.NewStructValue(nil)}
		_, err := producer.Append(c.ctx, []*genpinv1.Event{event}, nil)
		require.NoError(t, err)
		receipt, err := c.client.Append(c.ctx, event)
		require.NoError(t, err)
		response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "nil-values"}, SessionToken: receipt.SessionToken})
		require.NoError(t, err)
		require.Equal(t, map[string]any{"list": []any{}, "object": map[string]any{}}, response.Walk.Start.Properties.AsMap())
	})
}

func TestWatchGenerationsReturnsAnIdentityMismatch(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	misdirected, err := client.New(client.Options{Gateways: cluster.ListAddresses(c.Config.Gateways), ClusterID: "another"})
	require.NoError(t, err)
	defer misdirected.Close()
	err = misdirected.WatchGenerations(c.ctx, func(uint64) { t.Error("a generation of another cluster was reported") })
	require.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err))
	require.NoError(t, c.ctx.Err())
}
