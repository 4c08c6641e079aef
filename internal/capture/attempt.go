package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
)

// attempt is one connection to the source. It either makes one copy or follows the slot.
type attempt struct {
	*capture
	source *source
}

// runAttempt returns nil after a copy, and if an interrupted one cannot be continued.
func (c *capture) runAttempt(ctx context.Context) error {
	if c.writer != nil {
		var options []client.ProducerOption
		if !c.isCopyDiscarded {
			options = append(options, client.ResumeTransaction())
		}
		if err := c.writer.reset(ctx, options...); err != nil {
			return err
		}
	}
	source, err := c.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer source.connection.Close(ctx)
	a := &attempt{capture: c, source: source}
	if c.selection != nil && c.selection.refusal != nil {
		if err := a.compareServers(ctx); err != nil {
			return err
		}
	}
	if err := source.checkSynchronousStandbys(ctx); err != nil {
		return err
	}
	return a.recordPartitionFilters(ctx, a.copyOrFollow(ctx))
}

func (a *attempt) copyOrFollow(ctx context.Context) error {
	current, err := a.prepareSource(ctx)
	if err != nil {
		return err
	}
	// An earlier attempt may have failed to record a filter that is now gone.
	if err := a.invalidateFilteredTables(ctx); err != nil {
		return err
	}
	a.writer.checkpoint.timeline = a.source.timeline
	slot, err := a.source.findSlot(ctx, a.Mapping.Name)
	if err != nil {
		return err
	}
	if len(a.writer.interrupted) > 0 {
		return a.resumeCopy(ctx, slot, current)
	}
	gap := cmp.Or(a.gap, a.source.findGap(slot, a.writer.checkpoint))
	if p := a.newPlan(current, gap); !p.needsCopy() {
		return a.followSlot(ctx, p)
	}
	return a.startCopy(ctx, gap, current)
}

// connectPrimary connects to the previous server while that is reachable and has not restarted. Otherwise it connects to
// the only primary.
func (c *capture) connectPrimary(ctx context.Context) (*source, error) {
	previous, config := c.lastSource, resolveHosts(ctx, c.sourceConfig)
	if !hasSingleServer(config) {
		c.hasSeenSeveralServers, c.sourceConfig.checkWritable = true, config.checkWritable
	}
	if previous != nil && !previous.hasHost(listHosts(config.ConnConfig)[0]) {
		if s, err := previous.connectSameHost(ctx, config); err == nil {
			return s, nil
		}
	}
	s, err := connectSource(ctx, config)
	switch {
	// With several servers, or after a primary was seen, a failover may be in progress.
	case errors.Is(err, pgconn.ErrStandbyConnection) && c.writer == nil && !c.hasSeenSeveralServers:
		err = errors.New("the source is a standby; put the primary in the connection string, or list every server")
	case err != nil || !c.hasSeenSeveralServers:
	case previous == nil || s.serverStart != previous.serverStart:
		s, err = c.connectOnlyPrimary(ctx, config, s)
	}
	c.lastSource = s
	return s, err
}

// connectOnlyPrimary returns the result of selectPrimary for first and the primaries that follow it in config, unless that may be a
// former primary. It sets c.selection, and closes the connections that it does not return.
func (c *capture) connectOnlyPrimary(ctx context.Context, config sourceConfig, first *source) (result *source, err error) {
	primaries := append([]*source{first}, connectOtherPrimaries(ctx, config, first)...)
	defer func() {
		for _, s := range primaries {
			if s != result {
				s.connection.Close(ctx)
			}
		}
	}()
	selected, refusal := selectPrimary(primaries)
	if refusal != nil {
		c.refusedPrimaries[refusal.Error()] = primaries
	}
	saved, err := c.getSavedCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	for _, refused := range c.refusedPrimaries {
		candidates := slices.DeleteFunc(slices.Clone(refused), func(s *source) bool { return s.checkTimeline(saved) != nil })
		c.requiresWritableServer = c.requiresWritableServer || len(candidates) > 1
	}
	clear(c.refusedPrimaries)
	if refusal != nil {
		return nil, refusal
	}
	if err := selected.checkTimeline(saved); err != nil {
		return nil, err
	}
	// A write does not end this refusal: the statistics of a fenced server can report one from before the fence.
	if c.requiresWritableServer && selected.writability != writableServer {
		return nil, fmt.Errorf("%w: capture has seen several primaries, and the remaining server %s may be a fenced one (%s); "+
			"restart capture while the application's primary is the only running one, or list only that one in the connection string",
			errTransient, selected.config.checkedAddress, selected.writability)
	}
	if c.selection == nil || c.selection.serverStart != selected.serverStart {
		activity, err := selected.readActivity(ctx, c.Mapping)
		if err != nil {
			return nil, err
		}
		c.selection = newProvisionalSelection(activity, saved)
	}
	c.requiresWritableServer = false
	return selected, nil
}

