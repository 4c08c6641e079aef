package outbox

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/archiver"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// archiveTest appends to one stream in each set of a cluster whose backup location is a link that can be removed.
type archiveTest struct {
	*testCluster
	directory, link string
	historyID       uint64
	streams         []*genpinv1.StreamState
	nextSequence    uint64
	// generations has the receipt of each transaction id.
	generations map[string]uint64
}

func startArchiveTest(t *testing.T, shape cluster.Shape) *archiveTest {
	a := &archiveTest{directory: t.TempDir(), link: filepath.Join(t.TempDir(), "backups"), nextSequence: 1, generations: map[string]uint64{}}
	require.NoError(t, os.Symlink(a.directory, a.link))
	a.testCluster = startCluster(t, shape, useSmallBuffers, func(c *testCluster) {
		c.config.BackupURL = "file://" + a.link
		c.config.Checkpoint.Interval = 500 * time.Millisecond
	})
	a.streams = []*genpinv1.StreamState{a.openStream(a.findStreamName(0)), a.openStream(a.findStreamName(3))}
	a.historyID = a.syncHead().HistoryId
	return a
}

// replaceLink is atomic.
func (a *archiveTest) replaceLink(target string) {
	require.NoError(a.t, os.Symlink(target, a.link+".new"))
	require.NoError(a.t, os.Rename(a.link+".new", a.link))
}

// appendTransactions returns the generation of the last one.
func (a *archiveTest) appendTransactions(count int) (generation uint64) {
	for range count {
		for _, stream := range a.streams {
			generation = requireCall(a.testCluster, testClient.Append, newAppend(stream, a.nextSequence, 1)).Generation
			a.generations[formatTransactionID(stream.Stream, a.nextSequence)] = generation
		}
		a.nextSequence++
	}
	return generation
}

// reportProgress does what a coordinator does, and appends so that a cut carries it. It returns the generation of that append.
func (a *archiveTest) reportProgress(deliveredGeneration, trimGeneration uint64) uint64 {
	requireCall(a.testCluster, testClient.SyncHead, &genpinv1.SyncHeadRequest{
		HistoryId: a.historyID, Watermark: deliveredGeneration, DeliveredGeneration: deliveredGeneration, TrimGeneration: trimGeneration,
	})
	return a.appendTransactions(1)
}

// useFrequentListings makes the nodes confirm a trim generation soon.
func useFrequentListings(c *testCluster) { c.config.Checkpoint.Interval = time.Second }

