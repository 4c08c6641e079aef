package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestView(t *testing.T, names ...string) View {
	var members []Member
	for _, name := range names {
		members = append(members, Member{Name: name, Address: name + ":1"})
	}
	view, err := NewInitialView(members)
	require.NoError(t, err)
	return view
}

// applyChange also requires that the change is idempotent, and that the result survives its encoding.
func applyChange(t *testing.T, view View, addedName, removedName string) View {
	change := Change{Add: Member{Name: addedName, Address: addedName + ":1"}, Remove: removedName, HistoryID: 7}
	next, err := view.Apply(change)
	require.NoError(t, err)
	repeated, err := next.Apply(change)
	require.NoError(t, err)
	require.Equal(t, next, repeated)
	decoded, err := DecodeView(next.Encode())
	require.NoError(t, err)
	require.Equal(t, next, decoded)
	return next
}

func completeAll(view View) View { return view.CompleteChanges(func(Member) bool { return true }) }

func TestReplacementTakesTwoVersions(t *testing.T) {
	view := applyChange(t, newTestView(t, "a", "b"), "c", "a")
	require.Equal(t, []Member{
		{ID: 1, Name: "a", Address: "a:1", State: StateLeaving, SuccessorID: 3},
		{ID: 2, Name: "b", Address: "b:1"},
		{ID: 3, Name: "c", Address: "c:1", State: StateJoining},
	}, view.ListMembers())
	view = applyChange(t, completeAll(view), "c", "a")
	require.Equal(t, []string{"b", "c"}, view.ListNames())
	require.Equal(t, []string{"a", "b"}, view.ListFounders())
	require.Equal(t, "a", view.GetName(1))
	require.EqualValues(t, 3, view.GetVersion())
	require.EqualValues(t, 7, view.GetHistoryID())
}

func TestRemovingTheSuccessorCancelsAReplacement(t *testing.T) {
	replacing := applyChange(t, newTestView(t, "a", "b"), "c", "a")
	require.Equal(t, []string{"a", "b"}, completeAll(applyChange(t, replacing, "", "c")).ListNames())
	require.EqualValues(t, 4, applyChange(t, replacing, "d", "c").FindByName("a").SuccessorID)
}

func TestIDsAreReusedOnlyAfterAllOthers(t *testing.T) {
	view := newTestView(t, "kept", "node-2")
	for number := ID(3); number < 3*MaxID; number++ {
		name := fmt.Sprint("node-", number)
		view = completeAll(applyChange(t, view, name, fmt.Sprint("node-", number-1)))
		require.Equal(t, (number-2)%(MaxID-1)+2, view.FindByName(name).ID)
	}
	require.Less(t, len(view.removed), int(MaxID))
}

func TestInvalidChangesAreRefused(t *testing.T) {
	view := completeAll(applyChange(t, newTestView(t, "a", "b"), "", "b"))
	for expected, change := range map[string]Change{
		"names no member":            {},
		"would have 0 members":       {Remove: "a"},
		`has no member "c"`:          {Remove: "c"},
		"belongs to the address b:1": {Add: Member{Name: "b", Address: "b:2"}},
	} {
		_, err := view.Apply(change)
		require.ErrorContains(t, err, expected)
	}
	_, err := newTestView(t, "1", "2", "3", "4", "5", "6", "7", "8", "9").Apply(Change{Add: Member{Name: "10"}})
	require.ErrorContains(t, err, "would have 10 members")
}

func TestChangedGatewaysOverrideTheClusterFile(t *testing.T) {
	members := Cluster{Coordinators: newTestView(t, "a"), ConfiguredGateways: []Member{{Name: "kept"}, {Name: "moved"}, {Name: "gone"}}}
	var err error
	members.Coordinators, err = members.Coordinators.Apply(Change{Add: Member{Name: "moved", Address: "b:1"}, Remove: "gone", IsGateway: true})
	require.NoError(t, err)
	require.Equal(t, []Member{{Name: "kept"}, {Name: "moved", Address: "b:1"}}, members.ListGateways())
	require.True(t, members.IsRemovedGateway("gone"))
}

func TestObserverIsAddedReplacedAndRemovedInOneVersionEach(t *testing.T) {
	observer := Member{Name: "o", Address: "o:1", State: StateObserving}
	view, err := newTestView(t, "a").Apply(Change{Add: observer, HistoryID: 7})
	require.NoError(t, err)
	require.False(t, view.IsChanging())
	require.Equal(t, view, completeAll(view))
	require.Equal(t, []string{"a"}, view.ListNames())
	require.Equal(t, []ID{1, 2}, view.ListIDs())
	for expected, change := range map[string]Change{
		`"o" is observing`:     {Add: Member{Name: "o", Address: "o:1"}},
		`"a" is active`:        {Add: Member{Name: "a", Address: "a:1", State: StateObserving}},
		`and "a" is none`:      {Add: Member{Name: "p", State: StateObserving}, Remove: "a"},
		"would have 0 members": {Remove: "a"},
	} {
		_, err := view.Apply(change)
		require.ErrorContains(t, err, expected)
	}
	view = applyChange(t, view, "p", "o")
	require.True(t, view.FindByName("p").IsObserver())
	view = applyChange(t, view, "", "p")
	require.Equal(t, view.ListMembers(), view.ListAllMembers())
	require.EqualValues(t, 4, view.GetVersion())
}
