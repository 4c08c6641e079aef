package kafka

import (
	"fmt"
	"slices"
	"time"
)

// snapshotRemedy ends the messages of the stops that a newer snapshot ends.
const snapshotRemedy = "; then reset the connector's offsets and drop its slot, so that it takes a new snapshot"

// sourcePositions are the positions in the log of Debezium's source that a checkpoint has.
type sourcePositions struct {
	// Applied is that of the last applied commit, or Snapshot.
	Applied uint64 `json:"applied,omitzero"`
	// Snapshot is just below the first commit after the last snapshot, whose manifest has the two times.
	Snapshot          uint64 `json:"snapshot,omitzero"`
	SnapshotStartTime int64  `json:"snapshot_start_time,omitzero"`
	SnapshotEndTime   int64  `json:"snapshot_end_time,omitzero"`
	// Unended has, in order, the id of each transaction whose BEGIN has been consumed, and not its END.
	Unended []string `json:"unended,omitzero"`
}

// transactionSequencer makes a unit of each transaction of Debezium's source, and of each snapshot with the
// transactions that it overlaps. The package comment explains the protocol.
type transactionSequencer struct {
	tables []*topic
	// log is the partition of the transaction topic.
	log       *partition
	positions sourcePositions
	// scan is the latest result of reading ahead in log.
	scan logScan
	// hasNotification is true once a notification has been consumed.
	hasNotification bool
	// snapshot is set until each row of a snapshot has been applied.
	snapshot *snapshotProgress
	// consistentTime is set while the current unit has records of a snapshot. It ends at the first commit from then on.
	consistentTime time.Time
	// transaction is set while the changes of the transaction whose END is the head of log are read.
	transaction *transactionProgress
	// lastEnd is that of the last unit that this sequencer has committed, or nil.
	lastEnd *change
	// failure is the cause of the stop.
	failure error
	// failureLogEnd is the end of log at the failure. The stop is certain once the scan has found no snapshot up to there.
	failureLogEnd int64
}

type transactionProgress struct {
	// ids are those of the transactions whose END was lost, and then that of the END.
	ids []string
	// The next change is the one with number in the table at tableIndex, of the transaction at idIndex.
	idIndex, tableIndex int
	number              int64
}

// newTransactionSequencer continues after saved, or with the snapshot of newest if log has not passed that. newest may
// be nil. The caller continues the sequencer's scan.
func newTransactionSequencer(
	tables []*topic, log *partition, saved sourcePositions, newest *manifest,
) *transactionSequencer {
	s := &transactionSequencer{tables: tables, log: log, positions: saved, scan: logScan{endOffset: log.consumed.offset}}
	if newest != nil && newest.offset >= log.consumed.offset {
		s.positions = sourcePositions{SnapshotStartTime: newest.startTime, SnapshotEndTime: newest.endTime}
		s.snapshot = &snapshotProgress{manifest: *newest, minPosition: saved.Applied, takenCounts: make([]int, len(tables))}
		s.consistentTime = time.UnixMilli(newest.endTime).Add(maxClockSkew)
		s.scan.endOffset = newest.offset + 1
	}
	s.scan.newest.startTime = s.positions.SnapshotStartTime
	return s
}

func (s *transactionSequencer) getNextStep() step {
	if s.scan.isComplete() {
		return step{kind: restartStep}
	}
	if s.failure == nil {
		next := s.advance()
		if next.kind == applyStep && next.change.err != nil {
			next.err = next.change.err
		}
		if next.err == nil {
			return next
		}
		s.failure = next.err
		s.failureLogEnd = s.log.endOffset
	}
	if hasStarted := s.scan.newest.rowCounts != nil; hasStarted || s.scan.endOffset < s.failureLogEnd {
		return step{kind: waitStep}
	}
	return step{kind: stopStep, err: s.failure}
}

