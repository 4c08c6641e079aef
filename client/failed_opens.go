package client

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// maxFailedOpens bounds the memory of a client that never repeats its calls.
const maxFailedOpens = 4096

// openStream makes attempts that fence no producer which opens the stream after they were sent.
func (c *Client) openStream(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	for maxEpoch := uint64(0); ; {
		attempt := proto.CloneOf(request)
		// Such a request has a condition already.
		if request.ExpectedEpoch == 0 && request.PreviousRequestId == 0 {
			attempt.MaxEpoch = new(maxEpoch)
		}
		state, err := callOutbox(ctx, c, genpinv1.AppendServiceClient.OpenStream, attempt)
		if apierror.GetReason(err) != apierror.StaleRequest {
			return state, err
		}
		epoch, _ := strconv.ParseUint(apierror.FromError(err).Metadata[apierror.KeyValue], 10, 64)
		if epoch <= maxEpoch {
			return nil, err
		}
		maxEpoch = epoch
	}
}

// openKey is what must be equal for one OpenProducer to repeat another: the encoded request without its id.
type openKey string

func getOpenKey(request *genpinv1.OpenStreamRequest) openKey {
	withoutID := proto.CloneOf(request)
	withoutID.RequestId = 0
	encoded, _ := withoutID.MarshalVT() // MarshalVT cannot fail for this message.
	return openKey(encoded)
}

// failedOpens holds the request ids of the OpenStream calls that have failed. Such a call may still arrive, and would fence
// the producer of a repetition with another id. The zero value is empty.
type failedOpens struct {
	mutex      sync.Mutex
	requestIDs map[openKey]uint64
}

// takeRequestID returns each id to one caller, because two producers with one id would share an epoch.
func (f *failedOpens) takeRequestID(request *genpinv1.OpenStreamRequest) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := getOpenKey(request)
	requestID, exists := f.requestIDs[key]
	if !exists {
		return rand.Uint64()
	}
	delete(f.requestIDs, key)
	return requestID
}

func (f *failedOpens) recordFailure(request *genpinv1.OpenStreamRequest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.requestIDs == nil || len(f.requestIDs) == maxFailedOpens {
		f.requestIDs = map[openKey]uint64{}
	}
	f.requestIDs[getOpenKey(request)] = request.RequestId
}
