// Package termlist records which Raft term of the sequencer created each generation.
//
// An outbox on old disks assigns generations again, with the same history id and in other terms. So only a generation and its term
// identify contents, and two lists that share a term have the same generations up to the end of its shorter range.
package termlist

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// maxRangeCount bounds a list whose floor does not rise.
const maxRangeCount = 64

// List is ascending, and leaves out generations whose term is unknown. It is immutable, as are its elements.
type List []*genpinv1.TermRange

// NewRange returns the list of the generations in [first, last], which is empty if term is 0 or first is above last.
func NewRange(term, first, last uint64) List {
	if term == 0 || first > last {
		return nil
	}
	return List{{Term: term, FirstGeneration: first, LastGeneration: last}}
}

// FromCut returns the terms of a replica's last cut, which may be nil. An earlier release stored only the term of the cut itself.
func FromCut(cut *genpinv1.CutIdentity) List {
	if len(cut.GetTerms()) > 0 {
		return cut.Terms
	}
	return NewRange(cut.GetTerm(), cut.GetGeneration(), cut.GetGeneration())
}

// GetLastGeneration returns the newest generation whose term is known, or 0.
func (l List) GetLastGeneration() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].LastGeneration
}

// FindConflict returns the oldest generation for which the lists have different terms, or 0.
func (l List) FindConflict(other List) (generation uint64) {
	for len(l) > 0 && len(other) > 0 {
		first := max(l[0].FirstGeneration, other[0].FirstGeneration)
		if l[0].Term != other[0].Term && first <= min(l[0].LastGeneration, other[0].LastGeneration) {
			return first
		}
		if l[0].LastGeneration < other[0].LastGeneration {
			l = l[1:]
		} else {
			other = other[1:]
		}
	}
	return 0
}

// FindMatch returns the generation up to which a shared term shows the lists to be of the same contents, or 0.
func (l List) FindMatch(other List) (generation uint64) {
	for _, own := range slices.Backward(l) {
		if index := slices.IndexFunc(other, func(candidate *genpinv1.TermRange) bool { return candidate.Term == own.Term }); index >= 0 {
			return min(own.LastGeneration, other[index].LastGeneration)
		}
	}
	return 0
}

// Extend returns l followed by the terms that other has for later generations, up to and including through.
func (l List) Extend(other List, through uint64) List {
	for _, added := range other {
		first, last := max(added.FirstGeneration, l.GetLastGeneration()+1), min(added.LastGeneration, through)
		if first > last {
			continue
		}
		if end := len(l) - 1; end >= 0 && l[end].Term == added.Term {
			first, l = l[end].FirstGeneration, l[:end]
		}
		l = append(slices.Clip(l), &genpinv1.TermRange{Term: added.Term, FirstGeneration: first, LastGeneration: last})
	}
	return l
}

// Trim returns l without the ranges that end below floor or exceed maxRangeCount. It keeps the last one.
func (l List) Trim(floor uint64) List {
	for len(l) > maxRangeCount || len(l) > 1 && l[0].LastGeneration < floor {
		l = l[1:]
	}
	return l
}
