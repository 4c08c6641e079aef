package vector

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/bilmora/genpin/internal/predicate"
)

const (
	// A column with a key for at least 1/denseColumnDivisor of the rows of its segment gets bitmaps.
	denseColumnDivisor = 4
	// Such a column has a bitmap of the rows before and of those after each of checkpointCount evenly spaced entries, and
	// one for each key with at least 1/checkpointCount of its entries. No comparison sets more bits than that one by one.
	checkpointCount = 32
)

// sortedColumn has the keys of one property column of a sorted segment, in ascending order. An entry is one row of one
// key. Only the bitmaps hold pointers, so a million distinct times cost the garbage collector nothing.
type sortedColumn struct {
	// Key i is keyBytes[keyStarts[i]:keyStarts[i+1]], and has the entries rows[entryStarts[i]:entryStarts[i+1]].
	keyBytes    []byte
	keyStarts   []int
	entryStarts []int
	rows        []uint32

	// The remaining fields are empty unless the column is dense. before[i] has the rows of the entries below
	// getCheckpoint(i), and after[i] those of the others.
	before, after []bitmap
	// frequentRows is keyed by the index of a key.
	frequentRows map[int]bitmap
	ranges       rangeCache
}

// addProperties adds the keys of an encoded google.protobuf.Struct to a tail. It needs s.postingsMutex.
func (s *attributes) addProperties(row uint32, properties []byte) {
	predicate.VisitKeys(properties, func(name predicate.Column, key []byte) {
		column := s.tailColumns[name]
		if column == nil {
			if len(s.tailColumns) == maxOwnColumnCount {
				s.tailOverflow.addKey(computeColumnDigest(name), row, key)
				return
			}
			column = &tailColumn{}
			s.tailColumns[name] = column
		}
		column.addKey(row, key)
	})
}

func (c *sortedColumn) countKeys() int { return len(c.keyStarts) - 1 }

func (c *sortedColumn) getKey(index int) []byte {
	return c.keyBytes[c.keyStarts[index]:c.keyStarts[index+1]]
}

func (c *sortedColumn) getRows(index int) []uint32 {
	return c.rows[c.entryStarts[index]:c.entryStarts[index+1]]
}

// getCheckpoint returns the entry of checkpoint index, which is at most checkpointCount.
func (c *sortedColumn) getCheckpoint(index int) int { return len(c.rows) * index / checkpointCount }

// findKey returns the index of the first key that is at least key.
func (c *sortedColumn) findKey(key string) int {
	return sort.Search(c.countKeys(), func(index int) bool { return string(c.getKey(index)) >= key })
}

// findKeyAfterPrefix returns the index of the first key that follows all keys with prefix. No key may be shorter than prefix.
func (c *sortedColumn) findKeyAfterPrefix(prefix string) int {
	return sort.Search(c.countKeys(), func(index int) bool { return string(c.getKey(index)[:len(prefix)]) > prefix })
}

// addMatches adds the rows that satisfy a comparison to the open clause of matches.
func (c *sortedColumn) addMatches(comparison *predicate.Expression, matches *filterEvaluator) {
	if comparison.Kind == predicate.InSet {
		c.addSetMatches(comparison.Keys, matches)
		return
	}
	entries := entryRange{comparison.Kind, c.entryStarts[c.findKey(comparison.Bound)]}
	whole, remaining := c.splitRange(entries)
	if whole != nil {
		cached := c.ranges.getRows(entries, func() bitmap {
			rows := slices.Clone(whole)
			rows.addRows(remaining)
			return rows
		})
		if cached != nil {
			whole, remaining = cached, nil
		}
	}
	matches.addBitmap(whole)
	matches.addRows(remaining)
}