// advance returns a step with an error for a stop.
func (s *transactionSequencer) advance() step {
	if s.transaction != nil {
		return s.advanceTransaction()
	}
	if s.snapshot != nil && !s.skipToSnapshot() {
		return step{kind: waitStep}
	}
	end, next := s.findEnd()
	if next.kind != waitStep || end == nil && s.snapshot != nil {
		return next
	}
	if end != nil && s.positions.Applied == 0 {
		if err := s.checkFirstEnd(end); err != nil {
			return step{kind: stopStep, err: err}
		}
	}
	for tableIndex := range s.tables {
		if next := s.cleanHeads(tableIndex, end); next.kind != waitStep {
			return next
		}
	}
	// The changes of a transaction whose END was lost are below a barrier that follows the next END.
	if end == nil || s.log.endOffset < end.next.offset || findUnknownHead(s.tables) != nil {
		return step{kind: waitStep}
	}
	if s.snapshot != nil && s.snapshot.findIncompleteTable() >= 0 {
		return step{kind: waitStep}
	}
	s.releaseSnapshot()
	ids := append(removeID(s.positions.Unended, end.transactionID), end.transactionID)
	s.transaction = &transactionProgress{ids: ids, number: 1}
	return s.advanceTransaction()
}

// checkFirstEnd takes the first END after a snapshot, or of the topic.
func (s *transactionSequencer) checkFirstEnd(end *change) error {
	switch {
	case s.snapshot != nil:
		return s.locateSnapshot(end)
	case !s.hasNotification:
		return s.newNotificationError(s.log.describeHead() + " may follow a snapshot that")
	}
	return nil
}

// removeID leaves ids unchanged, because a copy of the positions shares them.
func removeID(ids []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == removed })
}

// findEnd consumes the transaction topic up to a new END, which it returns, up to a new snapshot, or up to a change
// that needs a step.
func (s *transactionSequencer) findEnd() (*change, step) {
	for head := s.log.getHead(); head != nil; head = s.log.getHead() {
		switch {
		case head.kind == independentKind:
			return nil, step{kind: applyStep, change: s.log.pop()}
		case head.kind == endKind && head.logPosition > s.positions.Applied:
			return head, step{kind: waitStep}
		case head.kind == endKind:
			s.positions.Unended = removeID(s.positions.Unended, head.transactionID)
		case head.kind == startKind && head.readTime != s.positions.SnapshotStartTime:
			return nil, step{kind: waitStep}
		case head.kind != beginKind:
			s.hasNotification = true
		case !slices.Contains(s.positions.Unended, head.transactionID):
			s.positions.Unended = append(s.positions.Unended, head.transactionID)
		}
		s.log.pop()
	}
	return nil, step{kind: waitStep}
}

// cleanHeads consumes the partitions of a table until each head is a change of end's unit or of a later one, or until a
// change needs a step. end may be nil. It returns a waitStep otherwise.
func (s *transactionSequencer) cleanHeads(tableIndex int, end *change) step {
	for _, p := range s.tables[tableIndex].partitions {
		if next := s.cleanHead(tableIndex, p, end); next.kind != waitStep {
			return next
		}
	}
	return step{kind: waitStep}
}

func (s *transactionSequencer) cleanHead(tableIndex int, p *partition, end *change) step {
	for head := p.getHead(); head != nil; head = p.getHead() {
		switch {
		case head.kind == independentKind:
			return step{kind: applyStep, change: p.pop()}
		case head.kind == transactionKind:
			isObsolete, err := s.isObsolete(head, end)
			if err != nil {
				return step{kind: stopStep, err: fmt.Errorf("%s: %w", p.describeHead(), err)}
			}
			if !isObsolete {
				return step{kind: waitStep}
			}
		case head.kind == snapshotKind:
			if next, isObsolete := s.takeSnapshotRecord(tableIndex, p, end); !isObsolete {
				return next
			}
		case s.snapshot == nil || head.readTime >= s.snapshot.startTime:
			return step{kind: stopStep, err: head.err}
		}
		p.pop()
	}
	return step{kind: waitStep}
}

// isObsolete reports whether a change of a transaction is a repetition, or precedes the snapshot. end may be nil.
func (s *transactionSequencer) isObsolete(head, end *change) (bool, error) {
	// The first transaction of a connector without offsets has no previous commit, so only its time tells whether it
	// follows a snapshot that has not been noticed yet.
	isFirst := head.previousCommit == 0
	isRepeated := head.previousCommit < s.positions.Applied
	switch {
	case end == nil:
		return isRepeated && !isFirst && s.positions.Applied != s.positions.Snapshot, nil
	case head.transactionID == end.transactionID && isFirst && s.positions.Applied != s.positions.Snapshot:
		return false, fmt.Errorf("the connector has started without offsets and without a snapshot, so the commits after "+
			"position %d may be lost; set snapshot.mode=initial%s", s.positions.Applied, snapshotRemedy)
	case head.transactionID == end.transactionID || head.previousCommit >= end.logPosition:
		return false, nil
	case isFirst && head.commitTime.After(end.commitTime):
		return false, nil
	case isRepeated && s.positions.Applied != s.positions.Snapshot:
		return true, nil
	case slices.Contains(s.positions.Unended, head.transactionID):
		return s.transaction != nil && slices.Index(s.transaction.ids, head.transactionID) < s.transaction.idIndex, nil
	case isRepeated:
		return true, nil
	}
	return false, fmt.Errorf("topic %s lacks the transaction %s of this record; make sure that it loses no records%s",
		s.log.topic.name, head.transactionID, snapshotRemedy)
}

