package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/capture/mapping"

	"github.com/bilmora/genpin/internal/capture"
)

// standbyCheckInterval spaces the calls of checkStandbySlots while a copy reads the slot.
const standbyCheckInterval = time.Second

var errReplayComplete = errors.New("the slot has reached the snapshot")

// startCopy saves one transaction that leads from the saved state to that of a new snapshot. It has the slot's
// changes to the tables that need no copy, the rows of the others, and the deletes of the items that these no longer
// give. gap is why slot cannot be used, or "".
func (a *attempt) startCopy(ctx context.Context, gap string, slot *replicationSlot, current *catalog) error {
	if gap != "" {
		if err := a.resetSlot(ctx, slot, current); err != nil {
			return err
		}
	}
	expected := a.newPlan(current, gap)
	leftovers, err := a.prepareCopy(ctx, expected)
	if err != nil {
		return err
	}
	taken, err := a.takeSnapshot(ctx, expected, gap != "")
	if err != nil {
		return err
	}
	p := a.newPlan(taken.catalog, gap)
	if !p.replacesSameItems(expected) {
		return errCatalogChanged
	}
	return a.copyTables(ctx, p, taken, leftovers)
}

// prepareCopy checks that p can be copied, and lists the items that it replaces. That takes long in a large store, and
// waits while a shard is down, so it precedes the snapshot and the locks.
func (a *attempt) prepareCopy(ctx context.Context, p *plan) (*capture.Sweeper, error) {
	if p.needsSlot() {
		if err := a.source.checkStandbySlots(ctx, a.slotName); err != nil {
			return nil, err
		}
	}
	for _, table := range p.tables {
		if table.copyCause == "" {
			continue
		}
		if err := table.checkIdentities(); err != nil {
			return nil, err
		}
		a.Logger.Info("copying a table", "table", table.String(), "cause", table.copyCause)
	}
	return a.listReplacedItems(ctx, p)
}

// copySnapshot is the state of the source that a copy leads to.
type copySnapshot struct {
	snapshot
	// marker was created before the snapshot.
	marker uint64
	// catalog is exactly that at the snapshot's position.
	catalog *catalog
}

// takeSnapshot begins a transaction of a.source. If createsSlot is true, the stream's slot begins at its position.
// previous has a catalog from before the call, and so from before every write that commits after the snapshot.
func (a *attempt) takeSnapshot(ctx context.Context, previous *plan, createsSlot bool) (taken copySnapshot, err error) {
	var contendedLeaves []*member
	if a.hasContendedLeaves {
		contendedLeaves = previous.listCopiedLeaves()
	}
	a.SetStatus("waiting for the source's running transactions, to take a snapshot")
	a.Logger.Info("taking a snapshot, which waits for the source's running transactions")
	if taken.marker, err = a.createMarker(ctx); err != nil {
		return taken, err
	}
	slot, err := a.source.connectTemporarySlot(ctx)
	if err != nil {
		return taken, err
	}
	defer slot.connection.Close(ctx)
	if taken.snapshot, err = a.beginSnapshot(ctx, slot, contendedLeaves); err != nil {
		return taken, err
	}
	if createsSlot {
		if err := slot.copyToPermanentSlot(ctx, a.slotName, a.source.serverVersion); err != nil {
			return taken, err
		}
	}
	a.RecordCopyStart()
	err = a.source.runAndReleaseLocks(ctx, func() (err error) {
		taken.catalog, err = a.source.describeCatalog(ctx, a.Mapping)
		return err
	})
	if err != nil {
		return taken, err
	}
	if err := taken.catalog.check(); err != nil {
		return taken, err
	}
	if len(taken.catalog.listUnpublishedTables()) > 0 {
		return taken, fmt.Errorf("%w: a table was not published when the snapshot was taken", capture.ErrTransient)
	}
	if taken.catalog.hashDecodingDependencies() != previous.hashDecodingDependencies() {
		return taken, fmt.Errorf("%w: the publication or a mapped type changed while the snapshot was taken", capture.ErrTransient)
	}
	return taken, nil
}

// copyTables stages what p lacks, and commits it.
func (a *attempt) copyTables(ctx context.Context, p *plan, taken copySnapshot, leftovers *capture.Sweeper) error {
	wasContended := a.hasContendedLeaves
	var isReading bool
	err := a.runWithLockMonitor(ctx, func(ctx context.Context, monitor *lockMonitor) error {
		chunks, err := a.beginCopy(ctx, p, taken, monitor)
		if err != nil {
			return err
		}
		isReading = true
		return a.copyChunks(ctx, &rowCopier{
			attempt: a, plan: p, snapshot: taken.snapshot, chunks: chunks, leftovers: leftovers, monitor: monitor,
		})
	})
	if isReading && isTransient(err) {
		a.hasInterruptedRead = true
	}
	if wasContended && isDeadlock(err) {
		a.hasContendedIndexes = true
	}
	if err != nil {
		return err
	}
	if err := a.checkCopiedTables(ctx, p); err != nil {
		return err
	}
	if _, err := a.source.connection.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	if err := leftovers.DeleteLeftovers(ctx); err != nil {
		return err
	}
	if err := a.checkSuccessors(ctx); err != nil {
		return err
	}
	a.SetStatus("publishing the copy")
	if err := a.writer.save(ctx); err != nil {
		return err
	}
	clear(a.copyCauses)
	a.gap = ""
	a.hasInterruptedRead = false
	a.hasContendedLeaves = false
	a.hasContendedIndexes = false
	a.Logger.Info("the copy is saved", "position", taken.position.String())
	// A generation that staleness shows as current must not refuse a filter for the sake of the replaced items.
	if err := a.ExtendSchema(ctx, p.listBindings(), true); err != nil {
		return err
	}
	if err := a.ReleaseUnmappedData(ctx); err != nil {
		return err
	}
	if err := a.ReportProgress(ctx, taken.marker); err != nil {
		return err
	}
	// If every attempt is a copy, no replication connection confirms a position. The next attempt checks the slot.
	if err := a.source.advanceSlot(ctx, a.slotName, taken.position); err != nil && ctx.Err() == nil {
		a.Logger.Warn("the replication slot was not advanced to the copy's snapshot", "error", err)
	}
	return nil
}

