// Package supervisor runs the nodes of a cluster as child processes on this machine, or on another Platform.
//
// A node has at most one process at a time, and no process outlives the supervisor's own, however that ends.
// All methods are safe for concurrent use.
package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
)

// ConfigFileName is the name of the cluster file in Options.Directory.
const ConfigFileName = "cluster.yaml"

// stopTimeout is how long a process may take to stop after SIGTERM before it gets SIGKILL.
const stopTimeout = 10 * time.Second

// Options configures a Supervisor.
type Options struct {
	// Platform defaults to System.
	Platform Platform
	// Binary is the path of the genpin executable.
	Binary string
	// Directory receives logs/<node>.log and, unless ConfigPath is set, the cluster file.
	Directory string
	// ConfigPath names an existing cluster file with the content of the Config.
	ConfigPath string
	// Arguments are added to the command line of every node, and Environment to its environment.
	Arguments   []string
	Environment []string
	// GetCPUs, if set, returns the CPUs that a node may run on; none means all. It needs Linux.
	GetCPUs func(*cluster.Node) []int
	// OnExit, if set, is called from its own goroutine after each process has ended. It may call Start.
	OnExit func(Exit)
}

// Exit describes the end of a process.
type Exit struct {
	Name string
	// IsRequested is true if Stop, Kill, Restart or Close ended the process.
	IsRequested bool
	// State has the exit status and the resource usage. It is nil on another Platform than System.
	State *os.ProcessState
}

// Supervisor controls the processes of one cluster.
type Supervisor struct {
	Config   *cluster.Config
	Platform Platform
	// Dialer connects to the nodes. No injected partition affects it.
	Dialer  *node.Dialer
	options Options

	mutex    sync.Mutex
	children map[string]*child
	isClosed bool

	addedMutex sync.Mutex
	added      []addedNode
}

// New prepares a Supervisor without starting a node. The caller must call Close.
func New(config *cluster.Config, options Options) (*Supervisor, error) {
	if err := os.MkdirAll(filepath.Join(options.Directory, "logs"), 0o700); err != nil {
		return nil, err
	}
	if options.ConfigPath == "" {
		options.ConfigPath = filepath.Join(options.Directory, ConfigFileName)
		if err := config.Save(options.ConfigPath); err != nil {
			return nil, err
		}
	}
	platform := cmp.Or[Platform](options.Platform, System{})
	dialer, err := node.NewDialerOn(platform, config)
	if err != nil {
		return nil, err
	}
	return &Supervisor{Config: config, Platform: platform, Dialer: dialer, options: options, children: map[string]*child{}}, nil
}

// StartAll starts every node that is not running.
func (s *Supervisor) StartAll() error {
	for _, spec := range s.Config.ListNodes() {
		if err := s.Start(spec.Name); err != nil {
			return err
		}
	}
	return nil
}

// Start starts a node, with extra command-line arguments, unless it is running. It does not wait for it to serve.
func (s *Supervisor) Start(name string, arguments ...string) error {
	spec, err := s.findNode(name)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return fmt.Errorf("start node %q: the supervisor is closed", name)
	}
	if existing := s.children[name]; existing != nil && existing.isRunning() {
		return nil
	}
	started, err := s.startChild(spec, arguments)
	if err != nil {
		return fmt.Errorf("start node %q: %w", name, err)
	}
	s.children[name] = started
	return nil
}

// Stop ends a node with SIGTERM, or SIGKILL after 10 s, and waits for it. A node that is not running is left alone.
func (s *Supervisor) Stop(name string) error { return s.endProcess(name, syscall.SIGTERM) }

// Kill ends a node with SIGKILL and waits for it. With fault injection this also loses its unsynced writes.
func (s *Supervisor) Kill(name string) error { return s.endProcess(name, syscall.SIGKILL) }

