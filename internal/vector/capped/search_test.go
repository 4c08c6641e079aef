package capped

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// rowSet has the rows that match a filter, and those that are visible.
type rowSet struct{ matches, visible []bool }

func newFullRowSet(rowCount int) rowSet {
	all := slices.Repeat([]bool{true}, rowCount)
	return rowSet{all, all}
}

func (s rowSet) TestVisibility(rows []uint32, isAccepted []bool) {
	for i, row := range rows {
		isAccepted[i] = s.visible[row]
	}
}

// encodeMatches returns the shortest RowSet, so that a search also meets rows beyond its end.
func (s rowSet) encodeMatches() RowSet {
	matches := RowSet{0}
	for row, isMatch := range s.matches {
		if isMatch {
			matches = append(matches, make(RowSet, row/64+2-len(matches))...)
			matches[row/64] |= 1 << (row % 64)
		}
	}
	return matches
}

func drawVectors(random *rand.Rand, draw vectortest.Distribution, count int) [][]float32 {
	vectors := make([][]float32, count)
	for i := range vectors {
		vectors[i] = draw(random)
	}
	return vectors
}

func trainDefinition(t testing.TB, space Space, rowCount int, sample [][]float32) []byte {
	trainer := NewTrainer(space, rowCount)
	for _, vector := range sample {
		trainer.AddVector(vector)
	}
	encoded, err := trainer.TrainDefinition(t.Context())
	require.NoError(t, err)
	return encoded
}

// buildIndex adds the vectors at order, each as the row of its index.
func buildIndex(t testing.TB, space Space, encoded []byte, vectors [][]float32, order []uint32) *Index {
	x, err := NewIndex(t.Context(), space, encoded)
	require.NoError(t, err)
	t.Cleanup(x.Release)
	var row EncodedRow
	for _, index := range order {
		require.NoError(t, x.EncodeRow(vectors[index], &row))
		require.NoError(t, x.AddRow(index, &row))
	}
	return x
}

type rankedRow struct {
	row       uint32
	rankScore float32
}

func computeScore(space Space, query, row []float32) float32 {
	var dot, querySquares, rowSquares float64
	for i := range query {
		dot += float64(query[i]) * float64(row[i])
		querySquares += float64(query[i]) * float64(query[i])
		rowSquares += float64(row[i]) * float64(row[i])
	}
	if !space.UsesNorms && dot != 0 {
		dot /= math.Sqrt(querySquares * rowSquares)
	}
	return float32(dot)
}

func rankFinalists(space Space, query Query, vectors [][]float32, finalists []Finalist) (ranked []rankedRow) {
	for _, finalist := range finalists {
		score := computeScore(space, query.Vector, vectors[finalist.Row])
		ranked = append(ranked, rankedRow{finalist.Row, min(max(score, finalist.LowerBound), finalist.UpperBound)})
	}
	slices.SortFunc(ranked, func(a, b rankedRow) int {
		return cmp.Or(cmp.Compare(b.rankScore, a.rankScore), cmp.Compare(a.row, b.row))
	})
	return ranked[:min(len(ranked), query.K)]
}

func searchRows(t testing.TB, x *Index, query Query, vectors [][]float32) []rankedRow {
	query.Matches = slices.Clone(query.Matches)
	finalists, err := x.Search(query, nil)
	require.NoError(t, err)
	return rankFinalists(x.directory.space, query, vectors, finalists)
}

// rankEveryRow computes the formula of the package comment for each qualifying row by itself. It skips nothing.
func rankEveryRow(x *Index, query Query, vectors [][]float32) []rankedRow {
	s := newSearcher(x)
	scale := x.directory.computeScoreScale(s.probe.setVector(query.Vector))
	s.beginSearch(query)
	tasks := make([]kernel.ScanTask, x.directory.ListCount)
	for list := range tasks {
		tasks[list] = s.newListTask(s.rankList(uint32(list)))
	}
	rows := query.Visibility.(rowSet)
	var finalists []Finalist
	for row := range uint32(len(rows.matches)) {
		if !rows.matches[row] || !rows.visible[row] {
			continue
		}
		state := x.getState(row)
		rowCap := int16(lowestCap)
		for _, list := range state.lists.getLists() {
			entryCap, _ := s.scanner.findEntryCap(x.lists, list, row, tasks[list])
			rowCap = max(rowCap, entryCap)
		}
		s.reset(1)
		s.addFinalist(row, s.estimateScores([]uint32{row})[0], s.computeEstimateError(row), s.limitCap(row, rowCap))
		finalists = s.appendFinalists(finalists, scale)
	}
	return rankFinalists(x.directory.space, query, vectors, finalists)
}

