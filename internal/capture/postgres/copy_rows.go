package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"

	"github.com/bilmora/genpin/internal/capture"
)

const (
	// chunkBlockCount is the number of a leaf's blocks that one query reads, 16 MiB at the default block size.
	chunkBlockCount     = 2048
	progressLogInterval = 10 * time.Second
)

// chunk is a range of blocks of one leaf.
type chunk struct {
	tableIndex int
	leaf       *member
	start      copyCursor
	// isWholeLeaf is true if the leaf is read with COPY, and so is not divided.
	isWholeLeaf bool
}

func (c chunk) getEnd() copyCursor {
	if c.isWholeLeaf {
		return copyCursor{c.start.LeafIndex + 1, 0}
	}
	return copyCursor{c.start.LeafIndex, c.start.Block + chunkBlockCount}
}

// lockLeaves keeps the definitions of the copied leaves from changing, and divides them into chunks. It needs the
// transaction of the snapshot that p describes.
func (a *attempt) lockLeaves(ctx context.Context, p *plan) ([]chunk, error) {
	s := a.source
	if err := s.checkLockCapacity(len(p.listCopiedLeaves())); err != nil {
		return nil, err
	}
	var chunks []chunk
	leafIndex := 0
	for tableIndex, table := range p.tables {
		for _, leaf := range table.copiedLeaves {
			if err := s.lockLeaf(ctx, leaf); err != nil {
				return nil, table.Errorf("%w", classifyCopyError(err))
			}
			var fileNode uint32
			var oid uint32
			var blockCount int64
			err := s.connection.QueryRow(ctx, `SELECT oid, pg_relation_filenode(oid), pg_relation_size(oid) / current_setting('block_size')::int
				FROM CAST($1::text::regclass AS oid) oid`, leaf.quotedName).Scan(&oid, &fileNode, &blockCount)
			if err != nil {
				return nil, table.Errorf("%w", classifyCopyError(err))
			}
			// A table that was rewritten after the snapshot would look empty.
			if oid != leaf.oid || fileNode != leaf.fileNode {
				a.hasContendedLeaves = true
				return nil, table.Errorf("%w: %s was rewritten while the snapshot was taken", capture.ErrTransient, leaf.quotedName)
			}
			// COPY locks no index, which a job that waits for the copy's locks may hold. It costs a leaf of one chunk
			// nothing, so that needs no deadlock first.
			avoidsIndexes := a.hasContendedIndexes || a.hasContendedLeaves && blockCount <= chunkBlockCount
			cause := "the copy is contended"
			if !avoidsIndexes || table.hasUsedGeneratedColumn(leaf) {
				cause, err = s.findCopyStatementCause(ctx, table.sourceTable, leaf, a.Mapping.TrustedOwners)
				if err != nil {
					return nil, err
				}
			}
			isWholeLeaf := cause != ""
			if isWholeLeaf && blockCount > chunkBlockCount {
				a.Logger.Warn("reading a large table on one connection, and from its start after an interruption", "cause", cause)
				blockCount = chunkBlockCount
			}
			for firstBlock := int64(0); firstBlock < blockCount; firstBlock += chunkBlockCount {
				chunks = append(chunks, chunk{tableIndex, leaf, copyCursor{leafIndex, firstBlock}, isWholeLeaf})
			}
			leafIndex++
		}
	}
	return chunks, nil
}

// checkLockCapacity refuses a copy of leafCount leaves whose locks would make the statements of other sessions fail.
func (s *source) checkLockCapacity(leafCount int) error {
	if leafCount > s.lockCapacity {
		return fmt.Errorf("a copy must lock %d tables and partitions, but the source has room for %d locks; raise its max_locks_per_transaction", leafCount, s.lockCapacity)
	}
	return nil
}

