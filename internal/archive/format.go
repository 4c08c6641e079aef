// Package archive keeps the generations of an outbox set in the backup location. See journal/archive-and-restore.md.
//
// An object is the magic, a protobuf message as one S2 block, and a CRC32C of both as a little-endian uint32. Invariants:
//   - A segment holds only committed generations, so any two segments agree on what they share.
//   - A segment is used only after its checksum, history, set and generations were compared with its key.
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
	checksumBytes        = 4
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
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), nil
}

func decodeObject(magic string, data []byte, content message) error {
	end := len(data) - checksumBytes
	if end < len(magic) || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	if !bytes.HasPrefix(data, []byte(magic)) {
		return fmt.Errorf("%w: the magic is %q, expected %q", errors.ErrUnsupported, data[:len(magic)], magic)
	}
	encoded, err := s2.Decode(nil, data[len(magic):end])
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
	magic := segmentMagic
	if version := GetLastCut(segment).GetFormatVersion(); version >= format.V5 {
		magic = getVersionedMagic(version)
	} else if len(segment.Partitions) == 0 {
		magic = incrementalMagic
	}
	data, err := encodeObject(magic, segment)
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
	segment := &outboxpb.ArchiveSegment{}
	data, err := repository.ReadSegment(ctx, key)
	if backup.IsNotFound(err) {
		err = ErrDamaged
	}
	if err == nil {
		err = decodeObject(findSegmentMagic(data), data, segment)
	}
	found := IdentifySegment(segment)
	foundHistoryID := GetLastCut(segment).GetHistoryId()
	if err == nil && (found != key || int(segment.Set) != set || foundHistoryID != historyID) {
		err = fmt.Errorf("%w: it holds %v of set %d and history %016x", ErrDamaged, found, segment.Set, foundHistoryID)
	}
	if err != nil {
		return nil, fmt.Errorf("read %v of outbox set %d: %w", key, set, err)
	}
	return segment, nil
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
