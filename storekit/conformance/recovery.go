package conformance

import (
	"slices"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func testKeepsReportedStateOnRestart(s *suite) {
	floor, stop := s.startWithData(5)
	outboxNodes := slices.Concat(s.ListOutboxNodes(0), s.ListOutboxNodes(1))
	for range 3 {
		s.SetFloor(floor)
		s.WaitForFloor(s.name, floor)
		// The replica stops while it is still applying.
		s.WaitForDurable(s.name, s.AppendRandom(10)-5)
		s.AppendRandom(5)
		before := stop()

		// Without an outbox, the replica has only what it made durable.
		s.SetOutboxBehavior(storetest.OutboxSilent, outboxNodes...)
		stop = s.startReplica(s.name)
		after := s.WaitForPhase(s.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
		require.NotEqual(s.t, before.Identity.Incarnation, after.Identity.Incarnation)
		require.GreaterOrEqual(s.t, after.DurableGeneration, before.DurableGeneration)
		require.Equal(s.t, floor, after.Floor)
		s.reader.RequireCorrect(floor, after.DurableGeneration)
		s.reader.RequireOutcome(floor-1, apierror.LeaseExpired)

		s.SetOutboxBehavior(storetest.OutboxHealthy, outboxNodes...)
		s.WaitForDurable(s.name, s.GetHead())
		s.reader.RequireCorrect(after.DurableGeneration, s.GetHead())
		floor = s.GetHead() - 3
	}
}

// beginBackfillWithLiveWrites opens a backfill, writes and deletes rows live, and raises the floor past all that.
// It returns backfill mutations for those rows, which must be skipped, and for others, which must be applied.
func (s *suite) beginBackfillWithLiveWrites() []*genpinv1.Mutation {
	s.AppendLive(s.NewPut("row", "deleted", "old"), s.NewPut("row", "updated", "old"), s.NewPut("row", "untouched", "old"))
	s.SetBackfillOpen(true)
	s.AppendLive(s.NewDelete("row", "deleted"), s.NewPut("row", "updated", "live"), s.NewDelete("never held", ""))
	head := s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.SetFloor(head)
	s.WaitForReport(s.name, "no history", func(report *genpinv1.ReplicaReport) bool { return report.Floor == head && report.HistoryBytes == 0 })
	return []*genpinv1.Mutation{
		s.NewPut("row", "deleted", "stale"), s.NewPut("row", "updated", "stale"), s.NewPut("never held", "", "stale"),
		s.NewPut("row", "untouched", "backfilled"), s.NewPut("row", "new", "backfilled"),
	}
}

func testSkipsStaleBackfill(s *suite) {
	_, stop := s.startWithData(5)
	stale := s.beginBackfillWithLiveWrites()
	floor := s.GetHead()
	stop()
	s.startReplica(s.name)
	s.AppendGeneration(storetest.Generation{Backfill: stale})
	// The live write is in the last outbox set, and the backfill mutation of the same generation in the first.
	s.AppendGeneration(storetest.Generation{
		Live:     []*genpinv1.Mutation{s.NewPut("row", "same generation", "live")},
		Backfill: []*genpinv1.Mutation{s.NewPut("row", "same generation", "stale"), s.NewPut("row", "new", "backfilled again")},
	})
	s.AppendRandom(10)
	s.SetBackfillOpen(false)
	// The live writes are older than the next backfill, which therefore replaces them.
	s.SetBackfillOpen(true)
	s.AppendGeneration(storetest.Generation{Backfill: stale})
	head := s.SetBackfillOpen(false)
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(floor, head)
}

// requireRestoredReplica starts the second replica when the log that it needs has been trimmed.
func (s *suite) requireRestoredReplica(floor uint64, stale []*genpinv1.Mutation) {
	s.AppendGeneration(storetest.Generation{Backfill: stale})
	head := s.AppendRandom(5)
	s.startReplica(s.Replicas[1])
	s.WaitForDurable(s.Replicas[1], head)
	s.NewReader(s.Replicas[1]).RequireCorrect(floor, head)
}

// testRestoresFromPeer restores a replica that has old data.
func testRestoresFromPeer(s *suite) {
	head, _ := s.startWithData(5)
	stopSecond := s.startReplica(s.Replicas[1])
	s.WaitForDurable(s.Replicas[1], head)
	stopSecond()
	stale := s.beginBackfillWithLiveWrites()
	floor := s.GetHead()
	head = s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.TrimLog(head)
	s.requireRestoredReplica(floor, stale)
}

// testRestoresFromBackup restores an empty replica whose peer is down.
func testRestoresFromBackup(s *suite) {
	_, stop := s.startWithData(5)
	s.SetBackupWriter(s.name)
	stale := s.beginBackfillWithLiveWrites()
	floor := s.GetHead()
	head := s.AppendRandom(10)
	report := s.WaitForReport(s.name, "a backup above the floor", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration > floor })
	require.LessOrEqual(s.t, report.BackupGeneration, head)
	stop()
	s.TrimLog(report.BackupGeneration)
	s.requireRestoredReplica(floor, stale)
}
