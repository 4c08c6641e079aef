package selection

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestConfirmationNeedsAMajorityOfTheLeadersVoters(t *testing.T) {
	// The gateway knows the members with ids 1, 2 and 3, and id 1 leads.
	for name, test := range map[string]struct {
		voters      uint64
		followerIDs []uint32
		isConfirmed bool
	}{
		"a released leader names no voters":     {0, []uint32{3}, true},
		"a sole voter needs no follower":        {0b10, nil, true},
		"a demoted member does not count":       {0b110, []uint32{3}, false},
		"the other voter counts":                {0b110, []uint32{2}, true},
		"a majority of the outdated three":      {0b111110, []uint32{2}, false},
		"a majority of five":                    {0b111110, []uint32{2, 3}, true},
		"one id at two addresses counts as one": {0b111110, []uint32{2, 2}, false},
	} {
		q := NewQuorum(3)
		id := q.BeginRound(1)
		for index, followerID := range test.followerIDs {
			q.AddAnswer(index+1, &genpinv1.ConfirmResponse{Id: id, IsServing: true, MemberId: followerID})
		}
		_, isConfirmed := q.AddAnswer(0, &genpinv1.ConfirmResponse{
			Id: id, IsServing: true, MemberId: 1, Voters: test.voters, Publication: &genpinv1.Publication{},
		})
		require.Equal(t, test.isConfirmed, isConfirmed, name)
	}
}
