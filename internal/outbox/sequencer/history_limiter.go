package sequencer

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// HistoryLimiter keeps a backfill that rewrites rows from filling a replica's history budget, which would stop all
// publication for a retention window. A store's backfill may take half of the budget that its live events leave.
type HistoryLimiter struct {
	// RetentionWindow is how long the stores keep the history of a chunk.
	RetentionWindow time.Duration

	stores [genpinv1.Store_STORE_DOCUMENT + 1]storeHistory
}

type storeHistory struct {
	// usage is nil until the coordinators have reported it.
	usage *genpinv1.HistoryUsage
	// liveBytes estimates the history of live events: the lowest that was reported since the store held none of a chunk.
	liveBytes         uint64
	lastAdmissionTime time.Time
	// outstanding are the admissions above the watermark, which usage may lack. outstandingBytes is their sum.
	outstanding      []sizedAdmission
	outstandingBytes uint64
}

type sizedAdmission struct{ generation, byteCount uint64 }

// RecordUsage adds a coordinator's request. It reports whether that lets a store admit chunks again.
func (l *HistoryLimiter) RecordUsage(request *genpinv1.SyncHeadRequest, now time.Time) (hasResumed bool) {
	for _, usage := range request.HistoryUsages {
		if usage.Store < 0 || int(usage.Store) >= len(l.stores) {
			continue
		}
		s := &l.stores[usage.Store]
		wasBlocked := !l.CanAdmit(usage.Store)
		for ; len(s.outstanding) > 0 && s.outstanding[0].generation <= request.Watermark; s.outstanding = s.outstanding[1:] {
			s.outstandingBytes -= s.outstanding[0].byteCount
		}
		// The second window allows for delays of publication and of collection.
		if s.usage == nil || now.Sub(s.lastAdmissionTime) > 2*l.RetentionWindow || usage.HistoryBytes < s.liveBytes {
			s.liveBytes = usage.HistoryBytes
		}
		s.usage = usage
		hasResumed = hasResumed || wasBlocked && l.CanAdmit(usage.Store)
	}
	return hasResumed
}

// CanAdmit reports whether store has room for the history of another chunk. A chunk is assumed to supersede its own size.
func (l *HistoryLimiter) CanAdmit(store genpinv1.Store) bool {
	s := &l.stores[store]
	return s.usage == nil || s.usage.HistoryBytes+s.outstandingBytes < (s.liveBytes+s.usage.BudgetBytes)/2
}

// RecordAdmission notes that generation holds a chunk of store with byteCount.
func (l *HistoryLimiter) RecordAdmission(store genpinv1.Store, generation, byteCount uint64, now time.Time) {
	s := &l.stores[store]
	s.lastAdmissionTime = now
	s.outstandingBytes += byteCount
	if last := len(s.outstanding) - 1; last+1 == maxTrackedAdmissions {
		s.outstanding[last] = sizedAdmission{generation, s.outstanding[last].byteCount + byteCount}
	} else {
		s.outstanding = append(s.outstanding, sizedAdmission{generation, byteCount})
	}
}

// DiscardAdmissions removes the admissions to firstGeneration and later ones.
func (l *HistoryLimiter) DiscardAdmissions(firstGeneration uint64) {
	for index := range l.stores {
		s := &l.stores[index]
		for last := len(s.outstanding) - 1; last >= 0 && s.outstanding[last].generation >= firstGeneration; last-- {
			s.outstandingBytes -= s.outstanding[last].byteCount
			s.outstanding = s.outstanding[:last]
		}
	}
}
