package faults

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/wait"
)

func (r *runner) callFaultService(ctx context.Context, spec *cluster.Node, request *faultpb.SetFaultsRequest) (response *faultpb.SetFaultsResponse, err error) {
	err = r.callNode(ctx, spec, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
		response, err = faultpb.NewFaultServiceClient(connection).SetFaults(ctx, request)
		return err
	})
	return response, err
}

// setFaults retries, because a node may still be starting. It skips a node that is down.
func (r *runner) setFaults(ctx context.Context, request *faultpb.SetFaultsRequest, nodes ...*cluster.Node) error {
	if !r.Config.FaultInjection {
		return fmt.Errorf("cluster %s has fault_injection: false", r.Config.ClusterID)
	}
	return forEachNode(nodes, func(spec *cluster.Node) error {
		return waitUntil(ctx, func() (err error) {
			if !r.hasExited(spec) {
				_, err = r.callFaultService(ctx, spec, request)
			}
			return err
		})
	})
}

func (r *runner) clearNodeFaults(ctx context.Context, spec *cluster.Node) error {
	return r.setFaults(ctx, &faultpb.SetFaultsRequest{ClearAll: true}, spec)
}

func (e *execution) clearFaults(ctx context.Context, a arguments) error {
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error { return e.clearNodeFaults(ctx, spec) })
}

// isolateNodes cuts the nodes off from all others, but not from each other or from clients.
func (e *execution) isolateNodes(ctx context.Context, a arguments) error {
	others := listNames(excludeNodes(e.Config.ListNodes(), a.nodes[0]))
	partition := &faultpb.NetworkPartition{BlockedSenders: others, BlockedReceivers: others}
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{Partition: partition}, a.nodes[0]...)
}

// dropTraffic holds back what the first nodes send to the second. It replaces the senders' partition.
func (e *execution) dropTraffic(ctx context.Context, a arguments) error {
	partition := &faultpb.NetworkPartition{BlockedReceivers: listNames(a.nodes[1])}
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{Partition: partition}, a.nodes[0]...)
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
	partition := &faultpb.NetworkPartition{BlockedSenders: others, BlockedReceivers: others}
	return e.setFaults(ctx, &faultpb.SetFaultsRequest{Partition: partition}, a.nodes[0]...)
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

func newFailpointRequest(name string, action faultpb.FailpointAction) *faultpb.SetFaultsRequest {
	return &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: name, Action: action}}}
}

func (e *execution) armBlockingFailpoint(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, newFailpointRequest(a.words[0], faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE), a.nodes[0]...)
}

func (e *execution) releaseFailpoint(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, newFailpointRequest(a.words[0], faultpb.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED), a.nodes[0]...)
}

func (e *execution) killAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_CRASH, processEnded, e.hasExited)
}

func (e *execution) pauseAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS, processPaused, func(spec *cluster.Node) bool {
		return e.checkPaused(spec) == nil
	})
}

func (e *execution) blockAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE, processRunning, func(spec *cluster.Node) bool {
		response, _ := e.callFaultService(ctx, spec, &faultpb.SetFaultsRequest{}) // the caller retries
		return slices.Contains(response.GetPausedFailpoints(), a.words[2])
	})
}

// triggerFailpoint arms a failpoint on the first node of a selector, waits until it has fired, and binds a name to
// that node. A selector such as coordinator-leader can change its node meanwhile; the failpoint then moves too.
func (e *execution) triggerFailpoint(ctx context.Context, a arguments, action faultpb.FailpointAction, firedState processState, hasFired func(*cluster.Node) bool) error {
	name, selector, failpoint := a.words[0], a.words[1], a.words[2]
	var armed *cluster.Node
	disarm := newFailpointRequest(failpoint, faultpb.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED)
	for deadline := e.GetElapsed() + livenessTimeout; e.GetElapsed() < deadline; {
		nodes, err := e.resolveSelector(ctx, selector)
		if err != nil {
			return err
		}
		if armed != nil && armed != nodes[0] && !hasFired(armed) {
			// The call fails if the failpoint fires first.
			if _, err := e.callFaultService(ctx, armed, disarm); err == nil {
				e.setProcessState(armed, processRunning)
				armed = nil
			}
		}
		if armed == nil {
			armed = nodes[0]
			e.setProcessState(armed, processMayExit)
			// The failpoint can fire before the response is sent, so a failed call proves nothing.
			err = waitUntil(ctx, func() error { return e.armFailpoint(ctx, armed, newFailpointRequest(failpoint, action), hasFired) })
		}
		if err != nil {
			return err
		}
		for range firingPollCount {
			if hasFired(armed) {
				e.setProcessState(armed, firedState)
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

func (e *execution) armFailpoint(ctx context.Context, spec *cluster.Node, request *faultpb.SetFaultsRequest, hasFired func(*cluster.Node) bool) error {
	if _, err := e.callFaultService(ctx, spec, request); err != nil && !hasFired(spec) {
		return err
	}
	return nil
}
