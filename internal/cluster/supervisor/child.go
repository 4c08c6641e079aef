package supervisor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
)

const logTailSize = 2048

// child is one process of a node.
type child struct {
	process Process
	// lifetime ends once the process has been reaped.
	lifetime       context.Context
	isEndRequested atomic.Bool
}

func (s *Supervisor) startChild(spec *cluster.Node, arguments []string) (*child, error) {
	logFile, err := os.OpenFile(s.GetLogPath(spec.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	command := Command{
		Binary: s.options.Binary, ConfigPath: s.GetNodeConfigPath(spec.Name), Spec: spec,
		Arguments: slices.Concat(s.options.Arguments, arguments), Environment: s.options.Environment, Output: logFile,
	}
	if s.options.GetCPUs != nil {
		command.CPUs = s.options.GetCPUs(spec)
	}
	process, err := s.Platform.StartProcess(command)
	if err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	result := &child{process: process, lifetime: lifetime}
	go func() {
		state := process.Wait()
		endLifetime()
		if s.options.OnExit != nil {
			s.options.OnExit(Exit{Name: spec.Name, IsRequested: result.isEndRequested.Load(), State: state})
		}
	}()
	return result, nil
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
