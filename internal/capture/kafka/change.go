package kafka

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// changeKind says how a sequencer orders a change.
type changeKind uint8

const (
	// independentKind is applied wherever it is, with its events or without any.
	independentKind changeKind = iota
	// transactionKind is a change of a row within a transaction of Debezium's source.
	transactionKind
	snapshotKind
	// unsupportedKind is a record of Debezium that has no position among the transactions. It has an error.
	unsupportedKind
	beginKind
	endKind
)

// position is where the reading of a partition continues.
type position struct {
	offset int64
	// leaderEpoch is that of the record before offset, or -1. With it, a broker detects that its log has diverged.
	leaderEpoch int32
}

// change is a converted record.
type change struct {
	// next is the position after the record.
	next        position
	recordBytes int
	// isData is false for the marker of a Kafka transaction, and for a gap.
	isData bool
	// followsCompaction is true if compaction has removed the record at the previous offset.
	followsCompaction bool
	kind              changeKind
	events            []*genpinv1.Event
	eventBytes        int
	// err stops capture if the change is applied.
	err error

	transactionID string
	// logPosition is the source's position of a snapshot, of a change, of a transaction's first change in a BEGIN, and
	// of its commit in an END.
	logPosition uint64
	// previousCommit is the position of the commit before the transaction of a change, or 0.
	previousCommit uint64
	// number counts a transaction's changes to one table from 1.
	number int64
	// hasSuccessor is true if a snapshot has another record of the table after this one, and isLast if it has none.
	// Both are false for the first record of a snapshot.
	hasSuccessor, isLast bool
	// changeCounts has, in an END, the number of changes to each table of the mapping.
	changeCounts []int64
	// commitTime is that of an END or a change, by the source's clock.
	commitTime time.Time
	// readTime is when the connector had read the row of a snapshot's record, by its own clock.
	readTime time.Time
}
