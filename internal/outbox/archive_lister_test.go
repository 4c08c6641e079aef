package outbox

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// setOtherLocations gives the nodes of a set of three, except the one with workingIndex, directory as their backup location.
func (a *archiveTest) setOtherLocations(workingIndex int, directory string) {
	a.backupURLs = map[int]string{0: "file://" + directory, 1: "file://" + directory, 2: "file://" + directory}
	delete(a.backupURLs, workingIndex)
}

func (a *archiveTest) waitForListing(index int) {
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(a.t, a.config, a.getName(index)))
	a.waitUntil(fmt.Sprint("node ", index, " has a listing"), func() bool {
		listing, _ := peer.GetArchiveListing(a.ctx, &outboxpb.GetArchiveListingRequest{})
		return listing.GetEndGeneration() != 0
	})
}

func (c *testCluster) getHTTPBody(index int, path string) string {
	response, err := http.Get("http://" + c.config.ListOutboxNodes()[index].HTTPAddress + path)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func TestOneNodeWithTheBackupLocationSufficesAfterARestart(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, threeNodes)
	a.waitForChain(0, a.appendTransactions(1))
	a.simulatePowerLoss(0, 1, 2)
	a.setOtherLocations(-1, createBrokenLocation(t))
	a.startNodes()
	follower := (a.findLeader("sequencer") + 1) % 3
	a.simulatePowerLoss(follower)
	delete(a.backupURLs, follower)
	a.startNodes()
	a.appendTransactions(1)
}

func TestListingOutlastsARollingRestartWithoutTheBackupLocation(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, threeNodes)
	a.waitForChain(0, a.appendTransactions(1))
	a.simulatePowerLoss(0, 1, 2)
	a.startNodes()
	for index := range a.nodes {
		a.waitForListing(index)
	}
	a.replaceLink(createBrokenLocation(t))
	for index := range a.nodes {
		a.simulatePowerLoss(index)
		a.startNodes()
		a.waitForListing(index)
	}
	a.appendTransactions(1)
}

