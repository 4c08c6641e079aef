package kafka

import (
	"fmt"
	"time"
)

const (
	// snapshotQuietPeriod exceeds the time in which a connector that writes one partition also writes each other one for
	// which it has records. After a partition was unavailable, that includes retry.backoff.max.ms, by default 1 s.
	snapshotQuietPeriod = 3 * time.Second
	// maxQuietStep is the most that one barrier adds to a quiet period. A longer interval may have been an outage.
	maxQuietStep = 2 * markerInterval
	// maxClockSkew is how far the database's clock may be ahead of the connector's.
	maxClockSkew = 3 * time.Second
)

// snapshotProgress is the state of reading the records of a snapshot.
type snapshotProgress struct {
	// hasSuccessor and hasLast have an element for each table.
	hasSuccessor, hasLast []bool
	quiet                 quietPeriod
	// degradedTopic is that of the latest barrier.
	degradedTopic string
}

// quietPeriod is a sequence of barriers below which no record of a snapshot was left. Its zero value has not begun.
type quietPeriod struct {
	barrierTime time.Time
	duration    time.Duration
	// logEnd is the end of the transaction topic in the latest barrier up to the end of the period.
	logEnd int64
}

// addBarrier may get the same barrier repeatedly.
func (q *quietPeriod) addBarrier(barrierTime time.Time, logEnd int64) {
	if q.duration >= snapshotQuietPeriod {
		return
	}
	if !q.barrierTime.IsZero() {
		q.duration += min(barrierTime.Sub(q.barrierTime), maxQuietStep)
	}
	q.barrierTime = barrierTime
	q.logEnd = logEnd
}

// observeBarrier must get each barrier before getNextStep does. It begins the quiet period of a snapshot again if the
// brokers may have refused the connector's records.
func (s *transactionSequencer) observeBarrier(b *barrier) {
	if s.snapshot == nil {
		return
	}
	s.snapshot.degradedTopic = b.degradedTopic
	if b.followsFailure || b.degradedTopic != "" {
		s.snapshot.quiet = quietPeriod{}
	}
}

func (s *transactionSequencer) takeSnapshotRecord(tableIndex int, p *partition) step {
	head := p.getHead()
	switch {
	case head.logPosition != s.positions.Snapshot:
		return step{kind: stopStep, err: fmt.Errorf("%s belongs to a snapshot at position %d of the database, which is "+
			"below the applied position %d, as after a restore%s", p.describeHead(), head.logPosition, s.positions.Applied,
			startOverRemedy)}
	case s.snapshot == nil && s.consistentTime.IsZero():
		s.lateRecordCount++
	case s.snapshot == nil:
		s.extendConsistentTime(head)
	default:
		s.extendConsistentTime(head)
		s.snapshot.hasSuccessor[tableIndex] = s.snapshot.hasSuccessor[tableIndex] || head.hasSuccessor
		s.snapshot.hasLast[tableIndex] = s.snapshot.hasLast[tableIndex] || head.isLast
		s.snapshot.quiet = quietPeriod{}
	}
	return step{kind: applyStep, change: p.pop()}
}

func (s *transactionSequencer) extendConsistentTime(read *change) {
	if earliest := read.readTime.Add(maxClockSkew); earliest.After(s.consistentTime) {
		s.consistentTime = earliest
	}
}

// finishSnapshot is called while no record of the snapshot is left below the barrier. It returns a waitStep or a
// stopStep, and clears s.snapshot once it takes the records to be complete.
func (s *transactionSequencer) finishSnapshot(barrierTime time.Time) step {
	if err := s.checkCompaction(); err != nil {
		return step{kind: stopStep, err: err}
	}
	quiet := &s.snapshot.quiet
	quiet.addBarrier(barrierTime, s.log.endOffset)
	if s.log.endOffset > quiet.logEnd && s.findIncompleteTable() == nil {
		s.snapshot = nil
	}
	return step{kind: waitStep}
}

// checkCompaction returns an error if a partition lacks offsets among the snapshot's records, or next to them. Unlike
// a transaction, a snapshot has no count that would show the loss.
func (s *transactionSequencer) checkCompaction() error {
	for _, table := range s.tables {
		for _, p := range table.partitions {
			offset := p.compactedOffset
			if head := p.getHead(); head != nil && head.followsCompaction {
				offset = head.next.offset - 1
			}
			if offset != 0 {
				return fmt.Errorf("compaction has removed the records before %s, so the connector's snapshot may lack rows; "+
					"set min.compaction.lag.ms above capture's longest outage%s",
					describeRecord(table.name, p.index, offset), snapshotRemedy)
			}
		}
	}
	return nil
}

// findIncompleteTable returns a table of the snapshot whose last record is missing, or nil.
func (s *transactionSequencer) findIncompleteTable() *topic {
	for index, table := range s.tables {
		if s.snapshot.hasSuccessor[index] && !s.snapshot.hasLast[index] {
			return table
		}
	}
	return nil
}
