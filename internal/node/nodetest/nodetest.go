// Package nodetest runs nodes inside a test's process: on a simulated clock and network within [Simulate], and otherwise
// on real loopback sockets.
package nodetest

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/testlog"
)

const readyTimeout = 30 * time.Second

// NewConfig generates a loopback cluster in a temporary directory. The test may change it before it starts a node.
func NewConfig(t testing.TB, shape cluster.Shape) *cluster.Config {
	t.Helper()
	config, err := cluster.Generate(shape, t.TempDir(), assignAddresses)
	require.NoError(t, err)
	t.Cleanup(config.ReleasePorts)
	return config
}

// Instance is a node whose role runs in a goroutine.
type Instance struct {
	*node.Node
	// Stop cancels the role and waits until it has returned. It also runs when the test ends.
	Stop func()
	t    testing.TB
}

// Start runs a role as the named node and returns without waiting for it to listen. A nil fileSystem is the real
// disk. The test fails if the role returns an error.
func Start(t testing.TB, config *cluster.Config, name string, run node.RunFunc, fileSystem vfs.FS) *Instance {
	t.Helper()
	n, err := node.New(config, name, node.Options{FS: fileSystem, Network: GetNetwork(), LogHandler: slog.NewTextHandler(testlog.GetWriter(t), nil)})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.Run(ctx, run); err != nil {
			t.Errorf("node %s failed: %v", name, err)
		}
	})
	instance := &Instance{Node: n, t: t, Stop: func() {
		cancel()
		running.Wait()
	}}
	t.Cleanup(instance.Stop)
	return instance
}

// StartServices runs a node that only serves what register adds to it, such as a mock, and waits until it listens.
func StartServices(t testing.TB, config *cluster.Config, name string, register func(*node.Node)) *Instance {
	t.Helper()
	instance := Start(t, config, name, func(ctx context.Context, n *node.Node) error {
		register(n)
		n.SetServing(true)
		return n.Serve(ctx)
	}, nil)
	instance.WaitUntilServing()
	return instance
}

// WaitUntilServing waits until the role listens and has called SetServing(true).
func (i *Instance) WaitUntilServing() {
	i.t.Helper()
	dialer, err := node.NewDialerOn(GetNetwork(), i.Config)
	require.NoError(i.t, err)
	defer dialer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), readyTimeout)
	defer cancel()
	require.NoError(i.t, dialer.WaitUntilServing(ctx, i.Name))
}

// SetFaults changes the node's faults. The cluster must have FaultInjection set.
func (i *Instance) SetFaults(request *faultpb.SetFaultsRequest) *faultpb.SetFaultsResponse {
	i.t.Helper()
	require.NotNil(i.t, i.Faults, "Config.FaultInjection is not set")
	response, err := i.Faults.SetFaults(context.Background(), request)
	require.NoError(i.t, err)
	return response
}

// Dial returns a connection from the test to the named node. No partition affects it.
func Dial(t testing.TB, config *cluster.Config, name string) *grpc.ClientConn {
	t.Helper()
	dialer, err := node.NewDialerOn(GetNetwork(), config)
	require.NoError(t, err)
	t.Cleanup(func() { dialer.Close() })
	connection, err := dialer.Dial(name)
	require.NoError(t, err)
	return connection
}
