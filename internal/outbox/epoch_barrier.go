package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// barrierCheckInterval separates the checks for a new epoch while no write asks for one.
const barrierCheckInterval = time.Second

// epochBarrier orders the writes of an epoch after the entries that the partitions had before it.
//
// A partition cannot tell an entry that awaits its first cut from one whose cut a rollback has discarded. The second kind
// was acknowledged, so it must not follow a newer write. A node therefore saves no write in an epoch until it has seen
// the cuts cover what every live partition had committed.
type epochBarrier struct {
	outboxpb.UnimplementedEpochBarrierServiceServer
	groups *groups
	// passedEpoch is the newest epoch in which this node has seen that. No cut precedes epoch 0.
	passedEpoch atomic.Uint64
	passed      wait.Broadcast
	// requested wakes run.
	requested chan struct{}
}

func newEpochBarrier(g *groups) *epochBarrier {
	return &epochBarrier{groups: g, requested: make(chan struct{}, 1)}
}

// isPassed applies to the head that this node has, so the caller must have read a checked one.
func (b *epochBarrier) isPassed() bool {
	return lineage.GetEpoch(b.groups.cuts.GetHead().GetGeneration()) <= b.passedEpoch.Load()
}

// waitUntilPassed returns nil once isPassed holds, or OUTBOX_UNAVAILABLE.
func (b *epochBarrier) waitUntilPassed(ctx context.Context) error {
	n := b.groups.node
	ctx, cancel := context.WithTimeout(ctx, n.Timing.GetLeaderTimeout())
	defer cancel()
	for passed := b.passed.Subscribe(); !b.isPassed(); passed = b.passed.Subscribe() {
		wait.Notify(b.requested)
		if wait.Receive(ctx, passed) != nil {
			return apierror.New(apierror.OutboxUnavailable,
				"%s waits until the generations hold what every partition had saved before outbox set 0 restarted", n.Name)
		}
	}
	return nil
}

// run passes the barrier of each epoch, if possible before a write needs it.
func (b *epochBarrier) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if !b.isPassed() && b.pass(ctx) != nil {
			_ = wait.Sleep(ctx, heartbeatInterval)
			continue
		}
		select {
		case <-b.requested:
		case <-wait.AfterAligned(barrierCheckInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

func (b *epochBarrier) pass(ctx context.Context) error {
	head, err := b.groups.cuts.SyncHead(ctx)
	if err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	for index := range b.groups.node.Config.Outbox.PartitionCount {
		calls.Go(func() error {
			_, err := b.WaitForCut(ctx, &outboxpb.WaitForCutRequest{Partition: uint32(index)})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	b.passedEpoch.Store(lineage.GetEpoch(head.Generation))
	b.passed.Notify()
	return nil
}

// WaitForCut implements EpochBarrierService.
func (b *epochBarrier) WaitForCut(ctx context.Context, request *outboxpb.WaitForCutRequest) (*outboxpb.WaitForCutResponse, error) {
	if count := b.groups.node.Config.Outbox.PartitionCount; int(request.Partition) >= count {
		return nil, apierror.NewInvalidField("partition", request.Partition, "expected an index below %d", count)
	}
	target := b.groups.partitionRoutes[request.Partition]
	response, _, err := router.CallUnary(ctx, target.Route, request, func() (*outboxpb.WaitForCutResponse, error) {
		return &outboxpb.WaitForCutResponse{}, target.partition.waitForCut(ctx)
	}, outboxpb.NewEpochBarrierServiceClient, callWaitForCut)
	return response, err
}

// callWaitForCut does not wait for a node of release d64f3d93, so that appends continue during an upgrade.
func callWaitForCut(client outboxpb.EpochBarrierServiceClient, ctx context.Context, request *outboxpb.WaitForCutRequest,
	options ...grpc.CallOption,
) (*outboxpb.WaitForCutResponse, error) {
	response, err := client.WaitForCut(ctx, request, options...)
	if status.Code(err) == codes.Unimplemented {
		return &outboxpb.WaitForCutResponse{}, nil
	}
	return response, err
}

// waitForCut returns nil once a cut covers every entry that was committed before the call. This member must lead.
func (m *partitionMember) waitForCut(ctx context.Context) error {
	if _, err := m.lockTerm(ctx); err != nil {
		return err
	}
	m.leaderMutex.Unlock()
	if err := m.WaitForCommitted(ctx); err != nil {
		return err
	}
	_, err := m.cuts.WaitForOffset(ctx, m.index, m.getEnd().Offset)
	return err
}
