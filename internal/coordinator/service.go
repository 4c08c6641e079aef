package coordinator

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const heartbeatInterval = 100 * time.Millisecond

func (c *coordinator) newNotLeaderError() error {
	state, _ := c.group.WatchLeadership()
	err := apierror.New(apierror.NotLeader, "%s does not lead the coordinator group", c.node.Name)
	if state.Leader != "" && state.Leader != c.node.Name {
		return err.With(apierror.KeyLeader, state.Leader)
	}
	return err
}

// getMaxProposalAge is how long a leader confirms while its proposal is not announced. Followers count retention from when
// they applied a publication, so a stalled leader must stop granting leases on its predecessor within the margin.
func (c *coordinator) getMaxProposalAge() time.Duration { return c.node.Config.Margin / 2 }

// Confirm takes no lock for a request, and waits for no disk.
func (c *coordinator) Confirm(stream genpinv1.CoordinatorService_ConfirmServer) error {
	// Send encodes its message before it returns, so the messages are reused.
	request := &genpinv1.ConfirmRequest{}
	response := &genpinv1.ConfirmResponse{}
	var sentSources *genpinv1.SourceList
	var sentEpochStart uint64
	memberID := uint32(c.group.GetMemberID())
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	if request.MayRelay && c.canRelay() {
		return c.relayConfirm(request, stream)
	}
	gateway := c.gateways.addStream(cmp.Or(request.RelayedGateway, node.GetCallerName(stream.Context())), request.Incarnation)
	defer func() { c.gateways.removeStream(gateway, c.getTime()) }()
	for {
		c.gateways.recordRequest(gateway, request)
		state, voters := c.group.GetQuorumState()
		*response = genpinv1.ConfirmResponse{Id: request.Id, IsServing: state.Serving && !c.isSuperseded.Load(), Term: state.Term, MemberId: memberID}
		if l := c.leadership.Load(); state.IsLeader && l != nil && l.term == state.Term {
			current := l.announcement.Load()
			now := c.getTime()
			if current.canConfirm() && (!current.hasProposal || now-current.proposalTime < c.getMaxProposalAge()) {
				sentEpochStart = current.addPublication(response, sentEpochStart)
				response.Voters = voters
				announced := l.windows.Load()
				response.RetentionWindowNs = uint64(announced.retention)
				response.GrantWindowNs = uint64(c.getAnnouncedGrant(announced, gateway.gateway))
				response.Staleness = current.getStaleness(now)
				sentSources = current.addSources(response, sentSources, now)
			}
			if request.NeedsHead {
				wait.Notify(c.headRequested)
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
	}
}

// addPublication sets the publication in a response of a call whose last lineage had its newest epoch at sentEpochStart,
// and returns the next value of that argument. The lineage grows with every cold start, so it is not repeated.
func (a *announcement) addPublication(response *genpinv1.ConfirmResponse, sentEpochStart uint64) uint64 {
	epochStart := lineage.Lineage(a.publication.Lineage).GetNewestEpoch().GetFirstGeneration()
	response.Publication = a.publication
	if response.RepeatsLineage = epochStart != 0 && epochStart == sentEpochStart; response.RepeatsLineage {
		response.Publication = a.briefPublication
	}
	return epochStart
}

func (a *announcement) getStaleness(now time.Duration) *durationpb.Duration {
	// A source may have been declared since the last head that this member read as a follower.
	if !a.isFreshTimeKnown || !a.hasOwnHead {
		return nil
	}
	return durationpb.New(now - a.freshTime)
}

// addSources adds the followed streams to a response of a call that has last sent sentSources, and returns the next
// value of that argument.
func (a *announcement) addSources(
	response *genpinv1.ConfirmResponse, sentSources *genpinv1.SourceList, now time.Duration,
) *genpinv1.SourceList {
	if a.sources == nil || !a.hasOwnHead {
		return sentSources
	}
	if len(a.sources.Sources) > 0 {
		response.EventStaleness = durationpb.New(now - a.eventFreshTime)
	}
	if response.RepeatsSources = a.sources == sentSources; !response.RepeatsSources {
		response.Sources = a.sources
	}
	return a.sources
}

func (c *coordinator) WatchPublications(request *genpinv1.WatchPublicationsRequest, stream genpinv1.CoordinatorService_WatchPublicationsServer) error {
	if request.MayRelay && c.canRelay() {
		return c.relayPublications(stream)
	}
	l := c.leadership.Load()
	if l == nil {
		return c.newNotLeaderError()
	}
	var sentRoutesVersion uint64
	for {
		current := l.announcement.Load()
		update := &genpinv1.PublicationUpdate{Publication: current.publication}
		if current.routesVersion != sentRoutesVersion {
			update.Routes, sentRoutesVersion = current.routes, current.routesVersion
		}
		if err := stream.Send(update); err != nil {
			return err
		}
		select {
		case <-current.changed:
		case <-wait.AfterAligned(heartbeatInterval):
		case <-l.done:
			return c.newNotLeaderError()
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// updateProgress runs update under the lock, then announces changed routes and publishes a higher watermark.
func (c *coordinator) updateProgress(l *leadership, update func(now time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	update(now)
	if l.publisher.routesVersion != l.announcement.Load().routesVersion && c.leadership.Load() == l {
		l.refreshAnnouncement(now)
	}
	if l.publisher.needsHead() {
		wait.Notify(c.headRequested)
	}
	if _, shouldPropose := l.publisher.planProposal(0); shouldPropose {
		l.wakePublisher()
	}
}

func (c *coordinator) GetCoordinatorStatus(context.Context, *genpinv1.GetCoordinatorStatusRequest) (*genpinv1.CoordinatorStatus, error) {
	return c.getStatus(), nil
}

func (c *coordinator) getStatus() *genpinv1.CoordinatorStatus {
	status := &genpinv1.CoordinatorStatus{Node: c.node.Name, Group: replication.NewGroupStatus(groupName, c.group.GetStatus())}
	l := c.leadership.Load()
	if l == nil {
		return status
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, current := c.getTime(), l.announcement.Load()
	status.Publication, status.Staleness = proto.CloneOf(current.publication), current.getStaleness(now)
	status.Publication.ProposedGeneration = 0 // status reaches clients
	status.Publication.LaggingSources = nil
	status.SourceLag = c.outbox.sources.oldest.GetLag()
	status.Sources = c.outbox.sources.listStates(l.publisher.announced.sources.decodeLagging())
	status.HeadGeneration, status.TrimGeneration = max(c.outbox.head, l.publisher.newestDurable), l.publisher.computeTrimGeneration()
	status.SiteProgress = l.publisher.listSites(now)
	status.Hosts = l.publisher.listHosts()
	status.StoreShards = l.publisher.listStoreShards()
	status.Moves = l.publisher.listMoves(now)
	if now-l.publisher.startTime >= l.publisher.getReconnectTimeout() {
		status.PlacementVersion = l.publisher.placement.GetVersion()
	}
	for _, s := range l.publisher.shards {
		for _, r := range s.replicas {
			if l.publisher.isObsolete(r) {
				continue
			}
			report := proto.CloneOf(r.report)
			report.Identity = r.identity
			status.Replicas = append(status.Replicas, &genpinv1.ReplicaStatus{
				Report: report, IsInSync: r.isInSync, IsConnected: r.isConnected, ReportAge: durationpb.New(now - r.reportTime),
			})
		}
	}
	status.Replicas = append(status.Replicas, l.publisher.listAbsentReplicas(c.node.Config, now)...)
	status.ErasureHolders = l.publisher.listErasureHolders(c.node.Config)
	return status
}
