package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/storekit"
)

// adapterStorage is a host.Storage of backends that share nothing.
type adapterStorage struct {
	newBackend func(*genpinv1.ShardIdentity) (storekit.Backend, error)
	record     *adapterRecord
}

func (s adapterStorage) ListShards() (shards []cluster.ShardID, _ error) {
	for _, number := range s.record.HeldShards {
		shards = append(shards, cluster.UnpackShardID(number))
	}
	return shards, nil
}

func (s adapterStorage) OpenBackend(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
	backend, err := s.newBackend(shard)
	if err != nil {
		return nil, err
	}
	if shard.Store == genpinv1.Store_STORE_DOCUMENT {
		if err := checkDocumentBackend(backend, s.record.node.Config.Stores.Document.MissingCapabilities); err != nil {
			return nil, errors.Join(err, backend.Close())
		}
	}
	if err := s.record.setHeld(cluster.GetShardID(shard).Pack(), true); err != nil {
		return nil, errors.Join(err, backend.Close())
	}
	return backend, nil
}

// checkDocumentBackend refuses a backend that cannot search, or that the outbox could send a value that it does not
// understand. declaredMissing are the capabilities whose events the outbox refuses.
func checkDocumentBackend(backend storekit.Backend, declaredMissing []cluster.Capability) error {
	if _, isSearcher := backend.(storekit.Searcher); !isSearcher {
		return fmt.Errorf("the backend %T of a document shard is not a storekit.Searcher", backend)
	}
	var missingNames []string
	isUndeclared := false
	for _, capability := range cluster.Capabilities {
		if !storekit.HasCapability(backend, capability) {
			missingNames = append(missingNames, string(capability))
			isUndeclared = isUndeclared || !slices.Contains(declaredMissing, capability)
		}
	}
	if !isUndeclared {
		return nil
	}
	return fmt.Errorf("the backend %T of a document shard lacks capabilities; implement them and storekit.CapabilityLister, "+
		"or set \"stores.document.missing_capabilities: [%s]\" in the cluster file of every node, "+
		"so that the outbox refuses the events that need them", backend, strings.Join(missingNames, ", "))
}

func (s adapterStorage) RemoveBackend(ctx context.Context, shard cluster.ShardID, backend storekit.Backend) error {
	if err := emptyBackend(ctx, backend); err != nil {
		return err
	}
	if err := s.record.setHeld(shard.Pack(), false); err != nil {
		return err
	}
	if err := backend.Close(); err != nil {
		// No method may follow Close, and the data is gone.
		s.record.node.Logger.Warn("cannot close the backend of a removed shard", "shard", shard, "error", err)
	}
	return nil
}

func emptyBackend(ctx context.Context, backend storekit.Backend) error {
	// Load must be the first writer method, and the shard may have been stopped before its own call returned.
	if _, err := backend.Load(ctx); err != nil && !errors.Is(err, storekit.ErrCorrupt) {
		return err
	}
	return backend.Restore(ctx, &genpinv1.ReplicaState{}, func() ([]byte, error) { return nil, io.EOF })
}

// RemoveStrayData removes the files of a built-in engine that the host had before.
func (s adapterStorage) RemoveStrayData(context.Context) error {
	if err := local.RemoveFiles(s.record.node.FS, s.record.node.Directory); err != nil {
		return fmt.Errorf("it cannot delete the files of its previous engine: %w", err)
	}
	return nil
}

func (adapterStorage) Commit(ctx context.Context, backends []storekit.Backend, batches []*genpinv1.CommitBatch, _ bool, results []error) {
	var committing sync.WaitGroup
	for index := 1; index < len(backends); index++ {
		committing.Go(func() { results[index] = backends[index].Commit(ctx, batches[index]) })
	}
	results[0] = backends[0].Commit(ctx, batches[0])
	committing.Wait()
}

func (adapterStorage) IsQuick([]*genpinv1.SearchQuery) bool { return false }

// Search passes consecutive searches of the same shards to each backend in one call, and merges the results.
func (adapterStorage) Search(ctx context.Context, searches []host.Search) {
	for len(searches) > 0 {
		backends := searches[0].Backends
		var queries []*genpinv1.SearchQuery
		for _, search := range searches {
			if search.Query.SplitCount != searches[0].Query.SplitCount || !slices.Equal(search.Query.Shards, searches[0].Query.Shards) {
				break
			}
			queries = append(queries, search.Query)
		}
		for backendIndex, backend := range backends {
			for index, result := range backend.(storekit.Searcher).Search(ctx, queries) {
				mergeSearchResult(&searches[index], backendIndex, result)
			}
		}
		searches = searches[len(queries):]
	}
}

// mergeSearchResult adds the result of search.Backends[backendIndex] to those of the backends before it.
func mergeSearchResult(search *host.Search, backendIndex int, next storekit.SearchResult) {
	merged := &search.Result
	merged.InvalidDocumentCount += next.InvalidDocumentCount
	merged.MissingVectorCount += next.MissingVectorCount
	if releaseEarlier := merged.Release; releaseEarlier == nil {
		merged.Release = next.Release
	} else if next.Release != nil {
		merged.Release = func() {
			releaseEarlier()
			next.Release()
		}
	}
	switch {
	case merged.Err != nil:
	case next.Err != nil:
		merged.Err = next.Err
		search.FailedIndex = backendIndex
	case len(merged.Hits) == 0:
		merged.Hits = next.Hits
	default:
		hits := slices.Concat(merged.Hits, next.Hits)
		slices.SortFunc(hits, func(a, b *genpinv1.SearchHit) int {
			return cmp.Or(cmp.Compare(b.Score, a.Score), bytes.Compare(a.Id, b.Id))
		})
		merged.Hits = hits[:min(len(hits), int(search.Query.K))]
	}
}
