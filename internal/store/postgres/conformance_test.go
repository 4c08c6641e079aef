package postgres_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
	"github.com/bilmora/genpin/storekit/conformance"
	"github.com/bilmora/genpin/storekit/server"
)

// TestConformance uses the public packages as the test of any other adapter would.
func TestConformance(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t, "max_connections=500")
	var schemaNames sync.Map
	var startCount atomic.Int64
	startReplica := func(t *testing.T, replica conformance.Replica) func() {
		schemaName, _ := schemaNames.LoadOrStore(replica.DataDirectory, fmt.Sprint("replica-", startCount.Add(1)))
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			connections, err := postgres.Open(database.URL)
			if !assert.NoError(t, err) {
				return
			}
			defer connections.Close()
			options := server.Options{ClusterFile: replica.ClusterFile, NodeName: replica.Name}
			assert.NoError(t, server.Run(ctx, options, func(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
				return connections.NewBackend(schemaName.(string), shard), nil
			}))
		})
		return func() {
			cancel()
			running.Wait()
		}
	}
	for _, store := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH} {
		t.Run(store.String(), func(t *testing.T) {
			t.Parallel()
			conformance.Run(t, store, startReplica)
		})
	}
}
