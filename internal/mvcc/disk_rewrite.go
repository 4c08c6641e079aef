package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// A node has at most maxNodeEntries entries, because it is searched linearly.
	maxNodeEntries = 64
	// A history block ends once it exceeds 1/historyBlockDivisor of a leaf's size.
	historyBlockDivisor = 8
	// Only reads with a lease need history, and only for a while, so it has a lower priority in the cache than its bucket.
	historyPriorityDivisor = 4
	// prefetchDistance is the number of elements by which the loads into the processor's cache precede a loop.
	prefetchDistance = 16
	// pauseInterval is the number of buckets between two calls of rewriter.pause.
	pauseInterval = 64
	// maxWindowCount bounds the buckets whose roots are read at once.
	maxWindowCount = 1024
)

// rewriter replaces the trees of buckets by copies in new segments. Each bucket may be rewritten once between two calls of
// publishAll, because its new root is not in the index before.
type rewriter struct {
	engine  *DiskEngine
	session DiskSession
	// pause lets other work run, and returns an error if the rewriter must stop.
	pause         func() error
	data, history segmentWriter
	// Versions that were superseded at or below floor, and tombstones at or below collectedTombstones, are left out.
	floor, collectedTombstones uint64
	// rememberedGeneration is that of the engine.
	rememberedGeneration uint64
	filter               RowFilter
	// No version of a block that is replaced now was or will be superseded below firstReplacement.
	firstReplacement uint64
	// victims are the segments whose blocks are rewritten even without changes.
	victims map[uint32]*segment
	// isCached says whether the bucket's new blocks enter the cache. They inherit the priority of its root.
	isCached     bool
	priority     int
	writtenBytes int64

	// roots are the changes of the index, and retiredKeys the cache keys of replaced blocks, that publishAll makes.
	roots       []footerItem
	retiredKeys []uint64

	// bucket is being rewritten. Its entries refer to memory, which only grows until the next bucket.
	bucket              uint64
	memory, payload     []byte
	entries, superseded []nodeEntry
}

func newRewriter(e *DiskEngine, retry func(write func() error) error, pause func() error) *rewriter {
	return &rewriter{
		engine:               e,
		session:              DiskSession{purpose: ReadForFlush},
		pause:                pause,
		data:                 segmentWriter{engine: e, retry: retry},
		history:              segmentWriter{engine: e, retry: retry, isHistory: true},
		rememberedGeneration: e.rememberedGeneration.Load(),
	}
}

// rewriteAll rewrites the buckets of changes, which must differ, and publishes them.
func (r *rewriter) rewriteAll(changes []bucketChanges) error {
	roots := make([]location, 0, min(len(changes), maxWindowCount))
	for len(changes) > 0 {
		roots = r.prefetchRoots(roots[:0], changes[:min(len(changes), maxWindowCount)])
		for index, root := range roots {
			if index%pauseInterval == 0 {
				if err := r.pause(); err != nil {
					return err
				}
			}
			if err := r.rewriteBucket(changes[index], root); err != nil {
				return err
			}
		}
		changes = changes[len(roots):]
	}
	return r.publishAll()
}

// prefetchRoots appends the roots of as many of changes as the session can read at once.
func (r *rewriter) prefetchRoots(roots []location, changes []bucketChanges) []location {
	e := r.engine
	r.session.Reset()
	for window := range slices.Chunk(changes, prefetchCount) {
		for _, change := range window {
			e.index.Prefetch(change.bucket)
		}
		for _, change := range window {
			roots = append(roots, location(e.index.Get(change.bucket)))
			e.prefetchSlot(roots[len(roots)-1])
		}
		for _, root := range roots[len(roots)-len(window):] {
			r.session.prefetchBlock(e.describeBlock(root))
		}
		if !r.session.hasRoom() {
			break
		}
	}
	return roots
}

