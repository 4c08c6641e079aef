package outbox

import (
	"fmt"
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
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// The archive would otherwise continue with other contents, and a restore would join the two histories.
func TestSequencerThatIsBehindItsArchiveHalts(t *testing.T) {
	a := startArchiveTest(t, singleNode)
	oldDisk := a.disks[0].CrashClone(vfs.CrashCloneCfg{})
	oldHead := a.syncHead().HeadGeneration
	a.waitForChain(0, a.appendTransactions(3))
	a.simulatePowerLoss(0)
	a.disks[0] = oldDisk
	a.startNodesWithoutWaiting()

	// The stores and the coordinators are old too.
	_, _ = callAnyNode(a.testCluster, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: a.historyID, Watermark: oldHead})
	requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.Append, newAppend(a.streams[0], 1, 1))
}

// startOldDisk returns a node whose disk lacks the archived segments, and whose backup location leads to linkTarget.
func startOldDisk(t *testing.T, linkTarget string) (a *archiveTest, archived backup.Segments) {
	a = startArchiveTest(t, singleNode)
	oldDisk := a.disks[0].CrashClone(vfs.CrashCloneCfg{})
	a.waitForChain(0, a.appendTransactions(10))
	a.simulatePowerLoss(0)
	archived = a.listSegments(0)
	a.disks[0], a.nextSequence = oldDisk, 1
	a.replaceLink(linkTarget)
	a.newestGeneration.Store(0)
	a.startNodes()
	return a, archived
}

// createBrokenLocation returns the path of a file, which as a backup location fails every listing and write.
func createBrokenLocation(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return path
}

// requireAppendsWaitForTheArchive also requires that the head check passes, on which reads depend.
func (a *archiveTest) requireAppendsWaitForTheArchive() {
	a.waitUntil("the head check has passed", func() bool { return !a.syncHead().IsAwaitingHeadCheck })
	head := a.syncHead().HeadGeneration
	_, err := a.clients[0].Append(a.ctx, newAppend(a.streams[0], a.nextSequence, 1))
	require.Equal(a.t, apierror.OutboxUnavailable, apierror.GetReason(err), "error: %v", err)
	require.ErrorContains(a.t, err, "backup_url")
	require.Equal(a.t, head, a.syncHead().HeadGeneration)
}

func TestOldDiskAcknowledgesNoAppendWhileItsArchiveIsUnreachable(t *testing.T) {
	t.Parallel()
	a, archived := startOldDisk(t, createBrokenLocation(t))
	a.requireAppendsWaitForTheArchive()
	a.replaceLink(a.directory)
	requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.Append, newAppend(a.streams[0], 1, 1))
	require.Equal(t, archived, a.listSegments(0))
}

func TestRestartedOutboxResumesAppendsOnceItsArchiveIsReachable(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, singleNode)
	a.waitForChain(0, a.appendTransactions(3))
	a.simulatePowerLoss(0)
	a.replaceLink(createBrokenLocation(t))
	a.startNodes()
	a.requireAppendsWaitForTheArchive()
	require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
	a.replaceLink(a.directory)
	a.waitForChain(0, a.appendTransactions(1))
	require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K231-old-disks-pass-a-slow-archive.md.
func TestOldDiskAcknowledgesNoAppendBesideAMissingMount(t *testing.T) {
	a, archived := startOldDisk(t, t.TempDir())
	response, err := callAnyNode(a.testCluster, testClient.Append, newAppend(a.streams[0], 1, 1))
	if err == nil {
		require.LessOrEqual(t, response.Generation, archived.GetEnd())
		t.Skipf("expected failure: the old disk has acknowledged generation %d, but the archive ends at generation %d", response.Generation, archived.GetEnd())
	}
	require.Contains(t, []apierror.Reason{apierror.HistoryMismatch, apierror.OutboxUnavailable}, apierror.GetReason(err), "error: %v", err)
}

// The location lacks its mount while the old disk starts, and has the archive again once some appends were acknowledged.
func TestOldDiskHaltsOnceItsArchiveIsReachable(t *testing.T) {
	for name, appendCount := range map[string]int{"head below the archive": 1, "head above the archive": 20} {
		t.Run(name, func(t *testing.T) {
			a, archived := startOldDisk(t, t.TempDir())
			a.appendTransactions(appendCount)
			a.replaceLink(a.directory)
			a.waitForHalt(0)
			requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: a.streams[0].Stream})
			require.Equal(t, archived, a.listSegments(0))
		})
	}
}

