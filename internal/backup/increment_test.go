package backup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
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
	parent, err := w.repository.SelectParent(w.t.Context(), w.listBackups())
	require.NoError(w.t, err)
	require.NoError(w.t, w.writeBackup(parent))
	return parent.Generation != 0
}

func (w *chainWriter) writeBackup(parent Backup) error {
	var increment *Increment
	if parent.Generation != 0 {
		w.afterGeneration = 0
		allKeys, _, _ := w.AppendChunk(nil, 0)
		digester := checkpoint.NewDigester(testShard, w.GetState())
		require.NoError(w.t, digester.AddChunk(allKeys))
		increment = &Increment{Parent: parent, GetShardDigest: digester.GetDigest}
	}
	w.afterGeneration = parent.Generation
	write := func(output io.Writer) error { return checkpoint.Write(w.t.Context(), output, testShard, w, nil) }
	return w.repository.WriteIncrement(w.t.Context(), w.generation, increment, append(w.listBackups(), Backup{})[0], write, func() {})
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

func TestIncrementThatDoesNotRestoreTheShardIsRefused(t *testing.T) {
	for name, hideChange := range map[string]func(versions map[string]storekit.Version){
		"deleted key": func(versions map[string]storekit.Version) { delete(versions, "key50") },
		"added key": func(versions map[string]storekit.Version) {
			versions["new"] = storekit.Version{Mutation: storekit.Mutation{Key: []byte("new")}, Generation: 1}
		},
		"replaced row": func(versions map[string]storekit.Version) {
			versions["key50"] = storekit.Version{Mutation: versions["key50"].Mutation, Generation: 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachChain(t, func(t *testing.T, w *chainWriter) {
				backups := w.listBackups()
				w.generation++
				hideChange(w.versions)
				require.ErrorIs(t, w.writeBackup(backups[0]), storekit.ErrCorrupt)
				require.Equal(t, backups, w.listBackups())
				_, objectCount := listGenerations(t, w.repository)
				require.Equal(t, 2*RetainedCount, objectCount)
			})
		})
	}
}

func TestUncheckedIncrementRestoresButIsNoParent(t *testing.T) {
	runForEachChain(t, func(t *testing.T, w *chainWriter) {
		for range 4 {
			require.True(t, w.changeKeys(3))
		}
		require.False(t, slices.ContainsFunc(w.listBackups(), Backup.HasUncheckedIncrement))
		keys, err := w.repository.listKeys(t.Context())
		require.NoError(t, err)
		for _, key := range keys {
			if format4Key := strings.ReplaceAll(key, checkedTag, ""); format4Key != key {
				data, err := w.repository.readObject(t.Context(), key)
				require.NoError(t, errors.Join(err, w.repository.writeBytes(t.Context(), format4Key, data), w.repository.removeObject(t.Context(), key)))
			}
		}
		actual, err := w.readBackup(w.listBackups()[0])
		require.NoError(t, err)
		require.Equal(t, w.versions, actual)
		for range RetainedCount {
			require.True(t, w.listBackups()[1].HasUncheckedIncrement())
			require.False(t, w.changeKeys(3))
		}
		require.True(t, w.changeKeys(3))
	})
}
