package replication_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

func TestEntriesSurvivePowerLossOfAllMembers(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := newFixture(t, size, smallLog, nil)
			f.commitEntries(110, 500)
			f.checkAllMembers()
			for member := range size {
				f.SimulatePowerLoss(member)
			}
			for member := range size {
				f.Restart(member)
			}
			f.checkAllMembers()
			if f.states[f.waitForLeader()].restoredIndex == 0 {
				t.Error("the leader replayed its whole log, expected it to restore a snapshot")
			}
		})
	}
}

func TestPipelinedProposalsKeepOrderAndReturnResults(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{MaxPendingBytes: 4 << 10}, nil)
	leader := f.groups[f.waitForLeader()]
	var proposals []*replication.Proposal
	for i := range 500 {
		proposal, err := leader.Propose(f.ctx, fmt.Append(nil, i))
		if err != nil {
			t.Fatal(err)
		}
		proposals = append(proposals, proposal)
	}
	for i, proposal := range proposals {
		result, err := proposal.Wait(f.ctx)
		if err != nil || result != crc32.ChecksumIEEE(fmt.Append(nil, i)) || proposal.Index != proposals[0].Index+uint64(i) {
			t.Fatalf("proposal %d has index %d, result %v and error %v", i, proposal.Index, result, err)
		}
	}
}

func TestEntriesOfOneProposalAreConsecutive(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	leader := f.groups[f.waitForLeader()]
	expected := [][]byte{[]byte("a"), []byte("bb"), []byte("ccc")}
	proposal, err := leader.ProposeInTerm(f.ctx, leader.GetTermState().Term, expected...)
	if err != nil {
		t.Fatal(err)
	}
	for member, group := range f.groups {
		if err := group.WaitApplied(f.ctx, proposal.Index); err != nil {
			t.Fatal(err)
		}
		for i, data := range expected {
			index := proposal.Index - 2 + uint64(i)
			if entries, err := group.ReadEntries(index, index, 1); err != nil || string(entries[0].Data) != string(data) {
				t.Fatalf("member %d has %v at index %d with error %v, expected %q", member, entries, index, err, data)
			}
		}
	}
}

func TestLargeEntriesAreFragmented(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{CacheBytes: 1, SegmentBytes: 1 << 20}, nil)
	f.commitEntries(2, 3<<19)
	f.Stop(2)
	f.Members[2].FS = vfs.NewCrashableMem()
	f.Restart(2)
	f.checkAllMembers()
}

func TestProposalsAreRefused(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	leader := f.waitForLeader()
	follower := (leader + 1) % 3
	f.waitForBarrier(follower)
	_, err := f.groups[follower].Propose(f.ctx, []byte("x"))
	if notLeader, ok := errors.AsType[*replication.NotLeaderError](err); !ok || notLeader.Leader != f.Members[leader].Name {
		t.Errorf("Propose on a follower returned %v, expected the leader's name", err)
	}
	_, err = f.groups[leader].ProposeInTerm(f.ctx, f.groups[leader].GetTermState().Term-1, []byte("x"))
	if _, ok := errors.AsType[*replication.NotLeaderError](err); !ok {
		t.Errorf("ProposeInTerm with an old term returned %v", err)
	}
	if _, err := f.groups[leader].Propose(f.ctx, nil); err == nil {
		t.Error("Propose accepted empty data")
	}
	if _, err := f.groups[leader].ReadEntries(1000, 1000, 1); !errors.Is(err, replication.ErrNotCommitted) {
		t.Errorf("ReadEntries beyond the log returned %v", err)
	}
}

func TestIsolatedLeaderNeitherCommitsNorConfirms(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	f.commitEntries(3, 0)
	old := f.waitForLeader()
	before, changed := f.groups[old].WatchLeadership()
	f.Isolate(old)
	proposal, err := f.groups[old].Propose(f.ctx, []byte("lost"))
	if err == nil {
		if _, err := proposal.Wait(f.ctx); !errors.Is(err, replication.ErrUnknownOutcome) || f.ctx.Err() != nil {
			t.Fatalf("Wait on an isolated leader returned %v", err)
		}
	}
	<-changed
	if state := f.groups[f.waitForLeader(old)].GetTermState(); state.Term <= before.Term {
		t.Errorf("the new leader has term %d, expected more than %d", state.Term, before.Term)
	}
	f.commitEntries(3, 0)
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := f.groups[old].ReadBarrier(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("ReadBarrier on an isolated member returned %v", err)
	}
	f.Reconnect(old)
	f.checkAllMembers()
}

func TestConcurrentBarriersCoverEarlierCommits(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	leader := f.groups[f.waitForLeader()]
	var clients sync.WaitGroup
	for client := range 9 {
		clients.Go(func() {
			for range 30 {
				proposal, err := leader.Propose(f.ctx, []byte("x"))
				if err == nil {
					_, err = proposal.Wait(f.ctx)
				}
				if err != nil {
					t.Error(err)
					return
				}
				reader := f.groups[client%3]
				if index, err := reader.ReadBarrier(f.ctx); err != nil || min(index, reader.GetAppliedIndex()) < proposal.Index {
					t.Errorf("ReadBarrier returned %d, %v after the commit of %d", index, err, proposal.Index)
				}
			}
		})
	}
	clients.Wait()
}

