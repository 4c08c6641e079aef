package faults

import (
	"context"
	"fmt"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// processState is what the schedule has done to a node's process.
type processState int

const (
	processRunning processState = iota
	processPaused
	processEnded
	// processMayExit runs with a fault that may end it.
	processMayExit
)

func (r *runner) getProcessState(spec *cluster.Node) processState {
	r.processMutex.Lock()
	defer r.processMutex.Unlock()
	return r.processStates[spec]
}

func (r *runner) setProcessState(spec *cluster.Node, state processState) {
	r.processMutex.Lock()
	defer r.processMutex.Unlock()
	r.processStates[spec] = state
}

func (r *runner) hasExited(spec *cluster.Node) bool {
	return r.Supervisor != nil && r.Supervisor.GetPID(spec.Name) == 0
}

// monitorExits returns an error as soon as a process ends that no fault should end.
func (r *runner) monitorExits(ctx context.Context) error {
	nodes := r.Config.ListNodes()
	for wait.Sleep(ctx, pollInterval) == nil {
		for _, spec := range nodes {
			r.processMutex.Lock()
			isUnexpected := r.processStates[spec] == processRunning && r.hasExited(spec)
			r.processMutex.Unlock()
			if isUnexpected {
				return fmt.Errorf("node %s ended by itself; its log ends with:\n%s", spec.Name, r.Supervisor.ReadLogTail(spec.Name))
			}
		}
	}
	return nil
}

func (r *runner) endProcesses(nodes []*cluster.Node, end func(name string) error) error {
	return forEachNode(nodes, func(spec *cluster.Node) error {
		r.setProcessState(spec, processEnded)
		return end(spec.Name)
	})
}

func (e *execution) killNodes(_ context.Context, a arguments) error {
	return e.endProcesses(a.nodes[0], e.Supervisor.Kill)
}

func (e *execution) stopNodes(_ context.Context, a arguments) error {
	return e.endProcesses(a.nodes[0], e.Supervisor.Stop)
}

// startNode starts a node that is down. One that may be about to exit is restarted.
func (r *runner) startNode(spec *cluster.Node) error {
	var err error
	switch r.getProcessState(spec) {
	case processPaused:
		return nil
	case processMayExit:
		err = r.Supervisor.Restart(spec.Name)
	default:
		err = r.Supervisor.Start(spec.Name)
	}
	r.setProcessState(spec, processRunning)
	return err
}

func (e *execution) startNodes(_ context.Context, a arguments) error {
	return forEachNode(a.nodes[0], e.startNode)
}

func (r *runner) pauseNode(ctx context.Context, spec *cluster.Node) error {
	r.setProcessState(spec, processPaused)
	if err := r.Supervisor.Pause(spec.Name); err != nil {
		return err
	}
	return waitUntil(ctx, func() error { return r.checkPaused(spec) })
}

func (r *runner) checkPaused(spec *cluster.Node) error {
	isPaused, err := r.Supervisor.IsPaused(spec.Name)
	if err == nil && !isPaused {
		err = fmt.Errorf("the process of node %s is not paused", spec.Name)
	}
	return err
}

func (e *execution) pauseNodes(ctx context.Context, a arguments) error {
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error { return e.pauseNode(ctx, spec) })
}

func (r *runner) resumeNode(spec *cluster.Node) error {
	if r.getProcessState(spec) != processPaused {
		return nil
	}
	r.setProcessState(spec, processRunning)
	return r.Supervisor.Resume(spec.Name)
}

func (e *execution) resumeNodes(_ context.Context, a arguments) error {
	return forEachNode(a.nodes[0], e.resumeNode)
}