// splitRange returns the rows of entries as the bitmap of a checkpoint, which is nil unless c is dense, and the others.
func (c *sortedColumn) splitRange(entries entryRange) (whole bitmap, remaining []uint32) {
	boundary := entries.boundary
	// The boundary is between this checkpoint and the next.
	checkpoint := min(boundary*checkpointCount/len(c.rows), checkpointCount-1)
	isDense := c.before != nil
	switch {
	case entries.kind == predicate.Below && isDense:
		return c.before[checkpoint], c.rows[c.getCheckpoint(checkpoint):boundary]
	case entries.kind == predicate.Below:
		return nil, c.rows[:boundary]
	case isDense:
		return c.after[checkpoint+1], c.rows[boundary:c.getCheckpoint(checkpoint+1)]
	}
	return nil, c.rows[boundary:]
}

func (c *sortedColumn) addSetMatches(keys []string, matches *filterEvaluator) {
	for _, key := range keys {
		index := c.findKey(key)
		if index == c.countKeys() || string(c.getKey(index)) != key {
			continue
		}
		if rows, isFrequent := c.frequentRows[index]; isFrequent {
			matches.addBitmap(rows)
		} else {
			matches.addRows(c.getRows(index))
		}
	}
}

func newSortedColumn() *sortedColumn {
	return &sortedColumn{keyStarts: []int{0}, entryStarts: []int{0}}
}

// addEntries adds rows to the key that endKey ends next. It translates them with successors unless that is nil:
// successors[row] is the new row plus 1, or 0 for a row that is dropped.
func (c *sortedColumn) addEntries(rows, successors []uint32) {
	if successors == nil {
		c.rows = append(c.rows, rows...)
		return
	}
	for _, row := range rows {
		if successor := successors[row]; successor > 0 {
			c.rows = append(c.rows, successor-1)
		}
	}
}

// endKey gives key to the entries that were added since the previous call, if there are any. It must exceed the previous key.
func (c *sortedColumn) endKey(key []byte) {
	if len(c.rows) > c.entryStarts[c.countKeys()] {
		c.keyBytes = append(c.keyBytes, key...)
		c.keyStarts = append(c.keyStarts, len(c.keyBytes))
		c.entryStarts = append(c.entryStarts, len(c.rows))
	}
}

// columnSource is a column of a segment that is being merged, with the successors of its rows as addEntries takes them.
type columnSource struct {
	*sortedColumn
	successors []uint32
}

// mergeColumnPair returns the surviving entries of both sources.
func mergeColumnPair(first, second columnSource) *sortedColumn {
	merged := newSortedColumn()
	merged.rows = make([]uint32, 0, len(first.rows)+len(second.rows))
	var firstIndex, secondIndex int
	for firstIndex < first.countKeys() || secondIndex < second.countKeys() {
		// order is negative if only first has the next key, and positive if only second has it.
		order := -1
		if firstIndex == first.countKeys() {
			order = 1
		} else if secondIndex < second.countKeys() {
			order = bytes.Compare(first.getKey(firstIndex), second.getKey(secondIndex))
		}
		var key []byte
		if order <= 0 {
			key = first.getKey(firstIndex)
			merged.addEntries(first.getRows(firstIndex), first.successors)
			firstIndex++
		}
		if order >= 0 {
			key = second.getKey(secondIndex)
			merged.addEntries(second.getRows(secondIndex), second.successors)
			secondIndex++
		}
		merged.endKey(key)
	}
	return merged
}

// mergeColumnSources merges the two smallest sources until one is left, so a large one is copied only once.
func mergeColumnSources(sources []columnSource) *sortedColumn {
	// The empty source makes sure that even a single one is translated.
	sources = append(sources, columnSource{sortedColumn: newSortedColumn()})
	for len(sources) > 1 {
		slices.SortFunc(sources, func(a, b columnSource) int { return cmp.Compare(len(a.rows), len(b.rows)) })
		sources[1] = columnSource{sortedColumn: mergeColumnPair(sources[0], sources[1])}
		sources = sources[1:]
	}
	return sources[0].sortedColumn
}

