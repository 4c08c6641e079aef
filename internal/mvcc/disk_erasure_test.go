package mvcc_test

import (
	"crypto/sha512"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

var markerPattern = regexp.MustCompile(`<\w+>`)

// listMarkers returns the matches of markerPattern in the engine's files.
func (f *diskFixture) listMarkers() map[string]bool {
	markers := map[string]bool{}
	for _, name := range f.listFiles() {
		file, err := f.fs.Open(f.fs.PathJoin(engineDirectory, name))
		require.NoError(f.t, err)
		contents, err := io.ReadAll(file)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
		for _, marker := range markerPattern.FindAll(mvcc.DecompressSegment(contents), -1) {
			markers[string(marker)] = true
		}
	}
	return markers
}

func (f *diskFixture) eraseThrough(generation uint64) {
	f.disk.RequestErasure(generation)
	for flushCount := 0; f.disk.CanFreeSpace(); flushCount++ {
		require.Less(f.t, flushCount, 100)
		f.flush()
	}
}

// Each value, and each subkey of a wide key, is a marker that is used once.
func TestFilesLackWhatHasEndedThroughTheErasedGeneration(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	endGenerations := map[string]uint64{}
	values := map[string]string{}
	var subkeys []string
	requireErased := func() {
		for marker := range f.listMarkers() {
			if end, hasEnded := endGenerations[marker]; hasEnded {
				require.Greater(t, end, f.disk.GetErasedGeneration(), marker)
			}
		}
	}
	for round := range 60 {
		f.generation++
		count := 6
		if round == 0 {
			count = 1500
		}
		for index := range count {
			key, value := fmt.Sprint("key", f.random.IntN(1500)), fmt.Sprintf("<value%d_%d>", round, index)
			endGenerations[values[key]] = f.generation
			values[key] = value
			f.apply(key, "", fmt.Appendf(nil, "%200s", value))
			subkeys = append(subkeys, fmt.Sprintf("<subkey%d_%d>", f.random.Uint64(), index))
			f.apply("hub", subkeys[len(subkeys)-1], make([]byte, 1000*f.random.IntN(2)))
		}
		for range 5 {
			index := f.random.IntN(len(subkeys))
			f.apply("hub", subkeys[index], nil)
			endGenerations[subkeys[index]] = f.generation
			subkeys = append(subkeys[:index], subkeys[index+1:]...)
		}
		f.collect(max(f.floor, f.generation-min(f.generation, f.random.Uint64N(6))))
		f.flush()
		requireErased()
		if round%20 == 0 {
			markers := f.listMarkers()
			for _, marker := range slices.AppendSeq(slices.Clone(subkeys), maps.Values(values)) {
				require.True(t, markers[marker], "the search of the files does not find the live %s", marker)
			}
		}
		if round%4 == 3 {
			require.NoError(t, f.restart())
			requested := f.floor - min(f.floor, 2)
			f.eraseThrough(requested)
			require.GreaterOrEqual(t, f.disk.GetErasedGeneration(), requested)
			requireErased()
		}
	}
	f.requireSameContents()
}

func TestRememberedTombstoneHoldsTheErasureBack(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	f.applyRandom(2000, 2000, 0)
	f.apply("<key>", "", []byte("<value>"))
	f.flush()
	f.disk.RememberChanges(f.generation)
	f.generation++
	f.apply("<key>", "", nil)
	f.collect(f.generation)
	f.eraseThrough(f.generation)
	require.Equal(t, f.generation-1, f.disk.GetErasedGeneration())
	require.Contains(t, f.listMarkers(), "<key>")

	f.disk.RememberChanges(f.generation)
	f.eraseThrough(f.generation)
	require.Equal(t, f.generation, f.disk.GetErasedGeneration())
	require.NotContains(t, f.listMarkers(), "<key>")
	require.NotContains(t, f.listMarkers(), "<value>")
}

// Each round is requested at a floor above the last write, with or without a filter that is newer than the round.
func TestRoundsOfAnIdleEngineEnd(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	// Only a filter makes the segments of these keys due.
	for index := range 2000 {
		f.apply(fmt.Sprint("key", index), "", fmt.Appendf(nil, "%x", sha512.Sum512(fmt.Append(nil, index))))
	}
	f.flush()
	for round := range 24 {
		f.generation++
		marker := fmt.Sprintf("<value%d>", round)
		for index := range 300 * f.random.IntN(3) {
			f.apply("hub", fmt.Sprint(f.random.IntN(2000)), fmt.Appendf(nil, "%50d", index))
		}
		f.apply("hub", "erased", []byte(marker))
		f.flush()
		require.Contains(t, f.listMarkers(), marker)
		f.generation++
		f.apply("hub", "erased", nil)
		f.disk.RememberChanges(f.generation)
		requested := f.generation + 1
		f.generation += 2
		f.collect(f.generation)
		if f.random.IntN(2) == 0 {
			f.disk.SetRowFilter(mvcc.RowFilter{Generation: f.generation, FilterValue: func(_, _, value []byte) ([]byte, bool) { return value, true }})
		}
		f.eraseThrough(requested)
		require.GreaterOrEqual(t, f.disk.GetErasedGeneration(), requested, "round %d", round)
		require.NotContains(t, f.listMarkers(), marker)
	}
	f.requireSameContents()
}
