package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Logs of 1f8b8a7 store the sorted names, and refer to a member by its index there plus 1.
func TestInitialIDsFollowTheSortedNames(t *testing.T) {
	view, err := NewInitialView([]Member{{Name: "outbox-9"}, {Name: "outbox-10", Address: "b:1"}, {Name: "outbox-8"}})
	require.NoError(t, err)
	require.Equal(t, []string{"outbox-10", "outbox-8", "outbox-9"}, view.ListFounders())
	require.Equal(t, []string{"outbox-9", "outbox-10", "outbox-8"}, view.ListNames())
	require.Equal(t, []string{"outbox-9", "outbox-8"}, view.ListPeerNames("outbox-10"))
	require.Equal(t, Member{ID: 1, Name: "outbox-10", Address: "b:1"}, view.FindByID(1))
	require.EqualValues(t, 1, view.GetVersion())
}

func TestIDsNeedNotBeConsecutive(t *testing.T) {
	members := []Member{{ID: 4, Name: "a"}, {ID: 2, Name: "b"}}
	view, err := NewView(3, members)
	require.NoError(t, err)
	members[0].Name = "changed"
	view.ListMembers()[1].Name = "changed"
	require.Equal(t, []ID{2, 4}, view.ListIDs())
	require.Equal(t, []string{"", "b", "", "a"}, view.ListFounders())
	require.Zero(t, view.FindByID(3))
	require.Zero(t, view.FindByName(""))
}

func TestInvalidMembersAreRefused(t *testing.T) {
	for expected, members := range map[string][]Member{
		"has no name":                   {{ID: 1}},
		`"a" with id 2 has a duplicate`: {{ID: 1, Name: "a"}, {ID: 2, Name: "a"}},
		`"b" with id 1 has a duplicate`: {{ID: 1, Name: "a"}, {ID: 1, Name: "b"}},
		"has id 0":                      {{Name: "a"}},
		"has id 64":                     {{ID: MaxID + 1, Name: "a"}},
	} {
		_, err := NewView(1, members)
		require.ErrorContains(t, err, expected)
	}
}
