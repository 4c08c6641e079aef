package keyword

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/predicate"
)

func trainStatistics(t testing.TB, texts [][]byte, corpusSize int) *Statistics {
	var counter Counter
	for _, text := range texts {
		counter.AddText(text)
	}
	statistics, err := DecodeStatistics(counter.EncodeStatistics(uint64(corpusSize)))
	require.NoError(t, err)
	return statistics
}

func newTestScorer(t testing.TB, statistics *Statistics, text string) *Scorer {
	terms, refusal := CurrentRules.ParseQuery("text", text)
	require.Nil(t, refusal)
	scorer, err := CurrentRules.NewScorer(terms, statistics.ComputeWeights(terms))
	require.NoError(t, err)
	return scorer
}

func TestScoreIsBM25(t *testing.T) {
	texts := bytes.Split([]byte("roaming fails abroad|roaming roaming is off|the bill is late again today|reset"), []byte("|"))
	scorer := newTestScorer(t, trainStatistics(t, texts, len(texts)), "Roaming off")
	computeTerm := func(documentCount, count, length float64) float64 {
		weight := math.Log(1 + (4-documentCount+0.5)/(documentCount+0.5))
		return weight * count * 2.2 / (count + 1.2*(0.25+0.75*length/3.5))
	}
	require.InDelta(t, computeTerm(2, 1, 3), scorer.ComputeScore(texts[0]), 0.002)
	require.InDelta(t, computeTerm(2, 2, 4)+computeTerm(1, 1, 4), scorer.ComputeScore(texts[1]), 0.002)
	require.Zero(t, scorer.ComputeScore(texts[2]))
}

// corpus is a model of some indexes.
type corpus struct {
	random  *rand.Rand
	words   *rand.Zipf
	indexes []*Index
	rows    []*Row
	live    map[int]*Row
}

func newCorpus(seed uint64, indexCount int) *corpus {
	c := &corpus{random: rand.New(rand.NewPCG(seed, 0)), live: map[int]*Row{}}
	c.words = rand.NewZipf(c.random, 1.1, 1, 3000)
	for range indexCount {
		c.indexes = append(c.indexes, new(Index))
	}
	return c
}

func (c *corpus) drawText(maxWordCount int) string {
	var text strings.Builder
	for range c.random.IntN(maxWordCount + 1) {
		fmt.Fprintf(&text, "w%d ", c.words.Uint64())
	}
	return text.String()
}

// writeDocument replaces or deletes one of documentCount documents.
func (c *corpus) writeDocument(documentCount int, generation uint64) {
	number := c.random.IntN(documentCount)
	index := c.indexes[number%len(c.indexes)]
	id := fmt.Append(nil, "d", number)
	index.Delete(id, generation)
	if previous := c.live[number]; previous != nil {
		previous.Deleted = generation
		delete(c.live, number)
	}
	if c.random.IntN(10) == 0 {
		return
	}
	maxWordCount := 8
	if c.random.IntN(200) == 0 {
		maxWordCount = 2000
	}
	added := &Row{ID: id, Text: []byte(c.drawText(maxWordCount)), Created: generation}
	added.Labels = [][]byte{fmt.Append(nil, "topic=", c.words.Uint64()), fmt.Append(nil, "language=", c.random.IntN(3))}
	index.Insert(*added)
	c.live[number] = added
	c.rows = append(c.rows, added)
}

func (c *corpus) drawQuery(t *testing.T, statistics *Statistics, generation uint64) Query {
	query := Query{
		Generation: generation, Scorer: newTestScorer(t, statistics, c.drawText(10)), K: 1 + c.random.IntN(30), Indexes: c.indexes,
	}
	if c.random.IntN(2) == 0 {
		query.Filters = append(query.Filters, []string{fmt.Sprint("topic=", c.words.Uint64()), fmt.Sprint("topic=", c.words.Uint64())})
	}
	if c.random.IntN(4) == 0 {
		query.Filters = append(query.Filters, []string{"language=1"})
	}
	if c.random.IntN(4) == 0 {
		parsed, err := predicate.Parse(`not label("language") = '0'`)
		require.NoError(t, err)
		program, refusal := predicate.Compile("predicate", parsed, predicate.InSearchQuery)
		require.Nil(t, refusal)
		query.Predicate = program
	}
	return query
}

func (c *corpus) searchEveryRow(query Query) []Hit {
	hits := []Hit{}
	for _, row := range c.rows {
		if row.Created > query.Generation || row.Deleted != 0 && row.Deleted <= query.Generation {
			continue
		}
		labels := []string{string(row.Labels[0]), string(row.Labels[1])}
		isMissed := func(set []string) bool { return !slices.Contains(set, labels[0]) && !slices.Contains(set, labels[1]) }
		if slices.ContainsFunc(query.Filters, isMissed) || query.Predicate != nil && labels[1] == "language=0" {
			continue
		}
		if score := query.Scorer.ComputeScore(row.Text); score > 0 {
			hits = append(hits, Hit{ID: row.ID, Score: score, Created: row.Created})
		}
	}
	slices.SortFunc(hits, compareHits)
	return hits[:min(len(hits), query.K)]
}

