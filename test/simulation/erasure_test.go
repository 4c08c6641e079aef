package simulation_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/erasure/planted"
	"github.com/bilmora/genpin/test/simulation"
)

const erasureDeadline = 64 * time.Second

// erasureTest has the planted values. Its checkpoint interval is far above the deadline, so only rounds replace files.
type erasureTest struct{ *simulation.Cluster }

func runErasureTest(t *testing.T, seed uint64, engine cluster.Engine, scenario func(erasureTest)) {
	runErasureTestWithRetention(t, seed, engine, 0, scenario)
}

func runErasureTestWithRetention(t *testing.T, seed uint64, engine cluster.Engine, archiveRetention time.Duration, scenario func(erasureTest)) {
	t.Parallel()
	if testing.Short() && t.Name() != "TestErasureSurvivesCrashes/disk" {
		t.Skip("the test simulates minutes")
	}
	shape := simulation.DefaultShape
	shape.GatewayCount = 1
	shape.OutboxSetCount = 1 + int(seed%2)
	shape.PartitionCount = 2
	configure := func(config *cluster.Config) {
		audit.SetLeaseTTL(config, 3*time.Second)
		config.ErasureDeadline = erasureDeadline
		config.ArchiveRetention = archiveRetention
		config.Checkpoint.Interval = time.Hour
		for _, kind := range cluster.StoreKinds {
			config.GetStore(kind).Engine = engine
		}
	}
	simulation.Run(t, simulation.Options{Seed: seed, Shape: shape, Configure: configure}, func(c *simulation.Cluster) {
		c.WaitForOutput("schema extend -", planted.Schema, "UNIQUE KEY")
		c.WaitForOutput("append -", planted.Puts, "generation")
		scenario(erasureTest{c})
	})
}

func (e erasureTest) readFiles() planted.Files {
	files := planted.Files{}
	for key, content := range e.Platform.Bucket.GetObjects() {
		require.NoError(e.T, files.AddFile("/"+key, content))
	}
	for _, name := range e.ListNodes("all") {
		e.addDirectory(files, e.CopyDisk(name), "/", name)
	}
	return files
}

func (e erasureTest) addDirectory(files planted.Files, disk vfs.FS, directory, node string) {
	names, err := disk.List(directory)
	require.NoError(e.T, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		require.NoError(e.T, err)
		if info.IsDir() {
			e.addDirectory(files, disk, path, node)
			continue
		}
		file, err := disk.Open(path)
		require.NoError(e.T, err)
		files["/"+node+path], err = io.ReadAll(file)
		require.NoError(e.T, err)
		require.NoError(e.T, file.Close())
	}
}

// eraseValues returns the generation from which no planted value can be read.
func (e erasureTest) eraseValues() uint64 {
	e.WaitForOutput("append -", planted.Changes, "generation")
	receipt, err := e.Client.Erase(e.T.Context(), planted.EntityID)
	require.NoError(e.T, err)
	return receipt.Generation
}

func (e erasureTest) waitForStatus(timeout time.Duration, isExpected func(*genpinv1.ErasureStatus) bool) {
	e.T.Helper()
	e.WaitUntil(timeout, func(ctx context.Context) error {
		time.Sleep(200 * time.Millisecond)
		status, err := e.Client.GetStatus(ctx)
		if err == nil && !isExpected(status.Erasure) {
			err = fmt.Errorf("the status is {%v}", status.Erasure)
		}
		return err
	})
}

// requireErased requires that status reports generation as erased within timeout, and that this is true.
func (e erasureTest) requireErased(generation uint64, timeout time.Duration) {
	e.T.Helper()
	e.waitForStatus(timeout, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() >= generation })
	files := e.readFiles()
	require.NoError(e.T, files.CheckErased())
	for _, values := range planted.KeptValues {
		require.NoError(e.T, files.CheckPresent(".checkpoint", values))
	}
}

func TestIdleClusterErasesWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct {
		name             string
		engine           cluster.Engine
		archiveRetention time.Duration
	}{
		{"memory", cluster.EngineMemory, 0},
		{"disk", cluster.EngineDisk, 0},
		{"longest-archive-retention", cluster.EngineDisk, erasureDeadline / 8},
	} {
		t.Run(test.name, func(t *testing.T) {
			runErasureTestWithRetention(t, uint64(seed+1), test.engine, test.archiveRetention, func(e erasureTest) {
				e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() > 0 })
				// The worst time for a deletion is just after a round has begun.
				e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool {
					return status.RoundGeneration > status.ErasedGeneration
				})
				for _, values := range planted.Values {
					require.NoError(e.T, e.readFiles().CheckPresent(".checkpoint", values))
				}
				e.requireErased(e.eraseValues(), erasureDeadline)
			})
		})
	}
}

// Nodes lose power throughout the rounds. Whenever status says that the values are gone, they must be.
func TestErasureSurvivesCrashes(t *testing.T) {
	t.Parallel()
	for seed, engine := range []cluster.Engine{cluster.EngineDisk, cluster.EngineMemory} {
		t.Run(string(engine), func(t *testing.T) {
			runErasureTest(t, uint64(seed+1), engine, func(e erasureTest) {
				random := rand.New(rand.NewPCG(e.Platform.Seed, 0))
				generation := e.eraseValues()
				names := e.ListNodes("outbox", "coordinator", "store")
				for end := time.Now().Add(erasureDeadline); time.Now().Before(end); {
					name := names[random.IntN(len(names))]
					e.CutPower(name)
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					e.Start(name)
					e.WaitUntilServing(name)
					time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
					if status, _ := e.Client.GetStatus(e.T.Context()); status.GetErasure().GetErasedGeneration() >= generation {
						break
					}
				}
				e.requireErased(generation, erasureDeadline)
			})
		})
	}
}

