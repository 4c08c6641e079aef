package capped

import (
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// blockReference is a block of a list. Its block and its entries are written before slotCount covers them.
type blockReference struct {
	block     *kernel.EntryBlock
	slotCount atomic.Int32
}

// entryList is an append-only sequence of entries. Its references are full blocks, and then at least one that is not.
type entryList struct {
	references []blockReference
	entryCount int
}

// listTable holds lists of entries. One writer at a time may run beside any number of calls of appendTasks.
type listTable struct {
	width int
	// heads has the first of the references that readers see for each list, or nil.
	heads []atomic.Pointer[blockReference]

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
		heads:      make([]atomic.Pointer[blockReference], listCount),
		lists:      make([]entryList, listCount),
		blocks:     offheap.NewTable[byte](kernel.CountEntryBlockBytes(width), chunkBytes),
		chunkBytes: chunkBytes,
	}
}

// reserveBlocks lets the writer use count further blocks.
func (t *listTable) reserveBlocks(count int) error {
	return t.blocks.Grow(int(t.usedBlockCount) + count)
}

func (t *listTable) takeBlock() *kernel.EntryBlock {
	t.usedBlockCount++
	return (*kernel.EntryBlock)(unsafe.Pointer(&t.blocks.GetRow(t.usedBlockCount - 1)[0]))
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

// extendList may use one reserved block.
func (t *listTable) extendList(list *entryList, added *entry, row uint32) {
	index := list.entryCount / kernel.BlockRows
	slot := list.entryCount % kernel.BlockRows
	if index+1 >= len(list.references) {
		references := make([]blockReference, len(list.references)*3/2+4)
		for i := range index {
			references[i].block = list.references[i].block
			references[i].slotCount.Store(kernel.BlockRows)
		}
		list.references = references
	}
	reference := &list.references[index]
	if slot == 0 {
		reference.block = t.takeBlock()
	}
	added.store(reference.block, slot, row)
	reference.slotCount.Store(int32(slot + 1))
	list.entryCount++
}

func (t *listTable) publishList(list uint32) {
	t.heads[list].Store(unsafe.SliceData(t.lists[list].references))
}

// addEntry may use one reserved block.
func (t *listTable) addEntry(list uint32, added *entry, row uint32) {
	t.extendList(&t.lists[list], added, row)
	t.publishList(list)
}

// rewriteList replaces a list by a copy, in adjacent blocks, of the entries whose rows isKept accepts.
func (t *listTable) rewriteList(list uint32, isKept func(row uint32) bool) error {
	old := t.lists[list]
	if err := t.reserveBlocks(old.entryCount/kernel.BlockRows + 1); err != nil {
		return err
	}
	copied := entryList{references: make([]blockReference, old.entryCount/kernel.BlockRows+2)}
	var moved entry
	for index := range old.entryCount {
		block := old.references[index/kernel.BlockRows].block
		slot := index % kernel.BlockRows
		if isKept(block.Rows[slot]) {
			moved.load(block, slot, t.width)
			t.extendList(&copied, &moved, block.Rows[slot])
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
	for reference := t.heads[list].Load(); reference != nil; {
		slotCount := int16(reference.slotCount.Load())
		if slotCount > 0 {
			// Copying task after storing its fields would stall on store forwarding.
			tasks = append(tasks, task)
			added := &tasks[len(tasks)-1]
			added.Block = reference.block
			added.SlotCount = slotCount
		}
		if slotCount < kernel.BlockRows {
			break
		}
		reference = (*blockReference)(unsafe.Add(unsafe.Pointer(reference), unsafe.Sizeof(*reference)))
	}
	return tasks
}
