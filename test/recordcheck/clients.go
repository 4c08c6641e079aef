package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	callTimeout = time.Second
	retryDelay  = 20 * time.Millisecond
	readerCount = 16
	ownerCount  = 4
	// dropFromSchema is recorded like history.ExtendSchema.
	dropFromSchema history.Method = "DropFromSchema"
)

var routes = map[history.Method]struct {
	name      string
	isGateway bool
}{
	history.Append:             {genpinv1.AppendService_Append_FullMethodName, false},
	history.OpenStream:         {genpinv1.AppendService_OpenStream_FullMethodName, false},
	history.CreateSourceMarker: {genpinv1.AppendService_CreateSourceMarker_FullMethodName, false},
	history.ExtendSchema:       {genpinv1.AdminService_ExtendSchema_FullMethodName, true},
	dropFromSchema:             {genpinv1.AdminService_DropFromSchema_FullMethodName, true},
	history.BeginBackfill:      {genpinv1.AppendService_BeginBackfill_FullMethodName, false},
	history.StageBackfillChunk: {genpinv1.AppendService_StageBackfillChunk_FullMethodName, false},
	history.EndBackfill:        {genpinv1.AppendService_EndBackfill_FullMethodName, false},
	createSnapshot:             {genpinv1.AdminService_CreateSnapshot_FullMethodName, true},
	deleteSnapshot:             {genpinv1.AdminService_DeleteSnapshot_FullMethodName, true},
	history.GetContext:         {genpinv1.ReadService_GetContext_FullMethodName, true},
	eraseEntities:              {genpinv1.AppendService_Erase_FullMethodName, false},
}

// teamMethods has the route of each method that is called with teamToken.
var teamMethods = map[history.Method]history.Method{
	teamOpenStream: history.OpenStream, teamAppend: history.Append, teamRead: history.GetContext,
	forbiddenOpenStream: history.OpenStream, forbiddenAppend: history.Append, forbiddenRead: history.GetContext,
}

// clients holds what the writers and readers share.
type clients struct {
	options
	credentialSet
	configPath string
	writer     *history.Writer
	goClient   *client.Client
	// lastReceipt is the newest receipt of any writer, and lastWriteTime is when its request was sent.
	lastReceipt   atomic.Pointer[genpinv1.AppendResponse]
	lastWriteTime atomic.Int64
	// lastReadTime is when the newest successful default read of all three stores was sent.
	lastReadTime atomic.Int64
	// schemas caches the schemas of packed rows for good, by history id and schema generation.
	schemas sync.Map

	mutex       sync.Mutex
	connections map[cluster.Role][]connection
	// stamps has an element for each transaction, and addedNames one for each requested schema extension.
	stamps, addedNames []string
	// grants samples the responses whose tokens later reads use.
	grants []*genpinv1.GetContextResponse
	// snapshots has the named snapshots that exist, oldest first.
	snapshots []*genpinv1.CreateSnapshotRequest
}

// connection is a gRPC connection to a gateway or an outbox node.
type connection struct {
	*grpc.ClientConn
	node *cluster.Node
}

func (c *clients) recordFault(kind, target string) {
	c.writer.Write(history.Record{Fault: &history.Fault{Time: c.writer.GetTime(), Kind: kind, Target: target}})
}

// recordFailure ignores nil.
func (c *clients) recordFailure(err error) {
	if err != nil {
		c.writer.Write(history.Record{Failure: fmt.Sprintf("at %v: %v", c.writer.GetTime(), err)})
	}
}

func (c *clients) connect(config *cluster.Config) (err error) {
	c.connections = map[cluster.Role][]connection{}
	for _, node := range config.ListNodes() {
		if err := c.connectNode(node); err != nil {
			return err
		}
	}
	// The cache holds about a quarter of the corpus, so that it evicts.
	options := client.Options{DocumentCache: client.NewDocumentCache(256 << 10), TLS: c.tlsConfig, Token: c.administratorToken}
	for _, gateway := range config.Gateways {
		options.Gateways = append(options.Gateways, gateway.Address)
	}
	c.goClient, err = client.New(options)
	return err
}

