package mvcctest

import (
	"maps"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// model is the reference implementation: it never discards a version.
type model struct {
	// versions maps key and subkey to versions in ascending generation order.
	versions map[string]map[string][]mvcc.Version
	// backfillBegin is the open backfill's begin generation, or 0.
	backfillBegin uint64
}

func newModel() *model { return &model{versions: map[string]map[string][]mvcc.Version{}} }

func (m *model) apply(generation uint64, mutation mvcc.Mutation) (applied bool) {
	key, subkey := string(mutation.Key), string(mutation.Subkey)
	versions := m.versions[key][subkey]
	if len(versions) > 0 {
		newest := versions[len(versions)-1]
		if mutation.Backfill && !newest.Backfill && newest.Generation > m.backfillBegin {
			return false
		}
		if newest.Generation == generation {
			versions = versions[:len(versions)-1]
		}
	}
	if m.versions[key] == nil {
		m.versions[key] = map[string][]mvcc.Version{}
	}
	m.versions[key][subkey] = append(versions, mvcc.Version{Mutation: mutation, Generation: generation})
	return true
}

// get returns a row with generation 0 if the subkey is absent.
func (m *model) get(key, subkey string, generation uint64) row {
	for _, version := range slices.Backward(m.versions[key][subkey]) {
		if version.Generation > generation {
			continue
		}
		if version.Delete {
			break
		}
		return row{subkey, string(version.Value), version.Generation}
	}
	return row{subkey: subkey}
}

func (m *model) scan(key string, generation uint64, options mvcc.ScanOptions) (rows []row, more bool) {
	byteCount := 0
	for _, subkey := range slices.Sorted(maps.Keys(m.versions[key])) {
		found := m.get(key, subkey, generation)
		if found.generation == 0 || !strings.HasPrefix(subkey, string(options.Prefix)) || options.HasAfter && subkey <= string(options.After) {
			continue
		}
		if options.Limit > 0 && len(rows) == options.Limit || options.ByteLimit > 0 && byteCount >= options.ByteLimit {
			return rows, true
		}
		rows = append(rows, found)
		byteCount += len(found.subkey) + len(found.value)
	}
	return rows, false
}

// getCollectedStatistics returns the statistics after all history is collected.
func (m *model) getCollectedStatistics() (statistics mvcc.Statistics) {
	for key, subkeys := range m.versions {
		versionCount := statistics.VersionCount
		for subkey, versions := range subkeys {
			if newest := versions[len(versions)-1]; !newest.Delete {
				statistics.VersionCount++
				statistics.LiveBytes += int64(len(key) + len(subkey) + len(newest.Value))
				if storewire.IsMark(newest.Value) {
					statistics.MarkCount++
				}
			}
		}
		if statistics.VersionCount > versionCount {
			statistics.KeyCount++
		}
	}
	return statistics
}
