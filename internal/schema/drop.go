package schema

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/row"
)

// A dropped group or column stays in the schema with an end_generation, because stored rows address columns by index.
// Its name is never used again. So a drop can be repeated, or arrive late, without affecting anything newer, and no
// stored value can appear under a new column.

// CheckDropFormat refuses a drop in a cluster of formatVersion.
func CheckDropFormat(formatVersion uint32) error {
	return format.Require(formatVersion, format.V4, "dropping a feature group, a column or a vector")
}

// Drop returns current without what request names, from generation on. The version increases only if something was
// not dropped already, and the caller must then call Stamp. It modifies neither argument.
func Drop(current *genpinv1.Schema, request *genpinv1.DropFromSchemaRequest, generation uint64) (*genpinv1.Schema, error) {
	result := proto.CloneOf(current)
	index := NewIndex(result)
	for position, reference := range request.GetColumns() {
		field := fmt.Sprintf("columns[%d].", position)
		group, err := index.findGroup(field+"group", reference.GetGroup())
		if err != nil {
			return nil, err
		}
		columnIndex, exists := group.columnIndexes[reference.Name]
		if !exists {
			return nil, apierror.NewInvalidField(field+"name", reference.Name, "feature group %q has no such column", reference.Group)
		}
		if column := group.Columns[columnIndex]; !group.IsDropped() {
			column.EndGeneration = cmp.Or(column.EndGeneration, generation)
		}
	}
	for position, name := range request.GetFeatureGroups() {
		group, err := index.findGroup(fmt.Sprintf("feature_groups[%d]", position), name)
		if err != nil {
			return nil, err
		}
		group.EndGeneration = cmp.Or(group.EndGeneration, generation)
	}
	if err := dropVectors(result, request, generation); err != nil {
		return nil, err
	}
	if result.SizeVT() != current.SizeVT() {
		result.Version++
	}
	return result, nil
}

// newDroppedError refuses a use of name, a group, column or vector that was dropped at endGeneration.
func newDroppedError(field, name string, endGeneration uint64) *apierror.Error {
	return apierror.NewInvalidField(field, name, "it was dropped at generation %d, and its name cannot be used again", endGeneration)
}

// IsDropped reports whether the group has been dropped.
func (g *Group) IsDropped() bool { return g.EndGeneration != 0 }

// HasDroppedColumns reports whether a stored row of the group can have values that no read may return.
func (g *Group) HasDroppedColumns() bool { return len(g.droppedIndexes) > 0 }

// ClearDroppedCells makes the cells of the dropped columns missing. cells has one element for each column.
func (g *Group) ClearDroppedCells(cells []row.Cell) {
	for _, index := range g.droppedIndexes {
		cells[index] = row.Cell{}
	}
}

// checkDroppedCells refuses a row that sets a dropped column. cells has one element for each column.
func (g *Group) checkDroppedCells(field string, cells []row.Cell) *apierror.Error {
	droppedCount, _ := slices.BinarySearch(g.droppedIndexes, len(cells))
	position := slices.IndexFunc(g.droppedIndexes[:droppedCount], func(index int) bool { return cells[index].State != row.Missing })
	if position < 0 {
		return nil
	}
	column := g.Columns[g.droppedIndexes[position]]
	return newDroppedError(field, column.Name, column.EndGeneration)
}
