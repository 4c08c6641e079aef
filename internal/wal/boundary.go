package wal

// BeginSegment syncs the appended records and continues in a new segment, so that RemoveBefore can remove all of them.
// It must not be concurrent with Append.
func (l *Log) BeginSegment() error {
	if err := l.Sync(); err != nil {
		return err
	}
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := l.recordFailure(l.beginSegment()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.end = l.written
	l.synced = l.written
	return nil
}

// HasRemovedBefore reports whether the files of all segments before that of position are gone. It does not wait for a
// removal in progress.
func (l *Log) HasRemovedBefore(position Position) bool {
	if !l.removeMutex.TryLock() {
		return false
	}
	defer l.removeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err == nil && l.firstSegment >= position.getSegment()
}

// IsSegmentStart reports whether p is the position of a segment's first record.
func (p Position) IsSegmentStart() bool { return p.getOffset() == segmentHeaderBytes }
