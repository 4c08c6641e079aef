package archive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const testShardCount = 12

// newSegmentWithLists returns generations 1 to 6 with incompressible lists below maxListBytes. Generation 2 has no lists.
func newSegmentWithLists(version uint32, maxListBytes int) *outboxpb.ArchiveSegment {
	source := rand.NewChaCha8([32]byte{})
	segment := newSegment(0, 6)
	segment.Partitions = []*outboxpb.PartitionStreams{{Offset: 1}}
	for _, generation := range segment.Generations {
		if generation.Cut.FormatVersion = version; generation.Cut.Generation == 2 {
			continue
		}
		for range listsPerShard * testShardCount {
			list := make([]byte, rand.New(source).IntN(maxListBytes))
			_, _ = source.Read(list)
			generation.Lists = append(generation.Lists, list)
		}
	}
	return segment
}

// keepShards returns a copy of segment in which the lists of the other shards are empty.
func keepShards(segment *outboxpb.ArchiveSegment, shards []int) *outboxpb.ArchiveSegment {
	kept := proto.CloneOf(segment)
	for _, generation := range kept.Generations {
		for index := range generation.Lists {
			if !slices.Contains(shards, index/2) {
				generation.Lists[index] = nil
			}
		}
	}
	return kept
}

func addSegment(t *testing.T, a *Archive, segment *outboxpb.ArchiveSegment) *EncodedSegment {
	encoded, err := EncodeSegment(segment)
	require.NoError(t, err)
	require.NoError(t, a.AddSegment(encoded))
	return encoded
}

func requireShards(t *testing.T, a *Archive, segment *outboxpb.ArchiveSegment, shards ...int) {
	loaded, err := a.LoadShards(t.Context(), testHistoryID, 1, shards)
	require.NoError(t, err)
	require.True(t, proto.Equal(keepShards(segment, shards), loaded), "shards %v", shards)
}

func TestEveryReadOfASegmentHasWhatWasWritten(t *testing.T) {
	for _, version := range []uint32{format.V4, format.V5} {
		for _, maxListBytes := range []int{1, 10, 20_000} {
			for _, checkpointBytes := range []int{0, 2 * prefixBytes} {
				t.Run(fmt.Sprint(version, maxListBytes, checkpointBytes), func(t *testing.T) {
					a := newMarkedArchive(t, "file://"+t.TempDir())
					segment := newSegmentWithLists(version, maxListBytes)
					record := segment.Generations[0].StreamChanges[0].Record
					record.Checkpoint = make([]byte, checkpointBytes)
					_, _ = rand.NewChaCha8([32]byte{1}).Read(record.Checkpoint)
					addSegment(t, a, segment)

					for _, shards := range [][]int{{0}, {0}, {testShardCount - 1}, {3, 4, 5}, {1, 9}} {
						requireShards(t, a, segment, shards...)
					}
					whole, err := a.LoadSegment(t.Context(), testHistoryID, 1)
					require.NoError(t, err)
					require.True(t, proto.Equal(segment, whole))
				})
			}
		}
	}
}

// A field that copyWithEmptyLists does not know would be missing from the archive.
func TestSectionsKnowEveryField(t *testing.T) {
	require.Equal(t, 5, (&outboxpb.ArchiveSegment{}).ProtoReflect().Descriptor().Fields().Len())
	require.Equal(t, 3, (&outboxpb.ArchivedGeneration{}).ProtoReflect().Descriptor().Fields().Len())
}

type countingResponseWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w countingResponseWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func TestSubscriberDownloadsOnlyItsShards(t *testing.T) {
	var downloadedBytes atomic.Int64
	var ignoresRanges atomic.Bool
	a := newMarkedArchive(t, backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, bucket http.Handler) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, ".segment") {
			writer = countingResponseWriter{writer, &downloadedBytes}
		}
		if ignoresRanges.Load() {
			request.Header.Del("Range")
		}
		bucket.ServeHTTP(writer, request)
	}))
	segment := newSegmentWithLists(format.V5, 60_000)
	segmentBytes := len(addSegment(t, a, segment).data)

	// The second round is that of subscribers which gave up, and return (K1820).
	for range 2 {
		for shard := range testShardCount {
			requireShards(t, a, segment, shard)
		}
	}
	require.LessOrEqual(t, downloadedBytes.Load(), int64(segmentBytes+prefixBytes))

	ignoresRanges.Store(true)
	requireShards(t, a, segment, 2, 3)
}

func TestDamageToSectionsIsReportedOrHarmless(t *testing.T) {
	segment := newSegmentWithLists(format.V5, 10)
	encoded, err := EncodeSegment(segment)
	require.NoError(t, err)
	shards := []int{2, 7}
	expected := keepShards(segment, shards)
	for offset := magicBytes; offset < len(encoded.data); offset++ {
		flipped := slices.Clone(encoded.data)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{flipped, encoded.data[:offset]} {
			_, err := DecodeSegment(damaged)
			require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
			if decoded, err := decodeSections(newSliceReader(damaged), shards); err != nil {
				require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
			} else {
				require.True(t, proto.Equal(expected, decoded), "offset %d", offset)
			}
		}
	}
}
