// Package conformance tests an implementation of the store protocol from the outside. It plays the outbox, the
// coordinators and a gateway on loopback ports, and compares every answer with a model of the log. The replica can
// be in the test's process or in another, and in any language. docs/store-protocol.md states the rules.
package conformance

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/storetest"
	"github.com/bilmora/genpin/storekit"
)

const historyBudgetBytes = 1 << 20

// Replica describes the replica to start.
type Replica struct {
	// ClusterFile is the path of the cluster file, which has every address and the other settings.
	ClusterFile string
	// Name is the replica's node name in ClusterFile.
	Name string
	// DataDirectory identifies the replica's data. The first start with a DataDirectory must have no data, and a
	// later one must have what the earlier ones left. The directory is removed when the test ends.
	DataDirectory string
}

// StartFunc starts a replica and returns a function that ends it. stop should be as abrupt as possible, at best a
// power loss, and must return only once the replica's ports are closed. The suite calls it exactly once.
type StartFunc func(t *testing.T, replica Replica) (stop func())

// Run tests the replicas that start creates as replicas of store. Each rule is a parallel subtest with its own
// cluster, so that `go test -run` and `-skip` can select rules. The rules of missingCapabilities are skipped, and the
// cluster file lists those of a document store.
func Run(t *testing.T, store genpinv1.Store, start StartFunc, missingCapabilities ...storekit.Capability) {
	for name, test := range map[string]func(*suite){
		"ReadsEveryGeneration":        testReadsEveryGeneration,
		"RefusesUnreadableGeneration": testRefusesUnreadableGeneration,
		"PaginatesLargeScan":          testPaginatesLargeScan,
		"RefusesInvalidSearch":        testRefusesInvalidSearch,
		"AnswersPipelinedBatches":     testAnswersPipelinedBatches,
		"ServesSchema":                testServesSchema,
		"ReadsDuringCollection":       testReadsDuringCollection,
		"ReportsProgress":             testReportsProgress,
		"FollowsCoordinatorLeader":    testFollowsCoordinatorLeader,
		"LeavesFaultyOutboxNode":      testLeavesFaultyOutboxNode,
		"RefusesGap":                  testRefusesGap,
		"RefusesOtherHistory":         testRefusesOtherHistory,
		"OpensAfterInitialLoad":       testOpensAfterInitialLoad,
		"PausesAtHistoryBudget":       testPausesAtHistoryBudget,
		"KeepsReportedStateOnRestart": testKeepsReportedStateOnRestart,
		"SkipsStaleBackfill":          testSkipsStaleBackfill,
		"RestoresFromPeer":            testRestoresFromPeer,
		"RestoresFromBackup":          testRestoresFromBackup,
		"HoldsInvalidItems":           testHoldsInvalidItems,
		"HoldsDocumentsWithoutVector": testHoldsDocumentsWithoutVector,
		"AppliesPredicates":           testAppliesPredicates,
		"SearchesNamedVectors":        testSearchesNamedVectors,
		"HoldsOwnDocuments":           testHoldsOwnDocuments,
		"ErasesEntity":                testErasesEntity,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newSuite(t, store, start, missingCapabilities))
		})
	}
}

// suite is the cluster of one subtest. Most subtests use only the first replica.
type suite struct {
	*storetest.Cluster
	t           *testing.T
	start       StartFunc
	clusterFile string
	name        string
	reader      *storetest.Reader

	missingCapabilities []storekit.Capability
}

func newSuite(t *testing.T, store genpinv1.Store, start StartFunc, missingCapabilities []storekit.Capability) *suite {
	c := storetest.NewCluster(t, store, func(config *cluster.Config) {
		config.Checkpoint = cluster.Checkpoint{Interval: 500 * time.Millisecond, LogSize: cluster.MiB}
		config.LeaseTTL = time.Second
		config.GrantWindow = 100 * time.Millisecond
		config.Margin = 100 * time.Millisecond
		config.ErasureDeadline = 10 * time.Second
		config.Stores.Document.MissingCapabilities = missingCapabilities
		for _, kind := range cluster.StoreKinds {
			config.GetStore(kind).HistoryBudget = historyBudgetBytes
		}
	})
	s := &suite{Cluster: c, t: t, start: start, name: c.Replicas[0], reader: c.NewReader(c.Replicas[0])}
	s.missingCapabilities = missingCapabilities
	s.clusterFile = filepath.Join(c.Config.DataDirectory, "cluster.yaml")
	require.NoError(t, c.Config.Save(s.clusterFile))
	return s
}

// startReplica returns a function that stops the replica and returns its last report.
func (s *suite) startReplica(name string) (stop func() *genpinv1.ReplicaReport) {
	directory := s.Config.GetNodeDirectory(s.Config.FindNode(name))
	stopOnce := sync.OnceFunc(s.start(s.t, Replica{ClusterFile: s.clusterFile, Name: name, DataDirectory: directory}))
	s.t.Cleanup(stopOnce)
	return func() *genpinv1.ReplicaReport {
		stopOnce()
		return s.ForgetReport(name)
	}
}

// startWithData opens the cluster, starts the first replica, and waits until it has generationCount more generations.
func (s *suite) startWithData(generationCount int) (head uint64, stop func() *genpinv1.ReplicaReport) {
	s.AppendGenesis(true)
	stop = s.startReplica(s.name)
	head = s.AppendRandom(generationCount)
	s.WaitForDurable(s.name, head)
	return head, stop
}