// joinCopy opens another connection with the snapshot and the locks of a copy. Waiting for a lock would deadlock with
// a statement that waits for the first connection.
func (a *attempt) joinCopy(ctx context.Context, p *plan, taken snapshot) (*source, error) {
	joined, err := connectSource(ctx, a.source.getUncheckedConfig())
	if err != nil {
		return nil, err
	}
	var names []string
	for _, leaf := range p.listCopiedLeaves() {
		names = append(names, "ONLY "+leaf.quotedName)
	}
	if err = joined.importSnapshot(ctx, taken); err == nil {
		_, err = joined.connection.Exec(ctx, "LOCK TABLE "+strings.Join(names, ", ")+" IN ACCESS SHARE MODE NOWAIT")
	}
	if err != nil {
		joined.connection.Close(ctx)
		return nil, err
	}
	return joined, nil
}

// copiedRows is the conversion of some rows of one chunk.
type copiedRows struct {
	chunkIndex int
	// isLast is true for the chunk's last rows.
	isLast bool
	// isUnidentified is true in the last rows of a chunk that may have come from another table of its leaf's name.
	isUnidentified bool
	rowCount       int
	// Rows have stagedKeys instead of puts if an earlier attempt has staged them.
	puts       []*genpinv1.Event
	stagedKeys []mapping.Key
	digest     mapping.KeyDigest
}

func (r *copiedRows) addRow(binding *mapping.Binding, row []mapping.Value, isStaged bool) (err error) {
	r.rowCount++
	if !isStaged {
		var digestChange mapping.KeyDigest
		r.puts, digestChange, err = binding.AppendEvents(r.puts, nil, row)
		r.digest += digestChange
		return err
	}
	keyCount := len(r.stagedKeys)
	if r.stagedKeys, err = binding.AppendKeys(r.stagedKeys, row); err != nil {
		return err
	}
	for _, key := range r.stagedKeys[keyCount:] {
		r.digest += key.GetDigest()
	}
	return nil
}

// removeUnchangedPuts records the items of r in leftovers, and removes the puts that would change nothing.
func (r *copiedRows) removeUnchangedPuts(leftovers *capture.Sweeper, binding *mapping.Binding) {
	leftovers.KeepKeys(r.stagedKeys)
	r.puts = leftovers.KeepPuts(r.puts, binding)
}

// rowCopier shares the chunks of a copy between connections.
type rowCopier struct {
	*attempt
	plan      *plan
	snapshot  snapshot
	chunks    []chunk
	leftovers *capture.Sweeper
	monitor   *lockMonitor
	converted chan copiedRows

	startedCount atomic.Int64
}

// copyChunks adds the items of the chunks' rows, in no particular order.
func (a *attempt) copyChunks(ctx context.Context, copier *rowCopier) error {
	copier.converted = make(chan copiedRows, maxQueuedBatches)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readErr error
	go func() {
		readErr = copier.runReaders(ctx)
		close(copier.converted)
	}()
	writeErr := copier.stageRows(ctx)
	cancel()
	for range copier.converted {
		continue // The readers may be waiting to send.
	}
	return cmp.Or(writeErr, readErr)
}

// runReaders reads all chunks. A query also locks the indexes of its leaf, and so can wait for a REINDEX.
func (c *rowCopier) runReaders(ctx context.Context) error {
	readers, readContext := errgroup.WithContext(ctx)
	readers.Go(func() error { return c.readChunks(readContext, c.source) })
	// Every connection locks every leaf. The source has room for two holders of each lock, so this takes half of it at
	// most.
	maxConnectionCount := c.source.lockCapacity / max(len(c.plan.listCopiedLeaves()), 1)
	for range min(getWorkerCount(), len(c.chunks), maxConnectionCount) - 1 {
		readers.Go(func() error {
			joined, err := c.joinCopy(readContext, c.plan, c.snapshot)
			if err != nil {
				c.Logger.Warn("copying with one connection less", "error", err)
				return nil
			}
			defer joined.connection.Close(readContext)
			c.monitor.addConnection(joined)
			return c.readChunks(readContext, joined)
		})
	}
	return readers.Wait()
}

