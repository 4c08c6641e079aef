package restore_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

var checkpointInterval = flag.Duration("checkpoint-interval", 5*time.Second, "checkpoint.interval of the clusters that write backups")

func useFrequentBackups(config *cluster.Config) { config.Checkpoint.Interval = *checkpointInterval }

func useDefaults(*cluster.Config) {}

func TestLostClusterIsRestoredTwice(t *testing.T) {
	shape := cluster.Shape{
		OutboxSetCount: 2, OutboxNodeCount: 3, CoordinatorCount: 3, FeatureShardCount: 2, GraphShardCount: 3, FeatureShardsPerHost: 2, GraphShardsPerHost: 2,
	}
	c := startCluster(t, shape, useFrequentBackups)
	streams := newModel()
	for round := range 2 {
		writes := streams.startLoad(c)
		writes.waitForTransactions(c, 100)
		// The writer of each set's archive is among these.
		for _, spec := range c.Config.ListOutboxNodes() {
			require.NoError(t, c.Kill(spec.Name))
			require.NoError(t, c.Start(spec.Name))
			require.NoError(t, c.WaitUntilServing(c.ctx))
		}
		staging, err := c.client.OpenProducer(c.ctx, "staging")
		require.NoError(t, err)
		require.NoError(t, staging.Stage(c.ctx, []*genpinv1.Event{newNode("uncommitted", "")}))
		require.NoError(t, staging.Flush(c.ctx))
		staged, err := c.client.GetStream(c.ctx, "staging")
		require.NoError(t, err)
		backfillName := fmt.Sprint("unfinished-", round)
		_, err = c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, backfillName)
		require.NoError(t, err)
		trimmed := writes.waitForTransactions(c, streamCount**blockCount)
		c.waitForTrim(trimmed)
		read, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
		require.NoError(t, err)

		c.loseDisks()
		writes.abandon()
		c.requireRefusedStart("genpin restore --config CLUSTER_FILE --from " + c.Config.ClusterID)
		c.requireFailedRestore(c.Config.ClusterID, "put a new one in it")
		lostID := c.renameCluster(fmt.Sprint("restored-", round))
		result := c.runRestore(lostID)
		require.Equal(t, result, c.runRestore(lostID), "a repeated restore")
		require.GreaterOrEqual(t, result.RestoredGeneration, trimmed)
		require.Greater(t, result.FirstGeneration, writes.newestReceipt.Load().Generation)
		require.Equal(t, []map[string]string{{"store": "graph", "name": backfillName}}, result.UnfinishedBackfills)
		t.Logf("%d acknowledged transactions were not archived", streams.rewind(c, result))

		c.startRestored(result)
		streams.requireEqual(c, "")
		for _, request := range []*genpinv1.GetContextRequest{
			{LeaseToken: read.LeaseToken}, {SessionToken: read.SessionToken}, {SessionToken: writes.newestReceipt.Load().SessionToken},
		} {
			request.Features = &genpinv1.FeatureQuery{EntityId: "any"}
			_, err := c.client.GetContext(c.ctx, request)
			require.ErrorContains(t, err, "the token belongs to another cluster")
		}
		err = cmp.Or(staging.Commit(c.ctx, nil, nil), staging.Flush(c.ctx))
		require.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err), "a producer of the lost cluster")
		_, err = genpinv1.NewAppendServiceClient(nodetest.Dial(t, c.Config, "outbox-0")).Append(c.ctx, &genpinv1.AppendRequest{
			Stream: "staging", Epoch: staged.Epoch, FirstSequence: staged.NextSequence,
			Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{newNode("uncommitted", "")}}},
		})
		require.Equal(t, apierror.StreamFenced, apierror.GetReason(err), "such a producer that names no cluster")
		staging.Close()
		c.requireFailedRestore(lostID, "put a new cluster_id in the cluster file")
	}
	writes := streams.startLoad(c)
	writes.waitForTransactions(c, 100)
	streams.requireEqual(c, writes.finish(c).SessionToken)
}