func (s *transactionSequencer) advanceTransaction() step {
	progress := s.transaction
	end := s.log.getHead()
	for ; progress.idIndex < len(progress.ids); progress.idIndex++ {
		isCounted := progress.idIndex == len(progress.ids)-1
		for ; progress.tableIndex < len(s.tables); progress.tableIndex++ {
			if !isCounted || progress.number <= end.changeCounts[progress.tableIndex] {
				next, hasMore := s.takeNextChange(end)
				if hasMore || isCounted {
					return next
				}
			}
			progress.number = 1
		}
		progress.tableIndex = 0
	}
	s.positions.Applied = end.logPosition
	s.log.pop()
	s.transaction = nil
	s.positions.Unended = nil
	if end.commitTime.Before(s.consistentTime) {
		return step{kind: applyStep, change: end}
	}
	s.consistentTime = time.Time{}
	s.lastEnd = end
	return step{kind: commitStep}
}

// takeNextChange returns the step for the next change of the current transaction and table. hasMore is false if the
// table has no such change below the barrier.
func (s *transactionSequencer) takeNextChange(end *change) (next step, hasMore bool) {
	progress := s.transaction
	table := s.tables[progress.tableIndex]
	for isRepeated := true; isRepeated; {
		if next := s.cleanHeads(progress.tableIndex, end); next.kind != waitStep {
			return next, true
		}
		isRepeated = false
		for _, p := range table.partitions {
			head := p.getHead()
			if head == nil || head.transactionID != progress.ids[progress.idIndex] || head.number > progress.number {
				continue
			}
			if p.pop(); head.number == progress.number {
				progress.number++
				return step{kind: applyStep, change: head}, true
			}
			isRepeated = true
		}
	}
	return step{kind: waitStep}, slices.ContainsFunc(table.partitions, (*partition).isHeadUnknown)
}

func (s *transactionSequencer) isProven(b *barrier) bool {
	if s.lastEnd == nil {
		return false
	}
	logEnd := b.topics[len(s.tables)].endOffsets[0]
	return s.lastEnd.next.offset > logEnd && s.lastEnd.commitTime.After(b.time)
}

func (s *transactionSequencer) describeWait() string {
	switch unknown := findUnknownHead(s.tables); {
	case s.scan.newest.rowCounts != nil && !s.scan.isComplete():
		return fmt.Sprintf("waiting until the connector's new snapshot has read the table of topic %s; it must have every "+
			"mapped table, and be no blocking snapshot", s.tables[s.scan.newest.findUnreadTable()].name)
	case s.failure != nil:
		return "stopped: " + s.failure.Error()
	case s.snapshot != nil && s.positions.Applied == 0:
		return "waiting for the first transaction after the connector's snapshot in topic " + s.log.topic.name
	case s.snapshot != nil && unknown != nil:
		return "reading the connector's snapshot: " + describeBacklog(unknown)
	case s.snapshot != nil && s.snapshot.findIncompleteTable() >= 0:
		index := s.snapshot.findIncompleteTable()
		return fmt.Sprintf("waiting for the connector's snapshot, of which topic %s has %d of %d rows; if compaction or "+
			"a transform has removed the others, take a new snapshot", s.tables[index].name, s.snapshot.takenCounts[index],
			s.snapshot.rowCounts[index])
	case unknown != nil:
		return describeBacklog(unknown)
	case s.transaction != nil:
		return fmt.Sprintf("waiting for change %d of transaction %s in topic %s, which no transform may filter",
			s.transaction.number, s.transaction.ids[s.transaction.idIndex], s.tables[s.transaction.tableIndex].name)
	}
	return fmt.Sprintf("waiting for a current transaction in topic %s; the connector must run, with "+
		"heartbeat.action.query, and the database's clock must not be behind", s.log.topic.name)
}
