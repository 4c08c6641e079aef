package host

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/storekit"
)

// Storage provides the backends of a host, and the operations that span several of them. It is safe for concurrent use.
type Storage interface {
	// ListShards returns the shards that are known to have data.
	ListShards() ([]cluster.ShardID, error)
	// DiscoverShards returns further shards that have data. Unlike ListShards it may fail for a while, and is then repeated.
	DiscoverShards(ctx context.Context) ([]cluster.ShardID, error)
	// RemoveStrayData deletes what earlier processes have left, and what belongs to no shard of ListShards or DiscoverShards.
	RemoveStrayData(ctx context.Context) error
	// OpenBackend returns the backend of a shard, which has not been loaded.
	OpenBackend(shard *genpinv1.ShardIdentity) (storekit.Backend, error)
	// RemoveBackend deletes the data of backend and closes it. After an error, it is repeated or backend is closed.
	RemoveBackend(ctx context.Context, shard cluster.ShardID, backend storekit.Backend) error
	// Commit is Backend.Commit of batches[i] on backends[i]. It stores each result in results[i]. isInSpan says that
	// the batches are part of a large transaction, which arrives as fast as it is applied while reads go on.
	Commit(ctx context.Context, backends []storekit.Backend, batches []*genpinv1.CommitBatch, isInSpan bool, results []error)
	// Search sets the result of each search. It is called for the document store only.
	Search(ctx context.Context, searches []Search)
	// IsQuick reports whether lookups and the given searches take about a millisecond at most, and never block.
	IsQuick(searches []*genpinv1.SearchQuery) bool
}

// Maintainer is a Storage with a background task that depends on the state of the host's shards.
type Maintainer interface {
	// StartMaintenance is called before the host serves, so it may register services. The host runs the result until ctx ends.
	StartMaintenance(listShards func() []*shard.Shard) (run func(ctx context.Context) error)
}

// Search asks for the top k documents of several shards together.
type Search struct {
	Query *genpinv1.SearchQuery
	// Backends is not empty.
	Backends []storekit.Backend

	Result storekit.SearchResult
	// FailedIndex is the index in Backends that Result.Err came from, or 0.
	FailedIndex int

	// shardIndexes has the index of the shard of each of Backends.
	shardIndexes []uint32
}
