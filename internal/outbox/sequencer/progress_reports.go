package sequencer

import (
	"fmt"

	"github.com/bilmora/genpin/internal/outbox/partition"
)

// ProgressReports holds the committed positions that partition leaders on other nodes have reported to a leader of the
// sequencer.
//
// A report describes the disks that its sender had, and a set can restart on others. So a set discards its reports
// before it compares its disks with the head. Invariant: List returns only positions from calls that began in its term,
// and after the last Discard of their partition. A node reports nothing until its call has begun, so a delayed report of
// a process that has ended is refused.
type ProgressReports struct {
	term      uint64
	callCount uint64
	// partitions has the live partitions.
	partitions []partitionReport
}

type partitionReport struct {
	positions []partition.Position
	// discardedCallCount is the number of the last call whose reports are refused.
	discardedCallCount uint64
}

// NewProgressReports returns the reports of partitionCount live partitions.
func NewProgressReports(partitionCount int) *ProgressReports {
	return &ProgressReports{partitions: make([]partitionReport, partitionCount)}
}

// BeginCall returns the number under which a node reports to the leader of term.
func (r *ProgressReports) BeginCall(term uint64) (callNumber uint64) {
	r.enterTerm(term)
	r.callCount++
	return r.callCount
}

// Record adds the positions of partition index. After an error the node must begin another call.
func (r *ProgressReports) Record(callNumber uint64, index int, positions []partition.Position) error {
	if index >= len(r.partitions) {
		return fmt.Errorf("partition %d is not one of the %d live partitions", index, len(r.partitions))
	}
	report := &r.partitions[index]
	if callNumber <= report.discardedCallCount {
		return fmt.Errorf("the reports of partition %d were discarded after this call began", index)
	}
	report.positions = SelectLaterPositions(report.positions, positions)
	return nil
}

// Discard drops the positions of the partitions from first to before end, and refuses those of earlier calls.
func (r *ProgressReports) Discard(first, end int) {
	for index := first; index < end; index++ {
		r.partitions[index] = partitionReport{discardedCallCount: r.callCount}
	}
}

// List returns the positions that the leader of term may cut, indexed by partition.
func (r *ProgressReports) List(term uint64) [][]partition.Position {
	r.enterTerm(term)
	positions := make([][]partition.Position, len(r.partitions))
	for index, report := range r.partitions {
		positions[index] = report.positions
	}
	return positions
}

// enterTerm discards the reports of earlier terms, because another leader may have received a Discard since.
func (r *ProgressReports) enterTerm(term uint64) {
	if term > r.term {
		r.term = term
		r.Discard(0, len(r.partitions))
	}
}

// SelectLaterPositions returns the list of one partition's positions that ends later.
func SelectLaterPositions(a, b []partition.Position) []partition.Position {
	if len(a) == 0 || len(b) > 0 && b[len(b)-1].Offset > a[len(a)-1].Offset {
		return b
	}
	return a
}
