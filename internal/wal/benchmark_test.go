package wal

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkAppendAndSync reports the time of one synced append, as each of its writers sees it.
func BenchmarkAppendAndSync(b *testing.B) {
	for _, c := range []struct{ recordBytes, writerCount, logCount int }{
		{300, 1, 1}, {30 << 10, 1, 1}, {100 << 10, 1, 1}, {1 << 20, 1, 1}, {30 << 10, 6, 1}, {30 << 10, 6, 6},
	} {
		b.Run(fmt.Sprintf("bytes=%d/writers=%d/logs=%d", c.recordBytes, c.writerCount, c.logCount), func(b *testing.B) {
			var logs []*Log
			for range c.logCount {
				log, err := Open(vfs.Default, b.TempDir(), Options{}, nil)
				requireNoError(b, err)
				defer log.Close()
				logs = append(logs, log)
			}
			record := make([]byte, c.recordBytes)
			b.ResetTimer()
			var writers sync.WaitGroup
			for writer := range c.writerCount {
				writers.Go(func() {
					log := logs[writer%c.logCount]
					for range b.N {
						_, err := log.Append(record)
						if err = errors.Join(err, log.Sync()); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			writers.Wait()
			b.StopTimer()
		})
	}
}
