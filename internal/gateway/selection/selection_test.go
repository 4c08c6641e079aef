package selection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const second = time.Second

func newPublication(published uint64) *genpinv1.Publication {
	return &genpinv1.Publication{HistoryId: 1, PublishedGeneration: published}
}

func newAnswer(sentAt time.Duration, term uint64, publication *genpinv1.Publication) *genpinv1.ConfirmResponse {
	return &genpinv1.ConfirmResponse{Id: uint64(sentAt), IsServing: true, Term: term, Publication: publication}
}

func TestQuorumNeedsMajorityWithoutHigherTerm(t *testing.T) {
	quorum := NewQuorum(3)
	quorum.BeginRound(10 * second)
	leaderAnswer := newAnswer(10*second, 5, newPublication(40))
	leaderAnswer.Staleness = durationpb.New(3 * second)
	for member, answer := range []*genpinv1.ConfirmResponse{leaderAnswer, newAnswer(10*second, 6, nil), {Id: uint64(10 * second), Term: 5}} {
		_, isNew := quorum.AddAnswer(member, answer)
		require.False(t, isNew, "member %d", member)
	}
	_, isNew := quorum.AddAnswer(2, newAnswer(99*second, 5, nil))
	require.False(t, isNew, "an answer to a request that was never sent")

	quorum.BeginRound(11 * second)
	confirmation, isNew := quorum.AddAnswer(2, newAnswer(11*second, 4, nil))
	require.True(t, isNew)
	require.Equal(t, Confirmation{Publication: leaderAnswer.Publication, NewestAt: 10 * second, FreshAt: 7 * second}, confirmation)
	require.Equal(t, []int{0, 2}, quorum.ListMinimalQuorum())
}

// Members change terms, leaders publish, and answers are delayed and reordered. A confirmation must never
// name a generation below one that was published before its requests were sent.
func TestQuorumNeverConfirmsSupersededGeneration(t *testing.T) {
	type member struct {
		term, published uint64
		isLeader        bool
	}
	type message struct {
		member int
		id     uint64
		answer *genpinv1.ConfirmResponse
	}
	confirmationCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		members := make([]member, 1+2*random.IntN(3))
		quorum, publishedAt := NewQuorum(len(members)), map[time.Duration]uint64{}
		var published, term uint64
		var leader int
		var messages []message
		for now := time.Duration(1); now < 500; now++ {
			switch choice := random.IntN(20); {
			case choice == 0 || term == 0: // a majority elects a leader; the others notice nothing
				term++
				voters := random.Perm(len(members))[:len(members)/2+1]
				for _, voter := range voters {
					members[voter] = member{term: term}
				}
				leader = voters[0]
				members[leader] = member{term, published, true}
			case choice < 3:
				published++
				members[leader].published = published
			case choice < 5:
				publishedAt[now] = published
				for i := range members {
					messages = append(messages, message{member: i, id: quorum.BeginRound(now)})
				}
			case len(messages) > 0:
				i := random.IntN(len(messages))
				m := &messages[i]
				if state := members[m.member]; m.answer == nil {
					m.answer = newAnswer(time.Duration(m.id), state.term, nil)
					if state.isLeader {
						m.answer.Publication = newPublication(state.published)
					}
					continue
				}
				if confirmation, isNew := quorum.AddAnswer(m.member, m.answer); isNew {
					require.GreaterOrEqual(t, confirmation.Publication.PublishedGeneration, publishedAt[confirmation.NewestAt], "seed %d", seed)
					confirmationCount++
				}
				messages = append(messages[:i], messages[i+1:]...)
			}
		}
	}
	require.Greater(t, confirmationCount, 3000)
}

func hasNoShardPassed(genpinv1.Store, int, uint64) bool { return false }

