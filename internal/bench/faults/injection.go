package faults

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/wait"
)

func (r *runner) setFaults(ctx context.Context, request *faultpb.SetFaultsRequest, nodes ...*cluster.Node) error {
	return forEachName(nodes, func(name string) error { return r.injector.SetFaults(ctx, name, request) })
}

func (e *execution) clearFaults(ctx context.Context, a arguments) error {
	return forEachName(a.nodes[0], func(name string) error { return e.injector.ClearFaults(ctx, name) })
}

// isolateNodes cuts the nodes off from all others, but not from each other or from clients.
func (e *execution) isolateNodes(ctx context.Context, a arguments) error {
	others := listNames(excludeNodes(e.ListNodes(), a.nodes[0]))
	return e.setFaults(ctx, injector.NewPartitionRequest(others, others), a.nodes[0]...)
}

// dropTraffic holds back what the first nodes send to the second. It replaces the senders' partition.
func (e *execution) dropTraffic(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, injector.NewPartitionRequest(nil, listNames(a.nodes[1])), a.nodes[0]...)
}

func (e *execution) stallDisks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{SyncStalled: new(true)}, a.nodes[0]...)
}

func (e *execution) fillDisks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{DiskFull: new(true)}, a.nodes[0]...)
}

func (e *execution) nearlyFillDisks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{DiskNearlyFull: new(true)}, a.nodes[0]...)
}

// cutLinks cuts the first nodes off from the second, in both directions. It replaces the first nodes' partition.
func (e *execution) cutLinks(ctx context.Context, a arguments) error {
	others := listNames(a.nodes[1])
	return e.setFaults(ctx, injector.NewPartitionRequest(others, others), a.nodes[0]...)
}

func (e *execution) delayTraffic(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{SendDelay: durationpb.New(a.duration)}, a.nodes[0]...)
}

func (e *execution) silenceClients(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{SilenceClientConnections: true}, a.nodes[0]...)
}

func (e *execution) stepClocks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{WallClockOffset: durationpb.New(a.duration)}, a.nodes[0]...)
}

func (e *execution) armBlockingFailpoint(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, injector.NewFailpointRequest(a.words[0], faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE), a.nodes[0]...)
}

func (e *execution) releaseFailpoint(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, injector.NewFailpointRequest(a.words[0], faultpb.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED), a.nodes[0]...)
}

func (e *execution) killAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_CRASH, injector.Ended, e.injector.HasExited)
}

func (e *execution) pauseAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS, injector.Paused, func(name string) bool {
		return e.injector.CheckPaused(name) == nil
	})
}

func (e *execution) blockAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE, injector.Running, func(name string) bool {
		response, _ := e.injector.CallFaultService(ctx, name, &faultpb.SetFaultsRequest{}) // the caller retries
		return slices.Contains(response.GetPausedFailpoints(), a.words[2])
	})
}

// triggerFailpoint arms a failpoint on the first node of a selector, waits until it has fired, and binds a name to
// that node. A selector such as coordinator-leader can change its node meanwhile; the failpoint then moves too.
func (e *execution) triggerFailpoint(ctx context.Context, a arguments, action faultpb.FailpointAction, firedState injector.State, hasFired func(name string) bool) error {
	name, selector, failpoint := a.words[0], a.words[1], a.words[2]
	var armed *cluster.Node
	disarm := injector.NewFailpointRequest(failpoint, faultpb.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED)
	for deadline := e.GetElapsed() + livenessTimeout; e.GetElapsed() < deadline; {
		nodes, err := e.resolveSelector(ctx, selector)
		if err != nil {
			return err
		}
		if armed != nil && armed != nodes[0] && !hasFired(armed.Name) {
			// The call fails if the failpoint fires first.
			if _, err := e.injector.CallFaultService(ctx, armed.Name, disarm); err == nil {
				e.injector.SetState(armed.Name, injector.Running)
				armed = nil
			}
		}
		if armed == nil {
			armed = nodes[0]
			e.injector.SetState(armed.Name, injector.MayExit)
			// The failpoint can fire before the response is sent, so a failed call proves nothing.
			err = waitUntil(ctx, func() error {
				return e.armFailpoint(ctx, armed, injector.NewFailpointRequest(failpoint, action), hasFired)
			})
		}
		if err != nil {
			return err
		}
		for range firingPollCount {
			if hasFired(armed.Name) {
				e.injector.SetState(armed.Name, firedState)
				e.bindVariable(name, armed)
				return nil
			}
			if err := wait.Sleep(ctx, pollInterval); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%s did not reach failpoint %s within %v", selector, failpoint, livenessTimeout)
}

// firingPollCount is the number of polls of a failpoint between two evaluations of its selector.
const firingPollCount = 25

func (e *execution) armFailpoint(ctx context.Context, spec *cluster.Node, request *faultpb.SetFaultsRequest, hasFired func(name string) bool) error {
	if _, err := e.injector.CallFaultService(ctx, spec.Name, request); err != nil && !hasFired(spec.Name) {
		return err
	}
	return nil
}
