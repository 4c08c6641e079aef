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
	// Applied is that of the last applied commit or snapshot.
	Applied  uint64 `json:"applied,omitzero"`
	Snapshot uint64 `json:"snapshot,omitzero"`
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
	// newestSnapshot is the highest position of a snapshot among the changes that were queued.
	newestSnapshot uint64
	// snapshot is set while the records of the snapshot at positions.Snapshot are read.
	snapshot *snapshotProgress
	// consistentTime is set while the current unit has records of a snapshot. It ends at the first commit from then on.
	consistentTime time.Time
	// transaction is set while the changes of the transaction whose END is the head of log are read.
	transaction *transactionProgress
	// lastEnd is that of the last unit that this sequencer has committed, or nil.
	lastEnd *change
	// failure is the cause of the stop. All changes are dropped from then on, in search of a newer snapshot.
	failure error
	// failureLogEnd is how far log was fetched at the failure. The stop is certain once a barrier covers that.
	failureLogEnd int64
	// lateRecordCount is the number of a snapshot's records that were applied after its unit.
	lateRecordCount int
}

type transactionProgress struct {
	// ids are those of the transactions whose END was lost, and then that of the END.
	ids []string
	// The next change is the one with number in the table at tableIndex, of the transaction at idIndex.
	idIndex, tableIndex int
	number              int64
}

// newTransactionSequencer continues after saved, or with the snapshot at newestSnapshot if that is newer.
func newTransactionSequencer(
	tables []*topic, log *partition, saved sourcePositions, newestSnapshot uint64,
) *transactionSequencer {
	s := &transactionSequencer{tables: tables, log: log, positions: saved}
	if newestSnapshot > saved.Snapshot {
		s.positions = sourcePositions{Applied: newestSnapshot, Snapshot: newestSnapshot}
		s.snapshot = &snapshotProgress{hasSuccessor: make([]bool, len(tables)), hasLast: make([]bool, len(tables))}
	}
	return s
}

// observeChanges must get all changes before they are queued.
func (s *transactionSequencer) observeChanges(changes []change) {
	for index := range changes {
		// A snapshot below the applied position cannot be continued from. getNextStep refuses it.
		if queued := &changes[index]; queued.kind == snapshotKind && queued.logPosition >= s.positions.Applied {
			s.newestSnapshot = max(s.newestSnapshot, queued.logPosition)
		}
	}
}

func (s *transactionSequencer) getNextStep(barrierTime time.Time) step {
	if s.newestSnapshot > s.positions.Snapshot {
		return step{kind: restartStep}
	}
	if s.failure == nil {
		next := s.advance(barrierTime)
		if next.kind == applyStep && next.change.err != nil {
			next.err = next.change.err
		}
		if next.err == nil {
			return next
		}
		s.failure = next.err
		s.failureLogEnd = s.log.fetchedOffset
	}
	for _, t := range append(slices.Clip(s.tables), s.log.topic) {
		for _, p := range t.partitions {
			for p.getHead() != nil {
				p.pop()
			}
		}
	}
	if s.log.endOffset < s.failureLogEnd || findUnknownHead(s.tables) != nil {
		return step{kind: waitStep}
	}
	return step{kind: stopStep, err: s.failure}
}

// advance returns a step with an error for a stop.
func (s *transactionSequencer) advance(barrierTime time.Time) step {
	if s.transaction != nil {
		return s.advanceTransaction()
	}
	end, next := s.findEnd()
	if next.kind != waitStep {
		return next
	}
	for tableIndex := range s.tables {
		if next := s.cleanHeads(tableIndex, end); next.kind != waitStep {
			return next
		}
	}
	// The barrier makes sure that a snapshot which the connector wrote before the END has been noticed.
	if end == nil || s.log.endOffset < end.next.offset || findUnknownHead(s.tables) != nil {
		return step{kind: waitStep}
	}
	if s.snapshot != nil {
		if next := s.finishSnapshot(barrierTime); s.snapshot != nil {
			return next
		}
	}
	ids := append(removeID(s.positions.Unended, end.transactionID), end.transactionID)
	s.transaction = &transactionProgress{ids: ids, number: 1}
	return s.advanceTransaction()
}

// removeID leaves ids unchanged, because a copy of the positions shares them.
func removeID(ids []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == removed })
}

// findEnd consumes the transaction topic up to a new END, which it returns, or up to a change that needs a step.
func (s *transactionSequencer) findEnd() (*change, step) {
	for head := s.log.getHead(); head != nil; head = s.log.getHead() {
		switch {
		case head.kind == independentKind:
			return nil, step{kind: applyStep, change: s.log.pop()}
		case head.kind == endKind && head.logPosition > s.positions.Applied:
			return head, step{kind: waitStep}
		case head.kind == endKind:
			s.positions.Unended = removeID(s.positions.Unended, head.transactionID)
		case s.snapshot != nil && head.logPosition < s.positions.Snapshot:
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
		isSuperseded := s.snapshot != nil && head.logPosition < s.positions.Snapshot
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
		case isSuperseded:
		case head.kind == unsupportedKind:
			return step{kind: stopStep, err: head.err}
		default:
			return s.takeSnapshotRecord(tableIndex, p)
		}
		p.pop()
		// What compaction has removed before an obsolete record was obsolete too.
		p.compactedOffset = 0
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
	case s.failure != nil:
		return "stopped: " + s.failure.Error()
	case s.snapshot != nil && unknown != nil:
		return "reading the connector's snapshot: " + describeBacklog(unknown)
	case s.snapshot != nil && s.findIncompleteTable() != nil:
		return "waiting for the rest of the connector's snapshot in topic " + s.findIncompleteTable().name
	case s.snapshot != nil && s.snapshot.degradedTopic != "":
		return "waiting for the replicas of topic " + s.snapshot.degradedTopic + ", which may delay the connector's snapshot"
	case unknown != nil:
		return describeBacklog(unknown)
	case s.transaction != nil:
		return fmt.Sprintf("waiting for change %d of transaction %s in topic %s, which no transform may filter",
			s.transaction.number, s.transaction.ids[s.transaction.idIndex], s.tables[s.transaction.tableIndex].name)
	}
	return fmt.Sprintf("waiting for a current transaction in topic %s; the connector must run, with "+
		"heartbeat.action.query, and the database's clock must not be behind", s.log.topic.name)
}