// mergeColumns sets the columns of s from sources. successors has those of each source, or nil if s has none of its rows.
func (s *attributes) mergeColumns(sources []*segment, successors [][]uint32) {
	isOwn := selectOwnColumns(sources)
	sourcesByName := map[predicate.Column][]columnSource{}
	var overflowSources []columnSource
	for index, source := range sources {
		if successors[index] == nil {
			continue
		}
		var displaced unsortedOverflow
		addColumn := func(name predicate.Column, column *sortedColumn) {
			if isOwn(name) {
				sourcesByName[name] = append(sourcesByName[name], columnSource{column, successors[index]})
			} else {
				displaced.addColumn(name, column)
			}
		}
		for name, column := range source.sortedColumns {
			addColumn(name, column)
		}
		for name, column := range source.tailColumns {
			addColumn(name, column.sortKeys())
		}
		for _, overflow := range []*sortedColumn{source.sortedOverflow, source.tailOverflow.sortKeys(), displaced.sortKeys()} {
			if overflow != nil && len(overflow.rows) > 0 {
				overflowSources = append(overflowSources, columnSource{overflow, successors[index]})
			}
		}
	}
	s.sortedColumns = map[predicate.Column]*sortedColumn{}
	for name, columnSources := range sourcesByName {
		if column := mergeColumnSources(columnSources); len(column.rows) > 0 {
			column.buildBitmaps(s.rowCapacity, name.Type != predicate.Presence)
			s.sortedColumns[name] = column
		}
	}
	if overflow := mergeColumnSources(overflowSources); len(overflow.rows) > 0 {
		s.sortedOverflow = overflow
	}
}

// selectOwnColumns selects the maxOwnColumnCount largest columns of sources.
func selectOwnColumns(sources []*segment) (isOwn func(predicate.Column) bool) {
	sizes := map[predicate.Column]int{}
	for _, source := range sources {
		for name, column := range source.sortedColumns {
			sizes[name] += len(column.rows)
		}
		for name, column := range source.tailColumns {
			sizes[name] += len(column.extremes)
		}
	}
	if len(sizes) <= maxOwnColumnCount {
		return func(predicate.Column) bool { return true }
	}
	compareColumns := func(a, b predicate.Column) int {
		return cmp.Or(sizes[b]-sizes[a], cmp.Compare(a.Property, b.Property), cmp.Compare(a.Type, b.Type))
	}
	last := slices.SortedFunc(maps.Keys(sizes), compareColumns)[maxOwnColumnCount-1]
	return func(name predicate.Column) bool { return compareColumns(name, last) <= 0 }
}

// buildBitmaps adds the bitmaps of a dense column of a segment with rowCount rows.
func (c *sortedColumn) buildBitmaps(rowCount int, hasRanges bool) {
	if len(c.rows)*denseColumnDivisor < rowCount {
		return
	}
	c.frequentRows = map[int]bitmap{}
	for index := range c.countKeys() {
		if rows := c.getRows(index); len(rows)*checkpointCount >= len(c.rows) {
			c.frequentRows[index] = bitmap(nil).resize(rowCount)
			c.frequentRows[index].addRows(rows)
		}
	}
	if !hasRanges {
		return
	}
	c.before = make([]bitmap, checkpointCount+1)
	c.after = make([]bitmap, checkpointCount+1)
	c.before[0] = bitmap(nil).resize(rowCount)
	c.after[checkpointCount] = c.before[0]
	for step := range checkpointCount {
		c.before[step+1] = slices.Clone(c.before[step])
		c.before[step+1].addRows(c.rows[c.getCheckpoint(step):c.getCheckpoint(step+1)])
		next := checkpointCount - step
		c.after[next-1] = slices.Clone(c.after[next])
		c.after[next-1].addRows(c.rows[c.getCheckpoint(next-1):c.getCheckpoint(next)])
	}
}
