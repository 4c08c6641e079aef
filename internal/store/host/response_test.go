package host

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/storekit"
)

const (
	groupCount   = 4
	batchLookups = 16
)

// newLoadedService returns a host whose generation 1 has keyCount keys with groupCount rows of 200 bytes.
func newLoadedService(t testing.TB, keyCount int) *Host {
	return newLoadedHost(t, keyCount, &genpinv1.ReplicaState{HistoryId: 1, Generation: 1, Floor: 1})
}

// newLoadedHost is newLoadedService with one shard for each element of states. Each shard has all keys.
func newLoadedHost(t testing.TB, keyCount int, states ...*genpinv1.ReplicaState) *Host {
	config := nodetest.NewConfig(t, cluster.Shape{FeatureShardCount: len(states)})
	n, err := node.New(config, config.Stores.Feature.Replicas[0].Name, node.Options{FS: vfs.NewMem(), LogHandler: slog.DiscardHandler})
	require.NoError(t, err)
	disk, err := local.Open(local.Options{
		FS: n.FS, Directory: n.Directory, Checkpoint: config.Checkpoint, Logger: n.Logger,
		OpenEngine: func(string) (mvcc.Engine, error) { return mvcc.NewMemoryEngine(), nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		disk.Close()
		require.NoError(t, n.Close())
	})
	h := newHost(n, nil)
	isServing := make(chan struct{})
	h.environment.FollowOutbox = func(ctx context.Context, _ *shard.Shard) error {
		isServing <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	}
	for index, state := range states {
		backend := disk.OpenBackend(GetShardIdentity(n, uint32(index)))
		var running sync.WaitGroup
		t.Cleanup(func() {
			running.Wait()
			require.NoError(t, backend.Close())
		})
		_, err = backend.Load(t.Context())
		require.NoError(t, err)
		keyIndex := 0
		require.NoError(t, backend.Restore(t.Context(), state, func() (chunk []byte, err error) {
			if keyIndex++; keyIndex > keyCount {
				return nil, io.EOF
			}
			for group := range groupCount {
				mutation := storekit.Mutation{Key: fmt.Append(nil, "customer-", keyIndex), Subkey: fmt.Append(nil, "group", group), Value: make([]byte, 200)}
				chunk = storekit.AppendVersion(chunk, storekit.Version{Mutation: mutation, Generation: 1})
			}
			return chunk, nil
		}))
		held := &heldShard{Shard: shard.New(h.environment, GetShardIdentity(n, uint32(index)), backend), engineBackend: backend}
		h.shards.Store(h.shards.Load().withShard(held))
		running.Go(func() { assert.NoError(t, held.Run(t.Context())) })
		<-isServing
	}
	return h
}

func encodeRequest(t testing.TB, keyCount int, template *genpinv1.Lookup) []byte {
	request := &genpinv1.StoreReadRequest{}
	for range batchLookups {
		key := fmt.Append(nil, "customer-", 1+rand.IntN(keyCount))
		request.Lookups = append(request.Lookups, &genpinv1.Lookup{Generation: 1, Key: key, Subkeys: template.Subkeys, ScanLimit: template.ScanLimit})
	}
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	return encoded
}

// BenchmarkLookup measures everything between gRPC's receive and send, on uniform keys.
func BenchmarkLookup(b *testing.B) {
	const keyCount = 500_000
	service := newLoadedService(b, keyCount)
	for name, template := range map[string]*genpinv1.Lookup{"point": {Subkeys: [][]byte{[]byte("group2")}}, "scan": {ScanLimit: 100}} {
		requests := make([][]byte, 50_000)
		for index := range requests {
			requests[index] = encodeRequest(b, keyCount, template)
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var buffer []byte
			for index := 0; b.Loop(); index++ {
				batch := batchPool.Get().(*readBatch)
				if err := batch.decodeRequest(requests[index%len(requests)]); err != nil {
					b.Fatal(err)
				}
				buffer = service.encodeResponse(b.Context(), buffer, batch, nil)
				batch.releaseToPool()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchLookups), "ns/lookup")
		})
	}
}

// Any request that the decoder accepts gets a response that the standard protobuf library decodes.
func FuzzRequest(f *testing.F) {
	service := newLoadedService(f, 3)
	f.Add(encodeRequest(f, 4, &genpinv1.Lookup{Subkeys: [][]byte{{}, []byte("group1")}, ScanLimit: 2}))
	f.Add([]byte{0x1a, 0x02, 0x08, 0x01})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch, request, response := &readBatch{}, &genpinv1.StoreReadRequest{}, &genpinv1.StoreReadResponse{}
		if batch.decodeRequest(encoded) != nil {
			return
		}
		require.NoError(t, proto.Unmarshal(service.encodeResponse(t.Context(), nil, batch, nil), response))
		require.Len(t, response.Lookups, len(batch.lookups))
		require.Len(t, response.Searches, len(batch.searches))
		if request.UnmarshalVT(encoded) == nil {
			require.Len(t, response.Lookups, len(request.Lookups))
		}
	})
}
