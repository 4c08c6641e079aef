package wal

import (
	"sync"

	"github.com/bilmora/genpin/internal/reclaim"
)

// prefetchedSegmentCount segments are read and verified in parallel, ahead of the replay. One goroutine manages 500 MiB/s.
const prefetchedSegmentCount = 3

// loadedSegment holds the valid records of a sealed segment, and the error that ended them.
type loadedSegment struct {
	positions []Position
	records   [][]byte
	err       error
}

// replaySealedSegments is Scan from from to the beginning of lastSegment.
func (l *Log) replaySealedSegments(from Position, lastSegment uint32, replay func(Position, []byte) error) error {
	from = max(from, makePosition(l.firstSegment, segmentHeaderBytes))
	var loading sync.WaitGroup
	defer loading.Wait()
	var pending []chan loadedSegment
	for {
		for len(pending) < prefetchedSegmentCount && from.getSegment() < lastSegment {
			start := from
			from = makePosition(from.getSegment()+1, segmentHeaderBytes)
			result := make(chan loadedSegment, 1)
			pending = append(pending, result)
			loading.Go(func() { result <- l.loadSegment(start) })
		}
		if len(pending) == 0 {
			return nil
		}
		loaded := <-pending[0]
		pending = pending[1:]
		for index, record := range loaded.records {
			if err := replay(loaded.positions[index], record); err != nil {
				return err
			}
		}
		if loaded.err != nil {
			return loaded.err
		}
	}
}

// loadSegment reads a sealed segment from start on. It then drops it from the page cache, so that a long replay reuses a few
// pages instead of filling all free memory.
func (l *Log) loadSegment(start Position) (loaded loadedSegment) {
	segment := start.getSegment()
	loaded.err = l.Scan(start, makePosition(segment+1, segmentHeaderBytes), func(position Position, record []byte) error {
		loaded.positions = append(loaded.positions, position)
		loaded.records = append(loaded.records, record)
		return nil
	})
	if file, err := l.fs.Open(l.getSegmentPath(segment)); err == nil {
		defer file.Close()
		new(reclaim.Evictor).Advance(file.Fd(), int64(l.sealedLengths[segment]))
	}
	return loaded
}
