package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/token"
)

// extendingOutbox extends base, and keeps nothing.
type extendingOutbox struct {
	genpinv1.UnimplementedOutboxServiceServer
	base *genpinv1.Schema
	// generation and term are 0 for an outbox of an earlier release.
	generation, term uint64
}

func (o extendingOutbox) ExtendSchema(_ context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	extended, err := schema.Extend(o.base, addition)
	if err == nil {
		extended.HeadGeneration, extended.HeadTerm = o.generation, o.term
	}
	return extended, err
}

func newAccountSchema(columnNames ...string) *genpinv1.Schema {
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("account", columnNames...)}}
}

// extendOnlyInOutbox sends addition through the gateway. No replica applies it.
func (f *fixture) extendOnlyInOutbox(addition *genpinv1.Schema, generation, term uint64) {
	outbox := extendingOutbox{base: f.schema, generation: generation, term: term}
	nodetest.StartServices(f.t, f.config, "outbox-0", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, outbox) })
	extended, err := genpinv1.NewAdminServiceClient(nodetest.Dial(f.t, f.config, "gateway-0")).ExtendSchema(f.t.Context(), addition)
	require.NoError(f.t, err)
	require.Zero(f.t, extended.HeadGeneration+extended.HeadTerm)
}

// getAccountGroup returns the group "account" of the gateway's schema, or nil.
func (f *fixture) getAccountGroup() *schema.Group {
	fetched, err := f.client.GetSchema(f.t.Context(), &genpinv1.GetSchemaRequest{})
	require.NoError(f.t, err)
	return schema.NewIndex(fetched).GetGroup("account")
}

// announceTerm gives term to all published generations, and waits until the gateway's schema cache knows it. It adds unpublished generations.
func (f *fixture) announceTerm(term uint64) (terms termlist.List) {
	f.update(func() {
		terms = termlist.NewRange(term, 1, f.publication.PublishedGeneration)
		f.publication.Terms = terms
	})
	require.Eventually(f.t, func() bool {
		_, err := f.client.GetSchema(f.t.Context(), &genpinv1.GetSchemaRequest{Generation: f.propose()})
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return err == nil && len(f.lastSchemaRequest.Terms) > 0
	}, testTimeout, time.Millisecond)
	return terms
}

func (f *fixture) publishAccount() {
	f.publish(parseEvent(`{"put_features": {"entity_id": "ann", "group": "account", "values": {"minutes": 42, "debt": 7}}}`))
}

func (f *fixture) requireAccountValues() {
	values := f.requireRead(parseRequest(`{"features": {"entity_id": "ann", "groups": ["account"]}}`)).Features[0].Values
	require.Equal(f.t, map[string]any{"minutes": 42.0, "debt": 7.0}, values.AsMap())
}

func TestUnpublishedSchemaIsNotUsedForLaterGenerations(t *testing.T) {
	discarded := newAccountSchema("debt", "minutes")
	for name, extendSchema := range map[string]func(*fixture){
		"from the outbox": func(f *fixture) { f.extendOnlyInOutbox(discarded, 100, 5) },
		"from a replica": func(f *fixture) {
			f.extendSchema(discarded)
			f.propose()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.publish(newRoundEvents(1)...)
			shared := f.schema
			extendSchema(f)
			require.Equal(t, "debt", f.getAccountGroup().Columns[0].Name)

			f.update(func() { f.schema = shared })
			f.extendSchema(newAccountSchema("minutes", "debt"))
			f.publishAccount()
			f.requireAccountValues()
			require.Equal(t, "minutes", f.getAccountGroup().Columns[0].Name)
		})
	}
}

func TestUnpublishedSchemaIsNotSuppliedForAnOldRowInALaterTerm(t *testing.T) {
	for name, hasCoordinators := range map[string]bool{"gateway knows both terms": true, "gateway knows no term": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			written := f.publish(newRoundEvents(1)...)
			shared := f.schema
			f.extendSchema(newAccountSchema("debt", "minutes"))
			f.propose()
			if !hasCoordinators {
				for _, spec := range f.config.Coordinators {
					f.instances[spec.Name].Stop()
				}
				f.restartGateway(f.config)
			}
			request := newAccountRequest()
			request.LeaseToken = f.tokens.Encode(token.Lease, token.Content{HistoryID: f.storeHistoryID, Generation: written, Payload: token.AppendLeaseTerm(nil, 5)})
			f.requireRead(request)

			f.update(func() { f.schema = shared })
			f.extendSchema(newAccountSchema("minutes", "debt"))
			f.update(func() {
				f.publication.PublishedGeneration = f.head
				f.publication.Terms = termlist.NewRange(5, 1, written).Extend(termlist.NewRange(6, 1, f.head), f.head)
			})
			if hasCoordinators {
				watch, err := f.client.WatchGenerations(t.Context(), &genpinv1.WatchGenerationsRequest{})
				require.NoError(t, err)
				for announced := written; announced <= written; {
					response, err := watch.Recv()
					require.NoError(t, err)
					announced = response.Generation
				}
			}
			fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: written, Term: 6})
			require.NoError(t, err)
			require.Equal(t, "minutes", schema.NewIndex(fetched).GetGroup("account").Columns[0].Name)
		})
	}
}

