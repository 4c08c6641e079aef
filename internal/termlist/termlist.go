// Package termlist records which Raft term of the sequencer created each generation.
//
// An outbox on old disks assigns generations again, with the same history id and in other terms. So only a generation and its term
// identify contents, and two lists that share a term have the same generations up to the end of its shorter range.
package termlist

import (
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// maxRangeCount bounds a list whose floor does not rise. A comparison of two lists takes its square in steps.
const maxRangeCount = 16

// List is ascending, and leaves out generations whose term is unknown. It is immutable, as are its elements.
type List []*genpinv1.TermRange

// NewRange returns the list of the generations in [first, last], which is empty if term is 0 or first is above last.
func NewRange(term, first, last uint64) List {
	if term == 0 || first > last {
		return nil
	}
	return List{{Term: term, FirstGeneration: first, LastGeneration: last}}
}

// NewMatchOnly states that term has a generation at or above generation. Its range is empty, so it conflicts with no list,
// but FindMatch counts it up to generation.
func NewMatchOnly(term, generation uint64) List {
	return List{{Term: term, FirstGeneration: generation + 1, LastGeneration: generation}}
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

// FindTerm returns the term of generation, or 0 if that is unknown.
func (l List) FindTerm(generation uint64) uint64 {
	for _, termRange := range l {
		if termRange.FirstGeneration <= generation && generation <= termRange.LastGeneration {
			return termRange.Term
		}
	}
	return 0
}

// HasTerm reports whether a generation of l has term.
func (l List) HasTerm(term uint64) bool {
	return slices.ContainsFunc(l, func(termRange *genpinv1.TermRange) bool { return termRange.Term == term })
}

// HasOnlyOtherTerms reports whether l is not empty and lacks term, which is not 0.
func (l List) HasOnlyOtherTerms(term uint64) bool { return term != 0 && len(l) > 0 && !l.HasTerm(term) }

// FindConflict returns the oldest generation for which ranges, in any order, have another term than l, or 0.
func (l List) FindConflict(ranges []*genpinv1.TermRange) (generation uint64) {
	for _, own := range l {
		for _, other := range ranges {
			first := max(own.FirstGeneration, other.FirstGeneration)
			if own.Term != other.Term && first <= min(own.LastGeneration, other.LastGeneration) {
				generation = min(cmp.Or(generation, first), first)
			}
		}
	}
	return generation
}

// FindMatch returns the generation up to which a term that l shares with ranges, in any order, shows equal contents, or 0.
func (l List) FindMatch(ranges []*genpinv1.TermRange) (generation uint64) {
	for _, own := range l {
		for _, other := range ranges {
			if own.Term == other.Term {
				generation = max(generation, min(own.LastGeneration, other.LastGeneration))
			}
		}
	}
	return generation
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
