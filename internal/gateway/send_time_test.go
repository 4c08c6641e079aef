package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
)

func TestTimeoutCountsFromTheSendTime(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const nowMicroseconds = 1_000_000_000
		f := newFixture(t)
		valid := parseRequest(`{"features": {"entityId": "a"}}`)
		unpublished := parseRequest(`{"features": {"entityId": "a"}}`)
		unpublished.SessionToken = string(f.tokens.Append(nil, token.Session, token.Content{HistoryID: 7, Generation: 1000}))
		newRequest := func(id uint64, request *genpinv1.GetContextRequest, delay time.Duration) *genpinv1.ContextRequest {
			sendTime := nowMicroseconds - uint64(delay.Microseconds())
			return &genpinv1.ContextRequest{Id: id, Request: request, TimeoutMs: 60_000, SendTimeUs: sendTime}
		}
		requests := []*genpinv1.ContextRequest{
			newRequest(0, valid, 0),
			newRequest(1, valid, 40*time.Second),
			// If this one were decoded, its error would be INVALID_ARGUMENT.
			newRequest(2, &genpinv1.GetContextRequest{SessionToken: "malformed"}, time.Minute),
			// Without its send time, this one would wait for a minute, and then blame its token.
			newRequest(3, unpublished, time.Minute-50*time.Millisecond),
		}
		stream, err := f.client.StreamContexts(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&genpinv1.ContextRequestBatch{Requests: requests}))
		reasons := map[uint64]apierror.Reason{}
		for len(reasons) < len(requests) {
			batch, err := stream.Recv()
			require.NoError(t, err)
			for _, result := range batch.Results {
				reasons[result.Id] = apierror.Reason(result.Error.GetReason())
			}
		}
		require.Equal(t, map[uint64]apierror.Reason{0: "", 1: "", 2: apierror.Overloaded, 3: apierror.Overloaded}, reasons)
	})
}
