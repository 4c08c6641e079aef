package entry

import (
	"fmt"

	"github.com/bilmora/genpin/internal/replication"
)

// VisitLog calls visit for the entries of group from offset first to at most last, about maxBytes of them,
// and returns the offset that follows. visit must not retain the Entry, but may retain its parts.
func VisitLog(group *replication.Group, first, last uint64, maxBytes int, visit func(offset uint64, decoded *Entry) error) (next uint64, err error) {
	entries, err := group.ReadEntries(first, last, maxBytes)
	if err != nil {
		return 0, err
	}
	var decoded Entry
	for _, logEntry := range entries {
		if len(logEntry.Data) == 0 {
			continue
		}
		if err = decoded.Decode(logEntry.Data); err == nil {
			err = visit(logEntry.Index, &decoded)
		}
		if err != nil {
			return 0, fmt.Errorf("entry %d: %w", logEntry.Index, err)
		}
	}
	return first + uint64(len(entries)), nil
}
