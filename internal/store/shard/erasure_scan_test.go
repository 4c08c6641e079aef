package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// silentBackend answers no read before its context ends.
type silentBackend struct{ storekit.Backend }

func (silentBackend) OpenSnapshot(ctx context.Context) (storekit.Snapshot, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (silentBackend) Lookup(ctx context.Context, _ []storekit.Lookup, _ *storekit.Results) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestErasureTimesOutOnASilentBackend(t *testing.T) {
	mutation := &genpinv1.Mutation{Key: []byte("ann"), Subkey: []byte(storewire.ErasureSubkey), Delete: true}
	list, err := (&genpinv1.MutationList{Mutations: []*genpinv1.Mutation{mutation}}).MarshalVT()
	require.NoError(t, err)
	for _, store := range []genpinv1.Store{genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_FEATURE} {
		synctest.Test(t, func(t *testing.T) {
			s := &Shard{Identity: &genpinv1.ShardIdentity{Store: store}, Backend: silentBackend{}}
			s.view.Store(&View{ReplicaState: &genpinv1.ReplicaState{Generation: 1}})
			s.erasure.watchlist.Store(erasure.NewWatchlist(&erasure.WatchedKeys{}))
			startTime := time.Now()
			require.Error(t, s.ExpandErasures(t.Context(), &genpinv1.CommitBatch{
				AfterGeneration: 1, ThroughGeneration: 2, Slices: []*genpinv1.GenerationSlice{{Generation: 2, LiveMutations: list}},
			}))
			require.Equal(t, storageTimeout, time.Since(startTime))
		})
	}
}
