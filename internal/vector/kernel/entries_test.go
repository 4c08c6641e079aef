package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestMultiplyCodesMatchesNaiveSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, width := range []int{64, 384, maxStride} {
		query := slices.Repeat([]int16{MaxWideCode}, width)
		var rows []*int8
		var expected []CodeProducts
		for i := range query[:width/8] {
			query[i] = int16(random.IntN(2*MaxWideCode+1) - MaxWideCode)
		}
		for row := range 21 {
			// The first row has the largest sums.
			codes := slices.Repeat([]int8{-math.MaxInt8}, width)
			var sums CodeProducts
			for i := range codes {
				if row > 0 {
					codes[i] = int8(random.IntN(255) - 127)
				}
				sums.Dot += int32(codes[i]) * int32(query[i])
				sums.Squares += int32(codes[i]) * int32(codes[i])
			}
			rows = append(rows, &codes[0])
			expected = append(expected, sums)
		}
		for _, set := range Supported() {
			products := make([]CodeProducts, len(rows))
			set.MultiplyCodes(rows, query, products)
			require.Equal(t, expected, products, "%s, width %d", set.Name, width)
		}
	}
}

// The terms are arbitrary, so that the kernels must also agree where their arithmetic wraps.
func TestScanEntriesMatchesNaiveSums(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	drawTerm := func() int16 { return max(int16(random.Uint32()), -math.MaxInt16) }
	for _, width := range []int{64, 384, maxStride} {
		codes := make([]int16, width)
		for i := range codes {
			codes[i] = int16(random.IntN(2*MaxTableCode+1) - MaxTableCode)
		}
		tables := make([]byte, 4*width)
		magnitudeSum := FillTables(tables, codes)
		sumGain := drawTerm()
		var tasks []ScanTask
		var expected []int16
		for slotCount := range int16(BlockRows + 1) {
			memory := make([]uint64, CountEntryBlockBytes(width)/8)
			for i := range memory {
				memory[i] = random.Uint64()
			}
			block := (*EntryBlock)(unsafe.Pointer(&memory[0]))
			task := ScanTask{block, drawTerm(), drawTerm(), drawTerm() | 1<<14, slotCount}
			for slot := range BlockRows {
				block.SignWeights[slot] = drawTerm()
				block.CentroidWeights[slot] = drawTerm()
				var dot int32
				for i, code := range codes {
					dot += int32(code) * (2*int32(block.GetSigns(slot, width)[i/8*BlockRows]>>(i%8)&1) - 1)
				}
				value := multiplyFraction(block.SignWeights[slot], int16((dot+magnitudeSum)/2)*sumGain+task.SumOffset) +
					multiplyFraction(block.CentroidWeights[slot], task.CentroidScore)
				if slot >= int(slotCount) {
					value = math.MinInt16
				}
				expected = append(expected, min(value, task.Cap))
			}
			tasks = append(tasks, task)
		}
		for _, set := range Supported() {
			caps := make([]int16, len(expected))
			set.ScanEntries(tasks, tables, sumGain, caps)
			require.Equal(t, expected, caps, "%s, width %d", set.Name, width)
		}
	}
}

func TestSelectHighestKeysAcceptsRepeats(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 2000 {
		keys := make([]uint64, random.IntN(40))
		distinctCount := 1 + random.Uint64N(30)
		for i := range keys {
			keys[i] = math.MaxUint64 - random.Uint64N(distinctCount)
		}
		count := random.IntN(len(keys) + 1)
		sorted := slices.Sorted(slices.Values(keys))
		SelectHighestKeys(keys, count)
		require.ElementsMatch(t, sorted[len(keys)-count:], keys[:count])
	}
}

func TestSelectMembersSkipsUnusedSlotsAndHigherRows(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	members := []uint64{random.Uint64(), random.Uint64(), ^uint64(0), 0}
	var tasks []ScanTask
	var expectedSlots, expectedRows []uint32
	for index := range 100 {
		task := ScanTask{Block: new(EntryBlock), SlotCount: int16(1 + index%BlockRows)}
		for slot := range BlockRows {
			row := random.Uint32N(300) << (20 * (random.IntN(8) / 7))
			task.Block.Rows[slot] = row
			if slot < int(task.SlotCount) && row < 256 && members[row/64]>>(row%64)&1 == 1 {
				expectedSlots = append(expectedSlots, uint32(index*BlockRows+slot))
				expectedRows = append(expectedRows, row)
			}
		}
		tasks = append(tasks, task)
	}
	for _, set := range Supported() {
		slots, rows := set.SelectMembers(tasks, members, nil, nil)
		require.Equal(t, expectedSlots, slots, set.Name)
		require.Equal(t, expectedRows, rows, set.Name)
	}
}
