package conformance_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/storetest"
	"github.com/bilmora/genpin/storekit/conformance"
)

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
		return func() {
			disks.Store(replica.DataDirectory, storetest.SimulatePowerLoss(instance, disk, vfs.CrashCloneCfg{}))
		}
	}
}

func TestBuiltInEngines(t *testing.T) {
	t.Parallel()
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		for _, kind := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT} {
			t.Run(fmt.Sprintf("%s/%s", engine, kind), func(t *testing.T) {
				t.Parallel()
				conformance.Run(t, kind, newStartFunc(engine))
			})
		}
	}
}
