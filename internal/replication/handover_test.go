package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

func (f *fixture) commitUntilLeader(member int) {
	for !f.groups[member].GetTermState().IsLeader {
		f.commitEntries(1, 0)
		time.Sleep(5 * time.Millisecond)
	}
}

func TestImpairedLeaderHandsOverToTheOnlyWorkingMember(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	for range 3 {
		leader := f.waitForLeader()
		working := (leader + 2) % 3
		for index, member := range f.Members {
			member.Host.SetImpaired(index != working)
			require.NoError(t, f.groups[index].SetPreferredLeader(f.Members[(leader+1)%3].Name))
		}
		f.commitUntilLeader(working)
		replicationtest.WaitUntil(t, "the old leader has stepped down", func() bool { return !f.groups[leader].GetTermState().IsLeader })
	}
	f.checkAllMembers()
}

func TestGroupOfImpairedMembersStillCommits(t *testing.T) {
	f := newFixture(t, 3, replication.GroupConfig{}, nil)
	for _, member := range f.Members {
		member.Host.SetImpaired(true)
	}
	leader := f.waitForLeader()
	f.commitEntries(5, 0)
	f.Stop(leader)
	f.commitEntries(5, 0)
	f.checkMember((leader + 1) % 3)
}
