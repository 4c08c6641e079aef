package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/termlist"
)

func TestPageTokenOfADiscardedGenerationIsRefused(t *testing.T) {
	f := newFixture(t)
	f.update(func() { f.publication.Terms = termlist.NewRange(5, 1, 2) })
	f.publish(newRoundEvents(1)...)
	request := &genpinv1.GetContextRequest{Walk: newFullRequest().Walk}
	request.Walk.PageSize = 1
	first := f.requireRead(request)
	require.NotEmpty(t, first.Walk.NextPageToken)

	f.instances["gateway-0"].Stop()
	f.update(func() { f.publication.Terms = termlist.NewRange(4, 1, 2) })
	f.restartGateway(f.config)
	publishedLeaseToken := f.requireRead(request).LeaseToken
	request.Walk.PageToken, request.LeaseToken = first.Walk.NextPageToken, first.LeaseToken
	_, err := f.read(request)
	requireError(t, err, apierror.HistoryMismatch)

	for _, request.LeaseToken = range []string{"", publishedLeaseToken} {
		_, err = f.read(request)
		requireError(t, err, apierror.HistoryMismatch)
	}
}
