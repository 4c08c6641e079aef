package outbox

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// createBrokenLocation returns the path of a file, which as a backup location fails every listing and write.
func createBrokenLocation(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return path
}

// replaceLocation gives the stopped nodes a marked backup location that has no archive and no epoch.
func (c *testCluster) replaceLocation() {
	c.config.BackupURL = "file://" + c.t.TempDir()
	history, err := backup.OpenHistory(c.ctx, c.config.BackupURL, c.config.ClusterID, c.historyID)
	require.NoError(c.t, err)
	defer history.Close()
	require.NoError(c.t, history.WriteMarker(c.ctx))
}

// setOtherLocations gives the nodes of a set of three, except the one with workingIndex, directory as their backup location.
func (a *archiveTest) setOtherLocations(workingIndex int, directory string) {
	a.backupURLs = map[int]string{0: "file://" + directory, 1: "file://" + directory, 2: "file://" + directory}
	delete(a.backupURLs, workingIndex)
}

func (c *testCluster) copyDisks() (copies []*vfs.MemFS) {
	for _, disk := range c.disks {
		copies = append(copies, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return copies
}

func (c *testCluster) stopAllNodes() {
	var indexes []int
	for index := range c.nodes {
		indexes = append(indexes, index)
	}
	c.simulatePowerLoss(indexes...)
}

// rollBack stops the nodes, and gives them disks that lack archived generations. The stores and the coordinators
// are old too. It returns the right disks.
func (a *archiveTest) rollBack() (rightDisks []*vfs.MemFS) {
	oldDisks := a.copyDisks()
	a.waitForChain(0, a.appendTransactions(3))
	a.stopAllNodes()
	rightDisks = a.disks
	a.disks = oldDisks
	a.newestGeneration.Store(0)
	a.startCoordinator()
	return rightDisks
}

func (c *testCluster) getStatus(index int) *genpinv1.OutboxStatus {
	status, _ := c.clients[index].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
	return status
}

// waitForDiskProblem waits until the status of each of the nodes has a blocker that contains text.
func (c *testCluster) waitForDiskProblem(text string, indexes ...int) {
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("node %d reports %q", index, text), func() bool {
			groups := c.getStatus(index).GetGroups()
			return len(groups) > 0 && strings.Contains(groups[0].RecoveryBlocker, text)
		})
	}
}

func (c *testCluster) getHTTPBody(index int, path string) string {
	response, err := http.Get("http://" + c.config.ListOutboxNodes()[index].HTTPAddress + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

// requireWaitForTheLocation requires that every node names the backup location, and that the head is unchecked.
func (a *archiveTest) requireWaitForTheLocation() {
	const cause = "can read and write backup_url"
	for index, client := range a.clients {
		a.waitUntil(fmt.Sprint("node ", index, " reports the wait"), func() bool {
			return strings.Contains(a.getHTTPBody(index, "/healthz"), cause) &&
				strings.Contains(a.getHTTPBody(index, "/metrics"), fmt.Sprintln(metricPrefix+"refusing_appends", 1))
		})
		for _, stream := range a.streams {
			_, err := client.Append(a.ctx, newAppend(stream, a.nextSequence, 1))
			require.Equal(a.t, apierror.OutboxUnavailable, apierror.GetReason(err), "error: %v", err)
		}
	}
	require.True(a.t, a.syncHead().IsAwaitingHeadCheck)
}

func TestEachColdStartBeginsAnEpoch(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, twoSingleNodeSets)
		follower := a.startGraphReader()
		firstAppend := newAppend(a.streams[0], a.nextSequence, 1)
		for epoch := range uint64(3) {
			// The cuts of each epoch exceed the tail in memory and the interval of snapshots.
			require.Equal(t, epoch, lineage.GetEpoch(a.appendTransactions(10)))
			a.simulatePowerLoss(0)
			a.startNodes()
		}
		a.waitForChain(0, a.appendTransactions(1))
		head := a.syncHead()
		require.Len(t, head.Lineage, 3)
		require.Equal(t, a.generations, follower.readTransactions(a.testCluster))
		require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
		for count, epoch := range head.Lineage {
			require.EqualExportedValues(t, head.Lineage[:count+1], follower[0][0].getControl(epoch.FirstGeneration).Lineage)
		}
		retry := requireCall(a.testCluster, testClient.Append, firstAppend)
		require.Equal(t, a.generations[formatTransactionID(firstAppend.Stream, 1)], retry.Generation)
	})
}