// TestRestoreUnderLoad also gives the time of a larger restore. See journal/archive-and-restore.md for its flags.
func TestRestoreUnderLoad(t *testing.T) {
	for _, driver := range []string{"file", "s3"} {
		t.Run(driver, func(t *testing.T) {
			shape := cluster.Shape{FeatureShardCount: 12, GraphShardCount: 12, FeatureShardsPerHost: 12, GraphShardsPerHost: 12}
			c := startCluster(t, shape, func(config *cluster.Config) {
				useFrequentBackups(config)
				config.LeaseTTL = time.Second
				config.GrantWindow = time.Second
				config.Margin = time.Second
				if driver == "s3" {
					config.BackupURL = backuptest.StartFakeS3(t)
				}
			})
			streams := newModel()
			writes := streams.startLoad(c)
			c.waitForTrim(1)
			writes.waitForTransactions(c, streamCount**blockCount)
			c.loseDisks()
			writes.abandon()

			startTime := time.Now()
			result := c.runRestore(c.renameCluster("restored"))
			copyDuration := time.Since(startTime)
			c.startRestored(result)
			totalDuration := time.Since(startTime)
			lostCount := streams.rewind(c, result)
			t.Logf("%d items; genpin restore took %v, and the first read came after %v; %d of %d acknowledged transactions were not archived",
				streams.requireEqual(c, ""), copyDuration, totalDuration, lostCount, writes.acknowledgedCount.Load())
		})
	}
}

func TestRestoredClusterCanBeLostBeforeItsFirstBackup(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	streams := newModel()
	source, err := c.client.OpenProducer(c.ctx, "source", client.FollowSource())
	require.NoError(t, err)
	source.Close()
	for round := range 2 {
		writes := streams.startLoad(c)
		writes.waitForTransactions(c, 50)
		c.waitForArchive(writes.finish(c).Generation)
		c.loseDisks()
		result := c.runRestore(c.renameCluster(fmt.Sprint("restored-", round)))
		require.Zero(t, streams.rewind(c, result))
		c.startRestored(result)
		streams.requireEqual(c, "")
		c.waitUntil("staleness includes the source", func() bool {
			read, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
			return err == nil && read.PublicationBlocker.GetStream() == "source"
		})
	}
}

func TestDamageGivesAnEarlierGenerationOrAnError(t *testing.T) {
	c := startCluster(t, cluster.Shape{GraphShardCount: 2, GraphShardsPerHost: 1}, useFrequentBackups)
	streams := newModel()
	writes := streams.startLoad(c)
	c.waitForTrim(writes.waitForTransactions(c, 50))
	// Without stores the backups stay as they are, and the archive goes on.
	for _, spec := range c.Config.ListNodes() {
		if spec.Role == cluster.RoleStore {
			require.NoError(t, c.Kill(spec.Name))
		}
	}
	for range 3 {
		c.waitForArchive(writes.waitForTransactions(c, 200))
	}
	c.loseDisks()
	writes.abandon()
	lostID := c.renameCluster("intact")
	intact := c.runRestore(lostID)

	graph := c.Config.Stores.Graph
	c.Config.Stores.Graph.ShardCount = 1
	c.Config.Stores.Graph.Replicas = graph.Replicas[:1]
	c.renameCluster("other-counts")
	c.requireFailedRestore(lostID, "but the cluster file has")
	c.requireFailedRestore("misspelled", `backup_url has nothing of a cluster "misspelled"`)
	c.Config.Stores.Graph = graph

	c.renameCluster("damaged-backup")
	backups := c.listObjects(lostID, "graph-1", "*.verified")
	flipByte(t, strings.TrimSuffix(backups[len(backups)-1], ".verified")+".checkpoint")
	require.Equal(t, intact.RestoredGeneration, c.runRestore(lostID).RestoredGeneration, "the older backup and the archive reach as far")

	c.renameCluster("damaged-segment")
	segments := c.listObjects(lostID, "outbox-0", "*.segment")
	flipByte(t, segments[len(segments)-2])
	result := c.runRestore(lostID)
	require.Less(t, result.RestoredGeneration, intact.RestoredGeneration)
	require.Positive(t, streams.rewind(c, result))
	c.startRestored(result)
	streams.requireEqual(c, "")
	c.loseDisks()

	for _, path := range segments[:len(segments)-2] {
		flipByte(t, path)
	}
	c.renameCluster("impossible")
	c.requireFailedRestore(lostID, "no generation can be restored")
	c.requireRefusedStart("Repeat `genpin restore`")
}

