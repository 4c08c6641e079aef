package faults

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/internal/wait"
)

func (r *runner) callFaultService(ctx context.Context, spec *cluster.Node, request *genpinv1.SetFaultsRequest) (response *genpinv1.SetFaultsResponse, err error) {
	err = r.callNode(ctx, spec, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
		response, err = genpinv1.NewFaultServiceClient(connection).SetFaults(ctx, request)
		return err
	})
	return response, err
}

// setFaults retries, because a node may still be starting. It skips a node that is down.
func (r *runner) setFaults(ctx context.Context, request *genpinv1.SetFaultsRequest, nodes ...*cluster.Node) error {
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
	return r.setFaults(ctx, &genpinv1.SetFaultsRequest{ClearAll: true}, spec)
}

func (e *execution) clearFaults(ctx context.Context, a arguments) error {
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error { return e.clearNodeFaults(ctx, spec) })
}

// isolateNodes cuts the nodes off from all others, but not from each other or from clients.
func (e *execution) isolateNodes(ctx context.Context, a arguments) error {
	others := listNames(excludeNodes(e.Config.ListNodes(), a.nodes[0]))
	partition := &genpinv1.NetworkPartition{BlockedSenders: others, BlockedReceivers: others}
	return e.setFaults(ctx, &genpinv1.SetFaultsRequest{Partition: partition}, a.nodes[0]...)
}

// dropTraffic holds back what the first nodes send to the second. It replaces the senders' partition.
func (e *execution) dropTraffic(ctx context.Context, a arguments) error {
	partition := &genpinv1.NetworkPartition{BlockedReceivers: listNames(a.nodes[1])}
	return e.setFaults(ctx, &genpinv1.SetFaultsRequest{Partition: partition}, a.nodes[0]...)
}

func (e *execution) stallDisks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &genpinv1.SetFaultsRequest{SyncStalled: new(true)}, a.nodes[0]...)
}

// fillDisks permits a Raft member to exit, which is how it handles a failed write. A replica must stay up.
func (e *execution) fillDisks(ctx context.Context, a arguments) error {
	for _, spec := range a.nodes[0] {
		if spec.Role == cluster.RoleOutbox || spec.Role == cluster.RoleCoordinator {
			e.setProcessState(spec, processMayExit)
		}
	}
	return e.setFaults(ctx, &genpinv1.SetFaultsRequest{DiskFull: new(true)}, a.nodes[0]...)
}

func (e *execution) stepClocks(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, &genpinv1.SetFaultsRequest{WallClockOffset: durationpb.New(a.duration)}, a.nodes[0]...)
}

func newFailpointRequest(name string, action genpinv1.FailpointAction) *genpinv1.SetFaultsRequest {
	return &genpinv1.SetFaultsRequest{Failpoints: []*genpinv1.Failpoint{{Name: name, Action: action}}}
}

func (e *execution) releaseFailpoint(ctx context.Context, a arguments) error {
	return e.setFaults(ctx, newFailpointRequest(a.words[0], genpinv1.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED), a.nodes[0]...)
}

func (e *execution) killAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, genpinv1.FailpointAction_FAILPOINT_ACTION_CRASH, processEnded, e.hasExited)
}

func (e *execution) pauseAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, genpinv1.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS, processPaused, func(spec *cluster.Node) bool {
		return e.checkPaused(spec) == nil
	})
}

func (e *execution) blockAtFailpoint(ctx context.Context, a arguments) error {
	return e.triggerFailpoint(ctx, a, genpinv1.FailpointAction_FAILPOINT_ACTION_PAUSE, processRunning, func(spec *cluster.Node) bool {
		response, _ := e.callFaultService(ctx, spec, &genpinv1.SetFaultsRequest{}) // the caller retries
		return slices.Contains(response.GetPausedFailpoints(), a.words[2])
	})
}

// triggerFailpoint arms a failpoint on the first node of a selector, waits until it has fired, and binds a name to
// that node. A selector such as coordinator-leader can change its node meanwhile; the failpoint then moves too.
func (e *execution) triggerFailpoint(ctx context.Context, a arguments, action genpinv1.FailpointAction, firedState processState, hasFired func(*cluster.Node) bool) error {
	name, selector, failpoint := a.words[0], a.words[1], a.words[2]
	var armed *cluster.Node
	disarm := newFailpointRequest(failpoint, genpinv1.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED)
	for deadline := e.GetElapsed() + livenessTimeout; e.GetElapsed() < deadline; {
		nodes, err := e.resolveSelector(ctx, selector)
		if err == nil && (failpoint == local.FailpointCheckpointUnsynced || failpoint == local.FailpointCheckpointRenamed) {
			err = e.checkLocalData(nodes[0])
		}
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

func (e *execution) armFailpoint(ctx context.Context, spec *cluster.Node, request *genpinv1.SetFaultsRequest, hasFired func(*cluster.Node) bool) error {
	if _, err := e.callFaultService(ctx, spec, request); err != nil && !hasFired(spec) {
		return err
	}
	return nil
}
