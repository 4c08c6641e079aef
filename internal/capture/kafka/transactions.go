package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

// snapshotRemedy ends the messages of the stops that a newer snapshot ends.
const snapshotRemedy = "; then reset the connector's offsets and drop its slot, so that it takes a new snapshot"

// sourcePositions is what a checkpoint has about Debezium's source. A copy shares its slices and maps, so they are
// replaced, never changed.
type sourcePositions struct {
	// Applied is the position of the last applied commit, or Snapshot. AppliedID is the id of its transaction, or empty.
	Applied   uint64 `json:"applied,omitzero"`
	AppliedID string `json:"applied_id,omitzero"`
	// Snapshot is just below the first commit after the last snapshot, whose manifest has the two times.
	Snapshot          uint64 `json:"snapshot,omitzero"`
	SnapshotStartTime int64  `json:"snapshot_start_time,omitzero"`
	SnapshotEndTime   int64  `json:"snapshot_end_time,omitzero"`
	// HasNotifications is set once the connector has announced a snapshot, or a start without one.
	HasNotifications bool `json:"has_notifications,omitzero"`
	// Unended has, in order, the id of each transaction whose BEGIN has been consumed, and not its END.
	Unended []string `json:"unended,omitzero"`
	// ColumnsByTopic has the columns of the last row of each table whose mapping selects all.
	ColumnsByTopic map[string][]string `json:"-"`
	// ColumnDigestByTopic is what a checkpoint has of them.
	ColumnDigestByTopic map[string]uint32 `json:"column_digests,omitzero"`
	Catalog             catalogState      `json:"catalog,omitzero"`
}

// transactionSequencer makes a unit of each transaction of Debezium's source, and of each snapshot with the
// transactions that it overlaps. The package comment explains the protocol.
type transactionSequencer struct {
	tables []*topic
	// log is the partition of the transaction topic.
	log *partition
	// messages is the topic with the heartbeats' catalogs.
	messages  *topic
	positions sourcePositions
	// scan is the latest result of reading ahead in log.
	scan logScan
	// snapshot is set until each row of a snapshot has been applied.
	snapshot *snapshotProgress
	// rowCountByName has each table that the snapshot has read, mapped or not. It is nil if the attempt began after the snapshot.
	rowCountByName map[string]int
	// firstColumnsByTopic has the columns of the attempt's first row of each table whose mapping selects all.
	firstColumnsByTopic map[string][]string
	// consistentTime is set while the current unit has records of a snapshot. It ends at the first commit from then on.
	consistentTime time.Time

	// runStartTime is when the connector last started, by its clock, or 0.
	runStartTime int64
	// isInterrupted is true if the connector has started again within a transaction of positions.Unended.
	isInterrupted bool
	// repeatTimeByID has the sendTime of each BEGIN of positions.Unended that the connector has repeated since it last started.
	repeatTimeByID map[string]int64
	// isResuming is true from the connector's start to its first BEGIN. resumed is that transaction, if it was new.
	isResuming bool
	resumed    resumedTransaction
	// lastBegin is the last BEGIN that was no repetition.
	lastBegin change
	assembler assembler
	// isReading is true while the changes of the transaction whose END is the head of log are read.
	isReading bool

	// lastEnd is that of the last unit that this sequencer has committed, or nil.
	lastEnd *change
	// clockLead is how far the database's clock is ahead of this process's, at least.
	clockLead time.Duration
	// failure is the cause of the stop.
	failure error
	// failureLogEnd is the end of log at the failure. The stop is certain once the scan has found no snapshot up to there.
	failureLogEnd int64
}

// newTransactionSequencer continues after saved, or with the snapshot of newest if log has not passed that. newest may
// be nil. The caller continues the sequencer's scan.
func newTransactionSequencer(
	tables []*topic, log *partition, messages *topic, saved sourcePositions, newest *manifest,
) *transactionSequencer {
	s := &transactionSequencer{tables: tables, log: log, messages: messages, positions: saved}
	s.scan.endOffset = log.consumed.offset
	if newest != nil && (newest.offset >= log.consumed.offset || newest.isUnannounced && saved.Applied <= newest.recordPosition) {
		s.positions = sourcePositions{SnapshotStartTime: newest.startTime, SnapshotEndTime: newest.endTime, HasNotifications: !newest.isUnannounced}
		s.snapshot = &snapshotProgress{manifest: *newest, minPosition: saved.Applied, takenCounts: make([]int, len(tables))}
		s.snapshot.rowCounts, s.snapshot.position = slices.Clone(newest.rowCounts), newest.recordPosition
		s.positions.Catalog.HasEmptySnapshot = !slices.ContainsFunc(newest.rowCounts, func(rowCount int) bool { return rowCount != 0 })
		s.rowCountByName = map[string]int{}
		s.consistentTime = time.UnixMilli(newest.endTime).Add(snapshotMargin)
		s.scan.endOffset = max(s.scan.endOffset, newest.offset+1)
	}
	s.scan.newest.startTime = s.positions.SnapshotStartTime
	s.isInterrupted = len(s.positions.Unended) > 0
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
	if unannounced, isUnannounced := errors.AsType[*unannouncedError](s.failure); isUnannounced {
		s.scan.newest = unannounced.newManifest(len(s.tables))
		return step{kind: restartStep}
	}
	return step{kind: stopStep, err: s.failure}
}

