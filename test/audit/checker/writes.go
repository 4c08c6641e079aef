package checker

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// write is one transaction or backfill chunk, with all its attempts.
type write struct {
	marker string
	events []*genpinv1.Event
	// chunk is nil for a transaction.
	chunk *genpinv1.BackfillChunk
	// stream is empty for a one-off append. sequence is the number in the stream or backfill.
	stream   string
	sequence uint64
	// checkpoint is set on the last transaction of a request, and highestEpoch is the highest of any attempt.
	checkpoint   []byte
	highestEpoch uint64
	// partCount is 0 unless the transaction is staged. Its attempts are then those of its commit.
	partCount uint64

	submitted, acknowledged time.Duration
	isAcknowledged          bool
	// isRefused is true if every attempt was refused.
	isRefused    bool
	attemptCount int
	// receipt is the lowest of the requests that contained the transaction, and ownReceipts are those of the
	// requests that ended with it.
	receipt     *genpinv1.AppendResponse
	ownReceipts []*genpinv1.AppendResponse

	// generation is 0 if the write was not applied.
	generation uint64
}

func (w *write) isAcknowledgedChunk() bool { return w.chunk != nil && w.isAcknowledged }

func findMarker(events []*genpinv1.Event) string {
	for _, event := range events {
		if id := cmp.Or(event.GetPutNode().GetId(), event.GetPutFeatures().GetEntityId(), event.GetPutDocument().GetId()); strings.HasPrefix(id, history.MarkerPrefix) {
			return id
		}
	}
	return ""
}

func (c *checker) addAttempt(call *history.Call, events []*genpinv1.Event) (*write, error) {
	marker := findMarker(events)
	if marker == "" {
		return nil, errors.New("a write has no marker")
	}
	w := c.writes[marker]
	if w == nil {
		w = &write{marker: marker, events: events, submitted: call.Sent, isRefused: true}
		c.writes[marker] = w
	}
	w.addAttempt(call)
	return w, nil
}

func (w *write) addAttempt(call *history.Call) {
	w.attemptCount++
	w.submitted = min(w.submitted, call.Sent)
	w.isRefused = w.isRefused && call.Error != nil && call.Error.IsRefusal()
	if call.Error == nil && (!w.isAcknowledged || call.Received < w.acknowledged) {
		w.isAcknowledged, w.acknowledged = true, call.Received
	}
}

func (c *checker) indexAppend(call *history.Call) error {
	request := decodeMessage(c, call.Request, &genpinv1.AppendRequest{})
	receipt := decodeMessage(c, call.Response, &genpinv1.AppendResponse{})
	if call.Error == nil && receipt.SessionToken != "" {
		c.sessionGenerations[receipt.SessionToken] = receipt.Generation
	}
	if request.Part != nil {
		return c.indexPart(call, request, receipt)
	}
	if len(request.Transactions) == 0 {
		c.checkpointRequests[request.Stream] = append(c.checkpointRequests[request.Stream], checkpointRequest{call, request})
	}
	for index, transaction := range request.Transactions {
		w, err := c.addAttempt(call, transaction.Events)
		if err != nil {
			return err
		}
		w.addRequest(call, request, index, receipt)
	}
	return nil
}

// addRequest notes that w is the transaction at index in request.
func (w *write) addRequest(call *history.Call, request *genpinv1.AppendRequest, index int, receipt *genpinv1.AppendResponse) {
	w.stream = request.Stream
	w.sequence = request.FirstSequence + uint64(index)
	w.highestEpoch = max(w.highestEpoch, request.Epoch)
	isLast := index >= len(request.Transactions)-1
	if isLast {
		w.checkpoint = request.SourceCheckpoint
	}
	if call.Error != nil {
		return
	}
	if w.receipt == nil || receipt.Offset < w.receipt.Offset {
		w.receipt = receipt
	}
	if isLast && !receipt.IsUpperBound {
		w.ownReceipts = append(w.ownReceipts, receipt)
	}
}

func (c *checker) indexChunk(call *history.Call) error {
	chunk := decodeMessage(c, call.Request, &genpinv1.BackfillChunk{})
	w, err := c.addAttempt(call, chunk.Events)
	if err == nil {
		w.chunk, w.sequence = chunk, chunk.Sequence
	}
	return err
}

func (c *checker) observeMarker(id string, generation uint64) {
	if strings.HasPrefix(id, history.MarkerPrefix) && generation != 0 && !slices.Contains(c.markerGenerations[id], generation) {
		c.markerGenerations[id] = append(c.markerGenerations[id], generation)
	}
}

