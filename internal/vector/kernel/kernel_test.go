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
	queries [LaneCount][]int8
	panel   *Panel
	scales  []RowScale
	values  [][LaneCount]float32
	masks   []uint16
}

// newFixture returns random data. Row 0 and queries 0 and 1 hold the extreme codes.
func newFixture(set *Set, stride, rowCount int) *fixture {
	random := rand.New(rand.NewPCG(1, uint64(stride)))
	f := &fixture{
		stride: stride, codes: make([]byte, rowCount*stride), panel: NewPanel(stride),
		scales: make([]RowScale, rowCount), values: make([][LaneCount]float32, rowCount), masks: make([]uint16, rowCount),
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
		f.panel.SetQuery(lane, f.getQuery(lane))
		f.panel.Thresholds[lane], f.panel.Maxima[lane] = float32(1000*lane), float32(math.Inf(-1))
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
			f := newFixture(set, stride, rowCount)
			set.ScorePanel(f.codes, f.scales, f.panel, f.values, f.masks)
			for lane := range LaneCount {
				maximum := float32(math.Inf(-1))
				for row, scale := range f.scales {
					expected := float32(f.computeDot(row, lane)+int32(lane))*scale.Scale + scale.Radius*float32(lane+1)
					maximum = max(maximum, expected)
					if isSet := f.masks[row]>>lane&1 == 1; f.values[row][lane] != expected || isSet != (expected >= float32(1000*lane)) {
						t.Fatalf("%s stride %d row %d lane %d: value %v, mask %v, expected %v", set.Name, stride, row, lane, f.values[row][lane], isSet, expected)
					}
				}
				if f.panel.Maxima[lane] != maximum {
					t.Fatalf("%s stride %d lane %d: maximum %v, expected %v", set.Name, stride, lane, f.panel.Maxima[lane], maximum)
				}
				rows, values, masks := make([]uint32, 7*lane, rowCount), make([]float32, rowCount), make([]byte, rowCount/4)
				for i := range rows {
					rows[i] = uint32(i * 37 % rowCount)
				}
				set.ScoreRows(f.codes, f.scales, rows, f.getQuery(lane), f.panel.Thresholds[lane], values, masks)
				for i, row := range rows {
					if expected := f.values[row][lane]; values[i] != expected || uint16(masks[i/4]>>(i%4)&1) != f.masks[row]>>lane&1 {
						t.Fatalf("%s stride %d row %d lane %d: value %v, expected %v, or the masks differ", set.Name, stride, row, lane, values[i], expected)
					}
				}
			}
		}
	}
}

func TestScreenSketchesMatchesDefinition(t *testing.T) {
	const groupCount = 100
	for _, set := range Supported() {
		for _, width := range []int{16, 128, 4096} {
			f := newFixture(set, width, groupCount*BlockRows)
			sketches := make([]byte, groupCount*SketchBytes(width))
			groups, expected, actual := make([]uint32, groupCount), make([]int32, groupCount), make([]int32, groupCount)
			for i := range f.codes {
				f.codes[i] %= 4
			}
			for i := range groups {
				group := i * 37 % groupCount
				groups[i], expected[i] = uint32(group), math.MinInt32
				for row := range BlockRows {
					SetSketchLevels(sketches[group*SketchBytes(width):], row, f.codes[(group*BlockRows+row)*width:][:width])
					expected[i] = max(expected[i], f.computeDot(group*BlockRows+row, 2))
				}
			}
			if set.ScreenSketches(sketches, groups, f.queries[2], actual); !slices.Equal(actual, expected) {
				t.Fatalf("%s width %d: maxima %v, expected %v", set.Name, width, actual, expected)
			}
		}
	}
}

func TestSelectClustersMatchesDefinition(t *testing.T) {
	const count = 256
	random := rand.New(rand.NewPCG(3, 3))
	var projections, lengths, residuals [count]float32
	var alignments [count]int8
	for i := range count {
		projections[i], lengths[i], residuals[i], alignments[i] = float32(random.IntN(200)-100), float32(random.IntN(9)), float32(random.IntN(4)), int8(i)
	}
	for _, set := range Supported() {
		var masks [count / 8]byte
		set.SelectClusters(projections[:], lengths[:], residuals[:], alignments[:], 2, 30, 0, masks[:])
		for i := range count {
			if bound := projections[i]*lengths[i] + residuals[i]*(2*float32(alignments[i])+30); (bound >= 0) != (masks[i/8]>>(i%8)&1 == 1) {
				t.Fatalf("%s: wrong bit %d for bound %v", set.Name, i, bound)
			}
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
	const rowCount = 128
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
			measure("panel", LaneCount, func() { set.ScorePanel(f.codes, f.scales, f.panel, f.values, f.masks) })
			measure("rows", 1, func() { set.ScoreRows(f.codes, f.scales, rows, f.getQuery(2), 0, values, masks) })
		}
	}
}