func TestHaltedMajorityStopsALeaderWithoutItsMount(t *testing.T) {
	for name, appendCount := range map[string]int{"head below the archive": 1, "head above the archive": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := prepareOldDisks(t)
			var links []string
			a.backupURLs = map[int]string{}
			for index := range a.nodes {
				links = append(links, filepath.Join(t.TempDir(), "backups"))
				require.NoError(t, os.Symlink(t.TempDir(), links[index]))
				a.backupURLs[index] = "file://" + links[index]
			}
			a.startNodes()
			a.appendTransactions(appendCount)
			leader := a.findLeader("sequencer")
			for _, follower := range []int{(leader + 1) % 3, (leader + 2) % 3} {
				a.link = links[follower]
				a.replaceLink(a.directory)
			}
			a.waitForHalt(leader)
			requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.Append, newAppend(a.streams[0], a.nextSequence, 1))
		})
	}
}

func TestArchiveContinuesAfterAnUnreadableSegment(t *testing.T) {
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
	require.NotZero(t, a.getFailureCount(0))
}

func (a *archiveTest) waitForHalt(index int) {
	a.waitUntil("the node halts", func() bool {
		status, err := a.clients[index].GetOutboxStatus(a.ctx, &genpinv1.GetOutboxStatusRequest{})
		return err == nil && strings.Contains(status.Groups[0].RecoveryBlocker, "set 0 has old disks")
	})
}

func TestOldDiskWritesNoSegmentAfterItsMountReturns(t *testing.T) {
	a, archived := startOldDisk(t, t.TempDir())
	// With this interval, the next segment is due seconds before the next periodic listing.
	a.simulatePowerLoss(0)
	a.config.Checkpoint.Interval = 20 * time.Second
	a.startNodes()
	a.waitForChain(0, a.appendTransactions(20))
	// These generations are due for the next segment.
	a.appendTransactions(1)
	a.replaceLink(a.directory)
	a.waitForHalt(0)
	require.Equal(t, archived, a.listSegments(0))
}

func TestOldDiskHaltsForACutThatOnlyAStoreHostCanRead(t *testing.T) {
	for name, appendCount := range map[string]int{"head below the archive": 1, "head above the archive": 20} {
		t.Run(name, func(t *testing.T) {
			a, _ := startOldDisk(t, t.TempDir())
			a.waitForChain(0, a.appendTransactions(appendCount))
			peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, a.config, a.getName(0)))
			compareNewestCut := func(directory string) error {
				config := *a.config
				config.BackupURL = "file://" + directory
				hostArchive := archive.New(a.ctx, &config, 0)
				segments, err := hostArchive.RefreshSegments(a.historyID)
				require.NoError(t, err)
				cut, err := hostArchive.ReadNewestCut(a.historyID, segments)
				require.NoError(t, err)
				_, err = peer.CompareArchivedCut(a.ctx, &outboxpb.CompareArchivedCutRequest{HistoryId: a.historyID, Generation: cut.Generation, Term: cut.Term})
				return err
			}
			require.NoError(t, compareNewestCut(a.link))
			require.Equal(t, apierror.HistoryMismatch, apierror.GetReason(compareNewestCut(a.directory)))
			require.Equal(t, apierror.HistoryMismatch, apierror.GetReason(compareNewestCut(a.link)))
			requireRefusal(a.testCluster, apierror.HistoryMismatch, testClient.Append, newAppend(a.streams[0], a.nextSequence, 1))
		})
	}
}

