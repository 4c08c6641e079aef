package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
)

// laterEpochHead precedes the first generation of a sequencer that has started again on other disks.
const laterEpochHead = 1 << 40

func newAccountSchema(columnNames ...string) *genpinv1.Schema {
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("account", columnNames...)}}
}

func newAccountRequest() *genpinv1.GetContextRequest {
	return parseRequest(`{"features": {"entity_id": "ann", "groups": ["account"]}}`)
}

func newAccountEvent() *genpinv1.Event {
	return parseEvent(`{"put_features": {"entity_id": "ann", "group": "account", "values": {"minutes": 42, "debt": 7}}}`)
}

func (f *fixture) encodeLease(generation uint64) string {
	return f.tokens.Encode(token.Lease, token.Content{HistoryID: f.storeHistoryID, Generation: generation})
}

func (f *fixture) stopCoordinators() {
	for _, spec := range f.config.Coordinators {
		f.instances[spec.Name].Stop()
	}
}

func (f *fixture) refuseSchemaFetches() {
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			return nil, apierror.New(apierror.StoreUnavailable, "restoring")
		}
	})
}

// rollBack replaces the replicas' data by none, with base as the schema, and skips the generation numbers that were used.
func (f *fixture) rollBack(base *genpinv1.Schema) {
	f.update(func() {
		f.schema = base
		f.head = laterEpochHead
		clear(f.versions)
	})
}

func (f *fixture) newClient() *client.Client {
	reader, err := client.New(client.Options{Gateways: []string{f.config.Gateways[0].Address}, Dial: nodetest.GetNetwork().Dial})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { reader.Close() })
	return reader
}

// requireAccountValues reads the row of newAccountEvent with names, and packed through reader.
func (f *fixture) requireAccountValues(reader *client.Client, leaseToken string) {
	f.t.Helper()
	request := newAccountRequest()
	request.LeaseToken = leaseToken
	expected := map[string]any{"minutes": 42.0, "debt": 7.0}
	require.Equal(f.t, expected, f.requireRead(request).Features[0].Values.AsMap())

	request.Features.Packed = true
	group := f.requireRead(request).Features[0]
	require.Equal(f.t, group.SchemaGeneration, group.Term, "clients of release 1f8b8a7 key their schemas by term")
	columns, cells, err := reader.DecodeFeatures(f.t.Context(), group)
	require.NoError(f.t, err)
	decoded := map[string]any{}
	for index, column := range columns {
		decoded[column.Name] = float64(cells[index].Int)
	}
	require.Equal(f.t, expected, decoded)
}

func TestReadHasTheSchemaOfItsGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		reader := f.newClient()
		beforeGroup := f.encodeLease(f.publish())
		f.extendSchema(newAccountSchema("minutes", "debt"))
		beforeColumn := f.encodeLease(f.publish(newAccountEvent()))
		f.extendSchema(newAccountSchema("calls"))
		f.publish()

		// The first pass has a cached schema of the newest generation, and the second has none.
		f.requireRead(newAccountRequest())
		for range 2 {
			f.requireAccountValues(reader, beforeColumn)
			request := newAccountRequest()
			request.LeaseToken = beforeGroup
			_, err := f.read(request)
			requireError(t, err, apierror.InvalidArgument, apierror.KeyField, "features.groups")
			f.restartGateway(f.config)
		}
	})
}

func TestSchemaIsFetchedOnceForEachChange(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.extendSchema(newAccountSchema("minutes", "debt"))
		f.publish(newAccountEvent())
		reader := f.newClient()
		f.requireAccountValues(reader, "")

		// The replicas are ahead, with a change that is not published.
		f.refuseSchemaFetches()
		f.publish()
		f.extendSchema(newAccountSchema("calls"))
		f.propose()
		f.requireAccountValues(f.newClient(), "")
		_, err := f.read(parseRequest(`{"features": {"entity_id": "ann", "groups": ["unknown"]}}`))
		requireError(t, err, apierror.InvalidArgument)

		f.publish()
		_, err = f.read(newAccountRequest())
		requireError(t, err, apierror.StoreUnavailable, apierror.KeyStore, "feature")
	})
}