// advance returns a step with an error for a stop.
func (s *transactionSequencer) advance() step {
	if s.isReading {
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
		if s.snapshot == nil {
			err := s.newNotificationError(s.log.describeHead() + " may follow a snapshot that")
			if !s.positions.HasNotifications {
				err = &unannouncedError{error: err}
			}
			return step{kind: stopStep, err: err}
		}
		s.locateSnapshot(end)
	}
	for tableIndex := range s.tables {
		if next := s.cleanHeads(tableIndex, end); next.kind != waitStep {
			return next
		}
	}
	// What the connector wrote before it last started is below a barrier that follows the next END.
	if end == nil || s.log.endOffset < end.next.offset || findUnknownHead(s.tables) != nil {
		return step{kind: waitStep}
	}
	if s.snapshot != nil && s.snapshot.isUnannounced {
		if err := s.checkUnannouncedSnapshot(end); err != nil {
			return step{kind: stopStep, err: err}
		}
	}
	if s.snapshot != nil && s.snapshot.findIncompleteTable() >= 0 {
		return step{kind: waitStep}
	}
	if err := s.consumeCatalogs(); err != nil {
		return step{kind: stopStep, err: err}
	}
	if !s.isVerified(end) {
		return step{kind: waitStep}
	}
	if err := cmp.Or(s.checkEnd(end), s.checkOverlappingEnd(end)); err != nil {
		return step{kind: stopStep, err: err}
	}
	s.releaseSnapshot()
	s.openTransactions(end)
	return s.advanceTransaction()
}

// removeID leaves ids unchanged.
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
		case head.kind == endKind && s.snapshot != nil && head.logPosition <= s.snapshot.recordPosition:
			s.positions.Unended = nil
		case head.kind == endKind && !s.isRepeatedEnd(head):
			return head, step{kind: waitStep}
		case head.kind == endKind:
			s.positions.Unended = removeID(s.positions.Unended, head.transactionID)
		case head.kind == startKind && head.readTime != s.positions.SnapshotStartTime:
			return nil, step{kind: waitStep}
		case head.kind == resumeKind && head.readTime != s.runStartTime:
			s.runStartTime = head.readTime
			s.positions.HasNotifications = true
			s.isInterrupted = len(s.positions.Unended) > 0
			s.repeatTimeByID = nil
			s.isResuming = true
		case head.kind == notificationKind && s.snapshot != nil:
			s.addSnapshotNotification(head)
		case head.kind != beginKind:
		case slices.Contains(s.positions.Unended, head.transactionID):
			s.isResuming = false
			s.isInterrupted = true
			s.repeatTimeByID = cloneWithEntry(s.repeatTimeByID, head.transactionID, head.sendTime)
		default:
			if s.isResuming {
				s.resumed = resumedTransaction{id: head.transactionID, followsLostEnd: len(s.positions.Unended) > 0}
			}
			s.isResuming = false
			s.lastBegin = *head
			s.positions.Unended = append(slices.Clip(s.positions.Unended), head.transactionID)
		}
		s.log.pop()
	}
	return nil, step{kind: waitStep}
}

// isRepeatedEnd also recognizes the END that a restarted connector writes for the last transaction of its offset, with
// the position of the next message outside any transaction.
func (s *transactionSequencer) isRepeatedEnd(end *change) bool {
	applied := &s.positions
	lacksID := applied.AppliedID == "" && applied.Applied != applied.Snapshot
	return end.logPosition <= applied.Applied ||
		(lacksID || end.transactionID == applied.AppliedID) && !slices.Contains(applied.Unended, end.transactionID)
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
		case s.snapshot != nil && s.snapshot.isRestored && head.readTime < s.snapshot.startTime:
		case head.kind == transactionKind:
			isObsolete, err := s.isObsolete(head, end)
			if isObsolete {
				err = s.assembler.checkRepetition(tableIndex, head)
			}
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
	isOwn := end != nil && head.transactionID == end.transactionID
	if isOwn && isFirst && s.positions.Applied != s.positions.Snapshot {
		return false, s.newLostOffsetsError()
	}
	if isOwn {
		return false, nil
	}
	if open := s.assembler.findTransaction(head.transactionID); open != nil {
		return head.previousCommit < open.minPreviousCommit, nil
	}
	switch {
	case end == nil:
		return isRepeated && !isFirst && s.positions.Applied != s.positions.Snapshot, nil
	case head.previousCommit >= end.logPosition:
		return false, nil
	case isFirst && head.commitTime.After(end.commitTime):
		return false, nil
	case isRepeated && s.positions.Applied != s.positions.Snapshot:
		return true, nil
	case slices.Contains(s.positions.Unended, head.transactionID):
		return false, nil
	case isRepeated:
		return true, nil
	}
	return false, fmt.Errorf("topic %s lacks the transaction %s of this record; make sure that it loses no records%s",
		s.log.topic.name, head.transactionID, snapshotRemedy)
}

