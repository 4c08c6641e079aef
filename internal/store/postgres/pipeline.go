package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

const (
	// A statement takes no further row at maxStatementBytes. PostgreSQL refuses a message or an array of 1 GiB, and the
	// erasure of an entity can write more.
	maxStatementBytes = 16 << 20
	// rowOverheadBytes is about the size of a row's integers and lengths.
	rowOverheadBytes = 64
)

// pipeline sends the statements of a transaction in one round trip, unless they are large.
type pipeline struct {
	tx    pgx.Tx
	batch pgx.Batch
	// err is the first error. Nothing is sent after it.
	err error
}

// queueRanges divides the rows of columns, which have equal lengths, into ranges of about maxStatementBytes. It calls
// queueStatement for each, and sends all but the last.
func (p *pipeline) queueRanges(ctx context.Context, queueStatement func(start, end int), columns ...[][]byte) {
	start, byteCount := 0, 0
	for index := range columns[0] {
		if byteCount >= maxStatementBytes {
			queueStatement(start, index)
			_ = p.sendStatements(ctx) // The last call returns the error too.
			start, byteCount = index, 0
		}
		byteCount += rowOverheadBytes
		for _, column := range columns {
			byteCount += len(column[index])
		}
	}
	queueStatement(start, len(columns[0]))
}

// sendStatements runs the queued statements, and returns the pipeline's first error.
func (p *pipeline) sendStatements(ctx context.Context) error {
	if p.err == nil {
		p.err = p.tx.SendBatch(ctx, &p.batch).Close()
	}
	p.batch = pgx.Batch{}
	return p.err
}
