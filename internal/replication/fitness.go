package replication

import (
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
)

// SetImpaired says whether this process cannot do a leader's work. An impaired member still votes and replicates, but
// leads only while no other member can. A full or failing disk impairs it without this call.
func (h *Host) SetImpaired(isImpaired bool) { h.isImpaired.Store(isImpaired) }

// SetLinks reports the state of this process's links to the nodes that its leaders need. A leader hands over to a
// member with better links, as package leadership decides. maxReportAge is leadership.Leader.MaxReportAge.
func (h *Host) SetLinks(links leadership.Links, maxReportAge time.Duration) {
	h.linkReport.Store(&linkReport{links, maxReportAge})
}

type linkReport struct {
	links  leadership.Links
	maxAge time.Duration
}

func (h *Host) getFitness() leadership.Fitness {
	hasDiskFault := h.getDiskSpace() != SpaceSufficient || h.failedGroupCount.Load() > 0
	return leadership.Fitness{
		IsImpaired: h.isImpaired.Load() || hasDiskFault, Links: h.linkReport.Load().links, Reach: *h.reach.Load(),
	}
}

func encodeFitness(fitness leadership.Fitness, wire *replicationpb.ReplicationMessage) {
	wire.Impaired = fitness.IsImpaired
	wire.CutLinks = uint64(fitness.Links.Cut)
	wire.SlowLinks = uint64(fitness.Links.Slow)
	wire.DelayedLinks = uint64(fitness.Links.Delayed)
	wire.SiteCount = uint32(fitness.Reach.SiteCount)
	wire.StableSiteCount = uint32(fitness.Reach.StableSiteCount)
	wire.AtPreferredSite = fitness.Reach.IsPreferred
	wire.DistanceUs = uint64(fitness.Reach.Distance.Microseconds())
}

func decodeFitness(wire *replicationpb.ReplicationMessage) leadership.Fitness {
	return leadership.Fitness{
		IsImpaired: wire.Impaired,
		Links: leadership.Links{
			Cut:     leadership.LinkSet(wire.CutLinks),
			Slow:    leadership.LinkSet(wire.SlowLinks),
			Delayed: leadership.LinkSet(wire.DelayedLinks),
		},
		Reach: leadership.Reach{
			SiteCount:       int(wire.SiteCount),
			StableSiteCount: int(wire.StableSiteCount),
			IsPreferred:     wire.AtPreferredSite,
			Distance:        time.Duration(wire.DistanceUs) * time.Microsecond,
		},
	}
}

// SetPreferredLeader makes this member, while it leads, transfer leadership to member once that is
// caught up, unless it is less fit. The members must not name each other; "" clears it.
func (g *Group) SetPreferredLeader(member string) error {
	view := g.host.getView()
	id := view.FindByName(member).ID
	if id == 0 && member != "" && view.FindRemoved(member).ID == 0 {
		return fmt.Errorf("preferred leader %q is not one of the members %q", member, view.ListNames())
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.preferredLeader = id
	return nil
}

// HasSuccessor reports whether this member hears a peer that is not impaired, to which an impaired leader hands over.
func (g *Group) HasSuccessor() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	return m != nil && m.hasSuccessor()
}

// CanPrefer reports whether member, by its latest report, is fit enough for SetPreferredLeader to have an effect.
func (g *Group) CanPrefer(member string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	id := g.host.getView().FindByName(member).ID
	return m != nil && m.getSuccessors().contains(id) && m.peers[id].fitness.CanReplace(m.election.fitness)
}

func (g *Group) logHandover(successor uint64, defect leadership.Defect) {
	g.logger.Warn("handing over the leadership to a fitter member", "successor", g.host.getName(successor), "own_defect", defect.String())
}
