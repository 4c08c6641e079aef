package replication_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
	"github.com/bilmora/genpin/internal/wal"
)

// prepareOldDisk leaves all members stopped, with the newest acknowledged entries only on member 0.
func prepareOldDisk(f *fixture) {
	f.commitEntries(10, 100)
	f.checkAllMembers()
	oldDisk := f.CopyDisk(1)
	f.Stop(2)
	f.commitEntries(50, 100)
	f.SimulatePowerLoss(0)
	f.SimulatePowerLoss(1)
	f.Members[1].FS = oldDisk
}

func TestOldDiskLosesNoAcknowledgedEntry(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	prepareOldDisk(f)
	f.Restart(1)
	f.Restart(2)
	f.waitUntilWaitingFor(1, "member-0")
	f.waitUntilWaitingFor(2, "member-0")
	time.Sleep(time.Second) // Two election timeouts.
	for _, group := range f.groups[1:] {
		if _, err := group.ReadEntries(1, 1, 1); group.GetTermState().Serving || !errors.Is(err, replication.ErrNotServing) {
			t.Fatalf("a member serves without member-0: %+v", group.GetStatus())
		}
	}
	f.Restart(0)
	f.commitEntries(1, 0)
	f.checkAllMembers()
}

// This is also the control of the test above: without member 0, the same steps lose entries.
func TestUnsafeSkipMembersEndsTheWait(t *testing.T) {
	var skipped []string
	f := newFixture(t, 3, smallLog, func(_ *replicationtest.Member, config *replication.HostConfig) { config.UnsafeSkipMembers = skipped })
	prepareOldDisk(f)
	skipped = []string{"member-0"}
	f.Restart(1)
	f.Restart(2)
	f.waitForBarrier(1)
	if count := len(f.states[1].getChecksums()); count >= len(f.acknowledged) {
		t.Errorf("member 1 has %d entries, expected fewer than the %d acknowledged", count, len(f.acknowledged))
	}
}

func TestCorruptionAtStartIsRepaired(t *testing.T) {
	for name, config := range map[string]replication.GroupConfig{"log/0000000001.wal": {}, "checkpoint": smallLog} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, config, nil)
			f.commitEntries(50, 500)
			f.checkAllMembers()
			f.Stop(0)
			f.flipByte(0, name, 40)
			f.Restart(0)
			f.checkAllMembers()
			if _, err := f.Members[0].FS.Stat(groupDirectory + ".corrupt"); !errors.Is(err, os.ErrNotExist) {
				t.Errorf("the corrupt directory remains: %v", err)
			}
		})
	}
}

func TestCorruptionOnReadIsRepaired(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	f.commitEntries(100, 500)
	leader := f.waitForLeader()
	f.flipByte(leader, "log/0000000001.wal", 2000)
	if _, err := f.groups[leader].ReadEntries(1, 10, 1<<20); !errors.Is(err, replication.ErrNotServing) {
		t.Fatalf("ReadEntries of a corrupt segment returned %v", err)
	}
	replicationtest.WaitUntil(t, "the entries are readable", func() bool {
		_, err := f.groups[leader].ReadEntries(1, 10, 1<<20)
		return err == nil
	})
	f.commitEntries(30, 500)
	f.checkAllMembers()
}

func TestCorruptMajorityRefusesToServe(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	f.commitEntries(5, 100)
	f.checkAllMembers()
	f.Stop(0)
	f.Stop(1)
	for member := range 2 {
		f.flipByte(member, "checkpoint", 0)
		f.Restart(member)
	}
	f.acceptLoss(0, 2)
	f.checkAllMembers()
}

func TestCorruptionInGroupOfOneIsFatal(t *testing.T) {
	f := newFixture(t, 1, replication.GroupConfig{}, nil)
	f.commitEntries(5, 100)
	f.Stop(0)
	f.flipByte(0, "log/0000000001.wal", 200)
	f.Restart(0)
	if _, ok := errors.AsType[*wal.CorruptionError](f.waitForRunError(0)); !ok {
		t.Error("Host.Run did not return a CorruptionError")
	}
}

