package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// batchQueue collects the messages of many calls for one stream. It is safe for concurrent use.
type batchQueue[Message any] struct {
	// supersedes reports whether later makes a queued message needless. That bounds the queue while the stream is slow.
	supersedes func(later, queued Message) bool
	signal     chan struct{}

	mutex    sync.Mutex
	messages []Message
}

func newBatchQueue[Message any](supersedes func(later, queued Message) bool) *batchQueue[Message] {
	return &batchQueue[Message]{supersedes: supersedes, signal: make(chan struct{}, 1)}
}

// addMessage does not block.
func (q *batchQueue[Message]) addMessage(message Message) {
	q.mutex.Lock()
	q.messages = slices.DeleteFunc(q.messages, func(queued Message) bool { return q.supersedes(message, queued) })
	q.messages = append(q.messages, message)
	q.mutex.Unlock()
	wait.Notify(q.signal)
}

// sendBatches calls send with the queued messages, at least interval apart, until it fails or ctx ends.
func (q *batchQueue[Message]) sendBatches(ctx context.Context, interval time.Duration, send func([]Message) error) error {
	for wait.Receive(ctx, q.signal) == nil {
		q.mutex.Lock()
		messages := q.messages
		q.messages = nil
		q.mutex.Unlock()
		if len(messages) == 0 {
			continue
		}
		if err := send(messages); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, interval)
	}
	return context.Cause(ctx)
}
