package replication

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
	"github.com/bilmora/genpin/internal/wait"
)

// maxMessageBytes bounds a reassembled message: a chunk may end in an entry of the largest size.
const maxMessageBytes = 2 * MaxEntryBytes

type server struct {
	replicationpb.UnimplementedReplicationServiceServer
	host *Host
}

// Send returns when the Host stops, so that it does not hold up the gRPC server's shutdown.
func (s server) Send(stream replicationpb.ReplicationService_SendServer) error {
	select {
	case <-s.host.started:
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
	result := make(chan error, 1)
	go func() { result <- s.host.receiveFrames(stream) }()
	select {
	case err := <-result:
		return err
	case <-s.host.stopped:
		return status.Errorf(codes.Unavailable, "member %s has stopped", s.host.config.Name)
	}
}

// SkipMember implements ReplicationService.
func (s server) SkipMember(ctx context.Context, request *replicationpb.SkipMemberRequest) (*replicationpb.SkipMemberResponse, error) {
	groups, err := s.host.SkipMember(ctx, request.Member)
	return &replicationpb.SkipMemberResponse{Groups: groups}, err
}

// SkipMember ends the waits for the member name, or for its disk, and returns the groups that were waiting.
func (h *Host) SkipMember(ctx context.Context, name string) (groups []string, err error) {
	if err := wait.Receive(ctx, h.started); err != nil {
		return nil, err
	}
	// Logs that were all rolled back may wait for a member that has been removed since.
	lost := cmp.Or(h.getView().FindByName(name).ID, h.getView().FindRemoved(name).ID)
	if lost == 0 || lost == h.id {
		return nil, status.Errorf(codes.InvalidArgument, "member is %q, expected one of %q other than %q", name, h.getView().ListNames(), h.config.Name)
	}
	for _, g := range h.groups {
		if err := g.waitUntilOpen(ctx); err != nil {
			return nil, err
		}
		g.stepMember(func(m *member) {
			if m.canSkipPeer(lost) {
				m.skipPeer(lost)
				groups = append(groups, g.config.Name)
			}
		})
	}
	// The other groups have lost the same disk, but may not have found that yet.
	for _, g := range h.groups {
		g.stepMember(func(m *member) {
			if len(groups) > 0 && m.recovery != nil {
				m.recovery.acceptedLosses = m.recovery.acceptedLosses.addMember(lost)
			}
		})
	}
	if len(groups) > 0 {
		h.config.Logger.Warn("an operator has declared a member lost; acknowledged entries that only it has are lost", "member", name)
	}
	return groups, nil
}

func (h *Host) receiveFrames(stream replicationpb.ReplicationService_SendServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	from, peer, err := h.admitPeer(stream.Context(), first)
	if err != nil {
		return err
	}
	if first.Bypass {
		return h.receiveMessages(stream, from, peer.bypass)
	}
	streamNumber := peer.inboundStreamCount.Add(1)
	defer func() {
		// The late end of a silent stream that the peer has replaced says nothing about the peer.
		if peer.inboundStreamCount.Load() != streamNumber {
			return
		}
		peer.isPeerLowOnSpace.Store(false)
		for _, g := range h.groups {
			g.stepMember(func(m *member) { m.observeDisconnect(from) })
		}
	}()
	return h.receiveMessages(stream, from, peer)
}

// admitPeer returns the id and the link of the sender of a stream's first frame. Its view may be outdated, but must give
// it the same id.
func (h *Host) admitPeer(ctx context.Context, first *replicationpb.ReplicationFrame) (uint64, *link, error) {
	senderView, err := membership.DecodeView(first.View)
	if err != nil {
		return 0, nil, status.Error(codes.InvalidArgument, err.Error())
	}
	founders := h.config.Members.ListFounders()
	from := uint64(slices.Index(founders, first.Sender) + 1)
	if first.View != nil {
		from = senderView.FindByName(first.Sender).ID
	}
	if slices.Equal(first.Members, founders) {
		if err := h.waitForLinks(ctx, h.config.Members.GetVersion()); err != nil {
			return 0, nil, status.Error(codes.Unavailable, err.Error())
		}
		if peer := h.links[from].Load(); peer != nil && peer.peer == first.Sender {
			return from, peer, nil
		}
		if senderView.GetVersion() > h.linkedVersion.Load() {
			return 0, nil, status.Errorf(codes.Unavailable, "%s has yet to learn that %s is a member", h.config.Name, first.Sender)
		}
	}
	return 0, nil, status.Errorf(codes.FailedPrecondition, "sender %q with founders %q is not a peer of %q with founders %q and members %q",
		first.Sender, first.Members, h.config.Name, founders, h.getView().ListNames())
}

func (h *Host) receiveMessages(stream replicationpb.ReplicationService_SendServer, from uint64, peer *link) error {
	partials := make([][]byte, len(h.groups))
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		if current := h.links[from].Load(); current == nil || current != peer && current.bypass != peer {
			return status.Errorf(codes.FailedPrecondition, "%s is no longer a peer of %s", peer.peer, h.config.Name)
		}
		peer.isPeerLowOnSpace.Store(frame.LowOnSpace)
		for _, fragment := range frame.Fragments {
			if err := h.receiveFragment(from, fragment, partials); err != nil {
				return err
			}
		}
	}
}

func (h *Host) receiveFragment(from uint64, fragment *replicationpb.ReplicationFragment, partials [][]byte) error {
	g := h.findGroup(fragment.Group)
	if g == nil {
		return status.Errorf(codes.FailedPrecondition, "member %q has no group %q", h.config.Name, fragment.Group)
	}
	data := fragment.Data
	if size := fragment.MessageBytes; size != 0 {
		partial := &partials[g.laneIndex]
		if size > maxMessageBytes || uint64(len(*partial)+len(data)) > size {
			return status.Errorf(codes.InvalidArgument, "message_bytes is %d, expected %d to %d", size, len(*partial)+len(data), maxMessageBytes)
		}
		if *partial == nil {
			*partial = make([]byte, 0, size)
		}
		if *partial = append(*partial, data...); uint64(len(*partial)) < size {
			return nil
		}
		data, *partial = *partial, nil
	}
	incoming, err := decodeMessage(data, from, h.id, &h.founding)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "decode a message of group %q: %v", fragment.Group, err)
	}
	g.stepMember(func(m *member) { m.receive(incoming) })
	return nil
}
