package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/storekit"
)

// processorsPerSpanGoroutine leaves processors for receiving and logging a span, for faulting in its memory, and for
// reads. The runtime polls the network only every 10 ms while none is idle. See journal/staged-transactions.md.
const processorsPerSpanGoroutine = 4

// builtinStorage is the host.Storage of the memory and disk engines.
type builtinStorage struct {
	node    *node.Node
	isGraph bool
	disk    *local.Disk
	// index is nil unless this is a document host.
	index *document.Index
	// pool is nil for the memory engine.
	pool *mvcc.DiskPool
}

func runBuiltin(ctx context.Context, n *node.Node, engine cluster.Engine) (err error) {
	s := &builtinStorage{node: n, isGraph: n.Spec.Store == cluster.StoreGraph}
	if engine == cluster.EngineDisk {
		s.openPool(n)
		defer s.pool.Close()
	}
	if n.Spec.Store == cluster.StoreDocument {
		options := document.Options{Logger: n.Logger}
		if engine == cluster.EngineDisk {
			options.KeepsBodiesInEngine = true
			options.SpillDirectory = n.Directory
		}
		s.index = document.NewIndex(options)
	}
	options := local.Options{
		FS: n.FS, Directory: n.Directory, OpenEngine: s.openEngine, Checkpoint: n.Config.Checkpoint, Logger: n.Logger, Faults: n.Faults,
	}
	if n.Format1Shard != nil {
		options.Format1Shard = host.GetShardIdentity(n, uint32(*n.Format1Shard))
	}
	if s.disk, err = local.Open(options); err != nil {
		return err
	}
	defer s.disk.Close()
	registerCounter(n, "checkpoints_total", "Local checkpoints written.", s.disk.GetCheckpointCount)
	registerCounter(n, "log_bytes_total", "Bytes replayed from and appended to the commit log.", s.disk.GetLogByteCount)
	registerGauge(n, "disk_bytes", "The size of the files in the data directory.", s.disk.MeasureFiles)

	ctx, cancel := context.WithCancel(ctx)
	var checkpointing sync.WaitGroup
	checkpointing.Go(func() { s.disk.RunCheckpointer(ctx) })
	defer checkpointing.Wait()
	defer cancel()
	if s.index != nil {
		return host.Run(ctx, n, documentStorage{s})
	}
	return host.Run(ctx, n, s)
}

func registerCounter(n *node.Node, name, help string, getValue func() uint64) {
	options := prometheus.CounterOpts{Name: host.MetricPrefix + name, Help: help}
	promauto.With(n.Metrics).NewCounterFunc(options, func() float64 { return float64(getValue()) })
}

func registerGauge(n *node.Node, name, help string, getValue func() int64) {
	options := prometheus.GaugeOpts{Name: host.MetricPrefix + name, Help: help}
	promauto.With(n.Metrics).NewGaugeFunc(options, func() float64 { return float64(getValue()) })
}

func (s *builtinStorage) openPool(n *node.Node) {
	cacheBytes := int64(n.Config.GetStore(n.Spec.Store).GetCacheSize())
	s.pool = mvcc.NewDiskPool(cacheBytes)
	n.Logger.Info("using the disk engine", "cache_size", cacheBytes, "io_uring", s.pool.UsesIOURing())
	for purpose := range mvcc.ReadPurposeCount {
		promauto.With(n.Metrics).NewCounterFunc(prometheus.CounterOpts{
			Name: host.MetricPrefix + "disk_reads_total", Help: "Reads from segment files.",
			ConstLabels: prometheus.Labels{"purpose": purpose.String()},
		}, func() float64 { return float64(s.pool.GetReadCount(purpose)) })
	}
	registerGauge(n, "cached_bytes", "The size of the blocks in the cache.", s.pool.GetCachedBytes)
}

