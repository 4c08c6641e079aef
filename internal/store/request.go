package store

import (
	"cmp"
	"math"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

const (
	// maxBatchItems bounds the lookups, point reads and searches of one request together.
	maxBatchItems = 4 << 20
	// maxPooledItems keeps the slices of an unusually large request out of the pool.
	maxPooledItems = 16 << 10
)

// readBatch is a decoded StoreReadRequest and the encoder of its response. It aliases the encoded request, and
// decoding lookups into a reused readBatch allocates nothing.
type readBatch struct {
	id       uint64
	lookups  []storekit.Lookup
	searches []*genpinv1.SearchQuery
	// subkeys holds the Subkeys of all lookups.
	subkeys          [][]byte
	newestGeneration uint64
	results          storekit.Results
}

var batchPool = sync.Pool{New: func() any { return new(readBatch) }}

func (b *readBatch) releaseToPool() {
	if cap(b.lookups) > maxPooledItems || cap(b.subkeys) > maxPooledItems {
		return
	}
	*b = readBatch{lookups: b.lookups[:0], subkeys: b.subkeys[:0]}
	batchPool.Put(b)
}

func (b *readBatch) getItemCount() int { return len(b.lookups) + len(b.subkeys) + len(b.searches) }

func (b *readBatch) decodeRequest(encoded []byte) error {
	var err error
	fields := wire.Reader{Rest: encoded}
	for err == nil && b.getItemCount() <= maxBatchItems && fields.Next() {
		switch fields.Number {
		case 1:
			b.id = fields.Integer
		case 2:
			err = b.decodeLookup(fields.Bytes)
		case 3:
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
		return apierror.New(apierror.LimitExceeded, "the StoreReadRequest has more than %d lookups, subkeys and searches", maxBatchItems)
	}
	return nil
}

func (b *readBatch) decodeLookup(encoded []byte) error {
	var lookup storekit.Lookup
	firstSubkey := len(b.subkeys)
	fields := wire.Reader{Rest: encoded}
	for len(b.subkeys) <= maxBatchItems && fields.Next() {
		switch fields.Number {
		case 1:
			lookup.Generation = fields.Integer
		case 2:
			lookup.Key = fields.Bytes
		case 3:
			b.subkeys = append(b.subkeys, fields.Bytes)
		case 4:
			lookup.ScanLimit = int(min(fields.Integer, math.MaxInt32))
		case 5:
			lookup.ScanPrefix = fields.Bytes
		case 6:
			lookup.ScanAfter = fields.Bytes
		}
	}
	lookup.Subkeys = b.subkeys[firstSubkey:]
	b.lookups = append(b.lookups, lookup)
	b.newestGeneration = max(b.newestGeneration, lookup.Generation)
	return fields.GetError()
}
