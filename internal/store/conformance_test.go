package store_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/storekit/conformance"
)

// cutPower stops instance and returns its disk without the writes that were unsynced at some moment after the last
// report, except for the share that options lets survive.
func cutPower(instance *nodetest.Instance, disk *vfs.MemFS, options vfs.CrashCloneCfg) *vfs.MemFS {
	// Closing the connections first keeps the replica from reporting what the clone does not have.
	instance.Dialer.Close()
	clone := disk.CrashClone(options)
	instance.Stop()
	return clone
}

// newStartFunc runs replicas of engine on disks that lose their unsynced writes at every stop.
func newStartFunc(engine cluster.Engine) conformance.StartFunc {
	var disks sync.Map
	return func(t *testing.T, replica conformance.Replica) func() {
		config, err := cluster.Load(replica.ClusterFile)
		require.NoError(t, err)
		config.GetStore(config.FindNode(replica.Name).Store).Engine = engine
		value, _ := disks.LoadOrStore(replica.DataDirectory, vfs.NewCrashableMem())
		disk := value.(*vfs.MemFS)
		instance := nodetest.Start(t, config, replica.Name, store.Run, disk)
		return func() { disks.Store(replica.DataDirectory, cutPower(instance, disk, vfs.CrashCloneCfg{})) }
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EnginePebble} {
		for _, kind := range allStores {
			t.Run(fmt.Sprintf("%s/%s", engine, kind), func(t *testing.T) {
				t.Parallel()
				conformance.Run(t, kind, newStartFunc(engine))
			})
		}
	}
}
