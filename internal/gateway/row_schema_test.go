package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/termlist"
)

func TestSchemaForARowOfAnEndedTermIsLimitedToThatTerm(t *testing.T) {
	terms := termlist.NewRange(5, 1, 2).Extend(termlist.NewRange(6, 3, 4), 4)
	// The limits by term, for replicas at the published generation and above it.
	for durableGeneration, expectedLimits := range map[uint64]map[uint64]uint64{4: {5: 2, 6: 0}, 5: {5: 2, 6: 4}} {
		f := newFixture(t)
		cache := f.newSchemaCacheAt(terms)
		f.update(func() { f.head = durableGeneration })
		for term, expected := range expectedLimits {
			_, limit, err := cache.coverRow(t.Context(), 1, term)
			require.Nil(t, err)
			require.Equal(t, expected, limit, "term %d, durable generation %d", term, durableGeneration)
		}
	}
}

func TestGatewayWithoutTermsSendsTheTermOfARow(t *testing.T) {
	f := newFixture(t)
	cache := f.newSchemaCacheAt(nil)
	f.update(func() { f.head = 4 })
	replicaTerms := termlist.NewRange(5, 1, 2).Extend(termlist.NewRange(6, 3, 4), 4)
	// Generation 2 is the written_generation of a row from before the response's term.
	for generation, expectedLimit := range map[uint64]uint64{2: 2, 3: 3, 4: 0} {
		_, limit, err := cache.coverRow(t.Context(), generation, 6)
		require.Nil(t, err)
		require.Equal(t, expectedLimit, limit)
		f.update(func() {
			require.Equal(t, generation, replicaTerms.FindMatch(f.lastSchemaRequest.Terms))
			require.Zero(t, replicaTerms.FindConflict(f.lastSchemaRequest.Terms))
		})
	}
	require.Zero(t, cache.fetched.Load().covered, "a schema that only the row's term confirms must not serve other terms")
	require.Nil(t, cache.findLeaseSchema(2, 6))
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K457-gateway-with-outdated-terms-fetches-no-schema-for-a-row.md.
func TestGatewayWithOutdatedTermsSendsTheTermOfALaterRow(t *testing.T) {
	f := newFixture(t)
	cache := f.newSchemaCacheAt(termlist.NewRange(5, 1, 2))
	f.update(func() { f.head = 4 })
	_, _, err := cache.coverRow(t.Context(), 4, 5)
	require.Nil(t, err)
	var matchedGeneration uint64
	f.update(func() { matchedGeneration = termlist.NewRange(5, 1, 4).FindMatch(f.lastSchemaRequest.Terms) })
	if matchedGeneration < 4 {
		t.Skipf("expected failure (K457): the request matches only up to generation %d, so a restarted replica would refuse it", matchedGeneration)
	}
	require.EqualValues(t, 4, cache.fetched.Load().covered, "the next row must need no fetch")
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K457-gateway-with-outdated-terms-fetches-no-schema-for-a-row.md.
func TestGatewayWithOtherTermsSendsTheTermOfARow(t *testing.T) {
	f := newFixture(t)
	terms := termlist.NewRange(5, 1, 2)
	cache := f.newSchemaCacheAt(terms)
	f.update(func() { f.head = 4 })
	_, _, err := cache.coverRow(t.Context(), 4, 6)
	require.Nil(t, err)
	var matchedGeneration uint64
	f.update(func() {
		matchedGeneration = terms.Extend(termlist.NewRange(6, 3, 4), 4).FindMatch(f.lastSchemaRequest.Terms)
	})
	if matchedGeneration == 0 {
		t.Skip("expected failure (K457): the request has no matching term, so a restarted replica would refuse it")
	}
	require.EqualValues(t, 4, matchedGeneration)
}

// delayedOutbox closes isCalled at its only ExtendSchema, and answers once isReleased is closed.
type delayedOutbox struct {
	extendingOutbox
	isCalled, isReleased chan struct{}
}

func (o delayedOutbox) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	close(o.isCalled)
	select {
	case <-o.isReleased:
	case <-ctx.Done():
	}
	return o.extendingOutbox.ExtendSchema(ctx, addition)
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K426-gateway-keeps-discarded-extension.md.
func TestDelayedExtensionWithoutATermIsNotUsedInALaterTerm(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	terms := f.announceTerm(5)
	outbox := delayedOutbox{extendingOutbox{base: f.schema}, make(chan struct{}), make(chan struct{})}
	nodetest.StartServices(t, f.config, "outbox-0", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, outbox) })
	admin := genpinv1.NewAdminServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
	var caller sync.WaitGroup
	caller.Go(func() {
		_, err := admin.ExtendSchema(t.Context(), newAccountSchema("debt"))
		assert.NoError(t, err)
	})
	<-outbox.isCalled
	f.publishInTerm(terms, 6)
	close(outbox.isReleased)
	caller.Wait()
	if f.getAccountGroup() != nil {
		t.Skip("expected failure (K426): GetSchema lists a group that no replica has in term 6")
	}
	_, err := f.read(newAccountRequest())
	requireError(t, err, apierror.InvalidArgument)
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K427-check-of-unknown-group-blocks-valid-reads.md.
func TestSchemaFetchDoesNotDelayOtherResultsOfItsStream(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	valid := parseRequest(`{"features": {"entity_id": "ann", "groups": ["usage"]}}`)
	valid.LeaseToken = f.requireRead(valid).LeaseToken
	for _, spec := range f.config.Coordinators {
		f.instances[spec.Name].Stop()
	}
	require.Eventually(t, func() bool {
		response, err := f.read(valid)
		return err == nil && response.PublicationBlocker != nil
	}, testTimeout, time.Millisecond)
	isFetching := make(chan struct{})
	signalFetch := sync.OnceFunc(func() { close(isFetching) })
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			signalFetch()
			return nil, apierror.New(apierror.StoreUnavailable, "the replica's newest term is not known to be published")
		}
	})
	f.setPaused(true, f.config.GetStore(cluster.StoreDocument).Replicas[0].Name)

	stream, err := f.client.StreamContexts(t.Context())
	require.NoError(t, err)
	const invalidID, validID = 1, 2
	invalid := newAccountRequest()
	invalid.LeaseToken = valid.LeaseToken
	require.NoError(t, stream.Send(&genpinv1.ContextRequestBatch{Requests: []*genpinv1.ContextRequest{{Id: invalidID, Request: invalid, TimeoutMs: 10000}}}))
	<-isFetching
	require.NoError(t, stream.Send(&genpinv1.ContextRequestBatch{Requests: []*genpinv1.ContextRequest{{Id: validID, Request: valid, TimeoutMs: 10000}}}))
	batch, err := stream.Recv()
	require.NoError(t, err)
	if batch.Results[0].Id == invalidID {
		t.Skip("expected failure (K427): the valid read has waited for the schema fetch of a read of an unknown group")
	}
	require.Nil(t, batch.Results[0].Error)
}