// connectNode includes node in the calls, if it is a gateway or an outbox node.
func (c *clients) connectNode(node *cluster.Node) error {
	if node.Role != cluster.RoleGateway && node.Role != cluster.RoleOutbox {
		return nil
	}
	parameters := grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1, MaxDelay: retryDelay},
		MinConnectTimeout: callTimeout,
	}
	transport := insecure.NewCredentials()
	if c.tlsConfig != nil {
		transport = credentials.NewTLS(c.tlsConfig)
	}
	channel, err := grpc.NewClient("passthrough:///"+node.Address,
		grpc.WithTransportCredentials(transport), grpc.WithConnectParams(parameters))
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections[node.Role] = append(c.connections[node.Role], connection{channel, node})
	return nil
}

func (c *clients) disconnectNode(node *cluster.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections[node.Role] = slices.DeleteFunc(c.connections[node.Role], func(other connection) bool {
		if other.node == node {
			_ = other.Close()
		}
		return other.node == node
	})
}

func (c *clients) drawConnection(role cluster.Role) connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connections[role][rand.IntN(len(c.connections[role]))]
}

func (c *clients) close() {
	_ = c.goClient.Close()
	for _, connection := range slices.Concat(c.connections[cluster.RoleGateway], c.connections[cluster.RoleOutbox]) {
		_ = connection.Close()
	}
}

