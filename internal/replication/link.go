package replication

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// frameBytes is shared equally by the groups' log messages in one frame.
	frameBytes = 1 << 20
	// A full lane drops messages. Raft and recovery retransmit them.
	maxLaneMessages = 4096
	maxLaneBytes    = 128 << 20
	// rejectionDelay separates attempts to reach a peer whose configuration differs.
	rejectionDelay     = time.Second
	refusalLogInterval = 10 * time.Second
)

// link sends the messages of all groups to one peer, in frames on one stream. Messages that carry
// the log keep their order within a group. All others overtake them.
type link struct {
	host       *Host
	peer       string
	wakeSender chan struct{}
	loaders    sync.WaitGroup
	// stop ends the link and its bypass.
	stop context.CancelFunc
	// refusalLog is shared with bypass.
	refusalLog *rate.Sometimes
	// bypass is a second link to the peer, which repeats overdue heartbeats: on a slow network, those of this link wait
	// behind the entries in socket buffers. It is nil in that second link.
	bypass *link
	// inboundStreamCount counts the streams that the peer has opened to this member.
	inboundStreamCount atomic.Uint64
	isPeerLowOnSpace   atomic.Bool

	mutex   sync.Mutex
	control []queuedMessage
	// lanes has one element per group, and is nil while there is no stream.
	lanes []lane
}

type queuedMessage struct {
	group       *Group
	incarnation *incarnation
	message     message
}

type lane struct {
	messages []queuedMessage
	bytes    int
}

// partialMessage is the message of a lane that is being sent in fragments.
type partialMessage struct {
	// loaded delivers parts while another goroutine reads the message from the disk.
	loaded     chan [][]byte
	parts      [][]byte
	totalBytes int
}

// startLink returns a link whose goroutines join running, and end with ctx or stop.
func startLink(ctx context.Context, host *Host, peer string, running *sync.WaitGroup) *link {
	ctx, stop := context.WithCancel(ctx)
	refusalLog := &rate.Sometimes{Interval: refusalLogInterval}
	bypass := &link{host: host, peer: peer, wakeSender: make(chan struct{}, 1), refusalLog: refusalLog}
	started := &link{host: host, peer: peer, wakeSender: make(chan struct{}, 1), refusalLog: refusalLog, bypass: bypass, stop: stop}
	running.Go(func() { started.run(ctx) })
	running.Go(func() { bypass.run(ctx) })
	return started
}

func (l *link) enqueue(g *Group, current *incarnation, m message) {
	if m.isOverdue && l.bypass != nil {
		l.bypass.enqueue(g, current, m)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lanes == nil {
		return
	}
	queued := queuedMessage{g, current, m}
	if m.kind == kindCopyResponse || m.raft.GetType() == raftpb.MsgApp || m.raft.GetType() == raftpb.MsgSnap {
		l.lanes[g.laneIndex].push(queued)
	} else if len(l.control) < maxLaneMessages {
		l.control = append(l.control, queued)
	}
	if !m.isDeferrable {
		wait.Notify(l.wakeSender)
	}
}

func (q *lane) push(queued queuedMessage) {
	count := len(q.messages)
	if count >= maxLaneMessages || q.bytes >= maxLaneBytes || count > 0 && isRepeatedAppend(q.messages[count-1].message, queued.message) {
		return
	}
	q.messages = append(q.messages, queued)
	q.bytes += sumEntryBytes(queued.message.raft.GetEntries())
}

// isRepeatedAppend detects the probe that Raft repeats at every heartbeat, which may be very large.
func isRepeatedAppend(previous, next message) bool {
	return previous.kind == kindRaft && next.kind == kindRaft && len(previous.raft.Entries) > 0 && len(next.raft.Entries) > 0 &&
		previous.raft.GetTerm() == next.raft.GetTerm() && previous.raft.GetIndex() == next.raft.GetIndex()
}

// peekMessage returns the lane's first message, which stays queued until it is completely sent.
func (l *link) peekMessage(laneIndex int) (queuedMessage, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if messages := l.lanes[laneIndex].messages; len(messages) > 0 {
		return messages[0], true
	}
	return queuedMessage{}, false
}

func (l *link) popMessage(laneIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q := &l.lanes[laneIndex]
	q.bytes -= sumEntryBytes(q.messages[0].message.raft.GetEntries())
	q.messages[0], q.messages = queuedMessage{}, q.messages[1:]
}

func (l *link) resetQueues(lanes []lane) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.control, l.lanes = nil, lanes
}

