package mvcc_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// damagedDisk returns zeros, or readError if that is set, for the reads of tables while isDamaged is set.
type damagedDisk struct {
	vfs.FS
	readError error
	isDamaged atomic.Bool
}

func (d *damagedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return damagedFile{file, d}, nil
}

type damagedFile struct {
	vfs.File
	disk *damagedDisk
}

func (f damagedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.disk.isDamaged.Load() {
		return f.File.ReadAt(buffer, offset)
	}
	clear(buffer)
	return len(buffer), f.disk.readError
}

func TestPebbleReportsDamagedTables(t *testing.T) {
	const keyCount = 400
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%04d", index) }
	operations := map[string]func(engine mvcc.Engine, key []byte) error{
		"get": func(engine mvcc.Engine, key []byte) error {
			_, generation, err := engine.Get(key, []byte("a"), 1, nil)
			if err == nil && generation != 1 {
				return fmt.Errorf("key %s has generation %d, expected 1", key, generation)
			}
			return err
		},
		"scan": func(engine mvcc.Engine, key []byte) error {
			var rows mvcc.Rows
			_, err := engine.Scan(key, 1, mvcc.ScanOptions{Limit: 2}, &rows)
			if err == nil && rows.Len() != 1 {
				return fmt.Errorf("key %s has %d rows, expected 1", key, rows.Len())
			}
			return err
		},
		"apply": func(engine mvcc.Engine, key []byte) error {
			_, err := engine.Apply(2, mvcc.Mutation{Key: key, Subkey: []byte("a")})
			return err
		},
		"export": func(engine mvcc.Engine, _ []byte) error {
			exporter, err := engine.Export(1, 1)
			if err != nil {
				return err
			}
			defer exporter.Close()
			_, _, err = exporter.Next(nil, 1<<30)
			return err
		},
	}
	for _, readError := range []error{nil, syscall.EIO, io.EOF} {
		for name, operation := range operations {
			t.Run(fmt.Sprint(name, "/", readError), func(t *testing.T) {
				t.Parallel()
				disk := &damagedDisk{FS: vfs.NewMem(), readError: readError}
				engine := openSmallPebbleEngine(t, disk)
				for index := range keyCount {
					_, err := engine.Apply(1, mvcc.Mutation{Key: formatKey(index), Subkey: []byte("a"), Value: newRandomValue()})
					require.NoError(t, err)
				}
				disk.isDamaged.Store(true)
				var err error
				for index := 0; index < keyCount && err == nil; index++ {
					err = operation(engine, formatKey(index))
				}
				require.ErrorIs(t, err, mvcc.ErrDamaged)
				require.NotErrorIs(t, err, io.EOF)
				disk.isDamaged.Store(false)
				_, err = engine.Collect(1, 1)
				require.ErrorIs(t, err, mvcc.ErrDamaged)
			})
		}
	}
}

// Import reads nothing, so only a compaction finds the damage.
func TestPebbleReportsDamageThatACompactionFinds(t *testing.T) {
	for _, readError := range []error{nil, syscall.EIO} {
		t.Run(fmt.Sprint(readError), func(t *testing.T) {
			t.Parallel()
			disk := &damagedDisk{FS: vfs.NewMem(), readError: readError}
			disk.isDamaged.Store(true)
			engine := openSmallPebbleEngine(t, disk)
			var err error
			for index := 0; index < 10_000 && err == nil; index++ {
				mutation := mvcc.Mutation{Key: fmt.Append(nil, rand.Uint64()), Value: newRandomValue()}
				err = engine.Import(mvcc.AppendChunkVersion(nil, mvcc.Version{Mutation: mutation, Generation: 1}))
			}
			require.ErrorIs(t, err, mvcc.ErrDamaged)
		})
	}
}

func openSmallPebbleEngine(t *testing.T, fs vfs.FS) mvcc.Engine {
	engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: fs, Directory: "engine", CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

func newRandomValue() []byte {
	value := make([]byte, 8<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}
