package leadership

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/timing"
)

// cut is the round trip that newFitness takes for a cut link.
const cut = -1

const maxReportAge = 750 * time.Millisecond

// newFitness returns the fitness with these round trips, in milliseconds.
func newFitness(roundTrips ...int) (fitness Fitness) {
	for index, roundTrip := range roundTrips {
		if roundTrip == cut {
			fitness.Links.AddCutLink(index)
		} else {
			fitness.Links.AddLink(index, time.Duration(roundTrip)*time.Millisecond, timing.Profile{})
		}
	}
	return fitness
}

// newFollowers returns members 2 and so on, which are caught up and have had their fitness for duration.
func newFollowers(leader Fitness, duration time.Duration, fitnesses ...Fitness) (followers []Follower) {
	for index, fitness := range fitnesses {
		follower := Follower{ID: uint64(index + 2), Fitness: fitness, IsCaughtUp: true}
		follower.Observe(leader, duration)
		followers = append(followers, follower)
	}
	return followers
}

func TestSelectLeader(t *testing.T) {
	impaired := Fitness{IsImpaired: true}
	for name, test := range map[string]struct {
		leader      Fitness
		followers   []Fitness
		duration    time.Duration
		preferredID uint64
		expectedID  uint64
	}{
		"all are fit":                    {Fitness{}, []Fitness{{}, {}}, time.Hour, 0, 1},
		"impaired leader":                {impaired, []Fitness{impaired, {}}, time.Millisecond, 2, 3},
		"all are impaired":               {impaired, []Fitness{impaired, impaired}, time.Hour, 2, 1},
		"a cut link beats an impairment": {impaired, []Fitness{newFitness(cut)}, time.Millisecond, 0, 2},
		"cut link":                       {newFitness(cut), []Fitness{newFitness(cut), newFitness(1)}, time.Second, 0, 3},
		"briefly cut link":               {newFitness(cut), []Fitness{newFitness(1)}, 500 * time.Millisecond, 0, 1},
		"the group is down":              {newFitness(cut), []Fitness{newFitness(cut), newFitness(cut)}, time.Hour, 0, 1},
		"cut beside a group that is down": {
			newFitness(cut, cut), []Fitness{newFitness(cut, 1)}, time.Second, 0, 2,
		},
		"different cut links":   {newFitness(cut, 1), []Fitness{newFitness(1, cut)}, time.Hour, 0, 1},
		"slow link":             {newFitness(170), []Fitness{newFitness(100), newFitness(50)}, 4 * time.Second, 0, 3},
		"briefly slow link":     {newFitness(170), []Fitness{newFitness(1)}, 2 * time.Second, 0, 1},
		"the fittest follower":  {newFitness(cut), []Fitness{newFitness(170), newFitness(1)}, time.Second, 0, 3},
		"preferred member":      {Fitness{}, []Fitness{{}, {}}, 0, 3, 3},
		"cut preferred member":  {Fitness{}, []Fitness{newFitness(cut)}, time.Hour, 2, 1},
		"slow preferred member": {Fitness{}, []Fitness{newFitness(170)}, time.Hour, 2, 1},
	} {
		leader := Leader{ID: 1, Fitness: test.leader, PreferredID: test.preferredID, MaxReportAge: maxReportAge}
		id, _ := SelectLeader(leader, newFollowers(test.leader, test.duration, test.followers...))
		require.Equal(t, test.expectedID, id, name)
	}
}

func TestOnlyAStalledDiskYieldsToAnUnfitFollower(t *testing.T) {
	leader := Leader{ID: 1, Fitness: Fitness{IsImpaired: true}, MatchIndex: 5, PreferredID: 2}
	followers := newFollowers(leader.Fitness, time.Hour, Fitness{}, Fitness{IsImpaired: true})
	followers[0].IsCaughtUp = false
	followers[1].MatchIndex = 6
	id, _ := SelectLeader(leader, followers)
	require.EqualValues(t, 1, id)
	leader.IsDiskStalled = true
	id, _ = SelectLeader(leader, followers)
	require.EqualValues(t, 3, id)
}

func TestDefectMustLastWithoutInterruption(t *testing.T) {
	follower := Follower{}
	for range 3 {
		require.Equal(t, NoDefect, follower.findLastingDefect(maxReportAge))
		follower.Observe(newFitness(cut), 600*time.Millisecond)
		follower.Observe(newFitness(170), 600*time.Millisecond)
	}
	require.Equal(t, SlowLink, follower.findLastingDefect(maxReportAge))
	follower.Observe(Fitness{}, time.Millisecond)
	require.Equal(t, NoDefect, follower.findLastingDefect(maxReportAge))
}

func TestTwoMembersNeverTakeTurns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawFitness := func() Fitness {
		roundTrips := []int{1, 100, 170, cut}
		fitness := newFitness(roundTrips[random.IntN(4)], roundTrips[random.IntN(4)], roundTrips[random.IntN(4)])
		fitness.IsImpaired = random.IntN(4) == 0
		return fitness
	}
	// isYielding reports whether a leader with own yields to a follower with other.
	isYielding := func(own, other Fitness, isOtherPreferred bool) bool {
		leader := Leader{ID: 1, Fitness: own}
		if isOtherPreferred {
			leader.PreferredID = 2
		}
		id, _ := SelectLeader(leader, newFollowers(own, time.Hour, other))
		return id == 2
	}
	for range 10_000 {
		a := drawFitness()
		b := drawFitness()
		require.False(t, isYielding(a, b, random.IntN(2) == 0) && isYielding(b, a, false), "%+v and %+v", a, b)
	}
}

func TestLeadershipSettlesAmongThreeMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	roundTrips := []int{1, 100, 170, cut}
	for range 100_000 {
		members := make([]Fitness, 3)
		for index := range members {
			members[index] = newFitness(roundTrips[random.IntN(4)], roundTrips[random.IntN(3)], roundTrips[random.IntN(3)])
			members[index].Reach.Distance = time.Duration(random.IntN(3)) * time.Second
		}
		// Each transfer moves the leader's Fitness to index 0.
		for transferCount := 0; ; transferCount++ {
			id, _ := SelectLeader(Leader{ID: 1, Fitness: members[0]}, newFollowers(members[0], time.Hour, members[1:]...))
			if id == 1 {
				break
			}
			members[0], members[id-1] = members[id-1], members[0]
			if transferCount == len(members) {
				t.Fatalf("the leadership returns to a former leader of %+v", members)
			}
		}
	}
}

func TestNewLeaderThatHasLostASiteYieldsOnlyForADefect(t *testing.T) {
	near := Fitness{Reach: Reach{SiteCount: 2, StableSiteCount: 2, Distance: 100 * time.Millisecond}}
	selectLeader := func(hasLostSite, isImpaired bool, tenure time.Duration, preferredID uint64) uint64 {
		distant := Fitness{IsImpaired: isImpaired, Reach: Reach{SiteCount: 2, StableSiteCount: 2, Distance: time.Second, HasLostSite: hasLostSite}}
		id, _ := SelectLeader(Leader{ID: 1, Fitness: distant, Tenure: tenure, PreferredID: preferredID}, newFollowers(distant, time.Second, near))
		return id
	}
	for _, preferredID := range []uint64{0, 2} {
		require.EqualValues(t, 2, selectLeader(false, false, 0, preferredID))
		require.EqualValues(t, 1, selectLeader(true, false, 0, preferredID))
		require.EqualValues(t, 2, selectLeader(true, false, backlogDuration, preferredID))
		require.EqualValues(t, 2, selectLeader(true, true, 0, preferredID))
	}
}
