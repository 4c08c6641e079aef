package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// copyProgress is the resume position of a staged copy. The staged parts have the slot's changes before Position, and
// every row before Cursor as it was there.
//
// A snapshot ends with its connection, so a later attempt takes a new one. It replays the slot up to that for all
// tables, which puts or deletes every row that has changed or moved, and then reads the rows from Cursor on. What was
// staged after the progress is either still right, or is overwritten by the replay.
type copyProgress struct {
	Position    pglogrepl.LSN `json:"position"`
	ServerStart int64         `json:"server_start"`
	// CatalogHash covers the versions of the tables, and so their files, within which an unchanged row keeps its block.
	CatalogHash uint64 `json:"catalog_hash"`
	// IsCopied and KeyDigests have an element for each table. A digest leaves out the rows of a copied table.
	IsCopied   []bool              `json:"is_copied"`
	KeyDigests []mapping.KeyDigest `json:"key_digests"`
	Cursor     copyCursor          `json:"cursor"`
}

// copyCursor is a block of one of a plan's copied leaves, which are numbered in order.
type copyCursor struct {
	LeafIndex int   `json:"leaf_index"`
	Block     int64 `json:"block"`
}

func (c copyCursor) isBefore(other copyCursor) bool {
	return cmp.Or(cmp.Compare(c.LeafIndex, other.LeafIndex), cmp.Compare(c.Block, other.Block)) < 0
}

func (c *catalog) hashVersions() uint64 { return hashValues(c.versions) }

// newCopyProgress returns the progress of a copy that has replayed the slot up to state, and has not added a row to it.
func newCopyProgress(p *plan, state checkpoint) copyProgress {
	progress := copyProgress{
		Position: state.Position, ServerStart: state.History.UnixMicroseconds, CatalogHash: p.hashVersions(),
		IsCopied: p.listCopiedFlags(), Cursor: p.stagedCursor,
	}
	for _, table := range p.tables {
		progress.KeyDigests = append(progress.KeyDigests, state.keyDigests[table.root.quotedName])
	}
	return progress
}

func (p copyProgress) encode() []byte {
	encoded, _ := json.Marshal(p) // It cannot fail for integers and booleans.
	return encoded
}

// resumeCopy continues the interrupted copy, or discards it.
func (a *attempt) resumeCopy(ctx context.Context, slot *replicationSlot, current *catalog) error {
	const changedCatalogCause = "the mapping or a mapped table has changed"
	discardCopy := func(cause string) error {
		a.Logger.Info("discarding an interrupted copy", "cause", cause)
		return a.discardTransaction(ctx)
	}
	var progress copyProgress
	switch {
	case json.Unmarshal(a.writer.GetResumePosition(), &progress) != nil:
		return discardCopy("another version has staged it")
	case progress.ServerStart != a.source.serverStart:
		return discardCopy("the source has restarted or failed over, so it may lack rows that were copied")
	case slot == nil || slot.isInvalid || slot.confirmedPosition > progress.Position:
		return discardCopy("the replication slot lacks the changes since its snapshot")
	case current.hashVersions() != progress.CatalogHash:
		return discardCopy(changedCatalogCause)
	}
	p := a.newPlanWithCauses(current, func(table *sourceTable) string {
		if progress.IsCopied[slices.Index(current.tables, table)] {
			return "its copy was interrupted"
		}
		return ""
	})
	if !slices.Equal(p.listCopiedFlags(), progress.IsCopied) {
		return discardCopy("it lacks a table that needs a copy")
	}
	p.isResumed = true
	p.stagedCursor = progress.Cursor
	leftovers, err := a.prepareCopy(ctx, p)
	if err != nil {
		return err
	}
	taken, err := a.takeSnapshot(ctx, p, false)
	if err != nil {
		return err
	}
	// With the same versions, p also describes the snapshot.
	if taken.catalog.hashVersions() != progress.CatalogHash {
		return discardCopy(changedCatalogCause)
	}
	state := &a.writer.checkpoint
	for index, table := range p.tables {
		state.keyDigests[table.root.quotedName] = progress.KeyDigests[index]
	}
	state.setSnapshot(progress.Position, progress.ServerStart)
	a.Logger.Info("resuming an interrupted copy", "position", progress.Position.String())
	return a.copyTables(ctx, p, taken, leftovers)
}
