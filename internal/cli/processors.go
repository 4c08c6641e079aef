package cli

import (
	"context"
	"runtime"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/scaling"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	processorScalingPeriod = 200 * time.Millisecond
	// Writes come in a burst for each generation, so processors are short when their mean use is little above a half.
	writeBurstFactor = 1.5
)

// scaleProcessors raises GOMAXPROCS above the node's share of a shared machine while the node is busy, until ctx ends.
// That share is meant for reads, and would limit a bulk load. A gateway does this itself, and a document host sizes its
// searches at its start.
func scaleProcessors(ctx context.Context, spec *cluster.Node) {
	scaler := scaling.Scaler{MinCount: runtime.GOMAXPROCS(0), MaxCount: node.GetMaxProcessorCount()}
	isScaled := spec.Role == cluster.RoleOutbox || spec.Store == cluster.StoreFeature || spec.Store == cluster.StoreGraph
	if !isScaled || scaler.MinCount == scaler.MaxCount {
		return
	}
	processTime := node.GetProcessTime()
	for startTime := time.Now(); wait.SleepAligned(ctx, processorScalingPeriod) == nil; startTime = time.Now() {
		busyTime := node.GetProcessTime() - processTime
		processTime += busyTime
		scaler.ObservePeriod(time.Duration(writeBurstFactor*float64(busyTime)), time.Since(startTime))
		node.RequestProcessors(scaler.GetCount())
	}
}
