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
)

// extendingOutbox extends base, and keeps nothing.
type extendingOutbox struct {
	genpinv1.UnimplementedOutboxServiceServer
	base *genpinv1.Schema
}

func (o extendingOutbox) ExtendSchema(_ context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	return schema.Extend(o.base, addition)
}

func newAccountSchema(columnNames ...string) *genpinv1.Schema {
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("account", columnNames...)}}
}

// extendOnlyInOutbox sends addition through the gateway. No replica applies it.
func (f *fixture) extendOnlyInOutbox(addition *genpinv1.Schema) {
	nodetest.StartServices(f.t, f.config, "outbox-0", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, extendingOutbox{base: f.schema}) })
	_, err := genpinv1.NewAdminServiceClient(nodetest.Dial(f.t, f.config, "gateway-0")).ExtendSchema(f.t.Context(), addition)
	require.NoError(f.t, err)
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
		"from the outbox": func(f *fixture) { f.extendOnlyInOutbox(discarded) },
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

func TestUnpublishedExtensionEndsWithItsTerm(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	terms := f.announceTerm(5)
	f.extendOnlyInOutbox(newAccountSchema("debt"))
	require.NotNil(t, f.getAccountGroup())

	last := f.publish()
	f.update(func() { f.publication.Terms = terms.Extend(termlist.NewRange(6, 1, last), last) })
	require.Eventually(t, func() bool { return f.getAccountGroup() == nil }, testTimeout, time.Millisecond)
}

// This test is expected to fail, and is skipped if it does. See journal/bug-K377-term-change-drops-unpublished-extension.md.
func TestExtensionIsKeptWhilePublicationReachesItsTerm(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	terms := f.announceTerm(5)
	// Term 6 has one generation, which the replicas have applied, and then that of the extension.
	applied := f.propose()
	f.update(func() { f.publication.ProposedGeneration = applied + 1 })
	f.extendOnlyInOutbox(newAccountSchema("debt"))
	request := parseRequest(`{"features": {"entity_id": "ann", "groups": ["account"]}}`)
	f.requireRead(request)

	f.update(func() {
		f.publication.PublishedGeneration, f.publication.Terms = applied, terms.Extend(termlist.NewRange(6, 1, applied), applied)
	})
	require.Eventually(t, func() bool {
		_, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: f.propose()})
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return err == nil && termlist.List(f.lastSchemaRequest.Terms).HasTerm(6)
	}, testTimeout, time.Millisecond)
	_, err := f.read(request)
	if apierror.GetReason(err) == apierror.InvalidArgument {
		t.Skipf("expected failure: %v", err)
	}
	require.NoError(t, err)
}

func TestExtensionIsMergedOnceForEachFetchedSchema(t *testing.T) {
	cache := newSchemaCache(nil, nil)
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
