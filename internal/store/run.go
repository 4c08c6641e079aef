// Package store is the runtime of a store replica. It follows the outbox, reports progress to the coordinator,
// answers reads, and restores and backs up a storekit.Backend.
//
// Invariants:
//   - A generation or floor is visible to reads and reports only after the backend has committed it, and the backend
//     collects only below a visible floor.
//   - A query is answered only if floor <= generation <= durable generation held before and after it was read, and
//     the data was not replaced in between.
//   - Generations are committed without gaps and from one history. Data of another history is never discarded.
//   - One goroutine calls the backend's writer methods.
package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
)

// Failpoints of a replica. Package local adds two for checkpoints.
const (
	// FailpointReadAdmitted lies between the first floor check of a batch and its reads.
	FailpointReadAdmitted = "store.read_admitted"
	// FailpointCommitted lies between a commit and its report.
	FailpointCommitted = "store.committed"
	// FailpointRestoreChunk precedes each chunk of a restore.
	FailpointRestoreChunk = "store.restore_chunk"
)

const pebbleCacheBytes = 512 << 20

var storeByKind = map[cluster.StoreKind]genpinv1.Store{
	cluster.StoreFeature:  genpinv1.Store_STORE_FEATURE,
	cluster.StoreGraph:    genpinv1.Store_STORE_GRAPH,
	cluster.StoreDocument: genpinv1.Store_STORE_DOCUMENT,
}

// GetShardIdentity returns the identity of the shard that the replica spec holds.
func GetShardIdentity(config *cluster.Config, spec *cluster.Node) *genpinv1.ShardIdentity {
	return &genpinv1.ShardIdentity{
		ClusterId:  config.ClusterID,
		Store:      storeByKind[spec.Store],
		Shard:      uint32(spec.Shard),
		ShardCount: uint32(config.GetStore(spec.Store).ShardCount),
	}
}

// Run runs a replica on the engine that the cluster file names, until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	engine, shard := n.Config.GetStore(n.Spec.Store).Engine, GetShardIdentity(n.Config, n.Spec)
	if engine == cluster.EnginePostgres {
		backend, err := postgres.New(n.Config.GetStore(n.Spec.Store).GetPostgresURL(n.Spec), n.Name, shard)
		if err != nil {
			return err
		}
		return RunBackend(ctx, n, backend)
	}
	backend := local.New(local.Options{
		FS: n.FS, Directory: n.Directory, Shard: shard,
		OpenEngine: func() (mvcc.Engine, error) { return openEngine(n, engine) },
		Checkpoint: n.Config.Checkpoint, Logger: n.Logger, Faults: n.Faults,
	})
	registerLocalMetrics(n.Metrics, backend)
	return runReplica(ctx, n, backend, engine == cluster.EngineMemory)
}

func openEngine(n *node.Node, kind cluster.Engine) (engine mvcc.Engine, err error) {
	if kind == cluster.EngineMemory {
		engine = mvcc.NewMemoryEngine()
	} else {
		engine, err = mvcc.OpenPebbleEngine(mvcc.PebbleOptions{
			FS: n.FS, Directory: n.FS.PathJoin(n.Directory, "pebble"), CacheBytes: pebbleCacheBytes,
		})
	}
	if err != nil || n.Spec.Store != cluster.StoreDocument {
		return engine, err
	}
	return document.NewStore(engine, document.Options{CoreCount: runtime.GOMAXPROCS(0), KeepsBodiesInEngine: kind != cluster.EngineMemory}), nil
}

// RunBackend runs a replica on backend until ctx ends, and closes backend.
func RunBackend(ctx context.Context, n *node.Node, backend storekit.Backend) error {
	return runReplica(ctx, n, backend, false)
}

// runReplica answers lookups on the goroutine of their stream if isInMemory is set.
func runReplica(ctx context.Context, n *node.Node, backend storekit.Backend, isInMemory bool) (err error) {
	defer func() { err = errors.Join(err, backend.Close()) }()
	r := newReplica(n, backend)
	reads := &readService{replica: r, isInline: isInMemory}
	if n.Spec.Store == cluster.StoreDocument {
		var isSearcher bool
		if reads.searcher, isSearcher = backend.(storekit.Searcher); !isSearcher {
			return fmt.Errorf("node %q is a document replica, but its backend %T is not a storekit.Searcher", n.Name, backend)
		}
	}
	genpinv1.RegisterStoreServiceServer(n.GRPC, reads)
	genpinv1.RegisterCheckpointServiceServer(n.GRPC, &transferService{replica: r})

	group, groupContext := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{n.Serve, r.runWriter, r.ticker.run, r.reporter.runCalls, r.runBackups} {
		group.Go(func() error { return run(groupContext) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
