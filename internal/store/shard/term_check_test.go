package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/termlist"
)

// newViewAtGeneration25 returns a view as an earlier release stores it, with only the term of its last generation.
func newViewAtGeneration25(term uint64) *View {
	return &View{ReplicaState: &genpinv1.ReplicaState{Generation: 25}, Terms: termlist.NewRange(term, 25, 25)}
}

func TestReplicaAheadOfTheOutboxNeedsAMatchingTerm(t *testing.T) {
	s := &Shard{node: &node.Node{Name: "graph-0-0"}}
	published := termlist.NewRange(5, 1, 20)
	require.Nil(t, s.checkTerms(newViewAtGeneration25(6), 20, published))

	s.isAheadOfOutbox.Store(true)
	require.Nil(t, s.checkTerms(newViewAtGeneration25(5), 20, published))
	require.NotNil(t, s.checkTerms(newViewAtGeneration25(5), 21, published))
	require.NotNil(t, s.checkTerms(newViewAtGeneration25(6), 20, published))
	require.NotNil(t, s.checkTerms(newViewAtGeneration25(5), 20, nil))
}

func TestUncomparedDataNeedsAMatchWithTheTermsOfADirective(t *testing.T) {
	s := &Shard{node: &node.Node{Name: "graph-0-0"}}
	s.directive.Store(&genpinv1.ReplicaDirective{HistoryId: 2})
	require.Nil(t, s.checkUncomparedData(newViewAtGeneration25(6), nil, 20))

	s.directive.Store(&genpinv1.ReplicaDirective{HistoryId: 2, Terms: termlist.NewRange(5, 1, 20)})
	require.Nil(t, s.checkUncomparedData(newViewAtGeneration25(5), nil, 20))
	require.Nil(t, s.checkUncomparedData(newViewAtGeneration25(5), termlist.NewRange(5, 1, 21), 21))
	require.NotNil(t, s.checkUncomparedData(newViewAtGeneration25(6), nil, 20))

	s.isCompared.Store(true)
	require.Nil(t, s.checkUncomparedData(newViewAtGeneration25(6), nil, 20))
}