func drawRowSet(random *rand.Rand, rowCount int, matchShare, visibleShare float64) (rows rowSet) {
	for range rowCount {
		rows.matches = append(rows.matches, random.Float64() < matchShare)
		rows.visible = append(rows.visible, random.Float64() < visibleShare)
	}
	return rows
}

// drawDegenerate returns zero vectors, duplicates and axes.
func drawDegenerate(dimension int) vectortest.Distribution {
	return func(random *rand.Rand) []float32 {
		values := make([]float32, dimension)
		values[random.IntN(min(dimension, 5))] = float32(random.IntN(3) - 1)
		return values
	}
}

// drawLowRank returns vectors with little variance outside 20 dimensions.
func drawLowRank(dimension int) vectortest.Distribution {
	return func(random *rand.Rand) []float32 {
		values := vectortest.NewUniform(dimension)(random)
		for i := 20; i < dimension; i++ {
			values[i] /= 32
		}
		return values
	}
}

func TestSearchReturnsTheTopOfTheRankingWhateverTheLayout(t *testing.T) {
	const rowCount = 1500
	for name, test := range map[string]struct {
		space Space
		draw  vectortest.Distribution
	}{
		"one dimension":    {Space{Dimension: 1}, vectortest.NewUniform(1)},
		"uniform":          {Space{Dimension: 5}, vectortest.NewUniform(5)},
		"tight clusters":   {Space{Dimension: 64}, vectortest.NewClustered(64, 7, 0.98)},
		"low rank":         {Space{Dimension: 200}, drawLowRank(200)},
		"common component": {Space{Dimension: 100}, vectortest.NewEmbedding(100, 0.8)},
		"degenerate":       {Space{Dimension: 9}, vectortest.Mix(drawDegenerate(9), vectortest.NewUniform(9))},
		"inner product":    {Space{Dimension: 24, UsesNorms: true}, vectortest.NewUniform(24).ScaleRandomly(-2, 2)},
		"extreme norms":    {Space{Dimension: 8, UsesNorms: true}, vectortest.NewUniform(8).ScaleRandomly(-25, 25)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(len(name))))
			vectors := drawVectors(random, test.draw, rowCount)
			space := test.space
			space.Kernels = kernel.Supported()[0]
			// The large row count gives enough lists and groups for both levels to skip some.
			sample := vectors
			if name == "low rank" {
				sample = drawVectors(random, test.draw, residualSampleCount)
			}
			encoded := trainDefinition(t, space, 100*rowCount, sample)
			var indexes []*Index
			for _, space.Kernels = range kernel.Supported() {
				order := listIndexes(rowCount)
				random.Shuffle(rowCount, func(i, j int) { order[i], order[j] = order[j], order[i] })
				x := buildIndex(t, space, encoded, vectors, order)
				require.NoError(t, x.Compact(t.Context(), order[:rowCount/3]))
				var row EncodedRow
				for _, index := range order[:rowCount/3] {
					require.False(t, x.HasRow(index))
					require.NoError(t, x.EncodeRow(vectors[index], &row))
					require.NoError(t, x.AddRow(index, &row))
				}
				require.Equal(t, name == "low rank", x.directory.DirectionCount > 0)
				indexes = append(indexes, x)
			}
			for range 30 {
				shares := []float64{1, 1, 0.5, 0.1, 0.01, 0}
				matchShare := shares[random.IntN(len(shares))]
				rows := drawRowSet(random, rowCount, matchShare, shares[random.IntN(5)])
				query := Query{Vector: test.draw(random), K: 1 << random.IntN(8), Effort: random.IntN(EffortCount), Visibility: rows}
				if matchShare < 1 {
					query.Matches = rows.encodeMatches()
				}
				if !slices.ContainsFunc(query.Vector, func(value float32) bool { return value != 0 }) {
					_, err := indexes[0].Search(query, nil)
					require.ErrorIs(t, err, ErrUnscalable)
					continue
				}
				expected := rankEveryRow(indexes[0], query, vectors)
				for _, x := range indexes {
					// The count selects the matches alone, the lists and then the matches, or the lists alone.
					for _, query.MatchCount = range []int{0, 600, 1 << 20} {
						require.Equal(t, expected, searchRows(t, x, query, vectors), "%s, k %d, effort %d, match count %d",
							x.directory.space.Kernels.Name, query.K, query.Effort, query.MatchCount)
					}
				}
			}
		})
	}
}

