package termlist

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newList takes the term, the first and the last generation of each range.
func newList(values ...uint64) (list List) {
	for fields := range slices.Chunk(values, 3) {
		list = append(list, NewRange(fields[0], fields[1], fields[2])...)
	}
	return list
}

func TestConflictAndMatch(t *testing.T) {
	published := newList(1, 1, 10, 5, 11, 20)
	for name, test := range map[string]struct {
		other           List
		conflict, match uint64
	}{
		"unknown":               {nil, 0, 0},
		"behind":                {newList(1, 1, 7), 0, 7},
		"ahead":                 {newList(5, 11, 22, 6, 23, 30), 0, 20},
		"only a later cut":      {newList(5, 25, 25), 0, 20},
		"unrelated later cut":   {newList(9, 25, 25), 0, 0},
		"other term":            {newList(1, 1, 10, 4, 11, 25), 11, 10},
		"diverged within term":  {newList(5, 11, 19, 6, 20, 20), 20, 19},
		"continued an old term": {newList(1, 1, 11), 11, 10},
	} {
		for _, pair := range [][2]List{{published, test.other}, {test.other, published}} {
			require.Equal(t, test.conflict, pair[0].FindConflict(pair[1]), name)
			require.Equal(t, test.match, pair[0].FindMatch(pair[1]), name)
		}
	}
}

func TestExtendLeavesItsReceiverUnchanged(t *testing.T) {
	list := newList(1, 1, 10)
	require.EqualExportedValues(t, newList(1, 1, 14, 2, 15, 16), list.Extend(newList(1, 13, 14, 2, 15, 20, 3, 21, 21), 16))
	require.EqualExportedValues(t, newList(1, 1, 10, 2, 15, 20), list.Extend(newList(2, 15, 20), math.MaxUint64))
	require.EqualExportedValues(t, newList(1, 1, 10), list)
}

func TestTrim(t *testing.T) {
	var list List
	for term := uint64(1); term <= 100; term++ {
		list = list.Extend(NewRange(term, term, term), term)
	}
	require.Len(t, list.Trim(0), maxRangeCount)
	require.EqualExportedValues(t, newList(99, 99, 99, 100, 100, 100), list.Trim(99))
	require.EqualExportedValues(t, newList(100, 100, 100), list.Trim(200))
}

func TestComparisonAcceptsUnorderedRanges(t *testing.T) {
	list, ranges := newList(1, 1, 10, 5, 11, 20), newList(4, 18, 18, 5, 12, 12, 5, 14, 14, 1, 3, 3, 4, 16, 16)
	require.EqualValues(t, 16, list.FindConflict(ranges))
	require.EqualValues(t, 14, list.FindMatch(ranges))
}
