package local

import (
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

// The erasure of an entity is one delete for each of its rows, so a CommitBatch can have any size. A large one is logged as
// consecutive fragments. Each is a record with the field shard of a CommitBatch, and these fields, which that message reserves.
const (
	fragmentBatchBytesField = 13
	fragmentOffsetField     = 14
	// fragmentDataField is the last.
	fragmentDataField = 15

	// maxFragmentBytes is the size of each fragment but the last, and that of the largest batch that is one record.
	maxFragmentBytes = 64 << 20
)

// appendRecords appends the records of batch, an encoded CommitBatch of shard.
func appendRecords(records []logRecord, batch []byte, shard uint32) []logRecord {
	if len(batch) <= maxFragmentBytes {
		return append(records, logRecord{data: batch})
	}
	for offset := 0; offset < len(batch); offset += maxFragmentBytes {
		data := batch[offset:min(offset+maxFragmentBytes, len(batch))]
		prefix, _ := (&genpinv1.CommitBatch{Shard: new(shard)}).MarshalVT() // It cannot fail for this message.
		prefix = wire.AppendVarint(prefix, fragmentBatchBytesField, uint64(len(batch)))
		prefix = wire.AppendVarint(prefix, fragmentOffsetField, uint64(offset))
		records = append(records, logRecord{wire.AppendHeader(prefix, fragmentDataField, len(data)), data})
	}
	return records
}

// batchAssembler is the inverse of appendRecords, for the records of one shard.
type batchAssembler struct {
	fragments [][]byte
	byteCount uint64
}

// addRecord returns the encoded CommitBatch that record is or completes. A crash or a failed write can leave a batch
// without its last fragments. It was never committed, and the next batch discards it.
func (a *batchAssembler) addRecord(record []byte) (batch []byte, isComplete bool, err error) {
	var batchBytes, offset uint64
	var data []byte
	for fields := (wire.Reader{Rest: record}); fields.Next(); {
		switch fields.Number {
		case fragmentBatchBytesField:
			batchBytes = fields.Integer
		case fragmentOffsetField:
			offset = fields.Integer
		case fragmentDataField:
			data = fields.Bytes
		}
	}
	if offset == 0 {
		*a = batchAssembler{}
	}
	if data == nil {
		return record, true, nil
	}
	if offset != a.byteCount {
		return nil, false, fmt.Errorf("%w: commit log: a fragment has offset %d, expected %d", storekit.ErrCorrupt, offset, a.byteCount)
	}
	a.fragments = append(a.fragments, data)
	if a.byteCount += uint64(len(data)); a.byteCount < batchBytes {
		return nil, false, nil
	}
	batch = slices.Concat(a.fragments...)
	*a = batchAssembler{}
	return batch, true, nil
}