func (l *link) run(ctx context.Context) {
	defer l.loaders.Wait()
	for ctx.Err() == nil {
		err := l.runStream(ctx)
		delay := l.host.getTickInterval()
		if apierror.GetReason(err) == apierror.IdentityMismatch {
			// Its code is Unavailable, like that of a peer that is down, but only an operator can end it.
			l.refusalLog.Do(func() {
				l.host.config.Logger.Error("a peer refuses this member", "peer", l.peer, "error", apierror.FromError(err))
			})
		} else if code := status.Code(err); ctx.Err() == nil && code != codes.Unavailable && code != codes.Canceled {
			l.host.config.Logger.Warn("the replication stream failed", "peer", l.peer, "error", err)
			if code == codes.FailedPrecondition {
				delay = rejectionDelay
			}
		}
		_ = wait.Sleep(ctx, delay)
	}
}

func (l *link) runStream(ctx context.Context) error {
	connection, err := l.host.config.Dial(l.peer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer cancel(nil)
	stream, err := replicationpb.NewReplicationServiceClient(connection).Send(ctx, grpc.WaitForReady(true), direct.Bulk{}, direct.Keepalive{})
	if err != nil {
		return err
	}
	receiver.Go(func() { cancel(stream.RecvMsg(&replicationpb.ReplicationSendResponse{})) })
	l.resetQueues(make([]lane, len(l.host.groups)))
	defer l.resetQueues(nil)

	partials := make([]partialMessage, len(l.host.groups))
	view := l.host.getView()
	first := &replicationpb.ReplicationFrame{Sender: l.host.config.Name, Members: view.ListFounders(), Bypass: l.bypass == nil}
	if !view.IsInitial() {
		first.View = view.Encode()
	}
	err = stream.Send(first)
	for err == nil {
		if fragments := l.collectFragments(partials); len(fragments) > 0 {
			err = stream.Send(&replicationpb.ReplicationFrame{Fragments: fragments, LowOnSpace: l.host.getDiskSpace() != SpaceSufficient})
			continue
		}
		select {
		case <-l.wakeSender:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if errors.Is(err, io.EOF) { // RecvMsg has the stream's status.
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return err
}

func (l *link) collectFragments(partials []partialMessage) (fragments []*replicationpb.ReplicationFragment) {
	l.mutex.Lock()
	control := l.control
	l.control = nil
	l.mutex.Unlock()
	for _, queued := range control {
		if parts := queued.encode(); parts != nil {
			fragments = append(fragments, &replicationpb.ReplicationFragment{Group: queued.group.config.Name, Data: slices.Concat(parts...)})
		}
	}
	for laneIndex := range partials {
		partial := &partials[laneIndex]
		for budget := frameBytes / len(partials); budget > 0 && l.prepareMessage(laneIndex, partial); {
			if len(partial.parts) > 0 {
				fragment := partial.takeFragment(l.host.groups[laneIndex].config.Name, budget)
				fragments = append(fragments, fragment)
				budget -= len(fragment.Data)
			}
			if len(partial.parts) == 0 {
				l.popMessage(laneIndex)
			}
		}
	}
	return fragments
}

// prepareMessage encodes the lane's first message unless partial has it. It returns false if the
// lane is empty or waits for the disk, which must not delay the heartbeats.
func (l *link) prepareMessage(laneIndex int, partial *partialMessage) bool {
	if len(partial.parts) > 0 {
		return true
	}
	queued, found := l.peekMessage(laneIndex)
	switch {
	case !found:
		return false
	case !queued.message.needsDisk():
		partial.parts = queued.encode()
	case partial.loaded == nil:
		loaded := make(chan [][]byte, 1)
		partial.loaded = loaded
		l.loaders.Go(func() {
			loaded <- queued.encode()
			wait.Notify(l.wakeSender)
		})
		return false
	case len(partial.loaded) == 0:
		return false
	default:
		partial.parts, partial.loaded = <-partial.loaded, nil
	}
	partial.totalBytes = 0
	for _, part := range partial.parts {
		partial.totalBytes += len(part)
	}
	return true
}

func (p *partialMessage) takeFragment(group string, maxBytes int) *replicationpb.ReplicationFragment {
	size := min(maxBytes, len(p.parts[0]))
	fragment := &replicationpb.ReplicationFragment{Group: group, Data: p.parts[0][:size]}
	if size < p.totalBytes {
		fragment.MessageBytes = uint64(p.totalBytes)
	}
	if p.parts[0] = p.parts[0][size:]; len(p.parts[0]) == 0 {
		p.parts[0], p.parts = nil, p.parts[1:]
	}
	return fragment
}

// encode returns nil if the message's data is gone from the log or cannot be read.
func (q queuedMessage) encode() [][]byte {
	parts, err := encodeMessage(q.message, q.incarnation.disk)
	if err != nil && !errors.Is(err, errStale) {
		q.incarnation.fail(err)
	}
	return parts
}
