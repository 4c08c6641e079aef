package storekit

import (
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// A scan returns about largeScanBytes at most, or smallScanBytes once its response exceeds largeResponseBytes.
	largeScanBytes     = 1 << 20
	smallScanBytes     = 16 << 10
	largeResponseBytes = 8 << 20

	// The length of a result is unknown until its last row, so it is a varint padded to this fixed width.
	resultLengthBytes = 4
)

// Tags of StoreReadResponse, LookupResult and Row.
const (
	tagResult        = storewire.ResponseLookups<<3 | byte(protowire.BytesType)
	tagRow           = storewire.ResultRows<<3 | byte(protowire.BytesType)
	tagHasMore       = storewire.ResultHasMore<<3 | byte(protowire.VarintType)
	tagError         = storewire.ResultError<<3 | byte(protowire.BytesType)
	tagRowSubkey     = storewire.RowSubkey<<3 | byte(protowire.BytesType)
	tagRowValue      = storewire.RowValue<<3 | byte(protowire.BytesType)
	tagRowGeneration = storewire.RowGeneration<<3 | byte(protowire.VarintType)
)

// Lookup reads rows of one key at one generation. Rows that are absent or deleted are left out.
type Lookup struct {
	Generation uint64
	Key        []byte
	// Subkeys are point reads, which are returned first and in this order.
	Subkeys [][]byte
	// ScanLimit, unless 0, adds up to that many rows whose subkey starts with ScanPrefix, in ascending byte order.
	ScanLimit  int
	ScanPrefix []byte
	// ScanAfter, unless empty, is the exclusive start of the scan.
	ScanAfter []byte
	// VersionLimit, unless 0, lets the scan stop after it has passed that many subkeys that are deleted or newer than
	// Generation, and call Results.SuspendResult. It keeps one lookup from delaying others. A Backend may ignore it.
	VersionLimit int
	// ByteLimit, unless 0, lets the lookup stop before the row that would bring the total length of its subkeys and
	// values above it. If that row is a point read or the scan's first, call Results.DeferResult. A Backend may ignore it.
	ByteLimit int
}

// Results encodes lookup results straight into a StoreReadResponse. Each result is any number of calls to AddRow
// and one to EndResult, SuspendResult, DeferResult or FailResult. A result that would make the response too large
// becomes an error.
type Results struct {
	// Buffer is the encoded response. Only the runtime uses it, and only between results.
	Buffer []byte

	isOpen bool
	// rowsOffset is where the rows of the open result begin in Buffer.
	rowsOffset int
	// rowBytes is the size of the open result's rows, including those that did not fit.
	rowBytes int
}

// Reset discards all results and makes the next one follow prefix.
func (r *Results) Reset(prefix []byte) { *r = Results{Buffer: prefix} }

// GetScanByteLimit returns the total length of subkeys and values at which the next scan should stop.
func (r *Results) GetScanByteLimit() int {
	if len(r.Buffer) > largeResponseBytes {
		return smallScanBytes
	}
	return largeScanBytes
}

// GetByteLimit returns lookup.ByteLimit, or less if the response is nearly full and lookup has at most one point read.
func (r *Results) GetByteLimit(lookup *Lookup) int {
	if len(lookup.Subkeys) > 1 {
		// Point reads are answered together. Their total can exceed remainingBytes at every repetition.
		return lookup.ByteLimit
	}
	// The other half is for the encoding of the rows.
	remainingBytes := max(limits.MaxResponseBytes/2-len(r.Buffer), 1)
	return min(lookup.ByteLimit, remainingBytes)
}

// AddRow copies a row, which generation wrote, to the current result.
func (r *Results) AddRow(subkey, value []byte, generation uint64) {
	r.beginResult()
	size := 3 + protowire.SizeBytes(len(subkey)) + protowire.SizeBytes(len(value)) + protowire.SizeVarint(generation)
	r.rowBytes += 1 + protowire.SizeBytes(size)
	if r.isOverLimit() {
		return
	}
	buffer := protowire.AppendVarint(append(r.Buffer, tagRow), uint64(size))
	buffer = protowire.AppendBytes(append(buffer, tagRowSubkey), subkey)
	buffer = protowire.AppendBytes(append(buffer, tagRowValue), value)
	r.Buffer = protowire.AppendVarint(append(buffer, tagRowGeneration), generation)
}

// EndResult completes the current result. hasMore reports that the scan stopped before its last row.
func (r *Results) EndResult(hasMore bool) {
	r.beginResult()
	switch {
	case r.rowBytes > limits.MaxResponseBytes:
		r.FailResult(apierror.NewLimitExceeded("lookup result", r.rowBytes, limits.MaxResponseBytes, "bytes").ToProto())
	case r.isOverLimit():
		r.FailResult(apierror.New(apierror.Overloaded, "the results of the batch exceed %d bytes", limits.MaxResponseBytes).ToProto())
	default:
		if hasMore {
			r.Buffer = append(r.Buffer, tagHasMore, 1)
		}
		r.closeResult()
	}
}

// SuspendResult completes the result of a scan that stopped at its VersionLimit. lastSubkey is the last that it passed.
func (r *Results) SuspendResult(lastSubkey []byte) {
	r.beginResult()
	if !r.isOverLimit() {
		r.Buffer = wire.AppendBytes(r.Buffer, storewire.ResultScannedThrough, lastSubkey)
	}
	r.EndResult(true)
}

// DeferResult completes the current result with no rows. The lookup will be repeated with a ByteLimit of requiredBytes.
func (r *Results) DeferResult(requiredBytes int) {
	r.beginResult()
	r.Buffer = wire.AppendVarint(r.Buffer[:r.rowsOffset], storewire.ResultRequiredBytes, uint64(requiredBytes))
	r.closeResult()
}

// FailResult completes the current result with failure and no rows.
func (r *Results) FailResult(failure *genpinv1.Error) {
	r.beginResult()
	encoded, _ := failure.MarshalVT() // MarshalVT cannot fail for this message.
	r.Buffer = protowire.AppendBytes(append(r.Buffer[:r.rowsOffset], tagError), encoded)
	r.closeResult()
}

func (r *Results) isOverLimit() bool {
	return r.rowBytes > 0 && r.rowsOffset+r.rowBytes > limits.MaxResponseBytes
}

func (r *Results) beginResult() {
	if !r.isOpen {
		r.Buffer = append(r.Buffer, tagResult, 0, 0, 0, 0)
		r.isOpen, r.rowsOffset, r.rowBytes = true, len(r.Buffer), 0
	}
}

func (r *Results) closeResult() {
	length := len(r.Buffer) - r.rowsOffset
	field := r.Buffer[r.rowsOffset-resultLengthBytes:]
	field[0], field[1], field[2], field[3] = byte(length)|0x80, byte(length>>7)|0x80, byte(length>>14)|0x80, byte(length>>21)
	r.isOpen = false
}