func searchWithoutNumbers(query Query) []Hit {
	hits := Search(query)
	for index := range hits {
		hits[index].IndexNumber = 0
	}
	return hits
}

func TestSearchEqualsAScanOfEveryRowWhileDocumentsChange(t *testing.T) {
	for seed, test := range []struct{ indexCount, documentCount, writesPerGeneration, generationCount int }{
		{1, 30, 10, 200},
		{3, 3000, 300, 60},
		{1, 90_000, 25_000, 10},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := newCorpus(uint64(seed), test.indexCount)
			var statistics *Statistics
			var searches sync.WaitGroup
			for generation := uint64(1); generation <= uint64(test.generationCount); generation++ {
				for range test.writesPerGeneration {
					c.writeDocument(test.documentCount, generation)
				}
				searches.Wait()
				floor := max(generation, 3) - 2
				for _, index := range c.indexes {
					index.Collect(floor)
				}
				if generation == 2 {
					statistics = trainStatistics(t, [][]byte{[]byte(c.drawText(20)), []byte(c.drawText(200)), []byte("w0 w1")}, 1000)
				}
				for range 4 {
					query := c.drawQuery(t, statistics, floor+c.random.Uint64N(generation-floor+1))
					expected := c.searchEveryRow(query)
					require.Equal(t, expected, searchWithoutNumbers(query))
					// This one overlaps the next writes and compactions.
					searches.Go(func() { assert.Equal(t, expected, searchWithoutNumbers(query)) })
				}
			}
			searches.Wait()
		})
	}
}

func TestMemoryFollowsTheLiveRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCorpus(1, 1)
		index := c.indexes[0]
		for generation := range uint64(500) {
			for range 100 {
				c.writeDocument(200, generation+1)
			}
			index.Collect(generation + 1)
			synctest.Wait()
			require.Less(t, index.CountBytes(), 1<<20)
			require.Less(t, len(index.listSegments()), 8)
		}
		for number := range c.live {
			index.Delete(fmt.Append(nil, "d", number), 501)
		}
		index.Collect(501)
		synctest.Wait()
		require.Zero(t, index.CountBytes())
	})
}

// BenchmarkRealTexts needs GENPIN_TEXT_SET, the prefix of PREFIX-base.txt and PREFIX-query.txt with a text on each line.
func BenchmarkRealTexts(b *testing.B) {
	readLines := func(suffix string) [][]byte {
		content, err := os.ReadFile(os.Getenv("GENPIN_TEXT_SET") + suffix)
		if err != nil {
			b.Skip("GENPIN_TEXT_SET names no set: ", err)
		}
		return bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	}
	texts := readLines("-base.txt")
	index := new(Index)
	var sample [][]byte
	start := time.Now()
	for number, text := range texts {
		labels := [][]byte{fmt.Append(nil, "thousandth=", number%1000), fmt.Append(nil, "third=", number%3)}
		index.Insert(Row{ID: fmt.Append(nil, "document-", number), Text: text, Labels: labels, Created: 1})
		if number%max(len(texts)/SampleSize, 1) == 0 {
			sample = append(sample, text)
		}
	}
	insertMicros := float64(time.Since(start).Microseconds()) / float64(len(texts))
	statistics := trainStatistics(b, sample, len(texts))
	queries := readLines("-query.txt")
	for _, label := range []string{"", "third=0", "thousandth=0"} {
		b.Run("filter:"+label, func(b *testing.B) {
			query := Query{Generation: 1, K: 20, Indexes: []*Index{index}}
			if label != "" {
				query.Filters = [][]string{{label}}
			}
			for number := 0; b.Loop(); number++ {
				query.Scorer = newTestScorer(b, statistics, string(queries[number%len(queries)]))
				Search(query)
			}
			b.ReportMetric(float64(index.CountBytes())/float64(len(texts)), "B/document")
			b.ReportMetric(insertMicros, "µs/insert")
		})
	}
}

func TestEveryPrefixOfASampleIsUniform(t *testing.T) {
	index := new(Index)
	for number := range 5 {
		index.Insert(Row{ID: []byte{byte(number)}, Created: 1})
	}
	index.Delete([]byte{4}, 2)
	require.Equal(t, 4, index.CountLiveRows())
	require.ElementsMatch(t, [][]byte{{0}, {1}, {2}, {3}}, index.SampleIDs(10))
	var counts [2][4]int
	for range 4000 {
		for position, id := range index.SampleIDs(2) {
			counts[position][id[0]]++
		}
	}
	// That is 11 standard deviations.
	require.InDeltaSlice(t, slices.Repeat([]int{1000}, 8), slices.Concat(counts[0][:], counts[1][:]), 300)
}