// newTestTracker knows generation 10 as newest and fresh at 100 s, and generation 20 at 110 s.
func newTestTracker() *Tracker {
	tracker := NewTracker(new(History), 60*second, 10*second, hasNoShardPassed)
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(10), NewestAt: 100 * second, FreshAt: 100 * second})
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(20), NewestAt: 110 * second, FreshAt: 110 * second})
	return tracker
}

func requireSelection(t *testing.T, tracker *Tracker, pin *Pin, now time.Duration, expectedAction Action, expectedGeneration uint64) {
	t.Helper()
	action, generation, _ := tracker.Select(pin, now, false)
	require.Equal(t, []any{expectedAction, expectedGeneration}, []any{action, generation})
}

func requireFailure(t *testing.T, tracker *Tracker, pin *Pin, now time.Duration, expected apierror.Reason) {
	t.Helper()
	action, _, err := tracker.Select(pin, now, false)
	require.Equal(t, Fail, action)
	require.Equal(t, expected, err.Reason)
}

func requireRelease(t *testing.T, tracker *Tracker, pin *Pin, generation uint64, now time.Duration, expected Action) {
	t.Helper()
	action, _ := tracker.Release(pin, generation, now)
	require.Equal(t, expected, action)
}

func TestSessionReadWaitsForConfirmationAndToken(t *testing.T) {
	tracker, pin := newTestTracker(), &Pin{Session: 25}
	requireSelection(t, tracker, pin, 111*second, AwaitConfirmation, 0)
	pin.Confirm(20)
	requireSelection(t, tracker, pin, 111*second, AwaitPublication, 0)
	blocked := newPublication(20)
	blocked.Blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 4, Cause: "slow"}
	tracker.ObservePublication(blocked)
	require.Equal(t, map[string]string{"store": "graph", "shard": "4", "requested_generation": "25", "available_generation": "20"},
		tracker.ExplainTimeout(pin, false).Metadata)
	tracker.ObservePublication(newPublication(26))
	tracker.ObservePublication(newPublication(21)) // from a deposed leader
	requireSelection(t, tracker, pin, 111*second, Proceed, 26)
}

func TestShardStaysNamedUntilTheNewLeaderHasReports(t *testing.T) {
	failedShard := &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 4, Cause: "no replica is reporting"}
	outbox, reconnecting := &genpinv1.PublicationBlocker{Cause: "outbox"}, &genpinv1.PublicationBlocker{Cause: "reconnecting"}
	for name, test := range map[string]struct {
		previous, expected *genpinv1.PublicationBlocker
		published          uint64
		hasReports         bool
	}{
		"same generation":     {previous: failedShard, published: 20, expected: failedShard},
		"proposed generation": {previous: failedShard, published: 21, expected: failedShard},
		"later generation":    {previous: failedShard, published: 22, expected: reconnecting},
		"complete reports":    {previous: failedShard, published: 20, hasReports: true, expected: reconnecting},
		"outbox was named":    {previous: outbox, published: 20, expected: reconnecting},
		"nothing was named":   {published: 20, expected: reconnecting},
	} {
		tracker, pin := newTestTracker(), &Pin{IsBounded: true, MaxStaleness: time.Millisecond}
		tracker.ObservePublication(&genpinv1.Publication{HistoryId: 1, PublishedGeneration: 20, ProposedGeneration: 21, Blocker: test.previous})
		for range 2 {
			tracker.ObservePublication(&genpinv1.Publication{
				HistoryId: 1, PublishedGeneration: test.published, Blocker: reconnecting, IsAwaitingReports: !test.hasReports,
			})
		}
		pin.Confirm(test.published)
		action, _, err := tracker.Select(pin, 200*second, false)
		require.Equal(t, Fail, action, name)
		require.Contains(t, err.Message, test.expected.Cause, name)
		require.Equal(t, test.expected == failedShard, err.Metadata["shard"] == "4", name)
	}
}

