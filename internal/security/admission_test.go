package security

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

func TestCallWithoutAdmissionMayDoNothing(t *testing.T) {
	require.NotNil(t, GetGrant(t.Context()).AdmitRead(false, nil))
	require.Error(t, GetGrant(t.Context()).AdmitWrite(t.Context(), Write{}))
}

func TestOnlyALostRightEndsACall(t *testing.T) {
	original := Token{Name: "team", Secret: "secret", Scopes: []Scope{ScopeRead, ScopeAdmin}, Streams: []string{"a"}, FeatureGroups: []string{"a", "b"}}
	for name, test := range map[string]struct {
		change   func(*Token)
		isEnding bool
	}{
		"unchanged":     {func(*Token) {}, false},
		"lower rate":    {func(token *Token) { token.ReadsPerSecond = 1 }, false},
		"added stream":  {func(token *Token) { token.Streams = []string{"b", "a"} }, false},
		"lifted limit":  {func(token *Token) { token.FeatureGroups = nil }, false},
		"removed scope": {func(token *Token) { token.Scopes = []Scope{ScopeRead} }, true},
		"removed group": {func(token *Token) { token.FeatureGroups = []string{"a"} }, true},
		"other stream":  {func(token *Token) { token.Streams = []string{"b"} }, true},
		"other secret":  {func(token *Token) { token.Secret = "other" }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			authorizer := NewAuthorizer([]Token{original}, prometheus.NewRegistry())
			admission, err := authorizer.Authorize(ScopeAdmin, nil, "Bearer secret")
			require.NoError(t, err)
			disconnected, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			ctx := admission.BindCall(t.Context(), disconnect)
			changed := original
			test.change(&changed)
			authorizer.setTokens([]Token{changed})
			synctest.Wait()
			require.Equal(t, test.isEnding, ctx.Err() != nil, name)
			require.Equal(t, test.isEnding, disconnected.Err() != nil, name)
		})
	}
}

// K1420
func TestRaisedRateAppliesToAWaitingAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token := Token{Name: "team", Secret: "secret", Scopes: []Scope{ScopeAppend}, EventsPerSecond: 1}
		authorizer := NewAuthorizer([]Token{token}, prometheus.NewRegistry())
		admission, err := authorizer.Authorize(ScopeAppend, nil, "Bearer secret")
		require.NoError(t, err)
		require.NoError(t, admission.grant.AdmitWrite(t.Context(), Write{EventCount: 3600}))
		startTime := time.Now()
		time.AfterFunc(time.Minute, func() {
			token.EventsPerSecond = 1_000_000
			authorizer.setTokens([]Token{token})
		})
		require.NoError(t, admission.grant.AdmitWrite(t.Context(), Write{EventCount: 1, ComputeCharge: func() int { return 1 }}))
		require.WithinRange(t, time.Now(), startTime.Add(time.Minute), startTime.Add(time.Minute+2*TokenPollInterval))
	})
}

// K1384
func TestWritesThatWaitForARateAreBoundedForEachToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitingCount = 4
		authorizer := NewAuthorizer([]Token{
			{Name: "first", Secret: "first", Scopes: []Scope{ScopeAppend}, EventsPerSecond: 1},
			{Name: "second", Secret: "second", Scopes: []Scope{ScopeAppend}, EventsPerSecond: 1},
		}, prometheus.NewRegistry())
		write := Write{EventCount: 1, ComputeCharge: func() int { return limits.MaxWaitingBytesPerToken / waitingCount }}
		// The second round shows that the first has released its charges.
		for range 2 {
			var waiting errgroup.Group
			for _, secret := range []string{"first", "second"} {
				admission, err := authorizer.Authorize(ScopeAppend, nil, "Bearer "+secret)
				require.NoError(t, err)
				require.NoError(t, admission.grant.AdmitWrite(t.Context(), Write{EventCount: 60}))
				for range waitingCount {
					waiting.Go(func() error { return admission.grant.AdmitWrite(t.Context(), write) })
				}
				synctest.Wait()
				require.Equal(t, apierror.Overloaded, apierror.GetReason(admission.grant.AdmitWrite(t.Context(), write)))
			}
			require.NoError(t, waiting.Wait())
			time.Sleep(time.Minute)
		}
	})
}
