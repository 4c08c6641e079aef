package mvcc_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

func TestEveryReaderOfAnUnreadableSegmentReportsDamage(t *testing.T) {
	const keyCount = 200
	key := []byte("key0")
	for name, readSegment := range map[string]func(f *diskFixture) error{
		"get": func(f *diskFixture) error {
			_, _, err := f.disk.Get(key, nil, f.generation, nil)
			return err
		},
		"scan": func(f *diskFixture) error {
			_, err := f.disk.Scan(key, f.generation, mvcc.ScanOptions{}, &mvcc.Rows{})
			return err
		},
		"export": func(f *diskFixture) error {
			_, err := f.readExport(f.disk.Export(f.floor, f.generation))
			return err
		},
		"compaction": func(f *diskFixture) error {
			f.collect(f.generation)
			require.True(f.t, f.disk.CanFreeSpace())
			_, err := runFlush(f.disk.Freeze())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isUnreadable atomic.Bool
			f := newDiskFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && isUnreadable.Load() {
					return syscall.EIO
				}
				return nil
			})))
			// The second generation supersedes half of each segment of the first.
			for _, stride := range []int{1, 2} {
				f.generation++
				for index := 0; index < keyCount; index += stride {
					f.apply(fmt.Sprint("key", index), "", make([]byte, 200))
				}
				f.flush()
			}
			require.NoError(t, f.restart())
			isUnreadable.Store(true)
			require.ErrorIs(t, readSegment(f), mvcc.ErrDamaged)
			_, err := f.disk.Collect(f.generation, 1)
			require.ErrorIs(t, err, mvcc.ErrDamaged)
		})
	}
}