func TestSpeculationIsReleasedOnlyOnceConfirmedAndPublished(t *testing.T) {
	tracker, pin := newTestTracker(), &Pin{}
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 1, PublishedGeneration: 20, ProposedGeneration: 22})
	action, generation, _ := tracker.Select(pin, 111*second, true)
	require.Equal(t, []any{Proceed, uint64(22)}, []any{action, generation})
	requireRelease(t, tracker, pin, 22, 111*second, AwaitConfirmation)
	pin.Confirm(20)
	requireRelease(t, tracker, pin, 22, 111*second, AwaitPublication)
	require.True(t, tracker.AbandonSpeculation(pin, 22))
	tracker.ObservePublication(newPublication(22))
	tracker.ObservePublication(newPublication(23))
	requireRelease(t, tracker, pin, 22, 111*second, Proceed)
	require.False(t, tracker.AbandonSpeculation(pin, 22))
	pin.Confirm(23)
	requireRelease(t, tracker, pin, 22, 111*second, Restart)
}

// A deposed leader proposes generation 22, which lies inside a span. Its successor publishes the span's end.
func TestProposalThatPublicationSkipsIsNotReleased(t *testing.T) {
	tracker, pin := newTestTracker(), &Pin{}
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 1, PublishedGeneration: 20, ProposedGeneration: 22})
	action, generation, _ := tracker.Select(pin, 111*second, true)
	require.Equal(t, []any{Proceed, uint64(22)}, []any{action, generation})
	pin.Confirm(20)
	tracker.ObservePublication(newPublication(23))
	requireRelease(t, tracker, pin, 22, 111*second, Restart)
	requireRelease(t, tracker, pin, 20, 111*second, Proceed)
	requireSelection(t, tracker, pin, 111*second, Proceed, 23)
}

func TestLeaseReadNeedsPublishedRetainedGeneration(t *testing.T) {
	tracker := newTestTracker()
	requireSelection(t, tracker, &Pin{Lease: 12}, 111*second, Proceed, 12)
	future := &Pin{Lease: 21}
	requireSelection(t, tracker, future, 111*second, AwaitConfirmation, 0)
	future.Confirm(20)
	requireFailure(t, tracker, future, 111*second, apierror.GenerationNotPublished)
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 1, PublishedGeneration: 20, Floor: 12})
	requireSelection(t, tracker, &Pin{Lease: 12}, 111*second, Proceed, 12)
	requireFailure(t, tracker, &Pin{Lease: 11}, 111*second, apierror.LeaseExpired)
}

func TestBoundedReadFallsBackWithinBoundAndSession(t *testing.T) {
	tracker, pin := newTestTracker(), &Pin{IsBounded: true, MaxStaleness: 15 * second, Session: 10}
	requireSelection(t, tracker, pin, 111*second, Proceed, 20)
	require.False(t, tracker.FallBack(&Pin{IsBounded: true, MaxStaleness: time.Hour, Session: 12}, 20, 15, 111*second), "below the session")
	require.False(t, tracker.FallBack(pin, 20, 15, 116*second), "too stale")
	require.False(t, tracker.FallBack(&Pin{IsBounded: true, MaxStaleness: time.Hour}, 20, 9, 111*second), "unknown staleness")
	require.False(t, tracker.FallBack(&Pin{}, 20, 15, 111*second), "no bound was stated")
	require.True(t, tracker.FallBack(pin, 20, 15, 111*second))
	// Generation 15 is not known to have been published, so it may hold part of a transaction.
	requireSelection(t, tracker, pin, 111*second, Proceed, 10)
	requireRelease(t, tracker, pin, 10, 115*second, Proceed)
	requireRelease(t, tracker, pin, 10, 116*second, Restart)

	requireSelection(t, tracker, pin, 126*second, AwaitConfirmation, 0)
	pin.Confirm(20)
	requireSelection(t, tracker, pin, 126*second, AwaitHead, 0)
	pin.Confirm(20)
	requireFailure(t, tracker, pin, 126*second+headWaitTimeout, apierror.StalenessExceeded)
}

