package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"

	"github.com/bilmora/genpin/internal/capture"
)

const (
	// batchBytes ends a batch while the connection has more to read.
	batchBytes = 256 << 10
	// rowHeaderBytes is the size of the type and the relation's OID in a row message.
	rowHeaderBytes = 5
)

// batch is a run of the slot's messages. The receiver fills it, a worker converts it, and the publisher saves it.
type batch struct {
	data       []byte
	rows       []rowMessage
	boundaries []boundary
	// err follows the batch's content, and ends the stream.
	err error

	// converted is closed once events is complete. eventCounts has the length of events before each row, and after the
	// last.
	converted   chan struct{}
	events      []*genpinv1.Event
	eventCounts []int
}

type rowMessage struct {
	relation *relation
	// end is the offset in batch.data after the message, which follows the previous one.
	end          int
	isBeforePlan bool
	// origin is set in the first row after a Relation message.
	origin *rowOrigin
	// digestChange is set by the conversion.
	digestChange mapping.KeyDigest
}

// rowOrigin is what a Relation message says of the next row. The receiver reads ahead of the probes, so it leaves its
// check to the writer, whose plan may be a later one.
type rowOrigin struct {
	leafOID     uint32
	columnNames []string
	// begin is that of the message's transaction.
	begin *pglogrepl.BeginMessage
}

// boundary is a point between transactions. Exactly the commits before position precede it.
type boundary struct {
	rowCount int
	position pglogrepl.LSN
	// begunID is not 0 if the transaction with this id, which commits at position, follows.
	begunID uint32
	// committed is set if a commit ends here.
	committed historyPoint
}

// convert drops the content from the first row that it cannot convert.
func (b *batch) convert(converter *rowConverter) {
	defer close(b.converted)
	b.eventCounts = make([]int, 1, len(b.rows)+1)
	start := 0
	for index, row := range b.rows {
		events, digestChange, err := converter.appendEvents(b.events, row.relation, b.data[start:row.end], row.isBeforePlan)
		if err != nil {
			b.err = &copyNeededError{table: row.relation.table.sourceTable, cause: err}
			b.boundaries = slices.DeleteFunc(b.boundaries, func(later boundary) bool { return later.rowCount > index })
			return
		}
		b.events = events
		b.rows[index].digestChange = digestChange
		b.eventCounts = append(b.eventCounts, len(events))
		start = row.end
	}
}

// receiver divides the messages of a replication connection into batches.
type receiver struct {
	connection *pgconn.PgConn
	reader     *bufio.Reader
	plan       *plan
	// awaitedCommit is the last saved commit, if the slot must first send it again.
	awaitedCommit *historyPoint

	// relations holds the tables that the server has described, and whose changes are taken from the slot.
	relations map[uint32]*relation
	// nextOrigin is set from a Relation message until the row that follows it.
	nextOrigin *rowOrigin
	// describedRoot is the last message if it describes a partitioned table. The next describes the partition that
	// supplies its rows. A partition is described before its first row, and again after each change of its catalog
	// rows.
	describedRoot *pglogrepl.RelationMessage
	// leafIdentities has the columns of the replica identity of each described leaf of a table, by its OID.
	leafIdentities map[*tablePlan]map[uint32][]string
	// begin is nil between transactions.
	begin *pglogrepl.BeginMessage
}

// receiveBatch returns when the batch is full or nothing more has arrived.
func (r *receiver) receiveBatch() *batch {
	received := &batch{converted: make(chan struct{})}
	received.err = r.connection.Conn().SetReadDeadline(time.Now().Add(receiveTimeout))
	frontend := r.connection.Frontend()
	for messageBytes := 0; received.err == nil && messageBytes < batchBytes; {
		message, err := frontend.Receive()
		switch message := message.(type) {
		case *pgproto3.CopyData:
			messageBytes += len(message.Data)
			err = r.handleCopyData(received, message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
			if hasCodePrefix(err, undecodableLogCodes) {
				err = &copyNeededError{cause: fmt.Errorf("the source cannot decode its WAL: %w", err)}
			}
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = fmt.Errorf("%w: the source is shutting down", capture.ErrTransient)
		}
		received.err = err
		if frontend.ReadBufferLen()+r.reader.Buffered() == 0 {
			break
		}
	}
	return received
}

func (r *receiver) handleCopyData(received *batch, data []byte) error {
	switch data[0] {
	case pglogrepl.XLogDataByteID:
		record, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		return r.handleMessage(received, record.WALData)
	case pglogrepl.PrimaryKeepaliveMessageByteID:
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if err != nil || r.begin != nil {
			return err
		}
		return r.addBoundary(received, boundary{position: keepalive.ServerWALEnd})
	}
	return nil
}

func (r *receiver) handleMessage(received *batch, data []byte) error {
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		return r.addRow(received, data)
	}
	message, err := pglogrepl.Parse(data)
	if err != nil {
		return fmt.Errorf("parse pgoutput message %q: %w", data[0], err)
	}
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		r.begin = message
		return r.addBoundary(received, boundary{position: message.FinalLSN, begunID: message.Xid})
	case *pglogrepl.CommitMessage:
		r.begin = nil
		committed := historyPoint{message.CommitLSN, message.TransactionEndLSN, message.CommitTime.UnixMicro()}
		return r.addBoundary(received, boundary{position: committed.EndPosition, committed: committed})
	case *pglogrepl.RelationMessage:
		r.handleRelation(message)
	case *pglogrepl.TruncateMessage:
		r.describedRoot = nil
		for _, oid := range message.RelationIDs {
			if tableIndex := r.findFollowedTable(oid); tableIndex >= 0 && r.awaitedCommit == nil {
				truncated := r.plan.tables[tableIndex].sourceTable
				return &copyNeededError{table: truncated, cause: errors.New("the table was truncated")}
			}
		}
	}
	return nil
}

