package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// K1039. A paused host stands for one whose scan takes long.
func TestOneOffErasureWaitsForTheScansForHalfOfItsTimeout(t *testing.T) {
	runErasureTest(t, 1, cluster.EngineMemory, func(e erasureTest) {
		const timeout = 800 * time.Millisecond
		erasure := &genpinv1.Event{Change: &genpinv1.Event_EraseEntity{EraseEntity: &genpinv1.EraseEntity{Id: "absent"}}}
		measureAppend := func() time.Duration {
			ctx, cancel := context.WithTimeout(e.T.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			_, err := e.Client.Append(ctx, erasure)
			require.NoError(e.T, err)
			return time.Since(startTime)
		}
		require.Less(e.T, measureAppend(), timeout/4)
		e.Pause("graph-0-0")
		require.GreaterOrEqual(e.T, measureAppend(), timeout/3)
		e.Resume("graph-0-0")
	})
}
