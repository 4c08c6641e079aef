package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
)

const testTimeout = 20 * time.Second

type version struct {
	generation uint64
	value      []byte
	isDelete   bool
}

type rowKey struct {
	store genpinv1.Store
	key   string
}

// fixture is a gateway between fake coordinators and fake store replicas, which share the fixture's state.
type fixture struct {
	t         *testing.T
	config    *cluster.Config
	tokens    token.Codec
	instances map[string]*nodetest.Instance
	client    genpinv1.ReadServiceClient

	mutex    sync.RWMutex
	schema   *genpinv1.Schema
	versions map[rowKey]map[string][]version
	// head is durable in every replica that has no entry in durable.
	head        uint64
	durable     map[string]uint64
	publication *genpinv1.Publication
	staleness   time.Duration
	// isWatchFrozen hides changes from WatchPublications, so that only confirmations reveal them.
	isWatchFrozen bool
	// leader is -1 during an election.
	leader int
	// isPaused nodes answer nothing until the entry is removed.
	isPaused       map[string]bool
	queryCounts    map[uint64]int
	storeHistoryID uint64
	// identities override the store and history that a replica names in its responses.
	identities map[string]*genpinv1.StoreReadResponse
	// onGetSchema, if set, answers the replicas' GetSchema. It runs under mutex.
	onGetSchema func(replica string) (*genpinv1.Schema, error)
	// omitsStamps makes extendSchema act as before format version 4.
	omitsStamps      bool
	schemaFetchCount int
	// lookupTime is what each lookup takes. Like a host, a replica answers the batches of one stream in order.
	lookupTime time.Duration
}

// newFixture publishes generation 1, which is empty.
func newFixture(t *testing.T) *fixture { return newFixtureWithLoops(t, 1) }

func newFixtureWithLoops(t *testing.T, minLoopCount int) *fixture {
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 2, CoordinatorCount: 3, GraphShardCount: 3, DocumentShardCount: 2, ReplicaCount: 2})
	f := &fixture{
		t: t, config: config, tokens: token.NewCodec(config.ClusterID), instances: map[string]*nodetest.Instance{},
		versions: map[rowKey]map[string][]version{}, head: 1, durable: map[string]uint64{}, isPaused: map[string]bool{},
		publication: &genpinv1.Publication{HistoryId: 7, PublishedGeneration: 1}, queryCounts: map[uint64]int{},
		storeHistoryID: 7, identities: map[string]*genpinv1.StoreReadResponse{},
	}
	f.extendSchema(&genpinv1.Schema{
		FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("usage", "round"), newGroupSchema("billing", "round")},
		Documents:     &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT},
	})
	for _, spec := range config.ListNodes() {
		if spec.Role == cluster.RoleCoordinator || spec.Role == cluster.RoleStore {
			f.startFake(spec.Name)
		}
	}
	run := func(ctx context.Context, n *node.Node) error {
		return RunWithLoops(ctx, n, func() int { return minLoopCount })
	}
	f.instances["gateway-0"] = nodetest.Start(t, config, "gateway-0", run, nil)
	f.instances["gateway-0"].WaitUntilServing()
	f.client = genpinv1.NewReadServiceClient(nodetest.Dial(t, config, "gateway-0"))
	return f
}

func newGroupSchema(name string, columnNames ...string) *genpinv1.FeatureGroupSchema {
	group := &genpinv1.FeatureGroupSchema{Name: name}
	for _, columnName := range columnNames {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: columnName, Type: genpinv1.ColumnType_COLUMN_TYPE_INT64})
	}
	return group
}

