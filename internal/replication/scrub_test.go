package replication_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
	"github.com/bilmora/genpin/internal/wait"
)

const scrubTestTickInterval = 5 * time.Millisecond

// repairNotifier is a log output that signals the start of a repair.
type repairNotifier chan struct{}

func (n repairNotifier) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the log is corrupt") {
		wait.Notify(n)
	}
	return len(line), nil
}

// newScrubFixture returns a group whose entries fill several segments.
func newScrubFixture(t *testing.T, size int) (*fixture, repairNotifier) {
	repairs := make(repairNotifier, 1)
	f := newFixture(t, size, smallLog, func(_ *replicationtest.Member, config *replication.HostConfig) {
		config.TickInterval, config.Logger = scrubTestTickInterval, slog.New(slog.NewTextHandler(repairs, nil))
	})
	f.commitEntries(100, 500)
	f.checkAllMembers()
	return f, repairs
}

func (f *fixture) waitForRepair(member int, repairs repairNotifier) {
	f.t.Helper()
	if err := wait.Receive(f.ctx, repairs); err != nil {
		f.t.Fatalf("member %d did not find its corrupt record: %v", member, err)
	}
	replicationtest.WaitUntil(f.t, "the repaired entries are readable", func() bool {
		_, err := f.groups[member].ReadEntries(1, 100, 1<<20)
		return err == nil
	})
}

func (f *fixture) waitForDamageReport(member int) {
	f.t.Helper()
	replicationtest.WaitUntil(f.t, "the status names the damage", func() bool {
		return strings.Contains(f.groups[member].GetStatus().Blocker, "has a damaged log")
	})
}

// requireNoRepair observes the group for two cycles of the scrub.
func (f *fixture) requireNoRepair(repairs repairNotifier) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, 400*scrubTestTickInterval)
	defer cancel()
	select {
	case <-repairs:
		f.t.Fatal("a repair began, expected none")
	case err := <-f.Members[0].RunError:
		f.t.Fatalf("Host.Run returned %v", err)
	case <-ctx.Done():
	}
}

func TestScrubRepairsUnreadEntryBeforeItIsTheLastCopy(t *testing.T) {
	f, repairs := newScrubFixture(t, 3)
	f.requireNoRepair(repairs)
	f.flipByte(0, "log/0000000003.wal", 2000)
	f.waitForRepair(0, repairs)
	f.checkAllMembers()
	for member := 1; member < 3; member++ {
		f.Stop(member)
		f.Members[member].FS = vfs.NewCrashableMem()
	}
	f.Restart(1)
	f.Restart(2)
	f.acceptLoss(1, 0)
	f.checkAllMembers()
}

func TestScrubWaitsWhileAPeerIsDown(t *testing.T) {
	f, repairs := newScrubFixture(t, 3)
	f.Stop(2)
	f.commitEntries(10, 500)
	f.requireNoRepair(repairs)
	f.flipByte(0, "log/0000000001.wal", 2000)
	f.waitForDamageReport(0)
	f.requireNoRepair(repairs)
	f.commitEntries(10, 500)
	f.Restart(2)
	f.waitForRepair(0, repairs)
	f.checkAllMembers()
}

// A peer can fail between its response and the end of the timeout.
func TestRepairProbeEndsWithTheLastResponse(t *testing.T) {
	f, _ := newScrubFixture(t, 3)
	require.True(t, replication.ProbePeers(f.groups[0], f.ctx, 2*testTimeout))
}

// The responses arrive before the probe's first tick, which is after its timeout, as in a process that was paused.
func TestRepairProbeFailsAfterItsTimeout(t *testing.T) {
	f, _ := newScrubFixture(t, 3)
	require.False(t, replication.ProbePeers(f.groups[0], f.ctx, scrubTestTickInterval-time.Microsecond))
}

func TestScrubDoesNotStopAGroupOfOne(t *testing.T) {
	f, repairs := newScrubFixture(t, 1)
	f.flipByte(0, "log/0000000001.wal", 2000)
	f.waitForDamageReport(0)
	f.requireNoRepair(repairs)
	f.commitEntries(10, 500)
}

// The disk of member 2 is of another cluster, so that member is connected but does not end its recovery.
func TestScrubWaitsWhileAPeerRecovers(t *testing.T) {
	f, repairs := newScrubFixture(t, 3)
	foreignDisk := f.CopyDisk(2)
	for member := range 3 {
		f.Stop(member)
		f.Members[member].FS = vfs.NewCrashableMem()
	}
	clear(f.acknowledged)
	for member := range 3 {
		f.Restart(member)
	}
	f.commitEntries(100, 500)
	f.checkAllMembers()
	f.Stop(2)
	f.Members[2].FS = foreignDisk
	f.Restart(2)
	replicationtest.WaitUntil(t, "member 2 reports the conflict", func() bool {
		return strings.Contains(f.groups[2].GetStatus().Blocker, "committed entries differ between member-2 on one side and member-0, member-1")
	})
	f.flipByte(0, "log/0000000001.wal", 2000)
	f.waitForDamageReport(0)
	f.requireNoRepair(repairs)
	f.commitEntries(1, 0)
}