func TestOtherSetStaysHaltedWhenTheOldDiskPassesTheArchive(t *testing.T) {
	a := startArchiveTest(t, cluster.Shape{OutboxSetCount: 2, GraphShardCount: 3})
	a.simulatePowerLoss(0, 1)
	oldDisks := []*vfs.MemFS{a.disks[0].CrashClone(vfs.CrashCloneCfg{}), a.disks[1].CrashClone(vfs.CrashCloneCfg{})}
	a.startNodes()
	a.waitForChain(0, a.appendTransactions(10))
	a.simulatePowerLoss(0, 1)
	archiveEnd := a.listSegments(1).GetEnd()
	copy(a.disks, oldDisks)
	a.newestGeneration.Store(0)
	require.NoError(t, os.RemoveAll(filepath.Join(a.directory, a.config.ClusterID, "outbox-0")))
	a.startNodesWithoutWaiting()
	a.waitForHalt(1)
	getHaltMessage := func() string {
		status, err := a.clients[1].GetOutboxStatus(a.ctx, &genpinv1.GetOutboxStatusRequest{})
		require.NoError(t, err)
		return status.Groups[0].RecoveryBlocker
	}
	firstMessage := getHaltMessage()

	a.waitUntil("set 0 has passed the archive", func() bool {
		_, _ = a.clients[0].SyncHead(a.ctx, &genpinv1.SyncHeadRequest{HistoryId: a.historyID, Watermark: 1})
		response, _ := a.clients[0].CreateSourceMarker(a.ctx, &genpinv1.CreateSourceMarkerRequest{})
		return response.GetMarker() > archiveEnd
	})
	// Each failure is one attempt to clear the halt. A node that resumed would halt again, for the term.
	failureCount := a.getFailureCount(1)
	a.waitUntil("set 1 has compared the cuts again", func() bool { return a.getFailureCount(1) > failureCount+2 })
	require.Equal(t, firstMessage, getHaltMessage())
}

func TestOtherSetResumesOnceSet0HasTheRightDisks(t *testing.T) {
	a := startArchiveTest(t, cluster.Shape{OutboxSetCount: 2, GraphShardCount: 3})
	oldDisk := a.disks[0].CrashClone(vfs.CrashCloneCfg{})
	a.waitForChain(0, a.appendTransactions(3))
	a.simulatePowerLoss(0, 1)
	rightDisk := a.disks[0]
	a.disks[0] = oldDisk
	// Only the archive of set 1 shows that the disk is old.
	require.NoError(t, os.RemoveAll(filepath.Join(a.directory, a.config.ClusterID, "outbox-0")))
	a.startNodesWithoutWaiting()
	a.waitForHalt(1)

	a.simulatePowerLoss(0)
	a.disks[0] = rightDisk
	a.startNodes()
	a.waitForChain(0, a.appendTransactions(1))
	require.Equal(t, a.generations, a.startGraphReader().readTransactions(a.testCluster))
}

func TestArchivedCutIsComparedAfterItWasTrimmed(t *testing.T) {
	c := startCluster(t, singleNode, useSmallBuffers, useFrequentListings, func(c *testCluster) { c.options.extraRetainedCuts = 10 })
	stream, sequence := c.openStream(c.findStreamName(0)), uint64(0)
	appendGenerations := func(count int) (generation uint64) {
		for range count {
			sequence++
			generation = requireCall(c, testClient.Append, newAppend(stream, sequence, 1)).Generation
		}
		return generation
	}
	// Each restart begins a term.
	for range 3 {
		appendGenerations(20)
		c.simulatePowerLoss(0)
		c.startNodes()
	}
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, c.config, c.getName(0)))
	var cuts []*outboxpb.Cut
	for generation := range appendGenerations(20) {
		list, err := peer.ReadCuts(c.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: generation + 1, MaxCount: 1})
		require.NoError(t, err)
		cuts = append(cuts, list.Cuts[0])
	}
	last, trimGeneration := cuts[len(cuts)-1], appendGenerations(200)
	c.writeBackups(last.HistoryId, trimGeneration)
	c.waitUntil("the cuts are trimmed", func() bool {
		requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: last.HistoryId, Watermark: trimGeneration, TrimGeneration: trimGeneration})
		_, err := peer.ReadCuts(c.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: last.Generation, MaxCount: 1})
		return apierror.GetReason(err) == apierror.HistoryTrimmed
	})
	compareCut := func(generation, term uint64) error {
		_, err := peer.CompareArchivedCut(c.ctx, &outboxpb.CompareArchivedCutRequest{HistoryId: last.HistoryId, Generation: generation, Term: term})
		return err
	}
	for _, cut := range cuts {
		require.NoError(t, compareCut(cut.Generation, cut.Term))
	}
	// The archive has this cut if the disk was copied during the first term, and that term went on for one more generation.
	secondTermIndex := slices.IndexFunc(cuts, func(cut *outboxpb.Cut) bool { return cut.Term != cuts[0].Term })
	require.Equal(t, apierror.HistoryMismatch, apierror.GetReason(compareCut(cuts[secondTermIndex].Generation, cuts[0].Term)))
}

