package kafka

import (
	"fmt"
	"slices"
	"time"
)

// A connector without notifications gives no manifest. Its snapshot is identified by the position of its records, and is
// whole if each table's only partition has lost no record and has shown the one that Debezium marks as the table's last, or
// a later change. Nothing shows that a table was empty, and the only row of the first table is marked as the first.

// unannouncedError asks for an attempt that reads the snapshot at position, or the first one if position is 0.
type unannouncedError struct {
	error
	position uint64
}

func (e *unannouncedError) newManifest(tableCount int) manifest {
	return manifest{
		offset: -1, rowCounts: slices.Repeat([]int{unknownRowCount}, tableCount), isUnannounced: true, recordPosition: e.position,
	}
}

// readInterval describes the records that were taken of an unannounced snapshot.
type readInterval struct {
	// firstTime and lastTime are by the connector's clock, in Unix milliseconds.
	firstTime, lastTime int64
	// firstStart and lastStart are those of the transactions that read the records, by the database's clock.
	firstStart, lastStart time.Time
}

func (r *readInterval) addRecord(read *change) {
	if r.lastTime == 0 || read.commitTime.Before(r.firstStart) {
		r.firstStart = read.commitTime
	}
	if read.commitTime.After(r.lastStart) {
		r.lastStart = read.commitTime
	}
	if r.lastTime == 0 || read.readTime < r.firstTime {
		r.firstTime = read.readTime
	}
	r.lastTime = max(r.lastTime, read.readTime)
}

// takeUnannouncedRecord is takeSnapshotRecord for an unannounced snapshot.
func (s *transactionSequencer) takeUnannouncedRecord(tableIndex int, p *partition) (_ step, isObsolete bool) {
	head, progress := p.getHead(), s.snapshot
	if progress.position == 0 && head.logPosition <= s.positions.Snapshot {
		progress.position = head.logPosition
	}
	switch {
	case head.logPosition < progress.position && progress.takenCounts[tableIndex] == 0:
		return step{}, true
	case head.logPosition != progress.position:
		return s.stopAtUnannouncedRecord(p, progress.position), false
	case !progress.addRecord(head.valueDigest):
		return step{}, true
	}
	progress.reads.addRecord(head)
	if head.isLastRow {
		progress.rowCounts[tableIndex] = progress.takenCounts[tableIndex] + 1
	}
	return s.applySnapshotRecord(tableIndex, p), false
}

// stopAtUnannouncedRecord handles a head of another snapshot. One that is not above minPosition has another history.
func (s *transactionSequencer) stopAtUnannouncedRecord(p *partition, minPosition uint64) step {
	err := s.newNotificationError(p.describeHead() + " belongs to a snapshot that")
	if position := p.getHead().logPosition; position > minPosition {
		err = &unannouncedError{error: err, position: position}
	}
	return step{kind: stopStep, err: err}
}

// checkUnannouncedSnapshot fails if the records can no longer prove that the snapshot is whole, and that end is the first
// commit after it. Each head must be clean.
func (s *transactionSequencer) checkUnannouncedSnapshot(end *change) error {
	progress := s.snapshot
	for index, t := range s.tables {
		if len(t.partitions) == 0 {
			continue
		}
		p, takenCount := t.partitions[0], progress.takenCounts[index]
		hasChange := p.getHead() != nil
		if len(t.partitions) > 1 || p.hasLostRecords || hasChange && takenCount == 0 {
			return s.newNotificationError("topic " + t.name + " has several partitions, or may lack records of a snapshot that")
		}
		if hasChange {
			progress.rowCounts[index] = takenCount
		}
	}
	if progress.findIncompleteTable() >= 0 {
		return nil
	}
	// A connector that fails before it has saved an offset takes another snapshot, whose records may be delayed, and sends only
	// the commits after that. Such a snapshot would have begun after these reads, and its transaction would have got an id.
	reads := &progress.reads
	duration := time.Duration(reads.lastTime-reads.firstTime) * time.Millisecond
	isDuringReads := end.commitTime.Before(reads.firstStart.Add(duration))
	isHeartbeat := end.hasMessages && len(end.unmappedTables) == 0 && slices.Max(end.changeCounts) == 0
	hasNextID := uint32(parseCount([]byte(end.transactionID))) == s.positions.Catalog.Snapshot.XID+1
	if !isDuringReads && (!isHeartbeat || !hasNextID) {
		return s.newNotificationError(s.log.describeHead() + " may follow a later snapshot that")
	}
	s.positions.SnapshotStartTime, s.positions.SnapshotEndTime = reads.firstTime, reads.lastTime
	s.consistentTime = reads.lastStart.Add(duration + snapshotMargin)
	return nil
}

func (s *transactionSequencer) describeUnannouncedWait(t *topic) string {
	return fmt.Sprintf("waiting for the last row of the connector's snapshot in topic %s; if the table had under two rows, %s",
		t.name, s.describeNotificationSettings())
}
