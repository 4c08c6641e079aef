package kafka

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

const nameHashLength = 4

// columnName is the name of a column at some time.
type columnName struct {
	Number int    `json:"number"`
	Hash   string `json:"hash"`
}

// catalogColumn is a row of pg_attribute.
type catalogColumn struct {
	columnName
	// isUsed is set if the mapping reads the column.
	isUsed bool
	// enumID is the enum that its type is, or is a domain or an array of, or else 0.
	enumID uint64
	// version is the row's xmin, or 0 if that is the transaction that created the table.
	version uint64
	// grantDigest changes with the column's privileges, and is empty without any.
	grantDigest string
}

// enumLabel is a row of pg_enum.
type enumLabel struct {
	ID   uint64 `json:"id"`
	Text string `json:"text"`
	// Version is the row's xmin.
	Version uint64 `json:"version"`
	// Order is the position in the enum, which ADD VALUE may renumber.
	Order float64 `json:"order"`
}

// hashName gives what the heartbeat does, which has no room for the names of all columns.
func hashName(name string) string {
	sum := sha256.Sum256([]byte(name))
	return base64.StdEncoding.EncodeToString(sum[:])[:nameHashLength]
}

// parseColumns takes a "HASH[:TYPE][@VERSION][~GRANTS]" for each column number.
func parseColumns(texts []string, named mapping.NamedColumns, enumIDByType map[uint64]uint64) []catalogColumn {
	var namedHashes []string
	for _, name := range named.All {
		namedHashes = append(namedHashes, hashName(name))
	}
	columns := make([]catalogColumn, len(texts))
	for index, text := range texts {
		text, grantDigest, _ := strings.Cut(text, "~")
		text, versionText, _ := strings.Cut(text, "@")
		hash, typeText, _ := strings.Cut(text, ":")
		columns[index] = catalogColumn{
			columnName: columnName{Number: index + 1, Hash: hash}, isUsed: named.SelectsAll || slices.Contains(namedHashes, hash),
			enumID: enumIDByType[parseCount([]byte(typeText))], version: parseCount([]byte(versionText)), grantDigest: grantDigest,
		}
	}
	return columns
}

// findColumn returns the first of columns whose name has hash, or nil.
func findColumn(columns []catalogColumn, hash string) *catalogColumn {
	if index := slices.IndexFunc(columns, func(column catalogColumn) bool { return column.Hash == hash }); index >= 0 {
		return &columns[index]
	}
	return nil
}

func (t *catalogTable) listUsedNames() (names []columnName) {
	for _, column := range t.columns {
		if column.isUsed {
			names = append(names, column.columnName)
		}
	}
	return names
}

// hasUnchangedColumn reports whether a column that is not dropped has the same catalog row in previous.
func (t *catalogTable) hasUnchangedColumn(previous *catalogTable) bool {
	for index, column := range t.columns[:min(len(t.columns), len(previous.columns))] {
		if column == previous.columns[index] && !column.isDropped() {
			return true
		}
	}
	return false
}

// hasChangedColumn reports whether getField differs for a column that previous has too.
func (t *catalogTable) hasChangedColumn(previous *catalogTable, getField func(catalogColumn) string) bool {
	count := min(len(t.columns), len(previous.columns))
	return !slices.EqualFunc(t.columns[:count], previous.columns[:count], func(x, y catalogColumn) bool { return getField(x) == getField(y) })
}

func (n columnName) isDropped() bool {
	return n.Hash == hashName(fmt.Sprintf("........pg.dropped.%d........", n.Number))
}

// listNameHashes returns those of the columns that are not dropped, sorted.
func (r *relation) listNameHashes() (hashes []string) {
	for _, column := range parseColumns(r.columns, mapping.NamedColumns{}, nil) {
		if !column.isDropped() {
			hashes = append(hashes, column.Hash)
		}
	}
	slices.Sort(hashes)
	return hashes
}

// listLabels returns those of the enum of each used column.
func (t *catalogTable) listLabels(catalog *sourceCatalog) (labels []enumLabel) {
	for _, column := range t.columns {
		if column.isUsed {
			labels = append(labels, catalog.labelsByEnum[column.enumID]...)
		}
	}
	return labels
}

// compareColumns fails if a used name has passed to another column, whose values no record has given to the items, or if
// a label of a used enum has changed.
func (c *tableComparison) compareColumns(before, after *catalogTable) error {
	known, current := slices.Concat(c.formerNames, before.listUsedNames()), after.listUsedNames()
	for _, name := range current {
		index := slices.IndexFunc(known, func(other columnName) bool { return other.Hash == name.Hash })
		if index >= 0 && !slices.Contains(known, name) {
			return newDDLError("has given the name of its mapped column number %d to column number %d", known[index].Number, name.Number)
		}
	}
	c.formerNames = slices.DeleteFunc(known, func(name columnName) bool { return slices.Contains(current, name) })
	if len(after.columns) > len(before.columns)+1 {
		c.checks.FirstNewColumn = len(before.columns) + 1
	}
	for index, column := range after.columns {
		if index < len(before.columns) && column.isUsed && column.version != before.columns[index].version {
			c.checks.MayHaveHadOtherColumnNames = true
		}
		if index < len(before.columns) && column.Hash != before.columns[index].Hash {
			c.checks.HasOtherColumnNames = true
		}
		if !column.isUsed {
			continue
		}
		if err := c.compareLabels(column); err != nil {
			return err
		}
	}
	return nil
}

func (c *tableComparison) compareLabels(column catalogColumn) error {
	labelByID := map[uint64]enumLabel{}
	for _, label := range c.before.labelsByEnum[column.enumID] {
		labelByID[label.ID] = label
	}
	for _, label := range c.after.labelsByEnum[column.enumID] {
		previous, exists := labelByID[label.ID]
		if exists && (label.Text != previous.Text || label.Version != previous.Version && label.Order == previous.Order) {
			return newDDLError("has an enum in its mapped column number %d, and a value of that enum was renamed", column.Number)
		}
		if label != previous {
			c.checks.MayHaveHadOtherLabels = true
		}
	}
	return nil
}
