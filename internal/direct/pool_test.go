package direct

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/mem"
)

func TestBufferPoolServesBuffersThatItDidNotAllocate(t *testing.T) {
	pool := &bufferPool{}
	for _, capacity := range []int{0, 1, 1000, 1024, 1025, 2047} {
		pool.Put(new(make([]byte, 0, capacity)))
		for _, length := range []int{0, 1, 512, 1024, 2048, 1<<maxPooledSizeExponent + 1} {
			assert.Len(t, *pool.Get(length), length)
		}
	}
}

func TestBufferPoolDropsBuffersAboveItsLargestSize(t *testing.T) {
	pool := &bufferPool{}
	// Under the race detector, a sync.Pool drops some of its values.
	for range 8 {
		pool.Put(pool.Get(1<<maxPooledSizeExponent + 1))
	}
	for exponent := range pool {
		isEmpty := pool[exponent].Get() == nil
		assert.True(t, isEmpty, "the pool of exponent %d retains a buffer", exponent)
	}
}

func BenchmarkBufferPool(b *testing.B) {
	for name, pool := range map[string]mem.BufferPool{"grpc": mem.DefaultBufferPool(), "genpin": BufferPool} {
		for _, size := range []int{7 << 10, 33 << 10, 256 << 10} {
			b.Run(fmt.Sprintf("pool=%s/size=%d", name, size), func(b *testing.B) {
				message := make([]byte, size)
				for b.Loop() {
					buffer := pool.Get(size)
					copy(*buffer, message)
					pool.Put(buffer)
				}
			})
		}
	}
}
