package postgres_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/internal/store/storetest"
)

// startReplica runs a feature replica with `engine: postgres` on its own server.
func startReplica(t *testing.T) (*storetest.Cluster, *storetest.Reader, *postgrestest.Server) {
	t.Parallel()
	database := postgrestest.Start(t)
	c := storetest.NewCluster(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) {
		config.Stores.Feature.Engine = cluster.EnginePostgres
		config.Stores.Feature.Replicas[0].PostgresURL = database.URL
	})
	c.AppendGenesis(true)
	nodetest.Start(t, c.Config, c.Replicas[0], store.Run, nil)
	c.WaitForDurable(c.Replicas[0], c.AppendRandom(10))
	return c, c.NewReader(c.Replicas[0]), database
}

func TestDatabaseCrashesWhileApplying(t *testing.T) {
	c, reader, database := startReplica(t)
	for range 2 {
		c.AppendRandom(20)
		database.Crash()
		c.AppendRandom(1)
		reader.RequireOutcome(1, apierror.StoreUnavailable)
		c.WaitForPhase(c.Replicas[0], genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING)
		database.Restart()
		c.WaitForDurable(c.Replicas[0], c.GetHead())
	}
	waitUntilReadable(t, c, reader)
	reader.RequireCorrect(1, c.GetHead())
}

func TestHostKeepsEachShardInItsOwnSchema(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	c := storetest.NewCluster(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
		storetest.SetShardCount(config, 3)
		config.Stores.Graph.Engine = cluster.EnginePostgres
		config.Stores.Graph.PostgresURL = database.URL
	})
	c.AppendGenesis(true)
	name := c.Replicas[0]
	for range 2 {
		instance := nodetest.Start(t, c.Config, name, store.Run, nil)
		c.WaitForDurable(name, c.AppendRandom(10))
		c.NewReader(name).RequireCorrect(1, c.GetHead())
		instance.Stop()
		c.ForgetReport(name)
		c.TrimLog(c.GetHead())
	}
}

func waitUntilReadable(t *testing.T, c *storetest.Cluster, reader *storetest.Reader) {
	head := c.GetHead()
	c.WaitUntil("the head is readable", func() bool {
		outcomes, err := reader.CheckRequest(c.BuildRequest(head))
		require.NoError(t, err)
		return outcomes[head][""]
	})
}

// The replica keeps running, and idle, while its database is replaced by an old copy.
func TestDatabaseReturnsWithOldData(t *testing.T) {
	c, reader, database := startReplica(t)
	database.Stop()
	output, err := exec.Command("cp", "-Rp", database.DataDirectory, database.DataDirectory+".old").CombinedOutput()
	require.NoError(t, err, "%s", output)
	database.Restart()
	c.WaitForDurable(c.Replicas[0], c.AppendRandom(10))

	database.Crash()
	require.NoError(t, os.RemoveAll(database.DataDirectory))
	require.NoError(t, os.Rename(database.DataDirectory+".old", database.DataDirectory))
	database.Restart()
	waitUntilReadable(t, c, reader)
	reader.RequireCorrect(1, c.GetHead())
}

func TestCollectionRemovesHistoryAndDeletes(t *testing.T) {
	c, reader, database := startReplica(t)
	for range 3 {
		c.AppendLive(c.NewRandomMutations(2000)...)
	}
	head := c.AppendRandom(1000)
	c.WaitForDurable(c.Replicas[0], head)
	c.SetFloor(head)
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	var liveBytes uint64
	c.WaitUntil("each row has one version and no delete is left", func() bool {
		var garbageCount int
		require.NoError(t, connection.QueryRow(t.Context(), `
			SELECT count(*) - count(DISTINCT (key, subkey)) + count(*) FILTER (WHERE value IS NULL),
			       sum(length(key) + length(subkey) + length(value))
			FROM "genpin_feature-0-0".versions`).Scan(&garbageCount, &liveBytes))
		return garbageCount == 0
	})
	c.WaitForReport(c.Replicas[0], "the sizes of the table", func(report *genpinv1.ReplicaReport) bool {
		return report.HistoryBytes == 0 && report.LiveBytes == liveBytes
	})
	reader.RequireOutcome(head, "")
}

func TestOtherShardIsRefused(t *testing.T) {
	c, _, database := startReplica(t)
	backend := openDatabase(t, database.URL).NewBackend(c.Replicas[0], &genpinv1.ShardIdentity{ClusterId: "other"})
	_, err := backend.Load(t.Context())
	require.ErrorContains(t, err, "holds the data of")
}

// K1407
func TestOtherClusterEndsNoSession(t *testing.T) {
	c, _, database := startReplica(t)
	writer, err := connectDatabase(t, database.URL).Begin(t.Context())
	require.NoError(t, err)
	_, err = writer.Exec(t.Context(), `LOCK TABLE "genpin_feature-0-0".state IN ROW EXCLUSIVE MODE`)
	require.NoError(t, err)
	_, err = openDatabase(t, database.URL).NewBackend(c.Replicas[0], &genpinv1.ShardIdentity{ClusterId: "other"}).Load(t.Context())
	require.ErrorContains(t, err, "holds the data of")
	require.NoError(t, writer.Commit(t.Context()))
}

func TestInvalidURLIsNotRepeated(t *testing.T) {
	_, err := postgres.Open("postgres://user:secret@127.0.0.1:port/database")
	require.ErrorContains(t, err, "postgres_url")
	require.NotContains(t, err.Error(), "secret")
}

func TestHostKeepsMovedShardsAcrossRestarts(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	c := storetest.NewCluster(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
		storetest.SetShardCount(config, 2)
		config.Stores.Graph.Engine = cluster.EnginePostgres
		config.Stores.Graph.PostgresURL = database.URL
		config.Stores.Graph.Replicas[0].Shards = cluster.ShardList{0}
	})
	c.AppendGenesis(true)
	name, spec := c.Replicas[0], c.Config.Stores.Graph.Replicas[0]
	var instance *nodetest.Instance
	restartHost := func(shards ...int) {
		if instance != nil {
			instance.Stop()
			c.ForgetReport(name)
		}
		spec.Shards = shards
		instance = nodetest.Start(t, c.Config, name, store.Run, nil)
	}
	waitForShard := func(shard uint32) {
		head := c.AppendRandom(5)
		c.WaitUntil("the shard has the head", func() bool { return c.GetShardReport(name, shard).GetDurableGeneration() == head })
	}
	restartHost(0)
	waitForShard(0)
	c.AssignShard(name, 1, true)
	waitForShard(1)
	// The coordinator never trims past a shard, so shard 0 must have the head too.
	c.WaitUntil("shard 0 has the head", func() bool { return c.GetShardReport(name, 0).GetDurableGeneration() == c.GetHead() })

	// No directive names the shard to the restarted host, and only its schema has the trimmed generations.
	c.TrimLog(c.GetHead())
	c.UnassignShard(name, 1)
	restartHost(0)
	waitForShard(1)
	restartHost(1)
	waitForShard(1)
	waitForShard(0)
}

func TestEmptiedSchemaTakesAnotherShard(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	loadBackend(t, database.URL)
	for clusterID, expectedError := range map[string]string{"test": "", "other": "holds the data of"} {
		backend := openDatabase(t, database.URL).NewBackend("graph", &genpinv1.ShardIdentity{ClusterId: clusterID, Shard: 1})
		_, err := backend.Load(t.Context())
		require.NoError(t, backend.Close())
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}
