package replication_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

func TestGroupWithUnusedIDsFailsOverAndRecovers(t *testing.T) {
	view, err := membership.NewView(2, []membership.Member{
		{ID: 7, Name: "member-0"}, {ID: 2, Name: "member-1"}, {ID: membership.MaxID, Name: "member-2"},
	})
	require.NoError(t, err)
	f := newFixture(t, 3, smallLog, func(_ *replicationtest.Member, config *replication.HostConfig) {
		config.Members = view
	})
	f.commitEntries(20, 100)
	leader := f.waitForLeader()
	f.Stop(leader)
	f.commitEntries(20, 100)
	f.Members[leader].FS = vfs.NewCrashableMem()
	f.Restart(leader)
	f.commitEntries(20, 100)
	f.checkAllMembers()
}
