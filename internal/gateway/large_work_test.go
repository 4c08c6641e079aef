package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/security"
)

// K1851
func TestLargeRequestIsNotDecodedWithoutRoomOrTime(t *testing.T) {
	const now = time.Minute
	s := &readService{
		clock:     clock{getTime: func() time.Duration { return now }},
		largeWork: &largeWorkLock{processor: new(secondProcessor)}, factory: read.NewFactory(&cluster.Config{}, nil),
	}
	filter := &genpinv1.LabelFilter{Name: "a", Values: strings.Fields(strings.Repeat("value ", 50_000))}
	request, err := (&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: []*genpinv1.LabelFilter{filter}}}).MarshalVT()
	require.NoError(t, err)
	admitted, err := (*security.Authorizer)(nil).Authorize(security.ScopeRead, nil, "")
	require.NoError(t, err)
	grant := security.GetGrant(admitted.BindCall(t.Context(), func() {}))
	greedy, other := new(caller), new(caller)
	require.Nil(t, s.decodeRequest(greedy, request, grant, now-time.Second, 0).Err)
	require.Same(t, errTooManyLargeRequests, s.decodeRequest(greedy, request, grant, now-limits.DefaultReadTimeout*3/4, 0).Err)

	require.True(t, s.largeWork.tryAdmitRequest(&greedy.undecodedShare, limits.MaxQueuedReadBytes))
	require.Same(t, errTooManyLargeRequests, s.decodeRequest(greedy, request, grant, now, 0).Err)
	require.Nil(t, s.decodeRequest(other, request, grant, now, 0).Err)
	s.largeWork.releaseRequest(&greedy.undecodedShare, limits.MaxQueuedReadBytes)
	require.Nil(t, s.decodeRequest(greedy, request, grant, now, 0).Err)
}
