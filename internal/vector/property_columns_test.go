package vector

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/predicate"
)

func TestRangeOnATailDoesNotVisitTheKeysOfLists(t *testing.T) {
	const rowCount = 3
	var column tailColumn
	for row := range uint32(rowCount) {
		for index := range 100 {
			column.addKey(row, fmt.Appendf(nil, "%d%02d", row, (index+50)%100))
		}
	}
	column.entries = nil
	column.slots = nil
	for expected, comparison := range map[uint64]*predicate.Expression{
		0b001: {Kind: predicate.Below, Bound: "100"},
		0b011: {Kind: predicate.Below, Bound: "101"},
		0b110: {Kind: predicate.AtLeast, Bound: "199"},
		0b100: {Kind: predicate.AtLeast, Bound: "200"},
	} {
		evaluator := filterEvaluator{source: &attributes{rowCapacity: rowCount}}
		column.addMatches(comparison, &evaluator)
		matches := evaluator.getListedRows()
		require.EqualValues(t, expected, matches[0], "%+v", comparison)
	}
}
