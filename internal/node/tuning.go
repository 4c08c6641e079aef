package node

import (
	"cmp"
	"math"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/offheap"
)

const (
	// gatewayProcessorCount covers the loop, the writes of its messages and of its results, and large reads.
	gatewayProcessorCount = 4
	// The first hugeHeapSize of a gateway's heap has huge pages, whose faults can each take milliseconds on a virtual
	// machine. They are mapped in advance, from minPrefaultedSize on in steps of prefaultStepSize.
	hugeHeapSize      = 512 * cluster.MiB
	minPrefaultedSize = 256 * cluster.MiB
	prefaultStepSize  = 32 * cluster.MiB
)

// heapBallast is never touched, so it occupies no memory, but it counts as live heap: a process with little live
// data then collects garbage once for every len(heapBallast) bytes allocated instead of every 4 MiB.
var heapBallast []byte

// TuneRuntime sets these, unless the environment takes precedence or the process runs several nodes. Then they are 0.
var (
	maxProcessorCount int
	// hugeHeapAddress is where the heap will grow.
	hugeHeapAddress uintptr
)

// prefaultedSize is the part of the heap that PrefaultHeap has begun to map.
var prefaultedSize atomic.Int64

// GetMaxProcessorCount returns the most processors that RequestProcessors can provide.
func GetMaxProcessorCount() int { return cmp.Or(maxProcessorCount, runtime.GOMAXPROCS(0)) }

// RequestProcessors sets GOMAXPROCS to count, as far as there are cores. A change stops all goroutines for a moment.
func RequestProcessors(count int) {
	if count = min(count, maxProcessorCount); count > 0 && count != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}

// GetProcessTime returns the CPU time of all threads.
func GetProcessTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for an invalid argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// PrefaultHeap maps, in the background, the memory that a gateway whose cache has cachedBytes would soon fault in within
// its loops. See journal/gateway-loops.md.
func PrefaultHeap(cachedBytes int) {
	// The heap grows to twice its live data.
	growth := 2 * cluster.ByteSize(cachedBytes) / prefaultStepSize * prefaultStepSize
	size := int64(min(minPrefaultedSize+growth, hugeHeapSize))
	if previous := prefaultedSize.Load(); hugeHeapAddress != 0 && size > previous && prefaultedSize.CompareAndSwap(previous, size) {
		go offheap.PopulatePages(hugeHeapAddress+uintptr(previous), int(size-previous))
	}
}

// TuneRuntime sets GOMAXPROCS and the minimum heap for a process that runs only the given node. The environment
// variables GOMAXPROCS, GOGC and GOMEMLIMIT take precedence. See journal/process-runtime.md.
func TuneRuntime(config *cluster.Config, spec *cluster.Node) {
	if os.Getenv("GOMAXPROCS") == "" {
		maxProcessorCount = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(getProcessorCount(config, spec, maxProcessorCount))
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, getBallastSize(spec))
		runtime.KeepAlive(heapBallast)
		if spec.Role == cluster.RoleGateway {
			// The heap reuses these addresses first. In small pages, most cached bodies cost a TLB miss.
			heap := make([]byte, hugeHeapSize)
			offheap.AdviseHugePages(heap)
			hugeHeapAddress = uintptr(unsafe.Pointer(unsafe.SliceData(heap)))
			runtime.GC()
		}
	}
}

func getBallastSize(spec *cluster.Node) cluster.ByteSize {
	switch spec.Role {
	case cluster.RoleGateway:
		return 128 * cluster.MiB
	case cluster.RoleOutbox:
		return 64 * cluster.MiB
	case cluster.RoleStore:
		return 32 * cluster.MiB
	}
	return 16 * cluster.MiB
}

// getWeight returns a node's typical CPU use relative to a coordinator.
func getWeight(config *cluster.Config, spec *cluster.Node) float64 {
	switch spec.Role {
	case cluster.RoleGateway:
		return 2.4
	case cluster.RoleOutbox:
		return 1.5
	case cluster.RoleCoordinator:
		return 1
	}
	storeWeight := 2.5
	if spec.Store == cluster.StoreDocument {
		storeWeight = 7
	}
	// Messages cost a host the same whatever its share of the shards. A spare host gets shards later.
	shardShare := float64(max(len(spec.Shards), 1)) / float64(config.GetStore(spec.Store).ShardCount)
	return storeWeight * math.Sqrt(shardShare)
}

// getProcessorCount gives a node twice its weighted share of the cores of its host. Idle processors spin and wake
// each other, which costs more than the work itself at moderate load. At least two keep a checkpoint or a garbage
// collection from delaying reads.
func getProcessorCount(config *cluster.Config, spec *cluster.Node, coreCount int) int {
	var hostWeight float64
	for _, other := range config.ListNodes() {
		if getHost(other) == getHost(spec) {
			hostWeight += getWeight(config, other)
		}
	}
	share := 2 * float64(coreCount) * getWeight(config, spec) / hostWeight
	minimum := 2
	if spec.Role == cluster.RoleGateway {
		minimum = min(max(coreCount/3, minimum), gatewayProcessorCount)
	}
	return min(coreCount, max(minimum, int(math.Round(share))))
}

func getHost(spec *cluster.Node) string {
	if cluster.IsLoopback(spec.Address) {
		return "localhost"
	}
	host, _, _ := net.SplitHostPort(spec.Address)
	return host
}
