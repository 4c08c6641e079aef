package kernel

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// The kernels of this file use integers only, so every Set returns the same bits. The results of approximate searches
// depend on that. The width of a vector is a positive multiple of 64.

const (
	// MaxWideCode is the largest magnitude in the query of Set.MultiplyCodes, at which no sum overflows.
	MaxWideCode = 4095
	// MaxTableCode is the largest magnitude in the query of FillTables, at which two table entries fit a byte.
	MaxTableCode = 31
	// EntryBlockHeaderBytes is the size of an EntryBlock without its signs.
	EntryBlockHeaderBytes = int(unsafe.Sizeof(EntryBlock{}))

	// These are prefetch distances. The assembly kernels repeat them.
	codeLookaheadRows    = 8
	scanLookaheadTasks   = 4
	memberLookaheadTasks = 24
)

// CodeProducts are the dot products of a row with a query and with itself.
type CodeProducts struct{ Dot, Squares int32 }

// MultiplyCodes sets products[i] from the len(query) codes at rows[i], none of which is -128.
// It may use the spare capacity of rows.
func (s *Set) MultiplyCodes(rows []*int8, query []int16, products []CodeProducts) {
	count := len(rows)
	if count == 0 {
		return
	}
	for _, row := range rows[:min(count, codeLookaheadRows)] {
		Prefetch(unsafe.Pointer(row), len(query))
	}
	for range codeLookaheadRows {
		rows = append(rows, rows[count-1])
	}
	s.multiplyCodes(&rows[0], count, &query[0], len(query), &products[:count][0].Dot)
}

func multiplyCodesPortable(rows **int8, count int, query *int16, width int, products *int32) {
	values := unsafe.Slice(query, width)
	results := unsafe.Slice((*CodeProducts)(unsafe.Pointer(products)), count)
	for index, row := range unsafe.Slice(rows, count) {
		var sums CodeProducts
		for i, code := range unsafe.Slice(row, width) {
			sums.Dot += int32(code) * int32(values[i])
			sums.Squares += int32(code) * int32(code)
		}
		results[index] = sums
	}
}

// EntryBlock has BlockRows slots for entries, which are 1-bit codes. Their signs follow it in memory: BlockRows bytes
// for every 8 elements, one for each slot. The assembly kernels depend on its layout.
type EntryBlock struct {
	// The weights are fractions of 1<<15.
	SignWeights, CentroidWeights [BlockRows]int16
	Rows                         [BlockRows]uint32
}

// CountEntryBlockBytes returns the size of an EntryBlock with its signs.
func CountEntryBlockBytes(width int) int { return EntryBlockHeaderBytes + BlockRows*width/8 }

// GetRows returns b.Rows. It reads only their cache line, whereas the nil check of b.Rows reads the one before it too.
func (b *EntryBlock) GetRows() *[BlockRows]uint32 {
	return (*[BlockRows]uint32)(unsafe.Add(unsafe.Pointer(b), unsafe.Offsetof(b.Rows)))
}

// PrefetchRows starts loading b.Rows. It has no nil check, which would wait for the block.
func (b *EntryBlock) PrefetchRows() { Prefetch(unsafe.Pointer(b.GetRows()), 1) }

// GetSigns returns memory whose byte BlockRows*i has the signs of slot for the elements from 8*i on. A set bit is +1.
func (b *EntryBlock) GetSigns(slot, width int) []byte {
	signs := unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(b), EntryBlockHeaderBytes)), BlockRows*width/8)
	return signs[slot%8*2+slot/8:]
}

// ScanTask is a block and the terms of its list. The assembly kernels depend on its layout.
type ScanTask struct {
	Block                         *EntryBlock
	CentroidScore, SumOffset, Cap int16
	// SlotCount is the number of slots in use. The others may be written during a scan.
	SlotCount int16
}

// FillTables stores in tables, which has 4 bytes for each code, the 16 sums of every 4 codes. Each sum is raised by the
// magnitudes of the negative ones of its 4 codes. It returns the sum of all magnitudes.
// The tables of 32 codes are 64 bytes for the low nibbles of the signs, and then 64 for the high ones.
func FillTables(tables []byte, codes []int16) (magnitudeSum int32) {
	const everyByte = 0x0101010101010101
	for nibble := range len(codes) / 4 {
		four := (*[4]int16)(codes[4*nibble:])
		negativeSum := min(four[0], 0) + min(four[1], 0) + min(four[2], 0) + min(four[3], 0)
		magnitudeSum += int32(four[0] + four[1] + four[2] + four[3] - 2*negativeSum)
		// Every byte of the result is from 0 to 4*MaxTableCode, so the borrows between the terms cancel.
		low := uint64(-negativeSum)*everyByte + uint64(four[0])*0x0100010001000100 +
			uint64(four[1])*0x0101000001010000 + uint64(four[2])*0x0101010100000000
		table := (*[16]byte)(tables[nibble/8*128+nibble%2*64+nibble%8/2*16:])
		binary.LittleEndian.PutUint64(table[:], low)
		binary.LittleEndian.PutUint64(table[8:], low+uint64(four[3])*everyByte)
	}
	return magnitudeSum
}

