package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/security"
)

// MemberHost is the replication.Host of an outbox node or a coordinator.
type MemberHost interface {
	SetMembers(membership.View)
	ChangeMembers(context.Context, func(membership.View) (membership.View, error)) error
}

// GetOwnView returns the view of this outbox node's set, or that of the coordinators.
func (n *Node) GetOwnView() membership.View { return n.GetMembers().ListViews()[n.getViewIndex()] }

// MergeOwnView adopts a view that the node's MemberHost has.
func (n *Node) MergeOwnView(view membership.View) { n.mergeView(n.getViewIndex(), view) }

// CanChangeMembers reports whether every node can read a configuration entry. A member with an empty disk takes another
// member's word for that until it has heard the sequencer.
func (n *Node) CanChangeMembers() bool {
	return n.formatGuard.clusterVersion.Load() >= format.V4 || n.observedHistoryID.Load() == 0 && n.canPeerChangeMembers.Load()
}

// AttachHost gives host each view of its group before the rest of the node sees it, and the requests for changes.
func (n *Node) AttachHost(host MemberHost) {
	n.memberService.host.Store(&host)
	n.setOnChange(func(members membership.Cluster) { host.SetMembers(members.ListViews()[n.getViewIndex()]) })
}

func (n *Node) getViewIndex() int { return GetViewIndex(n.Spec.Role, n.Spec.Set) }

// memberService implements MembershipService.
type memberService struct {
	membershippb.UnimplementedMembershipServiceServer
	node      *Node
	host      atomic.Pointer[MemberHost]
	peerCalls peerCalls
}

// ExchangeViews implements MembershipService.
func (s *memberService) ExchangeViews(ctx context.Context, request *membershippb.ExchangeViewsRequest,
) (*membershippb.ExchangeViewsResponse, error) {
	if s.node.hasRemovedCertificate(ctx) {
		request.Newer = nil
	}
	// A node that has no history yet may be part of a new cluster, and the caller a survivor of the previous one.
	if s.node.observedHistoryID.Load() != 0 || request.IsServingOutbox {
		if err := s.node.mergeViews(request.Newer); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
	}
	if request.IsServingOutbox && s.node.Spec.Role.HasRaftGroups() {
		view, _ := membership.DecodeView(request.Newer.GetViews()[uint32(s.node.getViewIndex())]) // mergeViews has checked it.
		s.node.supersedeHistory(view, GetCallerName(ctx))
	}
	if s.node.Spec.Role == cluster.RoleCoordinator {
		s.node.recordCallersHistory(GetCallerName(ctx), request)
	}
	// The confirmation applies to the views that are loaded after it. No view corrects a caller whose cluster file lists
	// the successors of a group that has never changed.
	headers, _ := metadata.FromIncomingContext(ctx)
	areViewsConfirmed := s.node.AreViewsConfirmed() && len(s.node.listLayoutDifferences(getHeader(headers, layoutHeader), true)) == 0
	members, changed := s.node.WatchMembers()
	if request.MayWait && slices.Equal(members.ListVersions(), request.Versions) {
		select {
		case <-changed:
		case <-time.After(viewWaitDuration):
		case <-ctx.Done():
		}
		members = s.node.GetMembers()
	}
	return &membershippb.ExchangeViewsResponse{
		HistoryId: s.node.observedHistoryID.Load(), Versions: members.ListVersions(), Newer: members.EncodeNewerViews(request.Versions),
		AreViewsUnconfirmed: !areViewsConfirmed, IsDiskUsed: !s.node.mayFoundCluster(), CanChangeMembers: s.node.CanChangeMembers(),
	}, nil
}

// GetClusterFile implements MembershipService.
func (s *memberService) GetClusterFile(context.Context, *membershippb.GetClusterFileRequest,
) (*membershippb.GetClusterFileResponse, error) {
	content, err := s.node.Config.Marshal()
	return &membershippb.GetClusterFileResponse{Content: content, Views: s.node.GetMembers().EncodeNewerViews(nil)}, err
}