// writeBackups gives every shard two backups of generation, which can be listed but not read.
func (c *testCluster) writeBackups(historyID, generation uint64) {
	location, err := url.Parse(c.config.BackupURL)
	require.NoError(c.t, err)
	for _, kind := range cluster.StoreKinds {
		for shard := range c.config.GetStore(kind).ShardCount {
			directory := filepath.Join(location.Path, c.config.ClusterID, fmt.Sprintf("%s-%d/%016x", kind, shard, historyID))
			require.NoError(c.t, os.MkdirAll(directory, 0o700))
			for _, suffix := range []string{"0.checkpoint", "0.verified", "1.checkpoint", "1.verified"} {
				require.NoError(c.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-%s", generation, suffix)), nil, 0o600))
			}
		}
	}
}

// waitForTrimGeneration waits until every node has confirmed generation.
func (c *testCluster) waitForTrimGeneration(generation uint64) {
	for _, client := range c.clients {
		c.waitUntil("the trim generation is confirmed", func() bool {
			status, _ := client.GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			return status.GetTrimmedGeneration() == generation
		})
	}
}

func (a *archiveTest) getFailureCount(index int) float64 {
	return a.getMetricValue(index, "archive_failures_total")
}

// getMetricValue returns a counter or a gauge without labels.
func (a *archiveTest) getMetricValue(index int, name string) float64 {
	families, err := a.nodes[index].Metrics.Gather()
	require.NoError(a.t, err)
	for _, family := range families {
		if family.GetName() == metricPrefix+name {
			return family.Metric[0].Counter.GetValue() + family.Metric[0].Gauge.GetValue()
		}
	}
	a.t.Fatalf("node %d has no %s metric", index, name)
	return 0
}

// openArchive returns a reader of all segments of set.
func (a *archiveTest) openArchive(set int) *archive.Archive {
	return archive.New(a.ctx, a.config, set, func() (uint64, lineage.Lineage) { return math.MaxUint64, nil })
}

// markLocation does what "genpin backups mark" does on node 0.
func (a *archiveTest) markLocation() {
	client := outboxpb.NewBackupLocationServiceClient(nodetest.Dial(a.t, a.config, a.getName(0)))
	_, err := client.WriteMarker(a.ctx, &outboxpb.WriteMarkerRequest{})
	require.NoError(a.t, err)
}

func (a *archiveTest) listSegments(set int) backup.Segments {
	segments, err := backup.ListArchive(a.ctx, a.config, set, a.historyID)
	require.NoError(a.t, err)
	return segments
}

func (a *archiveTest) waitForChain(after, through uint64) {
	for set := range a.config.Outbox.Sets {
		a.waitUntil("the archive has no gap", func() bool { return a.listSegments(set).FindChain(after).GetEnd() >= through })
	}
}

// trimLogs appends until the log of every node has shrunk. It watches all nodes at once, because each trim takes a snapshot interval of appends.
func (a *archiveTest) trimLogs() {
	previousBytes, isTrimmed := make([]float64, len(a.nodes)), make([]bool, len(a.nodes))
	for generation := a.syncHead().HeadGeneration; slices.Contains(isTrimmed, false); {
		generation = a.reportProgress(generation, 0)
		for index := range a.nodes {
			currentBytes := a.getLogBytes(index, fmt.Sprint("partition-", index/3*3))
			isTrimmed[index] = isTrimmed[index] || currentBytes < previousBytes[index]
			previousBytes[index] = currentBytes
		}
	}
}

func TestSubscriberCatchesUpThroughTheArchiveAfterFailovers(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, twoSets)
		for _, group := range []string{"partition-0", "partition-2"} {
			a.appendTransactions(20)
			leader := a.findLeader(group)
			a.simulatePowerLoss(leader)
			a.appendTransactions(5)
			a.disks[leader] = vfs.NewCrashableMem()
			a.startNodes()
		}
		a.trimLogs()
		require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))

		trimGeneration := a.appendTransactions(1)
		a.writeBackups(a.historyID, trimGeneration)
		a.reportProgress(trimGeneration, trimGeneration)
		head := a.syncHead().HeadGeneration
		a.waitForChain(trimGeneration-1, head)
		for set := range a.config.Outbox.Sets {
			a.waitUntil("the segments below the backups are removed", func() bool {
				a.reportProgress(trimGeneration, trimGeneration)
				return a.listSegments(set)[0].Through >= trimGeneration
			})
		}
		a.waitForChain(trimGeneration-1, a.appendTransactions(1))
		for set, stream := range a.streams {
			records := a.readArchivedStreams(set)
			require.Len(t, records, 1)
			require.Equal(t, stream.Stream, records[0].Name)
			require.Equal(t, a.nextSequence, records[0].NextSequence)
		}
	})
}

func (a *archiveTest) readArchivedStreams(set int) (records []*outboxpb.StreamRecord) {
	segment, err := a.openArchive(set).LoadSegment(a.ctx, a.historyID, a.listSegments(set).GetEnd())
	require.NoError(a.t, err)
	for _, partition := range archive.ComputeFinalStreams(segment) {
		records = append(records, partition.Streams...)
	}
	return records
}

func TestLogKeepsWhatIsNotArchivedOrNotDelivered(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.waitForChain(0, a.appendTransactions(40))
		for start := time.Now(); time.Since(start) < 3*maintenanceInterval; {
			a.reportProgress(0, 0)
		}
		// Nothing is delivered, so the log must have everything while the archive is unreachable.
		regularFile := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
		a.replaceLink(regularFile)
		require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))

		for start := time.Now(); time.Since(start) < 3*maintenanceInterval; {
			a.reportProgress(a.syncHead().HeadGeneration, 0)
		}
		a.replaceLink(a.directory)
		a.waitForChain(0, a.syncHead().HeadGeneration)
		require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
	})
}

func TestDamagedArchiveIsAnErrorAndALostOneBeginsAgain(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.appendTransactions(40)
		a.trimLogs()
		directory := filepath.Join(a.directory, a.config.ClusterID, "outbox-0", fmt.Sprintf("%016x", a.historyID))
		path := filepath.Join(directory, a.listSegments(0)[0].String())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		a.waitUntil("the subscriber is told to restore", func() bool {
			_, err := a.receiveFirstResponse(0, &genpinv1.SubscribeRequest{Store: graphStore})
			return apierror.GetReason(err) == apierror.HistoryTrimmed && strings.Contains(err.Error(), "checksum mismatch")
		})

		require.NoError(t, os.Rename(directory, directory+"-lost"))
		a.waitUntil("the archive has a segment", func() bool {
			a.appendTransactions(1)
			return len(a.listSegments(0)) > 1
		})
		a.waitForChain(a.listSegments(0).GetEnd(), a.appendTransactions(1))
	})
}

