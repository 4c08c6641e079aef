package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// probeInterval spaces the probes of an idle source.
	probeInterval = 100 * time.Millisecond
	// While commits wait, a probe is followed by a pause of probePauseFactor times its duration, which bounds the
	// load on the source, but of no more than probeInterval.
	probePauseFactor = 3
	// warningInterval spaces the calls of watcher.findWarning.
	warningInterval = 5 * time.Second
)

// digestQuery sums up the catalog rows from which a catalog is derived. It also finds unfinished changes of those
// rows whose writers do not lock out the tables' writers: the slot applies such a change from its commit record on,
// which can be long before a snapshot sees it. The parameters are the fields of watchedObjects.
const digestQuery = `WITH watched (id, row_version, writer) AS (
		SELECT (oid, relnamespace)::text, xmin, CASE WHEN oid = ANY ($3::oid[]) THEN xmax END FROM pg_class WHERE oid = ANY ($1::oid[] || $3)
		UNION ALL SELECT oid::text, xmin, NULL FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM pg_class WHERE oid = ANY ($1))
		UNION ALL SELECT 'attribute', xmin, CASE WHEN attrelid = ANY ($3) THEN xmax END FROM pg_attribute WHERE attrelid = ANY ($2::oid[] || $3)
		UNION ALL SELECT inhrelid::text, xmin, NULL FROM pg_inherits WHERE inhparent = ANY ($1)
		UNION ALL SELECT indexrelid::text, xmin, NULL FROM pg_index WHERE indrelid = ANY ($1)
		UNION ALL SELECT oid::text, xmin, NULL FROM pg_constraint WHERE conrelid = ANY ($2) AND contype IN ('p', 'u')
		UNION ALL SELECT oid::text, xmin, NULL FROM pg_attrdef WHERE adrelid = ANY ($1)
		UNION ALL SELECT oid::text, xmin, xmax FROM pg_enum WHERE enumtypid = ANY ($4::oid[])
		UNION ALL SELECT oid::text, xmin, xmax FROM pg_publication WHERE oid = $5
		UNION ALL SELECT oid::text, xmin, xmax FROM pg_publication_rel WHERE prpubid = $5 AND prrelid = ANY ($1)
		UNION ALL SELECT oid::text, xmin, xmax FROM pg_publication_namespace WHERE pnpubid = $5),
	snapshot AS (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint AS next_id)
	SELECT concat_ws(' ', sum(hashtextextended(id || ' ' || row_version::text, 0)), current_setting('lc_monetary'),
			ARRAY(SELECT row_security_active(oid) FROM unnest($2) oid)),
		count(*) FILTER (WHERE CASE WHEN writer <> '0' THEN
			pg_xact_status((next_id + (writer::text::bigint - next_id)::bit(32)::int)::text::xid8) <> 'aborted' END) > 0,
		(SELECT next_id FROM snapshot), ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::bigint)
	FROM watched, snapshot`

// watchedObjects are the OIDs of what a catalog depends on.
type watchedObjects struct {
	members, roots, compositeTypes, types []uint32
	publication                           uint32
	// partitionedNames are those of the members that can have partitions.
	partitionedNames []string
}

func (c *catalog) listWatchedObjects() watchedObjects {
	watched := watchedObjects{publication: c.publication.oid}
	for _, table := range c.tables {
		watched.roots = append(watched.roots, table.root.oid)
		for _, m := range table.members {
			watched.members = append(watched.members, m.oid)
			if m.kind == partitionedKind {
				watched.partitionedNames = append(watched.partitionedNames, "ONLY "+m.quotedName)
			}
		}
		for _, used := range table.types {
			watched.types = append(watched.types, used.oid)
			if used.relationOID != 0 {
				watched.compositeTypes = append(watched.compositeTypes, used.relationOID)
			}
		}
	}
	slices.Sort(watched.types)
	watched.types = slices.Compact(watched.types)
	return watched
}

// probe is one look at the source: first at the end of its WAL, then at the catalog.
type probe struct {
	// position is after every commit that was visible when the probe began.
	position      pglogrepl.LSN
	flushPosition pglogrepl.LSN

	digest              string
	hasUnfinishedChange bool
	// isSuperseded is true if the snapshot may have had a partition that was gone when the tables were described.
	isSuperseded bool
	// The snapshot of the catalog saw every transaction before nextID other than runningIDs.
	nextID     int64
	runningIDs []int64
}

// coversCommit reports whether the probe saw the transaction and every change of the catalog that committed before it.
func (p *probe) coversCommit(transactionID uint32, commitPosition pglogrepl.LSN) bool {
	distance := int64(int32(transactionID - uint32(p.nextID)))
	return commitPosition < p.position && distance < 0 && !slices.Contains(p.runningIDs, p.nextID+distance)
}

// watcher probes the source for as long as the versions of its tables are those of a catalog.
type watcher struct {
	source    *source
	markers   *markerFeed
	file      *mapping.File
	expected  *catalog
	results   *probeResults
	setStatus func(string)
	// findWarning returns what an operator should correct although capture follows the source, or "".
	findWarning func(context.Context) (string, error)
	warning     string
	warningTime time.Time
	// digest is that of a snapshot whose versions were as expected.
	digest string
}

