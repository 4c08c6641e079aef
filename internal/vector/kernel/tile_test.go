package kernel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawTiles returns tiles with small integer terms, so that every bound is exact, and the codes of each row.
func drawTiles(random *rand.Rand, tileCount, stepCount int) (Tiles, [][]byte) {
	tiles := Tiles{StepCount: stepCount}
	tiles.Data = make([]byte, tileCount*tiles.CountTileBytes())
	rows := make([][]byte, tileCount*TileRows)
	for row := range rows {
		// The root mean square stays near or below MaxTileCodeRMS.
		for range 2 * stepCount {
			rows[row] = append(rows[row], byte(random.IntN(8)+4), byte(random.IntN(2)*7+4), 7, 8)
		}
		rows[row][random.IntN(8*stepCount)] = byte(random.IntN(2) * 15)
		tiles.SetCodes(row, rows[row])
		terms := tiles.GetTerms(row)
		for _, column := range []*[TileRows]float32{&terms.Scales, &terms.Commons, &terms.Errors, &terms.Tails} {
			column[row%TileRows] = float32(random.IntN(7) - 3)
		}
	}
	return tiles, rows
}

// drawTileQuery returns a query along or against the codes of row, with the largest norm that set allows.
func drawTileQuery(random *rand.Rand, set *Set, row []byte) TileQuery {
	var squares float64
	for _, code := range row {
		squares += math.Pow(float64(code)-TileCodeBias, 2)
	}
	gain := min(set.GetTileQueryNormLimit(len(row))/math.Sqrt(squares), math.MaxInt8/TileCodeBias) * float64(1-2*random.IntN(2))
	query := TileQuery{Common: 3, Error: -5, Tail: 7, Gain: []float32{1, 0.125, 1.0 / 64, 1e30}[random.IntN(4)]}
	codeSum := 0.0
	for i, code := range row {
		query.Codes[i] = int8((float64(code) - TileCodeBias) * gain)
		codeSum += float64(query.Codes[i])
	}
	query.Offset = int32(-TileCodeBias * codeSum)
	return query
}

func TestScoreTilesMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const stride = 5*TileRows + 3
	for _, set := range Supported() {
		for _, stepCount := range []int{1, 5, 37, MaxTileDimensions / TileStepDimensions} {
			for queryCount := 1; queryCount <= 11; queryCount++ {
				tileCount := []int{1, 3, 5}[queryCount%3]
				source, rows := drawTiles(random, 1+tileCount, stepCount)
				tiles := Tiles{Data: make([]byte, len(source.Data)), StepCount: stepCount}
				for row := range rows {
					tiles.CopyRow(len(rows)-1-row, source, row)
				}
				queries := make([]TileQuery, queryCount)
				for i := range queries {
					queries[i] = drawTileQuery(random, set, rows[i])
				}
				bounds := make([]int16, queryCount*stride)
				set.ScoreTiles(tiles, TileRows, tileCount*TileRows-7, queries, bounds, stride)
				for i, query := range queries {
					for offset := range tileCount * TileRows {
						row := tileCount*TileRows - 1 - offset
						dot := query.Offset
						for j, code := range rows[row] {
							dot += int32(code) * int32(query.Codes[j])
						}
						terms, lane := source.GetTerms(row), row%TileRows
						expected := float32(dot)*terms.Scales[lane] + 3*terms.Commons[lane] - 5*terms.Errors[lane] + 7*terms.Tails[lane]
						rounded := min(max(math.RoundToEven(float64(expected)*float64(query.Gain)), math.MinInt16), math.MaxInt16)
						if actual := bounds[i*stride+offset]; float64(actual) != rounded {
							t.Fatalf("%s, %d steps, query %d of %d, row %d: bound %d, expected %v", set.Name, stepCount, i, queryCount, offset, actual, rounded)
						}
					}
				}
			}
		}
	}
}

func TestFoldMaximaAndSelectBoundsMatchDefinitions(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	bounds := make([]int16, 7*MaximaPadding)
	for i := range bounds {
		bounds[i] = int16(random.Uint32())
	}
	copy(bounds[40:], []int16{math.MinInt16, math.MaxInt16, 5})
	for _, set := range Supported() {
		for _, period := range []int{MaximaPadding, 3 * MaximaPadding, len(bounds)} {
			expected := slices.Clone(bounds[:period])
			for i, value := range bounds {
				expected[i%period] = max(expected[i%period], value)
			}
			maxima := make([]int16, period)
			set.FoldMaxima(maxima, bounds)
			require.Equal(t, expected, maxima, set.Name)
		}
		for _, limits := range [][2]int16{{math.MinInt16, math.MaxInt16}, {math.MinInt16, -32000}, {32000, math.MaxInt16}, {-300, 400}, {5, 5}} {
			var expected []Survivor
			for first := 0; first < len(bounds); first += TileRows {
				survivor := Survivor{Group: uint32(96 + first)}
				for row, value := range bounds[first:][:TileRows] {
					if limits[0] <= value && value <= limits[1] {
						survivor.Rows |= 1 << row
					}
				}
				if survivor.Rows != 0 {
					expected = append(expected, survivor)
				}
			}
			require.Equal(t, expected, set.SelectBounds(bounds, limits[0], limits[1], 96, make([]Survivor, len(bounds)/TileRows)), set.Name)
		}
	}
}

func TestMultiplyVectorMatchesDefinition(t *testing.T) {
	const rowCount, stride, length = 24, 52, 40
	random := rand.New(rand.NewPCG(2, 2))
	matrix := make([]float32, rowCount*stride)
	for i := range matrix {
		matrix[i] = float32(random.IntN(201) - 100)
	}
	vector := matrix[3:][:length]
	expected := make([]float32, rowCount)
	for row := range expected {
		for i, factor := range vector {
			expected[row] += factor * matrix[row*stride+i]
		}
	}
	for _, set := range Supported() {
		products := make([]float32, rowCount)
		set.MultiplyVector(products, matrix, stride, vector)
		require.Equal(t, expected, products, set.Name)
	}
}

// BenchmarkScoreTiles reports the multiply-adds per ns on tiles that are cached.
func BenchmarkScoreTiles(b *testing.B) {
	const stepCount, rowCount = 24, 256
	tiles, _ := drawTiles(rand.New(rand.NewPCG(3, 3)), rowCount/TileRows, stepCount)
	bounds := make([]int16, 8*rowCount)
	for _, set := range Supported() {
		for _, queryCount := range []int{1, 4, 8} {
			b.Run(fmt.Sprintf("%s/queries=%d", set.Name, queryCount), func(b *testing.B) {
				queries := make([]TileQuery, queryCount)
				for b.Loop() {
					set.ScoreTiles(tiles, 0, rowCount, queries, bounds, rowCount)
				}
				multiplyAddCount := b.N * queryCount * rowCount * stepCount * TileStepDimensions
				b.ReportMetric(float64(multiplyAddCount)/float64(b.Elapsed()), "multiply-adds/ns")
			})
		}
	}
}
