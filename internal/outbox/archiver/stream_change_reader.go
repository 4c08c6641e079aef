package archiver

import (
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// streamReadAheadBytes bounds one read of a partition's log, and so the changes that are buffered for later
// generations.
const streamReadAheadBytes = 1 << 20

// streamChangeReader reads what the entries of one partition do to its streams, for consecutive generations.
type streamChangeReader struct {
	partition  Partition
	nextOffset uint64
	// buffered are the changes before nextOffset that no generation has received yet, in log order.
	buffered []*outboxpb.StreamChange
}

// newStreamChangeReader returns a reader that begins after the cut previous.
func newStreamChangeReader(partition Partition, previous *outboxpb.Cut) *streamChangeReader {
	return &streamChangeReader{
		partition: partition, nextOffset: outboxpb.GetCoveredOffset(previous, partition.Index) + 1,
	}
}

// addChanges adds the last change of each stream to generation. It reads ahead at most to lastCut.
func (r *streamChangeReader) addChanges(generation *outboxpb.ArchivedGeneration, lastCut *outboxpb.Cut) error {
	coveredOffset := outboxpb.GetCoveredOffset(generation.Cut, r.partition.Index)
	lastOffset := outboxpb.GetCoveredOffset(lastCut, r.partition.Index)
	changeIndexes := map[string]int{}
	for {
		for ; len(r.buffered) > 0 && r.buffered[0].Offset <= coveredOffset; r.buffered = r.buffered[1:] {
			change := r.buffered[0]
			if index, exists := changeIndexes[change.Name]; exists {
				generation.StreamChanges[index] = change
				continue
			}
			changeIndexes[change.Name] = len(generation.StreamChanges)
			generation.StreamChanges = append(generation.StreamChanges, change)
		}
		if r.nextOffset > coveredOffset {
			return nil
		}
		next, err := entry.VisitLog(r.partition.Group, r.nextOffset, lastOffset, streamReadAheadBytes, r.bufferEntry)
		if err != nil {
			return err
		}
		r.nextOffset = next
	}
}

func (r *streamChangeReader) bufferEntry(offset uint64, decoded *entry.Entry) error {
	r.buffered = append(r.buffered, archive.ListStreamChanges(r.partition.Index, offset, &decoded.Header)...)
	return nil
}
