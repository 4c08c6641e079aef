package capped

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// blockRun is adjacent blocks of a list, of which only the last may have unused slots. Its first block and its entries
// are written before slotCount covers them.
type blockRun struct {
	first     *kernel.EntryBlock
	slotCount atomic.Int32
}

// entryList is an append-only sequence of entries. Its first usedRunCount runs have them, and an empty one follows.
type entryList struct {
	runs         []blockRun
	usedRunCount int
	entryCount   int
	// The last entry is in row lastBlock of blocks.
	blocks    *offheap.Table[byte]
	lastBlock uint32
}

// listTable holds lists of entries. One writer at a time may run beside any number of calls of appendTasks.
type listTable struct {
	width, blockBytes int
	// heads has the first of the runs that readers see for each list, or nil.
	heads []atomic.Pointer[blockRun]

	// The remaining fields belong to the writer.
	lists []entryList
	// New blocks are taken from blocks in order. Lists that have not been rewritten yet still use oldBlocks.
	blocks         *offheap.Table[byte]
	usedBlockCount uint32
	oldBlocks      []*offheap.Table[byte]
	chunkBytes     int
}

func newListTable(listCount, width, chunkBytes int) *listTable {
	return &listTable{
		width:      width,
		blockBytes: kernel.CountEntryBlockBytes(width),
		heads:      make([]atomic.Pointer[blockRun], listCount),
		lists:      make([]entryList, listCount),
		blocks:     offheap.NewTable[byte](kernel.CountEntryBlockBytes(width), chunkBytes),
		chunkBytes: chunkBytes,
	}
}

// reserveBlocks lets the writer use count further blocks.
func (t *listTable) reserveBlocks(count int) error {
	return t.blocks.Grow(int(t.usedBlockCount) + count)
}

// beginRewrite precedes a call of rewriteList for every list.
func (t *listTable) beginRewrite() {
	t.oldBlocks = append(t.oldBlocks, t.blocks)
	t.blocks = offheap.NewTable[byte](kernel.CountEntryBlockBytes(t.width), t.chunkBytes)
	t.usedBlockCount = 0
}

// releaseOldBlocks may be called once every list is rewritten, and the readers that began before have ended.
func (t *listTable) releaseOldBlocks() {
	for _, blocks := range t.oldBlocks {
		blocks.Release()
	}
	t.oldBlocks = nil
}

func (t *listTable) release() {
	t.releaseOldBlocks()
	t.blocks.Release()
}

// getBlock returns block index of a run.
func (t *listTable) getBlock(run *blockRun, index int) *kernel.EntryBlock {
	return (*kernel.EntryBlock)(unsafe.Add(unsafe.Pointer(run.first), index*t.blockBytes))
}

// addBlock gives a list, whose blocks are full, a reserved one.
func (t *listTable) addBlock(list *entryList) {
	number := t.usedBlockCount
	t.usedBlockCount++
	memory := t.blocks.GetRow(number)
	// The capacity of a row extends to the end of its chunk.
	isAdjacent := list.blocks == t.blocks && list.lastBlock+1 == number && cap(t.blocks.GetRow(number-1)) > t.blockBytes
	list.blocks = t.blocks
	list.lastBlock = number
	if isAdjacent {
		return
	}
	if list.usedRunCount+1 >= len(list.runs) {
		runs := make([]blockRun, 2*list.usedRunCount+2)
		for i := range list.usedRunCount {
			runs[i].first = list.runs[i].first
			runs[i].slotCount.Store(list.runs[i].slotCount.Load())
		}
		list.runs = runs
	}
	list.runs[list.usedRunCount].first = (*kernel.EntryBlock)(unsafe.Pointer(&memory[0]))
	list.usedRunCount++
}

// extendList may use one reserved block.
func (t *listTable) extendList(list *entryList, added *entry, row uint32) {
	if list.entryCount%kernel.BlockRows == 0 {
		t.addBlock(list)
	}
	run := &list.runs[list.usedRunCount-1]
	slot := int(run.slotCount.Load())
	added.store(t.getBlock(run, slot/kernel.BlockRows), slot%kernel.BlockRows, row)
	run.slotCount.Store(int32(slot + 1))
	list.entryCount++
}

func (t *listTable) publishList(list uint32) {
	t.heads[list].Store(unsafe.SliceData(t.lists[list].runs))
}

// addEntry may use one reserved block.
func (t *listTable) addEntry(list uint32, added *entry, row uint32) {
	t.extendList(&t.lists[list], added, row)
	t.publishList(list)
}

// rewriteList replaces a list by a copy, in adjacent blocks, of the entries whose rows isKept accepts.
func (t *listTable) rewriteList(list uint32, isKept func(row uint32) bool) error {
	if err := t.reserveBlocks(t.lists[list].entryCount/kernel.BlockRows + 1); err != nil {
		return err
	}
	var copied entryList
	var moved entry
	for _, old := range t.appendTasks(nil, list, kernel.ScanTask{}) {
		for slot, row := range old.Block.Rows[:old.SlotCount] {
			if isKept(row) {
				moved.load(old.Block, slot, t.width)
				t.extendList(&copied, &moved, row)
			}
		}
	}
	t.lists[list] = copied
	t.publishList(list)
	return nil
}

// prefetchList starts loading what appendTasks reads.
func (t *listTable) prefetchList(list uint32) {
	if head := t.heads[list].Load(); head != nil {
		arena.PrefetchValue(head)
	}
}

// appendTasks appends a copy of task for each block of list.
func (t *listTable) appendTasks(tasks []kernel.ScanTask, list uint32, task kernel.ScanTask) []kernel.ScanTask {
	for run := t.heads[list].Load(); run != nil; run = (*blockRun)(unsafe.Add(unsafe.Pointer(run), unsafe.Sizeof(*run))) {
		slotCount := int(run.slotCount.Load())
		if slotCount == 0 {
			break
		}
		first := len(tasks)
		tasks = slices.Grow(tasks, slotCount/kernel.BlockRows+1)[:first+(slotCount+kernel.BlockRows-1)/kernel.BlockRows]
		for index := range tasks[first:] {
			added := &tasks[first+index]
			added.Block = t.getBlock(run, index)
			added.CentroidScore = task.CentroidScore
			added.SumOffset = task.SumOffset
			added.Cap = task.Cap
			added.SlotCount = int16(min(slotCount-index*kernel.BlockRows, kernel.BlockRows))
		}
	}
	return tasks
}
