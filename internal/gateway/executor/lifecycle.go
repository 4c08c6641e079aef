package executor

import (
	"context"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
)

// admitRead takes over a submitted read.
func (e *Executor) admitRead(read *Read) {
	if read.Err != nil {
		e.finishRead(read, read.Err)
		return
	}
	e.lastSerial++
	e.reads = append(e.reads, read)
	read.serial, read.index = e.lastSerial, len(e.reads)
	if read.pin.IsDefault() {
		e.requestConfirmation(read)
	}
	e.selectGeneration(read)
}

// selectGeneration moves a read that is not executing to its client's queue, or from there to execution.
func (e *Executor) selectGeneration(read *Read) {
	action, generation, err := e.tracker.Select(&read.pin, e.now, e.canSpeculate())
	switch {
	case action != selection.Proceed:
		read.phase = phaseSelecting
		e.applyAction(read, action, err)
	case read.phase == phaseQueued:
		e.startAttempt(read, generation)
	default:
		e.enqueueRead(read)
	}
}

// releaseRead answers a read that has executed, once its generation is known to be right.
func (e *Executor) releaseRead(read *Read) {
	action, err := e.tracker.Release(&read.pin, read.Generation, e.now)
	e.applyAction(read, action, err)
}

func (e *Executor) applyAction(read *Read, action selection.Action, err *apierror.Error) {
	switch action {
	case selection.Proceed, selection.Fail:
		e.finishRead(read, err)
	case selection.AwaitConfirmation:
		e.requestConfirmation(read)
	case selection.AwaitPublication:
		if !read.isAwaitingGeneration {
			read.isAwaitingGeneration = true
			e.generationWaiters = append(e.generationWaiters, read.getReference())
		}
	case selection.Restart:
		e.restartRead(read)
	}
}

// resumeRead reconsiders a read after a confirmation or a publication.
func (e *Executor) resumeRead(read *Read) {
	switch {
	case read.phase == phaseSelecting:
		e.selectGeneration(read)
	case read.phase == phaseExecuted:
		e.releaseRead(read)
	case read.phase == phaseExecuting && read.pin.IsSuperseded(read.Generation):
		e.restartRead(read)
	}
}

func (e *Executor) startAttempt(read *Read, generation uint64) {
	e.lastSerial++
	read.attempt, read.Generation, read.phase = e.lastSerial, generation, phaseExecuting
	read.pendingCounts, read.StoreSpans, read.documentBytes = [queryKindCount]int32{}, [storeCount]Span{}, 0
	read.features, read.hits = read.features[:0], read.hits[:0]
	e.setSlot(read, windowSlot)
	e.startedCount++
	if read.hasFeatures {
		e.requestFeatures(read, nil)
	}
	if read.hasWalk {
		e.startWalks(read)
	}
	if read.hasDocuments && len(read.collectors) == 0 {
		e.startSearch(read)
	}
	e.checkCompletion(read)
}

// checkCompletion ends the attempt, unless it has already ended or has unanswered queries.
func (e *Executor) checkCompletion(read *Read) {
	if read.attempt == 0 || read.pendingCounts != [queryKindCount]int32{} {
		return
	}
	e.endAttempt(read)
	e.executedCount++
	read.phase, read.waitingSince = phaseExecuted, e.now
	e.releaseRead(read)
	if read.serial != 0 && read.phase == phaseExecuted {
		e.speculations = append(e.speculations, read.getReference())
	}
}

func (e *Executor) endAttempt(read *Read) {
	read.attempt = 0
	read.walker.Release()
	read.filterWalker.Release()
	e.setSlot(read, noSlot)
}

func (e *Executor) restartRead(read *Read) {
	e.endAttempt(read)
	e.metrics.restarts.Inc()
	read.phase = phaseSelecting
	e.selectGeneration(read)
}

// failAttempt fails the read, unless the attempt was only speculative.
func (e *Executor) failAttempt(read *Read, err *apierror.Error) {
	if e.tracker.AbandonSpeculation(&read.pin, read.Generation) {
		e.restartRead(read)
	} else {
		e.finishRead(read, err)
	}
}

// finishRead ends a read with err, or with its results if err is nil. The read is delivered at the end of a step.
func (e *Executor) finishRead(read *Read, err *apierror.Error) {
	e.endAttempt(read)
	if read.index > 0 {
		last := e.reads[len(e.reads)-1]
		e.reads[read.index-1], last.index = last, read.index
		e.reads[len(e.reads)-1] = nil
		e.reads = e.reads[:len(e.reads)-1]
	}
	if read.admittedBytes > 0 {
		e.admittedCount.Add(-1)
		e.admittedBytes.Add(-int64(read.admittedBytes))
	}
	if err == nil {
		read.grant = e.tracker.GetGrant(&read.pin, read.Generation, e.now)
		err = checkResponseSize(read.getPayloadSize())
	}
	read.serial, read.Err, read.Span.End = 0, err, e.now
	e.queueResult(read)
}

func checkResponseSize(size int) *apierror.Error {
	if size > limits.MaxResponseBytes {
		return apierror.NewLimitExceeded("response", size, limits.MaxResponseBytes, "or more bytes")
	}
	return nil
}

var errCanceled = apierror.FromError(context.Canceled)

// expireReads ends the reads that are canceled or past their deadline.
func (e *Executor) expireReads() {
	hasExpiredAttempt := false
	// finishRead moves the last read, which has been examined, to the freed index.
	for i := len(e.reads) - 1; i >= 0; i-- {
		switch read := e.reads[i]; {
		case read.isCanceled.Load() || read.client.isClosed.Load():
			e.finishRead(read, errCanceled)
		case e.now < read.deadline:
		case read.phase == phaseExecuting:
			hasExpiredAttempt = true
		case read.phase == phaseQueued:
			e.finishRead(read, errOverloaded)
		default:
			e.finishRead(read, e.tracker.ExplainTimeout(&read.pin, read.isAwaitingConfirmation))
		}
	}
	if hasExpiredAttempt {
		e.expireAttempts()
	}
	// Without a coordinator nothing else would empty these lists.
	e.generationWaiters = slices.DeleteFunc(e.generationWaiters, func(waiter readReference) bool { return !waiter.isLive() })
	e.confirmationWaiters = slices.DeleteFunc(e.confirmationWaiters, func(waiter confirmationWaiter) bool { return !waiter.isLive() })
}
