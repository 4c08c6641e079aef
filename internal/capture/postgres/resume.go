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
// A snapshot ends with its connection, so a later attempt takes a new one. It replays the slot up to that for all tables,
// which puts or deletes every row that has changed or moved, and then reads the rows from Cursor on. What was staged
// after the progress is either still right, or is overwritten by the replay.
type copyProgress struct {
	Position    pglogrepl.LSN `json:"position"`
	ServerStart int64         `json:"server_start"`
	// CatalogHash covers the versions of the tables, and so their files, within which an unchanged row keeps its block.
	CatalogHash uint64 `json:"catalog_hash"`
	// TableOIDs, IsCopied and KeyDigests have an element for each table. A digest leaves out the rows of the copied leaves.
	// Earlier releases omit TableOIDs.
	TableOIDs  []uint32            `json:"table_oids"`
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
	progress := copyProgress{Position: state.Position, ServerStart: state.History.UnixMicroseconds, CatalogHash: p.hashVersions(), Cursor: p.stagedCursor}
	for _, table := range p.tables {
		progress.TableOIDs = append(progress.TableOIDs, table.root.oid)
		progress.IsCopied = append(progress.IsCopied, table.copyCause != "")
		progress.KeyDigests = append(progress.KeyDigests, state.keyDigests[table.root.quotedName])
	}
	return progress
}

func (p copyProgress) encode() []byte {
	encoded, _ := json.Marshal(p) // It cannot fail for integers and booleans.
	return encoded
}

// mayReplayTables reports whether resuming the copy at resumePosition could take changes of one of tables from the slot.
func mayReplayTables(resumePosition []byte, tables []*sourceTable) bool {
	var progress copyProgress
	if json.Unmarshal(resumePosition, &progress) != nil || progress.TableOIDs == nil {
		return len(resumePosition) > 0
	}
	return slices.ContainsFunc(tables, func(table *sourceTable) bool { return slices.Contains(progress.TableOIDs, table.root.oid) })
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
	if err := a.source.checkStandbySlots(ctx, a.Mapping.Name); err != nil {
		return err
	}
	state := &a.writer.checkpoint
	newResumedPlan := func(described *catalog) *plan {
		return newPlan(state.manifest, described, func(table *sourceTable) string {
			if progress.IsCopied[slices.Index(described.tables, table)] {
				return "its copy was interrupted"
			}
			return ""
		})
	}
	var contendedLeaves []*member
	if a.hasContendedLeaves {
		contendedLeaves = newResumedPlan(current).listCopiedLeaves()
	}
	taken, err := a.takeSnapshot(ctx, current, false, contendedLeaves)
	if err != nil {
		return err
	}
	if taken.catalog.hashVersions() != progress.CatalogHash {
		return discardCopy(changedCatalogCause)
	}
	p := newResumedPlan(taken.catalog)
	if !slices.EqualFunc(p.tables, progress.IsCopied, func(table *tablePlan, isCopied bool) bool { return isCopied == (table.copyCause != "") }) {
		return discardCopy("another version has staged it with fewer tables")
	}
	p.isResumed = true
	p.stagedCursor = progress.Cursor
	replacedDigest := a.takeReplacedDigest(p)
	for index, table := range p.tables {
		state.keyDigests[table.root.quotedName] = progress.KeyDigests[index]
	}
	state.setSnapshot(progress.Position, progress.ServerStart)
	a.Logger.Info("resuming an interrupted copy", "position", progress.Position.String())
	return a.copyTables(ctx, p, taken, replacedDigest)
}