// run returns nil once it has closed w.results because the catalog has changed.
func (w *watcher) run(ctx context.Context) error {
	watched := w.expected.listWatchedObjects()
	// flushCheckPosition is the end of the WAL at flushCheckTime.
	var flushCheckTime time.Time
	var flushCheckPosition pglogrepl.LSN
	var probedMarker uint64
	for {
		marker := w.markers.latest.Load()
		startTime := time.Now()
		result, isUnchanged, err := w.probeSource(ctx, watched)
		if err != nil {
			return err
		}
		pause := min(probePauseFactor*time.Since(startTime), probeInterval)
		if !isUnchanged {
			w.results.close()
			return w.source.flushLog(ctx)
		}
		switch {
		case result.hasUnfinishedChange:
			w.setStatus("waiting for the end of a transaction that changes the publication or a mapped type, or locks a partitioned table")
		case result.isSuperseded:
			wait.Notify(w.results.requested)
		default:
			if err := w.updateStatus(ctx); err != nil {
				return err
			}
			if marker == probedMarker {
				marker = 0
			}
			probedMarker = max(probedMarker, marker)
			w.results.add(result, marker)
		}
		if time.Since(flushCheckTime) >= probeInterval {
			if result.flushPosition < flushCheckPosition {
				err = w.source.flushLog(ctx)
			}
			flushCheckTime = time.Now()
			flushCheckPosition = result.position
		}
		if err != nil {
			return err
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
		select {
		case <-w.results.requested:
		case <-time.After(probeInterval - time.Since(flushCheckTime)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateStatus sets the status of a capture that follows its source, which is normally empty.
func (w *watcher) updateStatus(ctx context.Context) (err error) {
	if time.Since(w.warningTime) >= warningInterval {
		w.warningTime = time.Now()
		w.warning, err = w.findWarning(ctx)
	}
	status := w.warning
	if failure := w.markers.failure.Load(); failure != nil {
		status = "cannot check which server the endpoint leads to: " + (*failure).Error()
	}
	w.setStatus(status)
	return err
}

// probeSource describes the tables only if the digest has changed.
func (w *watcher) probeSource(ctx context.Context, watched watchedObjects) (result *probe, isUnchanged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, receiveTimeout)
	defer cancel()
	result = &probe{}
	batch := &pgx.Batch{}
	needsLocks := len(watched.partitionedNames) > 0
	if needsLocks {
		// Every partition that exists at the position then still exists for the digest. Waiting could deadlock with
		// DDL.
		batch.Queue("BEGIN")
		batch.Queue("LOCK TABLE " + strings.Join(watched.partitionedNames, ", ") + " IN ACCESS SHARE MODE NOWAIT")
	}
	batch.Queue(`SELECT pg_current_wal_insert_lsn()::text, pg_current_wal_flush_lsn()::text`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&result.position, &result.flushPosition) })
	batch.Queue(digestQuery, watched.members, watched.roots, watched.compositeTypes, watched.types, watched.publication).
		QueryRow(func(row pgx.Row) error {
			return row.Scan(&result.digest, &result.hasUnfinishedChange, &result.nextID, &result.runningIDs)
		})
	if needsLocks {
		// In the same batch, so that a capture that is paused or cut off keeps no lock. An error also releases them.
		batch.Queue("COMMIT")
	}
	err = w.source.connection.SendBatch(ctx, batch).Close()
	if needsLocks && err != nil {
		if _, err := w.source.connection.Exec(ctx, "ROLLBACK"); err != nil {
			return nil, false, fmt.Errorf("end a probe of the catalog: %w", err)
		}
	}
	switch {
	case hasCodePrefix(err, lockNotAvailableCodes):
		return &probe{hasUnfinishedChange: true}, true, nil
	case hasCodePrefix(err, undefinedTableCodes):
		return nil, false, nil
	case err != nil:
		return nil, false, fmt.Errorf("probe the catalog: %w", err)
	}
	if result.digest == w.digest {
		return result, true, nil
	}
	// Versions return to earlier values only if a member comes and goes. Otherwise a later snapshot can vouch for that
	// of the digest.
	current, err := w.source.readCatalog(ctx, w.file)
	if err != nil && isTransient(err) {
		return nil, false, err
	}
	// The next attempt reports any other error.
	if err != nil || current.check() != nil ||
		!slices.EqualFunc(current.versions, w.expected.versions, tableVersion.isEqual) {
		return result, false, nil
	}
	w.digest = result.digest
	result.isSuperseded = w.expected.hasPartitionedTable()
	return result, true, nil
}

// flushLog commits an empty transaction. The slot sends only flushed WAL, and a source without commits can leave the
// end of its WAL unflushed for 15 seconds. If the user may not call the function, progress waits for that.
func (s *source) flushLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, receiveTimeout)
	defer cancel()
	_, err := s.connection.Exec(ctx, "SELECT pg_logical_emit_message(true, 'genpin', '')")
	if hasCodePrefix(err, insufficientPrivilegeCodes) {
		return nil
	}
	return err
}