func TestLostArchiveBeginsWithTheOldestGenerationOfTheLog(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		// Generations without entries stay readable although later ones are trimmed.
		for index := range 400 {
			requireCall(a.testCluster, testClient.ExtendSchema, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{
				Name: "wide", Columns: []*genpinv1.Column{{Name: fmt.Sprint("c", index), Type: genpinv1.ColumnType_COLUMN_TYPE_STRING}},
			}}})
		}
		a.appendTransactions(40)
		a.trimLogs()
		regularFile := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
		a.replaceLink(regularFile)
		// A shard may write its backup at any of these generations.
		first := a.appendTransactions(2)
		last := a.appendTransactions(10)
		a.replaceLink(t.TempDir())
		a.markLocation()
		a.waitForChain(first, last)
	})
}

func TestAnotherNodeArchivesIfTheWriterLacksItsMount(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, threeNodes)
		writer := (a.findLeader("partition-0") + 1) % len(a.nodes)
		a.nodes[writer].Stop()
		unmounted := *a.config
		mountPoint := t.TempDir()
		unmounted.BackupURL = "file://" + mountPoint
		a.nodes[writer] = nodetest.Start(t, &unmounted, a.getName(writer), func(ctx context.Context, n *node.Node) error {
			return runWithOptions(ctx, n, a.options)
		}, a.disks[writer])
		a.nodes[writer].WaitUntilServing()
		for range 2 {
			a.waitForChain(0, a.appendTransactions(1))
		}
		require.NoDirExists(t, filepath.Join(mountPoint, a.config.ClusterID))
		status, err := a.clients[writer].GetOutboxStatus(a.ctx, &genpinv1.GetOutboxStatusRequest{})
		require.NoError(t, err)
		require.Contains(t, status.BackupLocationError, "genpin backups mark")
	})
}

func TestArchiveIsKeptForBackupsThatOnlyTheirHostSees(t *testing.T) {
	t.Parallel()
	for name, hasOldBackups := range map[string]bool{"mount lost": true, "never mounted": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				a := startArchiveTest(t, singleNode)
				a.waitForChain(0, a.appendTransactions(40))
				var oldGeneration uint64
				if hasOldBackups {
					oldGeneration = 1
					a.writeBackups(a.historyID, oldGeneration)
				}
				trimGeneration := a.appendTransactions(1)
				a.reportProgress(trimGeneration, trimGeneration)
				a.trimLogs()
				// The alert needs failures to recur while nothing is written.
				initialCount := a.getFailureCount(0)
				a.waitUntil("failures recur", func() bool { return a.getFailureCount(0) >= initialCount+3 })
				require.Zero(t, a.listSegments(0)[0].After)
				a.waitForTrimGeneration(oldGeneration)
				_, err := a.receiveFirstResponse(0, &genpinv1.SubscribeRequest{Store: graphStore, HistoryId: a.historyID, AfterGeneration: oldGeneration})
				require.NoError(t, err)

				a.writeBackups(a.historyID, trimGeneration)
				a.waitUntil("the archive is trimmed", func() bool { return a.listSegments(0)[0].After > 0 })
				a.waitForTrimGeneration(trimGeneration)
			})
		})
	}
}

func TestMissingBeginningThatNoLogHasCountsAsAFailure(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.appendTransactions(40)
		a.trimLogs()
		a.replaceLink(t.TempDir())
		a.markLocation()
		a.waitUntil("the archive has a segment", func() bool {
			a.appendTransactions(1)
			return len(a.listSegments(0)) > 1
		})
		initialCount := a.getFailureCount(0)
		a.waitUntil("a failure is counted", func() bool { return a.getFailureCount(0) > initialCount })
	})
}

