package simulation_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/bilmora/genpin/test/simulation"
)

// Every loop asks the coordinators periodically, so the bytes of an idle gateway show how many it runs.
func TestSecondGatewayStartsAndEndsLoops(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		countBytes := func(gateway string) float64 { return float64(c.CountBytes([]string{gateway}, []string{"coordinator"})) }
		for _, expectedCount := range []float64{3, 1, 2} {
			c.WaitUntil(30*time.Second, func(context.Context) error {
				firstBytes := countBytes("gateway-0")
				secondBytes := countBytes("gateway-1")
				time.Sleep(time.Second)
				// gateway-0 has one main loop, and each gateway has one more for large reads.
				loopCount := math.Round(2*(countBytes("gateway-1")-secondBytes)/(countBytes("gateway-0")-firstBytes)) - 1
				if loopCount != expectedCount {
					return fmt.Errorf("gateway-1 runs %v main loops, expected %v", loopCount, expectedCount)
				}
				return nil
			})
		}
	})
}
