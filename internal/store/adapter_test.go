package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

// adapterBackend has only the methods of an adapter, and shares nothing with the host's other shards.
type adapterBackend struct {
	storekit.Backend
	disk    *local.Disk
	inner   *local.Backend
	index   *document.Index
	isError func() bool
}

func (b *adapterBackend) Lookup(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) error {
	if b.isError() {
		return errors.New("the database is down")
	}
	return b.Backend.Lookup(ctx, lookups, results)
}

func (b *adapterBackend) Search(_ context.Context, queries []*genpinv1.SearchQuery) (results []storekit.SearchResult) {
	stores := []*document.Store{b.inner.GetEngine().(*document.Store)}
	for _, query := range queries {
		found := b.index.Search(context.Background(), []document.Query{{Request: query, Stores: stores}})[0]
		if b.isError() {
			found.Err = errors.New("the database is down")
		}
		results = append(results, storekit.SearchResult{
			Hits: found.Hits, InvalidDocumentCount: found.InvalidDocumentCount, MissingVectorCount: found.MissingVectorCount,
			Err: found.Err, Release: found.Release,
		})
	}
	return results
}

func (b *adapterBackend) ListCapabilities() []storekit.Capability { return b.inner.ListCapabilities() }

func (b *adapterBackend) Close() error {
	defer b.disk.Close()
	return b.Backend.Close()
}

func TestAdapterServesSeveralShards(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_DOCUMENT, hostShardCount, nil)
		f.EnableMarks()
		f.EnableDocumentProperties()
		f.EnableDocumentsWithoutVector()
		f.EnableNamedVector()
		outage, startOutage := context.WithCancel(context.Background())
		defer startOutage()
		run := func(ctx context.Context, n *node.Node) error {
			return store.RunAdapter(ctx, n, func(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
				b := &adapterBackend{index: document.NewIndex(document.Options{}), isError: func() bool { return shard.Shard == 1 && outage.Err() != nil }}
				options := local.Options{
					FS: n.FS, Directory: fmt.Sprint("/adapter-", shard.Shard),
					OpenEngine: func(string) (mvcc.Engine, error) { return b.index.NewStore(mvcc.NewMemoryEngine()), nil },
				}
				err := wal.CreateDirectory(n.FS, options.Directory)
				if err == nil {
					b.disk, err = local.Open(options)
				}
				if err != nil {
					return nil, err
				}
				b.inner = b.disk.OpenBackend(shard)
				b.Backend = b.inner
				return b, nil
			})
		}
		f.first.Instance = nodetest.Start(t, f.Config, f.first.name, run, vfs.NewMem())
		head := f.appendToEveryShard()
		f.first.RequireCorrect(1, f.first.waitForHead())
		f.first.RequireOutcome(head+100, apierror.StoreLagging)
		startOutage()
		f.first.requireShardFails(head, 1, apierror.StoreUnavailable)

		f.AssignShard(f.first.name, 1, false)
		f.WaitUntil("shard 1 is removed", func() bool { return f.GetShardReport(f.first.name, 1) == nil })
		head = f.appendToEveryShard()
		f.first.waitForShards(head, 0, 2)
		f.first.requireShardFails(head, 1, apierror.StoreUnavailable)
	})
}

// closingBackend also closes the disk of its shard.
type closingBackend struct {
	storekit.Backend
	disk *local.Disk
}

func (b closingBackend) Close() error {
	defer b.disk.Close()
	return b.Backend.Close()
}

func TestAdapterWithAnEmptyDirectoryDeletesAShardThatHasMovedAway(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_GRAPH, hostShardCount, nil)
		name, database := f.first.name, vfs.NewMem()
		openBackend := func(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
			options := local.Options{
				FS: database, Directory: fmt.Sprint("/adapter-", shard.Shard),
				OpenEngine: func(string) (mvcc.Engine, error) { return mvcc.NewMemoryEngine(), nil },
			}
			if err := wal.CreateDirectory(database, options.Directory); err != nil {
				return nil, err
			}
			disk, err := local.Open(options)
			if err != nil {
				return nil, err
			}
			return closingBackend{disk.OpenBackend(shard), disk}, nil
		}
		run := func(ctx context.Context, n *node.Node) error { return store.RunAdapter(ctx, n, openBackend) }
		stopAndLoadState := func() *genpinv1.ReplicaState {
			f.first.Stop()
			f.ForgetReport(name)
			backend, err := openBackend(host.GetShardIdentity(f.first.Node, 1))
			require.NoError(t, err)
			defer backend.Close()
			state, err := backend.Load(t.Context())
			require.NoError(t, err)
			return state
		}
		f.first.Instance = nodetest.Start(t, f.Config, name, run, vfs.NewMem())
		f.first.waitForShards(f.appendToEveryShard(), 0, 1, 2)
		f.WaitUntil("the backup location lists the shards", func() bool {
			shards, _ := backup.ReadAdapterShards(t.Context(), f.Config, name)
			return len(shards) == hostShardCount
		})
		require.NotZero(t, stopAndLoadState().Generation)

		f.Config.FindNode(name).Shards = []int{0, 2}
		f.AssignShard(name, 1, false)
		f.first.Instance = nodetest.Start(t, f.Config, name, run, vfs.NewMem())
		f.WaitForErasureObstacle(name, "")
		f.WaitUntil("the backup location lacks shard 1", func() bool {
			shards, _ := backup.ReadAdapterShards(t.Context(), f.Config, name)
			return slices.Equal(shards, []uint32{0, 2})
		})
		require.Zero(t, stopAndLoadState().Generation)
	})
}
