package feed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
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
	var cursor archiveCursor
	for after := request.AfterGeneration; ; {
		changed := f.changed.Subscribe()
		available := f.available.Load()
		response, err := f.buildResponse(ctx, request, shards, &cursor, after, available)
		if err == nil {
			err = call.Send(response)
		}
		if err != nil {
			return err
		}
		after = response.ThroughGeneration
		cursor.dropThrough(after)
		if after >= available {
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

// checkSubscriberHistory returns HISTORY_MISMATCH unless the subscriber's generation is an ancestor of the head.
func (f *Feed) checkSubscriberHistory(ctx context.Context, request *genpinv1.SubscribeRequest) error {
	describeMismatch := func(head *outboxpb.Cut) string {
		return sequencer.DescribeMismatch(head, f.config.Cuts.GetLineage(), request.HistoryId, request.AfterGeneration)
	}
	if head := f.config.Cuts.GetHeadCut(); head != nil && describeMismatch(head) == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	head, err := f.config.Cuts.SyncHeadCut(ctx)
	if err != nil {
		return err
	}
	cause := describeMismatch(head)
	if cause == "" {
		return nil
	}
	mismatch := apierror.New(apierror.HistoryMismatch, "the subscriber has seen %s", cause)
	if request.HistoryId != 0 && request.HistoryId != head.HistoryId {
		return mismatch
	}
	// The head has passed its check, so this is final. requested_generation tells the subscriber that.
	return mismatch.WithGenerations(request.AfterGeneration, head.Generation)
}

// buildResponse covers some of the generations in (after, available], or none if there are none.
func (f *Feed) buildResponse(
	ctx context.Context, request *genpinv1.SubscribeRequest, shards []int, cursor *archiveCursor, after, available uint64,
) (*genpinv1.SubscribeResponse, error) {
	head := f.config.Cuts.GetHeadCut()
	if after < f.config.Archive.GetTrimGeneration(head) {
		return nil, sequencer.NewTrimmed(f.config.Cuts.GetHeadCut(), after+1)
	}
	// An initial load runs as fast as the leader's link allows, and no read waits for the subscribers.
	if head.OpenGeneration == 0 && f.config.IsLeaderWithFollowers() {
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
		if generations, err = f.readArchive(ctx, cursor, head.HistoryId, after, shards); err != nil {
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
	for _, generation := range generations {
		if lineage.GetEpoch(generation.cut.Generation) != lineage.GetEpoch(response.ThroughGeneration) {
			response.Lineage = generation.cut.Lineage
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
