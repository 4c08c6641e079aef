package node

import (
	"math"
	"net"
	"os"
	"runtime"

	"github.com/bilmora/genpin/internal/cluster"
)

// heapBallast is never touched, so it occupies no memory, but it counts as live heap: a process with little live
// data then collects garbage once for every len(heapBallast) bytes allocated instead of every 4 MiB.
var heapBallast []byte

// TuneRuntime sets GOMAXPROCS and the minimum heap for a process that runs only the given node. The environment
// variables GOMAXPROCS, GOGC and GOMEMLIMIT take precedence. See journal/process-runtime.md.
func TuneRuntime(config *cluster.Config, spec *cluster.Node) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(getProcessorCount(config, spec, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, getProfile(spec).ballastSize)
		runtime.KeepAlive(heapBallast)
	}
}

type runtimeProfile struct {
	// weight is the node's typical CPU use relative to a graph replica.
	weight      float64
	ballastSize cluster.ByteSize
}

func getProfile(spec *cluster.Node) runtimeProfile {
	switch {
	case spec.Role == cluster.RoleGateway:
		return runtimeProfile{weight: 3.5, ballastSize: 128 * cluster.MiB}
	case spec.Role == cluster.RoleOutbox:
		return runtimeProfile{weight: 4, ballastSize: 64 * cluster.MiB}
	case spec.Store == cluster.StoreDocument:
		return runtimeProfile{weight: 6, ballastSize: 32 * cluster.MiB}
	case spec.Store == cluster.StoreFeature:
		return runtimeProfile{weight: 2, ballastSize: 32 * cluster.MiB}
	}
	return runtimeProfile{weight: 1, ballastSize: 16 * cluster.MiB}
}

// getProcessorCount gives a node twice its weighted share of the cores of its host. Idle processors spin and wake
// each other, which costs more than the work itself at moderate load. At least two keep a checkpoint or a garbage
// collection from delaying reads.
func getProcessorCount(config *cluster.Config, spec *cluster.Node, coreCount int) int {
	var hostWeight float64
	for _, other := range config.ListNodes() {
		if getHost(other) == getHost(spec) {
			hostWeight += getProfile(other).weight
		}
	}
	share := 2 * float64(coreCount) * getProfile(spec).weight / hostWeight
	return min(coreCount, max(2, int(math.Round(share))))
}

func getHost(spec *cluster.Node) string {
	if cluster.IsLoopback(spec.Address) {
		return "localhost"
	}
	host, _, _ := net.SplitHostPort(spec.Address)
	return host
}