// Restart kills a node and starts it again.
func (s *Supervisor) Restart(name string) error {
	if err := s.Kill(name); err != nil {
		return err
	}
	return s.Start(name)
}

// Pause suspends a running node with SIGSTOP.
func (s *Supervisor) Pause(name string) error { return s.sendSignal(name, syscall.SIGSTOP) }

// Resume continues a paused node.
func (s *Supervisor) Resume(name string) error { return s.sendSignal(name, syscall.SIGCONT) }

// IsPaused reports whether a node is running and suspended.
func (s *Supervisor) IsPaused(name string) (bool, error) {
	if running := s.findRunningChild(name); running != nil {
		return running.process.IsPaused()
	}
	return false, nil
}

// GetPID returns the process id of a node, or 0 if it is not running.
func (s *Supervisor) GetPID(name string) int {
	if running := s.findRunningChild(name); running != nil {
		return running.process.GetPID()
	}
	return 0
}

// GetDataDirectory returns the data directory of a node. It panics if the cluster has no such node.
func (s *Supervisor) GetDataDirectory(name string) string {
	return s.Config.GetNodeDirectory(s.FindNode(name))
}

// GetLogPath returns the file to which every process of a node appends its output.
func (s *Supervisor) GetLogPath(name string) string {
	return filepath.Join(s.options.Directory, "logs", name+".log")
}

// GetDirectory returns Options.Directory.
func (s *Supervisor) GetDirectory() string { return s.options.Directory }

// GetConfigPath returns the cluster file that the nodes read.
func (s *Supervisor) GetConfigPath() string { return s.options.ConfigPath }

// SetFaults calls a node's FaultService.
func (s *Supervisor) SetFaults(ctx context.Context, name string, request *faultpb.SetFaultsRequest) (*faultpb.SetFaultsResponse, error) {
	connection, err := s.Dialer.Dial(name)
	if err != nil {
		return nil, err
	}
	return faultpb.NewFaultServiceClient(connection).SetFaults(ctx, request)
}

// WaitUntilServing waits until the named nodes, or all nodes if there is no name, pass their health check.
// If the process of one ends first, the error has the end of its log.
func (s *Supervisor) WaitUntilServing(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		for _, spec := range s.Config.ListNodes() {
			names = append(names, spec.Name)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range names {
		group.Go(func() error { return s.waitForNode(ctx, name) })
	}
	return group.Wait()
}

func (s *Supervisor) waitForNode(ctx context.Context, name string) error {
	if running := s.findRunningChild(name); running != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(running.lifetime, cancel)()
		if err := s.Dialer.WaitUntilServing(ctx, name); running.isRunning() {
			return err
		}
	}
	return fmt.Errorf("node %q is not running; %s ends with:\n%s", name, s.GetLogPath(name), s.ReadLogTail(name))
}

// Close stops every node and refuses to start more.
func (s *Supervisor) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	var group errgroup.Group
	for _, spec := range s.ListNodes() {
		group.Go(func() error { return s.Stop(spec.Name) })
	}
	return errors.Join(s.Dialer.Close(), group.Wait())
}

func (s *Supervisor) findNode(name string) (*cluster.Node, error) {
	if spec := s.FindNode(name); spec != nil {
		return spec, nil
	}
	return nil, fmt.Errorf("cluster %q has no node named %q", s.Config.ClusterID, name)
}

func (s *Supervisor) findRunningChild(name string) *child {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.children[name]; existing != nil && existing.isRunning() {
		return existing
	}
	return nil
}

func (s *Supervisor) sendSignal(name string, signal syscall.Signal) error {
	running := s.findRunningChild(name)
	if running == nil {
		return fmt.Errorf("node %q is not running", name)
	}
	return running.process.Signal(signal)
}

func (s *Supervisor) endProcess(name string, signal syscall.Signal) error {
	if running := s.findRunningChild(name); running != nil {
		return running.end(signal)
	}
	_, err := s.findNode(name)
	return err
}
