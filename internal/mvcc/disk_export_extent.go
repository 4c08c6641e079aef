package mvcc

import (
	"slices"

	"github.com/bilmora/genpin/internal/blockio"
)

// This file exports most buckets, those that are one leaf without history, with one read for thousands of them. It searches
// neither the index nor the cache, each of which costs a miss of the processor's cache for a key of a hundred bytes.
//
// It uses a root as it was listed, even if a flush has replaced it since. The export has read the memtables before, so that
// root has every other version through the export's generation.

// extentBits gives an extent the size of maxReadBytes.
const extentBits = 18

// getExtentID returns a number that the blocks of one extent share. It ascends with the location.
func (l location) getExtentID() uint64 { return uint64(l) >> (sizeBits + extentBits) }

// rootExtent has the listed roots that begin in one part of a segment.
type rootExtent struct {
	// segment is nil if it had left the view when the first root was listed.
	segment *segment
	// isUnchanged says that segment has no generation above the export's afterGeneration.
	isUnchanged bool
	// offsets has the offset of the root of each of buckets. All those roots end at or before endOffset.
	buckets   []uint64
	offsets   []uint32
	endOffset int
}

func (r *rootExtent) addRoot(bucket uint64, root location) {
	r.buckets = append(r.buckets, bucket)
	r.offsets = append(r.offsets, uint32(root.getOffset()))
	r.endOffset = max(r.endOffset, root.getOffset()+root.getMaxSize())
}

// visitExtent exports the buckets of extent, or adds them to deferredBuckets.
func (x *diskExporter) visitExtent(extent *rootExtent) error {
	// The shared keys may be few among the keys of owners, which a restart must not read.
	if len(extent.buckets) == 0 || x.excludedFlags != 0 {
		x.deferredBuckets = append(x.deferredBuckets, extent.buckets...)
		return nil
	}
	e, source := x.engine, extent.segment
	request, isRead := x.session.readRange(e, source, int(slices.Min(extent.offsets)), extent.endOffset)
	if !isRead {
		x.deferredBuckets = append(x.deferredBuckets, extent.buckets...)
		return nil
	}
	defer blockio.ReleaseBuffer(request.Buffer)
	lengthBefore := len(x.chunk)
	for index, offset := range extent.offsets {
		node, err := e.decodeReadBlock(source, int(offset), &request)
		if err != nil {
			return err
		}
		if node[0] == compressedMarker {
			x.node = appendDecompressed(x.node[:0], node[1:], source.dictionary)
			node = x.node
		}
		if err := x.visitRoot(extent.buckets[index], node); err != nil {
			return err
		}
	}
	return x.endSparseChunk(lengthBefore, len(extent.buckets))
}

// visitRoot exports bucket from its root, or adds it to deferredBuckets if that needs further blocks.
func (x *diskExporter) visitRoot(bucket uint64, root []byte) error {
	entries := root[1:]
	needsBlocks, hasChanged := root[0] > 0, false
	// A leaf without pointers is encoded like a chunk.
	isChunk := len(x.chunk)+len(entries) <= x.targetLength
	entry := &x.entry
	for rest := entries; len(rest) > 0; {
		rest = entry.decodeNext(rest)
		hasHistory := len(entry.history) > 0
		needsBlocks = needsBlocks || (hasHistory && entry.generation > x.floor)
		hasChanged = hasChanged || entry.generation > x.afterGeneration
		isChunk = isChunk && !hasHistory && !entry.isTombstone() && entry.generation <= x.generation
	}
	switch {
	case !hasChanged:
	case needsBlocks:
		x.deferredBuckets = append(x.deferredBuckets, bucket)
	case isChunk:
		x.chunk = append(x.chunk, entries...)
		x.key = append(x.key[:0], entry.key...)
	default:
		x.pending = nil
		for rest := entries; len(rest) > 0; {
			rest = entry.decodeNext(rest)
			if err := x.addSubkey(entry.key, entry.subkey, entry); err != nil {
				return err
			}
		}
	}
	return nil
}