// stageRows stages the converted rows, with a resume position whenever all chunks before a later one are complete.
func (c *rowCopier) stageRows(ctx context.Context) error {
	progress := newCopyProgress(c.plan, c.writer.checkpoint)
	isComplete := make([]bool, len(c.chunks))
	var completeCount, rowCount, resumedRowCount, putCount int
	logTime := time.Now()
	for rows := range c.converted {
		current := c.chunks[rows.chunkIndex]
		c.writer.checkpoint.keyDigests[c.plan.tables[current.tableIndex].root.quotedName] += rows.digest
		err := c.monitor.clusterWait.measureCall(func() error { return c.writer.AddEvents(ctx, rows.puts...) })
		if err != nil {
			return err
		}
		if rows.isUnidentified {
			c.plan.tables[current.tableIndex].hasUnidentifiedRows = true
		}
		rowCount += rows.rowCount
		putCount += len(rows.puts)
		if c.isStaged(current) {
			resumedRowCount += rows.rowCount
		}
		isComplete[rows.chunkIndex] = rows.isLast
		previousCursor := progress.Cursor
		for ; completeCount < len(c.chunks) && isComplete[completeCount]; completeCount++ {
			if complete := c.chunks[completeCount]; !c.isStaged(complete) {
				progress.Cursor = complete.getEnd()
			}
		}
		// A small copy is repeated faster than it is resumed.
		if progress.Cursor != previousCursor && (c.writer.IsStaging() || rowCount >= capture.PartEventCount) {
			stageProgress := func() error { return c.writer.StageWithPosition(ctx, progress.encode()) }
			if err := c.monitor.clusterWait.measureCall(stageProgress); err != nil {
				return err
			}
		}
		percentage := 100 * completeCount / len(c.chunks)
		c.SetStatus(fmt.Sprintf("copying: %d%%, %d rows", percentage, rowCount))
		if time.Since(logTime) >= progressLogInterval {
			logTime = time.Now()
			c.Logger.Info("copying", "percentage", percentage, "row_count", rowCount)
		}
	}
	if completeCount == len(c.chunks) {
		c.Logger.Info("read the rows of the copy", "row_count", rowCount, "resumed_row_count", resumedRowCount, "changed_item_count", putCount)
	}
	return nil
}

// isStaged reports whether the staged parts have the rows of current. The sweeper and the digest still need their keys.
func (c *rowCopier) isStaged(current chunk) bool {
	return !c.plan.stagedCursor.isBefore(current.getEnd())
}

func (c *rowCopier) readChunks(ctx context.Context, reader *source) error {
	bindings, err := c.BindTables(c.plan.listColumns())
	if err != nil {
		return err
	}
	// A sequential scan would read the whole leaf for each chunk.
	settings := "SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0"
	if c.hasInterruptedRead {
		settings += "; " + disableUserTimeoutStatement
	}
	if _, err := reader.connection.Exec(ctx, settings+"; SAVEPOINT reading"); err != nil {
		return err
	}
	for {
		index := int(c.startedCount.Add(1)) - 1
		if index >= len(c.chunks) {
			return nil
		}
		if err := c.readChunk(ctx, reader, index, bindings[c.chunks[index].tableIndex]); err != nil {
			return err
		}
		// This releases the planner's locks on the leaf's indexes. Another connection could otherwise queue behind a
		// REINDEX that waits for this one.
		if _, err := reader.connection.Exec(ctx, "ROLLBACK TO reading"); err != nil {
			return err
		}
	}
}

// selectList is what a query reads of a table. The slices have an element for each column of the result.
type selectList struct {
	expressions   []string
	columnIndexes []int
	formats       []int16
}