func TestRestartOfAMinorityNeedsNeitherAnEpochNorTheLocation(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, threeNodes)
		a.stopAllNodes()
		a.startNodes()
		epoch := lineage.GetEpoch(a.appendTransactions(1))
		a.replaceLink(createBrokenLocation(t))
		for index := range a.nodes {
			a.simulatePowerLoss(index)
			a.startNodes()
			require.Equal(t, epoch, lineage.GetEpoch(a.appendTransactions(1)))
		}
	})
}

func TestColdStartWaitsForTheLocation(t *testing.T) {
	t.Parallel()
	for name, createLocation := range map[string]func(*testing.T) string{
		"failing location": createBrokenLocation,
		"missing mount":    (*testing.T).TempDir,
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				a := startArchiveTest(t, twoSingleNodeSets)
				a.waitForChain(0, a.appendTransactions(3))
				a.stopAllNodes()
				a.replaceLink(createLocation(t))
				a.startNodes()
				a.requireWaitForTheLocation()
				require.Contains(t, a.getStatus(0).ArchiveError, a.getName(0)+" cannot claim an epoch")

				a.replaceLink(a.directory)
				a.waitForChain(0, a.appendTransactions(1))
				require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
				a.waitUntil("the status has no error", func() bool { return a.getStatus(0).ArchiveError == "" })
			})
		})
	}
}

func TestOneNodeWithTheLocationSufficesAfterAColdStart(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, threeNodes)
		a.waitForChain(0, a.appendTransactions(1))
		a.stopAllNodes()
		a.setOtherLocations(-1, createBrokenLocation(t))
		a.startNodes()
		follower := (a.findLeader("sequencer") + 1) % 3
		a.simulatePowerLoss(follower)
		delete(a.backupURLs, follower)
		a.startNodes()
		a.appendTransactions(1)
	})
}

func TestOldDisksAreRefusedAndTheRightOnesResume(t *testing.T) {
	t.Parallel()
	for name, createLocation := range map[string]func(*testing.T) string{
		"failing location": createBrokenLocation,
		"missing mount":    (*testing.T).TempDir,
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				a := startArchiveTest(t, twoSingleNodeSets)
				rightDisks := a.rollBack()
				archived := []backup.Segments{a.listSegments(0), a.listSegments(1)}
				a.replaceLink(createLocation(t))
				a.startNodesWithoutWaiting()
				a.requireWaitForTheLocation()

				a.replaceLink(a.directory)
				a.waitForDiskProblem("set 0 has old disks", 0, 1)
				for _, stream := range a.streams {
					requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.Append, newAppend(stream, 1, 1))
				}
				require.Equal(t, archived, []backup.Segments{a.listSegments(0), a.listSegments(1)})

				a.stopAllNodes()
				a.disks = rightDisks
				a.startNodes()
				a.waitForChain(0, a.appendTransactions(1))
				require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
			})
		})
	}
}

// The other nodes' mount points have segments that an earlier release wrote there, and no marker.
func TestOldDisksAreRefusedIfOnlyOneNodeHasItsMount(t *testing.T) {
	t.Parallel()
	// The election decides in which of the cases the leader lacks its mount.
	for workingIndex := range 3 {
		t.Run(fmt.Sprint("node ", workingIndex), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				a := startArchiveTest(t, threeNodes)
				a.waitForChain(0, a.appendTransactions(1))
				a.stopAllNodes()
				mountPoint := t.TempDir()
				segmentPath := filepath.Join(a.config.ClusterID, "outbox-0")
				require.NoError(t, os.CopyFS(filepath.Join(mountPoint, segmentPath), os.DirFS(filepath.Join(a.directory, segmentPath))))
				a.startNodes()
				a.rollBack()
				a.replaceLink(createBrokenLocation(t))
				a.setOtherLocations(workingIndex, mountPoint)
				a.startNodesWithoutWaiting()
				a.requireWaitForTheLocation()
				a.replaceLink(a.directory)
				a.waitForDiskProblem("set 0 has old disks", 0, 1, 2)
			})
		})
	}
}

func TestOldDisksAreRefusedIfTheOtherNodesSeeAnOldCopyOfTheLocation(t *testing.T) {
	t.Parallel()
	// The election decides in which of the cases the leader sees the copy.
	for workingIndex := range 3 {
		t.Run(fmt.Sprint("node ", workingIndex), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				a := startArchiveTest(t, threeNodes)
				a.waitForChain(0, a.appendTransactions(1))
				a.stopAllNodes()
				oldCopy := t.TempDir()
				require.NoError(t, os.CopyFS(oldCopy, os.DirFS(a.directory)))
				a.startNodes()
				a.rollBack()
				a.setOtherLocations(workingIndex, oldCopy)
				a.startNodesWithoutWaiting()
				a.waitForDiskProblem("set 0 has old disks", 0, 1, 2)
			})
		})
	}
}

