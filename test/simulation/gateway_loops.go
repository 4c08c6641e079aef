package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/gateway"
	"github.com/bilmora/genpin/internal/node"
)

const loopCountPeriod = 4 * time.Second

// loopCounts repeats, with each element for loopCountPeriod. The run of 1 outlasts the timeout of an unused loop.
var loopCounts = []int{2, 3, 2, 1, 1, 1, 1}

// runGateway runs gateway-0 with one loop, as at moderate load. The others start and end loops as under a varying load.
func runGateway(ctx context.Context, n *node.Node) error {
	if strings.HasSuffix(n.Name, "-0") {
		return gateway.Run(ctx, n)
	}
	startTime := time.Now()
	return gateway.RunWithLoops(ctx, n, func() int { return loopCounts[int(time.Since(startTime)/loopCountPeriod)%len(loopCounts)] })
}