func TestSchemaIsNotFetchedAgainOnceItIsPublished(t *testing.T) {
	f := newFixture(t)
	f.extendSchema(newAccountSchema("minutes", "debt"))
	f.publishAccount()
	f.propose()
	f.requireAccountValues()
	// The replicas stay ahead of publication.
	f.publishAccount()
	f.propose()
	f.requireAccountValues()

	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) { return nil, context.Canceled }
	})
	f.publishAccount()
	f.requireAccountValues()
}

// publishInTerm publishes a new generation in term, which follows terms, and waits until the gateway's schema cache knows that.
func (f *fixture) publishInTerm(terms termlist.List, term uint64) termlist.List {
	generation := f.propose()
	terms = terms.Extend(termlist.NewRange(term, 1, generation), generation)
	f.update(func() { f.publication.PublishedGeneration, f.publication.Terms = generation, terms })
	require.Eventually(f.t, func() bool {
		_, err := f.client.GetSchema(f.t.Context(), &genpinv1.GetSchemaRequest{Generation: f.propose()})
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return err == nil && termlist.List(f.lastSchemaRequest.Terms).HasTerm(term)
	}, testTimeout, time.Millisecond)
	return terms
}

// distantGeneration is above every generation that a test proposes.
const distantGeneration = 1 << 30

func newAccountRequest() *genpinv1.GetContextRequest {
	return parseRequest(`{"features": {"entity_id": "ann", "groups": ["account"]}}`)
}

func TestUnpublishedExtensionEndsWithItsTerm(t *testing.T) {
	for name, outbox := range map[string]extendingOutbox{
		"earlier release":           {},
		"later term is published":   {generation: distantGeneration, term: 5},
		"generation has other term": {generation: 3, term: 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.publish(newRoundEvents(1)...)
			terms := f.announceTerm(5)
			f.extendOnlyInOutbox(newAccountSchema("debt"), outbox.generation, outbox.term)
			require.NotNil(t, f.getAccountGroup())

			f.publishInTerm(terms, 6)
			require.Eventually(t, func() bool { return f.getAccountGroup() == nil }, testTimeout, time.Millisecond)
			_, err := f.read(newAccountRequest())
			requireError(t, err, apierror.InvalidArgument)
		})
	}
}

func TestExtensionIsKeptWhilePublicationReachesItsTerm(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	terms := f.announceTerm(5)
	f.extendOnlyInOutbox(newAccountSchema("debt"), distantGeneration, 6)
	f.requireRead(newAccountRequest())

	f.publishInTerm(terms, 6)
	f.requireRead(newAccountRequest())
	require.NotNil(t, f.getAccountGroup())
}

func TestExtensionOnlyAcceptsReadsWhilePublicationPassesAnEarlierTerm(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	terms := f.announceTerm(5)
	f.extendOnlyInOutbox(newAccountSchema("debt"), distantGeneration, 7)

	// Term 6 may also be of a history that lacks the extension.
	f.publishInTerm(terms, 6)
	require.Eventually(t, func() bool { return f.getAccountGroup() == nil }, testTimeout, time.Millisecond)
	f.requireRead(newAccountRequest())
}

func TestExtensionIsMergedOnceForEachFetchedSchema(t *testing.T) {
	cache := newSchemaCache(nil, nil, clock{})
	cover := func() *genpinv1.Schema {
		index, _ := cache.Cover(t.Context(), 1, 0)
		return index.Schema
	}
	newSchema := func(version uint64, columnNames ...string) *genpinv1.Schema {
		return &genpinv1.Schema{Version: version, FeatureGroups: newAccountSchema(columnNames...).FeatureGroups}
	}
	requireCovered := func(expected *genpinv1.Schema) {
		t.Helper()
		require.Same(t, expected, cover())
		require.Zero(t, testing.AllocsPerRun(1000, func() { cover() }))
	}
	cache.fetched.Store(&fetchedSchema{index: schema.NewIndex(newSchema(1, "debt")), covered: 1})
	for _, extended := range []*genpinv1.Schema{newSchema(2, "debt", "minutes"), newSchema(3, "debt", "minutes", "calls")} {
		cache.recordExtension(extended)
		requireCovered(extended)
	}
	conflicting := newSchema(1, "minutes")
	cache.fetched.Store(&fetchedSchema{index: schema.NewIndex(conflicting), covered: 1})
	requireCovered(conflicting)
}
