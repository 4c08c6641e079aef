package postgres

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// markerInterval spaces the progress reports. Each costs the source a new connection for each address of the endpoint.
const markerInterval = 500 * time.Millisecond

// createMarker returns a marker after whose creation the endpoint still led to the server of a.source. A position that
// is read from that server afterwards therefore follows every commit that the application made before the marker.
func (a *attempt) createMarker(ctx context.Context) (uint64, error) {
	marker, err := a.Client.CreateSourceMarker(ctx)
	if err != nil {
		return 0, err
	}
	return marker, a.sourceConfig.checkServer(ctx, a.source.serverStart)
}

// markerFeed passes the results of createMarker to the watcher.
type markerFeed struct {
	// latest is 0 until the first marker.
	latest atomic.Uint64
	// failure is the error of the last call, or nil.
	failure atomic.Pointer[error]
}

// feedMarkers notifies probeRequests of each marker, until the endpoint leads to another server. While the endpoint
// does not answer, the open connections may still work, so their commits are saved and only the markers cease.
func (a *attempt) feedMarkers(ctx context.Context, feed *markerFeed, probeRequests chan struct{}) error {
	for {
		startTime := time.Now()
		switch marker, err := a.createMarker(ctx); {
		case err == nil:
			feed.latest.Store(marker)
			feed.failure.Store(nil)
			wait.Notify(probeRequests)
		case marker == 0 || errors.Is(err, errServerChanged) || errors.Is(err, errSeveralServers):
			return err
		case ctx.Err() == nil && feed.failure.Swap(&err) == nil:
			a.Logger.Warn("cannot check which server the endpoint leads to, so the stream lags", "error", err)
		}
		if err := wait.Sleep(ctx, markerInterval-time.Since(startTime)); err != nil {
			return err
		}
	}
}
