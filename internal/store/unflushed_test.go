package store_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestUnflushedDataIsBoundedOnAFullDisk(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const valueBytes, rowsPerGeneration, rowCount, maxUnflushedRowCount = 1000, 100, 6000, 4000
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
			setEngine(config, cluster.EngineDisk)
			config.Checkpoint.LogSize = 1 << 20
		})
		var isFull atomic.Bool
		f.first.startWithFaults(func(kind errorfs.OpKind) error {
			if isFull.Load() && kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		firstGeneration := f.first.waitForHead()
		isFull.Store(true)
		for firstRow := 0; firstRow < rowCount; firstRow += rowsPerGeneration {
			var puts []*genpinv1.Mutation
			for index := range rowsPerGeneration {
				puts = append(puts, f.NewPut(fmt.Sprint("key", firstRow+index), "a", strings.Repeat("x", valueBytes)))
			}
			f.AppendLive(puts...)
			f.first.waitForHeadOrFullDisk()
		}
		// The flush is attempted many times meanwhile, and no attempt may admit a commit.
		time.Sleep(10 * time.Second)
		report := f.GetReport(f.first.name)
		require.Equal(t, genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL, report.Phase)
		require.Less(t, int(report.DurableGeneration-firstGeneration)*rowsPerGeneration, maxUnflushedRowCount)

		isFull.Store(false)
		head := f.first.waitForHead()
		f.first.RequireCorrect(head, head)
	})
}