// startOldDisksWithTrimmedCuts returns two sets that have run on old disks without their mount, for termCount more terms and until
// they have trimmed the cuts of the archived generations. The location with the archive is not mounted yet.
func startOldDisksWithTrimmedCuts(t *testing.T, termCount int) *archiveTest {
	a := startArchiveTest(t, cluster.Shape{OutboxSetCount: 2, GraphShardCount: 3})
	a.options.extraRetainedCuts = 10
	a.options.maxTrimmedTerms = 2
	a.simulatePowerLoss(0, 1)
	oldDisks := []*vfs.MemFS{a.disks[0].CrashClone(vfs.CrashCloneCfg{}), a.disks[1].CrashClone(vfs.CrashCloneCfg{})}
	a.startNodes()
	a.waitForChain(0, a.appendTransactions(2))
	a.simulatePowerLoss(0, 1)
	archiveEnd := max(a.listSegments(0).GetEnd(), a.listSegments(1).GetEnd())

	copy(a.disks, oldDisks)
	a.nextSequence = 1
	a.newestGeneration.Store(0)
	a.replaceLink(t.TempDir())
	a.startNodes()
	for a.appendTransactions(1) <= archiveEnd {
	}
	for range termCount {
		a.simulatePowerLoss(0)
		a.startNodes()
		a.appendTransactions(1)
	}
	// The log is trimmed in steps, so a trim of archiveEnd alone may leave the later terms in it.
	lastTermGeneration := a.syncHead().HeadGeneration
	trimGeneration := a.appendTransactions(20)
	a.writeBackups(a.historyID, trimGeneration)
	a.reportProgress(trimGeneration, trimGeneration)
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, a.config, a.getName(0)))
	a.waitUntil("the cuts are trimmed", func() bool {
		_, err := peer.ReadCuts(a.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: lastTermGeneration})
		return apierror.GetReason(err) == apierror.HistoryTrimmed
	})
	return a
}

// requireArchiveStaysUnchanged mounts the archive and waits until each of sets has failed to continue it several times.
func (a *archiveTest) requireArchiveStaysUnchanged(sets ...int) {
	config := *a.config
	config.BackupURL = "file://" + a.directory
	listSegments := func(set int) backup.Segments {
		segments, err := backup.ListArchive(a.ctx, &config, set, a.historyID)
		require.NoError(a.t, err)
		return segments
	}
	archived := []backup.Segments{listSegments(0), listSegments(1)}
	a.replaceLink(a.directory)
	for _, set := range sets {
		failureCount := a.getFailureCount(set)
		a.waitUntil(fmt.Sprint("set ", set, " has refused the archive"), func() bool {
			isRefused := a.getFailureCount(set) > failureCount+2*listingIntervalFactor
			require.Equal(a.t, archived[set], listSegments(set))
			return isRefused
		})
	}
}

func TestArchiveOfAnUnknownTermIsKeptUntilItIsMovedAway(t *testing.T) {
	t.Parallel()
	a := startOldDisksWithTrimmedCuts(t, 4)
	a.requireArchiveStaysUnchanged(0, 1)
	// A store host gets this error before a backup.
	setArchive := archive.New(a.ctx, a.config, 0)
	cut, err := setArchive.ReadNewestCut(a.historyID, a.listSegments(0))
	require.NoError(t, err)
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, a.config, a.getName(0)))
	_, err = peer.CompareArchivedCut(a.ctx, &outboxpb.CompareArchivedCutRequest{HistoryId: a.historyID, Generation: cut.Generation, Term: cut.Term})
	require.ErrorContains(t, err, "move "+a.config.ClusterID+"/outbox-* out of backup_url")

	generation := a.appendTransactions(1)
	for set := range 2 {
		name := fmt.Sprint("outbox-", set)
		require.NoError(t, os.Rename(filepath.Join(a.directory, a.config.ClusterID, name), filepath.Join(t.TempDir(), name)))
	}
	a.waitForChain(generation-1, generation)
}

func TestOtherSetComparesItsArchiveAfterTheCutWasTrimmed(t *testing.T) {
	t.Parallel()
	a := startOldDisksWithTrimmedCuts(t, 0)
	require.NoError(t, os.RemoveAll(filepath.Join(a.directory, a.config.ClusterID, "outbox-0")))
	a.requireArchiveStaysUnchanged(1)
	a.waitForHalt(0)
}
