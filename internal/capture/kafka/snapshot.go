package kafka

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/hashtable"
)

// snapshotMargin is how long the transaction of a snapshot may have been open before the snapshot's STARTED.
const snapshotMargin = 3 * time.Second

// snapshotProgress is the state of reading the records of a snapshot.
type snapshotProgress struct {
	manifest
	// minPosition is that of the last commit before the snapshot.
	minPosition uint64
	// isRestored is true if the first commit after the snapshot is not above that. Positions then belong to two histories.
	isRestored bool
	// position is that of the snapshot's records, or 0 before the first.
	position uint64
	// takenCounts has the number of distinct records of each table, and takenRecords their digests.
	takenCounts  []int
	takenRecords hashtable.Table
	reads        readInterval
}

// skipToSnapshot consumes the transaction topic up to the snapshot's STARTED, and reports whether it is past that.
func (s *transactionSequencer) skipToSnapshot() bool {
	for s.log.consumed.offset <= s.snapshot.offset {
		if s.log.getHead() == nil {
			return false
		}
		if skipped := s.log.pop(); skipped.kind == endKind {
			s.snapshot.minPosition = max(s.snapshot.minPosition, skipped.logPosition)
		}
	}
	return true
}

// addSnapshotNotification extends the snapshot's unit past the reads of the unmapped tables too. The connector sends its
// first heartbeat after those, so the unit is not published before that catalog is checked.
func (s *transactionSequencer) addSnapshotNotification(head *change) {
	if head.scan != nil {
		s.rowCountByName[head.scan.tableName] = head.scan.rowCount
	}
	s.snapshot.endTime = max(s.snapshot.endTime, head.readTime)
	s.extendUnit(time.UnixMilli(s.snapshot.endTime))
}

// extendUnit keeps the snapshot's unit open until snapshotMargin after readEnd.
func (s *transactionSequencer) extendUnit(readEnd time.Time) {
	if end := readEnd.Add(snapshotMargin); end.After(s.consistentTime) {
		s.consistentTime = end
	}
}

// locateSnapshot takes the first END after the snapshot. A record with an earlier position is no later than the snapshot.
func (s *transactionSequencer) locateSnapshot(end *change) {
	if end.logPosition <= s.snapshot.minPosition {
		s.snapshot.isRestored = true
		s.snapshot.minPosition = 0
	}
	s.positions.Snapshot = end.logPosition - 1
	s.positions.Applied = s.positions.Snapshot
}

// takeSnapshotRecord handles a head that is a record of some snapshot. isObsolete asks the caller to drop it. end is
// nil only if s.snapshot is.
func (s *transactionSequencer) takeSnapshotRecord(tableIndex int, p *partition, end *change) (_ step, isObsolete bool) {
	head, progress := p.getHead(), s.snapshot
	if progress != nil && progress.isUnannounced {
		return s.takeUnannouncedRecord(tableIndex, p)
	}
	isNewer := head.logPosition > s.positions.Snapshot || head.readTime > s.positions.SnapshotEndTime
	switch {
	case progress != nil && (head.logPosition < progress.minPosition || head.readTime < progress.startTime):
		return step{}, true
	case isNewer && (progress != nil || end == nil || head.logPosition >= end.logPosition):
		return step{kind: waitStep}, false
	case isNewer:
		return s.stopAtUnannouncedRecord(p, s.positions.Applied), false
	case progress == nil:
		return step{}, true
	case progress.position != 0 && head.logPosition != progress.position:
		return step{kind: stopStep, err: fmt.Errorf("%s belongs to another snapshot with the same times; synchronize the "+
			"clocks of the Connect workers%s", p.describeHead(), snapshotRemedy)}, false
	case progress.addRecord(head.valueDigest):
		progress.position = head.logPosition
		// The connector's clock gives only the duration of the reads, so its offset from the database's does not matter.
		readDuration := time.Duration(progress.endTime-progress.startTime) * time.Millisecond
		s.extendUnit(head.commitTime.Add(readDuration))
		return s.applySnapshotRecord(tableIndex, p), false
	}
	return step{}, true
}

// applySnapshotRecord takes a head that is a new record of s.snapshot.
func (s *transactionSequencer) applySnapshotRecord(tableIndex int, p *partition) step {
	head := p.pop()
	s.positions.Catalog.Snapshot = snapshotPoint{XID: head.xid, Position: head.logPosition}
	s.snapshot.takenCounts[tableIndex]++
	return step{kind: applyStep, err: s.checkColumns(p.topic, head), change: head}
}

// addRecord returns false for a record that the producer has repeated. Its bytes are then the same.
func (p *snapshotProgress) addRecord(digest [2]uint64) bool {
	// Neither a key nor a value of the table can be 0.
	for key, value := digest[0]|1, digest[1]|1; ; key += 2 {
		switch p.takenRecords.Get(key) {
		case value:
			return false
		case 0:
			p.takenRecords.Set(key, value)
			return true
		}
	}
}

// findIncompleteTable returns the index of a table whose records do not match its row count, or -1.
func (p *snapshotProgress) findIncompleteTable() int {
	for index, rowCount := range p.rowCounts {
		if p.takenCounts[index] != rowCount {
			return index
		}
	}
	return -1
}

// releaseSnapshot frees the memory of s.snapshot, if there is one, and clears it.
func (s *transactionSequencer) releaseSnapshot() {
	if s.snapshot != nil {
		s.snapshot.takenRecords.Clear()
		s.snapshot = nil
	}
}

var errNoNotification = errors.New("no notification announces")

// newNotificationError takes a subject that ends in a relative pronoun.
func (s *transactionSequencer) newNotificationError(subject string) error {
	return fmt.Errorf("%s %w, so capture cannot tell whether it has all rows; %s",
		subject, errNoNotification, s.describeNotificationSettings())
}

func (s *transactionSequencer) describeNotificationSettings() string {
	return "give the connector snapshot.mode=initial, notification.enabled.channels=sink and notification.sink.topic.name=" +
		s.log.topic.name + snapshotRemedy
}
