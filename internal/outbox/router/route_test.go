package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForwardedCallOutlastsAShortLossOfItsLeader(t *testing.T) {
	const leaderLossTimeout = time.Second
	const changeInterval = leaderLossTimeout / 5
	for name, test := range map[string]struct {
		leaders          []string
		expectedDuration time.Duration
	}{
		"another leader":     {[]string{"a", "", "b"}, 2 * changeInterval},
		"no leader":          {[]string{"a", ""}, changeInterval + leaderLossTimeout},
		"the leader returns": {[]string{"a", "", "a", "b"}, 3 * changeInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitForLeaderLoss(t.Context(), "a", leaderLossTimeout, func() (string, <-chan struct{}) {
				index, changed := int(time.Since(start)/changeInterval), make(chan struct{})
				if index < len(test.leaders)-1 {
					time.AfterFunc(changeInterval, func() { close(changed) })
				}
				return test.leaders[index], changed
			})
			require.Equal(t, test.expectedDuration, time.Since(start), name)
		})
	}
}
