package document

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/vector"
)

// Options configures an Index.
type Options struct {
	// CoreCount bounds the goroutines that search at a time. The default is GOMAXPROCS.
	CoreCount int
	// KeepsBodiesInEngine leaves labels and text in the inner engines, so that they need no memory if
	// those are on disk. It is off because it costs an engine read per hit. See journal/document-bodies.md.
	KeepsBodiesInEngine bool
}

// Index searches the stores of one host. It holds memory only while it has an open Store.
type Index struct {
	options Options

	mutex sync.Mutex
	// spaces has more than one element only while stores of different histories coexist.
	spaces map[vector.Options]*vectorSpace
	// newestSpace is the element of spaces that a Store joined last, or nil.
	newestSpace atomic.Pointer[vectorSpace]
}

// vectorSpace holds and searches the vectors of all stores with one dimension and metric.
type vectorSpace struct {
	records   *vector.RecordStore
	searcher  vector.Searcher
	options   vector.Options
	scheduler *scheduler
	// storeCount is guarded by Index.mutex.
	storeCount int
}

// NewIndex returns an Index without stores.
func NewIndex(options Options) *Index {
	if options.CoreCount < 1 {
		options.CoreCount = runtime.GOMAXPROCS(0)
	}
	return &Index{options: options, spaces: map[vector.Options]*vectorSpace{}}
}

func (x *Index) acquireSpace(options vector.Options) (*vectorSpace, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	space := x.spaces[options]
	if space == nil {
		records, err := vector.NewRecordStore(options)
		if err != nil {
			return nil, err
		}
		space = &vectorSpace{records: records, searcher: vector.NewIndex(records), options: options}
		space.scheduler = newScheduler(x.options.CoreCount, space.searcher)
		x.spaces[options] = space
	}
	space.storeCount++
	x.newestSpace.Store(space)
	return space, nil
}

func (x *Index) releaseSpace(space *vectorSpace) {
	x.mutex.Lock()
	space.storeCount--
	isUnused := space.storeCount == 0
	if isUnused {
		delete(x.spaces, space.options)
		x.newestSpace.CompareAndSwap(space, nil)
	}
	x.mutex.Unlock()
	if isUnused {
		space.records.Close()
		space.scheduler.helpers.Stop()
	}
}