func TestRouteYieldsTheScoresOfRankList(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	space := Space{Dimension: 48, Kernels: kernel.Supported()[0]}
	draw := vectortest.NewClustered(48, 30, 0.5)
	x := buildIndex(t, space, trainDefinition(t, space, 1e6, drawVectors(random, draw, 8000)), nil, nil)
	r := newRoute(x.directory)
	for range 10 {
		r.probe.setVector(draw(random))
		r.begin(1)
		require.Less(t, len(r.tasks)*kernel.BlockRows, centroidCopyCount*int(x.directory.ListCount)/2)
		for !r.isExhausted() {
			r.descendLevel()
		}
		require.Len(t, r.lists, int(x.directory.ListCount))
		for i, list := range r.lists {
			require.Equal(t, r.rankList(list.getList()), list)
			require.GreaterOrEqual(t, r.lists[max(i-1, 0)].getScore(), list.getScore())
		}
	}
}

func TestRecallRisesWithEffortAndRowsFindThemselves(t *testing.T) {
	const rowCount, queryCount, k = 9000, 40, 10
	for space, draw := range map[Space]vectortest.Distribution{
		{Dimension: 96}:                  vectortest.NewClustered(96, 300, 0.5),
		{Dimension: 96, UsesNorms: true}: vectortest.NewClustered(96, 300, 0.5).ScaleRandomly(3, 3.5),
		{Dimension: 128}:                 drawLowRank(128),
	} {
		space.Kernels = kernel.Supported()[0]
		random := rand.New(rand.NewPCG(3, 3))
		vectors := drawVectors(random, draw, rowCount)
		encoded := trainDefinition(t, space, rowCount, vectors[:residualSampleCount])
		x := buildIndex(t, space, encoded, vectors, listIndexes(rowCount))
		rows := newFullRowSet(rowCount)
		foundCounts := map[int]int{}
		for range queryCount {
			query := Query{Vector: draw(random), K: k, Visibility: rows}
			var unbounded []Finalist
			for row := range uint32(rowCount) {
				unbounded = append(unbounded, Finalist{row, -math.MaxFloat32, math.MaxFloat32, 0})
			}
			exact := rankFinalists(space, query, vectors, unbounded)
			for _, query.Effort = range []int{0, EffortCount - 1} {
				for _, found := range searchRows(t, x, query, vectors) {
					if slices.ContainsFunc(exact, func(expected rankedRow) bool { return expected.row == found.row }) {
						foundCounts[query.Effort]++
					}
				}
			}
		}
		require.Less(t, foundCounts[0], foundCounts[EffortCount-1])
		require.GreaterOrEqual(t, foundCounts[EffortCount-1], queryCount*k*99/100)
		for row := rowCount - 500; row < rowCount; row++ {
			require.EqualValues(t, row, searchRows(t, x, Query{Vector: vectors[row], K: 1, Visibility: rows}, vectors)[0].row)
		}
	}
}

