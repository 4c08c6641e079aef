package outbox

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// maxResponseBytes ends the coalescing of generations. One generation may exceed it.
const maxResponseBytes = 1 << 20

// Subscribe implements SubscriptionService.
func (s *server) Subscribe(request *genpinv1.SubscribeRequest, call grpc.ServerStreamingServer[genpinv1.SubscribeResponse]) error {
	ctx := call.Context()
	if err := checkStore(request.Store); err != nil {
		return err
	}
	if shardCount := s.shards.shardCount[request.Store]; request.Shard >= uint32(shardCount) {
		return apierror.NewInvalidField("shard", request.Shard, "the %s store has %d shards", apierror.GetStoreName(request.Store), shardCount)
	}
	defer s.feed.subscriberCount.Add(-1)
	if s.feed.subscriberCount.Add(1) > limits.MaxSubscribersPerNode {
		return apierror.New(apierror.Overloaded, "%s has %d subscribers, which is its limit", s.node.Name, limits.MaxSubscribersPerNode)
	}
	if err := s.checkSubscriberHistory(ctx, request); err != nil {
		return err
	}
	for after := request.AfterGeneration; ; {
		changed := s.feed.changed.Subscribe()
		available := s.feed.available.Load()
		response, err := s.buildResponse(ctx, request, after, available)
		if err == nil {
			err = call.Send(response)
		}
		if err != nil {
			return err
		}
		if after = response.ThroughGeneration; after >= available {
			if err := wait.Receive(ctx, changed); err != nil {
				return err
			}
		}
	}
}

// checkSubscriberHistory returns HISTORY_MISMATCH if the subscriber has seen what the outbox lacks.
// Unlike a coordinator, one replica cannot halt the outbox.
func (s *server) checkSubscriberHistory(ctx context.Context, request *genpinv1.SubscribeRequest) error {
	if head := s.cuts.getHead(); head.Cut != nil && describeMismatch(head, request.HistoryId, request.AfterGeneration) == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxFeedAge)
	defer cancel()
	head, err := s.cuts.syncHead(ctx)
	if err != nil {
		return err
	}
	if cause := describeMismatch(head, request.HistoryId, request.AfterGeneration); cause != "" {
		return apierror.New(apierror.HistoryMismatch, "the subscriber has seen %s", cause).WithGenerations(request.AfterGeneration, head.Generation)
	}
	return nil
}

// buildResponse covers some of the generations in (after, available], or none if there are none.
func (s *server) buildResponse(ctx context.Context, request *genpinv1.SubscribeRequest, after, available uint64) (*genpinv1.SubscribeResponse, error) {
	head := s.cuts.getHead()
	if after < head.TrimGeneration {
		return nil, s.cuts.newTrimmed(after + 1)
	}
	response := &genpinv1.SubscribeResponse{HistoryId: head.HistoryId, AfterGeneration: after, ThroughGeneration: after, HeadGeneration: head.Generation}
	// A node that is not current still serves a subscriber that is even further behind.
	if after+1 >= available && !s.feed.isCurrent() {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s is recovering, cut off or behind: it has generation %d; subscribe to another node", s.node.Name, available)
	}
	if after >= available {
		return response, nil
	}
	generations, err := s.feed.cache.getGenerations(ctx, after+1, available)
	if err != nil {
		if after < s.cuts.getHead().TrimGeneration {
			return nil, s.cuts.newTrimmed(after + 1)
		}
		if ctx.Err() == nil && !errors.Is(err, replication.ErrNotServing) {
			s.node.Logger.Error("cannot read generations for a subscriber", "after_generation", after, "error", err)
		}
		return nil, apierror.New(apierror.OutboxUnavailable, "%s cannot read generation %d: %v", s.node.Name, after+1, err)
	}
	shard, byteCount := s.shards.firstIndex[request.Store]+int(request.Shard), 0
	for _, generation := range generations {
		live, backfill := generation.getLists(shard)
		var control *genpinv1.StoreControl
		if s.sequencer != nil {
			control = sequencer.GetControlChange(generation.cut, request.Store)
		}
		response.ThroughGeneration = generation.cut.Generation
		if len(live) == 0 && len(backfill) == 0 && control == nil {
			continue
		}
		response.Slices = append(response.Slices, &genpinv1.GenerationSlice{
			Generation: generation.cut.Generation, LiveMutations: live, BackfillMutations: backfill, Control: control,
		})
		if byteCount += len(live) + len(backfill) + control.SizeVT(); byteCount >= maxResponseBytes {
			break
		}
	}
	return response, nil
}
