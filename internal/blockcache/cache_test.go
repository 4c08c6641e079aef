package blockcache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createBlock(key uint64) []byte { return bytes.Repeat([]byte{byte(key)}, 100+int(key%200)) }

func TestFrequentBlocksOutlastAScan(t *testing.T) {
	t.Parallel()
	const capacityBytes, frequentCount = 1 << 20, 100
	cache := New(capacityBytes)
	defer cache.Close()
	missCount := 0
	for step := range uint64(50_000) {
		cache.Add(frequentCount+1+step, createBlock(step), 0)
		key := 1 + step%frequentCount
		if _, isCached := cache.AppendBlock(nil, key); !isCached {
			missCount++
			cache.Add(key, createBlock(key), 0)
		}
		require.LessOrEqual(t, cache.GetUsedBytes(), int64(capacityBytes))
	}
	require.Less(t, missCount, 2*frequentCount)
	require.Greater(t, cache.GetUsedBytes(), int64(capacityBytes*9/10))
	for key := range uint64(frequentCount + 50_000) {
		cache.Remove(key + 1)
	}
	require.Zero(t, cache.GetUsedBytes())
}

func TestConcurrentReadsReturnTheirOwnBlock(t *testing.T) {
	t.Parallel()
	cache := New(64 << 10)
	defer cache.Close()
	var running sync.WaitGroup
	for seed := range uint64(4) {
		running.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 20_000 {
				key := 1 + random.Uint64N(1000)
				block, isCached := cache.AppendBlock(nil, key)
				switch {
				case !isCached:
					cache.Add(key, createBlock(key), 0)
				case !bytes.Equal(createBlock(key), block):
					assert.Failf(t, "wrong block", "key %d", key)
				case key%8 == 0:
					cache.Remove(key)
				}
			}
		})
	}
	running.Wait()
}
