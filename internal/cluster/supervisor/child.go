package supervisor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
)

// supervisedVariable tells a child that its standard input is a pipe that closes when the supervisor's process ends.
const supervisedVariable = "GENPIN_SUPERVISED"

const logTailSize = 2048

// child is one process of a node.
type child struct {
	process *os.Process
	// lifetime ends once the process has been reaped.
	lifetime       context.Context
	isEndRequested atomic.Bool
}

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

func (s *Supervisor) startChild(spec *cluster.Node, arguments []string) (*child, error) {
	logFile, err := os.OpenFile(s.GetLogPath(spec.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	baseArguments := []string{string(spec.Role), "--config", s.options.ConfigPath, "--name", spec.Name}
	command := exec.Command(s.options.Binary, slices.Concat(baseArguments, s.options.Arguments, arguments)...)
	command.Env = slices.Concat(os.Environ(), s.options.Environment, []string{supervisedVariable + "=1"})
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	var cpus []int
	if s.options.GetCPUs != nil {
		cpus = s.options.GetCPUs(spec)
	}

	lifetime, endLifetime := context.WithCancel(context.Background())
	result := &child{lifetime: lifetime}
	started := make(chan error)
	go func() {
		// The child inherits the CPU set of this thread, and on Linux is killed when the thread ends. The thread
		// stays locked, so that it ends with the goroutine and its CPU set affects nothing else.
		runtime.LockOSThread()
		defer endLifetime()
		err := startCommand(command, cpus)
		result.process = command.Process
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // The outcome is in ProcessState.
		endLifetime()
		if s.options.OnExit != nil {
			go s.options.OnExit(Exit{Name: spec.Name, IsRequested: result.isEndRequested.Load(), State: command.ProcessState})
		}
	}()
	return result, <-started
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

func (c *child) isRunning() bool { return c.lifetime.Err() == nil }

func (c *child) end(signal syscall.Signal) error {
	c.isEndRequested.Store(true)
	// SIGCONT lets a paused process handle the signal.
	for _, next := range []syscall.Signal{signal, syscall.SIGCONT} {
		if err := c.process.Signal(next); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	select {
	case <-c.lifetime.Done():
		return nil
	case <-time.After(stopTimeout):
		return c.end(syscall.SIGKILL)
	}
}

// ReadLogTail returns the last lines of a node's log, or why they cannot be read.
func (s *Supervisor) ReadLogTail(name string) string {
	file, err := os.Open(s.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-logTailSize), logTailSize))
	if err != nil {
		return err.Error()
	}
	if _, lines, _ := bytes.Cut(tail, []byte("\n")); info.Size() > logTailSize && len(lines) > 0 {
		tail = lines
	}
	return string(bytes.TrimSpace(tail))
}
