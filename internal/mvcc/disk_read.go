package mvcc

import (
	"bytes"
	"errors"
)

// readAheadCount is the number of children that a scan reads at once.
const readAheadCount = 16

// errStop ends a visit without an error.
var errStop = errors.New("mvcc: the visit is complete")

// subkeySpan selects the entries from (key, start) on. It ends with the subkeys of key that begin with prefix, which must not be
// above start.
type subkeySpan struct {
	key, start, prefix []byte
	// bucket is that of key. Only memtables need it.
	bucket uint64
	// isPoint makes the span end after (key, start), and isUnbounded with the bucket.
	isPoint, isUnbounded bool
}

// hasSubkey reports whether the span reaches a subkey of its key that is not below its start.
func (s *subkeySpan) hasSubkey(subkey []byte) bool {
	if s.isPoint {
		return bytes.Equal(subkey, s.start)
	}
	return bytes.HasPrefix(subkey, s.prefix)
}

// reaches reports whether the span has an entry that is not below its start.
func (s *subkeySpan) reaches(entry *nodeEntry) bool {
	return s.isUnbounded || (bytes.Equal(entry.key, s.key) && s.hasSubkey(entry.subkey))
}

// readScratch is the memory of a session's read in progress.
type readScratch struct {
	span subkeySpan
	// levels has the nodes from the root to the current leaf.
	levels []*treeLevel
	// steps is a buffer of appendNode.
	steps []byte
	// history is the current history block, and superseded a version of it.
	history    []byte
	superseded nodeEntry
	// cursors has an element for each memtable of the view.
	cursors     [2]memtableCursor
	startSubkey []byte
	// leafBytes is the size of the leaf that was visited last, and laterEntries follow the one that is being visited.
	leafBytes    int
	laterEntries []byte
}

// treeLevel is a node and its current entry. The node is the block of cacheKey.
type treeLevel struct {
	cacheKey uint64
	node     []byte
	entry    nodeEntry
}

func (s *readScratch) getScratchBytes() int {
	byteCount := cap(s.history) + cap(s.cursors[0].buffer) + cap(s.cursors[1].buffer)
	for _, level := range s.levels {
		byteCount += cap(level.node)
	}
	return byteCount
}

// sessionReader is a Reader whose reads belong to a session.
type sessionReader struct {
	*DiskEngine
	session *DiskSession
}

// Bind returns a Reader of engine that reads through s. It is valid until Reset.
func (s *DiskSession) Bind(engine *DiskEngine) Reader {
	s.readers = append(s.readers, sessionReader{engine, s})
	return &s.readers[len(s.readers)-1]
}

func (r *sessionReader) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	return r.session.get(r.DiskEngine, key, subkey, generation, buffer)
}

func (r *sessionReader) Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (bool, error) {
	return r.session.scan(r.DiskEngine, key, generation, &options, rows)
}

func (r *sessionReader) Prefetch(key []byte, stage PrefetchStage) {
	r.session.prefetchKey(r.DiskEngine, key, stage)
}

// Get implements Reader.
func (e *DiskEngine) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	s := sessionPool.Get().(*DiskSession)
	defer s.releaseToPool()
	return s.get(e, key, subkey, generation, buffer)
}

// Scan implements Reader.
func (e *DiskEngine) Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (bool, error) {
	s := sessionPool.Get().(*DiskSession)
	defer s.releaseToPool()
	return s.scan(e, key, generation, &options, rows)
}

// Prefetch implements Reader, for the memtables only. See DiskSession.Bind and Preload.
func (e *DiskEngine) Prefetch(key []byte, stage PrefetchStage) {
	e.prefetchMemtables(key, e.hashKey(key), stage)
}

func (e *DiskEngine) prefetchMemtables(key []byte, bucket uint64, stage PrefetchStage) {
	view := e.view.Load()
	if view == nil {
		return
	}
	for _, table := range view.memtables {
		if table.mayHaveBucket(bucket) {
			table.engine.Prefetch(key, stage)
		}
	}
}