func TestBoundedReadRepeatsAConfirmationThatAPublicationOvertook(t *testing.T) {
	tracker, pin := newTestTracker(), &Pin{IsBounded: true, MaxStaleness: second}
	for generation := uint64(20); generation < 20+maxExpiryCount; generation++ {
		pin.Confirm(generation)
		tracker.ObservePublication(newPublication(generation + 1))
		requireSelection(t, tracker, pin, 120*second, AwaitConfirmation, 0)
	}
	pin.Confirm(20)
	requireSelection(t, tracker, pin, 120*second, AwaitHead, 0)
	pin.Confirm(20)
	requireFailure(t, tracker, pin, 120*second+headWaitTimeout, apierror.StalenessExceeded)
}

func TestStalenessOfAnEndedOutageIsNotBlamedOnALaterBlocker(t *testing.T) {
	tracker := newTestTracker()
	pin := &Pin{IsBounded: true, MaxStaleness: second}
	pin.Confirm(20)
	publication := newPublication(21)
	publication.Blocker = &genpinv1.PublicationBlocker{Cause: "the coordinator group has not committed"}
	tracker.ObservePublication(publication)
	requireSelection(t, tracker, pin, 120*second, AwaitConfirmation, 0)
}

func TestTimeoutNamesTheShardThatRestartedCoordinatorsWaitFor(t *testing.T) {
	tracker := newTestTracker()
	resuming := newPublication(0)
	resuming.Blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Cause: "no replica is reporting"}
	tracker.ObservePublication(resuming)
	tracker.ObserveSilence()
	require.Empty(t, tracker.ExplainTimeout(&Pin{}, true).Metadata[apierror.KeyStore])
	tracker.ObservePublication(resuming)
	require.Equal(t, "graph", tracker.ExplainTimeout(&Pin{}, true).Metadata[apierror.KeyStore])
	tracker.ObservePublication(newPublication(21))
	require.Empty(t, tracker.ExplainTimeout(&Pin{}, true).Metadata[apierror.KeyStore])
}

func TestGrantCountsFromSendingOfConfirmation(t *testing.T) {
	tracker := newTestTracker()
	for generation, staleness := range map[uint64]time.Duration{20: 15 * second, 19: 25 * second} {
		expected := Grant{HistoryID: 1, Staleness: staleness, IsStalenessKnown: true, LeaseDuration: 60 * second}
		require.Equal(t, expected, tracker.GetGrant(&Pin{}, generation, 125*second))
	}
	require.Zero(t, tracker.GetGrant(&Pin{Lease: 20}, 20, 111*second).LeaseDuration)
	require.False(t, tracker.GetGrant(&Pin{}, 9, 111*second).IsStalenessKnown)
}

func TestBoundedReadGetsOnlyAGenerationThatOutlastsItsLease(t *testing.T) {
	tracker := newTestTracker()
	newPin := func(arrivedAt time.Duration) *Pin {
		return &Pin{IsBounded: true, MaxStaleness: time.Hour, ArrivedAt: arrivedAt}
	}
	pin := newPin(120 * second)
	requireSelection(t, tracker, pin, 120*second, Proceed, 20)
	requireRelease(t, tracker, pin, 20, 150*second, Proceed)
	require.Equal(t, 60*second, tracker.GetGrant(pin, 20, 150*second).LeaseDuration)

	require.True(t, tracker.FallBack(newPin(110*second), 20, 15, 111*second))
	require.False(t, tracker.FallBack(newPin(111*second), 20, 15, 111*second))

	pin = newPin(121 * second)
	requireSelection(t, tracker, pin, 121*second, AwaitConfirmation, 0)
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(20), NewestAt: 121 * second, FreshAt: 110 * second})
	pin.Confirm(20)
	requireSelection(t, tracker, pin, 122*second, Proceed, 20)
}

