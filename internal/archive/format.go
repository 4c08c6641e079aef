// Package archive keeps the generations of an outbox set in the backup location. See journal/archive-and-restore.md.
//
// An object is the magic, a protobuf message as one S2 block, and a CRC32C of both as a little-endian uint32. A segment of format
// version 5 has several blocks (sections.go). Invariants:
//   - A segment holds only committed generations, so any two segments agree on what they share.
//   - A segment is used only after the checksums of what is used have passed, and its history, set and generations were compared
//     with its key.
package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/compression"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	segmentMagic = "GPARCH\x00\x02"
	// incrementalMagic marks a segment without a stream table. Earlier releases refuse it, and would otherwise continue it with no streams.
	incrementalMagic = "GPARCH\x00\x03"
	// From format version 5 on, the magic of any segment is versionedMagicPrefix and the version of its last cut. So the restore of
	// a release refuses a location with later formats, of backups too, because it begins with the newest segment.
	versionedMagicPrefix = "GPARCH\x00"
	// manifestMagic changes with format.Current, so that no node starts a restored cluster whose format it does not support.
	manifestMagic = "GPREST\x00\x05"
	// format4ManifestMagic is that of format versions 3 and 4.
	format4ManifestMagic = "GPREST\x00\x02"
	backfillNamesMagic   = "GPNAME\x00\x01"
	magicBytes           = len(segmentMagic)
	checksumBytes        = 4
	// prefixBytes of a segment are read first. They normally have all but the lists, and all of an idle cluster's segment.
	prefixBytes = 64 << 10
)

// ErrDamaged reports an object that is missing, fails its checksum or does not match its key.
var ErrDamaged = errors.New("the object is damaged or missing")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

