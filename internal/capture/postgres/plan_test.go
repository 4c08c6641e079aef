package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newPartitionedPlan(partitions ...*member) *plan {
	root := &member{oid: 1, kind: partitionedKind}
	table := &sourceTable{root: root, members: append([]*member{root}, partitions...)}
	version := tableVersion{Labels: newListVersion(nil), Members: newListVersion(table.listMemberEntries())}
	return &plan{catalog: &catalog{versions: []tableVersion{version}}, tables: []*tablePlan{{sourceTable: table}}}
}

// No saved state has the partition, so no plan needs a copy, but the writer may already hold its rows.
func TestPlanIsNotReplacedAfterItsNewPartitionLosesRows(t *testing.T) {
	partition := &member{oid: 2, fileNode: 2}
	previous := newPartitionedPlan(partition)
	require.True(t, newPartitionedPlan(partition, &member{oid: 3, fileNode: 3}).canReplace(previous))
	require.False(t, newPartitionedPlan().canReplace(previous), "dropped")
	require.False(t, newPartitionedPlan(&member{oid: 2, fileNode: 4}).canReplace(previous), "truncated")
}
