package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A member of a Raft group must notice a cut link at once. Other nodes need only the distances.
	memberProbeInterval = 100 * time.Millisecond
	otherProbeInterval  = 10 * time.Second
	// The first initialProbeCount probes are memberProbeInterval apart on every node, because a connection's first one
	// includes its setup.
	initialProbeCount = 3
	// A member probes memberTargetCount nodes of each site, so that the failure of one does not look like a cut link.
	memberTargetCount = 2
	siteProbeTimeout  = time.Second
	// siteDiscoveryInterval separates the searches for sites that a new member has added.
	siteDiscoveryInterval = time.Second
)

// SiteMonitor measures the round trips from a node to the other sites, and keeps Node.Timing in step with them. It does
// nothing in a cluster without sites. It is safe for concurrent use.
type SiteMonitor struct {
	node    *Node
	getTime func() time.Duration

	mutex      sync.Mutex
	linkBySite map[string]*timing.SiteLink
	// hostSites has the sites of GetHostRoundTrip that were not in linkBySite. They are no part of a Reach, because only
	// a leader learns of them.
	hostSites map[string]*hostSite
}

// hostSite is a site whose only known nodes are store hosts.
type hostSite struct {
	link     timing.SiteLink
	target   membership.Member
	isProbed bool
}

func newSiteMonitor(n *Node) *SiteMonitor {
	return &SiteMonitor{
		node: n, getTime: wait.StartClock(), linkBySite: map[string]*timing.SiteLink{}, hostSites: map[string]*hostSite{},
	}
}

// GetRoundTrip returns the round trip to site without load. It is 0 for the node's own site, and until site has answered.
func (m *SiteMonitor) GetRoundTrip(site string) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link := m.linkBySite[site]; link != nil {
		return link.GetRoundTrip()
	}
	return 0
}

