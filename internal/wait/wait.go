// Package wait blocks goroutines until a time or a notification, and wakes them.
package wait

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// Sleep returns after duration, or as soon as ctx ends. The result is ctx.Err() in both cases.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		_ = Receive(ctx, time.After(duration))
		waitWhilePaused(ctx)
	}
	return ctx.Err()
}

// Receive discards one value from channel. It returns ctx.Err() if ctx ends first.
func Receive[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Notify wakes the receiver of a channel with capacity 1. It never blocks: notifications that arrive while the
// receiver is busy are merged.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Broadcast wakes every waiter. The zero value is ready to use.
type Broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Subscribe returns a channel that the next Notify closes. A waiter calls it before it tests its condition.
func (b *Broadcast) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify wakes the goroutines that have subscribed since the previous call.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// Poll calls attempt every interval until it returns nil. After timeout it returns attempt's last error.
func Poll(ctx context.Context, interval, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
