package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// newSiteEvidence describes a healthy cluster with two graph shards. Its leaders are at site-0.
func newSiteEvidence(t *testing.T, siteCount int) siteEvidence {
	shape := cluster.Shape{
		SiteCount: siteCount, OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: siteCount, ReplicaCount: siteCount, GraphShardCount: 2,
	}
	config, err := cluster.NewLoopback(shape, t.TempDir())
	require.NoError(t, err)
	config.ReleasePorts()
	e := siteEvidence{config: config, status: &genpinv1.ClusterStatus{}, gatewaySites: map[string]bool{}}
	e.members, err = config.NewMembership()
	require.NoError(t, err)
	for index := range 3 {
		e.status.Coordinators = append(e.status.Coordinators, &genpinv1.CoordinatorStatus{
			Node: fmt.Sprint("coordinator-", index), Group: &genpinv1.GroupStatus{Name: "coordinator", IsLeader: index == 0},
		})
		e.status.OutboxNodes = append(e.status.OutboxNodes, &genpinv1.OutboxStatus{
			Node: fmt.Sprint("outbox-", index), Groups: []*genpinv1.GroupStatus{{Name: "sequencer", IsLeader: index == 0}},
		})
	}
	leader := e.status.Coordinators[0]
	leader.Publication = &genpinv1.Publication{}
	for index, kind := range cluster.StoreKinds {
		for _, host := range config.GetStore(kind).Replicas {
			e.gatewaySites[host.Site] = true
			identity := &genpinv1.ReplicaIdentity{Node: host.Name, Site: host.Site, Store: genpinv1.Store(index + 1), Shard: uint32(host.Shard)}
			report := &genpinv1.ReplicaReport{Identity: identity, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING}
			leader.Replicas = append(leader.Replicas, &genpinv1.ReplicaStatus{Report: report, IsConnected: true, IsInSync: true})
		}
	}
	return e
}

func findReplicaStatus(e siteEvidence, node string) *genpinv1.ReplicaStatus {
	replicas := e.status.Coordinators[0].Replicas
	return replicas[slices.IndexFunc(replicas, func(r *genpinv1.ReplicaStatus) bool { return r.Report.Identity.Node == node })]
}

func TestSiteStatusNamesTheEffectsOfALoss(t *testing.T) {
	const outboxStops = "outbox set 0 would have 1 of 3 members"
	for name, test := range map[string]struct {
		siteCount int
		change    func(siteEvidence)
		// expectedEffects is by site.
		expectedEffects [][]string
	}{
		"healthy":   {3, func(siteEvidence) {}, [][]string{nil, nil, nil}},
		"two sites": {2, func(siteEvidence) {}, [][]string{{"coordinators would have 1 of 3 members", outboxStops}, nil}},
		"a member recovers": {
			3, func(e siteEvidence) { e.status.OutboxNodes[2].Groups[0].IsRecovering = true },
			[][]string{{outboxStops}, {outboxStops}, nil},
		},
		"one site has the last replica": {3, func(e siteEvidence) {
			findReplicaStatus(e, "graph-1-0").IsInSync = false
			findReplicaStatus(e, "graph-1-2").Report.Phase = genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
		}, [][]string{nil, {"1 graph shard would have no replica in sync"}, nil}},
		"one site has the last gateway": {3, func(e siteEvidence) {
			e.gatewaySites["site-0"] = false
			e.gatewaySites["site-1"] = false
		}, [][]string{nil, nil, {"no healthy gateway would remain"}}},
		"no leader": {
			3, func(e siteEvidence) { e.status.Coordinators[0].Publication = nil },
			slices.Repeat([][]string{{"the replicas are unknown without a coordinator leader"}}, 3),
		},
	} {
		evidence := newSiteEvidence(t, test.siteCount)
		test.change(evidence)
		var effects [][]string
		for index, site := range evidence.listSites() {
			require.Equal(t, cluster.GetGeneratedSite(index), site.Name, name)
			require.Equal(t, len(site.LossEffects) == 0, site.IsLossSurvivable, name)
			effects = append(effects, site.LossEffects)
		}
		require.Equal(t, test.expectedEffects, effects, name)
	}
}

func TestSiteThatNeverReportedToTheLeaderHasAnUnknownLag(t *testing.T) {
	evidence := newSiteEvidence(t, 2)
	reported := &genpinv1.SiteProgress{Site: "site-0", IsAwaited: true}
	evidence.status.Coordinators[0].SiteProgress = []*genpinv1.SiteProgress{reported}
	sites := evidence.listSites()
	require.Same(t, reported, sites[0].Progress)
	require.NotNil(t, sites[1].Progress)
	require.Nil(t, sites[1].Progress.Lag)
}
