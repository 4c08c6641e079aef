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
	// startKind is the notification that a snapshot has started, resumeKind that the connector has started without one,
	// and notificationKind any other about a snapshot.
	startKind
	resumeKind
	notificationKind
	// heartbeatKind is a logical message of the connector's heartbeat.action.query.
	heartbeatKind
)

// keyUpdateHalf is set in the two records, with one position, that Debezium writes for an update of a primary key.
type keyUpdateHalf uint8

const (
	deleteHalf keyUpdateHalf = 1 << iota
	createHalf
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
	kind        changeKind
	half        keyUpdateHalf
	// needsFullIdentity says that err does not apply if the table has REPLICA IDENTITY FULL.
	needsFullIdentity bool
	// isKeyOnly is set in a delete that is right only if the table has the REPLICA IDENTITY FULL that its mapping declares.
	isKeyOnly bool
	isInsert  bool
	// isLastRow is set in the record that a snapshot marks as the last of its table.
	isLastRow bool
	// hasMessages is set in an END that counts logical messages.
	hasMessages bool
	// isLooseMessage is set in a logical message outside any transaction.
	isLooseMessage bool
	events         []*genpinv1.Event
	eventBytes     int
	// writeKeys has a nonzero hash for each event of an independent record, or is nil. Two events whose order matters
	// have the same.
	writeKeys []uint64
	// err stops capture if the change is applied.
	err error

	transactionID string
	// xid is the id of the transaction of a snapshot's record or of a logical message, or 0.
	xid uint32
	// logPosition is the source's position of a snapshot, of a change, of a transaction's first change in a BEGIN, and
	// of its commit in an END.
	logPosition uint64
	// previousCommit is the position of the commit before the transaction of a change, or 0.
	previousCommit uint64
	// number counts a transaction's changes to one table from 1.
	number int64
	// valueDigest identifies the bytes of a snapshot's record.
	valueDigest [2]uint64
	// changeCounts has, in an END, the number of changes to each table of the mapping.
	changeCounts []int64
	// unmappedTables has, in an END, the changed tables that the mapping lacks.
	unmappedTables []string
	// scan is that of a notification about a table that the snapshot has read, or nil.
	scan *notification
	// columns has those of the new row if the table's mapping selects all, and is nil otherwise.
	columns []string
	// newRow is the JSON object of the row after a change of a transaction, or nil.
	newRow []byte
	// catalog is that of a heartbeat, or nil.
	catalog *sourceCatalog
	// commitTime is that of an END or a change, or the start of a snapshot's transaction, by the source's clock.
	commitTime time.Time
	// clockLead is how far the commitTime of an END was in the future when it arrived.
	clockLead time.Duration
	// readTime is when the connector made the record, in Unix milliseconds of its own clock.
	readTime int64
	// sendTime is the record's timestamp in Kafka, in Unix milliseconds. By default it is from the same clock.
	sendTime int64
}
