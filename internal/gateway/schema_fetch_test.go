package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/termlist"
)

// newSchemaCacheAt returns a cache that uses the fixture's replicas, and that has seen the publication of terms.
func (f *fixture) newSchemaCacheAt(terms termlist.List) (cache *schemaCache) {
	f.update(func() { f.storeHistoryID, f.head = 0, terms.GetLastGeneration() })
	var tickCount atomic.Int64
	ticking := clock{getTime: func() time.Duration { return time.Duration(tickCount.Add(1)) }}
	nodetest.StartServices(f.t, f.config, "outbox-0", func(n *node.Node) { cache = newSchemaCache(n, new(selection.History), ticking) })
	cache.applyUpdate(newPublicationUpdate(terms))
	return cache
}

func newPublicationUpdate(terms termlist.List) *genpinv1.PublicationUpdate {
	return &genpinv1.PublicationUpdate{Publication: &genpinv1.Publication{PublishedGeneration: terms.GetLastGeneration(), Terms: terms}}
}

func refuseSchema(*schema.Index) bool { return false }

func TestExtensionIsNotUsedAfterALaterTermIsPublished(t *testing.T) {
	for name, test := range map[string]struct {
		publishedTerm                    uint64
		isPublishedFirst, isExpectedKept bool
	}{
		"first publication has a later term": {publishedTerm: 6},
		"first publication has its term":     {publishedTerm: 5, isExpectedKept: true},
		"recorded after a later term":        {publishedTerm: 6, isPublishedFirst: true},
		"recorded after an earlier term":     {publishedTerm: 4, isPublishedFirst: true, isExpectedKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			cache, update := newSchemaCache(nil, nil, clock{}), newPublicationUpdate(termlist.NewRange(test.publishedTerm, 1, 2))
			if test.isPublishedFirst {
				cache.applyUpdate(update)
			}
			cache.recordExtension(&genpinv1.Schema{Version: 1, FeatureGroups: newAccountSchema("debt").FeatureGroups, HeadGeneration: 3, HeadTerm: 5})
			cache.applyUpdate(update)
			require.Equal(t, test.isExpectedKept, cache.applyExtension(cache.GetCached()).GetGroup("account") != nil)
		})
	}
}

func TestNewestSchemaIsRequestedWithThePublishedTermsOnlyForAKnownTerm(t *testing.T) {
	published := termlist.NewRange(5, 1, 1).Extend(termlist.NewRange(6, 2, 2), 2)
	for term, expected := range map[uint64]termlist.List{5: {published[0], published[1], published[0]}, 4: termlist.NewRange(4, 1, 1)} {
		f := newFixture(t)
		_, err := f.newSchemaCacheAt(published).CheckNewest(t.Context(), 1, term, 0, refuseSchema)
		require.Nil(t, err)
		f.requireSchemaRequest(1, expected)
	}
}

func TestFailedFetchOfTheNewestSchemaIsSharedWithEarlierReads(t *testing.T) {
	f := newFixture(t)
	cache := f.newSchemaCacheAt(termlist.NewRange(5, 1, 1))
	checkNewest := func(ctx context.Context, arrivedAt time.Duration) *apierror.Error {
		_, err := cache.CheckNewest(ctx, 1, 5, arrivedAt, refuseSchema)
		return err
	}
	arrivedAt := cache.clock.getTime()
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, checkNewest(canceledContext, arrivedAt), "context canceled")
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			return nil, apierror.New(apierror.StoreUnavailable, "restoring")
		}
	})
	require.ErrorContains(t, checkNewest(t.Context(), arrivedAt), "restoring")

	f.update(func() { f.onGetSchema = nil })
	require.NotNil(t, checkNewest(t.Context(), arrivedAt))
	require.Nil(t, checkNewest(t.Context(), cache.clock.getTime()))
}

func TestSchemaIsRequestedForTheGenerationThatItIsRecordedToCover(t *testing.T) {
	terms := termlist.NewRange(5, 1, 4)
	for durableGeneration, expected := range map[uint64]uint64{3: 3, 5: 4} {
		f := newFixture(t)
		cache := f.newSchemaCacheAt(terms)
		f.update(func() { f.head = durableGeneration })
		_, err := cache.Cover(t.Context(), 1, 0)
		require.Nil(t, err)
		require.Equal(t, expected, cache.fetched.Load().covered)
		f.requireSchemaRequest(expected, terms)
	}
}