func encodeObject(magic string, content message) ([]byte, error) {
	encoded, err := content.MarshalVT()
	if err != nil {
		return nil, err
	}
	data := make([]byte, 0, len(magic)+s2.MaxEncodedLen(len(encoded))+checksumBytes)
	if data, err = compression.AppendBlock(append(data, magic...), encoded); err != nil {
		return nil, err
	}
	return appendChecksum(data), nil
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func checkObject(magic string, data []byte) error {
	end := len(data) - checksumBytes
	if end < len(magic) || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	if !bytes.HasPrefix(data, []byte(magic)) {
		return fmt.Errorf("%w: the magic is %q, expected %q", errors.ErrUnsupported, data[:len(magic)], magic)
	}
	return nil
}

func decodeObject(magic string, data []byte, content message) error {
	if err := checkObject(magic, data); err != nil {
		return err
	}
	return decodeBlock(data[len(magic):len(data)-checksumBytes], content)
}

func decodeBlock(block []byte, content message) error {
	encoded, err := s2.Decode(nil, block)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return content.UnmarshalVTUnsafe(encoded)
}

// GetLastCut returns the cut of a segment's newest generation, or nil.
func GetLastCut(segment *outboxpb.ArchiveSegment) *outboxpb.Cut {
	if len(segment.Generations) == 0 {
		return nil
	}
	return segment.Generations[len(segment.Generations)-1].Cut
}

// IdentifySegment returns the key of segment.
func IdentifySegment(segment *outboxpb.ArchiveSegment) backup.Segment {
	last := GetLastCut(segment)
	key := backup.Segment{After: segment.AfterGeneration, Through: last.GetGeneration(), Complete: last.GetGeneration()}
	if last.GetPartialEntry() != nil {
		key.Complete = last.Span.FirstGeneration - 1
	}
	return key
}

// EncodedSegment is a segment that is ready to be stored.
type EncodedSegment struct {
	Key backup.Segment
	// DecodedBytes is the size before compression.
	DecodedBytes int
	// HasTable is set if the segment has the stream table.
	HasTable  bool
	historyID uint64
	data      []byte
}

// EncodeSegment compresses segment.
func EncodeSegment(segment *outboxpb.ArchiveSegment) (*EncodedSegment, error) {
	var data []byte
	var err error
	switch version := GetLastCut(segment).GetFormatVersion(); {
	case version >= format.V5:
		data, err = encodeSections(getVersionedMagic(version), segment)
	case len(segment.Partitions) == 0:
		data, err = encodeObject(incrementalMagic, segment)
	default:
		data, err = encodeObject(segmentMagic, segment)
	}
	return &EncodedSegment{
		Key: IdentifySegment(segment), DecodedBytes: segment.SizeVT(), HasTable: len(segment.Partitions) > 0,
		historyID: GetLastCut(segment).GetHistoryId(), data: data,
	}, err
}

func getVersionedMagic(version uint32) string {
	return versionedMagicPrefix + string([]byte{byte(version)})
}

// findSegmentMagic returns the magic of data if this release supports that, and otherwise the current one.
func findSegmentMagic(data []byte) string {
	earlier := []string{segmentMagic, incrementalMagic}
	for version := format.V5; version < format.Current; version++ {
		earlier = append(earlier, getVersionedMagic(version))
	}
	for _, magic := range earlier {
		if bytes.HasPrefix(data, []byte(magic)) {
			return magic
		}
	}
	return getVersionedMagic(format.Current)
}

// hasSections reports whether data begins like a segment with sections, in a format that this release supports.
func hasSections(data []byte) bool {
	magic := findSegmentMagic(data)
	return magic != segmentMagic && magic != incrementalMagic && bytes.HasPrefix(data, []byte(magic))
}

// DecodeSegment decodes the whole object of a segment.
func DecodeSegment(data []byte) (*outboxpb.ArchiveSegment, error) {
	magic := findSegmentMagic(data)
	if !hasSections(data) {
		segment := &outboxpb.ArchiveSegment{}
		return segment, decodeObject(magic, data, segment)
	}
	if err := checkObject(magic, data); err != nil {
		return nil, err
	}
	return decodeSections(newSliceReader(data), nil)
}

// WriteSegment stores segment durably and returns its key.
func WriteSegment(ctx context.Context, repository *backup.SegmentRepository, segment *outboxpb.ArchiveSegment) (backup.Segment, error) {
	encoded, err := EncodeSegment(segment)
	if err != nil {
		return encoded.Key, err
	}
	return encoded.Key, repository.WriteSegment(ctx, encoded.Key, encoded.data)
}

// ReadSegment returns a segment of the given set and history.
func ReadSegment(ctx context.Context, repository *backup.SegmentRepository, set int, historyID uint64, key backup.Segment) (*outboxpb.ArchiveSegment, error) {
	var segment *outboxpb.ArchiveSegment
	data, err := repository.ReadSegment(ctx, key)
	if err == nil {
		segment, err = DecodeSegment(data)
	}
	return checkSegment(segment, err, set, historyID, key)
}

// errNoSections reports a segment that must be read whole.
var errNoSections = errors.New("the segment has no sections")

// readShardSections returns a segment that has at least the lists of shards, which must be ascending. isWhole says that it has all.
// prefix is the result of a read of its first prefixBytes.
func readShardSections(
	ctx context.Context, repository *backup.SegmentRepository, key backup.Segment, prefix []byte, shards []int,
) (segment *outboxpb.ArchiveSegment, isWhole bool, err error) {
	switch {
	case len(prefix) != prefixBytes: // The object is shorter, or the server ignores ranges.
		segment, err = DecodeSegment(prefix)
		return segment, true, err
	case !hasSections(prefix):
		return nil, false, errNoSections
	}
	segment, err = decodeSections(func(start, end int) ([]byte, error) {
		if end <= len(prefix) || end == start {
			return newSliceReader(prefix)(start, end)
		}
		data, err := repository.ReadSegmentRange(ctx, key, start, end-start)
		if len(data) > end-start { // The server has ignored this range.
			return newSliceReader(data)(start, end)
		}
		return data, err
	}, shards)
	return segment, false, err
}

// checkSegment returns segment, the result of a read with err, if that is the one of set, historyID and key.
func checkSegment(segment *outboxpb.ArchiveSegment, err error, set int, historyID uint64, key backup.Segment) (*outboxpb.ArchiveSegment, error) {
	if backup.IsNotFound(err) {
		err = ErrDamaged
	}
	if err == nil {
		found, foundHistoryID := IdentifySegment(segment), GetLastCut(segment).GetHistoryId()
		if found == key && int(segment.Set) == set && foundHistoryID == historyID {
			return segment, nil
		}
		err = fmt.Errorf("%w: it holds %v of set %d and history %016x", ErrDamaged, found, segment.Set, foundHistoryID)
	}
	return nil, fmt.Errorf("read %v of outbox set %d: %w", key, set, err)
}

// EncodeManifest is the inverse of DecodeManifest.
func EncodeManifest(manifest *outboxpb.RestoreManifest) ([]byte, error) {
	return encodeObject(manifestMagic, manifest)
}

// DecodeManifest decodes the manifest of the cluster that config describes.
func DecodeManifest(data []byte, config *cluster.Config) (*outboxpb.RestoreManifest, error) {
	manifest := &outboxpb.RestoreManifest{}
	magic := manifestMagic
	if bytes.HasPrefix(data, []byte(format4ManifestMagic)) {
		magic = format4ManifestMagic
	}
	if err := decodeObject(magic, data, manifest); err != nil {
		return nil, fmt.Errorf("read the restore manifest of cluster %q: %w", config.ClusterID, err)
	}
	return manifest, CheckLayout(manifest.Genesis, config)
}

// CheckLayout returns an error unless config has the counts that cut was made with.
func CheckLayout(cut *outboxpb.Cut, config *cluster.Config) error {
	layout := entry.NewLayout(config).Encoded
	if partitionCount := len(cut.GetOffsets()) - 1; partitionCount != config.Outbox.PartitionCount || !slices.Equal(cut.Layout, layout) {
		return fmt.Errorf("the archive has partition_count %d and the counts %v of outbox sets and of feature, graph and document shards, "+
			"but the cluster file has %d and %v", partitionCount, cut.GetLayout(), config.Outbox.PartitionCount, layout)
	}
	return nil
}

// TruncateSegment returns the part of segment up to generation. It shares the generations with segment.
func TruncateSegment(segment *outboxpb.ArchiveSegment, generation uint64) *outboxpb.ArchiveSegment {
	count := sort.Search(len(segment.Generations), func(i int) bool { return segment.Generations[i].Cut.Generation > generation })
	return &outboxpb.ArchiveSegment{
		Set: segment.Set, AfterGeneration: segment.AfterGeneration, Generations: segment.Generations[:count], Partitions: segment.Partitions,
		Lineage: lineage.Lineage(segment.Lineage).Truncate(generation),
	}
}