// prepareOldDisks returns three stopped nodes whose disks lack the archived segments.
func prepareOldDisks(t *testing.T) *archiveTest {
	a := startArchiveTest(t, threeNodes)
	var oldDisks []*vfs.MemFS
	for _, disk := range a.disks {
		oldDisks = append(oldDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	a.waitForChain(0, a.appendTransactions(3))
	a.simulatePowerLoss(0, 1, 2)
	a.disks, a.nextSequence = oldDisks, 1
	a.newestGeneration.Store(0)
	return a
}

func TestOldDisksHaltIfOnlyOneNodeHasItsMount(t *testing.T) {
	// The election decides in which of the cases the leader lacks its mount.
	for workingIndex := range 3 {
		t.Run(fmt.Sprint("node ", workingIndex), func(t *testing.T) {
			t.Parallel()
			a := prepareOldDisks(t)
			a.setOtherLocations(workingIndex, t.TempDir())
			a.startNodesWithoutWaiting()
			a.waitUntilAllNodesHalt()
		})
	}
}

func TestOldDisksHaltIfOtherMountPointsHaveOlderSegments(t *testing.T) {
	for workingIndex := range 3 {
		t.Run(fmt.Sprint("node ", workingIndex), func(t *testing.T) {
			t.Parallel()
			a := startArchiveTest(t, threeNodes)
			a.waitForChain(0, a.appendTransactions(1))
			a.simulatePowerLoss(0, 1, 2)
			mountPoint := t.TempDir()
			require.NoError(t, os.CopyFS(mountPoint, os.DirFS(a.directory)))
			var oldDisks []*vfs.MemFS
			for _, disk := range a.disks {
				oldDisks = append(oldDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			a.startNodes()
			a.waitForChain(0, a.appendTransactions(3))
			a.simulatePowerLoss(0, 1, 2)
			a.disks = oldDisks
			a.newestGeneration.Store(0)
			a.setOtherLocations(workingIndex, mountPoint)
			a.startNodesWithoutWaiting()
			a.waitUntilAllNodesHalt()
		})
	}
}

func TestOldDisksHaltIfTheNodeWithItsMountAnswersLate(t *testing.T) {
	t.Parallel()
	a := prepareOldDisks(t)
	var links []string
	a.backupURLs = map[int]string{}
	for index := range a.nodes {
		links = append(links, filepath.Join(t.TempDir(), "backups"))
		require.NoError(t, os.Symlink(createBrokenLocation(t), links[index]))
		a.backupURLs[index] = "file://" + links[index]
	}
	a.startNodesWithoutWaiting()
	leader := a.findLeader("sequencer")
	for _, instance := range a.nodes {
		instance.WaitUntilServing()
	}
	follower := (leader + 1) % 3
	a.simulatePowerLoss(follower)
	a.link = links[leader]
	a.replaceLink(t.TempDir())
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, a.config, a.getName(leader)))
	a.waitUntil("the leader has listed its empty mount point", func() bool {
		listing, _ := peer.GetArchiveListing(a.ctx, &outboxpb.GetArchiveListingRequest{})
		return listing.GetEpoch() != 0 && listing.Error == ""
	})
	delete(a.backupURLs, follower)
	a.startNodesWithoutWaiting()
	a.waitUntilAllNodesHalt()
}

func TestOldDisksHaltIfTheLocationWithTheArchiveFailsAtFirst(t *testing.T) {
	// The election decides in which of the cases the leader lacks its mount.
	for workingIndex := range 3 {
		t.Run(fmt.Sprint("node ", workingIndex), func(t *testing.T) {
			t.Parallel()
			a := prepareOldDisks(t)
			a.replaceLink(createBrokenLocation(t))
			a.setOtherLocations(workingIndex, t.TempDir())
			a.startNodesWithoutWaiting()
			for index, instance := range a.nodes {
				instance.WaitUntilServing()
				peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(t, a.config, a.getName(index)))
				a.waitUntil(fmt.Sprint("node ", index, " has attempted a listing"), func() bool {
					listing, _ := peer.GetArchiveListing(a.ctx, &outboxpb.GetArchiveListingRequest{})
					return listing.GetEpoch() != 0
				})
			}
			a.replaceLink(a.directory)
			a.waitUntilAllNodesHalt()
		})
	}
}

func (a *archiveTest) waitUntilAllNodesHalt() {
	for index := range a.nodes {
		a.waitUntil(fmt.Sprint("node ", index, " halts"), func() bool {
			status, err := a.clients[index].GetOutboxStatus(a.ctx, &genpinv1.GetOutboxStatusRequest{})
			return err == nil && strings.Contains(status.Groups[0].RecoveryBlocker, "the outbox has halted")
		})
	}
}

func TestEveryNodeReportsTheWaitForTheBackupLocation(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, cluster.Shape{OutboxSetCount: 2, GraphShardCount: 3})
	a.simulatePowerLoss(0)
	a.replaceLink(createBrokenLocation(t))
	a.startNodes()
	getArchiveError := func() string {
		status, err := a.clients[0].GetOutboxStatus(a.ctx, &genpinv1.GetOutboxStatusRequest{})
		require.NoError(t, err)
		return status.ArchiveError
	}
	waitForReports := func(health string, refusingAppends int) {
		for index := range a.nodes {
			a.waitUntil(fmt.Sprint("node ", index, " reports ", health), func() bool {
				return strings.Contains(a.getHTTPBody(index, "/healthz"), health) &&
					strings.Contains(a.getHTTPBody(index, "/metrics"), fmt.Sprintln(metricPrefix+"refusing_appends", refusingAppends))
			})
		}
	}
	waitForReports(cutlog.ArchiveWaitMessage, 1)
	require.Contains(t, getArchiveError(), "not a directory")
	for index, stream := range a.streams {
		a.waitUntil("an append is refused with the cause", func() bool {
			_, err := a.clients[index].Append(a.ctx, newAppend(stream, 1, 1))
			require.Error(t, err)
			return apierror.GetReason(err) == apierror.OutboxUnavailable && strings.Contains(err.Error(), cutlog.ArchiveWaitMessage)
		})
	}
	a.replaceLink(a.directory)
	waitForReports("serving\n", 0)
	require.Empty(t, getArchiveError())
	a.appendTransactions(1)
}
