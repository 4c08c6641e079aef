package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/storetest"
	"github.com/bilmora/genpin/internal/wait"
)

func TestMain(m *testing.M) {
	wait.AfterAligned(time.Hour) // starts the goroutine of the process's clock
	goleak.VerifyTestMain(m, goleak.IgnoreCurrent())
}

// fixture is an open cluster with fault injection. Its replicas have crashable in-memory disks.
type fixture struct {
	*storetest.Cluster
	t             *testing.T
	first, second *testReplica
}

type testReplica struct {
	*nodetest.Instance
	*storetest.Reader
	fixture *fixture
	name    string
	disk    *vfs.MemFS
}

func newFixture(t *testing.T, kind genpinv1.Store, configure func(*cluster.Config)) *fixture {
	if !nodetest.IsSimulated() {
		t.Parallel()
	}
	f := &fixture{t: t, Cluster: storetest.NewCluster(t, kind, func(config *cluster.Config) {
		if config.FaultInjection = true; configure != nil {
			configure(config)
		}
	})}
	newReplica := func(name string) *testReplica {
		return &testReplica{Reader: f.NewReader(name), fixture: f, name: name, disk: vfs.NewCrashableMem()}
	}
	f.first, f.second = newReplica(f.Replicas[0]), newReplica(f.Replicas[1])
	f.AppendGenesis(true)
	return f
}

// newHostFixture is newFixture with shardCount shards on each of the two hosts.
func newHostFixture(t *testing.T, kind genpinv1.Store, shardCount int, configure func(*cluster.Config)) *fixture {
	return newFixture(t, kind, func(config *cluster.Config) {
		storetest.SetShardCount(config, shardCount)
		if configure != nil {
			configure(config)
		}
	})
}

func enableFrequentCheckpoints(config *cluster.Config) {
	config.Checkpoint.Interval = 40 * time.Millisecond
}

func (f *fixture) setOutboxesSilent(isSilent bool) {
	behavior := storetest.OutboxHealthy
	if isSilent {
		behavior = storetest.OutboxSilent
	}
	f.SetOutboxBehavior(behavior, slices.Concat(f.ListOutboxNodes(0), f.ListOutboxNodes(1))...)
}

func (r *testReplica) startProcess() {
	r.Instance = nodetest.Start(r.fixture.t, r.fixture.Config, r.name, store.Run, r.disk)
}

// simulatePowerLoss returns the replica's last report.
func (r *testReplica) simulatePowerLoss(options vfs.CrashCloneCfg) *genpinv1.ReplicaReport {
	r.disk = storetest.SimulatePowerLoss(r.Instance, r.disk, options)
	return r.fixture.ForgetReport(r.name)
}

func (r *testReplica) waitForHead() uint64 {
	r.fixture.t.Helper()
	head := r.fixture.GetHead()
	r.fixture.WaitForDurable(r.name, head)
	return head
}

// collectHistory raises the floor to the head and waits until the replica has no history.
func (r *testReplica) collectHistory() uint64 {
	r.fixture.t.Helper()
	head := r.waitForHead()
	r.fixture.SetFloor(head)
	r.fixture.WaitForReport(r.name, "no history", func(report *genpinv1.ReplicaReport) bool {
		return report.Floor == head && report.HistoryBytes == 0
	})
	return head
}

func (r *testReplica) setPaused(failpoint string, isPaused bool) {
	point := &faultpb.Failpoint{Name: failpoint}
	if isPaused {
		point.Action = faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE
	}
	r.SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{point}})
}

func (r *testReplica) waitUntilPaused(failpoint string) {
	r.fixture.t.Helper()
	r.fixture.WaitUntil(r.name+" is paused at "+failpoint, func() bool {
		return slices.Contains(r.SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints, failpoint)
	})
}

// getMetric returns the sum of the series of a metric that have the label value, or of all if that is "".
func (r *testReplica) getMetric(name, labelValue string) (sum float64) {
	families, err := r.Metrics.Gather()
	require.NoError(r.fixture.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "genpin_store_"+name && (labelValue == "" || metric.Label[0].GetValue() == labelValue) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// waitForCheckpoint waits for a checkpoint of each shard that began after the call. It appends generations to cause one.
func (r *testReplica) waitForCheckpoint() {
	target := r.getMetric("checkpoints_total", "") + float64(len(r.Spec.Shards)) + 1
	r.fixture.WaitUntil(r.name+" has written a checkpoint", func() bool {
		r.fixture.WaitForDurable(r.name, r.fixture.AppendLive())
		return r.getMetric("checkpoints_total", "") >= target
	})
}

// listFiles returns the paths in a subdirectory of the replica's data whose names start with prefix, sorted.
func (r *testReplica) listFiles(subdirectory, prefix string) (paths []string) {
	directory := r.disk.PathJoin(r.Directory, subdirectory)
	names, err := r.disk.List(directory)
	require.NoError(r.fixture.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, r.disk.PathJoin(directory, name))
		}
	}
	return paths
}
