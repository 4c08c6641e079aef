package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestHostStopsWhileAFlushWaitsForSpace(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableDiskEngine)
		f.first.startWithFaults(func(kind errorfs.OpKind) error {
			if kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		f.WaitUntil("a full disk is reported", func() bool {
			f.AppendRandom(1)
			return f.first.waitForHeadOrFullDisk().Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		})
		f.first.Stop()
		f.ForgetReport(f.first.name)
		f.first.startProcess()
		f.first.RequireCorrect(1, f.first.waitForHead())
	})
}
