package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/client"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// attempt is one connection to the source. It either makes one copy or follows the slot.
type attempt struct {
	*replicator
	*capture.Sink
	source *source
	// slotName is set by fetchSlotName.
	slotName string
	// unmappedKeys has one key of each kind of data among the items that a copy removes from the mapping.
	unmappedKeys []mapping.Key
	// writer is nil until the stream is open.
	writer *writer
}

// run returns nil after a copy, and if an interrupted one cannot be continued.
func (a *attempt) run(ctx context.Context) (err error) {
	if stream := a.GetWriter(); stream != nil {
		var options []client.ProducerOption
		if !a.isCopyDiscarded {
			options = append(options, client.ResumeTransaction())
		}
		if err := stream.Reset(ctx, options...); err != nil {
			return err
		}
		if err := a.openWriter(ctx); err != nil {
			return err
		}
	}
	source, err := a.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer source.connection.Close(ctx)
	a.source = source
	if err := source.checkSynchronousStandbys(ctx); err != nil {
		return err
	}
	return a.copyOrFollow(ctx)
}

// openWriter opens the stream, unless an earlier attempt has, and reads its checkpoint.
func (a *attempt) openWriter(ctx context.Context) error {
	stream, err := a.OpenWriter(ctx)
	if err == nil {
		a.writer, err = newWriter(stream)
	}
	return err
}

// discardTransaction returns the writer to the saved state.
func (a *attempt) discardTransaction(ctx context.Context) error {
	if err := a.writer.Reset(ctx); err != nil {
		return err
	}
	return a.openWriter(ctx)
}

func (a *attempt) copyOrFollow(ctx context.Context) error {
	current, err := a.prepareSource(ctx)
	if err != nil {
		return err
	}
	if err := a.upgradeSlot(ctx); err != nil {
		return err
	}
	if _, err := a.reportUnusedSlots(ctx); err != nil {
		return err
	}
	if err := a.proveNewPartitionsEmpty(ctx, current); err != nil {
		return err
	}
	slot, err := a.source.findSlot(ctx, a.slotName)
	if err != nil {
		return err
	}
	if len(a.writer.GetResumePosition()) > 0 {
		return a.resumeCopy(ctx, slot, current)
	}
	gap := cmp.Or(a.gap, a.source.findGap(slot, a.writer.checkpoint))
	if p := a.newPlan(current, gap); !p.needsCopy() {
		return a.followSlot(ctx, p)
	}
	return a.startCopy(ctx, gap, slot, current)
}

// connectPrimary connects to the endpoint's server. Once the stream is open, a standby means a failover in progress.
func (a *attempt) connectPrimary(ctx context.Context) (*source, error) {
	s, err := connectEndpoint(ctx, a.sourceConfig)
	if errors.Is(err, pgconn.ErrStandbyConnection) && a.writer == nil {
		return nil, errors.New("the source is a standby; give the endpoint through which the application writes")
	}
	return s, err
}

// connectSameServer opens another connection to the server of a.source.
func (a *attempt) connectSameServer(ctx context.Context) (*source, error) {
	return connectServer(ctx, a.source.config, a.source.serverStart)
}

// prepareSource checks the mapping against the source and the cluster. Only then it opens the stream and publishes the
// tables.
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
	if len(unpublished) > 0 || current.lacksRootOption() {
		err := a.runWithLockMonitor(ctx, func(ctx context.Context, _ *lockMonitor) error {
			if err := a.source.checkCopyableTables(ctx, unpublished, a.Mapping.TrustedOwners); err != nil {
				return err
			}
			if current.lacksRootOption() {
				return a.source.enableRootOption(ctx, current.publication)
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
		// An event trigger may have changed the settings or the role of this session, so the next attempt opens
		// another.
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

// checkCluster verifies, without a change to the cluster, that the schema can be extended, and that the stream
// belongs to a capture. It sets a.slotName.
func (a *attempt) checkCluster(ctx context.Context, current *catalog) error {
	if err := a.CheckSchema(ctx, current.listBindings()); err != nil {
		return err
	}
	if _, err := current.newManifest(); err != nil {
		return err
	}
	encoded, err := a.FetchCheckpoint(ctx)
	if err != nil {
		return err
	}
	saved, err := decodeCheckpoint(encoded)
	if err != nil {
		return fmt.Errorf("stream %q: %w; set another name in the mapping file", a.Mapping.Name, err)
	}
	a.IsMappingUnchanged = len(saved.manifest.tables) == len(current.tables) && !slices.ContainsFunc(current.tables, func(table *sourceTable) bool {
		return !table.hasDefinition(saved.manifest.tables[table.root.quotedName].Version.Definition)
	})
	return a.fetchSlotName(ctx)
}
