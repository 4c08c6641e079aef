package postgres

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelTable applies DDL to the catalog rows of its columns.
type modelTable struct {
	names []string
	rows  columnRows
	// isGenerated is true for a column that is neither dropped nor published.
	isGenerated []bool
	lastID      int64
}

func (m *modelTable) addColumn(name string, isGenerated bool) {
	m.names = append(m.names, name)
	m.rows = append(m.rows, 0)
	m.isGenerated = append(m.isGenerated, isGenerated)
	m.updateRow(len(m.rows)-1, !isGenerated)
}

func (m *modelTable) updateRow(index int, isPublished bool) {
	m.lastID++
	m.rows[index] = m.lastID
	if !isPublished {
		m.rows[index] = -m.lastID
	}
}

// applyRandomDDL never drops the column at usedIndex.
func (m *modelTable) applyRandomDDL(random *rand.Rand, usedIndex int) {
	index := random.IntN(len(m.names))
	name := fmt.Sprint("c", random.IntN(6))
	switch operation := random.IntN(8); {
	case m.names[index] == "":
	case operation == 0 && !slices.Contains(m.names, name):
		m.addColumn(name, false)
	case operation == 1 && index != usedIndex:
		m.names[index] = ""
		m.updateRow(index, false)
	case operation == 2:
		m.isGenerated[index] = false
		m.updateRow(index, true)
	case operation > 2:
		m.renameColumn(index, name)
	}
}

// renameColumn gives the previous name of the column at index to the one that has name.
func (m *modelTable) renameColumn(index int, name string) {
	if other := slices.Index(m.names, name); other >= 0 {
		m.names[other] = m.names[index]
		m.updateRow(other, !m.isGenerated[other])
	}
	m.names[index] = name
	m.updateRow(index, !m.isGenerated[index])
}

func (m *modelTable) listPublishedNames() (names []string) {
	for index, name := range m.names {
		if m.rows[index] > 0 {
			names = append(names, name)
		}
	}
	return names
}

func (m *modelTable) describe(usedIndex int) *sourceTable {
	table := &sourceTable{root: &member{columnRows: m.rows}}
	for index, name := range m.names {
		if name != "" {
			table.attributes = append(table.attributes, attribute{name: name, number: index + 1, isUsed: index == usedIndex})
		}
	}
	return table
}

func TestAlteredColumnIsNeverConfusedWithAnother(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	acceptedCount := 0
	for range 50_000 {
		const columnCount = 4
		usedIndex := random.IntN(columnCount)
		table := &modelTable{}
		for index := range columnCount {
			table.addColumn(fmt.Sprint("c", index), index != usedIndex && random.IntN(4) == 0)
		}
		saved := slices.Clone(table.rows)
		usedName := table.names[usedIndex]
		applyStatements := func() {
			for range random.IntN(5) {
				table.applyRandomDDL(random, usedIndex)
			}
		}
		applyStatements()
		rowNames := table.listPublishedNames()
		hasOwnName := table.names[usedIndex] == usedName
		applyStatements()
		table.renameColumn(usedIndex, usedName)

		altered := table.describe(usedIndex).listAlteredColumns(saved)
		require.Len(t, altered, 1)
		if slices.Contains(rowNames, usedName) && altered[0].hasOwnName(rowNames) {
			require.True(t, hasOwnName, "row %v, saved %v, current %v %v", rowNames, saved, table.rows, table.names)
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 10_000)
}
