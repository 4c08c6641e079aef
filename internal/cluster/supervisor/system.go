package supervisor

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
)

// supervisedVariable tells a child that its standard input is a pipe that closes when the supervisor's process ends.
const supervisedVariable = "GENPIN_SUPERVISED"

// ExitWithParent makes a process that a Supervisor started exit as soon as the supervisor's process has ended.
// In any other process it does nothing.
func ExitWithParent() {
	if os.Getenv(supervisedVariable) == "" {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
}

// System is the Platform of this machine's operating system.
type System struct{ node.SystemNetwork }

// NewConfig implements Platform.
func (System) NewConfig(shape cluster.Shape, dataDirectory string) (*cluster.Config, error) {
	return cluster.NewLoopback(shape, dataDirectory)
}

// AddMachine implements Platform.
func (System) AddMachine(config *cluster.Config, spec *cluster.Node) error {
	return config.AssignPorts([]*cluster.Node{spec})
}

// GetFS implements Platform.
func (System) GetFS(string) vfs.FS { return vfs.Default }

// StartProcess implements Platform.
func (System) StartProcess(command Command) (Process, error) {
	defer command.Output.Close()
	baseArguments := []string{string(command.Spec.Role), "--config", command.ConfigPath, "--name", command.Spec.Name}
	process := &systemProcess{
		command: exec.Command(command.Binary, slices.Concat(baseArguments, command.Arguments)...),
		reaped:  make(chan struct{}),
	}
	process.command.Env = slices.Concat(os.Environ(), command.Environment, []string{supervisedVariable + "=1"})
	process.command.Stdout = command.Output
	process.command.Stderr = command.Output
	process.command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	go func() {
		// The child inherits the CPU set of this thread, and on Linux is killed when the thread ends. The thread
		// stays locked, so that it ends with the goroutine and its CPU set affects nothing else.
		runtime.LockOSThread()
		defer close(process.reaped)
		err := startCommand(process.command, command.CPUs)
		started <- err
		if err == nil {
			_ = process.command.Wait() // The outcome is in ProcessState.
		}
	}()
	return process, <-started
}

func startCommand(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		if err := setThreadCPUs(cpus); err != nil {
			return err
		}
	}
	// The command holds the write end open until Wait returns.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	return command.Start()
}

type systemProcess struct {
	command *exec.Cmd
	reaped  chan struct{}
}

func (p *systemProcess) GetPID() int { return p.command.Process.Pid }

func (p *systemProcess) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

func (p *systemProcess) IsPaused() (bool, error) {
	state, err := readProcessState(p.GetPID())
	return state == 'T', err
}

func (p *systemProcess) Wait() *os.ProcessState {
	<-p.reaped
	return p.command.ProcessState
}