// prefetchKey covers the slots of the index and of the cache. The block is a third miss, which prefetchRoots covers.
func (s *DiskSession) prefetchKey(e *DiskEngine, key []byte, stage PrefetchStage) {
	bucket := e.hashKey(key)
	e.prefetchMemtables(key, bucket, stage)
	if stage == prefetchBucket {
		e.index.Prefetch(bucket)
	} else if read := e.describeBlock(location(e.index.Get(bucket))); read.segment != nil {
		e.pool.cache.PrefetchSlot(read.getCacheKey())
		s.roots = append(s.roots, read)
	}
}

// prefetchRoots begins each read. It completes the calls of prefetchKey since the previous one.
func (s *DiskSession) prefetchRoots() {
	for _, read := range s.roots {
		s.prefetchBlock(read)
	}
	s.clearRoots()
}

func (s *DiskSession) clearRoots() {
	clear(s.roots)
	s.roots = s.roots[:0]
}

// runRead calls read until it has found every segment and memtable that it needs, and validates its result.
func (e *DiskEngine) runRead(generation uint64, read func(view *diskView) error) error {
	for {
		view, err := e.getView()
		if err != nil {
			return err
		}
		err = read(view)
		// Close empties the index, and history below the floor may be gone.
		if e.view.Load() == nil {
			return ErrClosed
		}
		if err := e.checkFloor(generation); err != nil {
			return err
		}
		if !errors.Is(err, errStale) {
			return err
		}
		if e.view.Load() == view {
			return e.recordDamage(0, "a block refers to a segment that the manifest lacks")
		}
	}
}

func (s *DiskSession) get(e *DiskEngine, key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	found, err := s.findVersion(e, key, subkey, generation)
	if err != nil || found == nil || found.isTombstone() {
		return buffer, 0, err
	}
	return append(buffer, found.value...), found.generation, nil
}

// findVersion returns the version of (key, subkey) that generation sees, or nil. It is valid until the next read.
func (s *DiskSession) findVersion(e *DiskEngine, key, subkey []byte, generation uint64) (found *nodeEntry, err error) {
	s.prefetchRoots()
	span := subkeySpan{key: key, start: subkey, bucket: e.hashKey(key), isPoint: true}
	err = e.runRead(generation, func(view *diskView) error {
		s.span = span
		found, err = s.findVersionInView(e, view, generation)
		return err
	})
	return found, err
}

// findVersionInView is findVersion of s.span, which must be a point.
func (s *DiskSession) findVersionInView(e *DiskEngine, view *diskView, generation uint64) (found *nodeEntry, err error) {
	for index, table := range view.memtables {
		cursor := &s.cursors[index]
		if err := cursor.start(table, &s.span, generation); err != nil || cursor.isValid {
			return &cursor.current, err
		}
	}
	err = s.visitBucket(e, s.span.bucket, func(newest *nodeEntry) error {
		found = newest
		return errStop
	})
	if err != nil || found == nil {
		return nil, err
	}
	return s.findVisibleVersion(e, found, generation)
}

// findVisibleVersion returns the version that generation sees of the subkey of newest, or nil. It lacks key and subkey.
func (s *DiskSession) findVisibleVersion(e *DiskEngine, newest *nodeEntry, generation uint64) (_ *nodeEntry, err error) {
	if newest.generation <= generation {
		return newest, nil
	}
	for target := findHistory(newest.history, generation); target != 0; {
		if s.history, err = s.appendBlock(s.history[:0], e.describeBlock(target)); err != nil {
			return nil, err
		}
		pointers, entries := splitField(s.history)
		for target = findHistory(pointers, generation); len(entries) > 0; {
			entries = s.superseded.decodeNext(entries)
			if s.superseded.generation <= generation {
				return &s.superseded, nil
			}
		}
	}
	return nil, nil
}

// visitBucket calls visit with each entry of the bucket's tree in s.span, until that returns an error. errStop is none.
func (s *DiskSession) visitBucket(e *DiskEngine, bucket uint64, visit func(newest *nodeEntry) error) error {
	root := location(e.index.Get(bucket))
	if root == 0 {
		return nil
	}
	if err := s.visitNode(e, root, 0, visit); !errors.Is(err, errStop) {
		return err
	}
	return nil
}

