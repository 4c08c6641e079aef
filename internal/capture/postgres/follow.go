package postgres

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

const (
	insertPositionQuery = "SELECT pg_current_wal_insert_lsn()::text"
	runningIDsQuery     = `SELECT transactionid::text::bigint FROM pg_locks
		WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'`
)

// follower runs the goroutines that follow the slot. It has one watcher at a time, for one plan.
type follower struct {
	*attempt
	group   *errgroup.Group
	markers markerFeed
	// probeRequests asks the current watcher for a probe.
	probeRequests chan struct{}
	// watcherDone is closed once the current watcher has ceased to use the source connection.
	watcherDone chan struct{}
}

// followSlot saves the slot's transactions until an error, or until the catalog changes in a way that needs a new
// stream.
func (a *attempt) followSlot(ctx context.Context, p *plan) error {
	if err := a.ExtendSchema(ctx, p.listBindings(), true); err != nil {
		return err
	}
	if err := a.setPlanPositions(ctx, p); err != nil {
		return err
	}
	stream, err := a.openStream(ctx, p)
	if err != nil {
		return err
	}
	defer stream.close()
	a.Logger.Info("following the source", "slot", a.slotName, "position", a.writer.checkpoint.Position.String())
	a.writer.checkpoint.ServerStart = a.source.serverStart
	group, ctx := errgroup.WithContext(ctx)
	f := &follower{attempt: a, group: group, probeRequests: make(chan struct{}, 1)}
	probes, err := f.startPlan(ctx, p)
	if err != nil {
		return cmp.Or(err, group.Wait())
	}
	commits := &publisher{writer: a.writer, probes: probes, switchPlan: f.switchPlan, reportProgress: a.ReportProgress}
	group.Go(func() error { return commits.run(ctx, stream.batches) })
	group.Go(func() error { return a.CompleteInitialLoad(ctx) })
	group.Go(func() error { return a.feedMarkers(ctx, &f.markers, f.probeRequests) })
	return group.Wait()
}

// setPlanPositions sets p.position, p.minPublishedPosition and p.enumWriterIDs, if p has changes.
func (a *attempt) setPlanPositions(ctx context.Context, p *plan) (err error) {
	if !p.hasChanges {
		return nil
	}
	if p.enumWriterIDs, err = a.listEnumWriters(ctx, p); err != nil {
		return err
	}
	// A writer that ended too early to be listed has committed before this position.
	if err := a.source.connection.QueryRow(ctx, insertPositionQuery).Scan(&p.position); err != nil {
		return err
	}
	if err := a.waitForEnumWriters(ctx, p.enumWriterIDs); err != nil {
		return err
	}
	return a.source.connection.QueryRow(ctx, insertPositionQuery).Scan(&p.minPublishedPosition)
}

// startPlan makes p the writer's plan, and starts a watcher of its catalog.
func (f *follower) startPlan(ctx context.Context, p *plan) (_ *probeResults, err error) {
	f.writer.plan = p
	if f.writer.checkpoint.manifest, err = p.newManifest(); err != nil {
		return nil, err
	}
	identityWarning := f.reportPartitionIdentities(p)
	probes := newProbeResults(f.probeRequests)
	catalogWatcher := &watcher{
		source: f.source, markers: &f.markers, file: f.Mapping, expected: p.catalog, results: probes,
		setStatus: f.SetStatus,
		findWarning: func(ctx context.Context) (string, error) {
			slotWarning, err := f.reportUnusedSlots(ctx)
			return cmp.Or(identityWarning, slotWarning), err
		},
	}
	done := make(chan struct{})
	f.watcherDone = done
	f.group.Go(func() error {
		defer close(done)
		return catalogWatcher.run(ctx)
	})
	return probes, nil
}

// switchPlan follows a change of the catalog with the open stream, or returns errCatalogChanged if the change affects
// the conversion of rows or needs a copy. A new stream would read the WAL again from the start of the source's oldest
// running transaction, which can take minutes. The publisher calls it between two commits, once the watcher has found
// the change.
func (f *follower) switchPlan(ctx context.Context) (*probeResults, error) {
	<-f.watcherDone
	current, err := f.source.readCatalog(ctx, f.Mapping)
	// The next attempt reports an error.
	if err != nil || current.check() != nil {
		return nil, errCatalogChanged
	}
	if err := f.proveNewPartitionsEmpty(ctx, current); err != nil {
		return nil, err
	}
	p := f.newPlan(current, "")
	if !p.canReplace(f.writer.plan) {
		return nil, errCatalogChanged
	}
	if err := f.setPlanPositions(ctx, p); err != nil {
		return nil, err
	}
	return f.startPlan(ctx, p)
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