// start runs the writers, sources and readers until stop is called.
func (c *clients) start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var clientCount uint64
	startClient := func(run func(random *rand.Rand)) {
		clientCount++
		random := rand.New(rand.NewPCG(c.seed, clientCount))
		running.Go(func() { run(random) })
	}
	for index := range ownerCount {
		startClient(func(random *rand.Rand) { c.runOwner(ctx, random, index) })
	}
	for _, stream := range []string{featureSource, edgeSource} {
		startClient(func(random *rand.Rand) { c.runSource(ctx, random, stream) })
	}
	for range readerCount {
		startClient(func(random *rand.Rand) { c.runReader(ctx, random) })
	}
	if c.hasSearches {
		startClient(func(random *rand.Rand) { c.runCorpusWriter(ctx, random) })
		for range searcherCount {
			startClient(func(random *rand.Rand) { c.runSearcher(ctx, random) })
		}
	}
	if c.hasReplacements {
		startClient(func(random *rand.Rand) { c.recordFailure(c.runReplacer(ctx, random)) })
		startClient(func(random *rand.Rand) { c.runScoreWriter(ctx, random) })
		running.Go(func() { c.runSnapshotKeeper(ctx) })
		for range scoreReaderCount {
			startClient(func(random *rand.Rand) { c.runScoreReader(ctx, random) })
		}
	}
	if c.hasImports {
		startClient(func(random *rand.Rand) { c.recordFailure(c.runLoader(ctx, random, loadedRows)) })
		startClient(func(random *rand.Rand) { c.recordFailure(c.runLoader(ctx, random, loadedDocuments)) })
		startClient(func(random *rand.Rand) { c.recordFailure(c.runKafka(ctx, random)) })
		for range dataSetReaderCount {
			startClient(func(random *rand.Rand) { c.runDataSetReader(ctx, random) })
		}
	}
	if c.hasExports {
		startClient(func(random *rand.Rand) { c.recordFailure(c.runExporter(ctx, random)) })
	}
	if c.hasErasures {
		startClient(func(random *rand.Rand) { c.runEraser(ctx, random) })
		startClient(func(random *rand.Rand) { c.recordFailure(c.runFileScanner(ctx, random)) })
	}
	if c.hasTokens {
		startClient(func(random *rand.Rand) { c.runTeamWriter(ctx, random) })
		startClient(func(random *rand.Rand) { c.runTeamReader(ctx, random) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// addToken adds a bearer token to the calls of ctx. A cluster without TLS ignores it.
func addToken(ctx context.Context, token string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

// call makes one attempt on a random node, and records it.
func (c *clients) call(method history.Method, request, response proto.Message) *history.Error {
	route := routes[cmp.Or(teamMethods[method], method)]
	token := c.administratorToken
	if teamMethods[method] != "" {
		token = teamToken
	}
	role := cluster.RoleOutbox
	if route.isGateway {
		role = cluster.RoleGateway
	}
	connection := c.drawConnection(role)
	// ExtendSchema waits for the publication of its change.
	timeout := callTimeout
	if method == history.ExtendSchema || method == dropFromSchema {
		timeout *= 3
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	sent := c.writer.GetTime()
	failure := convertError(connection.Invoke(addToken(ctx, token), route.name, request, response))
	received := c.writer.GetTime()
	if read, isRead := response.(*genpinv1.GetContextResponse); isRead && failure == nil && !c.unpackRows(read) {
		return &history.Error{Message: "the schema of a packed row is not available"}
	}
	call, err := history.NewCall(method, connection.node.Name, sent, received, request, response, failure)
	if err != nil {
		panic(err) // Every message is valid.
	}
	c.writer.Write(history.Record{Call: call})
	return failure
}

// repeatCall repeats a call until it succeeds, is refused, or ctx ends. It reports whether it succeeded.
func (c *clients) repeatCall(ctx context.Context, method history.Method, request, response proto.Message) bool {
	for {
		failure := c.call(method, request, response)
		if failure == nil {
			return true
		}
		if wait.Sleep(ctx, retryDelay) != nil || failure.IsRefusal() {
			return false
		}
	}
}

func convertError(err error) *history.Error {
	if err == nil {
		return nil
	}
	converted := status.Convert(err)
	failure := &history.Error{Code: converted.Code(), Message: converted.Message()}
	for _, detail := range converted.Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			failure.Reason = info.Reason
			failure.Metadata = info.Metadata
		}
	}
	return failure
}

// waitForService waits until an append and a default read have succeeded that were sent after the call.
func (c *clients) waitForService(ctx context.Context) error {
	start := int64(c.writer.GetTime())
	return wait.Poll(ctx, retryDelay, recoveryTimeout, func() error {
		if min(c.lastWriteTime.Load(), c.lastReadTime.Load()) < start {
			return fmt.Errorf("no service since %v: the last append was at %v, and the last read at %v",
				time.Duration(start), time.Duration(c.lastWriteTime.Load()), time.Duration(c.lastReadTime.Load()))
		}
		return nil
	})
}

func isMarkerRead(request *genpinv1.GetContextRequest) bool {
	return strings.Contains(request.Features.GetEntityId(), "/")
}

// scanMarkers reads the marker of every transaction.
func (c *clients) scanMarkers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	barrier := &genpinv1.AppendRequest{
		Transactions: []*genpinv1.Transaction{{Events: c.buildMarker(c.newStamp("barrier"))}},
	}
	receipt := &genpinv1.AppendResponse{}
	if failure := c.call(history.Append, barrier, receipt); failure != nil {
		return fmt.Errorf("append before the scan: %w", failure)
	}
	var group errgroup.Group
	group.SetLimit(readerCount)
	for _, stamp := range c.stamps {
		request := &genpinv1.GetContextRequest{
			Features:     &genpinv1.FeatureQuery{EntityId: stamp, Groups: []string{baseGroup}},
			SessionToken: receipt.SessionToken,
		}
		group.Go(func() error {
			if !c.repeatCall(ctx, history.GetContext, request, &genpinv1.GetContextResponse{}) {
				return fmt.Errorf("the marker %s is not readable", stamp)
			}
			return nil
		})
	}
	return group.Wait()
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, maximum time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(maximum)))
}
