package replication_test

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

func injectErrors(inject func(member int, operation errorfs.Op) error) configureFunc {
	return func(m *replicationtest.Member, config *replication.HostConfig) {
		config.FS = errorfs.Wrap(m.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error { return inject(m.Index, operation) }))
	}
}

func newReadError(operation errorfs.Op) error {
	return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
}

func (f *fixture) waitForRecoveryText(member int, expected string) {
	f.t.Helper()
	replicationtest.WaitUntil(f.t, "the status says "+expected, func() bool { return strings.Contains(f.groups[member].GetStatus().Recovery, expected) })
}

func (f *fixture) hasFile(member int, path string) bool {
	_, err := f.Members[member].FS.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

func TestMembersOutlastFailedWrites(t *testing.T) {
	for name, size := range map[string]int{"one member": 1, "three members": 3} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			f := newFixture(t, size, smallLog, injectErrors(func(member int, operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return []error{syscall.ENOSPC, syscall.EIO, syscall.EROFS}[member]
				}
				return nil
			}))
			f.commitEntries(30, 500)
			leader := f.waitForLeader()
			isFailing.Store(true)
			if proposal, err := f.groups[leader].Propose(f.ctx, []byte("unwritten")); err == nil {
				if _, err := proposal.Wait(f.ctx); err == nil {
					t.Fatal("an entry was committed without a working disk")
				}
			}
			f.waitForRecoveryText(leader, "cannot use its disk")
			isFailing.Store(false)
			f.commitEntries(30, 500)
			f.checkAllMembers()
		})
	}
}

func TestUnreadableSegmentIsRepaired(t *testing.T) {
	var isUnreadable atomic.Bool
	f := newFixture(t, 3, replication.GroupConfig{}, injectErrors(func(member int, operation errorfs.Op) error {
		if member == 0 && operation.Kind == errorfs.OpRename && operation.Path == groupDirectory {
			isUnreadable.Store(false) // New files are on other sectors.
		}
		if member == 0 && isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt {
			return newReadError(operation)
		}
		return nil
	}))
	f.commitEntries(10, 500)
	f.Stop(0)
	isUnreadable.Store(true)
	f.Restart(0)
	f.checkAllMembers()
}

func TestOutageOfAllDisksCostsNoLog(t *testing.T) {
	var isDown atomic.Bool
	var readCounts [3]atomic.Int32
	f := newFixture(t, 3, replication.GroupConfig{}, injectErrors(func(member int, operation errorfs.Op) error {
		switch {
		case isDown.Load() && operation.Kind == errorfs.OpFileReadAt:
			readCounts[member].Add(1)
			return newReadError(operation)
		case isDown.Load() && operation.Kind == errorfs.OpFileWrite:
			return syscall.EIO
		}
		return nil
	}))
	f.commitEntries(10, 500)
	for member := range 3 {
		f.Stop(member)
	}
	isDown.Store(true)
	for member := range 3 {
		f.Restart(member)
	}
	for member := range 3 {
		replicationtest.WaitUntil(t, "the member keeps retrying", func() bool { return readCounts[member].Load() > 3 })
	}
	isDown.Store(false)
	f.checkAllMembers()
}

func TestOutageThatEndsRightAfterAFailedReadCostsNoLog(t *testing.T) {
	var remainingFailures [3]atomic.Int32
	f := newFixture(t, 3, replication.GroupConfig{}, injectErrors(func(member int, operation errorfs.Op) error {
		switch isDown := remainingFailures[member].Load() > 0; {
		case isDown && operation.Kind == errorfs.OpFileReadAt:
			remainingFailures[member].Add(-1)
			return newReadError(operation)
		case isDown && operation.Kind == errorfs.OpFileWrite:
			return syscall.EIO
		}
		return nil
	}))
	f.commitEntries(10, 500)
	for member := range 3 {
		f.Stop(member)
	}
	for member := range 3 {
		remainingFailures[member].Store(3)
		f.Restart(member)
	}
	f.checkAllMembers()
}

