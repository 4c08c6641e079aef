// Package read is the content of one GetContext call: it decodes the request, turns it into store queries at one
// generation, combines their results and encodes the response. It does no I/O, except in FetchSchema.
//
// A Read has one owner at a time: its caller until it is submitted, a loop until it is delivered, then its caller again.
package read

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// overheadBytes is about the memory of a read besides its request and results.
	overheadBytes = 4 << 10
	// maxPooledBufferBytes keeps the buffers of unusually large reads out of the pool.
	maxPooledBufferBytes = 32 << 10
	// clientIndexSizeDivisor gives the default document_cache_size an index of 4 million bodies.
	clientIndexSizeDivisor = 64
)

// Factory creates and recycles the reads of one gateway. It is safe for concurrent use.
type Factory struct {
	config  *cluster.Config
	schemas SchemaSource
	tokens  token.Codec
	pool    sync.Pool
	// clientIndex is shared by all loops, so that the streams of a process count as one client.
	clientIndex *cache.ClientIndex
}

// NewFactory returns the Factory of a gateway of config.
func NewFactory(config *cluster.Config, schemas SchemaSource) *Factory {
	f := &Factory{config: config, schemas: schemas, tokens: token.NewCodec(config.ClusterID)}
	f.clientIndex = cache.NewClientIndex(int(config.DocumentCacheSize / clientIndexSizeDivisor))
	f.pool.New = func() any { return &Read{factory: f, Done: make(chan struct{}, 1)} }
	return f
}

// Span is an interval on the gateway's clock. It is zero if it never began.
type Span struct {
	Start time.Duration
	End   time.Duration
}

// Delays describes what delayed a read in the loop that delivered it with ErrOversized.
type Delays struct {
	// SaturatedAt and RoundQueuedAt are when a read, and a round of a walk, last waited in the queues of that loop.
	SaturatedAt   time.Duration
	RoundQueuedAt time.Duration
	// WaitTime is how long the read waited for its generation. WaitErr explains that, if it took over half of the timeout.
	WaitTime time.Duration
	WaitErr  *apierror.Error
}

// Header is the part of a Read that other packages use.
type Header struct {
	// These fields belong to the caller.
	ID          uint64
	Traceparent string
	// CallerName is that of the caller's token, or empty.
	CallerName  string
	UnsentBytes int
	IsPing      bool
	// GateDelay is how long the request waited behind those of other streams before the gateway read it.
	GateDelay time.Duration
	// IsLate is set if the request used over half of its timeout before the gateway read it.
	IsLate bool
	// IsJSON makes the response's FeatureGroup.values JSON, for a caller that converts the rest with ResponseFormat.
	IsJSON bool

	// Pin is as the request gives it.
	Pin      selection.Pin
	Deadline time.Duration
	// EarlierDelays is zero while the read is in its first loop.
	EarlierDelays Delays

	// The remaining fields are the outcome. A Read that has Err before it is submitted is only delivered.
	Err        *apierror.Error
	Generation uint64
	Grant      selection.Grant
	Span       Span
	// ShouldThrottle is set if the caller has more than its share of an overloaded loop.
	ShouldThrottle bool
	// ReadsOtherSites is the router's as of the answer.
	ReadsOtherSites bool
	// StoreSpans are those of the last attempt, indexed like cluster.StoreKinds.
	StoreSpans [fanout.StoreCount]Span
}

// Read is one GetContext call. It is pooled, and its buffers keep their memory.
type Read struct {
	Header
	// IsCanceled may be set by the caller at any time before the delivery.
	IsCanceled atomic.Bool
	// Done is for the caller's use. It has room for one value, and must be empty at Release.
	Done chan struct{}

	factory *Factory
	// schema is that of Generation, once the delivered read has been checked against it.
	schema *schema.Index
	// hasDroppedValues is set if the stored rows have a group or a column that schema may have dropped, or a slot other
	// than an active first one.
	hasDroppedValues bool
	request
	attempt
}

// NewEmpty returns a read of nothing but a generation, which arrived at now. A timeout of 0 means the default.
func (f *Factory) NewEmpty(now, timeout time.Duration) *Read {
	r := f.pool.Get().(*Read)
	r.Span.Start = now
	r.Deadline = now + LimitTimeout(timeout)
	return r
}

// LimitTimeout returns the timeout that applies to a read with the requested one, for which 0 means the default.
func LimitTimeout(requested time.Duration) time.Duration {
	if requested <= 0 {
		return limits.DefaultReadTimeout
	}
	return min(requested, limits.MaxReadTimeout)
}

// Decode is NewEmpty for a copy of an encoded GetContextRequest. It sets Err if that is invalid.
func (f *Factory) Decode(encoded []byte, now, timeout time.Duration) *Read {
	r := f.NewEmpty(now, timeout)
	if len(encoded) > limits.MaxReadRequestBytes {
		r.Err = apierror.NewLimitExceeded("request", len(encoded), limits.MaxReadRequestBytes, "bytes")
		return r
	}
	r.encoded = append(r.encoded, encoded...)
	r.Err = r.decodeRequest()
	if r.Err == nil {
		r.Err = r.checkRequest()
	}
	return r
}

// GetEncodedRequest returns the request, which is valid until Release.
func (r *Read) GetEncodedRequest() []byte { return r.encoded }

// CheckGrant sets CallerName, and Err unless grant permits the decoded read.
func (r *Read) CheckGrant(grant *security.Grant) {
	r.CallerName = grant.GetName()
	if r.Err == nil {
		r.Err = grant.AdmitRead(r.hasFeatures, r.featureQuery.Groups)
	}
}

// GetRetainedBytes estimates the memory that the read holds, or will once it is complete.
func (r *Read) GetRetainedBytes() int {
	// Decoded names and values take about as much again as their encoding.
	return overheadBytes + 2*len(r.encoded) + r.getPayloadSize() + r.featureNameBytes + r.documents.own.getByteCount()
}

// Release recycles the read.
func (r *Read) Release() {
	r.Header = Header{}
	r.schema = nil
	r.hasDroppedValues = false
	r.IsCanceled.Store(false)
	r.resetRequest()
	r.DiscardResults()
	r.factory.pool.Put(r)
}

// DiscardResults frees the results of an attempt that has been stopped.
func (r *Read) DiscardResults() {
	r.features = wire.Recycle(r.features, maxPooledBufferBytes)
	r.walker.DiscardPage(maxPooledBufferBytes)
	r.entities = slices.Delete(r.entities, 0, len(r.entities))
	r.unmergedFeatureBytes = 0
	r.featureNameBytes = 0
	r.pageParts = nil
	r.filterWalker = nil
	r.documents.reset()
}
