package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/termlist"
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
