package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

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
	// diskEngine is engine, or holds the rows of documents. It is nil for the memory engine.
	diskEngine *mvcc.DiskEngine
	flushes    flushSchedule
	// cancelWarmUp is nil unless beginServing has started a goroutine of warmingUp.
	cancelWarmUp context.CancelFunc
	warmingUp    sync.WaitGroup
	// group is a buffer of applyMutations.
	group     []storekit.Mutation
	preloader preloader
	// superseded is that of the slice which applyMutations is applying.
	superseded supersededMutations

	generation         uint64
	backfillGeneration uint64
	history            historyWindow
}

func newDataset(engine mvcc.Engine) *dataset {
	documents, _ := engine.(*document.Store)
	diskEngine, _ := engine.(*mvcc.DiskEngine)
	if documents != nil {
		diskEngine = documents.GetDiskEngine()
	}
	return &dataset{engine: engine, documents: documents, diskEngine: diskEngine}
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
	return nil, cmp.Or(d.finishImport(state), io.EOF)
}

// importChunks imports a whole checkpoint of state.
func (d *dataset) importChunks(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) (err error) {
	for err == nil && ctx.Err() == nil {
		_, err = d.importChunk(state, readChunk)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.Join(err, ctx.Err())
}

func (d *dataset) finishImport(state *genpinv1.ReplicaState) error {
	d.generation = state.Generation
	d.backfillGeneration = state.Control.GetBackfillGeneration()
	if err := d.engine.FinishImport(state.Floor, d.backfillGeneration); err != nil {
		return err
	}
	d.addHistory(state.Generation, d.engine.GetStatistics().SupersededBytes)
	return nil
}

// addHistory records superseded versions for the estimate of a checkpoint's size, which a disk engine does not need.
func (d *dataset) addHistory(generation uint64, byteCount int64) {
	if d.diskEngine == nil {
		d.history.addBytes(generation, byteCount)
	}
}

// applyBatch skips the generations of batch that were applied before.
func (d *dataset) applyBatch(batch *genpinv1.CommitBatch) error {
	if batch.AfterGeneration > d.generation || batch.ThroughGeneration < d.generation {
		return fmt.Errorf("the batch of generations (%d, %d] does not continue generation %d",
			batch.AfterGeneration, batch.ThroughGeneration, d.generation)
	}
	previousBytes := d.engine.GetStatistics().SupersededBytes
	defer func() {
		d.addHistory(batch.ThroughGeneration, d.engine.GetStatistics().SupersededBytes-previousBytes)
	}()
	if d.diskEngine != nil {
		d.preloader.listKeys(batch.Slices, d.generation)
		defer d.preloader.clearKeys()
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
	group := slices.Grow(d.group, mutationGroupSize)
	d.group = group
	d.superseded = supersededMutations{}
	if d.documents != nil {
		d.superseded = findSupersededMutations(slice)
	}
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
	// The buffers must not keep a large batch alive.
	defer clear(group)
	if d.diskEngine != nil {
		d.preloader.advance(d.diskEngine, len(group))
	}
	for stage := range mvcc.PrefetchStageCount {
		for index := range group {
			d.engine.Prefetch(group[index].Key, stage)
		}
	}
	for _, mutation := range group {
		if d.superseded.checkNext() {
			continue
		}
		if _, err := d.engine.Apply(generation, mutation); err != nil {
			return err
		}
	}
	return nil
}

// export begins an export of state, of all keys if afterGeneration is 0. Only a disk engine takes another.
func (d *dataset) export(state *genpinv1.ReplicaState, afterGeneration uint64) (mvcc.Exporter, error) {
	if afterGeneration == 0 {
		return d.engine.Export(state.Floor, state.Generation)
	}
	// A document store's export would leave out dropped vectors, so a key with nothing else would not replace its older versions.
	return d.diskEngine.ExportChanges(state.Floor, state.Generation, afterGeneration)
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
	if control != nil {
		d.documents.SetFormat5Generation(control.FindFormat5Generation())
	}
	return d.documents.SetSchema(control.GetSchema())
}
