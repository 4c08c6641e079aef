// Package storetest plays the outbox, the coordinators and a gateway against real store replicas, and checks their
// answers against a model of the log. It uses only the store protocol.
package storetest

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	setCount          = 2
	heartbeatInterval = 50 * time.Millisecond
	waitTimeout       = 40 * time.Second
	pollInterval      = 2 * time.Millisecond
)

// Cluster is a cluster of fake nodes around the two hosts of one store, which the test starts. The store has one shard
// unless the configuration is changed by SetShardCount.
type Cluster struct {
	Config *cluster.Config
	Store  genpinv1.Store
	Kind   cluster.StoreKind
	// Replicas are the names of the store's hosts.
	Replicas []string

	t      testing.TB
	random *rand.Rand
	// These widen the values that the cluster generates.
	writesMarks     bool
	omitsVectors    bool
	usesProperties  bool
	usesNamedVector bool
	usesOwners      bool

	mutex sync.Mutex
	// changed is closed and replaced after every change that a fake node must send.
	changed   chan struct{}
	historyID uint64
	// log[i] is generation i+1.
	log     []loggedGeneration
	control *genpinv1.StoreControl
	model   model
	outbox  outboxState
	leader  coordinatorState
}

// NewCluster starts the fake nodes, with an empty log. configure, if not nil, may change the configuration first.
func NewCluster(t testing.TB, store genpinv1.Store, configure func(*cluster.Config)) *Cluster {
	t.Helper()
	c := &Cluster{
		Config: nodetest.NewConfig(t, cluster.Shape{OutboxSetCount: setCount, OutboxNodeCount: 2, CoordinatorCount: 2, ReplicaCount: 2}),
		Store:  store, Kind: cluster.StoreKind(strings.ToLower(strings.TrimPrefix(store.String(), "STORE_"))),
		t: t, random: rand.New(rand.NewPCG(1, uint64(store))),
		changed: make(chan struct{}), historyID: 0x1234, control: &genpinv1.StoreControl{}, model: model{},
		outbox: outboxState{behaviors: map[string]OutboxBehavior{}, subscribed: map[int]string{}},
		leader: coordinatorState{reports: map[string]*genpinv1.HostReport{}, openCalls: map[string]int{}, placements: map[string]map[uint32]bool{}},
	}
	if configure != nil {
		configure(c.Config)
	}
	c.MarkBackupLocation()
	for _, spec := range c.Config.GetStore(c.Kind).Replicas {
		c.Replicas = append(c.Replicas, spec.Name)
	}
	c.leader.name = c.Config.Coordinators[1].Name
	for _, spec := range c.Config.ListOutboxNodes() {
		nodetest.StartServices(t, c.Config, spec.Name, func(n *node.Node) {
			genpinv1.RegisterSubscriptionServiceServer(n.GRPC, &fakeOutbox{cluster: c, spec: spec})
		})
	}
	for _, spec := range c.Config.Coordinators {
		nodetest.StartServices(t, c.Config, spec.Name, func(n *node.Node) {
			coordinator := &fakeCoordinator{cluster: c, name: spec.Name}
			genpinv1.RegisterCoordinatorServiceServer(n.GRPC, coordinator)
			genpinv1.RegisterHostServiceServer(n.GRPC, coordinator)
		})
	}
	return c
}

// SetShardCount divides every store of config into shardCount shards, and puts them all on each of its hosts.
func SetShardCount(config *cluster.Config, shardCount int) {
	for _, kind := range cluster.StoreKinds {
		store := config.GetStore(kind)
		store.ShardCount = shardCount
		for _, spec := range store.Replicas {
			spec.Shards = nil
			for shard := range shardCount {
				spec.Shards = append(spec.Shards, shard)
			}
		}
	}
}

// GetKeyShard returns the shard that holds key.
func (c *Cluster) GetKeyShard(key []byte) uint32 {
	return uint32(cluster.GetKeyBytesShard(key, c.Config.GetStore(c.Kind).ShardCount))
}

// updateState runs change under the mutex and wakes the fake nodes.
func (c *Cluster) updateState(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// SetHistoryID makes the outbox and the coordinators claim another history.
func (c *Cluster) SetHistoryID(historyID uint64) {
	c.updateState(func() { c.historyID = historyID })
	c.MarkBackupLocation()
}

// MarkBackupLocation writes the marker of the current history, as the creation of a cluster does, and returns its objects.
func (c *Cluster) MarkBackupLocation() *backup.History {
	c.mutex.Lock()
	historyID := c.historyID
	c.mutex.Unlock()
	history, err := backup.OpenHistory(c.t.Context(), c.Config.BackupURL, c.Config.ClusterID, historyID)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, history.Close()) })
	require.NoError(c.t, history.WriteMarker(c.t.Context()))
	return history
}

// WaitUntil polls isSatisfied, and fails the test if it stays false.
func (c *Cluster) WaitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			require.FailNow(c.t, "timeout", "waited %s until %s; the reports are {%v} and {%v}",
				waitTimeout, description, c.GetReport(c.Replicas[0]), c.GetReport(c.Replicas[1]))
		}
	}
}

// SimulatePowerLoss stops instance and returns its disk without the writes that were unsynced at some moment after the last
// report, except for the share that options lets survive.
func SimulatePowerLoss(instance *nodetest.Instance, disk *vfs.MemFS, options vfs.CrashCloneCfg) *vfs.MemFS {
	// Closing the connections first keeps the replica from reporting what the clone does not have.
	instance.Dialer.Close()
	clone := disk.CrashClone(options)
	instance.Stop()
	return clone
}