func (s *transactionSequencer) newLostOffsetsError() error {
	return fmt.Errorf("the connector has started without offsets and without a snapshot that it has announced, so the commits after "+
		"position %d may be lost; %s", s.positions.Applied, s.describeNotificationSettings())
}

// openTransactions gives the assembler the transaction of end, after the earlier ones whose END was lost.
func (s *transactionSequencer) openTransactions(end *change) {
	lostIDs, laterIDs := s.positions.Unended, []string(nil)
	if index := slices.Index(lostIDs, end.transactionID); index >= 0 {
		lostIDs, laterIDs = lostIDs[:index], lostIDs[index+1:]
	}
	if s.isInterrupted || len(lostIDs) > 0 {
		s.assembler.ignoreNumberOrder()
	}
	for _, id := range lostIDs {
		lost := &openTransaction{id: id}
		if s.positions.Applied != s.positions.Snapshot {
			// It may be the repetition of an applied one.
			lost.minPreviousCommit = s.positions.Applied
		}
		s.assembler.addTransaction(lost, len(s.tables))
	}
	ended := &openTransaction{id: end.transactionID, changeCounts: end.changeCounts}
	if repeatTime, isRepeated := s.repeatTimeByID[ended.id]; isRepeated && s.positions.HasNotifications {
		ended.numberingTime = s.runStartTime
	} else if isRepeated {
		ended.numberingTime, ended.isNumberedBySendTime = repeatTime, true
	} else if s.isInterrupted && s.lastBegin.transactionID == ended.id && s.lastBegin.logPosition < s.positions.Applied {
		ended.overlapPosition = s.positions.Applied
	}
	s.assembler.addTransaction(ended, len(s.tables))
	s.positions.Unended = nil
	if s.isInterrupted = len(laterIDs) > 0; s.isInterrupted {
		s.positions.Unended = laterIDs
	} else {
		s.repeatTimeByID = nil
	}
	s.isReading = true
}

func (s *transactionSequencer) advanceTransaction() step {
	end := s.log.getHead()
	for a := &s.assembler; a.tableIndex < len(s.tables); a.tableIndex++ {
		if next := s.takeNextChange(end); next.kind != waitStep || !a.hasReadTable(s.tables[a.tableIndex]) {
			return next
		}
	}
	isComplete, err := s.assembler.finishTransaction()
	if err != nil {
		return step{kind: stopStep, err: err}
	}
	if end.transactionID == s.resumed.id && s.positions.Applied != s.positions.Snapshot {
		if err := s.positions.Catalog.Slot.addRestart(s.resumed, s.positions.Applied, end.logPosition); err != nil {
			return step{kind: stopStep, err: fmt.Errorf("%w%s", err, snapshotRemedy)}
		}
	}
	s.positions.Applied = end.logPosition
	s.positions.AppliedID = end.transactionID
	s.log.pop()
	s.isReading = false
	if !isComplete || end.commitTime.Before(s.consistentTime) {
		return step{kind: applyStep, change: end}
	}
	s.consistentTime = time.Time{}
	s.setLastEnd(end)
	return step{kind: commitStep}
}

// takeNextChange returns the step for a change of the assembler's table, or a waitStep if no head is one.
func (s *transactionSequencer) takeNextChange(end *change) step {
	tableIndex := s.assembler.tableIndex
	for hasDropped := true; hasDropped; {
		if next := s.cleanHeads(tableIndex, end); next.kind != waitStep {
			return next
		}
		hasDropped = false
		for _, p := range s.tables[tableIndex].partitions {
			head := p.getHead()
			if head == nil || !s.assembler.canTake(head) {
				continue
			}
			if head.transactionID == s.resumed.id {
				s.resumed.previousCommit = max(s.resumed.previousCommit, head.previousCommit)
			}
			isNew, err := s.assembler.takeChange(head)
			if isNew && s.assembler.versions == nil {
				err = s.checkColumns(p.topic, head)
			}
			if isNew && err == nil {
				err = s.checkChange(tableIndex, head)
			}
			if err != nil {
				return step{kind: stopStep, err: fmt.Errorf("%s: %w", p.describeHead(), err)}
			}
			if head.needsFullIdentity && s.hasFullIdentity(tableIndex) {
				head.err = nil
			}
			if p.pop(); isNew {
				return step{kind: applyStep, change: head}
			}
			hasDropped = true
		}
	}
	return step{kind: waitStep}
}

