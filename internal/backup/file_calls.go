package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
)

const (
	// A call is abandoned if it is still running abandonDelay after its context has ended.
	abandonDelay = 2 * time.Second
	// Each abandoned call holds a thread and its buffers. From maxAbandonedCalls on, each makes new calls fail for a period that
	// grows by refusalIncrement. The period ends, because the calls on a mount that was replaced may never return.
	maxAbandonedCalls = 64
	refusalIncrement  = 10 * time.Second
	readBufferBytes   = 1 << 20
)

var (
	// abandonedCallCount calls are still blocked in the file system although their callers have returned.
	abandonedCallCount atomic.Int32
	// abandonTime is when the latest call was abandoned. It is stored before abandonedCallCount grows.
	abandonTime atomic.Pointer[time.Time]
)

// callLocation returns the result of call, or an error once ctx has ended. The S3 driver does that itself, but a system call
// on a directory ignores ctx, and blocks for as long as a network file system lacks its server. call then continues in the background.
func callLocation[Result any](ctx context.Context, directory string, call func() (Result, error)) (empty Result, _ error) {
	if directory == "" {
		return call()
	}
	if count := abandonedCallCount.Load(); count >= maxAbandonedCalls &&
		time.Since(*abandonTime.Load()) < time.Duration(count-maxAbandonedCalls+1)*refusalIncrement {
		return empty, fmt.Errorf("directory %s of backup_url has not answered %d earlier calls", directory, count)
	}
	var (
		result Result
		err    error
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
	}
	// A directory that answers ends the call quickly, and nothing must write to it once the caller has stopped.
	select {
	case <-done:
		return result, err
	case <-time.After(abandonDelay):
	}
	abandonTime.Store(new(time.Now()))
	abandonedCallCount.Add(1)
	go func() {
		<-done
		abandonedCallCount.Add(-1)
	}()
	return empty, fmt.Errorf("directory %s of backup_url does not answer: %w", directory, context.Cause(ctx))
}

// runCall is callLocation for a call without a result.
func (l *location) runCall(ctx context.Context, call func() error) error {
	_, err := callLocation(ctx, l.directory, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// untilEnd is the length of a range that ends with its object.
const untilEnd = -1

// newReader reports an object as missing only if the location has its marker.
func (l *location) newReader(ctx context.Context, key string, offset, length int64) (*blob.Reader, error) {
	input, err := l.bucket.NewRangeReader(ctx, key, offset, length, nil)
	if !IsNotFound(err) || l.markerKey == "" {
		return input, err
	}
	if err := l.checkMarker(ctx); err != nil {
		return nil, err
	}
	// The mount may have returned since the first attempt.
	return l.bucket.NewRangeReader(ctx, key, offset, length, nil)
}

func (l *location) readObject(ctx context.Context, key string) ([]byte, error) {
	return l.readRange(ctx, key, 0, untilEnd)
}

func (l *location) readRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return callLocation(ctx, l.directory, func() ([]byte, error) {
		input, err := l.newReader(ctx, key, offset, length)
		if err != nil {
			return nil, err
		}
		defer input.Close()
		expectedBytes := input.Size()
		if length != untilEnd {
			expectedBytes = min(expectedBytes, length)
		}
		data := bytes.NewBuffer(make([]byte, 0, expectedBytes+bytes.MinRead))
		_, err = data.ReadFrom(observeReads(ctx, input))
		return data.Bytes(), err
	})
}

// openObject returns a reader that fails once ctx has ended.
func (l *location) openObject(ctx context.Context, key string) (io.ReadCloser, error) {
	input, err := callLocation(ctx, l.directory, func() (io.ReadCloser, error) { return l.newReader(ctx, key, 0, untilEnd) })
	if err != nil {
		return nil, err
	}
	input = observeReads(ctx, input)
	if l.directory == "" {
		return input, nil
	}
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(l.runCall(ctx, func() error {
			defer input.Close()
			_, err := io.CopyBuffer(writer, struct{ io.Reader }{input}, make([]byte, readBufferBytes))
			return err
		}))
	}()
	return reader, nil
}
