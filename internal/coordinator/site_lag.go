package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/membership"
)

const (
	// maxAwaitedRoundTrip is the farthest that a site may be from the leader for publication to wait for it. A more
	// distant one gets a generation over the same link as the announcement, which follows it by two commits.
	maxAwaitedRoundTrip = 100 * time.Millisecond
	// siteRejoinDelay is how long a slow site must keep up before it is awaited again.
	siteRejoinDelay = time.Second
)

// site is what one leader knows about the replicas of one site. A cluster without sites has one, with an empty name.
type site struct {
	name string
	// roundTrip is from the leader. It bounds by how much distance alone delays the site's reports, wherever the log
	// comes from.
	roundTrip time.Duration
	// slowUntil is siteRejoinDelay after most of the readable replicas were last out of sync.
	slowUntil time.Duration
	// readableCount and inSyncCount count replicas, within updateSites.
	readableCount int
	inSyncCount   int

	// durable is SiteProgress.durable_generation. It has lacked missing.generation since missing.time, unless that is 0.
	durable uint64
	missing []timedGeneration
}

// isAwaited reports whether publication may wait for the site where another site has the shard too.
func (s *site) isAwaited(now time.Duration) bool {
	return now >= s.slowUntil && s.roundTrip <= maxAwaitedRoundTrip
}

// getSyncLimits returns syncLimits for the site's distance.
func (s *site) getSyncLimits() lagLimits {
	return lagLimits{maxLag: syncLimits.maxLag + s.roundTrip, maxRejoinLag: syncLimits.maxRejoinLag + s.roundTrip}
}

func (p *progress) findOrAddSite(name string) *site {
	if p.sites[name] == nil {
		p.sites[name] = &site{name: name}
	}
	return p.sites[name]
}

// setRoundTrips records the leader's distance to each site that has a connected host. It names the same host to
// getRoundTrip for as long as it can, because the first probe of a connection is slow.
func (p *progress) setRoundTrips(getRoundTrip func(host membership.Member) time.Duration) {
	for _, s := range p.sites {
		if s.name == "" {
			continue
		}
		var first *genpinv1.ReplicaIdentity
		for _, h := range p.hosts {
			if h.isConnected && h.identity.Site == s.name && (first == nil || h.identity.Node < first.Node) {
				first = h.identity
			}
		}
		if first != nil {
			s.roundTrip = getRoundTrip(membership.Member{Name: first.Node, Address: first.Address, Site: s.name})
		}
	}
}

// updateSites finds the slow sites. One slow host does not make its site slow, but a slow link does, and then no
// replica behind it may delay a publication again by catching up for a moment.
func (p *progress) updateSites(now time.Duration) {
	if hasNoSites := len(p.sites) == 1 && p.sites[""] != nil; hasNoSites {
		return
	}
	for _, s := range p.sites {
		s.readableCount = 0
		s.inSyncCount = 0
		s.durable = math.MaxUint64
	}
	complete := uint64(math.MaxUint64)
	for _, held := range p.shards {
		complete = min(complete, held.findNewestGeneration(nil))
		for _, r := range held.replicas {
			if !r.isReadable {
				continue
			}
			r.site.durable = min(r.site.durable, held.findNewestGeneration(r.site))
			r.site.readableCount++
			if r.isInSync {
				r.site.inSyncCount++
			}
		}
	}
	for _, s := range p.sites {
		if s.readableCount == 0 {
			s.durable = 0
		}
		if 2*s.inSyncCount < s.readableCount {
			s.slowUntil = now + siteRejoinDelay
		}
		s.recordMissing(complete, now)
	}
}

// recordMissing notes that every shard has complete at some site.
func (s *site) recordMissing(complete uint64, now time.Duration) {
	for len(s.missing) > 0 && s.missing[0].generation <= s.durable {
		s.missing = s.missing[1:]
	}
	if complete <= s.durable {
		return
	}
	// The samples thin out with the lag, so a long outage keeps few.
	if count := len(s.missing); count == 0 || now-s.missing[count-1].time >= (now-s.missing[0].time)/32 {
		s.missing = append(s.missing, timedGeneration{complete, now})
	}
}

// findNewestGeneration returns the highest durable generation of the readable replicas at one site, or at any for nil.
func (s *shard) findNewestGeneration(at *site) (newest uint64) {
	for _, r := range s.replicas {
		if r.isReadable && (at == nil || r.site == at) {
			newest = max(newest, r.report.DurableGeneration)
		}
	}
	return newest
}

// findMedianGeneration returns the median durable generation of the in-sync replicas at one site, or 0. At least half
// of them have it, so reads never concentrate on a few fast ones.
func (p *progress) findMedianGeneration(s *shard, at *site) uint64 {
	p.inSyncGenerations = p.inSyncGenerations[:0]
	for _, r := range s.replicas {
		if r.isInSync && r.site == at {
			p.inSyncGenerations = append(p.inSyncGenerations, r.report.DurableGeneration)
		}
	}
	if len(p.inSyncGenerations) == 0 {
		return 0
	}
	slices.Sort(p.inSyncGenerations)
	return p.inSyncGenerations[len(p.inSyncGenerations)/2]
}

// listSites returns CoordinatorStatus.site_progress.
func (p *progress) listSites(now time.Duration) (sites []*genpinv1.SiteProgress) {
	for _, name := range slices.Sorted(maps.Keys(p.sites)) {
		if name == "" {
			continue
		}
		s := p.sites[name]
		described := &genpinv1.SiteProgress{
			Site: name, IsAwaited: s.isAwaited(now) && s.durable != 0, DurableGeneration: s.durable, Lag: durationpb.New(0),
		}
		if s.roundTrip != 0 {
			described.RoundTrip = durationpb.New(s.roundTrip)
		}
		if len(s.missing) > 0 {
			described.Lag = durationpb.New(now - s.missing[0].time)
		}
		sites = append(sites, described)
	}
	return sites
}