func TestArchiveOfAnotherSetShowsOldDisks(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, twoSingleNodeSets)
		rightDisks := a.rollBack()
		a.disks[1] = rightDisks[1]
		require.NoError(t, os.RemoveAll(filepath.Join(a.directory, a.config.ClusterID, "outbox-0")))
		a.startNodesWithoutWaiting()
		a.waitForDiskProblem("set 0 has old disks", 0, 1)

		// Set 1 needs no restart.
		a.simulatePowerLoss(0)
		a.disks[0] = rightDisks[0]
		a.startNodes()
		a.waitUntil("set 1 has resumed", func() bool { return a.getStatus(1).Groups[0].RecoveryBlocker == "" })
		a.waitForChain(0, a.appendTransactions(1))
		require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
	})
}

// Nothing remembers the later generations, so the old disk cannot be told from the right one.
func TestUndetectableRollbackUsesNoNumberAgain(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		oldDisks := c.copyDisks()
		var generations []uint64
		for attempt := range 3 {
			if attempt > 0 {
				c.stopAllNodes()
				c.disks = oldDisks
				oldDisks = c.copyDisks()
				c.newestGeneration.Store(0)
				c.replaceLocation()
				c.startNodes()
			}
			generations = append(generations, requireCall(c, testClient.Append, newAppend(stream, 1, 1)).Generation)
		}
		for _, discarded := range generations[:2] {
			require.NotEqual(t, generations[2], discarded)
			call, err := c.clients[0].Subscribe(c.ctx, &genpinv1.SubscribeRequest{
				Store: graphStore, HistoryId: c.historyID, AfterGeneration: discarded,
			})
			require.NoError(t, err)
			_, err = call.Recv()
			require.Equal(t, apierror.HistoryMismatch, apierror.GetReason(err), "error: %v", err)
		}

		// A replica with such a generation stops nothing, but a publication of one does, for as long as it is reported.
		request := &genpinv1.SyncHeadRequest{HistoryId: c.historyID, Watermark: 1, NewestGeneration: slices.Max(generations) + 1}
		requireCall(c, testClient.SyncHead, request)
		requireRefusal(c, apierror.HistoryMismatch, testClient.SyncHead,
			&genpinv1.SyncHeadRequest{HistoryId: c.historyID, PublishedGeneration: generations[0]})
		requireRefusal(c, apierror.HistoryMismatch, testClient.Append, newAppend(stream, 2, 1))
		requireCall(c, testClient.SyncHead, request)
		requireCall(c, testClient.Append, newAppend(stream, 2, 1))
	})
}

func TestArchiveContinuesAfterAnUnreadableSegment(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		a.waitForChain(0, a.appendTransactions(3))
		a.simulatePowerLoss(0)
		paths, err := filepath.Glob(filepath.Join(a.directory, "*", "outbox-0", "*", "*.segment"))
		require.NoError(t, err)
		// A link to itself is listed, and fails every read with ELOOP.
		newestPath := slices.Max(paths)
		require.NoError(t, os.Remove(newestPath))
		require.NoError(t, os.Symlink(newestPath, newestPath))
		a.startNodes()
		a.waitForChain(0, a.appendTransactions(1))
	})
}

// The coordinators would date such a marker after the rollback, and so understate the lag of its source.
func TestMarkerOfADiscardedGenerationIsRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		oldDisks := c.copyDisks()
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
		discarded := requireCall(c, testClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{}).Marker
		c.stopAllNodes()
		c.disks = oldDisks
		c.newestGeneration.Store(0)
		c.replaceLocation()
		c.startNodes()
		request := newAppend(stream, 1, 1)
		request.SourceMarker = requireCall(c, testClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{}).Marker
		require.Greater(t, request.SourceMarker, discarded)
		_, err := callAnyNode(c, testClient.Append, request)
		require.ErrorContains(t, err, "follows_source", "a valid marker reaches the check of its stream")
		request.SourceMarker = discarded
		_, err = callAnyNode(c, testClient.Append, request)
		require.ErrorContains(t, err, "a rollback")
	})
}
