package feed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxResponseBytes ends the coalescing of generations. One generation may exceed it.
	maxResponseBytes = 1 << 20
	// historyCheckTimeout bounds the read of the head for a subscriber that is ahead of this node. It exceeds most elections.
	historyCheckTimeout = 900 * time.Millisecond
)

// Subscribe implements SubscriptionService.
func (f *Feed) Subscribe(request *genpinv1.SubscribeRequest, call grpc.ServerStreamingServer[genpinv1.SubscribeResponse]) error {
	ctx := call.Context()
	shards, err := f.listSubscribedIndexes(request)
	if err != nil {
		return err
	}
	f.recordSubscriber(request)
	defer f.subscriberCount.Add(-1)
	if f.subscriberCount.Add(1) > limits.MaxSubscribersPerNode {
		return apierror.New(apierror.Overloaded, "%s has %d subscribers, which is its limit", f.config.NodeName, limits.MaxSubscribersPerNode)
	}
	if err := f.checkSubscriberHistory(ctx, request); err != nil {
		return err
	}
	for after, isFirst := request.AfterGeneration, true; ; isFirst = false {
		changed := f.changed.Subscribe()
		available := f.available.Load()
		response, err := f.buildResponse(ctx, request, shards, after, available)
		if err == nil && isFirst {
			response.AfterTerm, err = f.readTerm(ctx, after)
		}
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

// listSubscribedIndexes returns the indexes in the layout of the shards of request, in its order.
func (f *Feed) listSubscribedIndexes(request *genpinv1.SubscribeRequest) ([]int, error) {
	if err := f.config.Layout.CheckShard(request.Store, request.Shard); err != nil {
		return nil, err
	}
	shardCount := f.config.Layout.GetShardCount(request.Store)
	indexes := []int{f.config.Layout.GetShardIndex(request.Store, request.Shard)}
	previous := request.Shard
	for _, shard := range request.AdditionalShards {
		if shard <= previous || shard >= shardCount {
			return nil, apierror.NewInvalidField("additional_shards", shard, "expected a shard above %d and below %d", previous, shardCount)
		}
		indexes = append(indexes, f.config.Layout.GetShardIndex(request.Store, shard))
		previous = shard
	}
	return indexes, nil
}

// checkSubscriberHistory returns HISTORY_MISMATCH if the subscriber has seen what the outbox lacks.
// Unlike a coordinator, one replica cannot halt the outbox.
func (f *Feed) checkSubscriberHistory(ctx context.Context, request *genpinv1.SubscribeRequest) error {
	if head := f.config.Cuts.GetHeadCut(); head != nil && sequencer.DescribeMismatch(head, request.HistoryId, request.AfterGeneration) == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	head, err := f.config.Cuts.SyncHeadCut(ctx)
	if err != nil {
		return err
	}
	if cause := sequencer.DescribeMismatch(head, request.HistoryId, request.AfterGeneration); cause != "" {
		mismatch := apierror.New(apierror.HistoryMismatch, "the subscriber has seen %s", cause)
		if request.HistoryId != 0 && request.HistoryId != head.HistoryId {
			return mismatch
		}
		// A replica above available_generation refuses reads. Between two history ids, the coordinator decides that.
		return mismatch.WithGenerations(request.AfterGeneration, head.Generation)
	}
	return nil
}

// readTerm returns the term of a generation up to the head, or 0 if its cut is trimmed or has none.
func (f *Feed) readTerm(ctx context.Context, generation uint64) (uint64, error) {
	if generation == 0 {
		return 0, nil
	}
	cuts, err := f.config.Cuts.ReadCuts(ctx, generation, 1)
	if IsTrimmed(err) {
		return 0, nil
	} else if err != nil {
		return 0, apierror.New(apierror.OutboxUnavailable, "%s cannot read the term of generation %d: %v", f.config.NodeName, generation, err)
	}
	return cuts[0].Term, nil
}

// buildResponse covers some of the generations in (after, available], all of one term, or none if there are none.
func (f *Feed) buildResponse(ctx context.Context, request *genpinv1.SubscribeRequest, shards []int, after, available uint64) (*genpinv1.SubscribeResponse, error) {
	head := f.config.Cuts.GetHeadCut()
	if after < f.config.Archive.GetTrimGeneration(head) {
		return nil, sequencer.NewTrimmed(f.config.Cuts.GetHeadCut(), after+1)
	}
	// An initial load runs as fast as the leader's link allows, and no read waits for the subscribers.
	if head.OpenGeneration == 0 && f.config.IsSparedLeader() {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s leads its set during the initial load; subscribe to another node", f.config.NodeName)
	}
	response := &genpinv1.SubscribeResponse{
		HistoryId: head.HistoryId, AfterGeneration: after, ThroughGeneration: after, HeadGeneration: head.Generation,
		AdditionalShardCount: uint32(len(shards) - 1),
	}
	// A node that is not current still serves a subscriber that is even further behind.
	if after+1 >= available && !f.config.IsCurrent() {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s is recovering, cut off or behind: it has generation %d; subscribe to another node", f.config.NodeName, available)
	}
	if after >= available {
		return response, nil
	}
	generations, err := f.cache.getGenerations(ctx, after+1, available)
	if IsTrimmed(err) {
		if generations, err = f.readArchive(ctx, head.HistoryId, after); err != nil {
			return nil, err
		}
	}
	if err != nil {
		if after < f.config.Archive.GetTrimGeneration(f.config.Cuts.GetHeadCut()) {
			return nil, sequencer.NewTrimmed(f.config.Cuts.GetHeadCut(), after+1)
		}
		if ctx.Err() == nil && !errors.Is(err, replication.ErrNotServing) {
			f.config.Logger.Error("cannot read generations for a subscriber", "after_generation", after, "error", err)
		}
		return nil, apierror.New(apierror.OutboxUnavailable, "%s cannot read generation %d: %v", f.config.NodeName, after+1, err)
	}
	byteCount := 0
	response.Term = generations[0].cut.Term
	for _, generation := range generations {
		if generation.cut.Term != response.Term {
			break
		}
		var control *genpinv1.StoreControl
		if f.config.SendsControl {
			control = sequencer.GetControlChange(generation.cut, request.Store)
		}
		controlBytes := control.SizeVT()
		response.ThroughGeneration = generation.cut.Generation
		for offset, shard := range shards {
			live, backfill := generation.getLists(shard)
			if len(live) == 0 && len(backfill) == 0 && control == nil {
				continue
			}
			slice := &genpinv1.GenerationSlice{
				Generation: generation.cut.Generation, ShardOffset: uint32(offset),
				LiveMutations: live, BackfillMutations: backfill, Control: control,
			}
			if control != nil && offset > 0 && request.AcceptsRepeatsControl {
				slice.Control, slice.RepeatsControl = nil, true
			}
			response.Slices = append(response.Slices, slice)
			// A repeated control counts too, because the subscriber stores it for each shard.
			byteCount += len(live) + len(backfill) + controlBytes
		}
		if byteCount >= maxResponseBytes {
			break
		}
	}
	return response, nil
}
