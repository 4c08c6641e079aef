package replication

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// trimHistory returns the history of a log after it was trimmed up to index.
func trimHistory(terms termIndex, index uint64) termIndex {
	log := &memoryLog{terms: slices.Clone(terms)}
	log.terms.trim(index)
	log.trimmedTerms = terms.getPrefix(log.terms.getBase())
	return log.getAllTerms()
}

func TestProposalTermMatchesTheLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	terms := termIndex{{}}
	var proposals []entryID
	for term := uint64(1); term < 40; term += 1 + random.Uint64N(3) {
		terms.appendEntry(entryID{term, terms.getLast().index + 1})
		for range random.IntN(4) {
			terms.appendEntry(entryID{term, terms.getLast().index + 1})
			proposals = append(proposals, terms.getLast())
		}
	}
	for trimIndex := range terms.getLast().index {
		history, retained := trimHistory(terms, trimIndex), slices.Clone(terms)
		retained.trim(trimIndex)
		for lastIndex := range terms.getLast().index + 1 {
			var laterCount uint64
			for _, expected := range slices.Backward(proposals) {
				if expected.index > lastIndex {
					continue
				}
				require.Equal(t, expected.term, history.getProposalTerm(lastIndex, laterCount))
				if expected.index <= trimIndex {
					expected.term = 0
				}
				require.Equal(t, expected.term, retained.getProposalTerm(lastIndex, laterCount))
				laterCount++
			}
			require.Zero(t, history.getProposalTerm(lastIndex, laterCount))
		}
	}
	require.Zero(t, terms.getProposalTerm(terms.getLast().index+1, 0))
}

func TestProposalTermIsUnknownAfterManyTrimmedTerms(t *testing.T) {
	terms := termIndex{{}, {1, 2}}
	for range maxTrimmedTerms + 1 {
		terms.appendEntry(entryID{terms.getLast().term + 1, terms.getLast().index + 1})
	}
	lastIndex := terms.getLast().index
	require.EqualValues(t, 1, terms.getProposalTerm(lastIndex, 0))
	require.Zero(t, trimHistory(terms, lastIndex).getProposalTerm(lastIndex, 0))
}
