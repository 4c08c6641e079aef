package nodetest

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/test/simulation/bubble"
	"github.com/bilmora/genpin/test/simulation/simnet"
)

// cpusPerSimulation leaves CPUs to the tests that run on the real clock meanwhile.
const cpusPerSimulation = 4

// simulationSlots limits the number of simulated tests that run at once.
var simulationSlots = make(chan struct{}, max(runtime.NumCPU()/cpusPerSimulation, 2))

// simulatedMachine has all nodes and clients of a simulated test.
type simulatedMachine struct {
	*simnet.Machine
	stack    *simnet.Stack
	lastPort atomic.Uint32
}

// machine is nil outside Simulate.
var machine *simulatedMachine

// Simulate marks t as parallel, and calls test on a simulated clock and network, in a process of its own. Time passes
// only while every goroutine waits, so each timeout keeps its value and the load of the machine cannot affect the verdict.
//
// test cannot call t.Run or t.Parallel: call Simulate in each subtest. It must open its sockets through this package,
// GetNetwork or http.DefaultTransport. Files stay real, and take no simulated time.
func Simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	if !bubble.IsChild(t) {
		simulationSlots <- struct{}{}
		defer func() { <-simulationSlots }()
		bubble.RunChild(t, processorCount)
		return
	}
	bubble.Run(t, func(t *testing.T) {
		machine = &simulatedMachine{Machine: simnet.New(1).AddMachine()}
		machine.stack = machine.NewStack()
		transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return machine.stack.Dial(ctx, address)
		}}
		t.Cleanup(transport.CloseIdleConnections)
		http.DefaultTransport = transport
		test(t)
	})
}

// IsSimulated reports whether the caller runs within Simulate.
func IsSimulated() bool { return machine != nil }

// GetNetwork returns the network of the nodes that Start runs.
func GetNetwork() node.Network {
	if IsSimulated() {
		return machine.stack
	}
	return node.SystemNetwork{}
}

// assignAddresses gives each node of config unused ports of GetNetwork.
func assignAddresses(config *cluster.Config) error {
	if !IsSimulated() {
		return config.AssignPorts(config.ListNodes())
	}
	for _, spec := range config.ListNodes() {
		port := uint16(machine.lastPort.Add(2))
		spec.Address = machine.FormatAddress(port - 1)
		spec.HTTPAddress = machine.FormatAddress(port)
	}
	return nil
}
