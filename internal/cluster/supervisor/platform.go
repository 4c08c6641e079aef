package supervisor

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
)

// Platform provides the processes, disks and network of a cluster. System is this machine's, and test/simulation has
// another.
type Platform interface {
	// Network is that of clients and tools.
	node.Network
	// NewConfig is cluster.NewLoopback with addresses and data directories of the platform.
	NewConfig(shape cluster.Shape, dataDirectory string) (*cluster.Config, error)
	// AddMachine gives addresses to a node that joins the cluster of config.
	AddMachine(config *cluster.Config, spec *cluster.Node) error
	// GetFS returns the file system that holds a node's data directory.
	GetFS(name string) vfs.FS
	// StartProcess takes over command.Output, also if it fails.
	StartProcess(command Command) (Process, error)
}

// Command describes a process that runs one node.
type Command struct {
	Binary     string
	ConfigPath string
	Spec       *cluster.Node
	// Arguments follow those that name the role, the cluster file and the node.
	Arguments   []string
	Environment []string
	// CPUs are those that the process may run on; none means all.
	CPUs   []int
	Output io.WriteCloser
}

// Process is a started Command.
type Process interface {
	// GetPID returns a positive number.
	GetPID() int
	// Signal accepts SIGTERM, SIGKILL, SIGSTOP and SIGCONT. It returns os.ErrProcessDone after the end of the process.
	Signal(signal os.Signal) error
	// IsPaused reports whether SIGSTOP has taken effect.
	IsPaused() (bool, error)
	// Wait returns once the process has ended. The result is nil unless it was one of the operating system.
	Wait() *os.ProcessState
}