// newSelectList lists only column names, in text format, if isForCopyStatement is true.
func newSelectList(table *tablePlan, binding *mapping.Binding, needsOnlyKeys, isForCopyStatement bool) selectList {
	var list selectList
	for index, attribute := range table.attributes {
		use := mapping.ValueUse
		if needsOnlyKeys {
			use = binding.GetKeyUse(index)
		}
		if !attribute.isUsed || use == mapping.NoUse {
			continue
		}
		expression := quoteIdentifier(attribute.name)
		if use == mapping.NullnessUse && !isForCopyStatement {
			expression = "CASE WHEN " + expression + " IS NOT NULL THEN 1 END"
		}
		format := int16(pgx.TextFormatCode)
		if binding.AcceptsBinaryFloat(index) && !isForCopyStatement {
			format = pgx.BinaryFormatCode
		}
		list.expressions = append(list.expressions, expression)
		list.columnIndexes = append(list.columnIndexes, index)
		list.formats = append(list.formats, format)
	}
	return list
}

// decodeRow sets the selected columns of row, and returns their size.
func (l selectList) decodeRow(row []mapping.Value, texts [][]byte) (byteCount int) {
	for position, text := range texts {
		value := &row[l.columnIndexes[position]]
		value.Text = text
		switch {
		case text == nil:
			value.State = mapping.Null
		case l.formats[position] == pgx.BinaryFormatCode:
			value.State = mapping.BinaryFloat
		default:
			value.State = mapping.Present
		}
		byteCount += 4 + len(text)
	}
	return byteCount
}

// readChunk leaves the connection inside a result if it fails.
func (c *rowCopier) readChunk(ctx context.Context, reader *source, chunkIndex int, binding *mapping.Binding) error {
	current := c.chunks[chunkIndex]
	table := c.plan.tables[current.tableIndex]
	isStaged := c.isStaged(current)
	list := newSelectList(table, binding, isStaged, current.isWholeLeaf)
	row := make([]mapping.Value, len(table.columns))
	rows := copiedRows{chunkIndex: chunkIndex}
	byteCount := 0
	var conversionErr error
	addRow := func(texts [][]byte) error {
		byteCount += list.decodeRow(row, texts)
		if conversionErr = rows.addRow(binding, row, isStaged); conversionErr != nil {
			return conversionErr
		}
		if byteCount >= batchBytes {
			putCount := len(rows.puts)
			rows.removeUnchangedPuts(c.leftovers, binding)
			c.converted <- rows
			rows = copiedRows{chunkIndex: chunkIndex, puts: make([]*genpinv1.Event, 0, putCount)}
			byteCount = 0
		}
		return nil
	}
	var err error
	if current.isWholeLeaf {
		var isIdentified bool
		isIdentified, err = reader.copyLeaf(ctx, current.leaf, list, addRow)
		rows.isUnidentified = !isIdentified
	} else {
		err = reader.selectChunk(ctx, current, list, addRow)
	}
	if err != nil {
		return cmp.Or(conversionErr, table.Errorf("%w", classifyCopyError(err)))
	}
	rows.isLast = true
	rows.removeUnchangedPuts(c.leftovers, binding)
	c.converted <- rows
	return nil
}

// selectChunk calls visitRow with the expressions in list for each row of current.
func (s *source) selectChunk(ctx context.Context, current chunk, list selectList, visitRow rowVisitor) error {
	query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'",
		strings.Join(list.expressions, ", "), current.leaf.quotedName, current.start.Block, current.getEnd().Block)
	result := s.connection.PgConn().ExecParams(ctx, query, nil, nil, nil, list.formats)
	// The lock on the leaf does not prevent a rename of its schema, after which its name can refer to another table.
	isOtherTable := func(field pgconn.FieldDescription) bool {
		return field.TableOID != 0 && field.TableOID != current.leaf.oid
	}
	if slices.ContainsFunc(result.FieldDescriptions(), isOtherTable) {
		return fmt.Errorf("%w: during the copy, another table took the name %s", capture.ErrTransient, current.leaf.quotedName)
	}
	for result.NextRow() {
		if err := visitRow(result.Values()); err != nil {
			return err
		}
	}
	_, err := result.Close()
	return err
}
