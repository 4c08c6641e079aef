package stats

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestUnavailableSecondsWeightEachSlotByItsShare(t *testing.T) {
	var west, east SiteReads
	west.Add(-time.Second, Infinite, false, false)
	west.Add(10*time.Millisecond, Infinite, false, false)
	west.Add(20*time.Millisecond, 251*time.Millisecond, true, false)
	east.Add(30*time.Millisecond, time.Millisecond, true, true)
	east.Add(99*time.Millisecond, 250*time.Millisecond, false, false)
	east.Add(time.Second, Infinite, true, false)
	assert.InDelta(t, 0.1, west.SumUnavailableSeconds(0, time.Hour), 1e-9)

	west.Merge(&east)
	assert.InDelta(t, 0.175, west.SumUnavailableSeconds(0, time.Hour), 1e-9)
	assert.InDelta(t, 0.075, west.SumUnavailableSeconds(50*time.Millisecond, time.Second), 1e-9)
	assert.Equal(t, []int{3, 2}, []int{west.Local.Count, west.Default.Count})
}
