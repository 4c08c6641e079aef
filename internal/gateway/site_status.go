package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
)

// siteEvidence is what the status of the sites follows from.
type siteEvidence struct {
	config  *cluster.Config
	members membership.Cluster
	status  *genpinv1.ClusterStatus
	// gatewaySites has the site of every gateway, and whether one there passes its health check.
	gatewaySites map[string]bool
}

// listSites describes every site that has a Raft member, a gateway or a replica, by name.
func (e siteEvidence) listSites() (sites []*genpinv1.SiteStatus) {
	leader := e.status.FindLeader()
	progressBySite := map[string]*genpinv1.SiteProgress{}
	for site := range e.gatewaySites {
		progressBySite[site] = nil
	}
	for _, member := range append(e.members.ListOutboxMembers(), e.members.Coordinators.ListMembers()...) {
		progressBySite[member.Site] = nil
	}
	for _, spec := range e.config.ListNodes() {
		// A leader knows only the sites whose hosts have reported to it.
		if spec.Role == cluster.RoleStore && leader != nil {
			progressBySite[spec.Site] = &genpinv1.SiteProgress{Site: spec.Site}
		}
	}
	for _, progress := range leader.GetSiteProgress() {
		progressBySite[progress.Site] = progress
	}
	delete(progressBySite, "")
	for _, name := range slices.Sorted(maps.Keys(progressBySite)) {
		effects := slices.Concat(e.listGroupLosses(name), e.listShardLosses(leader, name), e.listGatewayLosses(name))
		sites = append(sites, &genpinv1.SiteStatus{
			Name: name, Progress: progressBySite[name], IsLossSurvivable: len(effects) == 0, LossEffects: effects,
		})
	}
	return sites
}

// listGroupLosses names the Raft groups that would stop without site.
func (e siteEvidence) listGroupLosses(site string) (effects []string) {
	groupsByNode := indexGroupsByNode(e.status)
	for name, view := range listViews(e.members) {
		absences, hazards := findGroupDefects(view, groupsByNode)
		remainingCount := 0
		losesVoter := false
		for _, member := range view.ListMembers() {
			switch {
			case absences[member.Name] != "":
			case member.Site == site:
				losesVoter = true
			default:
				remainingCount++
			}
		}
		if memberCount := view.CountMembers(); 2*remainingCount <= memberCount {
			effects = append(effects, fmt.Sprintf("%s would have %d of %d members", name, remainingCount, memberCount))
		} else if losesVoter && len(hazards) > 0 {
			effects = append(effects, fmt.Sprintf("%s may stop, because %s", name, strings.Join(hazards, " and ")))
		}
	}
	return effects
}

// listShardLosses counts, for each store, the shards of which no other site has a replica that serves and is in sync.
func (e siteEvidence) listShardLosses(leader *genpinv1.CoordinatorStatus, site string) (effects []string) {
	if leader == nil {
		return []string{"the replicas are unknown without a coordinator leader"}
	}
	for index, kind := range cluster.StoreKinds {
		shardCount := e.config.GetStore(kind).ShardCount << leader.FindStoreShards(genpinv1.Store(index+1)).GetSplitCount()
		remainingShards := map[uint32]bool{}
		for _, replica := range leader.Replicas {
			identity := replica.Report.GetIdentity()
			isServing := replica.Report.GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
			isUsable := isServing && replica.IsConnected && replica.IsInSync
			if isUsable && identity.GetSite() != site && apierror.GetStoreName(identity.GetStore()) == string(kind) {
				remainingShards[identity.Shard] = true
			}
		}
		if lostCount := shardCount - len(remainingShards); lostCount > 0 {
			effects = append(effects, english.Plural(lostCount, string(kind)+" shard", "")+" would have no replica in sync")
		}
	}
	return effects
}

func (e siteEvidence) listGatewayLosses(site string) []string {
	for other, isHealthy := range e.gatewaySites {
		if other != site && isHealthy {
			return nil
		}
	}
	return []string{"no healthy gateway would remain"}
}