// An outage of the backup location and a stopped outbox node hold erasure back, and cost no backup.
func TestStatusNamesWhatHoldsErasureBack(t *testing.T) {
	runErasureTest(t, 2, cluster.EngineMemory, func(e erasureTest) {
		e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() > 0 })
		e.Platform.Bucket.SetAvailable(false)
		generation := e.eraseValues()
		e.Kill("outbox-2")
		hasHolder := func(status *genpinv1.ErasureStatus, name string) bool {
			return slices.ContainsFunc(status.GetHolders(), func(holder *genpinv1.ErasureHolder) bool { return holder.Name == name })
		}
		e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool {
			return status.GetAge().AsDuration() > erasureDeadline*8/10 && hasHolder(status, "backups") && hasHolder(status, "outbox-2")
		})
		require.NoError(e.T, e.readFiles().CheckPresent(".checkpoint", planted.KeptValues[cluster.StoreGraph]))

		e.Platform.Bucket.SetAvailable(true)
		e.waitForStatus(2*erasureDeadline, func(status *genpinv1.ErasureStatus) bool {
			return len(status.GetHolders()) == 1 && hasHolder(status, "outbox-2") && status.ErasedGeneration < generation
		})
		require.Error(e.T, e.readFiles().CheckErased())
		e.Start("outbox-2")
		e.requireErased(generation, erasureDeadline)
	})
}

// The hosts divide their shards at any point of a round, and one returns afterwards with undivided shards.
func TestErasureFollowsSplitShards(t *testing.T) {
	t.Parallel()
	for seed, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			runErasureTest(t, uint64(seed+1), engine, func(e erasureTest) {
				random := rand.New(rand.NewPCG(e.Platform.Seed, 0))
				e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() > 0 })
				holdSplits(e.Cluster, "graph-0-1")
				startSplits(e.Cluster, 1, storeNames...)
				time.Sleep(time.Second)
				e.Kill("graph-0-1")
				generation := e.eraseValues()
				e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.RoundGeneration > generation })
				time.Sleep(time.Duration(random.Int64N(int64(erasureDeadline / 4))))
				startSplits(e.Cluster, 2, "feature", "document")
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
				e.CutPower("feature-0-0", "document-0-1")
				e.Start("all")
				e.requireErased(generation, erasureDeadline/2)
			})
		})
	}
}

// A drained host takes part in no round. The others then recover from the backups and the archive that a round has left.
func TestErasureLeavesNothingOnADrainedHostAndKeepsTheShardsRecoverable(t *testing.T) {
	runErasureTest(t, 1, cluster.EngineMemory, func(e erasureTest) {
		e.WaitForOutput("shards drain graph-0-1 --without-replacement", "", "")
		e.requireErased(e.eraseValues(), erasureDeadline)
		e.Kill("store")
		e.EraseDisks("store")
		e.Start("all")
		e.WaitForOutput("read --key phone=kept-phone --walk knows", "", "kept-name")
		e.WaitForOutput("read other --walk knows", "", "kept-edge")
		require.NoError(e.T, e.readFiles().CheckErased())
	})
}

// A host needs longer for its checkpoints than the time between two rounds.
func TestSlowRoundsAreRecorded(t *testing.T) {
	runErasureTest(t, 2, cluster.EngineMemory, func(e erasureTest) {
		generation := e.eraseValues()
		e.SetSyncDelay(3*time.Second, "graph-0-1")
		e.waitForStatus(4*erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() > 0 })
		status, err := e.Client.GetStatus(e.T.Context())
		require.NoError(e.T, err)
		require.Greater(e.T, status.Erasure.Age.AsDuration(), erasureDeadline/2)
		e.requireErased(generation, erasureDeadline)
	})
}

// The host returns without shards, and must still lose its commit log.
func TestHostThatMissedTheMoveOfItsShardsHoldsErasureBack(t *testing.T) {
	runErasureTest(t, 1, cluster.EngineMemory, func(e erasureTest) {
		const name = "graph-0-1"
		e.waitForStatus(erasureDeadline, func(status *genpinv1.ErasureStatus) bool { return status.GetErasedGeneration() > 0 })
		e.Kill(name)
		command := "shards move --without-replacement --from " + name
		for _, shard := range e.Config.FindNode(name).Shards {
			command += fmt.Sprint(" ", shard)
		}
		e.WaitForOutput(command, "", "")
		generation := e.eraseValues()
		e.waitForStatus(2*erasureDeadline, func(status *genpinv1.ErasureStatus) bool {
			require.Less(e.T, status.GetErasedGeneration(), generation)
			return status.GetRoundGeneration() > generation && len(status.Holders) == 1 && status.Holders[0].Name == name
		})
		e.Start(name)
		e.requireErased(generation, erasureDeadline)
	})
}

func TestRefusedErasureReachesNoHost(t *testing.T) {
	runErasureTest(t, 1, cluster.EngineMemory, func(e erasureTest) {
		var ids []string
		for index := range 15_000 {
			ids = append(ids, fmt.Sprintf("%01000d", index))
		}
		// The preparation would wait for the paused hosts.
		e.Pause("graph-0-0")
		startTime := time.Now()
		_, err := e.Client.Erase(e.T.Context(), ids...)
		require.ErrorContains(e.T, err, "entity_ids")
		require.Less(e.T, time.Since(startTime), time.Second)
		e.Resume("graph-0-0")
	})
}
