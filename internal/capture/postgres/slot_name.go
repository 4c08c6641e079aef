package postgres

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/bilmora/genpin/internal/capture"
)

const (
	maxSlotNameBytes = 63
	// historySuffixBytes and nameHashBytes include an underscore.
	historySuffixBytes = 1 + 16
	nameHashBytes      = 1 + 8
)

// FormatSlotName returns the name of the slot of stream in the cluster with historyID. No other cluster, and no
// restored one, has that history, so a slot of this name belongs to the stream whatever its position.
func FormatSlotName(stream string, historyID uint64) string {
	return fmt.Sprintf("%s_%016x", formatSlotPrefix(stream), historyID)
}

// formatSlotPrefix returns stream, with a hash in place of its end if it leaves no room for the history id.
func formatSlotPrefix(stream string) string {
	const maxPrefixBytes = maxSlotNameBytes - historySuffixBytes
	if len(stream) <= maxPrefixBytes {
		return stream
	}
	return fmt.Sprintf("%s_%08x", stream[:maxPrefixBytes-nameHashBytes], uint32(xxhash.Sum64String(stream)))
}

// fetchSlotName sets a.slotName.
func (a *attempt) fetchSlotName(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, a.CallTimeout)
	defer cancel()
	historyID, err := a.Client.GetHistoryID(ctx)
	if err != nil {
		return fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	if historyID == 0 {
		return fmt.Errorf("%w: the outbox runs an earlier release; capture starts once it is upgraded",
			capture.ErrTransient)
	}
	a.slotName = FormatSlotName(a.Mapping.Name, historyID)
	return nil
}

// reportUnusedSlots logs each inactive slot that a capture of the same name has created for another history, once, and
// returns the report of one of them, or "". Capture drops none of them, because that cluster may still exist.
func (a *attempt) reportUnusedSlots(ctx context.Context) (report string, err error) {
	var names []string
	err = a.source.connection.QueryRow(ctx, `SELECT ARRAY(SELECT slot_name::text FROM pg_replication_slots
		WHERE NOT active AND database = current_database() AND slot_name <> $1
			AND (slot_name = $2 OR slot_name ~ $3) ORDER BY 1)`,
		a.slotName, a.Mapping.Name, "^"+formatSlotPrefix(a.Mapping.Name)+"_[0-9a-f]{16}$").Scan(&names)
	for _, name := range names {
		report = fmt.Sprintf("an unused replication slot retains WAL, as after a restore of the cluster; "+
			"unless another cluster needs it, run SELECT pg_drop_replication_slot('%s')", name)
		if !a.reportedSlots[name] {
			a.reportedSlots[name] = true
			a.Logger.Warn(report)
		}
	}
	return report, err
}
