package kernel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

type fixture struct {
	stride  int
	codes   []byte
	queries [2 * LaneCount][]int8
	pair    *PanelPair
	scales  []RowScale
	scores  PanelScores
}

// newFixture returns random data. Row 0 and queries 0 and 1 hold the extreme codes.
func newFixture(set *Set, stride, rowCount int) *fixture {
	random := rand.New(rand.NewPCG(1, uint64(stride)))
	f := &fixture{
		stride: stride, codes: make([]byte, rowCount*stride), pair: NewPanelPair(stride),
		scales: make([]RowScale, rowCount),
	}
	for i := range f.codes {
		if f.codes[i] = byte(random.Uint32()); i < stride {
			f.codes[i] = 255
		}
	}
	for row := range f.scales {
		f.scales[row] = RowScale{Scale: float32(int(1) << (row % 3)), Radius: float32(row)}
	}
	for lane := range f.queries {
		f.queries[lane] = make([]int8, stride)
		for i := range stride {
			if f.queries[lane][i] = int8(random.IntN(2*set.QueryLimit+1) - set.QueryLimit); lane < 2 {
				f.queries[lane][i] = int8(set.QueryLimit * (1 - 2*lane))
			}
		}
		f.pair.SetQuery(lane, f.getQuery(lane))
		f.pair.Lanes[lane/LaneCount].Thresholds[lane%LaneCount] = float32(1000 * lane)
	}
	return f
}

func (f *fixture) getQuery(lane int) Query {
	return Query{Codes: f.queries[lane], Offset: int32(lane), Factor: float32(lane + 1)}
}

func (f *fixture) computeDot(row, lane int) (dot int32) {
	for i, code := range f.queries[lane] {
		dot += int32(code) * int32(f.codes[row*f.stride+i])
	}
	return dot
}

func TestIntegerKernelsMatchDefinition(t *testing.T) {
	const rowCount = 112
	for _, set := range Supported() {
		for _, stride := range []int{64, 128, 768, 4096} {
			for panelCount := 1; panelCount <= 2; panelCount++ {
				f := newFixture(set, stride, rowCount)
				set.ScorePanels(f.codes, f.scales, f.pair, panelCount, &f.scores)
				for lane := range panelCount * LaneCount {
					threshold, expected := float32(1000*lane), make([]float32, rowCount)
					for row, scale := range f.scales {
						expected[row] = float32(f.computeDot(row, lane)+int32(lane))*scale.Scale + scale.Radius*float32(lane+1)
						value, isSet := f.scores.Values[lane/LaneCount][row][lane%LaneCount], f.scores.Masks[lane/LaneCount][row]>>(lane%LaneCount)&1 == 1
						if value != expected[row] || isSet != (value >= threshold) {
							t.Fatalf("%s stride %d row %d lane %d: value %v, mask %v, expected %v", set.Name, stride, row, lane, value, isSet, expected[row])
						}
					}
					rows, values, masks := make([]uint32, 7*lane%rowCount, rowCount), make([]float32, rowCount), make([]byte, rowCount/4)
					for i := range rows {
						rows[i] = uint32(i * 37 % rowCount)
					}
					set.ScoreRows(f.codes, f.scales, rows, f.getQuery(lane), threshold, values, masks)
					for i, row := range rows {
						if values[i] != expected[row] || (masks[i/4]>>(i%4)&1 == 1) != (expected[row] >= threshold) {
							t.Fatalf("%s stride %d row %d lane %d: value %v, expected %v, or the mask is wrong", set.Name, stride, row, lane, values[i], expected[row])
						}
					}
				}
			}
		}
	}
}

// The bound must hold, and be within a small fraction of the largest possible dot product.
func TestScreenSketchesBoundsTheDotProduct(t *testing.T) {
	const groupCount = 40
	for _, set := range Supported() {
		for _, dimension := range []int{32, 128, 4096} {
			random := rand.New(rand.NewPCG(4, uint64(dimension)))
			values, magnitudeSum := make([]float64, dimension), 0.0
			for i := range values {
				// Equal magnitudes give the largest sums of table entries.
				if values[i] = random.NormFloat64(); dimension == 4096 {
					values[i] = math.Copysign(1, values[i])
				}
				magnitudeSum += math.Abs(values[i])
			}
			query := SketchQuery{Factor: 3}
			query.SetVector(values)
			sketches, signs := make([]byte, groupCount*BlockRows*SignBytes(dimension)), make([]byte, SignBytes(dimension))
			groups, bases, scales := make([]uint32, groupCount), make([]float32, groupCount), make([]RowScale, groupCount)
			var exact [groupCount][BlockRows]float64
			for i := range groups {
				group := i * 37 % groupCount
				groups[i], bases[i], scales[group] = uint32(group), float32(i), RowScale{Scale: float32(1 + i%2), Radius: float32(i % 5)}
				for row := range BlockRows {
					clear(signs)
					dot := 0.0
					for j, value := range values {
						isSet := value > 0 == (random.IntN(BlockRows-1) < row)
						if dot -= value; isSet {
							signs[j/8], dot = signs[j/8]|1<<(j%8), dot+2*value
						}
					}
					SetSketchRow(sketches[group*BlockRows*len(signs):], row, signs)
					exact[i][row] = float64(i) + float64(1+i%2)*dot + float64(3*(i%5))
				}
			}
			survivors := make([]Survivor, groupCount)
			for threshold := -2 * magnitudeSum; threshold < 2*magnitudeSum; threshold += magnitudeSum / 50 {
				var masks [groupCount]uint32
				for _, survivor := range survivors[:set.ScreenSketches(sketches, scales, groups, bases, &query, float32(threshold), survivors)] {
					masks[slices.Index(groups, survivor.Group)] = survivor.Rows
				}
				for i := range groups {
					for row, value := range exact[i] {
						if isSet := masks[i]>>row&1 == 1; !isSet && value >= threshold+1e-5*magnitudeSum || isSet && value < threshold-0.1*magnitudeSum {
							t.Fatalf("%s dimension %d: bit %v for value %v and threshold %v", set.Name, dimension, isSet, value, threshold)
						}
					}
				}
			}
		}
	}
}