func TestSourceCheckpointsCountTowardsTheSegmentLimit(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.waitForChain(0, a.appendTransactions(1))
		a.replaceLink(createBrokenLocation(t))
		checkpoint := make([]byte, 64<<10)
		stream := a.openStream("checkpointed")
		// Each append is one generation, which repeats the checkpoint of the first.
		appendCount := uint64(3 * archiver.MinSegmentLimit / 2 / len(checkpoint))
		sequences := map[uint64]uint64{}
		var lastGeneration uint64
		for sequence := uint64(1); sequence <= appendCount; sequence++ {
			request := newAppend(stream, sequence, 1)
			if sequence == 1 {
				request.SourceCheckpoint = checkpoint
			}
			lastGeneration = requireCall(a.testCluster, testClient.Append, request).Generation
			sequences[lastGeneration] = sequence + 1
		}
		a.replaceLink(a.directory)
		a.waitForChain(0, lastGeneration)

		reader := a.openArchive(0)
		archivedSequences := map[uint64]uint64{}
		for _, key := range a.listSegments(0) {
			segment, err := reader.LoadSegment(a.ctx, a.historyID, key.Through)
			require.NoError(t, err)
			byteCount := 0
			for _, generation := range segment.Generations {
				byteCount += generation.SizeVT()
				for _, change := range generation.StreamChanges {
					if len(change.Record.GetCheckpoint()) == len(checkpoint) {
						archivedSequences[generation.Cut.Generation] = change.Record.NextSequence
					}
				}
			}
			require.LessOrEqual(t, byteCount, archiver.MinSegmentLimit, "%v", key)
		}
		require.Equal(t, sequences, archivedSequences)
	})
}

func TestFirstBackupsCauseAStreamTable(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		for _, name := range []string{"idle-0", "idle-1"} {
			request := newAppend(a.openStream(name), 1, 1)
			request.SourceCheckpoint = make([]byte, 64<<10)
			requireCall(a.testCluster, testClient.Append, request)
		}
		reader := a.openArchive(0)
		hasTableInNextSegment := func() bool {
			generation := a.appendTransactions(1)
			a.waitForChain(0, generation)
			segment, err := reader.LoadSegment(a.ctx, a.historyID, generation)
			require.NoError(t, err)
			return len(segment.Partitions) > 0
		}
		a.waitUntil("a segment has no table", func() bool { return !hasTableInNextSegment() })

		// The trim generation stays 0, as it does until every shard has two backups.
		backupGeneration := a.syncHead().HeadGeneration
		a.writeBackups(a.historyID, backupGeneration)
		a.waitUntil("a segment after the backups has a table", func() bool {
			hasTableInNextSegment()
			return slices.ContainsFunc(a.listSegments(0), func(key backup.Segment) bool {
				segment, err := reader.LoadSegment(a.ctx, a.historyID, key.Through)
				require.NoError(t, err)
				return key.Through > backupGeneration && len(segment.Partitions) > 0
			})
		})
	})
}

func TestArchivedGenerationEndsAtAGap(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.waitForChain(0, a.appendTransactions(1))
		gapStart := a.listSegments(0).GetEnd()
		a.waitForChain(0, a.appendTransactions(40))
		a.trimLogs()
		a.waitUntil("the gauge advances", func() bool { return a.getMetricValue(0, "archived_generation") > float64(gapStart) })

		for _, segment := range a.listSegments(0) {
			if segment.After <= gapStart && gapStart < segment.Through {
				a.waitUntil("a later segment exists", func() bool { a.appendTransactions(1); return a.listSegments(0).GetEnd() > segment.Through })
				require.NoError(t, os.Remove(filepath.Join(a.directory, a.config.ClusterID, fmt.Sprintf("outbox-0/%016x", a.historyID), segment.String())))
			}
		}
		a.waitUntil("the gauge ends at the gap", func() bool { return a.getMetricValue(0, "archived_generation") == float64(gapStart) })
	})
}

func TestLostBackupsEndTheArchivedGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.appendTransactions(40)
		a.trimLogs()
		trimGeneration := a.appendTransactions(1)
		a.writeBackups(a.historyID, trimGeneration)
		a.waitUntil("the segments below the backups are removed", func() bool {
			a.reportProgress(trimGeneration, trimGeneration)
			return a.listSegments(0)[0].Through >= trimGeneration
		})
		generation := a.appendTransactions(1)
		a.waitUntil("the gauge advances", func() bool { return a.getMetricValue(0, "archived_generation") >= float64(generation) })
		// The removal, which lists the backups too, must be over.
		time.Sleep(a.config.Checkpoint.Interval)

		require.NoError(t, os.RemoveAll(filepath.Join(a.directory, a.config.ClusterID, "graph-0")))
		a.waitUntil("the gauge shows that nothing can be restored", func() bool { return a.getMetricValue(0, "archived_generation") == 0 })
		a.writeBackups(a.historyID, generation)
		a.waitUntil("the gauge recovers", func() bool { return a.getMetricValue(0, "archived_generation") >= float64(generation) })
	})
}
