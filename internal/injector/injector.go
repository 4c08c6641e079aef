// Package injector applies faults to the nodes of a cluster: to their processes, their disks and their FaultService.
//
// It decides nothing. The schedules of genpin-bench and the random ones of test/audit say which fault comes when, and
// both run on real processes and in test/simulation.
package injector

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	pollInterval = 20 * time.Millisecond
	// callTimeout bounds one attempt of a call to a node.
	callTimeout = 2 * time.Second
)

// State is what faults have done to a node's process.
type State int

// The states of a process.
const (
	Running State = iota
	Paused
	Ended
	// MayExit runs with a fault that may end it.
	MayExit
)

// Options configures an Injector.
type Options struct {
	Config *cluster.Config
	Dialer *node.Dialer
	// Supervisor has started every node. Without one, only FaultService is available.
	Supervisor *supervisor.Supervisor
	// Timeout bounds the wait for a node that must accept a fault.
	Timeout time.Duration
	// OnUnexpectedExit is called once for each process that ends although no fault should end it.
	OnUnexpectedExit func(error)
}

// Injector is safe for concurrent use. Its methods take the names of nodes.
type Injector struct {
	options Options

	mutex  sync.Mutex
	states map[string]State
}

// New returns an Injector for a cluster whose nodes are Running.
func New(options Options) *Injector { return &Injector{options: options, states: map[string]State{}} }

// GetState returns the state of a node's process.
func (i *Injector) GetState(name string) State {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.states[name]
}

// SetState records the effect of a fault that was set through FaultService.
func (i *Injector) SetState(name string, state State) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.states[name] = state
}

// HasExited reports whether a node is known to have no process.
func (i *Injector) HasExited(name string) bool {
	return i.options.Supervisor != nil && i.options.Supervisor.GetPID(name) == 0
}

// MonitorExits looks for unexpected exits until ctx ends.
func (i *Injector) MonitorExits(ctx context.Context) {
	for i.options.Supervisor != nil && wait.Sleep(ctx, pollInterval) == nil {
		for _, spec := range i.options.Supervisor.ListNodes() {
			i.reportUnexpectedExit(spec.Name)
		}
	}
}

func (i *Injector) reportUnexpectedExit(name string) {
	i.mutex.Lock()
	isUnexpected := i.states[name] == Running && i.HasExited(name)
	if isUnexpected {
		i.states[name] = Ended
	}
	i.mutex.Unlock()
	if isUnexpected {
		logTail := i.options.Supervisor.ReadLogTail(name)
		i.options.OnUnexpectedExit(fmt.Errorf("node %s ended by itself; its log ends with:\n%s", name, logTail))
	}
}

// End calls endProcess, which must end the node's process, and expects that exit.
func (i *Injector) End(name string, endProcess func(name string) error) error {
	i.reportUnexpectedExit(name)
	i.SetState(name, Ended)
	return endProcess(name)
}

// Kill sends SIGKILL. With fault_injection that also loses the unsynced writes.
func (i *Injector) Kill(name string) error { return i.End(name, i.options.Supervisor.Kill) }

// Stop sends SIGTERM.
func (i *Injector) Stop(name string) error { return i.End(name, i.options.Supervisor.Stop) }

// Start starts a node that is down. One that may be about to exit is restarted.
func (i *Injector) Start(name string) error {
	i.reportUnexpectedExit(name)
	switch i.GetState(name) {
	case Running, Paused:
		return nil
	case MayExit:
		if err := i.Kill(name); err != nil {
			return err
		}
	}
	defer i.SetState(name, Running)
	return i.options.Supervisor.Start(name)
}

// Restart is Kill and Start.
func (i *Injector) Restart(name string) error {
	if err := i.Kill(name); err != nil {
		return err
	}
	return i.Start(name)
}

// Pause sends SIGSTOP, and waits until that has taken effect.
func (i *Injector) Pause(ctx context.Context, name string) error {
	i.SetState(name, Paused)
	if err := i.options.Supervisor.Pause(name); err != nil {
		return err
	}
	return i.repeatUntilSuccess(ctx, func() error { return i.CheckPaused(name) })
}

// CheckPaused returns nil if a node's process is suspended.
func (i *Injector) CheckPaused(name string) error {
	isPaused, err := i.options.Supervisor.IsPaused(name)
	if err == nil && !isPaused {
		err = fmt.Errorf("the process of node %s is not paused", name)
	}
	return err
}

// Resume continues a node if it is Paused.
func (i *Injector) Resume(name string) error {
	if i.GetState(name) != Paused {
		return nil
	}
	i.SetState(name, Running)
	return i.options.Supervisor.Resume(name)
}

// repeatUntilSuccess polls attempt until it returns nil. After the timeout it returns attempt's last error.
func (i *Injector) repeatUntilSuccess(ctx context.Context, attempt func() error) error {
	return wait.Poll(ctx, pollInterval, i.options.Timeout, attempt)
}