func TestRestoreStopsBeforeAPartialTransactionAndSurvivesCrashes(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	streams := newModel()
	writes := streams.startLoad(c)
	writes.waitForTransactions(c, 50)
	before := writes.finish(c)
	producer, err := c.client.OpenProducer(c.ctx, "large")
	require.NoError(t, err)
	defer producer.Close()
	for part := range 48 {
		var events []*genpinv1.Event
		for index := range 64 {
			events = append(events, newNode(fmt.Sprint("large-", part, "-", index), strings.Repeat("x", 16<<10)))
		}
		require.NoError(t, producer.Stage(c.ctx, events))
	}
	require.NoError(t, producer.Commit(c.ctx, []byte("committed"), nil))
	require.NoError(t, producer.Flush(c.ctx))
	head, err := c.client.CreateSourceMarker(c.ctx)
	require.NoError(t, err)
	segments := c.waitForArchive(head)
	c.loseDisks()
	lostID := c.renameCluster("restored")

	// The archive loses what follows its first segment that ends inside the transaction.
	index := slices.IndexFunc(segments, func(segment backup.Segment) bool { return segment.Complete < segment.Through })
	require.GreaterOrEqual(t, index, 0, "segments: %v", segments)
	require.NoError(t, os.Remove(c.listObjects(lostID, "outbox-0", segments[index+1].String())[0]))

	// One attempt is killed as it begins, and one while it copies.
	for _, pattern := range []string{"restoring*", "*.segment*"} {
		command := c.newRestoreCommand(lostID)
		require.NoError(t, command.Start())
		for len(c.listObjects("restored", "*", pattern)) == 0 {
			require.NoError(t, c.ctx.Err())
		}
		require.NoError(t, command.Process.Kill())
		_ = command.Wait()
	}
	result := c.runRestore(lostID)
	require.Len(t, c.listObjects("restored", "outbox", "restoring"), 1, "the objects of the interrupted attempts are removed")
	require.Equal(t, segments[index].Complete, result.RestoredGeneration)
	require.GreaterOrEqual(t, result.RestoredGeneration, before.Generation)
	require.Zero(t, streams.rewind(c, result))
	c.startRestored(result)
	streams.requireEqual(c, "")
	state, err := c.client.GetStream(c.ctx, "large")
	require.NoError(t, err)
	require.EqualValues(t, 1, state.NextSequence)
	require.Empty(t, state.SourceCheckpoint)
	require.Zero(t, state.StagedPartCount)
}

func TestInitialLoadContinuesAfterARestore(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		useFrequentBackups(config)
		config.InitialLoad = true
	})
	streams := newModel()
	writes := streams.startLoad(c)
	c.waitForTrim(writes.waitForTransactions(c, 50))
	c.loseDisks()
	writes.abandon()
	streams.rewind(c, c.runRestore(c.renameCluster("restored")))
	require.NoError(t, c.StartAll())
	c.waitUntil("reads are refused", func() bool {
		_, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
		require.Error(t, err)
		return apierror.GetReason(err) == apierror.ClusterClosed
	})
	writes = streams.startLoad(c)
	writes.waitForTransactions(c, 50)
	writes.finish(c)
	opened, err := c.client.OpenCluster(c.ctx)
	require.NoError(t, err)
	c.waitUntil("the cluster is open", func() bool {
		_, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
		return err == nil
	})
	streams.requireEqual(c, opened.SessionToken)
}

func TestOutageOfTheBackupLocationLosesNothing(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useFrequentBackups)
	streams := newModel()
	writes := streams.startLoad(c)
	c.waitForTrim(writes.waitForTransactions(c, 50))
	// A link to a file fails every listing, read and write.
	c.linkBackupLocation(c.GetConfigPath())
	writes.waitForTransactions(c, 1000)
	receipt := writes.finish(c)
	streams.requireEqual(c, receipt.SessionToken)

	c.linkBackupLocation(c.backupDirectory)
	c.waitForArchive(receipt.Generation)
	c.loseDisks()
	result := c.runRestore(c.renameCluster("restored"))
	require.Zero(t, streams.rewind(c, result))
	c.startRestored(result)
	streams.requireEqual(c, "")
}