func (r *rewriter) rewriteBucket(changes bucketChanges, root location) (err error) {
	r.bucket = changes.bucket
	r.memory = r.memory[:0]
	r.priority = 0
	wasCached := false
	if root != 0 {
		read := r.engine.describeBlock(root)
		r.priority, wasCached = r.engine.pool.cache.Prefetch(read.getCacheKey())
	}
	if r.victims != nil {
		r.isCached = wasCached
	} else if r.priority <= writerPriority {
		r.priority = 0
	}
	entries, height, err := r.rewriteNode(r.entries[:0], root, changes.versions, true)
	if err != nil {
		return err
	}
	r.entries = entries
	if len(entries) == 0 {
		return r.removeBucket(root)
	}
	for ; len(entries) > getMinEntryCount(height) && r.getWeight(entries) > r.engine.leafBytes; height++ {
		if entries, err = r.writeNodes(nil, entries, height); err != nil {
			return err
		}
	}
	written, err := r.writeNode(rootItem, entries, height)
	r.roots = append(r.roots, footerItem{bucket: r.bucket, location: written})
	return err
}

func (r *rewriter) removeBucket(root location) error {
	if root == 0 {
		return nil
	}
	r.roots = append(r.roots, footerItem{bucket: r.bucket})
	return r.addRemoval(r.bucket, root.getSegmentNumber())
}

// addRemoval writes a removalItem, which must stay for as long as a segment through lastRootSegment does.
func (r *rewriter) addRemoval(bucket uint64, lastRootSegment uint32) error {
	if err := r.prepareSegment(&r.data); err != nil {
		return err
	}
	r.data.addRemoval(bucket, lastRootSegment)
	return nil
}

// readNode returns the node at target, in r.memory, and the length of its block's payload.
func (r *rewriter) readNode(target location) (node []byte, payloadLength int, err error) {
	start := len(r.memory)
	r.memory, payloadLength, err = r.session.appendNode(r.memory, r.engine.describeBlock(target))
	return r.memory[start:], payloadLength, err
}

// rewriteNode appends to output the entries that replace those of the node at target, which is 0 for an empty bucket.
// The entries of a root may belong to a lower height.
func (r *rewriter) rewriteNode(
	output []nodeEntry, target location, versions []nodeEntry, isRoot bool,
) (_ []nodeEntry, height int, err error) {
	node := []byte{0}
	if target != 0 {
		var payloadLength int
		if node, payloadLength, err = r.readNode(target); err != nil {
			return nil, 0, err
		}
		read := r.engine.describeBlock(target)
		read.segment.garbageBytes += int64(getBlockSize(payloadLength) + footerItemBytes)
		lowerGeneration(&read.segment.oldestReplacement, max(r.firstReplacement, 1))
		r.retiredKeys = append(r.retiredKeys, read.getCacheKey())
	}
	height = int(node[0])
	if height == 0 {
		output, err = r.mergeLeaf(output, node[1:], versions)
		return output, 0, err
	}
	children, err := r.planChildren(node, versions)
	if err != nil {
		return nil, 0, err
	}
	// Neighbors are written together, which merges the nodes that have shrunk.
	var unwritten []nodeEntry
	for _, child := range children {
		if child.isRewritten {
			unwritten, _, err = r.rewriteNode(unwritten, child.entry.getChild(), child.versions, false)
		} else {
			output, err = r.writeNodes(output, unwritten, height-1)
			output = append(output, child.entry)
			unwritten = unwritten[:0]
		}
		if err != nil {
			return nil, 0, err
		}
	}
	if isRoot && len(output) == 0 {
		return unwritten, height - 1, nil
	}
	output, err = r.writeNodes(output, unwritten, height-1)
	return output, height, err
}

// childPlan is an entry of a node that is not a leaf, and the new versions of its child.
type childPlan struct {
	entry       nodeEntry
	versions    []nodeEntry
	isRewritten bool
}