// ChangeMembers implements MembershipService.
func (s *memberService) ChangeMembers(ctx context.Context, request *membershippb.ChangeMembersRequest,
) (*membershippb.ChangeMembersResponse, error) {
	n := s.node
	host := s.host.Load()
	change := membership.Change{
		Add: membership.DecodeMember(request.Add), Remove: request.Remove, IsGateway: request.IsGateway,
		HistoryID: n.observedHistoryID.Load(),
	}
	if host == nil || change.HistoryID == 0 {
		return nil, apierror.New(apierror.NotLeader, "%s has not heard the outbox's leader yet", n.Name)
	}
	err := (*host).ChangeMembers(ctx, func(view membership.View) (membership.View, error) {
		if err := format.Require(n.formatGuard.clusterVersion.Load(), format.V4, "a change of members"); err != nil {
			return view, err
		}
		err := n.checkChange(n.GetMembers().WithView(n.getViewIndex(), view), change)
		version := view.GetVersion()
		if err == nil {
			view, err = view.Apply(change)
		}
		if err != nil {
			return view, status.Error(codes.InvalidArgument, err.Error())
		}
		if request.ExpectedVersion != nil && *request.ExpectedVersion < version && view.GetVersion() != version {
			stale := apierror.New(apierror.StaleRequest, "expected_version is %d, but the view has version %d", *request.ExpectedVersion, version)
			return view, stale.With(apierror.KeyValue, strconv.FormatUint(version, 10))
		}
		return view, nil
	})
	if status.Code(err) == codes.Unknown {
		return nil, apierror.New(apierror.NotLeader, "%s: %v", n.Name, err)
	}
	return &membershippb.ChangeMembersResponse{Views: n.GetMembers().EncodeNewerViews(nil)}, err
}

// checkChange refuses what the view of this node's group cannot see to be wrong.
func (n *Node) checkChange(members membership.Cluster, change membership.Change) error {
	if change.IsGateway && n.Spec.Role != cluster.RoleCoordinator {
		return fmt.Errorf("the coordinators record the gateways, but %s is an outbox node", n.Name)
	}
	added := change.Add
	if added.IsObserver() && n.Spec.Role != cluster.RoleOutbox {
		return fmt.Errorf("only an outbox node can be an observer, and %q would be none", added.Name)
	}
	if added.Name == "" {
		return nil
	}
	if err := n.Config.CheckAddedNode(added.Name, added.Address, added.Site); err != nil {
		return err
	}
	siblings := members.ListViews()[n.getViewIndex()].ListAllMembers()
	if change.IsGateway {
		siblings = members.ListGateways()
	}
	isSibling := slices.ContainsFunc(siblings, func(member membership.Member) bool { return member.Name == added.Name })
	if members.FindNode(added.Name).Name != "" && !isSibling {
		return fmt.Errorf("the name %q belongs to a node of another role or outbox set", added.Name)
	}
	for _, other := range members.ListNodes() {
		staysAtAddress := other.Name != added.Name && other.Name != change.Remove && other.State != membership.StateLeaving
		if other.Address == added.Address && staysAtAddress {
			return fmt.Errorf("the address %s belongs to %s", added.Address, other.Name)
		}
	}
	return nil
}

// checkCallerIsMember refuses a removed outbox node or coordinator, which may not know of its removal. It passes
// the error of a forwarded request on to its client, which then tries another node.
func (n *Node) checkCallerIsMember(callerName string) error {
	if callerName != "" && n.GetMembers().IsRemovedMember(callerName) {
		return apierror.New(apierror.NotLeader, "node %q was removed from the cluster", callerName)
	}
	return nil
}

// checkNodeCertificate refuses the certificate of a removed outbox node or coordinator, whatever name its caller states.
// The reason is that of checkCallerIsMember. A removed gateway serves until it is stopped, so it is not refused.
func (n *Node) checkNodeCertificate(name string) error {
	if n.GetMembers().IsRemovedMember(name) {
		return apierror.New(apierror.NotLeader, "node %q was removed from the cluster, and its certificate is refused until `genpin member add` adds it again", name)
	}
	return nil
}

// hasRemovedCertificate reports whether the caller may only learn the views, which tell it of its removal or return.
func (n *Node) hasRemovedCertificate(ctx context.Context) bool {
	return n.checkNodeCertificate(security.GetNodeName(getTLSState(ctx))) != nil
}
