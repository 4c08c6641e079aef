package host

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const (
	// Shards at most mergeGenerations apart share a follower. Those ahead wait while the others commit the difference.
	mergeGenerations = 8
	// A shard whose history is within 1/budgetMarginDivisor of its budget joins no other, because it may soon pause.
	budgetMarginDivisor = 8
)

// member is a shard that waits in followOutbox.
type member struct {
	*shard.Shard
	ctx context.Context
	// released receives the result of followOutbox. It has capacity 1.
	released chan error
	// The history up to loadedGeneration was not committed by a follower of this member. needsPeaks, of capacity 1, makes
	// recoverPeaks set loadedPeaks for it.
	loadedGeneration uint64
	needsPeaks       chan struct{}
	loadedPeaks      atomic.Pointer[[]liveSample]

	// The remaining fields belong to the member's follower, and to the scheduler between two followers.
	err error
	// uncommitted is a batch that a full disk has refused. It must be committed before any other.
	uncommitted *shardBatch
	budget      historyBudget
	// previousStatistics are those before the commit in progress.
	previousStatistics storekit.Statistics
}

// scheduler divides the shards that follow the outbox among followers. There is one follower while all keep up. A
// shard that is behind or paused has its own, which is merged with another when they are near each other.
type scheduler struct {
	host *Host
	// wake has capacity 1.
	wake chan struct{}
	// followers is changed only by the goroutine of run.
	followers atomic.Pointer[[]*follower]

	mutex     sync.Mutex
	joined    []*member
	isStopped bool
}

func newScheduler(h *Host) *scheduler {
	s := &scheduler{host: h, wake: make(chan struct{}, 1)}
	s.followers.Store(new([]*follower))
	return s
}

// followOutbox is shard.Environment.FollowOutbox. No writer method of the backend is running when it returns.
func (s *scheduler) followOutbox(ctx context.Context, followed *shard.Shard) error {
	m := &member{Shard: followed, ctx: ctx, released: make(chan error, 1), budget: historyBudget{budgetBytes: s.host.supersededBudget}}
	if statistics := followed.Backend.GetStatistics(); statistics.HistoryBytes > 0 {
		m.loadedGeneration, m.needsPeaks = followed.GetView().Generation, make(chan struct{}, 1)
		// The loaded history is a backlog if its generation turns out to be unpublished.
		m.budget.recordCommit(m.loadedGeneration, statistics.HistoryBytes)
		m.budget.liveBytes = statistics.LiveBytes
		scanContext, cancel := context.WithCancel(ctx)
		var scan sync.WaitGroup
		scan.Go(func() { m.recoverPeaks(scanContext, s.host.node.Logger) })
		defer scan.Wait()
		defer cancel()
	}
	s.mutex.Lock()
	if s.isStopped {
		s.mutex.Unlock()
		return context.Canceled
	}
	s.joined = append(s.joined, m)
	s.mutex.Unlock()
	wait.Notify(s.wake)
	defer context.AfterFunc(ctx, func() { wait.Notify(s.wake) })()
	return <-m.released
}

func (s *scheduler) handleTick() {
	followers := *s.followers.Load()
	for _, f := range followers {
		f.handleTick()
	}
	if len(followers) > 1 {
		wait.Notify(s.wake)
	}
}

func (s *scheduler) run(ctx context.Context) error {
	for wait.Receive(ctx, s.wake) == nil {
		s.regroupMembers(ctx)
	}
	s.mutex.Lock()
	s.isStopped = true
	members := s.joined
	s.mutex.Unlock()
	for _, f := range *s.followers.Load() {
		members = append(members, f.stop()...)
	}
	for _, m := range members {
		<-m.ctx.Done() // It derives from ctx, but may end a moment later.
		m.released <- m.ctx.Err()
	}
	return nil
}

// regroupMembers starts followers for the shards that have joined, and replaces the followers that have ended, that
// must lose a member or that can be merged.
func (s *scheduler) regroupMembers(ctx context.Context) {
	s.mutex.Lock()
	idle := s.joined
	s.joined = nil
	s.mutex.Unlock()

	var candidates []candidate
	for _, m := range idle {
		candidates = append(candidates, s.describeMembers([]*member{m}, nil))
	}
	for _, f := range *s.followers.Load() {
		if !f.mustStop() {
			candidates = append(candidates, s.describeMembers(f.members, f))
			continue
		}
		for _, m := range releaseMembers(f.stop()) {
			candidates = append(candidates, s.describeMembers([]*member{m}, nil))
		}
	}
	var followers []*follower
	for _, group := range groupCandidates(candidates) {
		if len(group) == 1 && group[0].follower != nil {
			followers = append(followers, group[0].follower)
			continue
		}
		// The follower that is furthest ahead stops last, so it does not wait for a long step of another.
		var members []*member
		for _, c := range group {
			if c.follower != nil {
				c.follower.stop()
			}
			members = append(members, c.members...)
		}
		if members = releaseMembers(members); len(members) > 0 {
			followers = append(followers, startFollower(ctx, s.host, members, func() { wait.Notify(s.wake) }))
		}
	}
	s.followers.Store(&followers)
	s.host.metrics.followers.Set(float64(len(followers)))
}

// releaseMembers ends the followOutbox of the members that have failed or are leaving, and returns the others.
func releaseMembers(members []*member) (remaining []*member) {
	for _, m := range members {
		if err := cmp.Or(m.err, m.ctx.Err()); err != nil {
			m.released <- err
		} else {
			remaining = append(remaining, m)
		}
	}
	return remaining
}

// candidate is a set of members that stay together.
type candidate struct {
	members []*member
	// follower is nil if the members have none.
	follower   *follower
	historyID  uint64
	generation uint64
	canMerge   bool
}

func (s *scheduler) describeMembers(members []*member, f *follower) candidate {
	oldest := findOldestState(members)
	c := candidate{members: members, follower: f, historyID: oldest.HistoryId, generation: oldest.Generation, canMerge: true}
	budget := s.host.supersededBudget
	for _, m := range members {
		if m.Backend.GetStatistics().HistoryBytes >= budget-budget/budgetMarginDivisor {
			c.canMerge = false
		}
	}
	return c
}

// groupCandidates returns the groups that should each share a follower, each by ascending generation.
func groupCandidates(candidates []candidate) [][]candidate {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.historyID, b.historyID), cmp.Compare(a.generation, b.generation))
	})
	var groups [][]candidate
	openIndex := -1
	for _, c := range candidates {
		if c.canMerge && openIndex >= 0 {
			first := groups[openIndex][0]
			if c.historyID == first.historyID && c.generation-first.generation <= mergeGenerations {
				groups[openIndex] = append(groups[openIndex], c)
				continue
			}
		}
		if c.canMerge {
			openIndex = len(groups)
		}
		groups = append(groups, []candidate{c})
	}
	return groups
}
