package archive

import (
	"context"
	"fmt"

	"github.com/bilmora/genpin/internal/backup"
)

// cachedPrefixCount prefixes stay in memory. All subscribers need the same, and the next one is read ahead, so that a
// segment takes each of them one request.
const cachedPrefixCount = 64

// loadPrefix returns the first prefixBytes of a segment, or all of it if it is shorter or the server ignores ranges.
func (a *Archive) loadPrefix(historyID uint64, key backup.Segment) ([]byte, error) {
	prefix, err, _ := a.loads.Do(fmt.Sprint("prefix ", key), func() (any, error) {
		prefix, isCached := a.prefixes.Get(key)
		if isCached {
			return prefix, nil
		}
		err := a.CallHistory(historyID, func(ctx context.Context, history *backup.History) (err error) {
			prefix, err = history.GetArchive(a.set).ReadSegmentRange(ctx, key, 0, prefixBytes)
			return err
		})
		if err == nil && len(prefix) <= prefixBytes {
			a.prefixes.Add(key, prefix)
		}
		return prefix, err
	})
	return prefix.([]byte), err
}

// prefetchPrefix starts loadPrefix for key, the successor of previous, unless that had to be read whole.
func (a *Archive) prefetchPrefix(historyID uint64, previous, key backup.Segment) {
	if a.prefixes.Contains(previous) && !a.prefixes.Contains(key) {
		go func() { _, _ = a.loadPrefix(historyID, key) }() // A subscriber that needs it gets the error.
	}
}