func TestLaggingFollowerGetsAllRetainedEntries(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	f.commitEntries(1, 0)
	f.checkAllMembers()
	lagging := (f.waitForLeader() + 1) % 3
	f.Isolate(lagging)
	f.commitTrimmableEntries(200, 1000, (lagging+1)%3, (lagging+2)%3)
	const allowedIndex = 100
	for member, group := range f.groups {
		if first := group.GetStatus().FirstIndex; first != 1 {
			t.Fatalf("member %d trimmed to %d without AllowTrim", member, first)
		}
		group.AllowTrim(allowedIndex)
	}
	for member, group := range f.groups {
		replicationtest.WaitUntil(t, "the first segment is removed", func() bool {
			_, err := f.Members[member].FS.Stat(groupDirectory + "/log/0000000001.wal")
			return member == lagging || err != nil && group.GetStatus().FirstIndex > 1
		})
	}
	f.Reconnect(lagging)
	f.checkAllMembers()
	for member, group := range f.groups {
		if first := group.GetStatus().FirstIndex; first > allowedIndex+1 {
			t.Errorf("member %d retains entries from %d, expected at most %d", member, first, allowedIndex+1)
		}
		if _, err := group.ReadEntries(1, 1, 1); !errors.Is(err, replication.ErrTrimmed) {
			t.Errorf("member %d: ReadEntries(1) returned %v", member, err)
		}
	}
}

func TestEmptyMemberRecoversFromTrimmedLog(t *testing.T) {
	f := newFixture(t, 3, smallLog, nil)
	f.commitEntries(100, 500)
	for _, group := range f.groups {
		group.AllowTrim(math.MaxUint64)
		replicationtest.WaitUntil(t, "the log is trimmed", func() bool { return group.GetStatus().FirstIndex > 1 })
	}
	f.Stop(0)
	f.Members[0].FS = vfs.NewCrashableMem()
	f.Restart(0)
	f.waitForBarrier(0)
	f.Restart(0)
	f.checkMember(0)
}

func TestLeadershipMovesToPreferredLeader(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	preferred := (f.waitForLeader() + 1) % 3
	for _, group := range f.groups {
		if err := group.SetPreferredLeader(f.Members[preferred].Name); err != nil {
			t.Fatal(err)
		}
	}
	for !f.groups[preferred].GetTermState().IsLeader {
		f.commitEntries(1, 0)
		time.Sleep(5 * time.Millisecond)
	}
	f.checkAllMembers()
	if err := f.groups[0].SetPreferredLeader("stranger"); err == nil {
		t.Error("SetPreferredLeader accepted an unknown member")
	}
}

func TestGroupsOfOneHostAreIndependent(t *testing.T) {
	t.Parallel()
	const groupCount = 6
	var groups [3][groupCount]*replication.Group
	replicationtest.NewCluster(t, replicationtest.Options{Size: 3, Start: func(m *replicationtest.Member) {
		for i := range groupCount {
			group, err := m.Host.AddGroup(replication.GroupConfig{Name: fmt.Sprint(i), StateMachine: &checksumList{}})
			if err = errors.Join(err, group.SetPreferredLeader(fmt.Sprintf("member-%d", i%3))); err != nil {
				t.Fatal(err)
			}
			groups[m.Index][i] = group
		}
	}})
	for i := range groupCount {
		data := strings.Repeat(fmt.Sprint(i), 400<<10)
		var proposal *replication.Proposal
		replicationtest.WaitUntil(t, "the preferred leader commits", func() bool {
			var err error
			if proposal, err = groups[i%3][i].Propose(t.Context(), []byte(data)); err == nil {
				_, err = proposal.Wait(t.Context())
			}
			return err == nil
		})
		follower := groups[(i+1)%3][i]
		if err := follower.WaitApplied(t.Context(), proposal.Index); err != nil {
			t.Fatal(err)
		}
		if entries, err := follower.ReadEntries(proposal.Index, proposal.Index, 1); err != nil || string(entries[0].Data) != data {
			t.Errorf("group %d returned wrong data or error %v", i, err)
		}
	}
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	for expected, config := range map[string]replication.HostConfig{
		"not in Members":    {Name: "a", Members: replicationtest.NewView(t, "b"), FS: fs, Directory: "d"},
		"FS and Directory":  {Name: "a", Members: replicationtest.NewView(t, "a")},
		"Dial":              {Name: "a", Members: replicationtest.NewView(t, "a", "b"), FS: fs, Directory: "d"},
		"UnsafeSkipMembers": {Name: "a", Members: replicationtest.NewView(t, "a"), FS: fs, Directory: "d", UnsafeSkipMembers: []string{"z"}},
	} {
		if _, err := replication.NewHost(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NewHost returned %v, expected %q", err, expected)
		}
	}
	host, err := replication.NewHost(replication.HostConfig{Name: "a", Members: replicationtest.NewView(t, "a"), FS: fs, Directory: "d"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := host.AddGroup(replication.GroupConfig{Name: "../x", StateMachine: &checksumList{}}); err == nil {
		t.Error("AddGroup accepted a path as a name")
	}
}

func TestDeferredCommitNoticeArrivesWithoutAFurtherProposal(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{DefersCommitNotices: true}, nil)
	f.commitEntries(10, 100)
	last := f.groups[f.waitForLeader()].GetAppliedIndex()
	for member, group := range f.groups {
		if err := group.WaitApplied(f.ctx, last); err != nil {
			t.Fatalf("member %d has not applied index %d: %v", member, last, err)
		}
	}
}
