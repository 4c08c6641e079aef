package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// outboxRetryDelay follows each round of calls in which no node of the set delivered a generation.
	outboxRetryDelay = 50 * time.Millisecond
	// subscriptionLogInterval limits the log of a subscription that keeps failing.
	subscriptionLogInterval = 5 * time.Second
)

var errInvalidResponse = errors.New("invalid subscription response")

// subscriber feeds the inbox from one node of one outbox set at a time.
type subscriber struct {
	host *Host
	// shards are ascending.
	shards []uint32
	set    int
	// shardOffset and replicaIndex are the arguments of orderMembers.
	shardOffset, replicaIndex int
	inbox                     *inbox
	// wakeApplier and drained have capacity 1.
	wakeApplier chan<- struct{}
	drained     chan struct{}
	byteCount   atomic.Uint64

	mutex     sync.Mutex
	cancel    context.CancelCauseFunc
	progress  subscriptionProgress
	isBlocked bool
	watchdog  watchdog
}

func newSubscriber(h *Host, shards []uint32, set int, destination *inbox, wakeApplier chan<- struct{}) *subscriber {
	spec := h.node.Spec
	siblings := h.node.Config.ListReplicas(spec.Store, int(shards[0]))
	replicaIndex := slices.Index(siblings, spec)
	if replicaIndex < 0 {
		// The shard was moved here.
		replicaIndex = slices.Index(h.node.Config.GetStore(spec.Store).Replicas, spec)
	}
	// Hosts with equal ranges of shards get consecutive offsets.
	shardOffset := int(h.store) + int(shards[0])/max(len(spec.Shards), 1)
	return &subscriber{
		host: h, shards: shards, set: set, shardOffset: shardOffset, replicaIndex: replicaIndex,
		inbox: destination, wakeApplier: wakeApplier,
		drained: make(chan struct{}, 1),
	}
}

// orderMembers returns the nodes of a set in the order in which a replica tries them. The first ones spread the shards
// of a store, and the replicas of a shard, over the nodes. Replica 0 fails over in the opposite direction, away from
// replica 1: a silent node stalls publication only if it feeds all replicas of a shard. See journal/fault-schedules.md.
func orderMembers(members []membership.Member, shardOffset, replicaIndex int) []membership.Member {
	first := (shardOffset + replicaIndex) % len(members)
	ordered := slices.Concat(members[first:], members[:first])
	if replicaIndex == 0 {
		slices.Reverse(ordered[1:])
	}
	return ordered
}

// runCalls returns shard.ErrHistoryTrimmed if no node of the set delivers the next generation and one has trimmed it,
// and a shard.DiscardedError if one has continued without a generation that was applied or received.
func (s *subscriber) runCalls(ctx context.Context) error {
	var loggedAt time.Time
	failureCount, isTrimmed := 0, false
	var discarded error
	for index := 0; ; index++ {
		members := s.listMembers()
		member := members[index%len(members)]
		hasAdvanced, err := s.runCall(ctx, member)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if change, isChange := errors.AsType[memberChangeError](err); isChange {
			index, failureCount, isTrimmed, discarded = change.index-1, 0, false, nil
			continue
		}
		s.host.metrics.subscriptionFailures.Inc()
		reason := apierror.GetReason(err)
		if reason == apierror.HistoryMismatch || errors.Is(err, errInvalidResponse) {
			s.host.metrics.protocolErrors.Inc()
			if time.Since(loggedAt) > subscriptionLogInterval || hasAdvanced {
				loggedAt = time.Now()
				s.host.node.Logger.Error("the outbox contradicts this replica's history", "outbox", member.Name, "error", err)
			}
		} else if hasAdvanced {
			s.host.node.Logger.Info("subscription ended", "outbox", member.Name, "error", err)
		}
		if hasAdvanced {
			failureCount, isTrimmed, discarded = 0, false, nil
		}
		if shard.IsDiscarded(err) {
			discarded = err
		} else if generation, isRefused := parseRefusedGeneration(err); isRefused {
			discarded = shard.DiscardedError{Generation: generation}
		}
		isTrimmed = isTrimmed || reason == apierror.HistoryTrimmed
		if failureCount++; failureCount < len(members) {
			continue
		}
		if isTrimmed && discarded == nil {
			return shard.ErrHistoryTrimmed
		}
		failureCount = 0
		if err := wait.Sleep(ctx, outboxRetryDelay); err != nil {
			return err
		}
		// This follows the delay, because the next follower can receive the same generations from a set that lags.
		if discarded != nil {
			return discarded
		}
	}
}

