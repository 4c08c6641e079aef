package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/history"
	"github.com/bilmora/genpin/test/audit/schedule"
)

const (
	randomFaultDuration = 30 * time.Second
	// A transaction that spans generations costs as much CPU time as several seconds of the other load.
	frequentSpanInterval = 6 * time.Second
	maxSyncDelay         = 300 * time.Millisecond
	// randomLabel separates the choice of the cluster from the other uses of the seed.
	randomLabel = 0xc1 << 56
)

// RunRandomFaults draws a cluster, a workload and a schedule of faults from the platform's seed, and returns what the
// audit's checker finds. Each wait for the cluster after a fault may take RecoveryTimeout.
func RunRandomFaults(t *testing.T, platform *Platform, engine cluster.Engine) *checker.Report {
	random := rand.New(rand.NewPCG(platform.Seed, randomLabel))
	local := drawCluster(random)
	local.Engine = engine
	local.Platform = platform
	local.PlatformFaults = platform.listFaults()
	hasSites := random.IntN(4) == 0
	local.Configure = func(config *cluster.Config) {
		config.DocumentCacheSize = 8 << 20
		for _, kind := range cluster.StoreKinds {
			// The disk engine flushes several times a second, and its cache holds a part of the data.
			if store := config.GetStore(kind); store.Engine == cluster.EngineDisk {
				store.CacheSize = 32 << 10
				config.Checkpoint.LogSize = 32 << 10
			}
		}
		if hasSites {
			platform.spreadOverSites(config)
		}
	}
	options := audit.Options{
		Directory: platform.Directory, Seed: platform.Seed, Duration: randomFaultDuration,
		RecoveryTimeout: RecoveryTimeout, Workload: DefaultWorkload,
	}
	if random.IntN(3) == 0 {
		options.Workload.SpanInterval = frequentSpanInterval
	}
	t.Logf("%+v, has sites: %v, initial load: %v, TLS: %v", local.Shape, hasSites, local.IsInitialLoad, local.UsesTLS)
	require.NoError(t, audit.RecordLocal(t.Context(), local, options))
	recorded, err := history.Load(filepath.Join(platform.Directory, audit.HistoryFileName))
	require.NoError(t, err)
	require.NoError(t, writeFaultLog(filepath.Join(platform.Directory, "logs", "faults.log"), recorded.Faults))
	report, err := checker.Check(recorded)
	require.NoError(t, err)
	return report
}

func drawCluster(random *rand.Rand) audit.LocalOptions {
	pickNumber := func(numbers ...int) int { return numbers[random.IntN(len(numbers))] }
	local := audit.LocalOptions{
		Shape:              DefaultShape,
		UsesTLS:            random.IntN(8) == 0,
		IsInitialLoad:      random.IntN(4) == 0,
		LeaseTTL:           6 * time.Second,
		FaultInterval:      time.Duration(pickNumber(2, 3, 4)) * time.Second,
		LostMemberFraction: 0.1,
		WrongDisksFraction: 0.2,
		SingleFaultCount:   1,
	}
	local.Shape.OutboxSetCount = pickNumber(1, 1, 1, 2)
	local.Shape.PartitionCount = pickNumber(1, 2, 4)
	// Shards can move only if a store has hosts that lack them.
	local.Shape.GraphShardsPerHost = pickNumber(2, 2, 4)
	return local
}

// spreadOverSites assigns the nodes to three sites in turn, so that no two members of a group or replicas of a shard
// share one. With an odd seed the cluster file does not name the sites.
func (p *Platform) spreadOverSites(config *cluster.Config) {
	nodes := config.ListNodes()
	for index, spec := range nodes {
		if p.Seed%2 == 0 {
			spec.Site = cluster.GetGeneratedSite(index % 3)
		}
		for otherIndex, other := range nodes {
			p.SetRoundTrip(spec.Name, other.Name, SiteRoundTrips[index%3][otherIndex%3])
		}
	}
}

// listFaults returns the faults that real processes cannot have.
func (p *Platform) listFaults() []schedule.PlatformFault {
	return []schedule.PlatformFault{
		{Name: "silent power loss", Inject: p.injectPowerLoss},
		{Name: "kill, restart and power loss", Inject: p.injectKillBeforePowerLoss},
		{Name: "slow disk", Inject: p.injectSlowDisk},
		{Name: "bucket outage", Inject: p.injectBucketOutage},
	}
}

func (p *Platform) injectPowerLoss(faults *injector.Injector, node *cluster.Node, _ *rand.Rand) (func() error, error) {
	return func() error { return faults.Start(node.Name) }, p.killWithEffect(node.Name, losePower, faults.Kill)
}

// injectKillBeforePowerLoss lets a process read what its predecessor has not synced, and later loses that.
func (p *Platform) injectKillBeforePowerLoss(faults *injector.Injector, node *cluster.Node, _ *rand.Rand,
) (func() error, error) {
	lift := func() error {
		return errors.Join(p.killWithEffect(node.Name, losePower, faults.Kill), faults.Start(node.Name))
	}
	return lift, errors.Join(p.killWithEffect(node.Name, keepPageCache, faults.Kill), faults.Start(node.Name))
}

func (p *Platform) injectSlowDisk(_ *injector.Injector, node *cluster.Node, random *rand.Rand) (func() error, error) {
	p.SetSyncDelay(node.Name, time.Duration(random.Int64N(int64(maxSyncDelay))))
	return func() error { p.SetSyncDelay(node.Name, 0); return nil }, nil
}

func (p *Platform) injectBucketOutage(*injector.Injector, *cluster.Node, *rand.Rand) (func() error, error) {
	p.Bucket.SetAvailable(false)
	return func() error { p.Bucket.SetAvailable(true); return nil }, nil
}

// writeFaultLog has the format of the nodes' logs, whose clock starts with the history's.
func writeFaultLog(path string, faults []*history.Fault) error {
	var content []byte
	for _, fault := range faults {
		at := time.Time{}.Add(fault.Time).Format(logTimeFormat)
		content = fmt.Appendf(content, "time=%s FAULT kind=%q target=%q\n", at, fault.Kind, fault.Target)
	}
	return os.WriteFile(path, content, 0o600)
}
