package direct

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// BufferPool recycles message buffers without clearing them. gRPC's own pool clears a whole buffer on every use,
// which is 1 MiB for a message of 33 KiB.
var BufferPool mem.BufferPool = &bufferPool{}

// maxPooledSizeExponent keeps buffers above 16 MiB, which are rare, out of the pool.
const maxPooledSizeExponent = 24

// bufferPool has one pool for each power of two.
type bufferPool [maxPooledSizeExponent + 1]sync.Pool

func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1) - 1))
	if exponent > maxPooledSizeExponent {
		return new(make([]byte, length))
	}
	if buffer, ok := p[exponent].Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

func (p *bufferPool) Put(buffer *[]byte) {
	// A pooled buffer counts as live heap. One of a size that Get does not reuse would raise the goal of every collection.
	if capacity := cap(*buffer); capacity > 0 && capacity <= 1<<maxPooledSizeExponent {
		p[bits.Len(uint(capacity))-1].Put(buffer)
	}
}
