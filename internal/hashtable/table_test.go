package hashtable

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTableMatchesMapWhileGrowingAndShrinking(t *testing.T) {
	t.Parallel()
	const keyCount = 100_000
	var table Table
	defer table.Clear()
	expected := map[uint64]uint64{}
	random := rand.New(rand.NewPCG(1, 0))
	for _, deletePercent := range []int{5, 98} {
		for range 3 * keyCount {
			key := 1 + random.Uint64N(keyCount)
			if random.IntN(100) >= deletePercent {
				expected[key] = random.Uint64()
				table.Set(key, expected[key])
			} else if actual := table.Delete(key); actual != expected[key] {
				t.Fatalf("Delete(%d) returned %d, expected %d", key, actual, expected[key])
			} else {
				delete(expected, key)
			}
		}
		actual := map[uint64]uint64{}
		table.VisitAll(func(key, value uint64) { actual[key] = value })
		require.Equal(t, expected, actual)
		require.Equal(t, len(expected), table.Len())
		for key := range uint64(keyCount) {
			if table.Get(key+1) != expected[key+1] {
				t.Fatalf("Get(%d) returned %d, expected %d", key+1, table.Get(key+1), expected[key+1])
			}
		}
		require.LessOrEqual(t, table.GetAllocatedBytes(), int64(max(25*len(expected), stripeCount*maxHeapSlots*slotBytes)))
	}
}

func TestReadersFindAnEntryWhileOthersChange(t *testing.T) {
	t.Parallel()
	const stableCount, changedCount = 1000, 100_000
	var table Table
	defer table.Clear()
	for key := range uint64(stableCount) {
		table.Set(key+1, key+1)
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		for index := range uint64(2 * changedCount) {
			if key := 1 + index%stableCount; table.Get(key) != key {
				assert.Failf(t, "a stable entry is missing", "key %d", key)
				return
			}
		}
	})
	for key := range uint64(changedCount) {
		table.Set(stableCount+1+key, 1)
	}
	for key := range uint64(changedCount) {
		table.Delete(stableCount + 1 + key)
	}
}

// All keys after the first ones fall into one stripe, which outgrows the table during its resizes.
func TestUnevenStripesKeepTheirEntries(t *testing.T) {
	t.Parallel()
	const evenCount, unevenCount = 80_000, 4000
	var table Table
	defer table.Clear()
	var keys []uint64
	for key := uint64(1); len(keys) < evenCount+unevenCount; key++ {
		if len(keys) < evenCount || getStripeIndex(key) == stripeCount-1 {
			keys = append(keys, key)
			table.Set(key, key)
		}
	}
	for _, key := range keys {
		if actual := table.Delete(key); actual != key {
			t.Fatalf("Delete(%d) returned %d", key, actual)
		}
	}
	require.Zero(t, table.Len())
}
