package executor

import "time"

// readQueue holds the reads of one client that wait for the window. Default reads and the others have a FIFO lane
// each, and the lanes take turns: a coordinator failover releases a backlog of default reads, and a read with a
// lease or max_staleness must not wait for it.
type readQueue struct {
	lanes    [2][]readReference
	lastLane int
}

func (q *readQueue) getLength() int { return len(q.lanes[0]) + len(q.lanes[1]) }

func (q *readQueue) pushRead(read *Read) {
	lane := 0
	if read.pin.IsDefault() {
		lane = 1
	}
	q.lanes[lane] = append(q.lanes[lane], read.getReference())
}

// dropEndedReads leaves a live read, or none, at the head of each lane.
func (q *readQueue) dropEndedReads() {
	for lane := range q.lanes {
		for len(q.lanes[lane]) > 0 && !q.lanes[lane][0].isLive() {
			q.popFromLane(lane)
		}
	}
}

// popRead requires a queue that is not empty after dropEndedReads.
func (q *readQueue) popRead() *Read {
	if len(q.lanes[1-q.lastLane]) > 0 {
		q.lastLane = 1 - q.lastLane
	}
	return q.popFromLane(q.lastLane)
}

func (q *readQueue) popFromLane(lane int) *Read {
	reads := q.lanes[lane]
	read := reads[0].read
	if reads[0] = (readReference{}); len(reads) == 1 {
		q.lanes[lane] = reads[:0]
	} else {
		q.lanes[lane] = reads[1:]
	}
	return read
}

// getDelay returns how long the oldest read has waited. It must follow dropEndedReads.
func (q *readQueue) getDelay(now time.Duration) (delay time.Duration) {
	for _, reads := range q.lanes {
		if len(reads) > 0 {
			delay = max(delay, now-reads[0].read.waitingSince)
		}
	}
	return delay
}
