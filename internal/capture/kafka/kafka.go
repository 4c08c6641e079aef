package kafka

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

// consumer implements capture.Source. It holds the state that outlives an attempt.
type consumer struct {
	clientOptions []kgo.Opt
	// registry is nil unless the records are in Avro.
	registry      *record.Registry
	catalog       *record.Catalog
	skippedRanges skippedRanges
	// newestSnapshot describes the newest snapshot that an attempt has seen, or is nil.
	newestSnapshot *manifest
	isLoadComplete bool
	// needsSnapshot is set if capture has stopped within a snapshot's unit, or at a snapshot that the records do not prove.
	needsSnapshot bool
	// permanentErr is the first permanentError. It ends every later attempt.
	permanentErr error
}

// NewSource returns the source for the topics of file. It does not connect.
func NewSource(file *mapping.File, config Config) (_ capture.Source, err error) {
	if err := file.CheckForKafka(); err != nil {
		return nil, err
	}
	c := &consumer{}
	if c.clientOptions, err = config.listClientOptions(); err != nil {
		return nil, err
	}
	if c.skippedRanges, err = parseSkippedRanges(config.SkippedRanges); err != nil {
		return nil, err
	}
	if file.Format == mapping.FormatAvro {
		c.registry, err = config.newRegistry()
	}
	return c, err
}

// RunAttempt implements capture.Source.
func (c *consumer) RunAttempt(ctx context.Context, sink *capture.Sink) error {
	if c.permanentErr != nil {
		return c.permanentErr
	}
	err := (&attempt{consumer: c, Sink: sink}).run(ctx)
	if _, isPermanent := errors.AsType[*permanentError](err); isPermanent {
		c.permanentErr = err
	}
	if errors.Is(err, errNewerSnapshot) {
		return nil
	}
	return err
}

// DiscardOutdatedSchema implements capture.SchemaFollower.
func (c *consumer) DiscardOutdatedSchema(ctx context.Context, sink *capture.Sink) bool {
	current, err := timedCluster{sink}.GetOutboxSchema(ctx)
	if err != nil || c.catalog == nil || current.Version == c.catalog.GetSchemaVersion() {
		return false
	}
	c.catalog = nil
	return true
}

// IsTransient implements capture.Source.
func (c *consumer) IsTransient(err error) bool { return isTransient(err) }

func isTransient(err error) bool {
	return capture.IsTransient(err) || kerr.IsRetriable(err) || kgo.IsRetryableBrokerErr(err)
}

// ReleaseIfEmpty implements capture.Source. The brokers keep nothing for a stream. One that needs a snapshot stays, since
// its items would otherwise count as current.
func (c *consumer) ReleaseIfEmpty(_ context.Context, sink *capture.Sink) (bool, error) {
	return len(sink.GetWriter().GetCheckpoint()) == 0 && !c.needsSnapshot, nil
}