// getSavedCheckpoint returns the zero checkpoint if the stream does not exist.
func (c *capture) getSavedCheckpoint(ctx context.Context) (checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	state, err := c.Client.GetStream(ctx, c.Mapping.Name)
	if err != nil && apierror.GetReason(err) != apierror.StreamNotFound {
		return checkpoint{}, fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	saved, err := decodeCheckpoint(state.GetSourceCheckpoint())
	if err != nil {
		return checkpoint{}, fmt.Errorf("stream %q: %w; set another name in the mapping file", c.Mapping.Name, err)
	}
	return saved, nil
}

// connectSameServer opens another connection to the server of a.source.
func (a *attempt) connectSameServer(ctx context.Context) (*source, error) {
	return a.source.connectSameServer(ctx, a.source.config)
}

// prepareSource checks the mapping against the source and the cluster. Only then it opens the stream and publishes the tables.
func (a *attempt) prepareSource(ctx context.Context) (*catalog, error) {
	current, err := a.source.readCatalog(ctx, a.Mapping)
	if err != nil {
		return nil, err
	}
	if flagged := current.listTablesWithStaleInheritanceFlag(); len(flagged) > 0 {
		if err := a.source.clearInheritanceFlags(ctx, flagged); err != nil {
			return nil, err
		}
		if current, err = a.source.readCatalog(ctx, a.Mapping); err != nil {
			return nil, err
		}
	}
	if err := current.check(); err != nil {
		return nil, err
	}
	if err := a.checkCluster(ctx, current); err != nil {
		return nil, err
	}
	unpublished := current.listUnpublishedTables()
	for _, table := range unpublished {
		// An administrator has removed it, and adding it again would make their next statement fail.
		if a.publishedTables[publishedTable{a.source.database, table.root.oid}] {
			return nil, table.Errorf("the table is no longer in publication %q; add it again, or restart capture to have it added", a.Mapping.Name)
		}
	}
	if len(unpublished) > 0 {
		err := a.runWithDeadlockMonitor(ctx, func(ctx context.Context, _ *deadlockMonitor) error {
			if err := a.source.checkReadableTables(ctx, unpublished); err != nil {
				return err
			}
			// A statement for one table holds no lock on another while it waits.
			if a.hasContendedLeaves {
				unpublished = unpublished[:1]
			}
			return a.source.publishTables(ctx, current.publication, unpublished)
		})
		if err != nil {
			return nil, err
		}
		// An event trigger may have changed the settings or the role of this session, so the next attempt opens another.
		return nil, errCatalogChanged
	}
	for _, table := range current.tables {
		a.publishedTables[publishedTable{a.source.database, table.root.oid}] = true
	}
	if a.writer == nil {
		err = a.openWriter(ctx)
	}
	return current, err
}

// checkCluster verifies, without a change to the cluster, that the schema can be extended, and that the stream and
// the slot belong to this capture.
func (a *attempt) checkCluster(ctx context.Context, current *catalog) (err error) {
	ctx, cancel := context.WithTimeout(ctx, a.CallTimeout)
	defer cancel()
	name := a.Mapping.Name
	if a.schema, err = a.Client.GetOutboxSchema(ctx); err != nil {
		return fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	if _, err := a.getExtendedSchema(current); err != nil {
		return err
	}
	if _, err := current.newManifest(); err != nil {
		return err
	}
	slot, err := a.source.findSlot(ctx, name)
	if err != nil {
		return err
	}
	saved, err := a.getSavedCheckpoint(ctx)
	if err != nil {
		return err
	}
	return a.source.checkSlotOwner(name, slot, saved)
}
