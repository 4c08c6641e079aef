package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// scriptedOutbox answers a call of SyncHead unless intercept returns an error.
type scriptedOutbox struct {
	fixedOutbox
	intercept func(context.Context) error
}

func (o scriptedOutbox) SyncHead(ctx context.Context, request *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	if err := o.intercept(ctx); err != nil {
		return nil, err
	}
	return o.fixedOutbox.SyncHead(ctx, request)
}

func TestNewSequencerIsFoundDuringACallToTheSilentOne(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3})
		errNotLeader := apierror.New(apierror.NotLeader, "no leader is known")
		// silentCall is the context of the latest call to the old leader.
		var silentCall, refusedDuring atomic.Pointer[context.Context]
		var answerCount atomic.Int32
		staySilent := func(ctx context.Context) error {
			silentCall.Store(&ctx)
			<-ctx.Done()
			return ctx.Err()
		}
		// The new leader is elected between two of its calls that arrive during one call to the old leader.
		becomeLeader := func(context.Context) error {
			current := silentCall.Load()
			if answerCount.Load() == 0 && (current == nil || (*current).Err() != nil || refusedDuring.Swap(current) != current) {
				return errNotLeader
			}
			answerCount.Add(1)
			return nil
		}
		for index, intercept := range []func(context.Context) error{staySilent, func(context.Context) error { return errNotLeader }, becomeLeader} {
			nodetest.StartServices(t, config, config.Outbox.Sets[0].Nodes[index].Name, func(n *node.Node) {
				genpinv1.RegisterOutboxServiceServer(n.GRPC, scriptedOutbox{intercept: intercept})
			})
		}
		nodetest.Start(t, config, config.Coordinators[0].Name, Run, nil)
		require.Eventually(t, func() bool { return answerCount.Load() > 1 }, time.Minute, 10*time.Millisecond)
	})
}
