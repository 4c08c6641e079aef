package document

import (
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/vector"
)

// Options configures an Index.
type Options struct {
	// CoreCount bounds the goroutines that search at a time. The default is GOMAXPROCS.
	CoreCount int
	// Logger may be nil.
	Logger *slog.Logger
	// KeepsBodiesInEngine must be set for NewDiskStore, and only for that. It leaves labels and text in the inner
	// engines, which costs an engine read for each hit that needs them. See journal/document-bodies.md.
	KeepsBodiesInEngine bool
	// SpillDirectory is vector.Options.SpillDirectory.
	SpillDirectory string
}

// Index searches the stores of one host. It holds memory only while it has an open Store.
type Index struct {
	options          Options
	heavyPermits     heavyPermits
	keywordScheduler *scheduler[keywordQuery, bool]

	mutex sync.Mutex
	// spaces has several elements for one name only while stores of different histories coexist.
	spaces map[spaceKey]*vectorSpace
	builds map[buildKey]*definitionBuild
	// newestSpaces has, for each name, the element of spaces that a Store joined last. The map is immutable.
	newestSpaces atomic.Pointer[map[string]*vectorSpace]
}

// spaceKey identifies a vector of the schema. name is empty for the default vector.
type spaceKey struct {
	name    string
	options vector.Options
}

// vectorSpace holds and searches the vectors of all stores that have its spaceKey.
type vectorSpace struct {
	records  *vector.RecordStore
	searcher vector.Searcher
	spaceKey
	scheduler *scheduler[vector.Query, vector.Result]
	samples   querySamples
	// userCount counts the stores and the builds. It is guarded by Index.mutex.
	userCount int
}

// NewIndex returns an Index without stores.
func NewIndex(options Options) *Index {
	if options.CoreCount < 1 {
		options.CoreCount = runtime.GOMAXPROCS(0)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	x := &Index{options: options, spaces: map[spaceKey]*vectorSpace{}, builds: map[buildKey]*definitionBuild{}}
	x.heavyPermits = newHeavyPermits(options.CoreCount)
	x.keywordScheduler = newScheduler(options.CoreCount, keywordSearcher{})
	// An Index is never closed, so these helpers end with their tasks.
	x.keywordScheduler.helpers.Stop()
	x.newestSpaces.Store(&map[string]*vectorSpace{})
	return x
}

func (x *Index) acquireSpace(key spaceKey) (*vectorSpace, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	space := x.spaces[key]
	if space == nil {
		options := key.options
		options.SpillDirectory = x.options.SpillDirectory
		records, err := vector.NewRecordStore(options)
		if err != nil {
			return nil, err
		}
		space = &vectorSpace{records: records, searcher: vector.NewIndex(records), spaceKey: key}
		space.scheduler = newScheduler(x.options.CoreCount, space.searcher)
		x.spaces[key] = space
	}
	space.userCount++
	newestSpaces := maps.Clone(*x.newestSpaces.Load())
	newestSpaces[key.name] = space
	x.newestSpaces.Store(&newestSpaces)
	return space, nil
}

// closeRows closes rows, and its space if nothing else uses that.
func (x *Index) closeRows(rows *storeRows) {
	rows.Close()
	x.releaseSpace(rows.space)
}

func (x *Index) releaseSpace(space *vectorSpace) {
	x.mutex.Lock()
	space.userCount--
	isUnused := space.userCount == 0
	if isUnused {
		delete(x.spaces, space.spaceKey)
		newestSpaces := maps.Clone(*x.newestSpaces.Load())
		maps.DeleteFunc(newestSpaces, func(_ string, newest *vectorSpace) bool { return newest == space })
		x.newestSpaces.Store(&newestSpaces)
	}
	x.mutex.Unlock()
	if isUnused {
		space.records.Close()
		space.scheduler.helpers.Stop()
	}
}
