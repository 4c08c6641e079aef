package conformance

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/storetest"
	"github.com/bilmora/genpin/storekit"
)

// testHoldsInvalidItems follows marks through every way in which a replica gets its data.
func testHoldsInvalidItems(s *suite) {
	if !s.hasCapability(storekit.InvalidItems) {
		s.t.Skip("the replica lacks the capability", storekit.InvalidItems)
	}
	s.EnableMarks()
	floor, stop := s.startWithData(20)
	s.SetBackfillOpen(true)
	s.AppendLive(s.NewPut("row", "corrected", "live"), s.NewMark("row", "marked"))
	s.AppendGeneration(storetest.Generation{
		Backfill: []*genpinv1.Mutation{s.NewMark("row", "corrected"), s.NewPut("row", "marked", "stale")},
	})
	s.AppendRandom(20)
	s.requireHistory(floor, stop, s.SetBackfillOpen(false))
}

// requireHistory reads the generations from floor to head before and after a restart, and on a second replica. stop
// ends the first replica.
func (s *suite) requireHistory(floor uint64, stop func() *genpinv1.ReplicaReport, head uint64) {
	s.requireMarks(s.name, floor, head)

	s.SetFloor(floor)
	s.WaitForFloor(s.name, floor)
	stop()
	s.startReplica(s.name)
	s.requireMarks(s.name, floor, head)

	// The second replica can get the rows and their history only from the first.
	s.TrimLog(head)
	s.startReplica(s.Replicas[1])
	s.requireMarks(s.Replicas[1], floor, head)
	head = s.AppendRandom(20)
	for _, name := range s.Replicas {
		s.requireMarks(name, floor, head)
	}
}

// requireMarks waits until a replica reports the marks of head, which is the newest generation, and reads the
// generations from floor.
func (s *suite) requireMarks(name string, floor, head uint64) {
	expectedCount := s.CountMarks(head)
	s.WaitForReport(name, fmt.Sprint(expectedCount, " invalid items"), func(report *genpinv1.ReplicaReport) bool {
		isServing := report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING && report.DurableGeneration == head
		isCounted := report.InvalidItemCount != nil || !s.hasCapability(storekit.InvalidItems)
		return isServing && isCounted && report.GetInvalidItemCount() == expectedCount
	})
	s.NewReader(name).RequireCorrect(floor, head)
}

func testHoldsDocumentsWithoutVector(s *suite) {
	s.skipUnlessDocumentCapability(storekit.DocumentsWithoutVector)
	s.EnableDocumentsWithoutVector()
	s.requireCorrectAcrossRestart()
}

// requireCorrectAcrossRestart checks every generation of random data, and again after a restart and further writes.
func (s *suite) requireCorrectAcrossRestart() {
	head, stop := s.startWithData(40)
	s.reader.RequireCorrect(1, head)
	stop()
	s.startReplica(s.name)
	head = s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(1, head)
}
