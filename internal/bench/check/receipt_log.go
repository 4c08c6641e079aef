package check

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
)

// UnknownGeneration is the upper bound of a transaction whose outcome stayed unknown.
const UnknownGeneration = math.MaxUint64

// Receipt is the outcome of Count consecutive transactions of a stream.
type Receipt struct {
	Stream     int
	Sequence   uint64
	Count      int
	Generation uint64
	Partition  uint32
	Offset     uint64
	// IsUpperBound means that the true generation is in (Floor, Generation].
	IsUpperBound bool
	Floor        uint64
}

// Update is what one worker tells the others about its writes.
type Update struct {
	Receipts  []Receipt
	Backfills []source.Backfill
	// Frontier: every later receipt of this worker has a higher generation.
	Frontier uint64
	// Published is the highest generation that the worker knows to be published.
	Published uint64
}

type streamState struct {
	submittedCount uint64
	// floors has, for each transaction without a receipt, the highest generation known when it was submitted.
	floors []uint64
	// lastGeneration is that of the latest exact receipt.
	lastGeneration uint64
}

// getFrontier returns a generation that every later receipt exceeds. The stream must have a floor.
func (s *streamState) getFrontier() uint64 { return max(s.floors[0]+1, s.lastGeneration) - 1 }

type acknowledgement struct {
	generation uint64
	time       time.Duration
}

// receiptLog collects the receipts of all workers, and knows up to which generation it has them all.
//
// A generation that was acknowledged or published is committed, so it cannot hold a transaction that is
// submitted later. The frontier follows from that alone and needs no clock.
type receiptLog struct {
	published atomic.Uint64
	// sharedAcknowledgements is acknowledgements, for the receivers of answers, which must not wait for mutex.
	sharedAcknowledgements atomic.Pointer[[]acknowledgement]

	mutex   sync.Mutex
	streams map[int]*streamState
	// acknowledgements has the time at which each new highest generation was first seen in a receipt.
	acknowledgements []acknowledgement
	// unapplied is not in the model yet; unexported is local and not sent to the other workers yet.
	unapplied, unexported Update
	peerFrontiers         []uint64
}

func (l *receiptLog) raisePublished(generation uint64) {
	for old := l.published.Load(); old < generation && !l.published.CompareAndSwap(old, generation); {
		old = l.published.Load()
	}
}

func (l *receiptLog) getAcknowledgedLocked() uint64 {
	if len(l.acknowledgements) == 0 {
		return 0
	}
	return l.acknowledgements[len(l.acknowledgements)-1].generation
}

func (l *receiptLog) getCommittedLocked() uint64 {
	return max(l.published.Load(), l.getAcknowledgedLocked())
}

func (l *receiptLog) getLocalFrontierLocked() uint64 {
	frontier := l.getCommittedLocked()
	for _, stream := range l.streams {
		if len(stream.floors) > 0 {
			frontier = min(frontier, stream.getFrontier())
		}
	}
	return frontier
}

func (l *receiptLog) addReceiptLocked(receipt Receipt, now time.Duration) {
	l.unapplied.Receipts = appendReceipt(l.unapplied.Receipts, receipt)
	if !receipt.IsUpperBound && receipt.Generation > l.getAcknowledgedLocked() {
		l.acknowledgements = append(l.acknowledgements, acknowledgement{receipt.Generation, now})
		l.sharedAcknowledgements.Store(new(l.acknowledgements))
	}
}

// appendReceipt merges receipts of one append request.
func appendReceipt(receipts []Receipt, receipt Receipt) []Receipt {
	if len(receipts) > 0 {
		last := &receipts[len(receipts)-1]
		continuation := *last
		continuation.Sequence, continuation.Count = last.Sequence+uint64(last.Count), receipt.Count
		if continuation == receipt {
			last.Count += receipt.Count
			return receipts
		}
	}
	return append(receipts, receipt)
}