func TestChangedMembershipIsRefused(t *testing.T) {
	var extraMembers []string
	f := newFixture(t, 1, replication.GroupConfig{}, func(_ *replicationtest.Member, config *replication.HostConfig) {
		config.Members = replicationtest.NewView(t, append(config.Members.ListNames(), extraMembers...)...)
	})
	f.commitEntries(1, 0)
	extraMembers = []string{"added"}
	f.Restart(0)
	if err := f.waitForRunError(0); err == nil || !strings.Contains(err.Error(), "was created for members") {
		t.Errorf("Host.Run returned %v", err)
	}
}

// interceptSyncs calls intercept before each fdatasync, and fails the fdatasync with its error.
func interceptSyncs(intercept func(member int) error) configureFunc {
	return func(m *replicationtest.Member, config *replication.HostConfig) {
		config.FS = syncInterceptingFS{m.FS, errorfs.Wrap(m.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSync {
				return nil
			}
			return intercept(m.Index)
		}))}
	}
}

// syncInterceptingFS exists because errorfs injects nothing into SyncData.
type syncInterceptingFS struct {
	vfs.FS
	injecting vfs.FS
}

func (fs syncInterceptingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.injecting.OpenReadWrite(name, category, options...)
	return fullSyncFile{file}, err
}

type fullSyncFile struct{ vfs.File }

func (f fullSyncFile) SyncData() error { return f.Sync() }

func TestFailedSyncIsFatalAndNotAcknowledged(t *testing.T) {
	var isFull atomic.Bool
	errFull := errors.New("no space left on device")
	f := newFixture(t, 1, replication.GroupConfig{}, interceptSyncs(func(int) error {
		if isFull.Load() {
			return errFull
		}
		return nil
	}))
	f.commitEntries(1, 0)
	isFull.Store(true)
	proposal, err := f.groups[0].Propose(f.ctx, []byte("x"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := proposal.Wait(f.ctx); !errors.Is(err, replication.ErrUnknownOutcome) {
		t.Errorf("Wait returned %v", err)
	}
	if err := f.waitForRunError(0); !errors.Is(err, errFull) || f.groups[0].GetTermState().Serving {
		t.Errorf("Host.Run returned %v, with state %+v", err, f.groups[0].GetTermState())
	}
}

func TestStalledLeaderCommitsAndYields(t *testing.T) {
	var isStalled [3]atomic.Bool
	f := newFixture(t, 3, replication.GroupConfig{}, interceptSyncs(func(member int) error {
		for isStalled[member].Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	f.checkAllMembers()
	leader := f.waitForLeader()
	isStalled[leader].Store(true)
	defer isStalled[leader].Store(false)
	f.commitEntries(10, 0)
	f.waitForLeader(leader)
	isStalled[leader].Store(false)
	f.checkAllMembers()
}

func TestLeaderIsElectedWhenSyncsOutlastTheElectionTimeout(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, interceptSyncs(func(int) error {
		time.Sleep(600 * time.Millisecond)
		return nil
	}))
	f.commitEntries(2, 0)
	f.checkAllMembers()
}

// A member that took the loss for trimming stayed the source of an empty member's copy, which never ended.
func TestMissingOldestSegmentIsRepaired(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	f.commitEntries(100, 500)
	f.checkAllMembers()
	f.Stop(0)
	if err := f.Members[0].FS.Remove(groupDirectory + "/log/0000000001.wal"); err != nil {
		t.Fatal(err)
	}
	f.Restart(0)
	f.waitForBarrier(0)
	if _, err := f.groups[0].ReadEntries(1, 10, 1<<20); err != nil {
		t.Fatalf("ReadEntries of the lost segment returned %v", err)
	}
	f.checkAllMembers()
}
