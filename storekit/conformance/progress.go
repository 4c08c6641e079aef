package conformance

import (
	"strings"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func testReportsProgress(s *suite) {
	s.startWithData(3)
	// A generation that holds nothing for the shard is reported too.
	head := s.AppendLive()
	report := s.WaitForDurable(s.name, head)
	require.NotZero(s.t, report.HistoryId)
	require.Equal(s.t, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING, report.Phase)
	s.SetFloor(head)
	s.WaitForReport(s.name, "the published generation", func(report *genpinv1.ReplicaReport) bool {
		return report.ObservedPublishedGeneration == head
	})
	// An idle replica keeps reporting.
	s.WaitForMoreReports(5)
}

func testFollowsCoordinatorLeader(s *suite) {
	head, _ := s.startWithData(3)
	for _, isSilent := range []bool{false, true} {
		s.ChangeLeader(isSilent)
		s.reader.RequireOutcome(head, "")
		s.WaitForDurable(s.name, head)
	}
}

func testLeavesFaultyOutboxNode(s *suite) {
	s.startWithData(3)
	for set, behavior := range []storetest.OutboxBehavior{storetest.OutboxSilent, storetest.OutboxStale} {
		current, _ := s.GetSubscriptions(set)
		s.SetOutboxBehavior(behavior, current)
		s.WaitForDurable(s.name, s.AppendRandom(5))
	}
	s.reader.RequireCorrect(1, s.GetHead())
}

// testRefusesGap withholds one generation of one set, while later ones and progress markers arrive.
func testRefusesGap(s *suite) {
	head, _ := s.startWithData(3)
	_, subscriptionCount := s.GetSubscriptions(1)
	s.SetOutboxBehavior(storetest.OutboxSkipping, s.ListOutboxNodes(1)...)
	s.AppendLive(s.NewPut("gap", "a", "delivered"), s.NewPut("gap", "b", "withheld"))
	s.AppendRandom(5)
	s.WaitUntil("the replica has resubscribed repeatedly", func() bool {
		_, count := s.GetSubscriptions(1)
		return count >= subscriptionCount+4
	})
	s.WaitForMoreReports(2)
	require.Equal(s.t, head, s.GetReport(s.name).DurableGeneration)
	s.reader.RequireOutcome(head+1, apierror.StoreLagging)

	s.SetOutboxBehavior(storetest.OutboxHealthy, s.ListOutboxNodes(1)...)
	s.WaitForDurable(s.name, s.GetHead())
	s.reader.RequireCorrect(1, s.GetHead())
}

func testRefusesOtherHistory(s *suite) {
	head, _ := s.startWithData(3)
	historyID := s.GetReport(s.name).HistoryId
	s.SetHistoryID(historyID + 1)
	s.AppendRandom(3)
	s.WaitUntil("the replica refuses reads", func() bool {
		outcomes, err := s.reader.CheckRequest(s.BuildRequest(head))
		require.NoError(s.t, err)
		return !outcomes[head][""]
	})
	s.WaitForMoreReports(3)
	report := s.GetReport(s.name)
	require.Equal(s.t, historyID, report.HistoryId)
	require.Equal(s.t, head, report.DurableGeneration)

	// The data was not discarded: it cannot be replayed from the trimmed log.
	s.TrimLog(head)
	s.SetHistoryID(historyID)
	s.WaitForDurable(s.name, s.GetHead())
	s.WaitUntil("the replica answers reads", func() bool {
		outcomes, err := s.reader.CheckRequest(s.BuildRequest(head))
		require.NoError(s.t, err)
		return outcomes[head][""]
	})
	s.reader.RequireCorrect(1, s.GetHead())
}

// appendOverwrites appends generations that supersede several times the history budget.
func (s *suite) appendOverwrites() (head uint64) {
	const valueBytes = historyBudgetBytes / 8
	for index := range 48 {
		head = s.AppendLive(s.NewPut("hot", "a", strings.Repeat(string(rune('a'+index%26)), valueBytes)))
	}
	return head
}

func testOpensAfterInitialLoad(s *suite) {
	s.AppendGenesis(false)
	s.startReplica(s.name)
	// No floor is committed while the cluster is closed, so a replica that kept history would pause.
	s.WaitForDurable(s.name, s.appendOverwrites())
	s.AppendRandom(10)
	open := s.AppendGeneration(storetest.Generation{
		Live:          s.NewRandomMutations(5),
		ChangeControl: func(control *genpinv1.StoreControl, generation uint64) { control.OpenGeneration = generation },
	})
	head := s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(open, head)
}

func testPausesAtHistoryBudget(s *suite) {
	s.startWithData(1)
	head := s.appendOverwrites()
	paused := s.WaitForPhase(s.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
	require.Less(s.t, paused.DurableGeneration, head)
	s.reader.RequireCorrect(1, 5)
	s.reader.RequireOutcome(paused.DurableGeneration, "")

	// A coordinator can raise the floor only to a generation that the replica has reported.
	s.WaitForReport(s.name, "the head, without history", func(report *genpinv1.ReplicaReport) bool {
		s.SetFloor(report.DurableGeneration)
		return report.Floor == head && report.HistoryBytes == 0 && report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
	})
	s.reader.RequireOutcome(head, "")
}
