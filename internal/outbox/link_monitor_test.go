package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/timing"
)

func TestCheckOfManyLinksTakesAsLongAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		links := measureLinks(4, timing.Profile{}, func(index int) bool {
			if index != 1 {
				time.Sleep(time.Second)
			}
			return index != 2
		})
		require.Equal(t, time.Second, time.Since(start))
		require.Equal(t, leadership.Links{Cut: 0b0100, Slow: 0b1101, Delayed: 0b1101}, links)
	})
}
