package outbox

import (
	"context"
	"sync"
	"time"
)

// signal wakes one goroutine. Notifications that arrive while it is busy are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// broadcast wakes every waiter. A waiter calls watch before it tests its condition.
type broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

func (b *broadcast) watch() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

func (b *broadcast) notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// waitForChannel returns ctx's error if ctx ends before channel delivers.
func waitForChannel[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	return waitForChannel(ctx, time.After(duration))
}