// checkColumns returns an error if a row lacks a column that the previous row of t had. No record then gives its value,
// or removes it from the other items.
func (s *transactionSequencer) checkColumns(t *topic, row *change) error {
	previous := s.positions.ColumnsByTopic[t.name]
	if row.columns == nil || slices.Equal(previous, row.columns) {
		return nil
	}
	for _, name := range previous {
		if row.kind != snapshotKind && !slices.Contains(row.columns, name) {
			return fmt.Errorf("the row lacks column %q, which earlier rows had; %s; list the mapping's columns if it is "+
				"generated%s", name, missingColumnCause, snapshotRemedy)
		}
	}
	// A new column is the last one.
	digests := hashPrefixes(row.columns)
	saved, isSaved := s.positions.ColumnDigestByTopic[t.name]
	if isSaved && previous == nil && row.kind != snapshotKind && !slices.Contains(digests, saved) {
		return fmt.Errorf("the row lacks a column that earlier rows had, or has another one before it; %s; list the mapping's "+
			"columns if it is generated%s", missingColumnCause, snapshotRemedy)
	}
	if previous == nil {
		s.firstColumnsByTopic = cloneWithEntry(s.firstColumnsByTopic, t.name, row.columns)
	}
	s.positions.ColumnsByTopic = cloneWithEntry(s.positions.ColumnsByTopic, t.name, row.columns)
	s.positions.ColumnDigestByTopic = cloneWithEntry(s.positions.ColumnDigestByTopic, t.name, digests[len(row.columns)])
	return nil
}

// hashPrefixes returns the digest of each prefix of names, by its length.
func hashPrefixes(names []string) []uint32 {
	digests := make([]uint32, len(names)+1)
	for index, name := range names {
		digests[index+1] = crc32.Update(digests[index], crc32.IEEETable, []byte(name+"\x00"))
	}
	return digests
}

func cloneWithEntry[V any](original map[string]V, key string, value V) map[string]V {
	cloned := make(map[string]V, len(original)+1)
	maps.Copy(cloned, original)
	cloned[key] = value
	return cloned
}

// maxClockLead is how far the database's clock may be ahead of this process's. Only the part of a lead that exceeds the
// connector's delay shows in the records.
const maxClockLead = time.Second

func (s *transactionSequencer) setLastEnd(end *change) {
	if isSetBack := s.lastEnd != nil && s.lastEnd.commitTime.Sub(end.commitTime) > maxClockLead; isSetBack {
		s.clockLead = 0
	}
	s.clockLead = max(s.clockLead, end.clockLead)
	s.lastEnd = end
}

func (s *transactionSequencer) isProven(b *barrier) bool {
	if s.lastEnd == nil || s.clockLead > maxClockLead {
		return false
	}
	logEnd := b.topics[len(s.tables)].endOffsets[0]
	return s.lastEnd.next.offset > logEnd && s.lastEnd.commitTime.Add(-s.clockLead).After(b.time)
}

func (s *transactionSequencer) describeWait() string {
	end := s.log.getHead()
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
	case s.snapshot != nil && s.snapshot.isUnannounced && s.snapshot.findIncompleteTable() >= 0:
		return s.describeUnannouncedWait(s.tables[s.snapshot.findIncompleteTable()])
	case s.snapshot != nil && s.snapshot.findIncompleteTable() >= 0:
		index := s.snapshot.findIncompleteTable()
		return fmt.Sprintf("waiting for the connector's snapshot, of which topic %s has %d of %d rows; if compaction or "+
			"a transform has removed the others, take a new snapshot", s.tables[index].name, s.snapshot.takenCounts[index],
			s.snapshot.rowCounts[index])
	case unknown != nil:
		return describeBacklog(unknown)
	case len(s.assembler.incomplete) > 0:
		return s.assembler.describeWait(s.tables)
	case s.clockLead > maxClockLead:
		return fmt.Sprintf("the database's clock is at least %v ahead of capture's, so the lag is unknown; synchronize the "+
			"clocks, and restart capture", s.clockLead.Round(time.Millisecond))
	case end != nil && len(end.unmappedTables) > 0 && s.positions.Catalog.Position == 0:
		return fmt.Sprintf("transaction %s has changed table %s, which may be a partition or a replacement of a mapped "+
			"table; %s", end.transactionID, end.unmappedTables[0], s.describeHeartbeatSetting())
	}
	return fmt.Sprintf("waiting for a current transaction in topic %s; the connector must run, and the database's clock "+
		"must not be behind; %s", s.log.topic.name, s.describeHeartbeatSetting())
}
