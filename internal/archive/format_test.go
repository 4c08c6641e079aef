package archive

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// The releases of format versions 3 and 4 accept segmentMagic and incrementalMagic. They take no other magic for damage, and so do
// not restore the generations before it either.
func TestReleaseRefusesSegmentsOfALaterFormat(t *testing.T) {
	for version := format.V3; version <= format.Current+1; version++ {
		for _, table := range [][]*outboxpb.PartitionStreams{nil, {{}}} {
			generations := []*outboxpb.ArchivedGeneration{{Cut: &outboxpb.Cut{Generation: 1}}, {Cut: &outboxpb.Cut{Generation: 2, FormatVersion: version}}}
			encoded, err := EncodeSegment(&outboxpb.ArchiveSegment{Generations: generations, Partitions: table})
			require.NoError(t, err)
			magic := string(encoded.data[:len(segmentMagic)])
			require.Equal(t, version <= format.V4, magic == segmentMagic || magic == incrementalMagic, "version %d has the magic %q", version, magic)

			_, err = DecodeSegment(encoded.data)
			if version <= format.Current {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errors.ErrUnsupported)
			}
		}
	}
}
