// Package retries_test checks on a cluster of processes that no repeated attempt of a call undoes a later change.
package retries_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	entityID     = "ann"
	streamName   = "signups"
	snapshotName = "nightly"
	featureStore = genpinv1.Store_STORE_FEATURE
	graphStore   = genpinv1.Store_STORE_GRAPH
)

// internalServices are called only by nodes. Those that change something for a client forward its request.
var internalServices = []string{
	"CheckpointService", "CoordinatorService", "ErasureService", "FormatService", "HostService", "IndexLogService", "IndexService",
	"OutboxService", "PlacementService", "StoreService", "SubscriptionService",
}

var readOnlyMethods = []string{
	"AdminService/GetStatus", "AdminService/ListSnapshots",
	"AppendService/CreateSourceMarker", "AppendService/ExportShard", "AppendService/GetSchema", "AppendService/GetStream", "AppendService/ListItems",
	"ReadService/GetContext", "ReadService/GetEndpoints", "ReadService/GetSchema", "ReadService/StreamContexts", "ReadService/WatchGenerations",
}

// scenario is a call through the proxy, and the change that comes closest to reversing it.
type scenario struct{ call, reverse func() error }

// methodCases has a case for each mutating method. They run in this order on one cluster.
var methodCases = []struct {
	method  string
	prepare func(*fixture) scenario
}{
	{"AppendService/Erase", func(f *fixture) scenario {
		require.NoError(f.t, f.writeEntity("old"))
		return scenario{func() error { return getError(f.proxied.Erase(f.ctx, entityID)) }, func() error { return f.writeEntity("new") }}
	}},
	{"AppendService/Append", func(f *fixture) scenario {
		// Only Python's producer uses this method with a stream. A one-off append is not repeated.
		stream, err := f.proxiedService.OpenStream(f.ctx, &genpinv1.OpenStreamRequest{Stream: streamName})
		require.NoError(f.t, err)
		request := &genpinv1.AppendRequest{
			Stream: streamName, Epoch: stream.Epoch, FirstSequence: stream.NextSequence, Transactions: []*genpinv1.Transaction{{Events: newEvents("old")}},
		}
		return scenario{func() error {
			for {
				if _, err := f.proxiedService.Append(f.ctx, request); err == nil || apierror.FromError(err).Code != codes.Unavailable {
					return err
				}
			}
		}, func() error { return f.writeEntity("new") }}
	}},
	{"AppendService/StreamAppends", func(f *fixture) scenario {
		producer, err := f.proxied.OpenProducer(f.ctx, streamName)
		require.NoError(f.t, err)
		f.t.Cleanup(producer.Close)
		return scenario{func() error { return getError(producer.Append(f.ctx, newEvents("old"), nil)) }, func() error { return f.writeEntity("new") }}
	}},
	{"AppendService/OpenStream", func(f *fixture) scenario {
		return scenario{func() error { return f.openStream(f.proxied) }, func() error { return f.direct.DeleteStream(f.ctx, streamName) }}
	}},
	{"AppendService/DeleteStream", func(f *fixture) scenario {
		require.NoError(f.t, f.openStream(f.direct))
		return scenario{func() error { return f.proxied.DeleteStream(f.ctx, streamName) }, func() error { return f.openStream(f.direct) }}
	}},
	{"AppendService/BeginBackfill", func(f *fixture) scenario {
		return scenario{
			func() error { return getError(f.proxied.BeginBackfill(f.ctx, graphStore, "first")) },
			func() error { return f.endBackfill(f.direct, "first") },
		}
	}},
	{"AppendService/StageBackfillChunk", func(f *fixture) scenario {
		backfill, err := f.direct.BeginBackfill(f.ctx, graphStore, "second")
		require.NoError(f.t, err)
		chunk := genpinv1.BackfillChunk{Store: graphStore, BeginGeneration: backfill.BeginGeneration, Sequence: 1, Events: newEvents("old")}
		next := genpinv1.BackfillChunk{Store: graphStore, BeginGeneration: backfill.BeginGeneration, Sequence: 2, Events: newEvents("new")}
		return scenario{
			func() error { return getError(f.proxied.StageBackfillChunk(f.ctx, &chunk)) },
			func() error { return getError(f.direct.StageBackfillChunk(f.ctx, &next)) },
		}
	}},
	{"AppendService/EndBackfill", func(f *fixture) scenario {
		return scenario{
			func() error { return f.endBackfill(f.proxied, "second") },
			func() error { return getError(f.direct.BeginBackfill(f.ctx, graphStore, "third")) },
		}
	}},
	{"AdminService/ExtendSchema", func(f *fixture) scenario {
		documents := &genpinv1.DocumentSchema{Dimension: 4, Metric: genpinv1.Metric_METRIC_COSINE, Recall: 0.5}
		return scenario{
			func() error { return getError(f.proxied.ExtendSchema(f.ctx, &genpinv1.Schema{Documents: documents})) },
			func() error { return getError(f.direct.SetRecall(f.ctx, "", 1)) },
		}
	}},
	{"AdminService/ExtendSchema", func(f *fixture) scenario {
		return scenario{
			func() error { return getError(f.proxied.SetRecall(f.ctx, "", 0.9)) },
			func() error { return getError(f.direct.SetRecall(f.ctx, "", 1)) },
		}
	}},
	{"AdminService/ExtendSchema", func(f *fixture) scenario {
		return scenario{func() error { return f.addGroup(f.proxied, "first") }, func() error { return f.dropGroup(f.direct, "first") }}
	}},
	{"AdminService/DropFromSchema", func(f *fixture) scenario {
		require.NoError(f.t, f.addGroup(f.direct, "second"))
		return scenario{func() error { return f.dropGroup(f.proxied, "second") }, func() error {
			assert.Equal(f.t, apierror.InvalidArgument, apierror.GetReason(f.addGroup(f.direct, "second")), "a drop is final")
			return f.addGroup(f.direct, "third")
		}}
	}},
	{"AdminService/OpenCluster", func(f *fixture) scenario {
		// No call closes a cluster.
		return scenario{func() error { return getError(f.proxied.OpenCluster(f.ctx)) }, func() error { return f.writeEntity("open") }}
	}},
	{"AdminService/CreateSnapshot", func(f *fixture) scenario {
		return scenario{func() error { return f.createSnapshot(f.proxied) }, func() error { return f.direct.DeleteSnapshot(f.ctx, snapshotName) }}
	}},
	{"AdminService/DeleteSnapshot", func(f *fixture) scenario {
		require.NoError(f.t, f.createSnapshot(f.direct))
		return scenario{func() error { return f.proxied.DeleteSnapshot(f.ctx, snapshotName) }, func() error { return f.createSnapshot(f.direct) }}
	}},
	{"AdminService/SplitShards", func(f *fixture) scenario {
		// No call merges shards.
		request := &genpinv1.SplitShardsRequest{Store: genpinv1.Store_STORE_DOCUMENT, ShardCount: 2}
		return scenario{func() error { return getError(f.proxied.SplitShards(f.ctx, request)) }, func() error { return f.writeEntity("split") }}
	}},
	{"AdminService/MoveShards", func(f *fixture) scenario {
		hosts := []string{"feature-0-1"}
		return scenario{
			func() error {
				return getError(f.proxied.MoveShards(f.ctx, &genpinv1.MoveShardsRequest{From: hosts, WithoutReplacement: true}))
			},
			func() error {
				return getError(f.direct.MoveShards(f.ctx, &genpinv1.MoveShardsRequest{To: hosts, Shards: []uint32{0}}))
			},
		}
	}},
}

