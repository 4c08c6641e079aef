package kernel

import (
	"fmt"
	"math"
	"math/rand/v2"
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
		f.panel.SetQuery(lane, f.queries[lane], int32(lane), float32(lane+1))
		f.panel.Thresholds[lane], f.panel.Maxima[lane] = float32(1000*lane), float32(math.Inf(-1))
	}
	return f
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
				rows, dots := make([]uint32, 7*lane, rowCount), make([]int32, rowCount)
				for i := range rows {
					rows[i] = uint32(i * 37 % rowCount)
				}
				set.DotRows(f.codes, rows, f.queries[lane], dots)
				for i, row := range rows {
					if expected := f.computeDot(int(row), lane); dots[i] != expected {
						t.Fatalf("%s stride %d row %d lane %d: dot %d, expected %d", set.Name, stride, row, lane, dots[i], expected)
					}
				}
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
			rows, dots := make([]uint32, rowCount), make([]int32, rowCount)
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
			measure("rows", 1, func() { set.DotRows(f.codes, rows, f.queries[2], dots) })
		}
	}
}
