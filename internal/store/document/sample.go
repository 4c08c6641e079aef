package document

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
)

// queryReservoir is a uniform sample of the searches since the last takeQueries, whatever their sizes. Each search
// draws a random priority, and the sample has those of the highest priorities that fit its limits.
type queryReservoir struct {
	// droppedPriority is the highest priority of a search that has not fitted.
	droppedPriority atomic.Uint64

	mutex sync.Mutex
	// queries is ordered by descending priority, and has byteCount encoded bytes.
	queries   []prioritizedQuery
	byteCount int
}

type prioritizedQuery struct {
	priority uint64
	encoded  []byte
}

// offerQuery retains no memory of request. Most calls of a busy host take no lock.
func (r *queryReservoir) offerQuery(request *genpinv1.SearchQuery) {
	priority := rand.Uint64()
	if priority <= r.droppedPriority.Load() || definition.CountFilterBytes(request) > definition.MaxSampledFilterBytes {
		return
	}
	encoded, _ := request.MarshalVT() // It cannot fail for this message.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if priority <= r.droppedPriority.Load() {
		return
	}
	index := sort.Search(len(r.queries), func(index int) bool { return r.queries[index].priority < priority })
	r.queries = slices.Insert(r.queries, index, prioritizedQuery{priority, encoded})
	r.byteCount += len(encoded)
	for len(r.queries) > definition.QuerySampleSize || r.byteCount > definition.MaxSampleBytes {
		last := len(r.queries) - 1
		r.droppedPriority.Store(r.queries[last].priority)
		r.byteCount -= len(r.queries[last].encoded)
		r.queries = slices.Delete(r.queries, last, last+1)
	}
}

func (r *queryReservoir) countQueries() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.queries)
}

// takeQueries appends the sample to queries, and begins a new one.
func (r *queryReservoir) takeQueries(queries []*genpinv1.SearchQuery) []*genpinv1.SearchQuery {
	r.mutex.Lock()
	sample := r.queries
	r.queries = nil
	r.byteCount = 0
	r.droppedPriority.Store(0)
	r.mutex.Unlock()
	for _, sampled := range sample {
		if query := new(genpinv1.SearchQuery); proto.Unmarshal(sampled.encoded, query) == nil {
			queries = append(queries, query)
		}
	}
	return queries
}

// querySamples has the recent searches of one vectorSpace.
type querySamples struct {
	// isEnabled is set while the newest schema has a recall for the vector.
	isEnabled            atomic.Bool
	unfiltered, filtered queryReservoir
}

// offerQuery takes a request that has been answered, and so is valid.
func (s *querySamples) offerQuery(request *genpinv1.SearchQuery) {
	switch {
	case !s.isEnabled.Load() || request.Exact || request.Trial != nil:
	case hasFilter(request):
		s.filtered.offerQuery(request)
	default:
		s.unfiltered.offerQuery(request)
	}
}

// CountSampledQueries returns the sizes of the samples of the searches of the vector called name.
func (x *Index) CountSampledQueries(name string) (unfilteredCount, filteredCount int) {
	space := (*x.newestSpaces.Load())[name]
	if space == nil {
		return 0, 0
	}
	return space.samples.unfiltered.countQueries(), space.samples.filtered.countQueries()
}

// TakeSampledQueries returns the sampled searches of the vector called name, and begins new samples.
func (x *Index) TakeSampledQueries(name string) []*genpinv1.SearchQuery {
	space := (*x.newestSpaces.Load())[name]
	if space == nil {
		return nil
	}
	return space.samples.filtered.takeQueries(space.samples.unfiltered.takeQueries(nil))
}

// CountRows returns the number of shared documents that the newest generation has in an index. That is 0 while the
// index is incomplete.
func (s *Store) CountRows(key definition.Key) int {
	if key == definition.KeywordsKey {
		return s.countKeywordRows()
	}
	if rows := s.getRows(key.Name); rows != nil {
		return rows.GetStatistics().LiveRowCount
	}
	return 0
}

// GetLastWriteGeneration returns a generation after which none has changed a shared document or one of its vectors.
func (s *Store) GetLastWriteGeneration() uint64 { return s.lastWriteGeneration.Load() }

// SampleRows passes a uniform sample of the newest rows to visit, which may keep them. With request.OnlyLabels it
// leaves out the rows that generation, a readable one, does not have.
func (s *Store) SampleRows(request *genpinv1.SampleRowsRequest, generation uint64, visit func(*genpinv1.SampledRow) error) error {
	if request.Kind == genpinv1.IndexKind_INDEX_KIND_KEYWORDS {
		return s.sampleTexts(int(request.Limit), generation, visit)
	}
	rows := s.getRows(request.Name)
	if rows == nil {
		return nil
	}
	return translateError(rows.SampleRows(int(min(request.Limit, math.MaxInt32)), func(row vector.Row) error {
		sampled := &genpinv1.SampledRow{Id: row.ID, WrittenGeneration: row.Created, Document: &genpinv1.StoredDocument{}}
		if !request.OnlyLabels {
			sampled.Document.Vector = row.Vector
			return visit(sampled)
		}
		body, bodyGeneration, err := s.getBody(row.ID, max(generation, s.floor.Load()), nil)
		if err != nil || bodyGeneration == 0 || storewire.IsMark(body) {
			return err
		}
		withoutText, _ := storewire.SplitDocument(body)
		if err := sampled.Document.UnmarshalVT(withoutText); err != nil {
			return err
		}
		return visit(sampled)
	}))
}
