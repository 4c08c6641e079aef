package feed

import (
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// subscriberRegistry has the hosts that subscribed most recently. An entry outlasts its call, because calls fail at once
// while the outbox has no majority. The zero value is ready for use.
type subscriberRegistry struct {
	mutex       sync.Mutex
	subscribers []*outboxpb.Subscriber
}

func (r *subscriberRegistry) recordSubscriber(request *genpinv1.SubscribeRequest) {
	if request.Node == "" {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s *outboxpb.Subscriber) bool { return s.Node == request.Node })
	r.subscribers = append(r.subscribers, &outboxpb.Subscriber{Node: request.Node, Address: request.Address, Store: request.Store})
	r.subscribers = r.subscribers[max(len(r.subscribers)-limits.MaxSubscribersPerNode, 0):]
}

// ListSubscribers returns the latest address of each host.
func (r *subscriberRegistry) ListSubscribers() []*outboxpb.Subscriber {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.subscribers)
}