func (r *receiver) addBoundary(received *batch, added boundary) error {
	awaited := r.awaitedCommit
	switch {
	case awaited == nil:
		added.rowCount = len(received.rows)
		received.boundaries = append(received.boundaries, added)
	case added.committed == *awaited:
		r.awaitedCommit = nil
	case added.position > awaited.CommitPosition:
		return &copyNeededError{cause: fmt.Errorf("the source does not have the saved commit at %s, so it was restored or has failed over", awaited.CommitPosition)}
	}
	return nil
}

func (r *receiver) handleRelation(message *pglogrepl.RelationMessage) {
	if r.describedRoot != nil {
		r.setRelation(r.describedRoot, message)
		r.describedRoot = nil
	}
	switch tableIndex := r.findFollowedTable(message.RelationID); {
	case tableIndex < 0:
	case r.plan.tables[tableIndex].root.kind == partitionedKind:
		r.describedRoot = message
	default:
		r.setRelation(message, message)
	}
}

// findFollowedTable returns the index of the table with rootOID if its changes are taken from the slot, or else -1.
func (r *receiver) findFollowedTable(rootOID uint32) int {
	return slices.IndexFunc(r.plan.tables, func(table *tablePlan) bool {
		return table.root.oid == rootOID && (table.copyCause == "" || r.plan.isResumed)
	})
}

// setRelation describes the next rows of the table root, of which the first comes from leaf. The later ones do not name
// their leaf, so only the columns that are in the replica identities of all described leaves count as reported.
func (r *receiver) setRelation(root, leaf *pglogrepl.RelationMessage) {
	tableIndex := r.findFollowedTable(root.RelationID)
	table := r.plan.tables[tableIndex]
	if r.leafIdentities[table] == nil {
		r.leafIdentities[table] = map[uint32][]string{}
	}
	identityColumns := listIdentityColumns(leaf)
	r.leafIdentities[table][leaf.RelationID] = slices.Clone(identityColumns)
	for _, other := range r.leafIdentities[table] {
		isMissing := func(name string) bool { return !slices.Contains(other, name) }
		identityColumns = slices.DeleteFunc(identityColumns, isMissing)
	}
	r.relations[root.RelationID] = newRelation(table, tableIndex, root, identityColumns)
	r.nextOrigin = &rowOrigin{leafOID: leaf.RelationID, begin: r.begin}
	for _, column := range root.Columns {
		r.nextOrigin.columnNames = append(r.nextOrigin.columnNames, column.Name)
	}
}

func (r *receiver) addRow(received *batch, message []byte) error {
	if len(message) < rowHeaderBytes {
		return errMalformedRow
	}
	changed := r.relations[binary.BigEndian.Uint32(message[1:])]
	origin := r.nextOrigin
	r.nextOrigin = nil
	if changed == nil || r.awaitedCommit != nil {
		return nil
	}
	if changed.mismatch != nil {
		return &copyNeededError{table: changed.table.sourceTable, cause: changed.mismatch}
	}
	received.data = append(received.data, message...)
	received.rows = append(received.rows, rowMessage{
		relation: changed, end: len(received.data), isBeforePlan: r.plan.isLaterThan(r.begin), origin: origin,
	})
	return nil
}

// run sends each batch to both channels, until one has an error or ctx ends.
func (r *receiver) run(ctx context.Context, unconverted, ordered chan<- *batch) {
	defer close(unconverted)
	for {
		received := r.receiveBatch()
		isLast := received.err != nil
		select {
		case ordered <- received:
		case <-ctx.Done():
			return
		}
		unconverted <- received
		if isLast {
			return
		}
	}
}
