package storetest

import (
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// maxResponseGenerations differs between the sets, so that their responses end at different generations.
var maxResponseGenerations = [setCount]uint64{7, 11}

// OutboxBehavior is how a fake outbox node treats its subscribers.
type OutboxBehavior int

// The behaviors. All except OutboxHealthy are faults.
const (
	OutboxHealthy OutboxBehavior = iota
	// OutboxSilent keeps its calls open and sends nothing.
	OutboxSilent
	// OutboxStale sends heartbeats, but no new generation.
	OutboxStale
	// OutboxSkipping leaves out the next generation and sends the later ones.
	OutboxSkipping
)

type outboxState struct {
	behaviors map[string]OutboxBehavior
	// subscribed holds the node of each set that was subscribed to last.
	subscribed        map[int]string
	subscriptionCount int
	trimmed           uint64
	withheldReplica   string
}

// SetOutboxBehavior changes the behavior of the named nodes.
func (c *Cluster) SetOutboxBehavior(behavior OutboxBehavior, names ...string) {
	c.updateState(func() {
		for _, name := range names {
			c.outbox.behaviors[name] = behavior
		}
	})
}

// WithholdFrom makes every node silent towards the named replica, or towards none if name is "".
func (c *Cluster) WithholdFrom(name string) {
	c.updateState(func() { c.outbox.withheldReplica = name })
}

// ListOutboxNodes returns the names of the nodes of set.
func (c *Cluster) ListOutboxNodes(set int) (names []string) {
	for _, spec := range c.Config.Outbox.Sets[set].Nodes {
		names = append(names, spec.Name)
	}
	return names
}

// GetSubscriptions returns the node of set that was subscribed to last, and the number of all subscriptions so far.
func (c *Cluster) GetSubscriptions(set int) (name string, totalCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.subscribed[set], c.outbox.subscriptionCount
}

// TrimLog makes the generations up to and including generation unavailable.
func (c *Cluster) TrimLog(generation uint64) {
	c.updateState(func() { c.outbox.trimmed = generation })
}

type fakeOutbox struct {
	genpinv1.UnimplementedSubscriptionServiceServer
	cluster *Cluster
	spec    *cluster.Node
}

// Subscribe implements SubscriptionService. It leaves the comparison of history ids to the replica.
func (o *fakeOutbox) Subscribe(request *genpinv1.SubscribeRequest, stream genpinv1.SubscriptionService_SubscribeServer) error {
	c := o.cluster
	shards := append([]uint32{request.Shard}, request.AdditionalShards...)
	if request.Store != c.Store || !slices.IsSorted(shards) || int(slices.Max(shards)) >= c.Config.GetStore(c.Kind).ShardCount {
		c.t.Errorf("the subscription is for %s shards %v, expected ascending shards of %s", request.Store, shards, c.Store)
	}
	c.updateState(func() {
		c.outbox.subscribed[o.spec.Set] = o.spec.Name
		c.outbox.subscriptionCount++
	})
	caller := metadata.ValueFromIncomingContext(stream.Context(), "genpin-caller")
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for after, isHeartbeatDue := request.AfterGeneration, true; ; {
		response, changed, err := o.buildResponse(shards, after, caller, request.AcceptsRepeatsControl)
		if err != nil {
			return err
		}
		if response != nil && (isHeartbeatDue || response.ThroughGeneration > after) {
			if err := stream.Send(response); err != nil {
				return err
			}
			after, isHeartbeatDue = response.ThroughGeneration, false
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			isHeartbeatDue = true
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (o *fakeOutbox) buildResponse(shards []uint32, after uint64, caller []string, acceptsRepeatsControl bool,
) (*genpinv1.SubscribeResponse, <-chan struct{}, error) {
	c := o.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(caller, c.outbox.withheldReplica) {
		return nil, c.changed, nil
	}
	head := max(uint64(len(c.log)), after)
	switch c.outbox.behaviors[o.spec.Name] {
	case OutboxSilent:
		return nil, c.changed, nil
	case OutboxStale:
		head = after
	case OutboxSkipping:
		after = min(after+1, head)
	}
	if after < c.outbox.trimmed {
		return nil, nil, apierror.New(apierror.HistoryTrimmed, "after_generation is %d, but the log is trimmed through %d", after, c.outbox.trimmed)
	}
	response := &genpinv1.SubscribeResponse{
		HistoryId: c.historyID, AfterGeneration: after, ThroughGeneration: min(head, after+maxResponseGenerations[o.spec.Set]), HeadGeneration: head,
		AdditionalShardCount: uint32(len(shards) - 1),
	}
	for generation := after + 1; generation <= response.ThroughGeneration; generation++ {
		logged := c.log[generation-1][o.spec.Set]
		for offset, shard := range shards {
			slice := &genpinv1.GenerationSlice{
				LiveMutations:     c.selectMutations(logged.GetLiveMutations(), shard),
				BackfillMutations: c.selectMutations(logged.GetBackfillMutations(), shard),
				Control:           logged.GetControl(),
			}
			if slice.SizeVT() > 0 {
				slice.Generation = generation
				slice.ShardOffset = uint32(offset)
				if slice.Control != nil && offset > 0 && acceptsRepeatsControl {
					slice.Control, slice.RepeatsControl = nil, true
				}
				response.Slices = append(response.Slices, slice)
			}
		}
	}
	return response, c.changed, nil
}

// selectMutations returns the part of an encoded MutationList that belongs to shard.
func (c *Cluster) selectMutations(encoded []byte, shard uint32) []byte {
	list := &genpinv1.MutationList{}
	if err := list.UnmarshalVTUnsafe(encoded); err != nil {
		c.t.Errorf("decode logged mutations: %v", err)
	}
	return c.encodeMutations(slices.DeleteFunc(list.Mutations, func(mutation *genpinv1.Mutation) bool { return c.GetKeyShard(mutation.Key) != shard }))
}
