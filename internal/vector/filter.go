package vector

import (
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// maxScratchBitmaps bounds the scratch memory of one level of a predicate.
const maxScratchBitmaps = 4

// maxLockedLookups bounds the labels and keys that a search looks up in a tail while an insert waits.
const maxLockedLookups = 256

// filterEvaluator finds the rows that match the filters and the predicate of a search. It arranges them as an
// intersection of clauses, each a union of bitmaps, and computes that in one pass. The zero value is ready to use.
type filterEvaluator struct {
	kernels *kernel.Set
	source  *attributes
	result  bitmap
	terms   []kernel.BitmapTerm
	// Each of the first usedScratchCount scratch bitmaps is a term. The last has the listed rows of the open clause, if
	// hasListedRows.
	scratch          [maxScratchBitmaps]bitmap
	usedScratchCount int
	hasListedRows    bool
	// nested evaluates an intersection within a union, into nestedRows.
	nested      *filterEvaluator
	nestedRows  bitmap
	lookupCount uint
}

// evaluateFilters returns the rows of source that have a label of every set of query, and match its predicate. query has
// at least one of both. The result reuses the memory of spare.
func (e *filterEvaluator) evaluateFilters(source *attributes, query *search, spare bitmap) bitmap {
	source.postingsMutex.RLock()
	defer source.postingsMutex.RUnlock()
	e.begin(query.index.kernels, source, spare)
	for _, labels := range query.filters {
		e.addLabels(labels)
		e.endClause(kernel.EndClause)
	}
	if program := query.request.Predicate; program != nil {
		e.addClauses(&program.Root)
	}
	return e.finish()
}

func (e *filterEvaluator) begin(kernels *kernel.Set, source *attributes, spare bitmap) {
	e.kernels, e.source = kernels, source
	e.result = resizeSlice(spare, countWords(source.rowCapacity))
}

func (e *filterEvaluator) finish() bitmap {
	e.intersectClauses()
	result := e.result
	if usedBitCount := e.source.rowCapacity % 64; usedBitCount > 0 {
		result[len(result)-1] &= 1<<usedBitCount - 1
	}
	e.source, e.result = nil, nil
	return result
}

// intersectClauses sets e.result from the terms, and removes those.
func (e *filterEvaluator) intersectClauses() {
	e.kernels.IntersectClauses(e.result, e.terms)
	clear(e.terms)
	e.terms = e.terms[:0]
	e.usedScratchCount = 0
}

// addClauses adds clauses whose intersection is expression.
func (e *filterEvaluator) addClauses(expression *predicate.Expression) {
	switch expression.Kind {
	case predicate.AllOf:
		for index := range expression.Operands {
			e.addClauses(&expression.Operands[index])
		}
	case predicate.NoneOf:
		e.addAlternatives(expression.Operands)
		e.endClause(kernel.EndNegatedClause)
		if e.source.members != nil {
			e.addBitmap(e.source.members)
			e.endClause(kernel.EndClause)
		}
	default:
		e.addAlternative(expression)
		e.endClause(kernel.EndClause)
	}
}

func (e *filterEvaluator) endClause(end kernel.ClauseEnd) {
	if len(e.terms) == 0 || e.terms[len(e.terms)-1].End != kernel.ContinueClause {
		// A clause that matches nothing needs a term too.
		e.getListedRows()
	}
	e.terms[len(e.terms)-1].End = end
	e.hasListedRows = false
	if e.usedScratchCount == maxScratchBitmaps {
		e.intersectClauses()
		e.terms = append(e.terms, kernel.BitmapTerm{Words: e.result, End: kernel.EndClause})
	}
}

func (e *filterEvaluator) addAlternatives(expressions []predicate.Expression) {
	for index := range expressions {
		e.addAlternative(&expressions[index])
	}
}

// addAlternative adds the rows that match expression to the open clause.
func (e *filterEvaluator) addAlternative(expression *predicate.Expression) {
	switch expression.Kind {
	case predicate.AnyOf:
		e.addAlternatives(expression.Operands)
	case predicate.AllOf, predicate.NoneOf:
		if e.nested == nil {
			e.nested = new(filterEvaluator)
		}
		e.nested.begin(e.kernels, e.source, e.nestedRows)
		e.nested.addClauses(expression)
		e.nestedRows = e.nested.finish()
		listed := e.getListedRows()
		e.kernels.IntersectClauses(listed, []kernel.BitmapTerm{
			{Words: listed, End: kernel.ContinueClause}, {Words: e.nestedRows, End: kernel.EndClause},
		})
	case predicate.HasLabel:
		e.addLabels(expression.Keys)
	default:
		e.addColumnMatches(expression.Column, expression)
		if expression.HasExtendedTimes {
			e.addColumnMatches(predicate.Column{Property: expression.Column.Property, Type: predicate.ExtendedTime}, expression)
		}
	}
}

func (e *filterEvaluator) addLabels(labels []string) {
	for _, label := range labels {
		e.countLookup()
		if list := e.source.postings[label]; list != nil {
			e.addRows(list.list)
			e.addBitmap(list.dense)
		}
	}
}

// countLookup lets waiting inserts pass from time to time. Whether their rows match is then arbitrary, but those are
// invisible at the search's generation.
func (e *filterEvaluator) countLookup() {
	if e.lookupCount++; e.lookupCount%maxLockedLookups == 0 {
		e.source.postingsMutex.RUnlock()
		e.source.postingsMutex.RLock()
	}
}

func (e *filterEvaluator) addColumnMatches(name predicate.Column, comparison *predicate.Expression) {
	if column := e.source.sortedColumns[name]; column != nil {
		column.addMatches(comparison, e)
	} else if tail := e.source.tailColumns[name]; tail != nil {
		tail.addMatches(comparison, e)
	}
	e.source.addOverflowMatches(name, comparison, e)
}

// addBitmap adds rows, which may be nil, to the open clause.
func (e *filterEvaluator) addBitmap(rows bitmap) {
	if rows != nil {
		e.terms = append(e.terms, kernel.BitmapTerm{Words: rows, End: kernel.ContinueClause})
	}
}

// addRows adds rows to the open clause.
func (e *filterEvaluator) addRows(rows []uint32) {
	if len(rows) > 0 {
		e.getListedRows().addRows(rows)
	}
}

// getListedRows returns the scratch bitmap of the open clause. The first call adds an empty one.
func (e *filterEvaluator) getListedRows() bitmap {
	if !e.hasListedRows {
		listed := e.scratch[e.usedScratchCount].resize(e.source.rowCapacity)
		e.scratch[e.usedScratchCount] = listed
		e.usedScratchCount++
		e.hasListedRows = true
		e.terms = append(e.terms, kernel.BitmapTerm{Words: listed, End: kernel.ContinueClause})
	}
	return e.scratch[e.usedScratchCount-1]
}