// findSupersededTime returns when a generation above the given one was first acknowledged.
func (l *receiptLog) findSupersededTime(generation uint64) (supersededAt time.Duration, isSuperseded bool) {
	shared := l.sharedAcknowledgements.Load()
	if shared == nil {
		return 0, false
	}
	acknowledgements := *shared
	i := sort.Search(len(acknowledgements), func(i int) bool { return acknowledgements[i].generation > generation })
	if i == len(acknowledgements) {
		return 0, false
	}
	return acknowledgements[i].time, true
}

// takeUnapplied returns the new receipts and backfills of all workers, and their common frontier.
func (l *receiptLog) takeUnapplied() Update {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update := l.unapplied
	l.unapplied, update.Frontier = Update{}, l.getLocalFrontierLocked()
	if len(l.peerFrontiers) > 0 {
		update.Frontier = min(update.Frontier, slices.Min(l.peerFrontiers))
	}
	return update
}

// RecordSubmission must precede the sending of a stream's next transaction. It returns its sequence number.
func (c *Checker) RecordSubmission(stream int) (sequence uint64) {
	l := &c.receiptLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.streams[stream]
	if state == nil {
		state = &streamState{}
		l.streams[stream] = state
	}
	state.floors = append(state.floors, l.getCommittedLocked())
	state.submittedCount++
	return state.submittedCount
}

// RecordReceipt records the outcome of the oldest transaction of receipt.Stream that has none. It sets
// Sequence, Count and Floor itself. An unknown outcome is an upper bound of UnknownGeneration.
func (c *Checker) RecordReceipt(receipt Receipt) {
	l := &c.receiptLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.streams[receipt.Stream]
	receipt.Sequence, receipt.Count, receipt.Floor = state.submittedCount-uint64(len(state.floors))+1, 1, 0
	if receipt.Generation <= state.getFrontier() {
		c.ReportViolation("P7", "stream %d sequence %d is in generation %d, but its predecessor is in %d, and %d was committed before it was submitted",
			receipt.Stream, receipt.Sequence, receipt.Generation, state.lastGeneration, state.floors[0])
	}
	if receipt.IsUpperBound {
		receipt.Floor = state.getFrontier()
	} else {
		state.lastGeneration = max(state.lastGeneration, receipt.Generation)
	}
	state.floors = state.floors[1:]
	l.addReceiptLocked(receipt, c.options.Now())
	if len(l.peerFrontiers) > 0 {
		l.unexported.Receipts = appendReceipt(l.unexported.Receipts, receipt)
	}
}

// RecordBackfill must be called before a backfill's first chunk is sent, and again with its EndGeneration.
func (c *Checker) RecordBackfill(backfill source.Backfill) {
	l := &c.receiptLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unapplied.Backfills = append(l.unapplied.Backfills, backfill)
	l.unexported.Backfills = append(l.unexported.Backfills, backfill)
}

// RecordPublication records that generation is published, so later default reads must not be below it.
func (c *Checker) RecordPublication(generation uint64) { c.receiptLog.raisePublished(generation) }

// GetAcknowledgedGeneration returns the highest generation of any worker's exact receipts.
func (c *Checker) GetAcknowledgedGeneration() uint64 {
	c.receiptLog.mutex.Lock()
	defer c.receiptLog.mutex.Unlock()
	return c.receiptLog.getAcknowledgedLocked()
}

// ExportUpdate returns what this worker recorded since the last call. Every other worker must import it, in order.
func (c *Checker) ExportUpdate() Update {
	l := &c.receiptLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update := l.unexported
	l.unexported, update.Frontier, update.Published = Update{}, l.getLocalFrontierLocked(), l.published.Load()
	return update
}

// ImportUpdate adds an update of another worker. peer is in [0, Options.PeerCount).
func (c *Checker) ImportUpdate(peer int, update Update) {
	l := &c.receiptLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := c.options.Now()
	for _, receipt := range update.Receipts {
		l.addReceiptLocked(receipt, now)
	}
	l.unapplied.Backfills = append(l.unapplied.Backfills, update.Backfills...)
	l.peerFrontiers[peer] = update.Frontier
	l.raisePublished(update.Published)
}