// loadLevel returns the level at depth, with the node at target.
func (s *DiskSession) loadLevel(e *DiskEngine, target location, depth int) (level *treeLevel, err error) {
	if depth == len(s.levels) {
		s.levels = append(s.levels, &treeLevel{})
	}
	level = s.levels[depth]
	read := e.describeBlock(target)
	if read.segment != nil && read.getCacheKey() == level.cacheKey {
		return level, nil
	}
	level.cacheKey = 0
	if level.node, _, err = s.appendNode(level.node[:0], read); err != nil {
		return nil, err
	}
	level.cacheKey = read.getCacheKey()
	return level, nil
}

func (s *DiskSession) visitNode(e *DiskEngine, target location, depth int, visit func(*nodeEntry) error) error {
	level, err := s.loadLevel(e, target, depth)
	if err != nil {
		return err
	}
	span, entry := &s.span, &level.entry
	isLeaf := level.node[0] == 0
	s.leafBytes = len(level.node)
	for rest := level.node[1:]; len(rest) > 0 && err == nil; {
		rest = entry.decodeNext(rest)
		order := entry.compare(span.key, span.start)
		switch {
		case order > 0 && !span.reaches(entry):
			err = errStop
		case isLeaf && order >= 0:
			s.laterEntries = rest
			err = visit(entry)
		case !isLeaf && !isFollowedByStart(*entry, rest, span):
			s.prefetchChildren(e, *entry, rest)
			err = s.visitNode(e, entry.getChild(), depth+1, visit)
		}
	}
	return err
}

// isFollowedByStart reports whether the child after entry, which is the first of rest, begins at or before span.
func isFollowedByStart(entry nodeEntry, rest []byte, span *subkeySpan) bool {
	if len(rest) == 0 {
		return false
	}
	entry.decodeNext(rest)
	return entry.compare(span.key, span.start) <= 0
}

// prefetchChildren queues the next children in the span, if the child of entry is not at hand.
func (s *DiskSession) prefetchChildren(e *DiskEngine, entry nodeEntry, rest []byte) {
	if s.span.isPoint || s.prefetchBlock(e.describeBlock(entry.getChild())) {
		return
	}
	for count := 1; count < readAheadCount && len(rest) > 0; count++ {
		if rest = entry.decodeNext(rest); !s.span.reaches(&entry) {
			return
		}
		s.prefetchBlock(e.describeBlock(entry.getChild()))
	}
}

// diskScan merges the memtables with a tree.
type diskScan struct {
	session    *DiskSession
	engine     *DiskEngine
	generation uint64
	options    *ScanOptions
	rows       *Rows
	cursors    []memtableCursor
	more       bool
}

func (s *DiskSession) scan(e *DiskEngine, key []byte, generation uint64, options *ScanOptions, rows *Rows) (bool, error) {
	s.prefetchRoots()
	scan := diskScan{session: s, engine: e, generation: generation, options: options, rows: rows}
	err := e.runRead(generation, func(view *diskView) error { return scan.run(view, key) })
	return rows.finishScan(scan.more, err)
}