func TestEveryMutatingMethodHasACase(t *testing.T) {
	coveredMethods := slices.Clone(readOnlyMethods)
	for _, methodCase := range methodCases {
		coveredMethods = append(coveredMethods, methodCase.method)
	}
	var methods []string
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			if !strings.HasPrefix(file.Path(), "genpin/v1/") || slices.Contains(internalServices, string(service.Name())) {
				continue
			}
			for methodIndex := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("%s/%s", service.Name(), service.Methods().Get(methodIndex).Name()))
			}
		}
		return true
	})
	require.ElementsMatch(t, methods, slices.Compact(coveredMethods))
}

func TestDelayedAttemptChangesNothing(t *testing.T) {
	runMethodCases(t, func(f *fixture, method string, s scenario) {
		attempts := make(chan *opaqueMessage, 1)
		f.proxy.interception.Store(&interception{method, func(request *opaqueMessage) { attempts <- request }})
		require.NoError(f.t, s.call())
		require.Len(f.t, attempts, 1)
		require.NoError(f.t, s.reverse())
		expected := f.describeState()
		f.deliverAttempt(method, <-attempts)
		require.Equal(f.t, expected, f.describeState())
	})
}

func TestRetryAfterALostResponseChangesNothing(t *testing.T) {
	runMethodCases(t, func(f *fixture, method string, s scenario) {
		if method == genpinv1.AppendService_OpenStream_FullMethodName {
			f.t.Skip("OpenProducer makes a second call, because its caller needs the stream's current epoch")
		}
		attempts, results, isReversed := make(chan *opaqueMessage), make(chan error, 1), make(chan struct{})
		f.proxy.interception.Store(&interception{method, func(request *opaqueMessage) {
			attempts <- request
			select {
			case <-isReversed:
			case <-f.ctx.Done():
			}
		}})
		go func() { results <- s.call() }()
		select {
		case attempt := <-attempts:
			f.deliverAttempt(method, attempt)
		case err := <-results:
			require.FailNow(f.t, "the call made no attempt", "error: %v", err)
		}
		require.NoError(f.t, s.reverse())
		expected := f.describeState()
		close(isReversed)
		f.t.Log("result of the retry:", <-results)
		require.Equal(f.t, expected, f.describeState())
	})
}

