package replication

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// maxMessageBytes bounds a reassembled message: a chunk may end in an entry of the largest size.
const maxMessageBytes = 2 * MaxEntryBytes

type server struct {
	genpinv1.UnimplementedReplicationServiceServer
	host *Host
}

// Send returns when the Host stops, so that it does not hold up the gRPC server's shutdown.
func (s server) Send(stream genpinv1.ReplicationService_SendServer) error {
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

func (h *Host) receiveFrames(stream genpinv1.ReplicationService_SendServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	from := uint64(slices.Index(h.config.Members, first.Sender) + 1)
	if from == 0 || from == h.id || !slices.Equal(first.Members, h.config.Members) {
		return status.Errorf(codes.FailedPrecondition, "sender %q with members %q is not a peer of %q with members %q",
			first.Sender, first.Members, h.config.Name, h.config.Members)
	}
	defer func() {
		for _, g := range h.groups {
			g.stepMember(func(m *member) { m.observeDisconnect(from) })
		}
	}()
	partials := make([][]byte, len(h.groups))
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, fragment := range frame.Fragments {
			if err := h.receiveFragment(from, fragment, partials); err != nil {
				return err
			}
		}
	}
}

func (h *Host) receiveFragment(from uint64, fragment *genpinv1.ReplicationFragment, partials [][]byte) error {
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
	incoming, err := decodeMessage(data, from, h.id, h.voters)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "decode a message of group %q: %v", fragment.Group, err)
	}
	g.stepMember(func(m *member) { m.receive(incoming) })
	return nil
}
