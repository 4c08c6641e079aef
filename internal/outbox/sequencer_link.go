package outbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

// reportsPerCutInterval bounds the progress reports that one node sends.
const reportsPerCutInterval = 4

// sequencerLink tells the sequencer's leader what the partitions that this node leads have committed. Outside
// set 0 it also receives the cuts.
type sequencerLink struct {
	node *node.Node
	// fail stops the node.
	fail  context.CancelCauseFunc
	cuts  cutlog.Log
	route *router.Route
	// remoteCuts is nil in set 0, and sequencer outside it.
	remoteCuts     *cutlog.Remote
	sequencer      *sequencerMember
	livePartitions []*partitionMember
	// reportSignal wakes the goroutine that reports progress to a sequencer on another node.
	reportSignal chan struct{}
	// messageTime is when the last message of a SyncCuts call arrived.
	messageTime timing.AtomicTime
}

// announceProgress wakes the sequencer, or the goroutine that reports to it.
func (l *sequencerLink) announceProgress() {
	if l.route.IsLocalLeader() {
		wait.Notify(l.sequencer.workSignal)
	} else {
		wait.Notify(l.reportSignal)
	}
}

// announceFlush is announceProgress for the end of a round of the flusher.
func (l *sequencerLink) announceFlush() {
	if l.route.IsLocalLeader() {
		wait.Notify(l.sequencer.flushSignal)
	} else {
		wait.Notify(l.reportSignal)
	}
}

// run keeps a SyncCuts call open whenever another node leads the sequencer.
func (l *sequencerLink) run(ctx context.Context) error {
	for ctx.Err() == nil {
		member, changed := l.route.WatchLeader()
		if member == "" || member == l.node.Name {
			l.cuts.GetBlockers().Sequencer.Store(nil)
			_ = wait.Receive(ctx, changed)
			continue
		}
		err := l.callSyncCuts(ctx, member)
		l.route.RecordFailure(member, err)
		delay := router.RetryInterval
		if failure := apierror.FromError(err); failure.Reason == apierror.HistoryMismatch {
			l.cuts.GetBlockers().Sequencer.Store(failure)
			delay = heartbeatInterval
		}
		_ = wait.Sleep(ctx, delay)
	}
	return nil
}

// callSyncCuts returns the error that ended the call.
func (l *sequencerLink) callSyncCuts(ctx context.Context, member string) error {
	connection, err := l.route.ConnectToMember(ctx, member)
	if err != nil {
		return err
	}
	ctx, cancel := l.route.BindToLeader(ctx, member, connection)
	defer cancel()
	silenceTimer := time.AfterFunc(l.node.Timing.GetPeerTimeout(), cancel)
	defer silenceTimer.Stop()
	group, ctx := errgroup.WithContext(ctx)
	call, err := outboxpb.NewOutboxPeerServiceClient(connection).SyncCuts(ctx)
	if err != nil {
		return err
	}
	answered := make(chan struct{}, 1)
	// Recv returns the cause of a failed Send.
	group.Go(func() error {
		l.sendProgress(ctx, call, answered)
		return nil
	})
	group.Go(func() error {
		for {
			list, err := call.Recv()
			if err != nil {
				return err
			}
			silenceTimer.Reset(l.node.Timing.GetPeerTimeout())
			l.messageTime.Set(time.Now())
			wait.Notify(answered)
			var blocker *apierror.Error
			if list.Blocker != nil {
				blocker = apierror.FromProto(list.Blocker)
			}
			l.cuts.GetBlockers().Sequencer.Store(blocker)
			if len(list.Cuts) == 0 {
				// A new leader of a partition may have applied its entries as a follower.
				wait.Notify(l.reportSignal)
			}
			if l.remoteCuts == nil {
				continue
			}
			if err := l.remoteCuts.AddCuts(list); err != nil {
				l.fail(fmt.Errorf("follow the cuts of %s: %w", member, err))
				return err
			}
		}
	})
	return group.Wait()
}

// sendProgress reports the uncut positions of the live partitions that this node leads. It begins once the
// call is answered, as sequencer.ProgressReports requires.
func (l *sequencerLink) sendProgress(
	ctx context.Context, call grpc.BidiStreamingClient[outboxpb.SyncCutsRequest, outboxpb.CutList],
	answered <-chan struct{},
) {
	head := l.cuts.GetHead()
	err := call.Send(&outboxpb.SyncCutsRequest{HistoryId: head.GetHistoryId(), AfterGeneration: head.GetGeneration(), FollowsCuts: l.remoteCuts != nil})
	if err == nil {
		err = wait.Receive(ctx, answered)
	}
	for err == nil {
		var request outboxpb.SyncCutsRequest
		head = l.cuts.GetHead()
		for _, member := range l.livePartitions {
			if positions := member.listUncutPositions(head.Cut); len(positions) > 0 && member.isCheckedLeader() {
				member.addTerms(positions)
				request.Partitions = append(request.Partitions, &outboxpb.PartitionProgress{Partition: uint32(member.index), Positions: partition.EncodePositions(positions)})
			}
		}
		if len(request.Partitions) > 0 {
			err = errors.Join(call.Send(&request), wait.Sleep(ctx, l.node.Config.Outbox.CutInterval/reportsPerCutInterval))
		}
		if err == nil {
			err = wait.Receive(ctx, l.reportSignal)
		}
	}
}
