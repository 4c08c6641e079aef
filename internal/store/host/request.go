package host

import (
	"cmp"
	"context"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/walk"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

const (
	// maxBatchItems bounds the lookups, point reads, searches and walks of one request together.
	maxBatchItems = 4 << 20
	// maxPooledItems and maxPooledRequestBytes keep the slices of an unusually large request out of the pool.
	maxPooledItems        = 16 << 10
	maxPooledRequestBytes = 1 << 20
)

// readBatch is a decoded StoreReadRequest and the encoder of its response. It aliases the encoded request, and
// decoding lookups into a reused readBatch allocates nothing.
type readBatch struct {
	// request is a reusable buffer for the encoded request.
	request  []byte
	id       uint64
	lookups  []storekit.Lookup
	searches []*genpinv1.SearchQuery
	// walks are encoded.
	walks [][]byte
	// subkeys holds the Subkeys of all lookups.
	subkeys          [][]byte
	newestGeneration uint64
	acceptsParts     bool
	// searchTimeout is 0 if the request has none. searchContext is nil unless the batch has one, and its own goroutine.
	searchTimeout time.Duration
	searchContext context.Context
	canceledIDs   []uint64

	results storekit.Results
	attempt readAttempt
	// walkRunner is nil until a walk needs it.
	walkRunner *walk.Runner
}

var batchPool = sync.Pool{New: func() any { return new(readBatch) }}

func (b *readBatch) releaseToPool() {
	if max(cap(b.lookups), cap(b.subkeys), cap(b.searches), cap(b.walks)) > maxPooledItems || cap(b.request) > maxPooledRequestBytes {
		return
	}
	clear(b.searches)
	b.id = 0
	b.newestGeneration = 0
	b.acceptsParts = false
	b.searchTimeout = 0
	b.searchContext = nil
	b.canceledIDs = nil
	b.attempt.session.Reset()
	b.lookups = b.lookups[:0]
	b.subkeys = b.subkeys[:0]
	b.searches = b.searches[:0]
	b.walks = b.walks[:0]
	b.results.Reset(nil)
	batchPool.Put(b)
}

func (b *readBatch) getWalkRunner() *walk.Runner {
	if b.walkRunner == nil {
		b.walkRunner = new(walk.Runner)
	}
	return b.walkRunner
}

func (b *readBatch) getItemCount() int {
	return len(b.lookups) + len(b.subkeys) + len(b.searches) + len(b.walks) + len(b.canceledIDs)
}

func (b *readBatch) decodeRequest(encoded []byte) error {
	var err error
	fields := wire.Reader{Rest: encoded}
	for err == nil && b.getItemCount() <= maxBatchItems && fields.Next() {
		switch fields.Number {
		case storewire.RequestID:
			b.id = fields.Integer
		case storewire.RequestAcceptsParts:
			b.acceptsParts = fields.Integer != 0
		case storewire.RequestSearchTimeoutMs:
			b.searchTimeout = time.Duration(uint32(fields.Integer)) * time.Millisecond
		case storewire.RequestCanceledIDs:
			b.canceledIDs = append(b.canceledIDs, fields.Integer)
		case storewire.RequestLookups:
			err = b.decodeLookup(fields.Bytes)
		case storewire.RequestWalks:
			b.walks = append(b.walks, fields.Bytes)
			b.newestGeneration = max(b.newestGeneration, storewire.GetWalkGeneration(fields.Bytes))
		case storewire.RequestSearches:
			query := &genpinv1.SearchQuery{}
			err = query.UnmarshalVTUnsafe(fields.Bytes)
			b.searches = append(b.searches, query)
			b.newestGeneration = max(b.newestGeneration, query.Generation)
		}
	}
	if err = cmp.Or(err, fields.GetError()); err != nil {
		return apierror.New(apierror.InvalidArgument, "the StoreReadRequest is malformed: %v", err)
	}
	if b.getItemCount() > maxBatchItems {
		return apierror.New(apierror.LimitExceeded, "the StoreReadRequest has more than %d lookups, subkeys, searches and walks", maxBatchItems)
	}
	return nil
}

func (b *readBatch) decodeLookup(encoded []byte) error {
	var lookup storekit.Lookup
	firstSubkey := len(b.subkeys)
	fields := wire.Reader{Rest: encoded}
	for len(b.subkeys) <= maxBatchItems && fields.Next() {
		switch fields.Number {
		case storewire.LookupGeneration:
			lookup.Generation = fields.Integer
		case storewire.LookupKey:
			lookup.Key = fields.Bytes
		case storewire.LookupSubkeys:
			b.subkeys = append(b.subkeys, fields.Bytes)
		case storewire.LookupScanLimit:
			lookup.ScanLimit = storewire.ConvertCount(fields.Integer)
		case storewire.LookupScanPrefix:
			lookup.ScanPrefix = fields.Bytes
		case storewire.LookupScanAfter:
			lookup.ScanAfter = fields.Bytes
		case storewire.LookupVersionLimit:
			lookup.VersionLimit = storewire.ConvertCount(fields.Integer)
		case storewire.LookupByteLimit:
			lookup.ByteLimit = storewire.ConvertCount(fields.Integer)
		}
	}
	lookup.Subkeys = b.subkeys[firstSubkey:]
	b.lookups = append(b.lookups, lookup)
	b.newestGeneration = max(b.newestGeneration, lookup.Generation)
	return fields.GetError()
}
