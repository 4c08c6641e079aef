package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
)

// drawObserverChange adds an observer, or replaces or removes the first one.
func (s *simulation) drawObserverChange(view membership.View) (change membership.Change) {
	members := view.ListAllMembers()
	index := slices.IndexFunc(members, membership.Member.IsObserver)
	if index >= 0 && s.isDrawn(70) {
		change.Remove = members[index].Name
	}
	if change.Remove == "" || s.isDrawn(50) {
		change.Add = membership.Member{Name: fmt.Sprint(len(s.nodes) + 1), State: membership.StateObserving}
	}
	return change
}

// Each run ends by requiring that exactly the active members vote, and that the observers have applied the log too.
func TestSimulationFindsNoViolationWithObservers(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation has one goroutine, so the race detector only slows it")
	}
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			observerCount := 0
			for seed := range *seedCount {
				s := newSimulation(seed, size, true)
				s.changesMembers = true
				s.hasObservers = true
				if err := s.runWithFaults(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				observerCount += len(s.view.ListAllMembers()) - s.view.CountMembers()
			}
			require.NotZero(t, observerCount)
		})
	}
}
