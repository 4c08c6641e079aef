package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/wait"
)

func TestHeadRequestEndsTheIntervalAfterTheMinimum(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := &coordinator{getTime: wait.StartClock(), headRequested: make(chan struct{}, 1)}
	wait.Notify(c.headRequested)
	c.waitForHeadRequest(ctx, time.Hour)
	require.NoError(t, ctx.Err())
	require.GreaterOrEqual(t, c.getTime(), minHeadInterval)
}