func (s *builtinStorage) openEngine(directory string) (mvcc.Engine, error) {
	switch {
	case s.pool != nil && s.index != nil:
		return s.index.NewDiskStore(mvcc.NewDiskEngine(s.pool, s.node.FS, directory)), nil
	case s.pool != nil:
		return mvcc.NewDiskEngine(s.pool, s.node.FS, directory), nil
	case s.index != nil:
		return s.index.NewStore(mvcc.NewMemoryEngine()), nil
	case s.isGraph:
		return mvcc.NewGraphMemoryEngine(), nil
	}
	return mvcc.NewMemoryEngine(), nil
}

func (s *builtinStorage) ListShards() ([]cluster.ShardID, error) { return s.disk.ListShards() }

func (*builtinStorage) DiscoverShards(context.Context) ([]cluster.ShardID, error) { return nil, nil }

func (s *builtinStorage) RemoveStrayData(context.Context) error {
	if err := s.disk.RemoveUnusedLog(); err != nil {
		return fmt.Errorf("it cannot delete its commit log: %w", err)
	}
	return checkNoAdapterData(s.node)
}

func (s *builtinStorage) OpenBackend(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
	return s.disk.OpenBackend(shard), nil
}

func (s *builtinStorage) RemoveBackend(_ context.Context, _ cluster.ShardID, backend storekit.Backend) error {
	return s.disk.RemoveBackend(backend.(*local.Backend))
}

func (s *builtinStorage) Commit(_ context.Context, backends []storekit.Backend, batches []*genpinv1.CommitBatch, isInSpan bool, results []error) {
	localBackends := make([]*local.Backend, len(backends))
	for index, backend := range backends {
		localBackends[index] = backend.(*local.Backend)
	}
	maxGoroutineCount := len(backends)
	if isInSpan {
		maxGoroutineCount = max(runtime.GOMAXPROCS(0)/processorsPerSpanGoroutine, 1)
	}
	s.disk.Commit(localBackends, batches, maxGoroutineCount, results)
}

func (s *builtinStorage) IsQuick(searches []*genpinv1.SearchQuery) bool {
	return len(searches) == 0 || s.index == nil || s.index.IsQuick(searches)
}

func (s *builtinStorage) Search(ctx context.Context, searches []host.Search) {
	queries := make([]document.Query, 0, len(searches))
	var stores []*document.Store
	var storesBackends []storekit.Backend
	for index := range searches {
		search := &searches[index]
		if !slices.Equal(search.Backends, storesBackends) {
			stores = listDocumentStores(search.Backends)
			storesBackends = search.Backends
		}
		if unloadedIndex := slices.Index(stores, nil); unloadedIndex >= 0 {
			search.Result.Err = mvcc.ErrClosed
			search.FailedIndex = unloadedIndex
		} else {
			queries = append(queries, document.Query{Request: search.Query, Stores: stores})
		}
	}
	results := s.index.Search(ctx, queries)
	queryIndex := 0
	for index := range searches {
		search := &searches[index]
		if search.Result.Err != nil {
			continue
		}
		result := results[queryIndex]
		if errors.Is(result.Err, document.ErrInvalidQuery) {
			result.Err = fmt.Errorf("%w: %w", storekit.ErrInvalidQuery, result.Err)
		}
		search.Result = storekit.SearchResult{
			Hits: result.Hits, InvalidDocumentCount: result.InvalidDocumentCount, MissingVectorCount: result.MissingVectorCount,
			KeywordWeights: result.KeywordWeights, IsDeclined: result.IsDeclined, Err: result.Err, Release: result.Release,
		}
		if result.FailedStore != nil {
			search.FailedIndex = slices.Index(queries[queryIndex].Stores, result.FailedStore)
		}
		queryIndex++
	}
}

// listDocumentStores returns nil for a backend that is not loaded.
func listDocumentStores(backends []storekit.Backend) []*document.Store {
	stores := make([]*document.Store, len(backends))
	for index, backend := range backends {
		stores[index], _ = backend.(*local.Backend).GetEngine().(*document.Store)
	}
	return stores
}
