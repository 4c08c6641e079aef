package capture

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// invalidValueLogInterval spaces the warnings about invalid values.
const invalidValueLogInterval = 10 * time.Second

// Sink is the cluster as a Source sees it. It outlives the attempts. Its methods are for one goroutine at a time,
// unless they say otherwise.
type Sink struct {
	Options
	// IsMappingUnchanged is set before OpenWriter by a source whose checkpoint proves it.
	IsMappingUnchanged bool
	// writer is opened once. writerOpened is then closed.
	writer       *Writer
	writerOpened chan struct{}
	// schema is the cluster's, as of the last CheckSchema or ExtendSchema.
	schema *genpinv1.Schema
	status atomic.Value

	// progressCount is the number of reported markers. From the first, the stream has had a state of the source from
	// after the start of this process.
	progressCount int
	// copyStartTime is set if the current attempt has begun a copy.
	copyStartTime time.Time
	// isLoadComplete is true once the end of the initial copy has been reported.
	isLoadComplete bool

	invalidValueCount atomic.Int64
	invalidValueLog   rate.Sometimes
}

func newSink(options Options) *Sink {
	s := &Sink{Options: options, writerOpened: make(chan struct{})}
	s.invalidValueLog.Interval = invalidValueLogInterval
	s.SetStatus("starting")
	return s
}

// SetStatus sets the text that tells operators and readers why the stream lags. Any goroutine may call it.
func (s *Sink) SetStatus(text string) { s.status.Store(text) }

// RecordCopyStart says that the attempt begins to load the source with a copy, so that a retry pauses for longer.
func (s *Sink) RecordCopyStart() { s.copyStartTime = time.Now() }

// GetWriter returns nil before OpenWriter.
func (s *Sink) GetWriter() *Writer { return s.writer }

// OpenWriter opens the stream, which fences a running capture. Later calls return the same writer.
func (s *Sink) OpenWriter(ctx context.Context) (*Writer, error) {
	if s.writer != nil {
		return s.writer, nil
	}
	opened, err := openWriter(ctx, s.Client, s.Logger, s.Mapping.Name,
		client.MaxSourceLag(s.Mapping.MaxSourceLag), client.DeclareWriteSet(s.Mapping.GetWriteSet()),
		func(request *genpinv1.OpenStreamRequest) {
			request.MappingDigest, request.IsMappingUnchanged = s.Mapping.ComputeDigest(), s.IsMappingUnchanged
		})
	if err != nil {
		return nil, fmt.Errorf("open stream %q: %w", s.Mapping.Name, err)
	}
	s.writer = opened
	close(s.writerOpened)
	return opened, nil
}

// ReleaseUnmappedData lets the next marker remove from the write set what the mapping no longer has, although this epoch
// has deleted items there. The writer must have no unfinished transaction.
func (s *Sink) ReleaseUnmappedData(ctx context.Context) error {
	s.writer.producerMutex.Lock()
	defer s.writer.producerMutex.Unlock()
	if sourcelag.Includes(sourcelag.NormalizeWriteSet(s.Mapping.GetWriteSet()), s.writer.producer.GetResumeState().WriteSet) {
		return nil
	}
	if err := s.writer.Flush(ctx); err != nil {
		return err
	}
	return s.writer.replaceProducer(ctx)
}

// FetchCheckpoint returns the stream's saved checkpoint without fencing its producer, or nil if there is no stream.
func (s *Sink) FetchCheckpoint(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.CallTimeout)
	defer cancel()
	state, err := s.Client.GetStream(ctx, s.Mapping.Name)
	if err != nil && apierror.GetReason(err) != apierror.StreamNotFound {
		return nil, fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	return state.GetSourceCheckpoint(), nil
}

// ReportProgress states that the submitted transactions hold everything that the source had committed when the
// cluster created marker.
func (s *Sink) ReportProgress(ctx context.Context, marker uint64) error {
	s.progressCount++
	return s.writer.producer.ReportSourceProgress(ctx, marker)
}

// HasProgressed reports whether the stream has had a state of the source from after the start of this process.
func (s *Sink) HasProgressed() bool { return s.progressCount > 0 }

// LogInvalidValue counts an invalid value, and logs some of them. Any goroutine may call it.
func (s *Sink) LogInvalidValue(outcome string, cause error) {
	count := s.invalidValueCount.Add(1)
	s.invalidValueLog.Do(func() { s.Logger.Warn(outcome, "total_count", count, "cause", cause) })
}