// Replicas of different releases and processors must rank alike. If this fails after a change of the arithmetic, that
// change needs a new formatVersion. The inputs use no function whose bits depend on the processor.
func TestRankingHasFixedBits(t *testing.T) {
	const dimension, listCount, groupCount, rowCount = 200, 300, 30, 2000
	for _, kernels := range kernel.Supported() {
		random := rand.NewPCG(4, 4)
		drawVector := func(*rand.Rand) []float32 {
			values := make([]float32, dimension)
			for i := range values {
				values[i] = float32(int8(random.Uint64())) / float32(1+i)
			}
			return values
		}
		checksum := crc32.NewIEEE()
		for _, referenceNorm := range []float64{0, 150} {
			space := Space{Dimension: dimension, UsesNorms: referenceNorm > 0, Kernels: kernels}
			directionCount := uint32(referenceNorm) / 128 * 128
			sampler := NewTrainer(space, 0)
			for range listCount + groupCount + directionCount {
				sampler.AddVector(drawVector(nil))
			}
			header := definitionHeader{formatVersion, dimension, listCount, groupCount, directionCount, referenceNorm, false}
			encoded, err := (&definition{definitionHeader: header, centroids: sampler.sample}).encode()
			require.NoError(t, err)
			vectors := drawVectors(nil, drawVector, rowCount)
			x := buildIndex(t, space, encoded, vectors, listIndexes(rowCount))
			for effort := range EffortCount {
				query := Query{Vector: drawVector(nil), K: 100, Effort: effort, Visibility: newFullRowSet(rowCount)}
				if effort%2 == 1 {
					query.Matches = newFullRowSet(rowCount).encodeMatches()
				}
				for _, ranked := range searchRows(t, x, query, vectors) {
					require.NoError(t, binary.Write(checksum, binary.LittleEndian, ranked))
				}
			}
		}
		require.Equal(t, "dbf9c157", fmt.Sprintf("%08x", checksum.Sum32()), kernels.Name)
	}
}

// Each of the equal rows has to be looked up in one long list, so the plan of the matches gives up.
func TestFilteredSearchAmongDuplicates(t *testing.T) {
	const rowCount = 3000
	space := Space{Dimension: 2, Kernels: kernel.Supported()[0]}
	vectors := slices.Repeat([][]float32{{1, 2}}, rowCount)
	x := buildIndex(t, space, trainDefinition(t, space, rowCount, vectors), vectors, listIndexes(rowCount))
	rows := drawRowSet(rand.New(rand.NewPCG(5, 5)), rowCount, 0.1, 1)
	query := Query{Vector: []float32{2, 1}, K: 5, Visibility: rows, Matches: rows.encodeMatches()}
	require.Equal(t, rankEveryRow(x, query, vectors), searchRows(t, x, query, vectors))
}

func TestMalformedDefinitionsAreRefused(t *testing.T) {
	space := Space{Dimension: 3, Kernels: kernel.Supported()[0]}
	encoded := trainDefinition(t, space, 0, nil)
	buildIndex(t, space, encoded, [][]float32{{1, 2, 3}}, []uint32{0})
	for name, malformed := range map[string][]byte{
		"empty":            nil,
		"truncated":        encoded[:len(encoded)-1],
		"extended":         append(slices.Clone(encoded), 0),
		"lowest code":      append(slices.Clone(encoded[:len(encoded)-1]), 0x80),
		"later version":    append([]byte{formatVersion + 1}, encoded[1:]...),
		"other dimension":  trainDefinition(t, Space{Dimension: 4, Kernels: space.Kernels}, 0, nil),
		"different metric": trainDefinition(t, Space{Dimension: 3, UsesNorms: true, Kernels: space.Kernels}, 0, nil),
	} {
		_, err := NewIndex(t.Context(), space, malformed)
		require.ErrorIs(t, err, ErrInvalidDefinition, name)
	}
}

func TestSketchEstimatesTheScoreWithinItsMargin(t *testing.T) {
	const rowCount = 2000
	random := rand.New(rand.NewPCG(6, 6))
	space := Space{Dimension: 384, Kernels: kernel.Supported()[0]}
	draw := vectortest.NewClustered(384, 40, 0.5)
	vectors := drawVectors(random, draw, rowCount)
	x := buildIndex(t, space, trainDefinition(t, space, rowCount, vectors), vectors, listIndexes(rowCount))
	s := newSearcher(x)
	query := Query{Vector: draw(random), K: 1, Effort: 30, Matches: newFullRowSet(rowCount).encodeMatches()}
	s.probe.setVector(query.Vector)
	s.beginSearch(query)
	var cappedCount int
	var excessSum float32
	for row, sketchCap := range s.appendSketchCaps(nil, listIndexes(rowCount)) {
		excess := float32(sketchCap)/capUnit - computeScore(space, query.Vector, vectors[row])
		excessSum += excess
		if excess < 0 {
			cappedCount++
		}
	}
	// The margin is 2.25 standard deviations of about 0.035.
	require.Less(t, cappedCount, rowCount/25)
	require.InDelta(t, 0.08, excessSum/rowCount, 0.02)
}
