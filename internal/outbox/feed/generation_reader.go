package feed

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// maxCopiedEntryBytes is the largest entry whose sections are copied. A section that is not copied retains the buffer of
// its whole extent. Each part of a generation may lie in another extent, and so may each entry among large source checkpoints.
const maxCopiedEntryBytes = 128 << 10

// maxPartDistance is the largest difference between the offsets of two parts that are read together. The entries between them
// are read in vain, and each for at most this many commits.
const maxPartDistance = 8

// pendingPart is a part to read, with the byte count at which it ends within its commit.
type pendingPart struct {
	*outboxpb.StagedPart
	end uint64
}

// generationReader reads the mutations of consecutive generations from one partition. Every entry carries the
// partition's running byte count, so a missing or foreign entry is an error, never a generation with fewer mutations.
type generationReader struct {
	partition  Partition
	cuts       []*outboxpb.Cut
	shardCount int
	visit      func(cutIndex, shard int, data []byte)
	// byteCount is how far the reader has come, and lastByteCount where the last cut ends.
	byteCount     uint64
	lastByteCount uint64
	// checkpointBytes sums the source checkpoints and resume positions of the entries so far, which no byte count includes.
	checkpointBytes int
}

// readSections calls visit, in log order, for each encoded MutationList that partition adds to cuts[1:].
func readSections(partition Partition, cuts []*outboxpb.Cut, shardCount int, visit func(cutIndex, shard int, data []byte)) error {
	lastCut := cuts[len(cuts)-1]
	reader := generationReader{
		partition: partition, cuts: cuts, shardCount: shardCount, visit: visit,
		byteCount: cuts[0].ByteCounts[partition.Index], lastByteCount: lastCut.ByteCounts[partition.Index],
	}
	next := outboxpb.GetCoveredOffset(cuts[0], partition.Index) + 1
	for last := lastCut.Offsets[partition.Index]; next <= last; {
		var err error
		next, err = entry.VisitLog(partition.Log, next, last, loadBytes, reader.readEntry)
		if err != nil {
			return err
		}
	}
	if reader.byteCount != reader.lastByteCount {
		return fmt.Errorf("the entries end at byte count %d, but the cut claims %d", reader.byteCount, reader.lastByteCount)
	}
	return nil
}

func (r *generationReader) readEntry(offset uint64, decoded *entry.Entry) error {
	header := &decoded.Header
	if historyID := r.cuts[0].HistoryId; header.HistoryId != historyID {
		return fmt.Errorf("it belongs to history %d, expected %d", header.HistoryId, historyID)
	}
	r.checkpointBytes += len(header.Stream.GetCheckpoint()) + len(header.Stream.GetResumePosition())
	if header.ByteCount == 0 {
		return nil
	}
	start := header.ByteCount - decoded.GetSize()
	// Only the first cut's partial entry begins before the reader's position.
	isResumed := offset == r.cuts[0].Offsets[r.partition.Index] && header.ByteCount == r.cuts[0].PartialEntry.GetEnd().GetByteCount()
	if start != r.byteCount && !isResumed {
		return fmt.Errorf("it begins at byte count %d, expected %d", start, r.byteCount)
	}
	if len(header.CommittedParts) > 0 {
		return r.readParts(header, start)
	}
	r.byteCount = header.ByteCount
	if header.IsPart {
		return nil
	}
	return r.visitBody(decoded, header.ByteCount)
}

// readParts reads the parts of the commit that begins at byte count start. A part belongs to the first cut that reaches its end.
func (r *generationReader) readParts(commit *outboxpb.EntryHeader, start uint64) error {
	var pending []pendingPart
	end := start
	for _, part := range commit.CommittedParts {
		end += part.Size
		if end > r.byteCount && end <= r.lastByteCount {
			pending = append(pending, pendingPart{part, end})
		}
	}
	for len(pending) > 0 {
		count := 1
		for count < len(pending) && pending[count].Offset <= pending[count-1].Offset+maxPartDistance {
			count++
		}
		if err := r.readPartRange(commit, pending[:count]); err != nil {
			return err
		}
		pending = pending[count:]
	}
	r.byteCount = min(commit.ByteCount, r.lastByteCount)
	return nil
}

// readPartRange reads the log from the first of parts to the last, and skips the other entries between them.
func (r *generationReader) readPartRange(commit *outboxpb.EntryHeader, parts []pendingPart) error {
	next, last := parts[0].Offset, parts[len(parts)-1].Offset
	visitPart := func(offset uint64, decoded *entry.Entry) error {
		part, header := parts[0], &decoded.Header
		isFound := offset == part.Offset && header.IsPart && header.HistoryId == commit.HistoryId &&
			header.Stream.GetName() == commit.Stream.GetName() && decoded.GetSize() == part.Size
		if !isFound {
			return nil
		}
		parts = parts[1:]
		return r.visitBody(decoded, part.end)
	}
	for next <= last {
		var err error
		if next, err = entry.VisitLog(r.partition.Log, next, last, loadBytes, visitPart); err != nil {
			return err
		}
	}
	if len(parts) > 0 {
		return fmt.Errorf("entry %d is not a part of %d bytes of stream %q", parts[0].Offset, parts[0].Size, commit.Stream.GetName())
	}
	return nil
}

// visitBody delivers the body of an entry in the first cut that reaches byte count end.
func (r *generationReader) visitBody(decoded *entry.Entry, end uint64) error {
	cutIndex := sort.Search(len(r.cuts), func(i int) bool { return r.cuts[i].ByteCounts[r.partition.Index] >= end })
	if cutIndex == len(r.cuts) {
		return fmt.Errorf("it ends at byte count %d, but the cut claims %d", end, r.lastByteCount)
	}
	for shard, data := range decoded.IterateSections() {
		if shard >= r.shardCount {
			return fmt.Errorf("it names shard %d of %d", shard, r.shardCount)
		}
		if (decoded.Header.IsPart || r.checkpointBytes > maxCopiedEntryBytes) && decoded.GetSize() <= maxCopiedEntryBytes {
			data = slices.Clone(data)
		}
		r.visit(cutIndex, shard, data)
	}
	return nil
}
