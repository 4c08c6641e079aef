package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// confirmStream has the fields of the latest request of one Confirm call.
type confirmStream struct {
	gateway string
	// highestID is the highest request id of all calls of the gateway's process, including ended ones. A loop with a relay
	// has two calls, so the confirmedID of one may come from an answer on the other.
	highestID                  *atomic.Uint64
	confirmedID, confirmedTerm atomic.Uint64
	// retentionWindow and grantWindow are the gateway's settings, in nanoseconds.
	retentionWindow, grantWindow atomic.Uint64
	// loopBit and loopMask are the request's fields.
	loopBit, loopMask atomic.Uint64
	// isActive is set by each request that was not relayed, and cleared by listActiveGateways.
	isActive atomic.Bool
}

type gatewayProcess struct {
	gateway     string
	incarnation uint64
}

// gatewayRegistry is the set of open Confirm calls. The zero value is ready for use.
type gatewayRegistry struct {
	streams sync.Map
	// highestIDs has the confirmStream.highestID of each gatewayProcess.
	highestIDs sync.Map
	// endTimes has the time.Duration at which the latest call of each gateway ended.
	endTimes sync.Map
	// silentCheckCount is the number of handover checks since the latest request of any gateway.
	silentCheckCount atomic.Int64
}

// addStream registers a call. incarnation is 0 for a release without relays, whose calls are independent.
func (r *gatewayRegistry) addStream(gateway string, incarnation uint64) *confirmStream {
	stream := &confirmStream{gateway: gateway, highestID: new(atomic.Uint64)}
	if incarnation != 0 {
		shared, _ := r.highestIDs.LoadOrStore(gatewayProcess{gateway, incarnation}, stream.highestID)
		stream.highestID = shared.(*atomic.Uint64)
	}
	r.streams.Store(stream, nil)
	return stream
}

// recordRequest must precede the load of the announcement that answers request.
func (r *gatewayRegistry) recordRequest(stream *confirmStream, request *genpinv1.ConfirmRequest) {
	stream.loopBit.Store(request.LoopBit)
	stream.loopMask.Store(request.LoopMask)
	for highestID := stream.highestID.Load(); highestID < request.Id; highestID = stream.highestID.Load() {
		stream.highestID.CompareAndSwap(highestID, request.Id)
	}
	stream.confirmedID.Store(request.ConfirmedId)
	stream.confirmedTerm.Store(request.ConfirmedTerm)
	stream.retentionWindow.Store(request.RetentionWindowNs)
	stream.grantWindow.Store(request.GrantWindowNs)
	// The leadership should still move to a member that the gateway reaches.
	if request.RelayedGateway == "" {
		stream.isActive.Store(true)
		r.silentCheckCount.Store(0)
	}
}

// listRequestedWindows returns the longest windows that the connected gateways ask for.
func (r *gatewayRegistry) listRequestedWindows() windows {
	requested := windows{grants: map[string]time.Duration{}}
	for key := range r.streams.Range {
		stream := key.(*confirmStream)
		requested.retention = max(requested.retention, time.Duration(stream.retentionWindow.Load()))
		requested.grants[stream.gateway] = max(requested.grants[stream.gateway], time.Duration(stream.grantWindow.Load()))
	}
	return requested
}

// listActiveGateways returns the gateways that have sent a request since the previous call.
func (r *gatewayRegistry) listActiveGateways() map[string]bool {
	isActive := map[string]bool{}
	for key := range r.streams.Range {
		stream := key.(*confirmStream)
		if stream.isActive.Swap(false) {
			isActive[stream.gateway] = true
		}
	}
	return isActive
}

func (r *gatewayRegistry) removeStream(stream *confirmStream, now time.Duration) {
	r.endTimes.Store(stream.gateway, now)
	r.streams.Delete(stream)
}
