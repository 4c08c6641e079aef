package kafka

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// markerInterval spaces the barriers with a marker.
	markerInterval = 250 * time.Millisecond
	// minBarrierInterval spaces all barriers, and so bounds the load on the brokers.
	minBarrierInterval = 25 * time.Millisecond
	// barrierTimeout bounds the listing of one barrier.
	barrierTimeout = 5 * time.Second
	// watcherLogInterval spaces the warnings about unavailable brokers.
	watcherLogInterval = 5 * time.Second
)

// watchTopics sends a barrier in each markerInterval, and after each of a.barrierRequests. While the brokers or the
// cluster are unavailable it sends none, but the attempt goes on, so that it keeps a staged snapshot.
func (a *attempt) watchTopics(ctx context.Context, lister *barrierLister, barriers chan<- *barrier) error {
	warnings := rate.Sometimes{Interval: watcherLogInterval}
	var markerTime time.Time
	for {
		needsMarker := time.Since(markerTime) >= markerInterval
		if needsMarker {
			markerTime = time.Now()
		}
		switch b, err := a.listBarrier(ctx, lister, needsMarker); {
		case err == nil:
			select {
			case barriers <- b:
			case <-ctx.Done():
			}
		case ctx.Err() != nil || !isTransient(err):
			return err
		default:
			a.SetStatus("reconnecting: " + err.Error())
			warnings.Do(func() { a.Logger.Warn("cannot list the end of the topics, so the stream lags", "error", err) })
		}
		if err := wait.Sleep(ctx, minBarrierInterval); err != nil {
			return err
		}
		select {
		case <-a.barrierRequests:
		case <-time.After(markerInterval - time.Since(markerTime)):
		case <-ctx.Done():
		}
	}
}

func (a *attempt) listBarrier(ctx context.Context, lister *barrierLister, needsMarker bool) (_ *barrier, err error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	var marker uint64
	if needsMarker {
		if marker, err = a.Client.CreateSourceMarker(ctx); err != nil {
			return nil, err
		}
	}
	return lister.listBarrier(ctx, marker)
}
