package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckOfManyLinksTakesAsLongAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		states := []linkState{linkSlow, linkNotWorse, linkCut, linkSlow}
		start := time.Now()
		worstState, worstIndex := findWorstLink(len(states), func(index int) linkState {
			time.Sleep(time.Second)
			return states[index]
		})
		require.Equal(t, time.Second, time.Since(start))
		require.Equal(t, linkCut, worstState)
		require.Equal(t, 2, worstIndex)
	})
}
