package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/token"
)

// newFixtureWithDiscardedCaches returns a gateway that has cached a history of term 5 and reaches no coordinator.
// The replicas have another schema and other documents under the same generations, and then the returned one.
func newFixtureWithDiscardedCaches(t *testing.T) (f *fixture, laterGeneration uint64) {
	f = newFixture(t)
	shared := f.schema
	f.extendSchema(newAccountSchema("debt", "minutes"))
	generation := f.publish(newRoundEvents(1)...)
	f.announceTerm(5)
	require.Equal(t, "round 1", f.requireRead(newFullRequest()).Documents[0].Text)
	for _, spec := range f.config.Coordinators {
		f.instances[spec.Name].Stop()
	}

	f.update(func() {
		f.schema, f.head = shared, generation-1
		clear(f.versions)
	})
	f.extendSchema(newAccountSchema("minutes", "debt"))
	f.propose(newRoundEvents(2)...)
	return f, f.propose(parseEvent(`{"put_features": {"entity_id": "ann", "group": "account", "values": {"minutes": 42, "debt": 7}}}`))
}

func TestSchemaForARowOfAnUnknownTermIsNotFromTheCache(t *testing.T) {
	f, laterGeneration := newFixtureWithDiscardedCaches(t)
	for _, test := range []struct {
		term         uint64
		expectedName string
	}{{4, "minutes"}, {5, "debt"}} {
		fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: laterGeneration - 1, Term: test.term})
		require.NoError(t, err)
		require.Equal(t, test.expectedName, schema.NewIndex(fetched).GetGroup("account").Columns[0].Name)
	}
}

func TestSchemaForRowsOfAnUnknownTermIsFetchedOnce(t *testing.T) {
	f := newFixture(t)
	cache := f.newSchemaCacheAt(termlist.NewRange(5, 1, 2))
	coverRow := func(generation, responseTerm uint64) func(context.Context) *schema.Index {
		return func(ctx context.Context) *schema.Index {
			index, _, _ := cache.coverRow(ctx, generation, responseTerm)
			return index
		}
	}
	coverLease := func(ctx context.Context) *schema.Index {
		index, _ := cache.CoverUnknownTerm(ctx, 1, 4)
		return index
	}
	// Each call differs from the first in one of generation, response term and lease term. Each fetch creates an index.
	calls := []func(context.Context) *schema.Index{coverRow(1, 4), coverRow(2, 4), coverRow(1, 3), coverLease}

	// The replicas answer nothing until all callers wait.
	f.mutex.Lock()
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, canceledErr := cache.coverRow(canceledContext, 1, 4)
	indexes := make([]*schema.Index, 8*len(calls))
	var callers sync.WaitGroup
	for i := range indexes {
		ctx := &observedContext{Context: t.Context(), isAwaited: make(chan struct{})}
		callers.Go(func() { indexes[i] = calls[i%len(calls)](ctx) })
		<-ctx.isAwaited
	}
	f.mutex.Unlock()
	callers.Wait()

	require.ErrorContains(t, canceledErr, "context canceled")
	for i, index := range indexes {
		require.NotNil(t, index)
		for j, other := range indexes[:len(calls)] {
			require.Equal(t, i%len(calls) == j, index == other, "whether caller %d has the index of call %d", i, j)
		}
	}
	later := calls[0](t.Context())
	require.NotNil(t, later)
	require.False(t, slices.Contains(indexes, later), "whether a later call has reused an index")
}

// observedContext closes isAwaited at the first call of Done.
type observedContext struct {
	context.Context
	once      sync.Once
	isAwaited chan struct{}
}

func (c *observedContext) Done() <-chan struct{} {
	c.once.Do(func() { close(c.isAwaited) })
	return c.Context.Done()
}

func TestLeaseOfAnUnknownTermBypassesTheCaches(t *testing.T) {
	f, laterGeneration := newFixtureWithDiscardedCaches(t)
	request := newFullRequest()
	request.Features.Groups = []string{"account"}
	request.LeaseToken = token.NewCodec(f.config.ClusterID).Encode(token.Lease,
		token.Content{HistoryID: f.storeHistoryID, Generation: laterGeneration, Payload: token.AppendLeaseTerm(nil, 4)})
	response := f.requireRead(request)
	require.Equal(t, map[string]any{"minutes": 42.0, "debt": 7.0}, response.Features[0].Values.AsMap())
	require.Len(t, response.Documents, 3)
	for _, document := range response.Documents {
		require.Equal(t, "round 2", document.Text)
		require.Empty(t, document.ProtoReflect().GetUnknown(), "the stored vector is omitted")
	}
}

func TestSchemaOfAnUnknownTermIsFetchedOnceForEachLaterLease(t *testing.T) {
	f, first := newFixtureWithDiscardedCaches(t)
	second, third := f.propose(), f.propose()
	request := parseRequest(`{"features": {"entity_id": "ann", "groups": ["account"]}}`)
	readWithLease := func(generation, term uint64) error {
		request.LeaseToken = token.NewCodec(f.config.ClusterID).Encode(token.Lease,
			token.Content{HistoryID: f.storeHistoryID, Generation: generation, Payload: token.AppendLeaseTerm(nil, term)})
		response, err := f.read(request)
		if err == nil {
			require.Equal(t, map[string]any{"minutes": 42.0, "debt": 7.0}, response.Features[0].Values.AsMap())
		}
		return err
	}
	require.NoError(t, readWithLease(second, 4))
	require.NoError(t, readWithLease(second, 6))

	// From here on, each fetch fails its read.
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			return nil, apierror.New(apierror.StoreUnavailable, "restoring")
		}
	})
	require.NoError(t, readWithLease(second, 4))
	require.NoError(t, readWithLease(first, 4))
	require.NoError(t, readWithLease(second, 6))
	require.ErrorContains(t, readWithLease(third, 4), "restoring")
	require.ErrorContains(t, readWithLease(second, 7), "restoring")
}

func TestSchemaFailureHasTheRefusalOfARunningReplica(t *testing.T) {
	f := newFixture(t)
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			return nil, apierror.New(apierror.StoreUnavailable, "restoring")
		}
	})
	// These replicas are asked last.
	for _, spec := range f.config.GetStore(cluster.StoreDocument).Replicas {
		f.instances[spec.Name].Stop()
	}
	_, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{})
	require.ErrorContains(t, err, "restoring")
}
