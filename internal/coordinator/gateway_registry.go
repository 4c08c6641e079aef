package coordinator

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

// confirmStream has the id and the confirmed_id of the latest request of one Confirm call.
type confirmStream struct{ requestID, confirmedID atomic.Uint64 }

// gatewayRegistry is the set of open Confirm calls. The zero value is ready for use.
type gatewayRegistry struct {
	streams sync.Map
	// silentCheckCount is the number of handover checks since the latest request of any gateway.
	silentCheckCount atomic.Int64
}

func (r *gatewayRegistry) addStream() *confirmStream {
	stream := &confirmStream{}
	r.streams.Store(stream, nil)
	return stream
}

// recordRequest must precede the load of the announcement that answers request.
func (r *gatewayRegistry) recordRequest(stream *confirmStream, request *genpinv1.ConfirmRequest) {
	stream.requestID.Store(request.Id)
	stream.confirmedID.Store(request.ConfirmedId)
	r.silentCheckCount.Store(0)
}

// removeStream also ends every wait for stream.
func (r *gatewayRegistry) removeStream(stream *confirmStream) {
	r.streams.Delete(stream)
	stream.confirmedID.Store(math.MaxUint64)
}

// waitForConfirmations returns once every gateway has applied an answer that was built after the call.
func (r *gatewayRegistry) waitForConfirmations(ctx context.Context) error {
	lastIDs := map[*confirmStream]uint64{}
	for key := range r.streams.Range {
		stream := key.(*confirmStream)
		lastIDs[stream] = stream.requestID.Load()
	}
	for stream, lastID := range lastIDs {
		for stream.confirmedID.Load() <= lastID {
			if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
