package host

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

// endlessStorage ends a search only with its context.
type endlessStorage struct{ Storage }

func (endlessStorage) IsQuick(searches []*genpinv1.SearchQuery) bool { return len(searches) == 0 }

func (endlessStorage) Search(ctx context.Context, searches []Search) {
	<-ctx.Done()
	searches[0].Result.Err = ctx.Err()
}

type recordingStream struct {
	genpinv1.StoreService_ReadServer
	ctx       context.Context
	responses chan *genpinv1.StoreReadResponse
}

func (s recordingStream) Context() context.Context { return s.ctx }

func (s recordingStream) SendMsg(message any) error {
	response := &genpinv1.StoreReadResponse{}
	err := response.UnmarshalVT(message.(mem.BufferSlice).Materialize())
	if len(response.Searches) > 0 {
		s.responses <- response
	}
	return err
}

// K1379, K1910
func TestSearchesEndAtTheirTimeoutOrCancellation(t *testing.T) {
	h := newLoadedService(t, 1)
	h.store = genpinv1.Store_STORE_DOCUMENT
	h.storage = endlessStorage{}
	stream := recordingStream{ctx: t.Context(), responses: make(chan *genpinv1.StoreReadResponse, 2)}
	call := &readStream{readService: &readService{Host: h}, stream: stream, workers: wait.NewWorkers()}
	defer call.workers.Stop()
	send := func(request *genpinv1.StoreReadRequest) {
		encoded, err := request.MarshalVT()
		require.NoError(t, err)
		batch := new(readBatch)
		require.NoError(t, batch.decodeRequest(encoded))
		call.dispatchBatch(batch)
	}
	requireFailure := func(id uint64, cause error) {
		response := <-stream.responses
		require.Equal(t, id, response.Id)
		require.Contains(t, response.Searches[0].Error.Message, cause.Error())
	}
	searches := []*genpinv1.SearchQuery{{Generation: 1, Shards: []uint32{0}}}
	send(&genpinv1.StoreReadRequest{Id: 1, Searches: searches, SearchTimeoutMs: 1 << 30})
	send(&genpinv1.StoreReadRequest{Id: 2, Searches: searches, SearchTimeoutMs: 1})
	requireFailure(2, context.DeadlineExceeded)
	send(&genpinv1.StoreReadRequest{Id: 3, CanceledIds: []uint64{2, 1}})
	requireFailure(1, context.Canceled)
	call.running.Wait()
	require.Empty(t, call.searches.cancelsByID)
}
