package restore

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup/backuptest"
)

func TestTimeSelectsAGenerationHoweverLateItWasArchived(t *testing.T) {
	c := newLostCluster(t, 1, "file://"+t.TempDir())
	c.span = &genpinv1.CommitSpan{FirstGeneration: 6, LastGeneration: 7}
	getTime := func(generation uint64) time.Time { return time.Unix(1e9+int64(generation), 0) }
	for _, bounds := range [][2]uint64{{0, 4}, {4, 8}, {8, 10}, {12, 14}} {
		segment := c.buildSegment(0, bounds[0], bounds[1])
		for _, generation := range segment.Generations {
			generation.Cut.ProposalUnixMicros = getTime(generation.Cut.Generation).UnixMicro()
		}
		_, err := archive.WriteSegment(t.Context(), c.history.GetArchive(0), segment)
		require.NoError(t, err)
	}
	c.writeBackups(13)
	for generation, expected := range map[uint64]uint64{1: 1, 3: 3, 4: 4, 5: 5, 6: 5, 7: 7, 9: 9, 13: 13, 20: 14} {
		manifest := c.requireRestore(Options{Time: getTime(generation).Add(time.Second - time.Microsecond), IsExact: true})
		require.Equal(t, expected, manifest.SourceCut.Generation, "just before generation %d", generation+1)
	}
	for generation, expected := range map[uint64]string{0: "the archive begins after", 11: "the archive lacks the generations after 10"} {
		_, err := c.runRestore(Options{Time: getTime(generation), IsExact: true})
		require.ErrorContains(t, err, expected)
	}
}

func TestSegmentWithoutTimesDoesNotCountBeforeItsUpload(t *testing.T) {
	c := newLostCluster(t, 1, backuptest.StartFakeS3(t))
	beforeUpload := time.Now()
	c.writeSegment(0, 0, 4)
	_, err := c.runRestore(Options{Time: beforeUpload, IsExact: true})
	require.ErrorContains(t, err, "the archive begins after")
	require.EqualValues(t, 4, c.requireRestore(Options{Time: time.Now().Add(2 * time.Second), IsExact: true}).SourceCut.Generation)
}

func TestRestoreOfCopiedGenerationsIsOpen(t *testing.T) {
	c := newLostCluster(t, 1, "file://"+t.TempDir())
	c.writeSegment(0, 0, 10)
	c.writeBackups(2)
	c.requireRestore(Options{})
	for _, generation := range []uint64{8, 5} {
		sourceID := c.config.ClusterID
		c.config.ClusterID += "-next"
		manifest, err := Run(t.Context(), c.config, &Options{SourceID: sourceID, MaxGeneration: generation, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		require.Equal(t, generation, manifest.SourceCut.Generation)
		require.NotZero(t, manifest.Genesis.OpenGeneration)
	}
}