func TestProjectRowsMatchesDefinition(t *testing.T) {
	const directionCount = 70
	for _, set := range Supported() {
		for _, stride := range []int{64, 768} {
			f := newFixture(&Set{QueryLimit: CommonQueryLimit}, stride, BlockRows)
			var directions Directions
			getNorm := func(index int) float32 { return float32(int(1) << (index % 7)) }
			for i := range directionCount {
				set.AppendDirection(&directions, f.getQuery(i%LaneCount), float64(getNorm(i)))
			}
			for rowCount := 1; rowCount <= BlockRows; rowCount++ {
				expected, actual := make([]float32, directionCount), make([]float32, directions.CountPadded())
				for i := range expected {
					expected[i] = float32(math.Inf(-1))
					for row, scale := range f.scales[:rowCount] {
						expected[i] = max(expected[i], float32(f.computeDot(row, i%LaneCount)+int32(i%LaneCount))/getNorm(i)*scale.Scale+scale.Radius)
					}
				}
				if highest := set.ProjectRows(f.codes, f.scales[:rowCount], &directions, actual); highest != slices.Max(expected) || !slices.Equal(actual[:directionCount], expected) {
					t.Fatalf("%s stride %d, %d rows: highest %v and maxima %v, expected %v", set.Name, stride, rowCount, highest, actual, expected)
				}
			}
		}
	}
}

func TestQuantizeAlignmentsRoundsUpAndClamps(t *testing.T) {
	projections := []float32{1, 1.01, 0.99, -1.3, 64.4, 70, 1e30, -1e30}
	for _, set := range Supported() {
		alignments, maxima := make([]int8, 8), slices.Repeat([]int8{-1}, 8)
		set.QuantizeAlignments(projections, slices.Repeat([]float32{1}, 8), 2, alignments, maxima)
		if !slices.Equal(alignments, []int8{0, 1, 0, -4, 127, 127, 127, -128}) || !slices.Equal(maxima, []int8{0, 1, 0, -1, 127, 127, 127, -1}) {
			t.Fatalf("%s: alignments %v, maxima %v", set.Name, alignments, maxima)
		}
	}
}

func TestClusterAndGroupBoundsMatchDefinition(t *testing.T) {
	const clusterCount = 256
	random := rand.New(rand.NewPCG(3, 3))
	terms, firstGroups := BoundTerms{Along: 2, Across: 30}, []uint32{0}
	for i := range clusterCount {
		terms.Projections, terms.Lengths = append(terms.Projections, float32(random.IntN(200)-100)), append(terms.Lengths, float32(random.IntN(9)))
		firstGroups = append(firstGroups, firstGroups[i]+[]uint32{0, 1, 3, 8, 9, 259}[random.IntN(6)])
	}
	size := firstGroups[clusterCount] + GroupPadding
	residuals, alignments := make([]float32, size), make([]int8, size)
	groupResiduals, clusterResiduals := make([]byte, size), slices.Repeat([]float32{math.MaxUint8}, clusterCount)
	for i := range size {
		residuals[i], alignments[i] = float32(random.IntN(4)), int8(i)
		groupResiduals[i] = byte(residuals[i])
	}
	computeBase := func(cluster, index uint32) float32 {
		return terms.Projections[cluster]*terms.Lengths[cluster] + residuals[index]*2*float32(alignments[index])
	}
	for _, set := range Supported() {
		var masks [clusterCount / 8]byte
		set.SelectClusters(&terms, residuals, alignments, 0, masks[:])
		var clusters, expectedGroups []uint32
		var expectedBases []float32
		for i := range uint32(clusterCount) {
			if bound := computeBase(i, i) + 30*residuals[i]; (bound >= 0) != (masks[i/8]>>(i%8)&1 == 1) {
				t.Fatalf("%s: wrong bit %d for bound %v", set.Name, i, bound)
			}
			if i%3 == 1 {
				continue
			}
			clusters = append(clusters, i)
			for group := firstGroups[i]; group < firstGroups[i+1]; group++ {
				if base := computeBase(i, group); base+30*residuals[group] >= 0 {
					expectedGroups, expectedBases = append(expectedGroups, group), append(expectedBases, base)
				}
			}
		}
		groups, bases := make([]uint32, size), make([]float32, size)
		count := set.ListGroups(&terms, clusters, firstGroups, clusterResiduals, groupResiduals, alignments, 0, groups, bases)
		if !slices.Equal(groups[:count], expectedGroups) || !slices.Equal(bases[:count], expectedBases) {
			t.Fatalf("%s: %d groups, expected %d, or their elements differ", set.Name, count, len(expectedGroups))
		}
	}
}

