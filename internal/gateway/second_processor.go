package gateway

import (
	"runtime"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/node"
)

// surgeReadCount reads in a loop are a surge for a gateway that has one processor.
const surgeReadCount = 64

// secondProcessor ends the use of a single processor before the processorScaler's period does. A saturated single processor
// rarely polls the network, so a surge or a large read would delay every response.
type secondProcessor struct {
	isRequested atomic.Bool
}

// request provides at least two processors, from now until the end of the next period.
func (p *secondProcessor) request() {
	if !p.isRequested.Load() && !p.isRequested.Swap(true) && runtime.GOMAXPROCS(0) == 1 {
		node.RequestProcessors(2)
	}
}

// takeRequest reports whether request was called since the previous takeRequest.
func (p *secondProcessor) takeRequest() bool { return p.isRequested.Swap(false) }
