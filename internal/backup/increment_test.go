package backup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/storekit"
)

// chainWriter backs up a shard of keys with one version each.
type chainWriter struct {
	t          *testing.T
	repository *Repository
	generation uint64
	versions   map[string]storekit.Version
	// afterGeneration selects the keys of the snapshot that chainWriter is.
	afterGeneration uint64
}

func (w *chainWriter) GetState() *genpinv1.ReplicaState {
	return &genpinv1.ReplicaState{HistoryId: 1, Generation: w.generation, Floor: w.generation}
}

func (w *chainWriter) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	for _, version := range w.versions {
		if version.Generation > w.afterGeneration {
			buffer = storekit.AppendVersion(buffer, version)
		}
	}
	return buffer, true, nil
}

func (*chainWriter) Close() {}

func (w *chainWriter) listBackups() []Backup {
	backups, err := w.repository.ListBackups(w.t.Context())
	require.NoError(w.t, err)
	return backups
}

// changeKeys writes or deletes keyCount keys in a new generation, backs that up, and reports whether that was an increment.
func (w *chainWriter) changeKeys(keyCount int) (isIncrement bool) {
	w.generation++
	for index := range keyCount {
		key := fmt.Sprint("key", index+int(w.generation))
		mutation := storekit.Mutation{Key: []byte(key), Subkey: []byte{}, Value: make([]byte, 100)}
		if index == 1 {
			mutation.Value = []byte{}
			mutation.Delete = true
		}
		w.versions[key] = storekit.Version{Mutation: mutation, Generation: w.generation}
	}
	backups := w.listBackups()
	parent, err := w.repository.SelectParent(w.t.Context(), backups)
	require.NoError(w.t, err)
	w.afterGeneration = parent.Generation
	write := func(output io.Writer) error { return checkpoint.Write(w.t.Context(), output, testShard, w, nil) }
	require.NoError(w.t, w.repository.WriteIncrement(w.t.Context(), w.generation, parent, append(backups, Backup{})[0], write, func() {}))
	return parent.Generation != 0
}

func (w *chainWriter) readBackup(backup Backup) (map[string]storekit.Version, error) {
	input, err := w.repository.OpenBackup(w.t.Context(), backup)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, testShard)
	versions := map[string]storekit.Version{}
	for err == nil {
		var chunk []byte
		if chunk, err = reader.ReadChunk(); errors.Is(err, io.EOF) {
			return versions, nil
		}
		require.NoError(w.t, storekit.VisitVersions(slices.Clone(chunk), func(version storekit.Version) error {
			require.NotContains(w.t, versions, string(version.Key))
			versions[string(version.Key)] = version
			return nil
		}))
	}
	return nil, err
}

func runForEachChain(t *testing.T, test func(t *testing.T, w *chainWriter)) {
	runForEachDriver(t, func(t *testing.T, openRepository func(uint64) *Repository) {
		w := &chainWriter{t: t, repository: openRepository(1), versions: map[string]storekit.Version{}}
		require.False(t, w.changeKeys(200))
		require.False(t, w.changeKeys(0), "the two backups must not share an object")
		test(t, w)
	})
}

func TestChainsRestoreAndEnd(t *testing.T) {
	runForEachChain(t, func(t *testing.T, w *chainWriter) {
		for round := range 2*maxIncrementCount + 2 {
			older := maps.Clone(w.versions)
			require.Equal(t, round < 2*maxIncrementCount, w.changeKeys(3), "round %d", round)
			backups := w.listBackups()
			require.Len(t, backups, RetainedCount)
			for index, expected := range []map[string]storekit.Version{w.versions, older} {
				actual, err := w.readBackup(backups[index])
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
		_, objectCount := listGenerations(t, w.repository)
		require.Equal(t, 2*RetainedCount, objectCount)

		require.True(t, w.changeKeys(150))
		require.True(t, w.changeKeys(0))
		require.False(t, w.changeKeys(0), "the increments have half the size of the full backup")
	})
}

func TestLossOfAnAncestorLeavesTheOtherBackup(t *testing.T) {
	runForEachChain(t, func(t *testing.T, w *chainWriter) {
		for range 4 {
			require.True(t, w.changeKeys(3))
		}
		require.NoError(t, w.repository.removeUnverifiedObjects(t.Context()))
		backups := w.listBackups()
		ancestorKey := backups[1].listObjects()[2]
		require.NoError(t, w.repository.bucket.WriteAll(t.Context(), ancestorKey, []byte("damaged"), nil))
		_, err := w.readBackup(backups[1])
		require.ErrorIs(t, err, storekit.ErrCorrupt)

		require.NoError(t, w.repository.removeObject(t.Context(), ancestorKey))
		require.Equal(t, backups[:1], w.listBackups())
		actual, err := w.readBackup(backups[0])
		require.NoError(t, err)
		require.Equal(t, w.versions, actual)
		require.False(t, w.changeKeys(3))
	})
}
