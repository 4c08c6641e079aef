package outbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// heartbeatInterval separates the messages of an idle subscription or SyncCuts call.
	heartbeatInterval = 100 * time.Millisecond
	// peerTimeout is the silence after which a node tries another member of set 0.
	peerTimeout = 500 * time.Millisecond
	// reportsPerCutInterval bounds the progress reports that one node sends.
	reportsPerCutInterval = 4
)

type sequencerClient struct {
	genpinv1.OutboxServiceClient
	genpinv1.OutboxPeerServiceClient
}

// callSequencerSet makes one call to the presumed leader of the sequencer, from another set.
func callSequencerSet[T any](s *server, call func(sequencerClient) (T, error)) (result T, err error) {
	member, _ := s.sequencerRoute.watchLeader()
	connection, err := s.node.Dial(member)
	if err == nil {
		result, err = call(sequencerClient{genpinv1.NewOutboxServiceClient(connection), genpinv1.NewOutboxPeerServiceClient(connection)})
	}
	if err != nil {
		s.sequencerRoute.recordFailure(member, err)
	}
	return result, err
}

// ReadCuts implements OutboxPeerService.
func (s *server) ReadCuts(ctx context.Context, request *genpinv1.ReadCutsRequest) (*genpinv1.CutList, error) {
	if s.sequencer == nil {
		return nil, s.sequencerRoute.newNotLeader()
	}
	cuts, err := s.cuts.readCuts(ctx, request.FirstGeneration, int(min(max(request.MaxCount, 1), maxCutListCount)))
	return &genpinv1.CutList{Cuts: cuts}, err
}

// SyncCuts implements OutboxPeerService.
func (s *server) SyncCuts(call grpc.BidiStreamingServer[genpinv1.SyncCutsRequest, genpinv1.CutList]) error {
	first, err := call.Recv()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	if _, err := s.syncHeadWithPeer(ctx, first.HistoryId, first.AfterGeneration); err != nil {
		return err
	}
	// This goroutine ends after the handler, because only the handler's return interrupts Recv.
	go func() { cancel(s.receiveProgress(call)) }()
	heartbeat := wait.AfterAligned(heartbeatInterval)
	for sentGeneration, isHeartbeatDue := first.AfterGeneration, true; s.isSequencerLeader(); {
		list := &genpinv1.CutList{}
		var cutAdded <-chan struct{}
		if first.FollowsCuts {
			cutAdded = s.cuts.changed.Subscribe()
			var isInMemory bool
			if list.Cuts, isInMemory = s.cuts.readTail(sentGeneration+1, s.options.tailCutCount); !isInMemory {
				head := s.cuts.getHead()
				list.Cuts, list.HeadSchema = []*genpinv1.Cut{head.Cut}, head.schemaIndex.Schema
			}
		}
		if len(list.Cuts) > 0 {
			sentGeneration = list.Cuts[len(list.Cuts)-1].Generation
		}
		if len(list.Cuts) > 0 || isHeartbeatDue {
			if err := errors.Join(s.cuts.checkHalt(), call.Send(list)); err != nil {
				return apierror.FromError(err)
			}
		}
		select {
		case <-cutAdded:
			isHeartbeatDue = false
		case <-heartbeat:
			isHeartbeatDue, heartbeat = true, wait.AfterAligned(heartbeatInterval)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return s.sequencerRoute.newNotLeader()
}

func (s *server) receiveProgress(call grpc.BidiStreamingServer[genpinv1.SyncCutsRequest, genpinv1.CutList]) error {
	for {
		request, err := call.Recv()
		if err != nil {
			return err
		}
		for _, progress := range request.Partitions {
			if err := s.sequencer.recordProgress(progress); err != nil {
				return err
			}
		}
	}
}

// syncWithSequencer keeps a SyncCuts call open whenever another node leads the sequencer.
func (s *server) syncWithSequencer(ctx context.Context) error {
	for ctx.Err() == nil {
		member, changed := s.sequencerRoute.watchLeader()
		if member == "" || member == s.node.Name {
			s.cuts.leaderHaltError.Store(nil)
			_ = wait.Receive(ctx, changed)
			continue
		}
		err := s.callSyncCuts(ctx, member)
		s.sequencerRoute.recordFailure(member, err)
		delay := leaderRetryInterval
		if failure := apierror.FromError(err); failure.Reason == apierror.HistoryMismatch {
			s.cuts.leaderHaltError.Store(failure)
			delay = heartbeatInterval
		}
		_ = wait.Sleep(ctx, delay)
	}
	return nil
}

// callSyncCuts returns the error that ended the call.
func (s *server) callSyncCuts(ctx context.Context, member string) error {
	connection, err := s.connectToMember(ctx, member)
	if err != nil {
		return err
	}
	ctx, cancel := s.sequencerRoute.bindToLeader(ctx, member, connection)
	defer cancel()
	silenceTimer := time.AfterFunc(peerTimeout, cancel)
	defer silenceTimer.Stop()
	group, ctx := errgroup.WithContext(ctx)
	call, err := genpinv1.NewOutboxPeerServiceClient(connection).SyncCuts(ctx)
	if err != nil {
		return err
	}
	// Recv returns the cause of a failed Send.
	group.Go(func() error {
		s.sendProgress(ctx, call)
		return nil
	})
	group.Go(func() error {
		for {
			list, err := call.Recv()
			if err != nil {
				return err
			}
			silenceTimer.Reset(peerTimeout)
			s.cuts.leaderHaltError.Store(nil)
			if len(list.Cuts) == 0 {
				// A new leader of a partition may have applied its entries as a follower.
				wait.Notify(s.reportSignal)
			}
			for _, cut := range list.Cuts {
				if err := s.cuts.addCut(cut, list.HeadSchema); err != nil {
					s.fail(fmt.Errorf("follow the cuts of %s: %w", member, err))
					return err
				}
			}
		}
	})
	return group.Wait()
}

// sendProgress reports the uncut positions of the live partitions that this node leads.
func (s *server) sendProgress(ctx context.Context, call grpc.BidiStreamingClient[genpinv1.SyncCutsRequest, genpinv1.CutList]) {
	head := s.cuts.getHead()
	err := call.Send(&genpinv1.SyncCutsRequest{HistoryId: head.GetHistoryId(), AfterGeneration: head.GetGeneration(), FollowsCuts: s.sequencer == nil})
	for err == nil {
		var request genpinv1.SyncCutsRequest
		head = s.cuts.getHead()
		for _, member := range s.livePartitions {
			if positions := member.listUncutPositions(head.Cut); len(positions) > 0 && member.group.GetTermState().IsLeader {
				request.Partitions = append(request.Partitions, &genpinv1.PartitionProgress{Partition: uint32(member.index), Positions: partition.EncodePositions(positions)})
			}
		}
		if len(request.Partitions) > 0 {
			err = errors.Join(call.Send(&request), wait.Sleep(ctx, s.node.Config.Outbox.CutInterval/reportsPerCutInterval))
		}
		if err == nil {
			err = wait.Receive(ctx, s.reportSignal)
		}
	}
}
