package keyword

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWordOfEveryDocumentRanksByBM25(t *testing.T) {
	const documentCount = 3000
	index := new(Index)
	var texts [][]byte
	for number := range documentCount {
		// The lengths differ by one word, and the document with the highest id is the shortest.
		text := "footer" + strings.Repeat(" filler", 100+documentCount-number)
		if number == 0 {
			text += " rare"
		}
		texts = append(texts, []byte(text))
		index.Insert(Row{ID: fmt.Appendf(nil, "%04d", number), Text: texts[number], Created: 1})
	}
	statistics := trainStatistics(t, texts, documentCount)
	for text, expected := range map[string][]string{"footer": {"2999", "2998", "2997"}, "footer rare": {"0000", "2999", "2998"}} {
		hits := Search(Query{Generation: 1, Scorer: newTestScorer(t, statistics, text), K: 3, Indexes: []*Index{index}})
		require.Equal(t, expected, []string{string(hits[0].ID), string(hits[1].ID), string(hits[2].ID)}, text)
		require.InEpsilon(t, math.Log(1+0.5/3000.5)*2.2/(1+1.2*(0.25+0.75*103/1601.5)), hits[slices.Index(expected, "2998")].Score, 1e-5)
	}
}

func TestEachGenerationIsSearchedUnderItsRules(t *testing.T) {
	const format5Generation, lastGeneration = 10, 20
	words := []string{"galaxy", "Galaxy™", "エラー404", "404", "café", "plain", strings.Repeat("a", 64), strings.Repeat("a", 65)}
	random := rand.New(rand.NewPCG(1, 1))
	drawText := func() string { return words[random.IntN(len(words))] + " " + words[random.IntN(len(words))] }
	index := new(Index)
	index.SetFormat5Generation(math.MaxUint64)
	model := &corpus{live: map[int]*Row{}}
	for generation := uint64(1); generation <= lastGeneration; generation++ {
		if generation == format5Generation {
			index.SetFormat5Generation(generation)
		}
		for _, number := range random.Perm(60)[:20] {
			added := &Row{ID: fmt.Append(nil, number), Text: []byte(drawText()), Labels: [][]byte{{'a'}, {'b'}}, Created: generation}
			index.Delete(added.ID, generation)
			index.Insert(*added)
			if previous := model.live[number]; previous != nil {
				previous.Deleted = generation
			}
			model.live[number] = added
			model.rows = append(model.rows, added)
		}
		floor := max(generation, 5) - 4
		index.Collect(floor)
		index.PurgeExpiredRows()
		require.Equal(t, len(model.live), index.CountLiveRows())
		require.Equal(t, floor < format5Generation, index.format4Variants.Load() != nil)
		for searched := floor; searched <= generation; searched++ {
			rules := SelectRules(searched < format5Generation)
			terms, refusal := rules.ParseQuery("text", drawText())
			require.Nil(t, refusal)
			scorer, err := rules.NewScorer(terms, (*Statistics)(nil).ComputeWeights(terms))
			require.NoError(t, err)
			query := Query{Generation: searched, Scorer: scorer, K: 1 + random.IntN(60), Indexes: []*Index{index}}
			require.Equal(t, model.searchEveryRow(query), Search(query), "generation %d of %d", searched, generation)
		}
	}
}
