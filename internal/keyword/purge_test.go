package keyword

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPurgeRemovesTheTermsOfExpiredRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Index
		hasTerm := func(term string) bool {
			synctest.Wait()
			for _, s := range x.listSegments() {
				for index := range s.lists {
					if string(s.getKey(&s.lists[index])[1:]) == term {
						return true
					}
				}
			}
			return false
		}
		for index := range 10 {
			x.Insert(Row{ID: fmt.Append(nil, index), Text: fmt.Append(nil, "term", index), Created: 1})
		}
		// The first row is in the tail, and the second in a packed segment.
		for index := range 2 {
			generation := uint64(2 + index)
			x.Delete(fmt.Append(nil, index), generation)
			x.Collect(generation)
			require.True(t, hasTerm(fmt.Sprint("term", index)))
			x.PurgeExpiredRows()
			require.False(t, hasTerm(fmt.Sprint("term", index)))
		}
		require.True(t, hasTerm("term2"))
	})
}
