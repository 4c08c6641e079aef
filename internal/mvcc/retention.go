package mvcc

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// maxGeneration is above every applied generation.
const maxGeneration = math.MaxUint64

// retention decides what collection may remove. Both engines embed it.
type retention struct {
	// floor rises before anything is removed, so a reader that finds it at or
	// below its generation after reading has seen every version it needs.
	floor atomic.Uint64
	// collectedGeneration is set by the memory engine only.
	collectedGeneration atomic.Uint64

	// exportMutex orders the start of an export against a rise of floor.
	exportMutex  sync.Mutex
	exportFloors []uint64

	// The remaining fields belong to the writer.
	requestedFloor uint64
	// backfills holds those that end above floor, oldest first.
	backfills []backfillInterval
}

// backfillInterval has end == maxGeneration while the backfill is open.
type backfillInterval struct{ begin, end uint64 }

func (r *retention) getOpenBackfill() *backfillInterval {
	if count := len(r.backfills); count > 0 && r.backfills[count-1].end == maxGeneration {
		return &r.backfills[count-1]
	}
	return nil
}

// GetCollectedGeneration implements Engine.
func (r *retention) GetCollectedGeneration() uint64 { return r.collectedGeneration.Load() }

// BeginBackfill implements Engine.
func (r *retention) BeginBackfill(generation uint64) error {
	if open := r.getOpenBackfill(); open != nil {
		return fmt.Errorf("mvcc: backfill begins at generation %d while that of generation %d is open", generation, open.begin)
	}
	r.backfills = append(r.backfills, backfillInterval{generation, maxGeneration})
	return nil
}

// EndBackfill implements Engine.
func (r *retention) EndBackfill(generation uint64) error {
	open := r.getOpenBackfill()
	if open == nil || generation < open.begin {
		return fmt.Errorf("mvcc: backfill ends at generation %d, but none is open at that generation", generation)
	}
	open.end = generation
	return nil
}

// raiseFloor raises the floor towards requested, as far as open exports allow.
// Versions superseded at or below floor may be removed, and so may tombstones
// at or below tombstoneFloor.
func (r *retention) raiseFloor(requested uint64) (floor, tombstoneFloor uint64) {
	r.requestedFloor = max(r.requestedFloor, requested)
	floor = r.requestedFloor
	r.exportMutex.Lock()
	for _, exportFloor := range r.exportFloors {
		floor = min(floor, exportFloor)
	}
	r.floor.Store(floor)
	r.exportMutex.Unlock()

	for len(r.backfills) > 0 && r.backfills[0].end <= floor && r.backfills[0].end != maxGeneration {
		r.backfills = r.backfills[1:]
	}
	if len(r.backfills) > 0 {
		return floor, min(floor, r.backfills[0].begin)
	}
	return floor, floor
}

// restore sets the state that FinishImport receives.
func (r *retention) restore(floor, backfillBegin uint64) error {
	r.raiseFloor(floor)
	if backfillBegin == 0 {
		return nil
	}
	return r.BeginBackfill(backfillBegin)
}

// checkFloor must be called after the read that it validates.
func (r *retention) checkFloor(generation uint64) error {
	if floor := r.floor.Load(); generation < floor {
		return fmt.Errorf("%w: generation %d, floor %d", ErrBelowFloor, generation, floor)
	}
	return nil
}

// exportRange is the generations of one export. It holds the floor until Close.
type exportRange struct {
	floor, generation uint64
	retention         *retention
}

func (r *retention) beginExport(floor, generation uint64) (exportRange, error) {
	if floor > generation {
		return exportRange{}, fmt.Errorf("mvcc: export floor %d exceeds generation %d", floor, generation)
	}
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	if err := r.checkFloor(floor); err != nil {
		return exportRange{}, err
	}
	r.exportFloors = append(r.exportFloors, floor)
	return exportRange{floor, generation, r}, nil
}

func (e *exportRange) checkOpen() error {
	if e.retention == nil {
		return fmt.Errorf("mvcc: export of generation %d is closed", e.generation)
	}
	return nil
}

// Close implements Exporter.
func (e *exportRange) Close() {
	r := e.retention
	if r == nil {
		return
	}
	e.retention = nil
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	index := slices.Index(r.exportFloors, e.floor)
	r.exportFloors = slices.Delete(r.exportFloors, index, index+1)
}