// ScanEntries stores BlockRows values for each task in caps. With sum as the table entries that a slot's signs select,
// and in wrapping 16-bit arithmetic, the value of a slot in use is
//
//	min(SignWeight*(sum*sumGain + SumOffset) + CentroidWeight*CentroidScore, Cap)
//
// and that of any other slot is the lowest int16. No weight is the lowest int16. It may use the spare capacity of tasks.
func (s *Set) ScanEntries(tasks []ScanTask, tables []byte, sumGain int16, caps []int16) {
	count := len(tasks)
	if count == 0 {
		return
	}
	width := len(tables) / 4
	for _, task := range tasks[:min(count, scanLookaheadTasks)] {
		Prefetch(unsafe.Pointer(task.Block), CountEntryBlockBytes(width))
	}
	for range scanLookaheadTasks {
		tasks = append(tasks, tasks[count-1])
	}
	s.scanEntries((*byte)(unsafe.Pointer(&tasks[0])), count, &tables[0], width, sumGain, &caps[:count*BlockRows][0])
}

func multiplyFraction(fraction, value int16) int16 {
	return int16((int32(fraction)*int32(value) + 1<<14) >> 15)
}

func scanEntriesPortable(tasks *byte, count int, tables *byte, width int, sumGain int16, caps *int16) {
	sums := unsafe.Slice(tables, 4*width)
	results := unsafe.Slice((*[BlockRows]int16)(unsafe.Pointer(caps)), count)
	for index, task := range unsafe.Slice((*ScanTask)(unsafe.Pointer(tasks)), count) {
		for slot := range BlockRows {
			if slot >= int(task.SlotCount) {
				results[index][slot] = -1 << 15
				continue
			}
			var sum int16
			signs := task.Block.GetSigns(slot, width)
			for position := range width / 8 {
				table := sums[position/4*128+position%4*16:]
				sum += int16(table[signs[BlockRows*position]&15]) + int16(table[64+signs[BlockRows*position]>>4])
			}
			estimate := multiplyFraction(task.Block.SignWeights[slot], sum*sumGain+task.SumOffset) +
				multiplyFraction(task.Block.CentroidWeights[slot], task.CentroidScore)
			results[index][slot] = min(estimate, task.Cap)
		}
	}
}

// SelectMembers returns the slots in use of tasks whose rows have a set bit in members, and those rows. The number of a
// slot is BlockRows times the index of its task, plus its own. The last word of members is 0, and stands for all higher
// rows too. It reads one cache line of each block, and reuses the memory of slots and rows and the spare capacity of tasks.
func (s *Set) SelectMembers(tasks []ScanTask, members []uint64, slots, rows []uint32) (_, _ []uint32) {
	count := len(tasks)
	if count == 0 {
		return slots[:0], rows[:0]
	}
	for _, task := range tasks[:min(count, memberLookaheadTasks)] {
		task.Block.PrefetchRows()
	}
	for range memberLookaheadTasks {
		tasks = append(tasks, tasks[count-1])
	}
	slots = slices.Grow(slots[:0], count*BlockRows)[:1]
	rows = slices.Grow(rows[:0], count*BlockRows)[:1]
	memberCount := s.selectMembers((*byte)(unsafe.Pointer(&tasks[0])), count, &members[0], len(members), &slots[0], &rows[0])
	return slots[:memberCount], rows[:memberCount]
}

func selectMembersPortable(tasks *byte, count int, members *uint64, wordCount int, slots, rows *uint32) (memberCount int) {
	all := unsafe.Slice((*ScanTask)(unsafe.Pointer(tasks)), count+memberLookaheadTasks)
	words := unsafe.Slice(members, wordCount)
	selectedSlots, selectedRows := unsafe.Slice(slots, count*BlockRows), unsafe.Slice(rows, count*BlockRows)
	for index, task := range all[:count] {
		all[index+memberLookaheadTasks].Block.PrefetchRows()
		blockRows := task.Block.GetRows()[:task.SlotCount]
		var mask uint64
		for _, row := range slices.Backward(blockRows) {
			mask = 2*mask + words[min(int(row/64), wordCount-1)]>>(row%64)&1
		}
		for ; mask != 0; mask &= mask - 1 {
			slot := bits.TrailingZeros64(mask)
			selectedSlots[memberCount], selectedRows[memberCount] = uint32(index*BlockRows+slot), blockRows[slot]
			memberCount++
		}
	}
	return memberCount
}