func TestMemberWithoutSpaceTakesNoEntriesAndCatchesUp(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	f.commitEntries(1, 0)
	f.checkAllMembers()
	follower := (f.waitForLeader() + 1) % 3
	f.Members[follower].Host.SetDiskSpace(replication.SpaceExhausted)
	f.commitEntries(30, 500)
	f.waitForBarrier(f.waitForLeader())
	if status := f.groups[follower].GetStatus(); status.LogBytes > 5000 {
		t.Errorf("the member without space has %d bytes of entries", status.LogBytes)
	}
	f.Members[follower].Host.SetDiskSpace(replication.SpaceSufficient)
	f.checkAllMembers()
}

// restartWithoutSpace restarts member 0 with SpaceExhausted, and waits until its copy has stopped.
func (f *fixture) restartWithoutSpace() {
	f.Isolate(0)
	f.Restart(0)
	f.Members[0].Host.SetDiskSpace(replication.SpaceExhausted)
	f.waitUntilWaitingFor(0, "member-1", "member-2")
	f.Reconnect(0)
	f.waitForRecoveryText(0, "waiting for disk space")
}

func TestRepairWithoutSpaceRemovesTheDamagedLogOnceItHasASource(t *testing.T) {
	const damagedLog = groupDirectory + ".corrupt/log"
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	f.commitEntries(10, 500)
	f.checkAllMembers()
	f.Stop(0)
	f.flipByte(0, "log/0000000001.wal", 200)
	f.Isolate(0)
	f.Restart(0)
	f.Members[0].Host.SetDiskSpace(replication.SpaceExhausted)
	f.waitUntilWaitingFor(0, "member-1", "member-2")
	if !f.hasFile(0, damagedLog) {
		t.Fatal("the damaged log was removed before a peer had answered")
	}
	f.restartWithoutSpace()
	replicationtest.WaitUntil(t, "the damaged log is removed", func() bool { return !f.hasFile(0, damagedLog) })
	if !f.hasFile(0, groupDirectory+".corrupt") {
		t.Fatal("the member no longer counts as damaged")
	}
	f.Members[0].Host.SetDiskSpace(replication.SpaceSufficient)
	f.checkAllMembers()
}

func TestRecoveryWithoutSpaceTrimsWhatItsSourceHasTrimmed(t *testing.T) {
	const oldestSegment = groupDirectory + "/log/0000000001.wal"
	f := newFixture(t, 3, smallLog, nil)
	f.commitTrimmableEntries(120, 500, 0, 1, 2)
	f.checkAllMembers()
	f.Stop(0)
	for _, group := range f.groups[1:] {
		group.AllowTrim(100)
		replicationtest.WaitUntil(t, "the peer has trimmed", func() bool { return group.GetStatus().FirstIndex > 60 })
	}
	f.commitEntries(5, 500)
	f.restartWithoutSpace()
	replicationtest.WaitUntil(t, "the oldest segment is removed", func() bool { return !f.hasFile(0, oldestSegment) })
	f.Members[0].Host.SetDiskSpace(replication.SpaceSufficient)
	f.checkAllMembers()
}

func TestSegmentsOfAnEarlierTrimAreRemovedAtStart(t *testing.T) {
	const oldestSegment = groupDirectory + "/log/0000000001.wal"
	errStop := errors.New("stopped before the removal")
	var hasStopped atomic.Bool
	f := newFixture(t, 1, smallLog, injectErrors(func(_ int, operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && operation.Path == oldestSegment && !hasStopped.Swap(true) {
			return errStop
		}
		return nil
	}))
	f.commitTrimmableEntries(100, 500, 0)
	f.groups[0].AllowTrim(math.MaxUint64)
	if err := f.waitForRunError(0); !errors.Is(err, errStop) {
		t.Fatalf("Host.Run returned %v", err)
	}
	f.Restart(0)
	replicationtest.WaitUntil(t, "the oldest segment is removed", func() bool { return !f.hasFile(0, oldestSegment) })
}