// parseRefusedGeneration returns the subscription's after_generation if err says that the outbox will never have it.
func parseRefusedGeneration(err error) (generation uint64, isRefused bool) {
	if apierror.GetReason(err) != apierror.HistoryMismatch {
		return 0, false
	}
	generation, err = strconv.ParseUint(apierror.FromError(err).Metadata[apierror.KeyRequestedGeneration], 10, 64)
	return generation, err == nil
}

// runCall always returns an error.
func (s *subscriber) runCall(ctx context.Context, member membership.Member) (hasAdvanced bool, err error) {
	historyID, after, _ := s.inbox.getPosition(s.set)
	ctx, cancel := context.WithCancelCause(ctx)
	var selecting sync.WaitGroup
	defer selecting.Wait()
	defer cancel(nil)
	selecting.Go(func() { s.selectMember(ctx, member, cancel) })
	s.setCall(cancel, after)
	defer s.setCall(nil, 0)
	stream, err := s.openStream(ctx, member, historyID, after, &s.byteCount)
	if err != nil {
		return false, err
	}
	for {
		var encoded node.RawMessage
		if err := stream.RecvMsg(&encoded); err != nil {
			return hasAdvanced, getCause(ctx, err)
		}
		response := &genpinv1.SubscribeResponse{}
		if err = response.UnmarshalVTUnsafe(encoded); err == nil {
			err = s.inbox.addResponse(s.set, response)
		}
		if err != nil {
			return hasAdvanced, fmt.Errorf("%w: %w", errInvalidResponse, err)
		}
		s.recordResponse(response)
		if response.ThroughGeneration > response.AfterGeneration {
			hasAdvanced = true
			wait.Notify(s.wakeApplier)
			if err := s.waitForSpace(ctx); err != nil {
				return true, err
			}
		}
	}
}

// openStream subscribes to member, and adds the bytes that arrive to byteCount.
func (s *subscriber) openStream(ctx context.Context, member membership.Member, historyID, after uint64, byteCount *atomic.Uint64,
) (genpinv1.SubscriptionService_SubscribeClient, error) {
	connection, err := s.host.node.DialNode(member.Name, member.Address)
	if err != nil {
		return nil, err
	}
	return genpinv1.NewSubscriptionServiceClient(connection).Subscribe(ctx, &genpinv1.SubscribeRequest{
		Store: s.host.store, Shard: s.shards[0], AdditionalShards: s.shards[1:], AfterGeneration: after, HistoryId: historyID,
		Node: s.host.node.Name, Address: s.host.node.Spec.Address, AcceptsRepeatsControl: true,
	}, direct.Bulk{}, direct.OnRead{Notify: func(count int) { byteCount.Add(uint64(count)) }})
}

func (s *subscriber) setCall(cancel context.CancelCauseFunc, after uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancel, s.progress = cancel, subscriptionProgress{through: after}
	s.byteCount.Store(0)
	s.watchdog.restartCall()
}

func (s *subscriber) recordResponse(response *genpinv1.SubscribeResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.responseCount++
	s.progress.through, s.progress.nodeHead = response.ThroughGeneration, response.HeadGeneration
}

func (s *subscriber) waitForSpace(ctx context.Context) error {
	for {
		if _, _, isFull := s.inbox.getPosition(s.set); !isFull {
			return nil
		}
		s.setBlocked(true)
		select {
		case <-s.drained:
		case <-ctx.Done():
		}
		s.setBlocked(false)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

func (s *subscriber) setBlocked(isBlocked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBlocked, s.progress.wasBlocked = isBlocked, true
}

func (s *subscriber) handleTick(clusterHead uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancel == nil {
		return
	}
	s.progress.byteCount = s.byteCount.Load()
	s.watchdog.hasAlternative = s.host.node.GetMembers().OutboxSets[s.set].CountMembers() > 1
	if cause := s.watchdog.observeTick(s.progress, clusterHead); cause != "" {
		s.cancel(fmt.Errorf("the node is %s at generation %d", cause, s.progress.through))
		s.cancel = nil
	}
	s.progress.wasBlocked = s.isBlocked
}