func TestStalenessOutlastsTheLatestConfirmationByTheGrantWindow(t *testing.T) {
	for now, expected := range map[time.Duration]bool{120 * second: true, 121 * second: false} {
		tracker := newTestTracker()
		pin := &Pin{Lease: 10, ArrivedAt: now}
		require.Equal(t, expected, tracker.GetGrant(pin, 10, now+second).IsStalenessKnown)
		tracker.ObserveConfirmation(Confirmation{Publication: newPublication(20), NewestAt: 115 * second, FreshAt: Never, ReceivedAt: now})
		require.Equal(t, expected, tracker.GetGrant(pin, 10, now+second).IsStalenessKnown, "after a confirmation without staleness")
	}
	tracker := newTestTracker()
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(20), NewestAt: 130 * second, FreshAt: 130 * second, ReceivedAt: 130 * second})
	require.True(t, tracker.GetGrant(&Pin{Lease: 10, ArrivedAt: 130 * second}, 10, 130*second).IsStalenessKnown)
}

func TestOvertakenConfirmationAnnouncesAnUnreportedSource(t *testing.T) {
	tracker := newTestTracker()
	tracker.ObservePublication(newPublication(21))
	pin := &Pin{Lease: 20, ArrivedAt: 112 * second}
	require.True(t, tracker.GetGrant(pin, 20, 112*second).IsStalenessKnown)
	publication := newPublication(20)
	publication.IsSourceUnreported = true
	tracker.ObserveConfirmation(Confirmation{Publication: publication, NewestAt: 111 * second, FreshAt: Never, ReceivedAt: 111 * second})
	require.False(t, tracker.GetGrant(pin, 20, 112*second).IsStalenessKnown)
}

func TestSlowDefaultReadGetsTheFullLease(t *testing.T) {
	pin := &Pin{}
	pin.Confirm(20)
	require.Equal(t, 60*second, newTestTracker().GetGrant(pin, 20, 140*second).LeaseDuration)
}

func TestOtherHistoryFailsEveryRead(t *testing.T) {
	tracker := newTestTracker()
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 2, PublishedGeneration: 99})
	require.Equal(t, uint64(20), tracker.GetPublished())
	for _, pin := range []*Pin{{}, {Lease: 10}, {IsBounded: true, MaxStaleness: time.Hour}} {
		requireFailure(t, tracker, pin, 111*second, apierror.HistoryMismatch)
		requireRelease(t, tracker, pin, 20, 111*second, Fail)
	}
}

func TestClosedClusterFailsUnlessSessionAwaitsOpening(t *testing.T) {
	tracker := NewTracker(new(History), 60*second, 10*second, hasNoShardPassed)
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 1, IsClosed: true})
	plain, session := &Pin{}, &Pin{Session: 5}
	plain.Confirm(0)
	session.Confirm(0)
	requireFailure(t, tracker, plain, second, apierror.ClusterClosed)
	requireSelection(t, tracker, session, second, AwaitPublication, 0)
}

// K1980
func TestDelayedAnswersOfAnEarlierLeaderConfirmNothing(t *testing.T) {
	const earlierLeader, follower, laterLeader = 0, 1, 2
	quorum := NewQuorum(3)
	addAnswer := func(member int, id, term uint64) (isNew bool) {
		answer := &genpinv1.ConfirmResponse{Id: id, Term: term, IsServing: true}
		if member != follower {
			answer.Publication = &genpinv1.Publication{}
		}
		_, isNew = quorum.AddAnswer(member, answer)
		return isNew
	}
	quorum.BeginRound(100)
	require.False(t, addAnswer(laterLeader, 50, 8))
	require.True(t, addAnswer(follower, 100, 7))
	require.False(t, addAnswer(earlierLeader, 100, 7))
	require.EqualValues(t, 8, quorum.GetConfirmedTerm())

	// After a rollback of the coordinators' disks, the term can be lower.
	quorum.BeginRound(200)
	require.False(t, addAnswer(follower, 200, 7))
	require.True(t, addAnswer(earlierLeader, 200, 7))
	require.EqualValues(t, 7, quorum.GetConfirmedTerm())
}
