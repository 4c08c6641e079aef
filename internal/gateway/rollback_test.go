package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
)

func TestTokensOfADiscardedGenerationAreRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		parent := f.publish(newRoundEvents(1)...)
		f.publish(newRoundEvents(2)...)
		request := &genpinv1.GetContextRequest{Walk: newFullRequest().Walk}
		request.Walk.PageSize = 1
		discarded := f.requireRead(request)
		require.NotEmpty(t, discarded.Walk.NextPageToken)

		// The fixture's generations are consecutive, so the epoch skips only one.
		f.update(func() {
			f.publication.Lineage = []*genpinv1.Epoch{{ParentGeneration: parent, FirstGeneration: discarded.Generation + 1}}
		})
		f.publish(newRoundEvents(3)...)
		current := f.requireRead(request)
		parentToken := f.tokens.Encode(token.Session, token.Content{HistoryID: f.storeHistoryID, Generation: parent})
		request.SessionToken = parentToken + token.SessionSeparator + current.SessionToken
		f.requireRead(request)

		nextPage := proto.CloneOf(request.Walk)
		nextPage.PageToken = discarded.Walk.NextPageToken
		for _, refused := range []*genpinv1.GetContextRequest{
			{Walk: nextPage},
			{Walk: request.Walk, LeaseToken: discarded.LeaseToken},
			{Walk: request.Walk, SessionToken: discarded.SessionToken},
			{Walk: request.Walk, SessionToken: discarded.SessionToken + token.SessionSeparator + current.SessionToken},
			{Walk: request.Walk, SessionToken: current.SessionToken + token.SessionSeparator + discarded.SessionToken},
		} {
			_, err := f.read(refused)
			requireError(t, err, apierror.HistoryMismatch)
		}

		request.SessionToken = strings.Repeat(parentToken+token.SessionSeparator, limits.MaxSessionTokenParts) + parentToken
		_, err := f.read(request)
		requireError(t, err, apierror.LimitExceeded)
	})
}
