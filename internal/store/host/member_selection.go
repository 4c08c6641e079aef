package host

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A subscription looks for a better member after each one to two times minSelectionInterval.
	minSelectionInterval = 4 * time.Second
	healthCheckTimeout   = 200 * time.Millisecond
	// A transfer restarts on a member that sends minProbeRatio times as many bytes in probeTimeout.
	probeTimeout  = time.Second
	minProbeRatio = 4
)

// distanceResolution is the difference below which sites count as equally near.
const distanceResolution = 5 * time.Millisecond

// listMembers returns the members and observers in the order of preference: those at the host's site, so that one copy of the log
// enters it, and then the others by distance. Joining and leaving members come last.
func (s *subscriber) listMembers() []membership.Member {
	n := s.host.node
	getDistance := func(member membership.Member) time.Duration {
		if member.Site == n.Spec.Site {
			return -1
		}
		return cmp.Or(n.Sites.GetRoundTrip(member.Site), math.MaxInt64) / distanceResolution
	}
	getState := func(member membership.Member) membership.State {
		if member.IsObserver() {
			return membership.StateActive
		}
		return member.State
	}
	members := orderMembers(n.GetMembers().OutboxSets[s.set].ListAllMembers(), s.shardOffset, s.replicaIndex)
	return slices.SortedStableFunc(slices.Values(members), func(a, b membership.Member) int {
		return cmp.Or(cmp.Compare(getState(a), getState(b)), cmp.Compare(getDistance(a), getDistance(b)))
	})
}

// memberChangeError ends a call in favor of the member at index.
type memberChangeError struct{ index int }

func (memberChangeError) Error() string { return "the subscription moves to a better member" }

// selectMember ends the call on current once another member is better. Normally that is the first member if it serves, because
// otherwise a rolling restart leaves all subscriptions of a set on one or two nodes. See journal/scaling.md.
func (s *subscriber) selectMember(ctx context.Context, current membership.Member, cancel context.CancelCauseFunc) {
	for wait.Sleep(ctx, minSelectionInterval+rand.N(minSelectionInterval)) == nil {
		for index, member := range s.listMembers() {
			if member.Name == current.Name {
				continue
			}
			isPreferred := index == 0 && s.isServing(ctx, member) && !s.isRetryingGeneration()
			if isPreferred || s.isRetryingGeneration() && s.probeMember(ctx, member) {
				cancel(memberChangeError{index})
				return
			}
		}
	}
}

func (s *subscriber) isServing(ctx context.Context, member membership.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, s.host.node.Timing.Extend(healthCheckTimeout, 1))
	defer cancel()
	return s.host.node.WaitUntilServing(ctx, member.Name) == nil
}

// isRetryingGeneration reports whether a call has been abandoned as behind since the last generation arrived. A change of
// the member may then restart a long transfer.
func (s *subscriber) isRetryingGeneration() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.watchdog.laggingCallCount > 0
}

// probeMember subscribes to member beside the current call, and reports whether it is much faster. It discards what it receives.
func (s *subscriber) probeMember(ctx context.Context, member membership.Member) bool {
	// A deadline could expire on member first, which would look like a failure.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(probeTimeout, cancel).Stop()
	historyID, after, _ := s.inbox.getPosition(s.set)
	initialBytes := s.byteCount.Load()
	var probeBytes atomic.Uint64
	var response *genpinv1.SubscribeResponse
	stream, err := s.openStream(ctx, member, historyID, after, &probeBytes)
	if err == nil {
		response, err = stream.Recv()
	}
	if err == nil && response.ThroughGeneration <= after || err != nil && ctx.Err() == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.through == after && s.watchdog.acceptProbe(probeBytes.Load(), s.byteCount.Load()-initialBytes)
}
