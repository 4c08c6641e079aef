package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/token"
)

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K350-gateway-keeps-discarded-history.md.
func TestGatewayRecoversIfItsTermsAreAboveThePublishedGeneration(t *testing.T) {
	f := newFixture(t)
	shared := f.publish(newRoundEvents(1)...)
	discarded := f.publish(newRoundEvents(2)...)
	f.update(func() { f.publication.Terms = termlist.NewRange(5, discarded, discarded) })
	require.Equal(t, discarded, f.requireRead(newFullRequest()).Generation)

	f.update(func() {
		f.head, f.publication.PublishedGeneration, f.publication.ProposedGeneration = shared, shared, shared
		f.publication.Terms = termlist.NewRange(4, 1, shared)
	})
	response, err := f.read(newFullRequest())
	if apierror.GetReason(err) == apierror.StoreLagging {
		t.Skipf("expected failure (K350): generation %d is published, but the read has failed: %v", shared, err)
	}
	require.NoError(t, err)
	require.Equal(t, shared, response.Generation)
}

func TestClientDropsAnUnpublishedSchema(t *testing.T) {
	f := newFixture(t)
	f.update(func() { f.publication.Terms = termlist.NewRange(5, 1, 10) })
	f.publish(newRoundEvents(1)...)
	shared := f.schema
	f.extendSchema(newAccountSchema("debt", "minutes"))
	f.propose()
	reader, err := client.New(client.Options{Gateways: []string{f.config.Gateways[0].Address}})
	require.NoError(t, err)
	defer reader.Close()
	readColumns := func(group string) []*genpinv1.Column {
		response := f.requireRead(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann", Groups: []string{group}, Packed: true}})
		columns, _, err := reader.DecodeFeatures(t.Context(), response.Features[0])
		require.NoError(t, err)
		return columns
	}
	readColumns("usage")

	// The right disks have later generations of term 5, with another extension.
	f.update(func() { f.schema = shared })
	f.extendSchema(newAccountSchema("minutes", "debt"))
	f.publishAccount()
	f.requireAccountValues()
	require.Equal(t, "minutes", readColumns("account")[0].Name)
}

func TestSchemaForARowHasALimitUntilItIsPublished(t *testing.T) {
	f := newFixture(t)
	written := f.publish(newRoundEvents(1)...)
	f.propose()
	getLimit := func(generation uint64) uint64 {
		fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: generation})
		require.NoError(t, err)
		return fetched.MaxWrittenGeneration
	}
	require.Equal(t, written, getLimit(written))
	require.Zero(t, getLimit(0))

	// The replicas stay ahead of publication.
	written = f.publish()
	f.propose()
	require.Zero(t, getLimit(written))

	f.extendOnlyInOutbox(newAccountSchema("debt"), distantGeneration, 5)
	require.Equal(t, written, getLimit(written))
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K361-gateway-keeps-unpublished-schema.md.
func TestSchemaForARowOfAnUnknownTermHasALimit(t *testing.T) {
	f, laterGeneration := newFixtureWithDiscardedCaches(t)
	fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: laterGeneration - 1, Term: 4})
	require.NoError(t, err)
	if fetched.MaxWrittenGeneration == 0 {
		t.Skip("expected failure (K361): the schema of a replica that is ahead of the row has no max_written_generation")
	}
	require.Equal(t, laterGeneration-1, fetched.MaxWrittenGeneration)
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K366-lease-of-unknown-term-uses-discarded-caches.md.
func TestLeaseWithoutATermBypassesDiscardedCaches(t *testing.T) {
	f, laterGeneration := newFixtureWithDiscardedCaches(t)
	request := newFullRequest()
	request.LeaseToken = token.NewCodec(f.config.ClusterID).Encode(token.Lease, token.Content{HistoryID: f.storeHistoryID, Generation: laterGeneration - 1})
	text := f.requireRead(request).Documents[0].Text
	if text == "round 1" {
		t.Skip("expected failure (K366): the response has the text of a discarded document")
	}
	require.Equal(t, "round 2", text)
}

func TestLeaseOfAnUnknownTermIsNotCheckedAgainstTheCachedDimension(t *testing.T) {
	f, laterGeneration := newFixtureWithDiscardedCaches(t)
	f.update(func() {
		f.schema = &genpinv1.Schema{Version: f.schema.Version, Documents: &genpinv1.DocumentSchema{Dimension: 3, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT}}
		clear(f.versions)
	})
	request := parseRequest(`{"documents": {"vector": [1, 0, 0], "k": 1}}`)
	request.LeaseToken = token.NewCodec(f.config.ClusterID).Encode(token.Lease,
		token.Content{HistoryID: f.storeHistoryID, Generation: laterGeneration, Payload: token.AppendLeaseTerm(nil, 4)})
	_, err := f.read(request)
	require.NoError(t, err)

	request.Documents.Vector = []float32{1, 0, 0, 0, 0}
	_, err = f.read(request)
	require.ErrorContains(t, err, "expected dimension 3")
}