func runMethodCases(t *testing.T, check func(f *fixture, method string, s scenario)) {
	shared := startFixture(t)
	for _, methodCase := range methodCases {
		t.Run(methodCase.method, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			f := shared
			f.t, f.ctx = t, ctx
			check(&f, "/genpin.v1."+methodCase.method, methodCase.prepare(&f))
		})
	}
}

type fixture struct {
	t               *testing.T
	ctx             context.Context
	proxy           *proxy
	direct, proxied *client.Client
	proxiedService  genpinv1.AppendServiceClient
}

func startFixture(t *testing.T) fixture {
	config := nodetest.NewConfig(t, cluster.Shape{ReplicaCount: 2})
	clustertest.Start(t, config, supervisor.Options{})
	dialAddress := func(address string) *grpc.ClientConn {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, connection.Close()) })
		return connection
	}
	newClient := func(options client.Options) *client.Client {
		created, err := client.New(options)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, created.Close()) })
		return created
	}
	p := startProxy(t, dialAddress(config.ListOutboxNodes()[0].Address), dialAddress(config.Gateways[0].Address))
	return fixture{
		proxy:          p,
		direct:         newClient(client.Options{Gateways: cluster.ListAddresses(config.Gateways)}),
		proxied:        newClient(client.Options{Gateways: []string{p.address}, Outbox: []string{p.address}, ClusterID: config.ClusterID}),
		proxiedService: genpinv1.NewAppendServiceClient(dialAddress(p.address)),
	}
}

func getError[Response any](_ Response, err error) error { return err }

// deliverAttempt returns once the cluster has applied or refused request.
func (f *fixture) deliverAttempt(method string, request *opaqueMessage) {
	for {
		_, err := f.proxy.deliverRequest(f.ctx, method, request)
		require.NoError(f.t, f.ctx.Err())
		if err == nil || apierror.FromError(err).Code != codes.Unavailable {
			f.t.Log("result of the intercepted attempt:", err)
			return
		}
	}
}

// describeState returns everything that the cases change.
func (f *fixture) describeState() map[string]any {
	probe := &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "probe"}}}
	receipt, err := f.direct.Append(f.ctx, probe)
	require.NoError(f.t, err)
	read, err := f.direct.GetContext(f.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: entityID}, SessionToken: receipt.SessionToken})
	require.NoError(f.t, err)
	schema, err := f.direct.GetOutboxSchema(f.ctx)
	require.NoError(f.t, err)
	placement, err := f.direct.MoveShards(f.ctx, &genpinv1.MoveShardsRequest{RebalancedStore: featureStore, DryRun: true})
	require.NoError(f.t, err)
	stream, err := f.direct.GetStream(f.ctx, streamName)
	require.True(f.t, err == nil || apierror.GetReason(err) == apierror.StreamNotFound, "error: %v", err)
	state := map[string]any{
		"node type": read.Walk.GetStart().GetType(), "schema version": schema.Version, "placement version": placement.PlacementVersion,
		"stream epoch": stream.GetEpoch(), "stream sequence": stream.GetNextSequence(),
	}
	snapshots, err := f.direct.ListSnapshots(f.ctx)
	require.NoError(f.t, err)
	for _, snapshot := range snapshots.Snapshots {
		state["snapshot "+snapshot.Name] = snapshot.Generation
	}
	var backfills []*genpinv1.BackfillState
	for isAnswered := false; !isAnswered; {
		status, err := f.direct.GetStatus(f.ctx)
		require.NoError(f.t, err)
		if isAnswered = len(status.OutboxNodes) > 0; isAnswered {
			backfills = status.OutboxNodes[0].Backfills
		}
	}
	for _, backfill := range backfills {
		state["backfill "+backfill.GetName()] = fmt.Sprint(backfill.GetPhase(), backfill.GetNextSequence())
	}
	return state
}

func newEvents(nodeType string) []*genpinv1.Event {
	return []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: entityID, Type: nodeType}}}}
}

func (f *fixture) writeEntity(nodeType string) error {
	return getError(f.direct.Append(f.ctx, newEvents(nodeType)...))
}

func (f *fixture) openStream(caller *client.Client) error {
	producer, err := caller.OpenProducer(f.ctx, streamName)
	if err == nil {
		producer.Close()
	}
	return err
}

func (f *fixture) endBackfill(caller *client.Client, name string) error {
	backfill, err := f.direct.BeginBackfill(f.ctx, graphStore, name)
	if err != nil {
		return err
	}
	return getError(caller.EndBackfill(f.ctx, &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: backfill.BeginGeneration}))
}

func (f *fixture) addGroup(caller *client.Client, name string) error {
	return getError(caller.ExtendSchema(f.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: name}}}))
}

func (f *fixture) dropGroup(caller *client.Client, name string) error {
	return getError(caller.DropFromSchema(f.ctx, &genpinv1.DropFromSchemaRequest{FeatureGroups: []string{name}}))
}

func (f *fixture) createSnapshot(caller *client.Client) error {
	read, err := f.direct.GetContext(f.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: entityID}})
	if err != nil {
		return err
	}
	return getError(caller.CreateSnapshot(f.ctx, snapshotName, read.LeaseToken, time.Hour))
}
