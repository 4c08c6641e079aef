package local

import (
	"errors"
	"fmt"
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// dataset is an engine and what has been applied to it, which may be ahead of what is durable.
type dataset struct {
	engine mvcc.Engine
	// documents is engine if that is a document store, and nil otherwise.
	documents *document.Store

	generation         uint64
	backfillGeneration uint64
}

func newDataset(engine mvcc.Engine) *dataset {
	documents, _ := engine.(*document.Store)
	return &dataset{engine: engine, documents: documents}
}

func (d *dataset) importChunks(state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	if err := d.setSchema(state.Control); err != nil {
		return err
	}
	for {
		chunk, err := readChunk()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = d.engine.Import(chunk)
		}
		if err != nil {
			return err
		}
	}
	d.generation, d.backfillGeneration = state.Generation, state.Control.GetBackfillGeneration()
	return d.engine.FinishImport(state.Floor, d.backfillGeneration)
}

// applyBatch skips the generations of batch that were applied before.
func (d *dataset) applyBatch(batch *genpinv1.CommitBatch) error {
	if batch.AfterGeneration > d.generation || batch.ThroughGeneration < d.generation {
		return fmt.Errorf("the batch of generations (%d, %d] does not continue generation %d",
			batch.AfterGeneration, batch.ThroughGeneration, d.generation)
	}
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
	err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
		_, err := d.engine.Apply(slice.Generation, mutation)
		return err
	})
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

func (d *dataset) setSchema(control *genpinv1.StoreControl) error {
	if d.documents == nil {
		return nil
	}
	return d.documents.SetSchema(control.GetSchema().GetDocuments())
}
