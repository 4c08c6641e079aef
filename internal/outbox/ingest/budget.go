package ingest

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// A waiting request is charged requestOverheadBytes for its call, and at least minEventBytes for each decoded event.
	requestOverheadBytes = 16 << 10
	minEventBytes        = 128

	// The deferred fields of at most maxDecodingBytes are decoded at once. Those below minCountedDecodingBytes are not
	// counted: they are released within a time slice, so the number of processors bounds them.
	maxDecodingBytes        = 2 * limits.MaxValueBytes
	minCountedDecodingBytes = 16 << 10

	// A request's charge covers a body of maxUncountedExpansion times its size.
	maxUncountedExpansion = 2
	expansionStepBytes    = 64 << 10
)

// ComputeCharge returns what a waiting request of size bytes counts towards a limit.
func ComputeCharge(size, eventCount int) int {
	return requestOverheadBytes + max(size, eventCount*minEventBytes)
}

// CountEvents counts an empty transaction as one event.
func CountEvents(request *genpinv1.AppendRequest) int {
	count := len(request.Part.GetEvents())
	for _, transaction := range request.Transactions {
		count += max(len(transaction.GetEvents()), 1)
	}
	return count
}

// Budget bounds the memory that the Encoders of a node use beyond the charges of their requests. It is safe for concurrent use.
type Budget struct {
	decodingBytes *semaphore.Weighted
	// expansionBytes is indexed by the store of a chunk, and 0 for appends, because chunks wait for as long as their store is behind.
	expansionBytes [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Int64
}

// NewBudget returns the Budget of one node.
func NewBudget() *Budget { return &Budget{decodingBytes: semaphore.NewWeighted(maxDecodingBytes)} }

// acquireDecoding waits only for computation. It returns the argument of releaseDecoding.
func (b *Budget) acquireDecoding(size int) (weight int64) {
	if size < minCountedDecodingBytes {
		return 0
	}
	weight = int64(min(size, maxDecodingBytes))
	_ = b.decodingBytes.Acquire(context.Background(), weight) // It cannot fail without a deadline.
	return weight
}

func (b *Budget) releaseDecoding(weight int64) {
	if weight > 0 {
		b.decodingBytes.Release(weight)
	}
}

// expansion is the part of one Encoder's body that exceeds what its request's charge covers. A sparse row of a wide feature
// group, or an erasure for many shards, is stored in hundreds of times its size.
type expansion struct {
	totalBytes *atomic.Int64
	request    interface{ SizeVT() int }
	// requestBytes is 0 until it has been computed.
	requestBytes  int
	reservedBytes int64
}

func (x *expansion) getRequestBytes() int {
	if x.requestBytes == 0 {
		x.requestBytes = x.request.SizeVT()
	}
	return x.requestBytes
}

func (x *expansion) reserveBody(size int64) *apierror.Error {
	if size <= requestOverheadBytes {
		return nil
	}
	coveredBytes := maxUncountedExpansion * int64(ComputeCharge(x.getRequestBytes(), 0))
	missingBytes := size - coveredBytes - x.reservedBytes
	if missingBytes <= 0 {
		return nil
	}
	missingBytes += expansionStepBytes
	x.reservedBytes += missingBytes
	if x.totalBytes.Add(missingBytes) > limits.MaxQueuedAppendBytes {
		x.releaseBytes()
		return apierror.New(apierror.Overloaded, "events: the node has %d bytes of encoded mutations queued, which is its limit",
			limits.MaxQueuedAppendBytes).With(apierror.KeyField, "events")
	}
	return nil
}

func (x *expansion) releaseBytes() {
	if x.reservedBytes > 0 {
		x.totalBytes.Add(-x.reservedBytes)
		x.reservedBytes = 0
	}
}
