package postgres

import "slices"

// columnRows has the xmin of the catalog row of each column of a table, including the dropped ones, in the order of
// their numbers. It is negative for a column that the slot does not send.
//
// The slot's rows name their columns, and have them in this order. A column whose catalog row was updated, as by SET
// DEFAULT, may have had another name in between. It is then identified by its distance from an unchanged column.
type columnRows []int64

// hasUnchangedColumn reports whether a published column has the same catalog row in saved and r.
func (r columnRows) hasUnchangedColumn(saved columnRows) bool {
	for index := range min(len(r), len(saved)) {
		if r[index] > 0 && r[index] == saved[index] {
			return true
		}
	}
	return false
}

// findAnchor walks from the column at index in the direction step, 1 or -1, to the nearest column that is unchanged
// since saved, or to the edge of the table. distance is the same in every row of the slot. It is 0 if there is no such
// distance, because a column on the way was added or dropped, or has begun to be published.
func (r columnRows) findAnchor(saved columnRows, index, step int) (anchorIndex, distance int) {
	distance = step
	for anchorIndex = index + step; anchorIndex >= 0 && anchorIndex < len(r); anchorIndex += step {
		switch {
		case anchorIndex >= len(saved):
			return 0, 0
		case r[anchorIndex] == saved[anchorIndex] && r[anchorIndex] > 0:
			return anchorIndex, distance
		case r[anchorIndex] == saved[anchorIndex]:
			// No row has this column.
		case r[anchorIndex] > 0 && saved[anchorIndex] > 0:
			distance += step
		default:
			return 0, 0
		}
	}
	return anchorIndex, distance
}

// alteredColumn is a used column whose catalog row has changed since the saved state.
type alteredColumn struct {
	name string
	// anchorName is that of an unchanged column, or "" for the edge of the table.
	anchorName string
	// distance is the anchor's position in a row minus the column's, or 0 if the column cannot be identified.
	distance int
}

// listAlteredColumns returns the used columns of t that have other catalog rows than in saved, which must have them.
func (t *sourceTable) listAlteredColumns(saved columnRows) []alteredColumn {
	current := t.root.columnRows
	var altered []alteredColumn
	for _, column := range t.attributes {
		index := column.number - 1
		if !column.isUsed || current[index] == saved[index] {
			continue
		}
		anchorIndex, distance := current.findAnchor(saved, index, -1)
		if distance == 0 {
			anchorIndex, distance = current.findAnchor(saved, index, 1)
		}
		result := alteredColumn{name: column.name, distance: distance}
		isAnchor := func(other attribute) bool { return other.number == anchorIndex+1 }
		if found := slices.IndexFunc(t.attributes, isAnchor); found >= 0 {
			result.anchorName = t.attributes[found].name
		}
		altered = append(altered, result)
	}
	return altered
}

// hasOwnName reports whether, in rows with columnNames, the column with the name of c is certainly c.
func (c alteredColumn) hasOwnName(columnNames []string) bool {
	anchorPosition := slices.Index(columnNames, c.anchorName)
	if c.anchorName == "" && c.distance > 0 {
		anchorPosition = len(columnNames)
	}
	return c.distance != 0 && anchorPosition-slices.Index(columnNames, c.name) == c.distance
}
