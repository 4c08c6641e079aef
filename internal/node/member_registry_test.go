package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
)

func TestViewsOfAnotherHistoryAreIgnoredAndDropped(t *testing.T) {
	initial, err := membership.NewInitialView([]membership.Member{{Name: "a", Address: "file:1"}})
	require.NoError(t, err)
	newView := func(historyID uint64, addedNames ...string) membership.View {
		view, err := membership.NewInitialView([]membership.Member{{Name: "a", Address: "committed:1"}})
		for _, name := range addedNames {
			require.NoError(t, err)
			view, err = view.Apply(membership.Change{Add: membership.Member{Name: name}, HistoryID: historyID})
		}
		return view
	}
	r := newMemberRegistry(membership.Cluster{Coordinators: initial})
	r.mergeView(0, newView(1, "old-1", "old-2"))
	require.Equal(t, []string{"a", "old-1", "old-2"}, r.GetMembers().Coordinators.ListNames())

	r.ObserveHistory(2)
	r.mergeView(0, newView(2, "b"))
	r.mergeView(0, newView(1, "old-1", "old-2"))
	require.Equal(t, []string{"a", "b"}, r.GetMembers().Coordinators.ListNames())
	require.Equal(t, "file:1", r.GetMembers().FindNode("a").Address)
}

// K1404
func TestSitesOfTheClusterFileTakePrecedence(t *testing.T) {
	file, err := membership.NewInitialView([]membership.Member{{Name: "a", Site: "east"}, {Name: "b"}})
	require.NoError(t, err)
	committed, err := membership.NewInitialView([]membership.Member{{Name: "a"}})
	require.NoError(t, err)
	committed, err = committed.Apply(membership.Change{Add: membership.Member{Name: "b", Site: "west"}, HistoryID: 1})
	require.NoError(t, err)
	r := newMemberRegistry(membership.Cluster{Coordinators: file})
	r.mergeView(0, committed)
	require.Equal(t, "east", r.GetMembers().FindNode("a").Site)
	require.Equal(t, "west", r.GetMembers().FindNode("b").Site)
}
