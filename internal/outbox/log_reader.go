package outbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/feed"
)

// logReadIdleTimeout ends a subscription at a silent node. It allows for the download of a segment of the archive.
const logReadIdleTimeout = 30 * time.Second

var errLogIsRead = errors.New("the subscription has passed its last generation")

// logReader reads past generations of any outbox set.
type logReader struct {
	node   *node.Node
	layout *entry.Layout
	feed   *feed.Feed
}

// readLog implements backfill.ReadLog. It tries each node of set once.
func (r logReader) readLog(
	ctx context.Context, set int, store genpinv1.Store, afterGeneration, throughGeneration uint64, visit func(*genpinv1.SubscribeResponse) error,
) (err error) {
	var additionalShards []uint32
	for shard := uint32(1); shard < r.layout.GetShardCount(store); shard++ {
		additionalShards = append(additionalShards, shard)
	}
	names := r.node.GetMembers().OutboxSets[set].ListNames()
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		request := &genpinv1.SubscribeRequest{
			Store: store, AdditionalShards: additionalShards, AfterGeneration: afterGeneration, AcceptsRepeatsControl: true,
		}
		var visitErr error
		err = r.subscribe(ctx, name, request, func(response *genpinv1.SubscribeResponse) error {
			if visitErr = visit(response); visitErr != nil {
				return visitErr
			}
			if afterGeneration = response.ThroughGeneration; afterGeneration >= throughGeneration {
				return errLogIsRead
			}
			return nil
		})
		if visitErr != nil || afterGeneration >= throughGeneration {
			return visitErr
		}
		if reason := apierror.GetReason(err); reason == apierror.HistoryTrimmed || reason == apierror.HistoryMismatch {
			return err
		}
	}
	return apierror.New(apierror.OutboxUnavailable, "no node of outbox set %d can send generation %d: %v", set, afterGeneration+1, err)
}

// subscribe returns the first error. It does not dial this node, whose address may be reachable only for others.
func (r logReader) subscribe(ctx context.Context, name string, request *genpinv1.SubscribeRequest, visit func(*genpinv1.SubscribeResponse) error) error {
	if name == r.node.Name {
		return r.feed.Subscribe(request, localSubscription{ctx: ctx, visit: visit})
	}
	connection, err := r.node.Dial(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(logReadIdleTimeout, cancel)
	defer idleTimer.Stop()
	call, err := genpinv1.NewSubscriptionServiceClient(connection).Subscribe(ctx, request)
	for err == nil {
		var response *genpinv1.SubscribeResponse
		if response, err = call.Recv(); err == nil {
			idleTimer.Reset(logReadIdleTimeout)
			err = visit(response)
		}
	}
	return err
}

// localSubscription is the server's side of a call within the process.
type localSubscription struct {
	grpc.ServerStream
	ctx   context.Context
	visit func(*genpinv1.SubscribeResponse) error
}

func (s localSubscription) Context() context.Context { return s.ctx }

func (s localSubscription) Send(response *genpinv1.SubscribeResponse) error { return s.visit(response) }