func (f *fixture) startFake(name string) {
	f.instances[name] = nodetest.StartServices(f.t, f.config, name, func(n *node.Node) {
		if n.Spec.Role == cluster.RoleStore {
			genpinv1.RegisterStoreServiceServer(n.GRPC, &fakeStore{fixture: f, spec: n.Spec})
		} else {
			genpinv1.RegisterCoordinatorServiceServer(n.GRPC, &fakeCoordinator{fixture: f, name: name, index: slices.Index(f.config.Coordinators, n.Spec)})
		}
	})
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// extendSchema changes the schema at the next generation. The first schema is older than format version 4.
func (f *fixture) extendSchema(addition *genpinv1.Schema) {
	f.update(func() {
		extended, err := schema.Extend(f.schema, addition)
		require.NoError(f.t, err)
		if f.schema != nil && !f.omitsStamps {
			schema.Stamp(f.schema, extended, f.head+1)
		}
		f.schema = extended
	})
}

// propose makes events durable in a new generation without publishing it.
func (f *fixture) propose(events ...*genpinv1.Event) (generation uint64) {
	f.update(func() {
		f.head++
		var converter schema.Converter
		index := schema.NewIndex(f.schema)
		for _, event := range events {
			store, mutation, err := converter.Convert(index, event)
			require.Nil(f.t, err)
			key, subkey := rowKey{store, string(mutation.Key)}, string(mutation.Subkey)
			if f.versions[key] == nil {
				f.versions[key] = map[string][]version{}
			}
			f.versions[key][subkey] = append(f.versions[key][subkey], version{f.head, slices.Clone(mutation.Value), mutation.Delete})
		}
		generation, f.publication.ProposedGeneration = f.head, f.head
	})
	return generation
}

func (f *fixture) publish(events ...*genpinv1.Event) (generation uint64) {
	generation = f.propose(events...)
	f.update(func() { f.publication.PublishedGeneration = generation })
	return generation
}

func (f *fixture) setPaused(isPaused bool, names ...string) {
	f.update(func() {
		for _, name := range names {
			f.isPaused[name] = isPaused
		}
	})
}

// lockWhenRunning takes the fixture's mutex once the node is not paused.
func (f *fixture) lockWhenRunning(ctx context.Context, name string) {
	for f.mutex.Lock(); f.isPaused[name] && ctx.Err() == nil; f.mutex.Lock() {
		f.mutex.Unlock()
		time.Sleep(5 * time.Millisecond)
	}
}

func (f *fixture) read(request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	return f.readWithin(testTimeout, request)
}

func (f *fixture) readWithin(timeout time.Duration, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.client.GetContext(ctx, request)
}

// readUntilTimeout returns the error of a read with a timeout of one second. Unlike with readWithin, only the gateway
// enforces that timeout, so its error may arrive late.
func (f *fixture) readUntilTimeout(request *genpinv1.GetContextRequest) error {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	stream, err := f.client.StreamContexts(ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.Send(&genpinv1.ContextRequestBatch{Requests: []*genpinv1.ContextRequest{{Request: request, TimeoutMs: 1000}}}))
	batch, err := stream.Recv()
	require.NoError(f.t, err)
	require.NotNil(f.t, batch.Results[0].Error)
	return apierror.FromProto(batch.Results[0].Error)
}

func (f *fixture) requireRead(request *genpinv1.GetContextRequest) *genpinv1.GetContextResponse {
	f.t.Helper()
	response, err := f.read(request)
	require.NoError(f.t, err)
	return response
}

// requireError checks the reason of err, and the metadata given as pairs of key and value.
func requireError(t *testing.T, err error, reason apierror.Reason, metadata ...string) {
	t.Helper()
	require.Error(t, err)
	failure := apierror.FromError(err)
	require.Equal(t, reason, failure.Reason, failure.Message)
	for pair := range slices.Chunk(metadata, 2) {
		require.Equal(t, pair[1], failure.Metadata[pair[0]], "%s of %v", pair[0], failure)
	}
}

type fakeCoordinator struct {
	genpinv1.UnimplementedCoordinatorServiceServer
	*fixture
	name  string
	index int
}

func (c *fakeCoordinator) Confirm(stream genpinv1.CoordinatorService_ConfirmServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		c.lockWhenRunning(stream.Context(), c.name)
		response := &genpinv1.ConfirmResponse{Id: request.Id, IsServing: true, Term: uint64(c.leader + 2)}
		if c.leader == c.index {
			response.Publication, response.Staleness = proto.CloneOf(c.publication), durationpb.New(c.staleness)
		}
		c.mutex.Unlock()
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (c *fakeCoordinator) WatchPublications(_ *genpinv1.WatchPublicationsRequest, stream genpinv1.CoordinatorService_WatchPublicationsServer) error {
	update := &genpinv1.PublicationUpdate{Routes: &genpinv1.RouteTable{}}
	for i, kind := range cluster.StoreKinds {
		for _, spec := range c.config.GetStore(kind).Replicas {
			route := &genpinv1.ReplicaRoute{Node: spec.Name, Address: spec.Address, Store: genpinv1.Store(i + 1), Shard: uint32(spec.Shard), IsAwaited: true}
			update.Routes.Replicas = append(update.Routes.Replicas, route)
		}
	}
	for ; ; time.Sleep(5 * time.Millisecond) {
		c.lockWhenRunning(stream.Context(), c.name)
		if !c.isWatchFrozen {
			update.Publication = proto.CloneOf(c.publication)
		}
		isLeader := c.leader == c.index
		c.mutex.Unlock()
		if !isLeader {
			return apierror.New(apierror.NotLeader, "%s is not the leader", c.name)
		}
		if err := stream.Send(update); err != nil {
			return err
		}
		update.Routes = nil
	}
}

func (c *fakeCoordinator) GetCoordinatorStatus(context.Context, *genpinv1.GetCoordinatorStatusRequest) (*genpinv1.CoordinatorStatus, error) {
	return &genpinv1.CoordinatorStatus{Node: c.name}, nil
}

type fakeStore struct {
	genpinv1.UnimplementedStoreServiceServer
	*fixture
	spec *cluster.Node
}

func (s *fakeStore) GetSchema(ctx context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	s.lockWhenRunning(ctx, s.spec.Name)
	defer s.mutex.Unlock()
	s.schemaFetchCount++
	if s.onGetSchema != nil {
		return s.onGetSchema(s.spec.Name)
	}
	if historyID := cmp.Or(s.identities[s.spec.Name].GetHistoryId(), s.storeHistoryID); historyID != request.HistoryId {
		return nil, apierror.New(apierror.StoreUnavailable, "it holds history %016x", historyID)
	}
	if durable := cmp.Or(s.durable[s.spec.Name], s.head); durable < request.Generation {
		return nil, apierror.New(apierror.StoreUnavailable, "it is at generation %d", durable)
	}
	return s.schema, nil
}

func (s *fakeStore) Read(stream genpinv1.StoreService_ReadServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		s.lockWhenRunning(stream.Context(), s.spec.Name)
		response := &genpinv1.StoreReadResponse{Id: request.Id, DurableGeneration: cmp.Or(s.durable[s.spec.Name], s.head)}
		response.Store, response.HistoryId = genpinv1.Store(slices.Index(cluster.StoreKinds, s.spec.Store)+1), s.storeHistoryID
		proto.Merge(response, s.identities[s.spec.Name])
		for _, lookup := range request.Lookups {
			result := s.answerLookup(lookup)
			if err := s.checkGeneration(lookup.Generation, response.DurableGeneration); err != nil {
				result = &genpinv1.LookupResult{Error: err}
			}
			s.reportSchema(response, lookup.Generation)
			response.Lookups = append(response.Lookups, result)
		}
		for _, search := range request.Searches {
			result := s.answerSearch(search)
			if err := s.checkGeneration(search.Generation, response.DurableGeneration); err != nil {
				result = &genpinv1.SearchResult{Error: err}
			}
			s.reportSchema(response, search.Generation)
			response.Searches = append(response.Searches, result)
		}
		delay := time.Duration(len(request.Lookups)) * s.lookupTime
		s.mutex.Unlock()
		time.Sleep(delay)
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *fakeStore) reportSchema(response *genpinv1.StoreReadResponse, generation uint64) {
	response.Schemas = append(response.Schemas,
		&genpinv1.GenerationSchema{Generation: generation, SchemaGeneration: schema.FindGeneration(s.schema, generation)})
}

func (s *fakeStore) checkGeneration(generation, durable uint64) *genpinv1.Error {
	if s.queryCounts[generation]++; generation > durable {
		return apierror.New(apierror.StoreLagging, "generation %d is not durable", generation).ToProto()
	}
	return nil
}

// getRow returns nil for a row that is absent or belongs to another shard.
func (s *fakeStore) getRow(key, subkey string, generation uint64) *genpinv1.Row {
	if cluster.GetKeyShard(key, s.config.GetStore(s.spec.Store).ShardCount) != s.spec.Shard {
		return nil
	}
	for _, v := range slices.Backward(s.getRows(key)[subkey]) {
		if v.generation <= generation && v.isDelete {
			break
		} else if v.generation <= generation {
			return &genpinv1.Row{Subkey: []byte(subkey), Value: v.value, WrittenGeneration: v.generation}
		}
	}
	return nil
}

func (s *fakeStore) getRows(key string) map[string][]version {
	return s.versions[rowKey{genpinv1.Store(slices.Index(cluster.StoreKinds, s.spec.Store) + 1), key}]
}

func (s *fakeStore) answerLookup(lookup *genpinv1.Lookup) *genpinv1.LookupResult {
	result, key := &genpinv1.LookupResult{}, string(lookup.Key)
	for _, subkey := range lookup.Subkeys {
		if row := s.getRow(key, string(subkey), lookup.Generation); row != nil {
			result.Rows = append(result.Rows, row)
		}
	}
	// A feature scan returns one row at a time, as at a replica's size limit.
	remaining := lookup.ScanLimit
	if s.spec.Store == cluster.StoreFeature {
		remaining = min(remaining, 1)
	}
	for _, subkey := range slices.Sorted(maps.Keys(s.getRows(key))) {
		if lookup.ScanLimit == 0 || subkey <= string(lookup.ScanAfter) || !strings.HasPrefix(subkey, string(lookup.ScanPrefix)) {
			continue
		}
		if row := s.getRow(key, subkey, lookup.Generation); row != nil && remaining > 0 {
			result.Rows, remaining = append(result.Rows, row), remaining-1
		} else if row != nil {
			result.HasMore = true
		}
	}
	return result
}

func (s *fakeStore) answerSearch(search *genpinv1.SearchQuery) *genpinv1.SearchResult {
	if len(search.Vector) != int(cmp.Or(s.schema.GetDocuments().GetDimension(), 2)) {
		return &genpinv1.SearchResult{Error: apierror.New(apierror.InvalidArgument, "wrong dimension").ToProto()}
	}
	var hits []*genpinv1.SearchHit
	for key := range s.versions {
		row := s.getRow(key.key, "", search.Generation)
		var document genpinv1.StoredDocument
		if key.store != genpinv1.Store_STORE_DOCUMENT || row == nil || document.UnmarshalVT(row.Value) != nil {
			continue
		}
		if slices.ContainsFunc(search.Filters, func(set *genpinv1.LabelSet) bool {
			return !slices.ContainsFunc(set.Labels, func(label string) bool { return slices.Contains(document.Labels, label) })
		}) {
			continue
		}
		score := search.Vector[0]*document.Vector[0] + search.Vector[1]*document.Vector[1]
		hits = append(hits, &genpinv1.SearchHit{Id: []byte(key.key), Score: score, WrittenGeneration: row.WrittenGeneration})
		if search.IncludeValues {
			hits[len(hits)-1].Value = row.Value
		}
	}
	slices.SortFunc(hits, func(a, b *genpinv1.SearchHit) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), bytes.Compare(a.Id, b.Id))
	})
	return &genpinv1.SearchResult{Hits: hits[:min(len(hits), int(search.K))]}
}

// listReplicas returns the names of the replicas that hold key.
func (f *fixture) listReplicas(kind cluster.StoreKind, key string) (shard string, names []string) {
	index := cluster.GetKeyShard(key, f.config.GetStore(kind).ShardCount)
	for _, spec := range f.config.ListReplicas(kind, index) {
		names = append(names, spec.Name)
	}
	return fmt.Sprint(index), names
}
