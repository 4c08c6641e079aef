package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/storetest"
)

// cleanupFixture is one graph host of a store with two shards.
type cleanupFixture struct {
	*storetest.Cluster
	t        *testing.T
	database *postgrestest.Server
	name     string
	instance *nodetest.Instance
}

func newCleanupFixture(t *testing.T) *cleanupFixture {
	t.Parallel()
	f := &cleanupFixture{t: t, database: postgrestest.Start(t)}
	f.Cluster = storetest.NewCluster(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) { storetest.SetShardCount(config, 2) })
	f.Config.Stores.Graph.PostgresURL = f.database.URL
	f.name = f.Replicas[0]
	f.AppendGenesis(true)
	f.AppendRandom(30)
	return f
}

// startHost waits until the host has all generations.
func (f *cleanupFixture) startHost(engine cluster.Engine, shards ...int) {
	f.Config.Stores.Graph.Engine = engine
	f.Config.FindNode(f.name).Shards = shards
	f.instance = nodetest.Start(f.t, f.Config, f.name, store.Run, nil)
	for _, shard := range shards {
		f.WaitUntil("the shard has the head", func() bool {
			return f.GetShardReport(f.name, uint32(shard)).GetDurableGeneration() == f.GetHead()
		})
	}
}

func (f *cleanupFixture) stopHost() {
	f.instance.Stop()
	f.ForgetReport(f.name)
}

func (f *cleanupFixture) removeDirectory() {
	require.NoError(f.t, os.RemoveAll(filepath.Dir(f.instance.Directory)))
}

// hasRows looks in the schema whose name ends with suffix.
func (f *cleanupFixture) hasRows(suffix string) (hasRows bool) {
	query := `SELECT EXISTS (SELECT FROM "genpin_` + f.name + suffix + `".versions)`
	require.NoError(f.t, connectDatabase(f.t, f.database.URL).QueryRow(f.t.Context(), query).Scan(&hasRows))
	return hasRows
}

func (f *cleanupFixture) releaseShard(shard uint32) {
	f.AssignShard(f.name, shard, false)
	f.WaitUntil("the shard is not reported", func() bool { return f.GetShardReport(f.name, shard) == nil })
}

func TestReleasedShardIsDeletedAfterAnOutage(t *testing.T) {
	f := newCleanupFixture(t)
	f.startHost(cluster.EnginePostgres, 0, 1)
	f.WaitForErasureObstacle(f.name, "")
	require.True(t, f.hasRows("_shard_1"))
	f.database.Crash()
	f.releaseShard(1)
	f.WaitForErasureObstacle(f.name, "cannot delete the data of shard 1")
	f.database.Restart()
	f.WaitForErasureObstacle(f.name, "")
	require.False(t, f.hasRows("_shard_1"))
}

func TestHostWithAnEmptyDirectoryFindsItsSchemas(t *testing.T) {
	f := newCleanupFixture(t)
	f.startHost(cluster.EnginePostgres, 0, 1)
	f.stopHost()
	f.removeDirectory()

	// Shard 0 is now the only one, so its schema has another name.
	f.startHost(cluster.EnginePostgres, 0)
	f.WaitForErasureObstacle(f.name, "")
	require.False(t, f.hasRows("_shard_0"))
	require.True(t, f.hasRows("_shard_1"), "only the coordinator releases a shard")
	require.NotNil(t, f.GetShardReport(f.name, 1))
	f.releaseShard(1)
	f.WaitForErasureObstacle(f.name, "")
	require.False(t, f.hasRows("_shard_1"))
	require.True(t, f.hasRows(""))
}

func TestDataOfAPreviousEngineIsDeletedOrReported(t *testing.T) {
	f := newCleanupFixture(t)
	f.startHost(cluster.EngineDisk, 0, 1)
	f.stopHost()
	f.startHost(cluster.EnginePostgres, 0, 1)
	f.WaitForErasureObstacle(f.name, "")
	paths, err := filepath.Glob(filepath.Join(f.instance.Directory, "*"))
	require.NoError(t, err)
	recordPath := filepath.Join(f.instance.Directory, "adapter-shards")
	require.Equal(t, []string{recordPath}, paths)

	f.stopHost()
	f.startHost(cluster.EngineMemory, 0, 1)
	f.WaitForErasureObstacle(f.name, recordPath)
	require.NoError(t, os.Remove(recordPath))
	f.WaitForErasureObstacle(f.name, "")
}
