package kafka

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// assembler decides which changes of the open transactions are new, and when it has all of them.
//
// The changes of a transaction that one run of the connector has written are taken by their numbers, which needs no
// memory. Those of an interrupted one can have several numberings. They are taken in any order, and each item keeps
// the change with the highest position in the source's log.
type assembler struct {
	// current is the last of the open transactions, or nil. previous is the last one that was complete, or nil.
	current, previous *openTransaction
	// tableIndex is the table whose changes are being taken for current.
	tableIndex int
	// incomplete has the open transactions that may lack a change that their END counts.
	incomplete []*openTransaction
	// halvesByPosition has the keyUpdateHalf values that were taken at each position, combined.
	halvesByPosition map[uint64]keyUpdateHalf

	// The following fields are nil while the changes are taken by their numbers.
	transactionByID map[string]*openTransaction
	// versions has that of the last applied event of each item, by a hash of its key.
	versions map[[2]uint64]version
}

type openTransaction struct {
	id string
	// index is the position of its commit among those of the open transactions.
	index int32
	// changeCounts is nil if the END was lost.
	changeCounts []int64
	// numberingTime is the connector's time from which changes have the numbers that changeCounts refers to, or 0.
	numberingTime int64
	// isNumberedBySendTime is set if no notification has given numberingTime. It is then that of the repeated BEGIN's record.
	isNumberedBySendTime bool
	// overlapPosition is the previous commit if that lies within the transaction, and the connector has resumed it without
	// another BEGIN. It is 0 otherwise.
	overlapPosition uint64
	// minPreviousCommit is 0, or the position below which a change's previous commit shows a repetition.
	minPreviousCommit uint64
	tables            []tableProgress
	// isInterrupted is set in a complete transaction whose changes may have several numberings.
	isInterrupted bool
}

// tableProgress describes the changes that were taken of one transaction and table.
type tableProgress struct {
	// The numbers up to count, and those in laterNumbers, have been seen.
	count        int64
	laterNumbers map[int64]bool
	maxPosition  uint64
	// lastEarlyNumber is the highest number up to the overlapPosition, and firstLateNumber the lowest after it, or 0.
	lastEarlyNumber, firstLateNumber int64
}

// version orders the changes of an item. A transaction can write a unique value before an earlier one has released it,
// so positions are compared only within a transaction.
type version struct {
	logPosition      uint64
	transactionIndex int32
	half             keyUpdateHalf
}

func (v version) isBefore(other version) bool {
	return cmp.Or(cmp.Compare(v.transactionIndex, other.transactionIndex), cmp.Compare(v.logPosition, other.logPosition),
		cmp.Compare(v.half, other.half)) < 0
}

// ignoreNumberOrder lasts until every open transaction is complete.
func (a *assembler) ignoreNumberOrder() {
	if a.versions == nil {
		a.transactionByID = map[string]*openTransaction{}
		a.versions = map[[2]uint64]version{}
	}
}

// addTransaction takes the transactions in the order of their commits.
func (a *assembler) addTransaction(added *openTransaction, tableCount int) {
	if added.changeCounts == nil && a.transactionByID[added.id] != nil {
		return
	}
	if a.current != nil {
		added.index = a.current.index + 1
	}
	added.tables = make([]tableProgress, tableCount)
	a.current = added
	a.tableIndex = 0
	a.incomplete = append(a.incomplete, added)
	if a.versions != nil {
		a.transactionByID[added.id] = added
	}
}

// findTransaction returns the open transaction with id, or nil.
func (a *assembler) findTransaction(id string) *openTransaction {
	if a.current != nil && a.current.id == id {
		return a.current
	}
	return a.transactionByID[id]
}

// canTake reports whether takeChange accepts a head of the table at tableIndex now.
func (a *assembler) canTake(head *change) bool {
	open := a.findTransaction(head.transactionID)
	if head.kind != transactionKind || open == nil {
		return false
	}
	return a.versions != nil || head.number <= open.tables[a.tableIndex].count+1
}

// takeChange returns false for a repetition. It removes the events of head that a later change has superseded.
func (a *assembler) takeChange(head *change) (isNew bool, err error) {
	open := a.findTransaction(head.transactionID)
	progress := &open.tables[a.tableIndex]
	if a.versions == nil && (head.number <= progress.count || head.number > open.changeCounts[a.tableIndex]) {
		return false, open.checkRepetition(a.tableIndex, head)
	}
	if a.versions == nil && head.logPosition < progress.maxPosition {
		return false, open.newConflictError(a.tableIndex, head)
	}
	if head.readTime >= open.numberingTime || open.isNumberedBySendTime && head.sendTime >= open.numberingTime {
		progress.addNumber(head.number)
	}
	progress.maxPosition = max(progress.maxPosition, head.logPosition)
	if head.logPosition <= open.overlapPosition {
		progress.lastEarlyNumber = max(progress.lastEarlyNumber, head.number)
	} else {
		progress.firstLateNumber = min(cmp.Or(progress.firstLateNumber, head.number), head.number)
	}
	if head.half != 0 {
		a.addHalf(head)
	}
	if a.versions != nil {
		taken := version{logPosition: head.logPosition, transactionIndex: open.index, half: head.half}
		head.events = slices.DeleteFunc(head.events, func(event *genpinv1.Event) bool { return !a.setVersion(event, taken) })
	}
	return true, nil
}