// The values are small multiples of 1/8, so that every sum is exact.
func TestVectorPreparationMatchesDefinition(t *testing.T) {
	const length = 48
	random := rand.New(rand.NewPCG(5, 5))
	narrow, center := make([]float32, length), make([]float32, length)
	for i := range narrow {
		narrow[i], center[i] = float32(random.IntN(400)-200)/8, float32(2*random.IntN(100)-99)/8
	}
	narrow[29] = -42
	expectedCodes, expectedSigns, expectedSums := make([]int8, length), make([]byte, length/8), [5]float64{}
	for i, value := range narrow {
		code, difference := math.RoundToEven(3*float64(value)), 2*float64(value)-3*float64(center[i])
		for j, term := range []float64{code, code * code, math.Pow(3*float64(value)-code, 2), difference * difference, math.Abs(difference)} {
			expectedSums[j] += term
		}
		if expectedCodes[i] = int8(code); difference > 0 {
			expectedSigns[i/8] |= 1 << (i % 8)
		}
	}
	for _, set := range Supported() {
		wide, codes, signs, sums := make([]float64, length), make([]int8, length), slices.Repeat([]byte{0x55}, length/8), [5]float64{}
		largest := set.Widen(wide, narrow)
		sums[0], sums[1], sums[2] = set.Quantize(wide, 3, codes)
		sums[3], sums[4] = set.SubtractCenter(wide, 2, center, 3, signs)
		if largest != 42 || sums != expectedSums || !slices.Equal(codes, expectedCodes) || !slices.Equal(signs, expectedSigns) {
			t.Fatalf("%s: largest %v and sums %v, expected 42 and %v, or the codes or signs differ", set.Name, largest, sums, expectedSums)
		}
	}
}

func TestDotExactIsBitIdentical(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for trial := range 2000 {
		length := ExactWidth * (1 + random.IntN(64))
		left, right := make([]float64, length), make([]float32, length)
		drawValue := func() float32 { return float32(math.Ldexp(random.NormFloat64(), -random.IntN(1+trial%150))) }
		for i := range left {
			left[i], right[i] = float64(drawValue()), drawValue()
		}
		expected := portableSet.DotExact(left, right)
		for _, set := range Supported() {
			if actual := set.DotExact(left, right); math.Float64bits(actual) != math.Float64bits(expected) {
				t.Fatalf("%s length %d: %v, expected %v", set.Name, length, actual, expected)
			}
		}
	}
}

// BenchmarkKernels reports multiply-adds per nanosecond on cached rows.
func BenchmarkKernels(b *testing.B) {
	const rowCount = ChunkRows
	for _, set := range Supported() {
		for _, stride := range []int{128, 768} {
			f := newFixture(set, stride, rowCount)
			rows, values, masks := make([]uint32, rowCount), make([]float32, rowCount), make([]byte, rowCount/4)
			for i := range rows {
				rows[i] = uint32(i)
			}
			measure := func(name string, laneCount int, call func()) {
				b.Run(fmt.Sprintf("%s/%s/%d", name, set.Name, stride), func(b *testing.B) {
					for b.Loop() {
						call()
					}
					b.ReportMetric(float64(b.N*rowCount*stride*laneCount)/float64(b.Elapsed()), "madd/ns")
				})
			}
			measure("panel", LaneCount, func() { set.ScorePanels(f.codes, f.scales, f.pair, 1, &f.scores) })
			measure("pair", 2*LaneCount, func() { set.ScorePanels(f.codes, f.scales, f.pair, 2, &f.scores) })
			var sketchQuery SketchQuery
			sketchQuery.SetVector(make([]float64, stride))
			groups, survivors := rows[:rowCount/2], make([]Survivor, rowCount)
			measure("sketches", BlockRows/2, func() { set.ScreenSketches(f.codes, f.scales, groups, values, &sketchQuery, 0, survivors) })
			var directions Directions
			for range rowCount {
				set.AppendDirection(&directions, f.getQuery(2), 1)
			}
			measure("projection", BlockRows, func() { set.ProjectRows(f.codes, f.scales[:BlockRows], &directions, values) })
			measure("rows", 1, func() { set.ScoreRows(f.codes, f.scales, rows, f.getQuery(2), 0, values, masks) })
		}
	}
}
