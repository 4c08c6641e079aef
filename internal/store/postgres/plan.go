package postgres

import (
	"github.com/jackc/pgx/v5"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

type rowKey struct{ key, subkey string }

// newestVersion describes the newest version of a row. Its generation is 0 if the row has none.
type newestVersion struct {
	generation           uint64
	isBackfill, isDelete bool
	byteCount            int64
	// planIndex is the version's index in writePlan.versions, if the plan writes it.
	planIndex int
	isMark    bool
}

// writePlan computes the rows that one batch inserts, column by column.
type writePlan struct {
	// keys, subkeys and newest have one entry for each distinct row of the batch.
	indexByRow    map[rowKey]int
	keys, subkeys [][]byte
	newest        []newestVersion

	versions struct {
		keys, subkeys, values [][]byte
		generations           []int64
		backfillFlags         []bool
	}
	garbage struct {
		keys, subkeys                         [][]byte
		supersededAt, generations, byteCounts []int64
	}
	// liveBytes, supersededBytes and invalidCount are changes.
	liveBytes, supersededBytes, invalidCount int64
}

func newWritePlan(batch *genpinv1.CommitBatch) (*writePlan, error) {
	p := &writePlan{indexByRow: map[rowKey]int{}}
	for _, slice := range batch.Slices {
		err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			row := rowKey{string(mutation.Key), string(mutation.Subkey)}
			if _, isKnown := p.indexByRow[row]; !isKnown {
				p.indexByRow[row] = len(p.keys)
				p.keys, p.subkeys = append(p.keys, avoidNull(mutation.Key)), append(p.subkeys, avoidNull(mutation.Subkey))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	p.newest = make([]newestVersion, len(p.keys))
	return p, nil
}

// readNewestVersions takes the result for the rows from startIndex on.
func (p *writePlan) readNewestVersions(rows pgx.Rows, startIndex int) error {
	var index int
	var version newestVersion
	var valueLength *int64
	_, err := pgx.ForEachRow(rows, []any{&index, &version.generation, &version.isBackfill, &valueLength, &version.isMark}, func() error {
		index += startIndex
		version.byteCount = int64(len(p.keys[index]) + len(p.subkeys[index]))
		if version.isDelete = valueLength == nil; !version.isDelete {
			version.byteCount += *valueLength
		}
		p.newest[index] = version
		return nil
	})
	return err
}

func (p *writePlan) applyBatch(batch *genpinv1.CommitBatch, backfillGeneration uint64) error {
	for _, slice := range batch.Slices {
		err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			index := p.indexByRow[rowKey{string(mutation.Key), string(mutation.Subkey)}]
			if newest := p.newest[index]; !mutation.Backfill || newest.isBackfill || newest.generation <= backfillGeneration {
				p.addVersion(index, slice.Generation, mutation)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if slice.Control != nil {
			backfillGeneration = slice.Control.BackfillGeneration
		}
	}
	return nil
}

func (p *writePlan) addVersion(index int, generation uint64, mutation storekit.Mutation) {
	key, subkey, value := p.keys[index], p.subkeys[index], getValueColumn(mutation)
	previous, v, g := p.newest[index], &p.versions, &p.garbage
	next := newestVersion{
		generation: generation, isBackfill: mutation.Backfill, isDelete: mutation.Delete, isMark: storekit.IsMark(value),
		byteCount: int64(len(key) + len(subkey) + len(value)), planIndex: len(v.keys),
	}
	if previous.isMark {
		p.invalidCount--
	}
	if next.isMark {
		p.invalidCount++
	}
	if !previous.isDelete {
		p.liveBytes -= previous.byteCount
	}
	if !next.isDelete {
		p.liveBytes += next.byteCount
	}
	if previous.generation == generation {
		next.planIndex = previous.planIndex
		v.values[next.planIndex], v.backfillFlags[next.planIndex] = value, mutation.Backfill
		p.newest[index] = next
		return
	}
	p.newest[index] = next
	v.keys, v.subkeys, v.values = append(v.keys, key), append(v.subkeys, subkey), append(v.values, value)
	v.generations, v.backfillFlags = append(v.generations, int64(generation)), append(v.backfillFlags, mutation.Backfill)
	if previous.generation != 0 {
		g.keys, g.subkeys, g.byteCounts = append(g.keys, key), append(g.subkeys, subkey), append(g.byteCounts, previous.byteCount)
		g.supersededAt, g.generations = append(g.supersededAt, int64(generation)), append(g.generations, int64(previous.generation))
		p.supersededBytes += previous.byteCount
	}
}
