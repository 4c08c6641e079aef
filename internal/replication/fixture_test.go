package replication_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	groupName      = "test"
	groupDirectory = replicationtest.Directory + "/" + groupName
	testTimeout    = 30 * time.Second
)

func TestMain(m *testing.M) {
	wait.AfterAligned(time.Hour) // starts the goroutine of the process's clock
	goleak.VerifyTestMain(m, goleak.IgnoreCurrent())
}

// checksumList is a state machine that records the checksum of every entry.
type checksumList struct {
	mutex         sync.Mutex
	checksums     []uint32
	restoredIndex uint64
}

func (l *checksumList) Apply(_ uint64, data []byte) any {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.checksums = append(l.checksums, crc32.ChecksumIEEE(data))
	return crc32.ChecksumIEEE(data)
}

func (l *checksumList) Snapshot() ([]byte, error) { return json.Marshal(l.getChecksums()) }

func (l *checksumList) Restore(index uint64, snapshot []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.restoredIndex = index
	return json.Unmarshal(snapshot, &l.checksums)
}

func (l *checksumList) getChecksums() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.checksums)
}

// fixture is a cluster with one group, and the record of what the group has acknowledged.
type fixture struct {
	*replicationtest.Cluster
	t      *testing.T
	ctx    context.Context
	groups []*replication.Group
	states []*checksumList
	// acknowledged maps an index to its data.
	acknowledged  map[uint64][]byte
	proposalCount int
}

type configureFunc = func(*replicationtest.Member, *replication.HostConfig)

func newFixture(t *testing.T, size int, config replication.GroupConfig, configure configureFunc) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, groups: make([]*replication.Group, size), states: make([]*checksumList, size), acknowledged: map[uint64][]byte{}}
	f.Cluster = replicationtest.NewCluster(t, replicationtest.Options{Size: size, Configure: configure, Start: func(m *replicationtest.Member) {
		f.states[m.Index] = &checksumList{}
		config.Name, config.StateMachine = groupName, f.states[m.Index]
		var err error
		if f.groups[m.Index], err = m.Host.AddGroup(config); err != nil {
			t.Fatal(err)
		}
	}})
	// Two members commit without the third, whose recovery would then wait for one that a test stops.
	for _, group := range f.groups {
		replicationtest.WaitUntil(t, "every member has recovered", func() bool { return group.GetTermState().Serving })
	}
	return f
}

// smallLog makes a few hundred entries span many segments and snapshots, and caches almost none.
var smallLog = replication.GroupConfig{SnapshotEntries: 20, CacheBytes: 1, SegmentBytes: 16 << 10}

func (f *fixture) waitForLeader(excluded ...int) (leader int) {
	f.t.Helper()
	replicationtest.WaitUntil(f.t, "a leader is elected", func() bool {
		for leader = range f.groups {
			if f.groups[leader].GetTermState().IsLeader && !slices.Contains(excluded, leader) {
				return true
			}
		}
		return false
	})
	return leader
}

// commitEntries commits count entries of about size bytes, retrying across elections.
func (f *fixture) commitEntries(count, size int) {
	f.t.Helper()
	for count > 0 {
		f.proposalCount++
		data := append(fmt.Appendf(nil, "entry %d", f.proposalCount), make([]byte, size)...)
		proposal, err := f.groups[f.waitForLeader()].Propose(f.ctx, data)
		if err == nil {
			_, err = proposal.Wait(f.ctx)
		}
		if err == nil {
			f.acknowledged[proposal.Index] = data
			count--
		} else if f.ctx.Err() != nil {
			f.t.Fatal(err)
		}
	}
}

// commitTrimmableEntries is commitEntries, but lets members apply every few entries. A log is trimmed up to a snapshot, and a
// member that applied late would take few, and write them after all the entries.
func (f *fixture) commitTrimmableEntries(count, size int, members ...int) {
	f.t.Helper()
	const stepCount = 10
	for ; count > 0; count -= stepCount {
		f.commitEntries(min(count, stepCount), size)
		for _, member := range members {
			f.waitForBarrier(member)
		}
	}
}

func (f *fixture) waitForBarrier(member int) uint64 {
	f.t.Helper()
	index, err := f.groups[member].ReadBarrier(f.ctx)
	if err != nil {
		f.t.Fatalf("member %d: ReadBarrier: %v; status %+v", member, err, f.groups[member].GetStatus())
	}
	return index
}

// checkMember checks that the state machine and the retained log have every acknowledged entry.
func (f *fixture) checkMember(member int) {
	f.t.Helper()
	group, last := f.groups[member], f.waitForBarrier(member)
	checksums := f.states[member].getChecksums()
	for index, data := range f.acknowledged {
		if index > last || !slices.Contains(checksums, crc32.ChecksumIEEE(data)) {
			f.t.Fatalf("member %d has not applied acknowledged entry %d after a barrier at %d", member, index, last)
		}
	}
	for index := group.GetStatus().FirstIndex; index <= last; {
		entries, err := group.ReadEntries(index, last, 8<<10)
		if err != nil {
			f.t.Fatalf("member %d: ReadEntries(%d, %d): %v", member, index, last, err)
		}
		for _, entry := range entries {
			if expected, found := f.acknowledged[index]; entry.Index != index || found && !slices.Equal(entry.Data, expected) {
				f.t.Fatalf("member %d returned entry %d with wrong data, expected entry %d", member, entry.Index, index)
			}
			index++
		}
	}
}

func (f *fixture) checkAllMembers() {
	f.t.Helper()
	for member := range f.groups {
		f.checkMember(member)
	}
}

func (f *fixture) waitUntilWaitingFor(member int, names ...string) {
	f.t.Helper()
	replicationtest.WaitUntil(f.t, fmt.Sprintf("member %d waits for %q", member, names), func() bool {
		return slices.Equal(f.groups[member].GetStatus().WaitingFor, names)
	})
}

// acceptLoss does what `genpin skip-member` does, once every member but survivor, which may still serve, recommends it.
func (f *fixture) acceptLoss(lost, survivor int) {
	f.t.Helper()
	name := f.Members[lost].Name
	for member, group := range f.groups {
		replicationtest.WaitUntil(f.t, "the status has the command", func() bool {
			return member == survivor || strings.Contains(group.GetStatus().Blocker, "genpin skip-member "+name)
		})
	}
	for _, member := range f.Members {
		if member.Name != name {
			if _, err := member.Host.SkipMember(f.ctx, name); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

func (f *fixture) waitForRunError(member int) error {
	f.t.Helper()
	select {
	case err := <-f.Members[member].RunError:
		return err
	case <-f.ctx.Done():
		f.t.Fatalf("Host.Run of member %d did not return", member)
		return nil
	}
}

// flipByte corrupts one byte of a file in the group's directory.
func (f *fixture) flipByte(member int, name string, offset int64) {
	f.t.Helper()
	file, err := f.Members[member].FS.OpenReadWrite(groupDirectory+"/"+name, vfs.WriteCategoryUnspecified)
	if err != nil {
		f.t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, 1)
	if _, err := file.ReadAt(data, offset); err != nil {
		f.t.Fatal(err)
	}
	if _, err := file.WriteAt([]byte{^data[0]}, offset); err != nil {
		f.t.Fatal(err)
	}
}
