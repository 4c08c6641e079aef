package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
)

// newSiteFitness returns the fitness of a member of three, given its round trips in milliseconds to the sites a, b and c.
func newSiteFitness(t *testing.T, roundTrips ...int) Fitness {
	view, err := membership.NewInitialView([]membership.Member{
		{Name: "0", Site: "a"}, {Name: "1", Site: "b"}, {Name: "2", Site: "c"},
	})
	require.NoError(t, err)
	roundTripBySite := map[string]time.Duration{}
	for index, member := range view.ListMembers() {
		if roundTrips[index] != cut {
			roundTripBySite[member.Site] = time.Duration(roundTrips[index]) * time.Millisecond
		}
	}
	count := len(roundTripBySite)
	return Fitness{Reach: Reach{SiteCount: count, StableSiteCount: count, Distance: ComputeDistance(view, roundTripBySite)}}
}

func TestSelectLeaderAmongSites(t *testing.T) {
	a := newSiteFitness(t, 0, 30, 40)
	b := newSiteFitness(t, 30, 0, 66)
	c := newSiteFitness(t, 40, 66, 0)
	aWithoutC := newSiteFitness(t, 0, 30, cut)
	bWithoutC := newSiteFitness(t, 30, 0, cut)
	cWithoutA := newSiteFitness(t, cut, 66, 0)
	preferredC := c
	preferredC.Reach.IsPreferred = true
	cutPreferredC := cWithoutA
	cutPreferredC.Reach.IsPreferred = true
	aAfterLoss := aWithoutC
	aAfterLoss.Reach.HasLostSite = true
	bAfterReturn := b
	bAfterReturn.Reach.StableSiteCount--
	for name, test := range map[string]struct {
		leader      Fitness
		followers   []Fitness
		duration    time.Duration
		preferredID uint64
		expectedID  uint64
	}{
		"nearest site":             {a, []Fitness{b, c}, time.Hour, 0, 1},
		"farthest site":            {c, []Fitness{b, a}, 4 * time.Second, 0, 3},
		"briefly farthest site":    {c, []Fitness{b, a}, 200 * time.Millisecond, 0, 1},
		"nearer site has returned": {c, []Fitness{bAfterReturn}, time.Second, 0, 1},
		"nearly equal distances":   {newSiteFitness(t, 0, 63, 62), []Fitness{newSiteFitness(t, 60, 0, 60)}, time.Hour, 0, 1},
		"preferred site":           {a, []Fitness{b, preferredC}, 4 * time.Second, 0, 3},
		"cut preferred site":       {b, []Fitness{aWithoutC, cutPreferredC}, time.Hour, 0, 1},
		"cut link":                 {aWithoutC, []Fitness{cWithoutA, b}, 400 * time.Millisecond, 0, 3},
		"one notices a loss late":  {aWithoutC, []Fitness{b}, 200 * time.Millisecond, 0, 1},
		"lost site":                {aWithoutC, []Fitness{bWithoutC}, time.Hour, 0, 1},
		"one notices a return":     {aWithoutC, []Fitness{bAfterReturn}, time.Second, 0, 1},
		"cut soon after another":   {aAfterLoss, []Fitness{bAfterReturn}, 400 * time.Millisecond, 0, 2},
		"slowed site":              {newSiteFitness(t, 0, cut, cut), []Fitness{cWithoutA}, 400 * time.Millisecond, 0, 2},
		"the role names a member":  {a, []Fitness{b, c}, 0, 3, 3},
		"the role names itself":    {c, []Fitness{a, b}, time.Hour, 1, 1},
	} {
		leader := Leader{ID: 1, Fitness: test.leader, PreferredID: test.preferredID, MaxReportAge: maxReportAge}
		id, _ := SelectLeader(leader, newFollowers(test.leader, test.duration, test.followers...))
		require.Equal(t, test.expectedID, id, name)
	}
}
