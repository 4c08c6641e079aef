package postgres

import (
	"context"
	"errors"
	"time"
)

// idleCheckpointInterval spaces the checkpoints that only skip WAL without mapped changes.
const idleCheckpointInterval = time.Second

// publisher saves the commits that a probe has covered, in order. Commits that arrive together are one transaction.
type publisher struct {
	writer *writer
	probes *probeResults
	// switchPlan replaces the writer's plan after a change of the catalog, and returns the probes of the new one.
	switchPlan     func(context.Context) (*probeResults, error)
	reportProgress func(ctx context.Context, marker uint64) error

	// isInTransaction is true while the writer has only a part of a commit's events.
	isInTransaction bool
	// reached is the last probe before the writer's position, with the last marker that is not yet reported.
	reached        probePoint
	checkpointTime time.Time
}

func (p *publisher) run(ctx context.Context, batches <-chan *batch) error {
	for {
		if p.probes.isExhausted() && !p.isInTransaction {
			if err := p.replaceProbes(ctx); err != nil {
				return err
			}
		}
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
}

func (p *publisher) replaceProbes(ctx context.Context) (err error) {
	p.probes, err = p.switchPlan(ctx)
	// The next state is saved also without events, for the sake of its manifest.
	p.checkpointTime = time.Time{}
	return err
}

// waitForProbe returns once a probe, of this plan or a later one, covers the commit that begins at current.
func (p *publisher) waitForProbe(ctx context.Context, current boundary) error {
	for {
		if err := p.probes.waitForProbe(ctx, current.begunID, current.position); !errors.Is(err, errCatalogChanged) {
			return err
		}
		if err := p.replaceProbes(ctx); err != nil {
			return err
		}
	}
}

// needsProbedStates reports whether only states at which a probe saw the catalog may be published.
func (p *publisher) needsProbedStates() bool { return p.writer.plan.hasPartitionedTable() }

func (p *publisher) addBatch(ctx context.Context, received *batch) error {
	return p.writer.addBatch(ctx, received, func(current boundary, isLast bool) error {
		p.isInTransaction = false
		isCovered := current.begunID == 0 || p.probes.latest.Load().coversCommit(current.begunID, current.position)
		if isLast || !isCovered || p.needsProbedStates() {
			if err := p.publish(ctx); err != nil {
				return err
			}
		}
		if !isCovered {
			if err := p.waitForProbe(ctx, current); err != nil {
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
	if p.isInTransaction || !p.writer.isPositionVerified || state.Position < p.writer.plan.minPublishedPosition {
		return nil
	}
	reached := p.probes.takeReached(state.Position)
	p.reached = probePoint{max(p.reached.position, reached.position), max(p.reached.marker, reached.marker)}
	if p.needsProbedStates() && p.reached.position < state.History.EndPosition {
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
