package mvcc_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// BenchmarkDiskEngine loads -keys customers of four feature groups, all cached, and times each operation on one goroutine.
func BenchmarkDiskEngine(b *testing.B) {
	const groupCount, valueBytes, generationSize, flushSize = 4, 205, 750, 100_000
	pool, directory := newPool(b, 64<<30), b.TempDir()
	engine := mvcc.NewDiskEngine(pool, vfs.Default, directory)
	defer func() { require.NoError(b, engine.Close()) }()
	require.NoError(b, engine.FinishImport(0, 0))
	random, value := rand.New(rand.NewPCG(1, 0)), make([]byte, valueBytes)
	generation := uint64(1)
	var key, manifest []byte
	var flushDuration time.Duration
	writeRows := func(count int, getRow func(index int) (keyIndex, group int)) {
		for index := range count {
			keyIndex, group := getRow(index)
			key = appendKey(key[:0], keyIndex)
			_, err := engine.Apply(generation, mvcc.Mutation{Key: key, Subkey: []byte{byte(group)}, Value: value})
			if err == nil && (index+1)%generationSize == 0 {
				generation++
				_, err = engine.Collect(generation-min(generation, 500), 1<<30)
			}
			if err == nil && ((index+1)%flushSize == 0 || index+1 == count) {
				startedAt := time.Now()
				manifest, err = runFlush(engine.Freeze())
				flushDuration += time.Since(startedAt)
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	measure := func(unit string, count int, run func()) {
		flushDuration = 0
		startedAt := time.Now()
		run()
		b.ReportMetric(float64((time.Since(startedAt)-flushDuration).Nanoseconds())/float64(count), "ns/"+unit)
		if flushDuration > 0 {
			b.ReportMetric(float64(flushDuration.Nanoseconds())/float64(count), "flush-ns/"+unit)
		}
	}
	measure("load", groupCount**keyCount, func() {
		writeRows(groupCount**keyCount, func(index int) (int, int) { return index / groupCount, index % groupCount })
	})
	measure("update", *keyCount, func() {
		writeRows(*keyCount, func(int) (int, int) { return random.IntN(*keyCount), random.IntN(groupCount) })
	})
	measure("scan", *keyCount, func() {
		var rows mvcc.Rows
		for range *keyCount {
			key = appendKey(key[:0], random.IntN(*keyCount))
			if _, err := engine.Scan(key, generation, mvcc.ScanOptions{}, &rows); err != nil || rows.Len() != groupCount {
				b.Fatalf("key %s has %d rows, expected %d: %v", key, rows.Len(), groupCount, err)
			}
		}
	})
	s := engine.GetStatistics()
	b.ReportMetric(float64(s.FileBytes)/float64(s.LiveBytes+s.SupersededBytes), "files/data")
	b.ReportMetric(float64(s.AllocatedBytes)/float64(*keyCount), "index-B/key")
	require.NoError(b, engine.Close())
	engine = mvcc.NewDiskEngine(pool, vfs.Default, directory)
	measure("restarted-key", *keyCount, func() { require.NoError(b, engine.LoadManifest(manifest)) })
}