// GetHostRoundTrip is GetRoundTrip for the site of a running store host. If that site has no member or gateway, the
// monitor probes host from now on.
func (m *SiteMonitor) GetHostRoundTrip(host membership.Member) time.Duration {
	isAtSite := func(target membership.Member) bool { return target.Site == host.Site }
	if host.Site == m.node.Spec.Site || slices.ContainsFunc(m.listTargets(), isAtSite) {
		return m.GetRoundTrip(host.Site)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hostSites[host.Site] == nil {
		m.hostSites[host.Site] = &hostSite{}
	}
	m.hostSites[host.Site].target = host
	return m.hostSites[host.Site].link.GetRoundTrip()
}

// GetReach returns the position of this node as a member of view.
func (m *SiteMonitor) GetReach(view membership.View) leadership.Reach {
	ownSite := m.node.Spec.Site
	if ownSite == "" {
		return leadership.Reach{}
	}
	reach := leadership.Reach{StableSiteCount: 1, IsPreferred: ownSite == m.node.Config.PreferredSite}
	roundTripBySite := map[string]time.Duration{ownSite: 0}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	for site, link := range m.linkBySite {
		if link.IsReachable(now) {
			roundTripBySite[site] = link.GetRoundTrip()
		}
		reach.HasLostSite = reach.HasLostSite || link.IsNewlyLost(now)
		if link.IsStable(now) {
			reach.StableSiteCount++
		}
	}
	for _, member := range view.ListMembers() {
		if _, isReachable := roundTripBySite[member.Site]; !isReachable {
			reach.UnreachableMembers |= 1 << member.ID
		}
	}
	reach.SiteCount = len(roundTripBySite)
	reach.Distance = leadership.ComputeDistance(view, roundTripBySite)
	return reach
}

func (m *SiteMonitor) isMember() bool {
	return m.node.Spec.Role.HasRaftGroups()
}

// listMembers returns the members and observers of all Raft groups.
func (m *SiteMonitor) listMembers() []membership.Member {
	members := m.node.GetMembers()
	return append(members.ListOutboxMembers(), members.Coordinators.ListMembers()...)
}

// listTargets returns the nodes that this one may probe. Only members probe the sites that have no member. Store hosts
// are no targets, because the cluster file may list many that have been replaced.
func (m *SiteMonitor) listTargets() []membership.Member {
	targets := m.listMembers()
	if m.isMember() {
		targets = append(targets, m.node.GetMembers().ListGateways()...)
	}
	return slices.DeleteFunc(targets, func(target membership.Member) bool {
		return target.Site == m.node.Spec.Site || target.Site == ""
	})
}

// run probes every other site until ctx ends.
func (m *SiteMonitor) run(ctx context.Context) {
	if m.node.Spec.Site == "" {
		return
	}
	targetCount := 1
	interval := otherProbeInterval
	if m.isMember() {
		targetCount = memberTargetCount
		interval = memberProbeInterval
	}
	var probers sync.WaitGroup
	defer probers.Wait()
	for ctx.Err() == nil {
		for _, target := range m.listTargets() {
			link := m.addSite(target.Site, interval)
			if link == nil {
				continue
			}
			listTargets := func() []membership.Member {
				return slices.DeleteFunc(m.listTargets(), func(other membership.Member) bool { return other.Site != target.Site })
			}
			targetIndexes := make([]int, targetCount)
			for index := range targetIndexes {
				targetIndexes[index] = index
			}
			for index := range targetIndexes {
				probers.Go(func() { m.probeSite(ctx, link, listTargets, targetIndexes, index) })
			}
		}
		m.probeHostSites(ctx, &probers)
		_ = wait.SleepAligned(ctx, max(siteDiscoveryInterval, interval))
	}
}

// probeHostSites starts a prober for each new element of hostSites.
func (m *SiteMonitor) probeHostSites(ctx context.Context, probers *sync.WaitGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, site := range m.hostSites {
		if site.isProbed {
			continue
		}
		site.isProbed = true
		site.link.ProbeInterval = otherProbeInterval
		listTargets := func() []membership.Member {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return []membership.Member{site.target}
		}
		probers.Go(func() { m.probeSite(ctx, &site.link, listTargets, []int{0}, 0) })
	}
}

// addSite returns the link to site, or nil unless that is new.
func (m *SiteMonitor) addSite(site string, interval time.Duration) *timing.SiteLink {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.linkBySite[site] != nil {
		return nil
	}
	m.linkBySite[site] = &timing.SiteLink{ProbeInterval: interval}
	return m.linkBySite[site]
}

// probeSite probes the target with index targetIndexes[proberIndex] for as long as that answers, and then another. The
// probers of a site share targetIndexes, and change it under the mutex.
func (m *SiteMonitor) probeSite(
	ctx context.Context, link *timing.SiteLink, listTargets func() []membership.Member, targetIndexes []int, proberIndex int,
) {
	interval := link.ProbeInterval
	for answerCount := 0; ctx.Err() == nil; {
		delay := interval
		if answerCount < initialProbeCount {
			delay = memberProbeInterval
		}
		due := wait.AfterAligned(delay)
		targets := listTargets()
		sendTime := m.getTime()
		if len(targets) > 0 && m.probeNode(ctx, targets[targetIndexes[proberIndex]%len(targets)]) == nil {
			m.recordAnswer(link, sendTime)
			answerCount++
		} else {
			m.mutex.Lock()
			targetIndexes[proberIndex] = selectTargetIndex(targetIndexes, proberIndex, len(targets))
			m.mutex.Unlock()
			due = wait.AfterAligned(min(interval, siteProbeTimeout))
		}
		_ = wait.Receive(ctx, due)
	}
}

// selectTargetIndex returns a random index below targetCount that no other prober has, or else the prober's current one.
// With one target for all probers, the pause of that node would look like a cut link.
func selectTargetIndex(targetIndexes []int, proberIndex, targetCount int) int {
	otherIndexes := slices.Delete(slices.Clone(targetIndexes), proberIndex, proberIndex+1)
	for _, candidate := range rand.Perm(targetCount) {
		if !slices.ContainsFunc(otherIndexes, func(index int) bool { return index%targetCount == candidate }) {
			return candidate
		}
	}
	return targetIndexes[proberIndex]
}

// probeNode returns nil if target answers a health check, whether it serves or not.
func (m *SiteMonitor) probeNode(ctx context.Context, target membership.Member) error {
	connection, err := m.node.DialNode(target.Name, target.Address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, m.node.Timing.Extend(siteProbeTimeout, 1))
	defer cancel()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

// recordAnswer also sets the node's timeouts by the farthest site with a member. A group needs that one as soon as a
// nearer member fails.
func (m *SiteMonitor) recordAnswer(answered *timing.SiteLink, sendTime time.Duration) {
	members := slices.DeleteFunc(m.listMembers(), membership.Member.IsObserver)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	answered.RecordAnswer(sendTime, m.getTime())
	var farthest time.Duration
	for _, member := range members {
		if link := m.linkBySite[member.Site]; link != nil {
			farthest = max(farthest, link.GetRoundTrip())
		}
	}
	m.node.Timing.SetRoundTrip(farthest)
}