// The gateway and the client keep running, and the discarded group has the same columns in another order.
func TestDiscardedSchemaNamesNoValue(t *testing.T) {
	t.Parallel()
	for name, useDiscardedSchema := range map[string]func(*fixture, *client.Client){
		"published": func(f *fixture, reader *client.Client) {
			f.publish(newAccountEvent())
			f.requireAccountValues(reader, "")
		},
		"read only with a lease": func(f *fixture, reader *client.Client) {
			f.update(func() { f.isWatchFrozen = true })
			f.requireAccountValues(reader, f.encodeLease(f.publish(newAccountEvent())))
		},
		"only in the replicas": func(f *fixture, reader *client.Client) {
			f.propose()
			fetched, err := reader.GetSchema(f.t.Context())
			require.NoError(f.t, err)
			require.Nil(f.t, schema.NewIndex(fetched).GetGroup("account"))
			response := f.requireRead(parseRequest(`{"features": {"entity_id": "ann", "packed": true}}`))
			_, _, err = reader.DecodeFeatures(f.t.Context(), response.Features[0])
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newFixture(t)
				reader := f.newClient()
				f.publish(newRoundEvents(1)...)
				shared := f.schema
				f.extendSchema(newAccountSchema("debt", "minutes"))
				useDiscardedSchema(f, reader)

				f.rollBack(shared)
				f.extendSchema(newAccountSchema("minutes", "debt"))
				f.publish(newAccountEvent())
				f.requireAccountValues(reader, "")
			})
		})
	}
}

func TestDiscardedDimensionRefusesNoVector(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		f.requireRead(newFullRequest())
		f.rollBack(&genpinv1.Schema{})
		f.extendSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 3, Metric: genpinv1.Metric_METRIC_COSINE}})
		f.publish()
		f.requireRead(parseRequest(`{"documents": {"vector": [1, 0, 0], "k": 1}}`))
		_, err := f.read(parseRequest(`{"documents": {"vector": [1, 0], "k": 1}}`))
		require.ErrorContains(t, err, "expected dimension 3")
	})
}

// The gateway has missed the publication of the lease's generation, and the replicas have a later schema.
func TestLeasedReadGetsItsSchemaWithoutCoordinators(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.stopCoordinators()
		f.extendSchema(newAccountSchema("minutes", "debt"))
		generation := f.propose(newAccountEvent())
		f.extendSchema(newAccountSchema("calls"))
		head := f.propose()
		f.requireAccountValues(f.newClient(), f.encodeLease(generation))

		_, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: 9})
		requireError(t, err, apierror.HistoryMismatch)
		_, err = f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: head + 1, HistoryId: 7})
		requireError(t, err, apierror.StoreUnavailable)

		// A new gateway learns the history from a lease.
		f.restartGateway(f.config)
		_, err = f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: 7})
		requireError(t, err, apierror.CoordinatorUnavailable)
		f.requireAccountValues(f.newClient(), f.encodeLease(generation))
	})
}

func TestSchemaFetchDoesNotDelayOtherResultsOfItsStream(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		cached := parseRequest(`{"features": {"entity_id": "ann", "groups": ["usage"]}}`)
		f.publish(newRoundEvents(1)...)
		cached.LeaseToken = f.requireRead(cached).LeaseToken
		f.extendSchema(newAccountSchema("minutes", "debt"))
		f.publish(newAccountEvent())
		silentName := f.config.GetStore(cluster.StoreDocument).Replicas[0].Name
		f.setPaused(true, silentName)
		isFetching := make(chan struct{})
		signalFetch := sync.OnceFunc(func() { close(isFetching) })
		f.update(func() {
			f.onGetSchema = func(string) (*genpinv1.Schema, error) {
				signalFetch()
				return nil, apierror.New(apierror.StoreUnavailable, "restoring")
			}
		})

		stream, err := f.client.StreamContexts(t.Context())
		require.NoError(t, err)
		const fetchingID, cachedID = 1, 2
		sendRead := func(id uint64, request *genpinv1.GetContextRequest) {
			batch := &genpinv1.ContextRequestBatch{Requests: []*genpinv1.ContextRequest{{Id: id, Request: request, TimeoutMs: 10000}}}
			require.NoError(t, stream.Send(batch))
		}
		sendRead(fetchingID, newAccountRequest())
		<-isFetching
		sendRead(cachedID, cached)
		batch, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, cachedID, batch.Results[0].Id)
		require.Nil(t, batch.Results[0].Error)

		f.setPaused(false, silentName)
		batch, err = stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, fetchingID, batch.Results[0].Id)
		require.Contains(t, batch.Results[0].Error.GetMessage(), "restoring")
	})
}

