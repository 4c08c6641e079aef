package cache

import "github.com/bilmora/genpin/internal/hashindex"

const partitionBits = 8

// locationTable maps keys to bodies. Its partitions grow one at a time, because doubling one table of half a million
// bodies would stop every loop for about 100 ms.
type locationTable [1 << partitionBits]hashindex.Table[bodyLocation]

func newLocationTable() *locationTable {
	t := new(locationTable)
	for index := range t {
		t[index] = hashindex.New[bodyLocation]()
	}
	return t
}

// getPartition uses the highest bits of key, and a partition the lowest.
func (t *locationTable) getPartition(key uint64) *hashindex.Table[bodyLocation] {
	return &t[key>>(64-partitionBits)]
}

func (t *locationTable) Prefetch(key uint64) { t.getPartition(key).Prefetch(key) }

func (t *locationTable) Get(key uint64) (bodyLocation, bool) { return t.getPartition(key).Get(key) }

func (t *locationTable) Put(key uint64, location bodyLocation) {
	t.getPartition(key).Put(key, location)
}

func (t *locationTable) Delete(key uint64) { t.getPartition(key).Delete(key) }