// setVersion returns false if the item of event has a later version than taken.
func (a *assembler) setVersion(event *genpinv1.Event, taken version) bool {
	key := mapping.GetEventKey(event)
	digest := [2]uint64{maphash.Comparable(digestSeeds[0], key), maphash.Comparable(digestSeeds[1], key)}
	if taken.isBefore(a.versions[digest]) {
		return false
	}
	a.versions[digest] = taken
	return true
}

func (a *assembler) addHalf(head *change) {
	if a.halvesByPosition == nil {
		a.halvesByPosition = map[uint64]keyUpdateHalf{}
	}
	a.halvesByPosition[head.logPosition] |= head.half
	if canBeRepeated := a.versions != nil; !canBeRepeated && a.halvesByPosition[head.logPosition] == deleteHalf|createHalf {
		delete(a.halvesByPosition, head.logPosition)
	}
}

func (p *tableProgress) addNumber(number int64) {
	switch {
	case number == p.count+1:
		for p.count++; p.laterNumbers[p.count+1]; p.count++ {
			delete(p.laterNumbers, p.count+1)
		}
	case number <= p.count:
	case p.laterNumbers == nil:
		p.laterNumbers = map[int64]bool{number: true}
	default:
		p.laterNumbers[number] = true
	}
}

// checkRepetition returns an error if head, which is about to be dropped, is a new change of the last complete transaction.
func (a *assembler) checkRepetition(tableIndex int, head *change) error {
	if a.previous == nil || a.previous.id != head.transactionID {
		return nil
	}
	return a.previous.checkRepetition(tableIndex, head)
}

func (t *openTransaction) checkRepetition(tableIndex int, head *change) error {
	progress := &t.tables[tableIndex]
	if head.logPosition <= progress.maxPosition && (t.isInterrupted || head.number <= progress.count) {
		return nil
	}
	return t.newConflictError(tableIndex, head)
}

func (t *openTransaction) newConflictError(tableIndex int, head *change) error {
	return fmt.Errorf("change %d of transaction %s disagrees with the positions of the others or with the END, which counts "+
		"%d; make sure that one connector writes the topics%s", head.number, t.id, t.changeCounts[tableIndex], snapshotRemedy)
}

// hasReadTable reports whether the reading of current continues after t, the table at tableIndex, of which no head can
// be taken. The changes of a renumbered transaction can be behind those of later ones, so they are not awaited here.
func (a *assembler) hasReadTable(t *topic) bool {
	if a.versions != nil && slices.ContainsFunc(t.partitions, (*partition).isHeadUnknown) {
		return false
	}
	return a.current.numberingTime != 0 || a.current.tables[a.tableIndex].count >= a.current.changeCounts[a.tableIndex]
}

// findIncompleteTable returns the index of a table that lacks a counted change, or -1.
func (t *openTransaction) findIncompleteTable() int {
	for index, count := range t.changeCounts {
		if t.tables[index].count < count {
			return index
		}
	}
	return -1
}

// mayLackStart reports whether the connector may have skipped the changes up to t.overlapPosition. The offset of a BEGIN
// has the previous commit's position, and a connector that resumes there takes a change with that position for the last
// one that it has written. It then numbers the following ones from 1.
func (t *openTransaction) mayLackStart() bool {
	hasEarlyChange := false
	for index, progress := range t.tables {
		isRenumbered := progress.firstLateNumber != 0 && progress.firstLateNumber <= progress.lastEarlyNumber
		if progress.lastEarlyNumber > 0 && (isRenumbered || t.changeCounts[index] < progress.lastEarlyNumber) {
			return true
		}
		hasEarlyChange = hasEarlyChange || progress.lastEarlyNumber > 0
	}
	return !hasEarlyChange
}

// finishTransaction follows the reading of each table. It closes the transactions if all are complete.
func (a *assembler) finishTransaction() (isComplete bool, err error) {
	if a.current.overlapPosition != 0 && a.current.mayLackStart() {
		return false, fmt.Errorf("the connector has resumed transaction %s, and may have skipped its changes up to position "+
			"%d of the database; no setting prevents that%s", a.current.id, a.current.overlapPosition, snapshotRemedy)
	}
	a.incomplete = slices.DeleteFunc(a.incomplete, func(t *openTransaction) bool { return t.findIncompleteTable() < 0 })
	if len(a.incomplete) > 0 {
		return false, nil
	}
	for logPosition, halves := range a.halvesByPosition {
		if halves == deleteHalf {
			return false, fmt.Errorf("the connector has written the update of a primary key at position %d of the database "+
				"without its new row, as it does if it stops between the two records; no setting prevents that%s",
				logPosition, snapshotRemedy)
		}
	}
	a.current.isInterrupted = a.versions != nil
	*a = assembler{previous: a.current, incomplete: a.incomplete}
	return true, nil
}

func (a *assembler) describeWait(tables []*topic) string {
	for _, open := range a.incomplete {
		if index := open.findIncompleteTable(); index >= 0 {
			return fmt.Sprintf("waiting for change %d of transaction %s in topic %s, which no transform may filter",
				open.tables[index].count+1, open.id, tables[index].name)
		}
	}
	return ""
}
