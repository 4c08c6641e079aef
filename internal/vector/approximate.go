package vector

import (
	"context"
	"sync/atomic"
)

// MaxEffort is the Query.Effort at which an approximate search is exact.
const MaxEffort = 64

// Trainer collects a sample of the rows of a cluster, and trains a definition from it.
type Trainer struct{ space space }

// NewTrainer returns the Trainer of a definition for about rowCount rows.
func NewTrainer(options Options, _ int) (*Trainer, error) {
	space, err := newSpace(options)
	return &Trainer{space}, err
}

// GetSampleSize returns the number of vectors beyond which AddVector improves the definition little.
func (t *Trainer) GetSampleSize() int { return 1 }

// AddVector adds a row to the sample. It retains no memory of vector.
func (t *Trainer) AddVector(vector []float32) error { return t.space.validateVector(vector) }

// TrainDefinition returns an encoded definition.
func (t *Trainer) TrainDefinition(ctx context.Context) ([]byte, error) { return []byte{0}, ctx.Err() }

// ApproximateIndex is the rows of an Index under one definition. So far its ranking is the exact one.
type ApproximateIndex struct{ isClosed atomic.Bool }

// BuildDefinition returns once every row, superseded ones too, can be searched by the encoded definition.
func (x *Index) BuildDefinition(ctx context.Context, _ []byte) (*ApproximateIndex, error) {
	return &ApproximateIndex{}, ctx.Err()
}

// Close frees the index. Later searches of it fail with ErrClosed.
func (a *ApproximateIndex) Close() { a.isClosed.Store(true) }
