package postgres

import (
	"context"
)

// upgradeSlot moves the slot of a checkpoint of format 1 or 2, which has just the stream's name, to a.slotName.
// PostgreSQL cannot rename a slot, so it copies that one with its position, and then drops it. Each step can be
// repeated until a checkpoint of the current format is saved. A slot that may be another consumer's is left to
// reportUnusedSlots.
func (a *attempt) upgradeSlot(ctx context.Context) error {
	saved := a.writer.submitted
	if saved.Format == checkpointFormat {
		return nil
	}
	previous, err := a.source.findSlot(ctx, a.Mapping.Name)
	if err != nil || previous == nil || !a.source.ownsUnsuffixedSlot(previous, saved) {
		return err
	}
	if !previous.isInvalid {
		if err := a.copyUnsuffixedSlot(ctx); err != nil {
			return err
		}
	}
	if err := a.source.dropSlot(ctx, a.Mapping.Name, previous); err != nil {
		return err
	}
	a.Logger.Info("renamed the replication slot of an earlier release", "from", a.Mapping.Name, "to", a.slotName)
	return nil
}

// ownsUnsuffixedSlot reports whether slot can be that of saved. Earlier releases created and confirmed their slot only
// after they had saved its position.
func (s *source) ownsUnsuffixedSlot(slot *replicationSlot, saved checkpoint) bool {
	isSameDatabase := saved.Database == s.database || saved.Database == databaseID{SystemID: s.database.SystemID}
	maxPosition := max(saved.HighestPosition, saved.History.EndPosition)
	return isSameDatabase && !slot.isForeign && slot.confirmedPosition <= maxPosition
}

func (a *attempt) copyUnsuffixedSlot(ctx context.Context) error {
	existing, err := a.source.findSlot(ctx, a.slotName)
	if err != nil {
		return err
	}
	connection, _, err := a.source.connectReplication(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if existing == nil {
		if err := copySlot(ctx, connection, a.Mapping.Name, a.slotName); err != nil {
			return err
		}
	} else if existing.isInvalid {
		return nil
	}
	return enableSlotFailover(ctx, connection, a.slotName, a.source.serverVersion)
}