// beginCopy locks the copied leaves, and adds the slot's changes up to the snapshot. It returns the chunks to read.
func (a *attempt) beginCopy(ctx context.Context, p *plan, taken copySnapshot, monitor *lockMonitor) ([]chunk, error) {
	// lockLeaves can refuse a table, and an extension of the schema cannot be undone.
	chunks, err := a.lockLeaves(ctx, p)
	if err != nil {
		return nil, err
	}
	err = monitor.clusterWait.measureCall(func() error { return a.ExtendSchema(ctx, p.listBindings(), false) })
	if err != nil {
		return nil, err
	}
	if a.writer.checkpoint.manifest, err = p.newManifest(); err != nil {
		return nil, err
	}
	if p.needsSlot() {
		if err := a.replaySlot(ctx, p, taken.position, &monitor.clusterWait); err != nil {
			return nil, err
		}
	}
	a.writer.checkpoint.setSnapshot(taken.position, a.source.serverStart)
	return chunks, nil
}

// takeReplacedDigest removes the digests of the tables that p copies again or no longer maps, and returns their sum.
func (a *attempt) takeReplacedDigest(p *plan) mapping.KeyDigest {
	var sum mapping.KeyDigest
	digests := a.writer.checkpoint.keyDigests
	for name, digest := range digests {
		isKept := slices.ContainsFunc(p.tables, func(table *tablePlan) bool { return table.root.quotedName == name && table.copyCause == "" })
		if !isKept {
			sum += digest
			delete(digests, name)
		}
	}
	return sum
}

// resetSlot records that no slot continues the saved state, and then drops the stream's slot.
func (a *attempt) resetSlot(ctx context.Context, slot *replicationSlot, current *catalog) (err error) {
	saved := &a.writer.checkpoint
	saved.checkpointHeader = checkpointHeader{Database: a.source.database}
	if saved.manifest.isUnknown {
		if saved.manifest, err = current.newManifestWithoutKeySpaces(); err != nil {
			return err
		}
	}
	if err := a.writer.save(ctx); err != nil {
		return err
	}
	return a.source.dropSlot(ctx, a.slotName, slot)
}

// replaySlot adds the slot's commits before position.
func (a *attempt) replaySlot(ctx context.Context, p *plan, position pglogrepl.LSN, clusterWait *clusterWait) error {
	a.SetStatus("reading the replication slot up to the snapshot of a copy")
	p.position = position
	a.writer.plan = p
	stream, err := a.openStream(ctx, p)
	if err != nil {
		return err
	}
	defer stream.close()
	stopAtSnapshot := func(current boundary, _ bool) error {
		if current.position >= position {
			return errReplayComplete
		}
		return nil
	}
	// The copy must not keep its locks until a standby returns.
	standbyChecks := time.Tick(standbyCheckInterval)
	for err == nil {
		select {
		case <-standbyChecks:
			err = a.source.checkStandbySlots(ctx, a.slotName)
		case received := <-stream.batches:
			err = clusterWait.measureCall(func() error { return a.writer.addBatch(ctx, received, stopAtSnapshot) })
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if errors.Is(err, errReplayComplete) {
		return nil
	}
	return err
}

// checkCopiedTables verifies that the copied tables still have the snapshot's definitions, because a query resolves
// names and prints enum values with the newest catalog.
func (a *attempt) checkCopiedTables(ctx context.Context, p *plan) error {
	other, err := a.connectSameServer(ctx)
	if err != nil {
		return err
	}
	defer other.connection.Close(ctx)
	return other.runInSnapshot(ctx, func() error {
		for index, table := range p.tables {
			if len(table.copiedLeaves) == 0 {
				continue
			}
			current, err := other.describeTable(ctx, table.Table, p.publication)
			if err != nil {
				return err
			}
			if cause := current.findCopyCause(p.versions[index], current.getVersion(p.publication)); cause != "" {
				return table.Errorf("%w: during the copy, %s", capture.ErrTransient, cause)
			}
			if table.hasUnidentifiedRows && table.hasRenamedSchema(current) {
				return table.Errorf("%w: during the copy, its schema was altered", capture.ErrTransient)
			}
		}
		return nil
	})
}

// newPlan compares current with the saved manifest. gap is why the slot cannot be used, or "".
func (a *attempt) newPlan(current *catalog, gap string) *plan {
	getKnownCause := func(table *sourceTable) string { return cmp.Or(gap, a.copyCauses[table.Table]) }
	return a.newPlanWithCauses(current, getKnownCause)
}

func (a *attempt) newPlanWithCauses(current *catalog, getKnownCause func(*sourceTable) string) *plan {
	return newPlan(a.writer.submitted.manifest, current, planEvidence{
		getKnownCause: getKnownCause,
		findEmptinessProof: func(table *sourceTable, leaf *member) (emptinessProof, bool) {
			proof, isProved := a.emptinessProofs[a.getPartitionID(table, leaf)]
			return proof, isProved
		},
	})
}
