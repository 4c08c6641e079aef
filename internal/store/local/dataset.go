package local

import (
	"context"
	"errors"
	"fmt"
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/storekit"
)

const mutationGroupSize = 32

// dataset is an engine and what has been applied to it, which may be ahead of what is durable.
type dataset struct {
	engine mvcc.Engine
	// documents is engine if that is a document store, and nil otherwise.
	documents *document.Store

	generation         uint64
	backfillGeneration uint64
	history            historyWindow
}

func newDataset(engine mvcc.Engine) *dataset {
	documents, _ := engine.(*document.Store)
	return &dataset{engine: engine, documents: documents}
}

// importChunk imports and returns the next chunk of a checkpoint of state. After the last one it finishes the import
// and returns io.EOF. The schema of state must be set first.
func (d *dataset) importChunk(state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) ([]byte, error) {
	chunk, err := readChunk()
	if err == nil {
		return chunk, d.engine.Import(chunk)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	d.generation = state.Generation
	d.backfillGeneration = state.Control.GetBackfillGeneration()
	if err := d.engine.FinishImport(state.Floor, d.backfillGeneration); err != nil {
		return nil, err
	}
	d.history.addBytes(state.Generation, d.engine.GetStatistics().SupersededBytes)
	return nil, io.EOF
}

// applyBatch skips the generations of batch that were applied before.
func (d *dataset) applyBatch(batch *genpinv1.CommitBatch) error {
	if batch.AfterGeneration > d.generation || batch.ThroughGeneration < d.generation {
		return fmt.Errorf("the batch of generations (%d, %d] does not continue generation %d",
			batch.AfterGeneration, batch.ThroughGeneration, d.generation)
	}
	previousBytes := d.engine.GetStatistics().SupersededBytes
	defer func() {
		d.history.addBytes(batch.ThroughGeneration, d.engine.GetStatistics().SupersededBytes-previousBytes)
	}()
	for _, slice := range batch.Slices {
		if slice.Generation <= d.generation {
			continue
		}
		if err := d.applySlice(slice); err != nil {
			return fmt.Errorf("apply generation %d: %w", slice.Generation, err)
		}
		d.generation = slice.Generation
	}
	d.generation = batch.ThroughGeneration
	return nil
}

func (d *dataset) applySlice(slice *genpinv1.GenerationSlice) error {
	// A schema only grows, so it can take effect before the mutations of its generation.
	if err := d.setSchema(slice.Control); err != nil {
		return err
	}
	err := d.applyMutations(slice)
	if err != nil || slice.Control == nil || slice.Control.BackfillGeneration == d.backfillGeneration {
		return err
	}
	if d.backfillGeneration != 0 {
		if err := d.engine.EndBackfill(slice.Generation); err != nil {
			return err
		}
	}
	if d.backfillGeneration = slice.Control.BackfillGeneration; d.backfillGeneration == 0 {
		return nil
	}
	return d.engine.BeginBackfill(d.backfillGeneration)
}

// applyMutations applies the mutations in groups, whose cache misses overlap.
func (d *dataset) applyMutations(slice *genpinv1.GenerationSlice) error {
	group := make([]storekit.Mutation, 0, mutationGroupSize)
	err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
		group = append(group, mutation)
		if len(group) < mutationGroupSize {
			return nil
		}
		fullGroup := group
		group = group[:0]
		return d.applyGroup(slice.Generation, fullGroup)
	})
	if err != nil {
		return err
	}
	return d.applyGroup(slice.Generation, group)
}

func (d *dataset) applyGroup(generation uint64, group []storekit.Mutation) error {
	for stage := range mvcc.PrefetchStageCount {
		for index := range group {
			d.engine.Prefetch(group[index].Key, stage)
		}
	}
	for _, mutation := range group {
		if _, err := d.engine.Apply(generation, mutation); err != nil {
			return err
		}
	}
	return nil
}

// prepareSearches follows a bulk load, before its data becomes readable.
func (d *dataset) prepareSearches(ctx context.Context) {
	if d.documents != nil {
		d.documents.PrepareSearches(ctx)
	}
}

func (d *dataset) setSchema(control *genpinv1.StoreControl) error {
	if d.documents == nil {
		return nil
	}
	return d.documents.SetSchema(control.GetSchema())
}