func TestSchemaFailureHasTheRefusalOfARunningReplica(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.refuseSchemaFetches()
		for _, spec := range f.config.GetStore(cluster.StoreDocument).Replicas {
			f.instances[spec.Name].Stop()
		}
		_, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{})
		require.ErrorContains(t, err, "restoring")
	})
}

// extendingOutbox answers ExtendSchema with the result of a function.
type extendingOutbox struct {
	genpinv1.UnimplementedOutboxServiceServer
	extend func(addition *genpinv1.Schema) *genpinv1.Schema
}

func (o extendingOutbox) ExtendSchema(_ context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	return o.extend(addition), nil
}

func (f *fixture) extendThroughGateway(outbox extendingOutbox, addition *genpinv1.Schema) error {
	nodetest.StartServices(f.t, f.config, "outbox-0", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, outbox) })
	_, err := genpinv1.NewAdminServiceClient(nodetest.Dial(f.t, f.config, "gateway-0")).ExtendSchema(f.t.Context(), addition)
	return err
}

// No replica ever gets the change, as if a rollback had discarded it.
func TestResultOfExtendSchemaIsNotCached(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		require.NoError(t, f.extendThroughGateway(extendingOutbox{extend: func(addition *genpinv1.Schema) *genpinv1.Schema {
			return &genpinv1.Schema{Version: 9, FeatureGroups: addition.FeatureGroups, HeadGeneration: 9}
		}}, newAccountSchema("debt")))
		fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{})
		require.NoError(t, err)
		require.Nil(t, schema.NewIndex(fetched).GetGroup("account"))
		_, err = f.read(newAccountRequest())
		requireError(t, err, apierror.InvalidArgument)
	})
}

func TestDeclarationThatTheOutboxIgnoresIsRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		err := f.extendThroughGateway(extendingOutbox{extend: func(*genpinv1.Schema) *genpinv1.Schema { return &genpinv1.Schema{} }},
			&genpinv1.Schema{Labels: []*genpinv1.LabelSchema{{Name: "model"}}})
		requireError(t, err, apierror.UpgradeIncomplete)
	})
}

func TestUndeclaredNamesAreRefusedFromTheirGenerationOn(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		beforeDeclaration := f.encodeLease(f.publish(newRoundEvents(1)...))
		f.extendSchema(parseJSON[genpinv1.Schema](`{"edge_types": [{"name": "has"}, {"name": "covers"}], "labels": [{"name": "model"}]}`))
		f.publish()
		f.requireRead(newFullRequest())
		for field, request := range map[string]*genpinv1.GetContextRequest{
			"walk.edge_types":        parseRequest(`{"walk": {"start_node_id": "ann", "edge_types": ["has", "cover"]}}`),
			"documents.filters.name": parseRequest(`{"documents": {"vector": [1, 0], "filters": [{"name": "models", "values": ["1"]}]}}`),
		} {
			_, err := f.read(request)
			requireError(t, err, apierror.InvalidArgument, apierror.KeyField, field)
			request.LeaseToken = beforeDeclaration
			f.requireRead(request)
		}
	})
}

func TestConcurrentFetchesOfAGenerationAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requests := make(chan uint64, 100)
		release := make(chan struct{})
		cache := &schemaCache{fetchNewest: func(_ context.Context, generation uint64) (*genpinv1.Schema, error) {
			requests <- generation
			<-release
			return &genpinv1.Schema{ChangeGenerations: []uint64{generation}}, nil
		}}
		canceledContext, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := cache.FetchSchema(canceledContext, 1)
		require.ErrorContains(t, err, "context canceled")
		const generationCount = 2 * maxCachedSchemas
		var callers sync.WaitGroup
		for index := range uint64(3 * generationCount) {
			callers.Go(func() {
				generation := index%generationCount + 1
				fetched, err := cache.FetchSchema(t.Context(), generation)
				if assert.Nil(t, err) {
					assert.Equal(t, generation, fetched.Generation)
				}
			})
		}
		synctest.Wait()
		close(release)
		callers.Wait()
		require.Len(t, requests, generationCount)
		require.Len(t, *cache.indexes.Load(), maxCachedSchemas)
		require.NotNil(t, cache.FindSchema(generationCount))
	})
}