// resolveWrites binds each write to its generation, and returns the applied writes in the order of application.
func (c *checker) resolveWrites(isComplete bool) []*write {
	var applied []*write
	for _, marker := range slices.Sorted(maps.Keys(c.writes)) {
		w, observed := c.writes[marker], c.markerGenerations[marker]
		if len(observed) > 0 {
			w.generation = slices.Min(observed)
		}
		if w.receipt != nil && !w.receipt.IsUpperBound {
			w.generation = w.receipt.Generation
		}
		if w.isAcknowledged && isComplete {
			c.countCheck(Durability)
			if len(observed) == 0 {
				c.addViolation(Durability, "%s was acknowledged at %v (%v) but is missing from the final scan", marker, w.acknowledged, w.receipt)
			}
		}
		c.checkAppliedOnce(w, observed)
		if w.generation != 0 {
			applied = append(applied, w)
		}
	}
	slices.SortFunc(applied, compareWrites)
	c.spans = listSpans(applied)
	return applied
}

func (c *checker) checkAppliedOnce(w *write, observed []uint64) {
	if w.chunk == nil {
		c.countCheck(Atomicity)
	}
	switch {
	case w.isRefused:
		c.Coverage["refused writes"]++
	case !w.isAcknowledged && len(observed) > 0:
		c.Coverage["applied without a receipt"]++
	case w.isAcknowledged && w.attemptCount > 1:
		c.Coverage["repeated writes"]++
	}
	if w.isRefused && len(observed) > 0 {
		c.addViolation(Atomicity, "%s was refused but is visible in generation %d", w.marker, observed[0])
	}
	// checkStagedWrites checks the generations in which a staged transaction was written.
	if w.partCount == 0 && slices.ContainsFunc(observed, func(generation uint64) bool { return generation != w.generation }) {
		c.addViolation(Atomicity, "%s is bound to generation %d but was written in generations %v", w.marker, w.generation, observed)
	}
	originalCount := 0
	for _, receipt := range w.ownReceipts {
		if !receipt.Duplicate {
			originalCount++
		}
		if first := w.ownReceipts[0]; originalCount > 1 || receipt.Generation != first.Generation || receipt.Partition != first.Partition || receipt.Offset != first.Offset {
			c.addViolation(Atomicity, "%s has the conflicting receipts {%v} and {%v}", w.marker, first, receipt)
		}
	}
}

// compareWrites orders by generation, then transactions by source position, then chunks.
func compareWrites(a, b *write) int {
	return cmp.Or(
		cmp.Compare(a.generation, b.generation),
		cmp.Compare(a.chunk.GetBeginGeneration(), b.chunk.GetBeginGeneration()),
		cmp.Compare(a.receipt.GetPartition(), b.receipt.GetPartition()),
		cmp.Compare(a.receipt.GetOffset(), b.receipt.GetOffset()),
		cmp.Compare(a.sequence, b.sequence),
		cmp.Compare(a.marker, b.marker))
}

// checkCausality checks that the order of application agrees with real time and with source positions.
func (c *checker) checkCausality(applied []*write) {
	// A chunk follows the transactions of its generation, so only its generation is compared.
	var acknowledgedIndexes, chunkGenerations timeline
	for index, w := range applied {
		if w.receipt != nil {
			acknowledgedIndexes.addPoint(w.acknowledged, uint64(index))
		} else if w.isAcknowledgedChunk() {
			chunkGenerations.addPoint(w.acknowledged, w.generation)
		}
	}
	lastOffsets := map[uint32]uint64{}
	for _, w := range applied {
		if w.chunk != nil {
			continue
		}
		c.countCheck(Causality)
		if earlier := applied[acknowledgedIndexes.getMaximumBefore(w.submitted)]; compareWrites(earlier, w) > 0 {
			c.addViolation(Causality, "%s of generation %d was acknowledged at %v, before %s of generation %d was submitted at %v",
				earlier.marker, earlier.generation, earlier.acknowledged, w.marker, w.generation, w.submitted)
		}
		if generation := chunkGenerations.getMaximumBefore(w.submitted); generation > w.generation {
			c.addViolation(Causality, "a chunk of generation %d was acknowledged before %s of generation %d was submitted at %v",
				generation, w.marker, w.generation, w.submitted)
		}
		if w.receipt != nil && !w.receipt.IsUpperBound {
			if last := lastOffsets[w.receipt.Partition]; w.receipt.Offset < last {
				c.addViolation(Durability, "%s (%v) became visible after offset %d of its partition", w.marker, w.receipt, last)
			}
			lastOffsets[w.receipt.Partition] = w.receipt.Offset
		}
	}
}