// planChildren divides versions among the children of node, and prefetches those that are to be rewritten.
func (r *rewriter) planChildren(node []byte, versions []nodeEntry) (children []childPlan, err error) {
	var entry nodeEntry
	for rest := node[1:]; len(rest) > 0; {
		rest = entry.decodeNext(rest)
		children = append(children, childPlan{entry: entry})
	}
	for index := range children {
		child := &children[index]
		count := len(versions)
		if index+1 < len(children) {
			next := &children[index+1].entry
			count = sort.Search(count, func(index int) bool { return versions[index].compare(next.key, next.subkey) >= 0 })
		}
		child.versions = versions[:count]
		versions = versions[count:]
		child.isRewritten = count > 0
		if r.victims != nil {
			if child.isRewritten, err = r.hasVictim(child.entry.getChild(), int(node[0])-1); err != nil {
				return nil, err
			}
		}
		if child.isRewritten {
			r.session.prefetchBlock(r.engine.describeBlock(child.entry.getChild()))
		}
	}
	return children, nil
}

// hasVictim reports whether the subtree at target has a block in a victim. It reads no leaf, unless height is too large.
func (r *rewriter) hasVictim(target location, height int) (bool, error) {
	if isVictim := r.victims[target.getSegmentNumber()] != nil; isVictim || height == 0 {
		return isVictim, nil
	}
	start := len(r.memory)
	defer func() { r.memory = r.memory[:start] }()
	node, _, err := r.readNode(target)
	if err != nil || node[0] == 0 {
		return false, err
	}
	var entry nodeEntry
	for rest := node[1:]; len(rest) > 0; {
		rest = entry.decodeNext(rest)
		if isFound, err := r.hasVictim(entry.getChild(), int(node[0])-1); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

// mergeLeaf appends the newest entries of a leaf and of versions to output, and writes the history of the others.
func (r *rewriter) mergeLeaf(output []nodeEntry, encoded []byte, versions []nodeEntry) ([]nodeEntry, error) {
	start := len(output)
	var old nodeEntry
	hasOld := false
	for hasOld || len(encoded) > 0 || len(versions) > 0 {
		if !hasOld && len(encoded) > 0 {
			encoded = old.decodeNext(encoded)
			old.history = trimPointers(old.history, old.generation, r.floor)
			hasOld = true
		}
		if hasOld && (len(versions) == 0 || old.compare(versions[0].key, versions[0].subkey) < 0) {
			output = append(output, old)
			hasOld = false
			continue
		}
		newest := versions[0]
		count := countVersions(versions, newest.key, newest.subkey)
		r.superseded = append(r.superseded[:0], versions[1:count]...)
		var pointers []byte
		if hasOld && old.compare(newest.key, newest.subkey) == 0 {
			if old.generation < versions[count-1].generation {
				r.superseded = append(r.superseded, old)
			}
			pointers = old.history
			hasOld = false
		}
		for index := range r.superseded {
			r.filterVersion(&newest, &r.superseded[index])
		}
		var err error
		if newest.history, err = r.writeHistory(newest.generation, r.superseded, pointers); err != nil {
			return nil, err
		}
		output = append(output, newest)
		versions = versions[count:]
	}
	return output[:start+len(r.dropTombstones(r.filterEntries(output[start:])))], nil
}

// dropTombstones removes the collected tombstones of a leaf. It keeps a key's newest entry at or below the floor if that is
// above rememberedGeneration, so that ExportChanges has a version of the key. An export need not have a later entry.
func (r *rewriter) dropTombstones(entries []nodeEntry) []nodeEntry {
	keptCount := 0
	for rest := entries; len(rest) > 0; {
		count, newestIndex := 0, -1
		for ; count < len(rest) && bytes.Equal(rest[count].key, rest[0].key); count++ {
			if generation := rest[count].generation; generation <= r.floor && (newestIndex < 0 || generation > rest[newestIndex].generation) {
				newestIndex = count
			}
		}
		for index := range rest[:count] {
			entry := &rest[index]
			isCollected := entry.isTombstone() && entry.generation <= r.collectedTombstones
			isRemembered := index == newestIndex && entry.generation > r.rememberedGeneration
			if !isCollected || isRemembered {
				entries[keptCount] = *entry
				keptCount++
			} else if index == newestIndex {
				r.engine.forgottenGeneration.Store(max(r.engine.forgottenGeneration.Load(), entry.generation))
			}
		}
		rest = rest[count:]
	}
	return entries[:keptCount]
}

// writeHistory writes those of versions that the floor has not passed, and returns the pointers to them and to the older
// ones. versions has the newest first, and a version of endGeneration has superseded that.
func (r *rewriter) writeHistory(endGeneration uint64, versions []nodeEntry, pointers []byte) ([]byte, error) {
	getEnd := func(index int) uint64 {
		if index == 0 {
			return endGeneration
		}
		return versions[index-1].generation
	}
	for len(versions) > 0 && getEnd(len(versions)-1) <= r.floor {
		versions = versions[:len(versions)-1]
	}
	for len(versions) > 0 {
		first := len(versions)
		for byteCount := 0; first > 0 && byteCount < r.engine.leafBytes/historyBlockDivisor; byteCount += versions[first].getSize() {
			first--
		}
		parent, children, rest := adoptPointers(pointers, versions[len(versions)-1].generation)
		r.payload = appendField(r.payload[:0], children)
		for index := range versions[first:] {
			version := &versions[first+index]
			r.payload = appendChunkVersion(r.payload, nil, nil, version.value, version.generation, version.flags|flagSameKey)
		}
		var err error
		if parent.location, err = r.addBlock(&r.history, historyItem, getEnd(first)); err != nil {
			return nil, err
		}
		lowerGeneration(&r.history.segment.oldestReplacement, getEnd(len(versions)-1))
		start := len(r.memory)
		r.memory = append(parent.appendEncoding(r.memory), rest...)
		pointers = r.memory[start:]
		versions = versions[:first]
	}
	return pointers, nil
}

// getMinEntryCount returns the number of entries that a node takes whatever their size, so that each level has fewer.
func getMinEntryCount(height int) int { return min(height+1, 2) }

// getWeight returns the size of entries, where none counts for less than its share of a node with maxNodeEntries.
func (r *rewriter) getWeight(entries []nodeEntry) (weight int) {
	for index := range entries {
		weight += max(entries[index].getSize(), r.engine.leafBytes/maxNodeEntries)
	}
	return weight
}

// writeNodes writes entries as nodes of similar weight, and appends an entry for each to output.
func (r *rewriter) writeNodes(output, entries []nodeEntry, height int) ([]nodeEntry, error) {
	maxWeight := r.engine.leafBytes
	totalWeight := r.getWeight(entries)
	targetWeight := totalWeight / max((totalWeight+maxWeight-1)/maxWeight, 1)
	for len(entries) > 0 {
		count := min(getMinEntryCount(height), len(entries))
		for weight := r.getWeight(entries[:count]); count < len(entries) && weight < targetWeight; count++ {
			if weight += r.getWeight(entries[count : count+1]); weight > maxWeight {
				break
			}
		}
		written, err := r.writeNode(childItem, entries[:count], height)
		if err != nil {
			return nil, err
		}
		start := len(r.memory)
		r.memory = binary.LittleEndian.AppendUint64(r.memory, uint64(written))
		if generation := entries[0].getTombstoneGeneration(height); generation != 0 {
			r.memory = binary.AppendUvarint(r.memory, generation)
		}
		output = append(output, nodeEntry{
			key: entries[0].key, subkey: entries[0].subkey,
			value: r.memory[start:], generation: findNewestGeneration(entries[:count]),
		})
		entries = entries[count:]
	}
	return output, nil
}

func findNewestGeneration(entries []nodeEntry) (generation uint64) {
	for index := range entries {
		generation = max(generation, entries[index].generation)
	}
	return generation
}

func (r *rewriter) writeNode(kind itemKind, entries []nodeEntry, height int) (location, error) {
	r.payload = append(r.payload[:0], byte(height))
	for index := range entries {
		hasSameKey := index > 0 && bytes.Equal(entries[index].key, entries[index-1].key)
		r.payload = entries[index].appendEncoding(r.payload, hasSameKey)
	}
	written, err := r.addBlock(&r.data, kind, findNewestGeneration(entries))
	if err != nil {
		return 0, err
	}
	target := r.data.segment
	for index := range entries {
		entry := &entries[index]
		if generation := entry.getTombstoneGeneration(height); generation != 0 {
			lowerGeneration(&target.oldestTombstone, generation)
		}
		if entry.isTombstone() {
			target.tombstoneGeneration = max(target.tombstoneGeneration, entry.generation)
			target.tombstoneBytes += int64(entry.getSize())
			if kind == childItem && entry.generation > r.collectedTombstones {
				target.wideTombstoneCount++
			}
		}
	}
	return written, nil
}

// addBlock writes r.payload, and raises the generation of its segment.
func (r *rewriter) addBlock(w *segmentWriter, kind itemKind, generation uint64) (location, error) {
	if err := r.prepareSegment(w); err != nil {
		return 0, err
	}
	payload := r.payload
	if kind != historyItem {
		payload = w.compressor.compressNode(payload)
	}
	written, err := w.addBlock(kind, r.bucket, payload)
	if err != nil {
		return 0, err
	}
	w.segment.generation = max(w.segment.generation, generation)
	r.writtenBytes += int64(len(payload))
	if r.isCached {
		r.cacheBlock(w, written, payload)
	}
	return written, nil
}

// cacheBlock caches payload, which w has written last. It evicts others only for a bucket that has a priority.
func (r *rewriter) cacheBlock(w *segmentWriter, written location, payload []byte) {
	cache := r.engine.pool.cache
	if r.priority == 0 && !cache.HasRoom(len(payload)) {
		return
	}
	priority := r.priority
	if w.isHistory {
		priority /= historyPriorityDivisor
	}
	cache.Add(w.segment.getCacheKey(written.getOffset()), payload, priority)
	cache.PrefetchSlot(w.segment.getCacheKey(w.getOffset()))
}

// prepareSegment gives w a segment that is not full.
func (r *rewriter) prepareSegment(w *segmentWriter) error {
	if w.isFull() {
		if err := w.finishSegment(); err != nil {
			return err
		}
	}
	if w.segment != nil {
		return nil
	}
	return w.beginSegment(r.filter.Generation)
}

// publishAll finishes the open segments, and points the index to the new roots.
func (r *rewriter) publishAll() error {
	for _, w := range []*segmentWriter{&r.history, &r.data} {
		if err := w.finishSegment(); err != nil {
			return err
		}
	}
	for window := range slices.Chunk(r.roots, maxWindowCount) {
		r.engine.updateIndex(window)
		if err := r.pause(); err != nil {
			return err
		}
	}
	r.roots = r.roots[:0]
	err := r.evictBlocks(r.retiredKeys)
	r.retiredKeys = r.retiredKeys[:0]
	return err
}

func (r *rewriter) evictBlocks(cacheKeys []uint64) error {
	cache := r.engine.pool.cache
	for window := range slices.Chunk(cacheKeys, maxWindowCount) {
		for index, key := range window {
			cache.PrefetchSlot(window[min(index+prefetchDistance, len(window)-1)])
			cache.Prefetch(window[min(index+prefetchDistance/2, len(window)-1)])
			cache.Remove(key)
		}
		if err := r.pause(); err != nil {
			return err
		}
	}
	return nil
}

// updateIndex sets the root of each item's bucket to its location, and removes a bucket whose item has none.
func (e *DiskEngine) updateIndex(items []footerItem) {
	for index, item := range items {
		e.index.Prefetch(items[min(index+prefetchDistance, len(items)-1)].bucket)
		if item.location == 0 {
			e.index.Delete(item.bucket)
		} else {
			e.index.Set(item.bucket, uint64(item.location))
		}
	}
}

// abandon closes the segments that are unfinished after an error.
func (r *rewriter) abandon() {
	r.data.close()
	r.history.close()
}
