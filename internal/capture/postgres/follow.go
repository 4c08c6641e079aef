package postgres

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"
)

const (
	// idleCheckpointInterval spaces the checkpoints that only skip WAL without mapped changes.
	idleCheckpointInterval = time.Second
	insertPositionQuery    = "SELECT pg_current_wal_insert_lsn()::text"
	runningIDsQuery        = "SELECT transactionid::text::bigint FROM pg_locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'"
)

// followSlot saves the slot's transactions until an error, or until the versions of p's tables change.
func (a *attempt) followSlot(ctx context.Context, p *plan) error {
	if err := a.ExtendSchema(ctx, p.listBindings(), true); err != nil {
		return err
	}
	current, err := p.newManifest()
	if err != nil {
		return err
	}
	var planPosition, minPublishedPosition pglogrepl.LSN
	if p.hasChanges {
		if p.enumWriterIDs, err = a.listEnumWriters(ctx, p); err != nil {
			return err
		}
		// A writer that ended too early to be listed has committed before this position.
		if err := a.source.connection.QueryRow(ctx, insertPositionQuery).Scan(&planPosition); err != nil {
			return err
		}
		if err := a.waitForEnumWriters(ctx, p.enumWriterIDs); err != nil {
			return err
		}
		if err := a.source.connection.QueryRow(ctx, insertPositionQuery).Scan(&minPublishedPosition); err != nil {
			return err
		}
	}
	probes := newProbeResults()
	stream, err := a.openStream(ctx, p, planPosition)
	if err != nil {
		return err
	}
	defer stream.close()
	a.Logger.Info("following the source", "slot", a.slotName, "position", a.writer.checkpoint.Position.String())
	a.writer.checkpoint.manifest = current
	a.writer.checkpoint.ServerStart = a.source.serverStart
	follower := &publisher{
		writer: a.writer, probes: probes, minPosition: minPublishedPosition, needsProbedStates: p.hasPartitionedTable(),
		reportProgress: a.ReportProgress,
	}
	markers := &markerFeed{}
	identityWarning := a.reportPartitionIdentities(p)
	catalogWatcher := &watcher{
		source: a.source, markers: markers, file: a.Mapping, expected: p.catalog, results: probes, setStatus: a.SetStatus,
		findWarning: func(ctx context.Context) (string, error) {
			slotWarning, err := a.reportUnusedSlots(ctx)
			return cmp.Or(identityWarning, slotWarning), err
		},
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return catalogWatcher.run(ctx) })
	group.Go(func() error { return follower.run(ctx, stream.batches) })
	group.Go(func() error { return a.CompleteInitialLoad(ctx) })
	group.Go(func() error { return a.feedMarkers(ctx, markers, probes.requested) })
	return group.Wait()
}

// reportPartitionIdentities logs the tables that fail checkIdentities, and returns the report of one of them, or "".
func (a *attempt) reportPartitionIdentities(p *plan) (report string) {
	for _, table := range p.tables {
		if err := table.checkIdentities(); err != nil {
			a.Logger.Warn("an update of a partition can stop capture", "cause", err)
			report = err.Error()
		}
	}
	return report
}

// listEnumWriters returns the ids of the transactions that are writing to a table with new enum values. Their rows may
// have an earlier name of such a value.
func (a *attempt) listEnumWriters(ctx context.Context, p *plan) (writerIDs []uint32, err error) {
	var members []*member
	for _, table := range p.tables {
		if len(table.stableLabels) > 0 {
			members = append(members, table.members...)
		}
	}
	if len(members) == 0 {
		return nil, nil
	}
	err = a.source.connection.QueryRow(ctx, "SELECT ARRAY("+runningIDsQuery+` AND virtualtransaction IN (
		SELECT virtualtransaction FROM pg_locks WHERE database = $1 AND relation = ANY ($2::oid[]) AND mode = 'RowExclusiveLock' AND granted))`,
		a.source.database.OID, listOIDs(members)).Scan(&writerIDs)
	return writerIDs, err
}

// waitForEnumWriters returns once the transactions writerIDs have ended. No checkpoint may have the new enum values
// before their commits, because the next attempt would not check their rows.
func (a *attempt) waitForEnumWriters(ctx context.Context, writerIDs []uint32) error {
	if len(writerIDs) == 0 {
		return nil
	}
	const status = "waiting for the running writers of a table whose enum has a new value"
	a.SetStatus(status)
	a.Logger.Info(status)
	return pollUntil(nil, func() (haveEnded bool, err error) {
		err = a.source.connection.QueryRow(ctx, "SELECT NOT ARRAY("+runningIDsQuery+") && $1::bigint[]", writerIDs).Scan(&haveEnded)
		return haveEnded, err
	})
}

// publisher saves the commits that a probe has covered, in order. Commits that arrive together are one transaction.
type publisher struct {
	writer *writer
	probes *probeResults
	// No state before minPosition is published.
	minPosition pglogrepl.LSN
	// needsProbedStates publishes only states at which a probe saw the catalog.
	needsProbedStates bool
	reportProgress    func(ctx context.Context, marker uint64) error

	// isInTransaction is true while the writer has only a part of a commit's events.
	isInTransaction bool
	// reached is the last probe before the writer's position, with the last marker that is not yet reported.
	reached        probePoint
	checkpointTime time.Time
}

func (p *publisher) run(ctx context.Context, batches <-chan *batch) error {
	for !p.probes.isExhausted() || p.isInTransaction {
		var err error
		select {
		case received := <-batches:
			err = p.addBatch(ctx, received)
		case <-p.probes.updated:
			err = p.publish(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return errCatalogChanged
}

func (p *publisher) addBatch(ctx context.Context, received *batch) error {
	return p.writer.addBatch(ctx, received, func(current boundary, isLast bool) error {
		p.isInTransaction = false
		isCovered := current.begunID == 0 || p.probes.latest.Load().coversCommit(current.begunID, current.position)
		if isLast || !isCovered || p.needsProbedStates {
			if err := p.publish(ctx); err != nil {
				return err
			}
		}
		if !isCovered {
			if err := p.probes.waitForProbe(ctx, current.begunID, current.position); err != nil {
				return err
			}
		}
		p.isInTransaction = current.begunID != 0
		return nil
	})
}

// publish saves the writer's state if it may be published, and reports the progress that it reaches.
func (p *publisher) publish(ctx context.Context) error {
	state := p.writer.checkpoint
	if p.isInTransaction || !p.writer.isPositionVerified || state.Position < p.minPosition {
		return nil
	}
	reached := p.probes.takeReached(state.Position)
	p.reached = probePoint{max(p.reached.position, reached.position), max(p.reached.marker, reached.marker)}
	if p.needsProbedStates && p.reached.position < state.History.EndPosition {
		return nil
	}
	isCheckpointDue := state.Position != p.writer.submitted.Position && time.Since(p.checkpointTime) >= idleCheckpointInterval
	if p.writer.HasEvents() || isCheckpointDue || p.checkpointTime.IsZero() {
		p.checkpointTime = time.Now()
		if err := p.writer.submit(ctx); err != nil {
			return err
		}
	}
	if marker := p.reached.marker; marker != 0 {
		p.reached.marker = 0
		return p.reportProgress(ctx, marker)
	}
	return nil
}