func (d *diskScan) run(view *diskView, key []byte) error {
	s := d.session
	d.rows.Reset()
	d.more = false
	bucket := d.engine.hashKey(key)
	if d.options.IncludesEmptySubkey {
		s.span = subkeySpan{key: key, bucket: bucket, isPoint: true}
		found, err := s.findVersionInView(d.engine, view, d.generation)
		if err != nil {
			return err
		}
		if found != nil && !found.isTombstone() && d.rows.admitPointRead(d.options, len(found.value)) {
			d.rows.Append(Row{Value: found.value, Generation: found.generation})
		}
	}
	if d.options.IsPointRead || d.rows.RequiredBytes > 0 {
		return nil
	}
	start, startGeneration := d.options.getStart(maxGeneration)
	s.startSubkey = append(s.startSubkey[:0], start...)
	if startGeneration == 0 {
		s.startSubkey = append(s.startSubkey, 0)
	}
	s.span = subkeySpan{key: key, start: s.startSubkey, prefix: d.options.Prefix, bucket: bucket}
	if !s.span.hasSubkey(s.startSubkey) {
		return nil
	}
	d.cursors = s.cursors[:len(view.memtables)]
	for index, table := range view.memtables {
		if err := d.cursors[index].start(table, &s.span, d.generation); err != nil {
			return err
		}
	}
	if err := s.visitBucket(d.engine, bucket, d.addTreeEntry); err != nil || d.more {
		return err
	}
	if _, err := d.addMemtableVersions(nil); !errors.Is(err, errStop) {
		return err
	}
	return nil
}

// addTreeEntry adds the subkeys through that of newest.
func (d *diskScan) addTreeEntry(newest *nodeEntry) error {
	if isShadowed, err := d.addMemtableVersions(newest); err != nil || isShadowed {
		return err
	}
	visible, err := d.findCachedVersion(newest)
	if errors.Is(err, ErrNotCached) {
		d.prefetchLaterHistory(*newest)
		visible, err = d.session.findVisibleVersion(d.engine, newest, d.generation)
	}
	if err != nil {
		return err
	}
	return d.addVersion(newest.subkey, visible)
}

// findCachedVersion is findVisibleVersion as in a non-blocking session.
func (d *diskScan) findCachedVersion(newest *nodeEntry) (*nodeEntry, error) {
	s := d.session
	wasNonBlocking := s.IsNonBlocking
	s.IsNonBlocking = true
	visible, err := s.findVisibleVersion(d.engine, newest, d.generation)
	s.IsNonBlocking = wasNonBlocking
	return visible, err
}

// prefetchLaterHistory queues the first missing history block of each subkey that follows entry in its leaf.
func (d *diskScan) prefetchLaterHistory(entry nodeEntry) {
	for rest := d.session.laterEntries; len(rest) > 0; {
		if rest = entry.decodeNext(rest); !d.session.span.reaches(&entry) {
			return
		}
		_, _ = d.findCachedVersion(&entry) // The scan gets the same error at that entry.
	}
}

// addMemtableVersions adds the memtables' subkeys through that of last, or all if last is nil. It reports whether they have
// the subkey of last.
func (d *diskScan) addMemtableVersions(last *nodeEntry) (hasLast bool, err error) {
	for !hasLast {
		var first *memtableCursor
		for index := range d.cursors {
			cursor := &d.cursors[index]
			if cursor.isValid && (first == nil || bytes.Compare(cursor.current.subkey, first.current.subkey) < 0) {
				first = cursor
			}
		}
		if first == nil || (last != nil && bytes.Compare(first.current.subkey, last.subkey) > 0) {
			return false, nil
		}
		hasLast = last != nil && bytes.Equal(first.current.subkey, last.subkey)
		if err := d.addVersion(first.current.subkey, &first.current); err != nil {
			return false, err
		}
		// The subkey lies in the buffer of first, which is before every other cursor at that subkey.
		for index := len(d.cursors) - 1; index >= 0 && err == nil; index-- {
			cursor := &d.cursors[index]
			if cursor.isValid && bytes.Equal(cursor.current.subkey, first.current.subkey) {
				err = cursor.advance(&d.session.span, d.generation)
			}
			if cursor == first {
				break
			}
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// addVersion adds the row of subkey unless visible is nil or a tombstone. It returns errStop at a limit.
func (d *diskScan) addVersion(subkey []byte, visible *nodeEntry) error {
	if visible == nil || visible.isTombstone() {
		d.more = !d.rows.skipSubkey(d.options, subkey)
	} else if d.more = !d.rows.admitMatch(d.options, len(subkey)+len(visible.value)); !d.more {
		d.rows.Append(Row{subkey, visible.value, visible.generation})
	}
	if d.more {
		return errStop
	}
	return nil
}
