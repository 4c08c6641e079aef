package selection

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/token"
)

// History is the one history that a gateway serves, and that its caches hold. Its id is unknown at first, and then never
// changes. It is safe for concurrent use.
type History struct {
	id atomic.Uint64
	// outboxMismatch is the result of the latest CompareWithOutbox.
	outboxMismatch atomic.Pointer[apierror.Error]
}

// GetID returns the history id, or 0 while that is unknown.
func (h *History) GetID() uint64 { return h.id.Load() }

// CompareWithOutbox makes every read fail until its next call if outboxID, which is 0 if unknown, is of another history.
func (h *History) CompareWithOutbox(outboxID uint64) {
	var mismatch *apierror.Error
	if ownID := h.GetID(); ownID != 0 && outboxID != 0 && outboxID != ownID {
		mismatch = apierror.New(apierror.HistoryMismatch, "outbox set 0 has history %016x, but this gateway has served history %016x; "+
			"see the outbox's log for a second cluster, or restart the gateway if the cluster was recreated", outboxID, ownID)
	}
	h.outboxMismatch.Store(mismatch)
}

// adoptID sets the id unless that is known, and returns it.
func (h *History) adoptID(id uint64) uint64 {
	if h.GetID() == 0 {
		h.id.CompareAndSwap(0, id)
	}
	return h.GetID()
}

// CheckRow returns why the gateway cannot supply the schema for a row of historyID, or nil. 0 names no history.
func (h *History) CheckRow(historyID uint64) *apierror.Error {
	switch ownID := h.GetID(); {
	case ownID == 0:
		return apierror.New(apierror.CoordinatorUnavailable, "no coordinator has named the cluster's history since the gateway started")
	case historyID != 0 && historyID != ownID:
		return apierror.New(apierror.HistoryMismatch, "history_id is %016x, but this gateway serves history %016x; "+
			"the cluster was created anew under the same cluster_id, so read again", historyID, ownID)
	}
	return nil
}

func compareReplicaHistory(found, expected uint64) error {
	if found != 0 && found != expected {
		return fmt.Errorf("it holds history %016x, expected %016x", found, expected)
	}
	return nil
}

// CheckStoreHistory returns an error if a replica names another history than the gateway's. 0 names none.
// Until a coordinator has named the history, only leased reads execute,
// and the first replica that agrees with a lease determines it.
func (t *Tracker) CheckStoreHistory(pin *Pin, historyID uint64) error {
	if historyID == pin.HistoryID {
		t.history.adoptID(historyID)
	}
	return compareReplicaHistory(historyID, cmp.Or(t.history.GetID(), pin.HistoryID))
}

// GetHistoryError returns the error of every read once a coordinator has announced another history id, or while the
// outbox has one. Otherwise it returns nil.
func (t *Tracker) GetHistoryError() *apierror.Error {
	return cmp.Or(t.historyError, t.history.outboxMismatch.Load())
}

// checkTokenHistory returns why the read cannot be answered from the gateway's history, or nil.
func (t *Tracker) checkTokenHistory(pin *Pin) *apierror.Error {
	const advice = "the cluster was created anew under the same cluster_id, so start again without the token"
	switch historyID, err := t.history.GetID(), t.GetHistoryError(); {
	case err != nil || historyID == 0:
		return err
	case pin.HistoryID != 0 && pin.HistoryID != historyID:
		return apierror.New(apierror.HistoryMismatch, "a token of the request belongs to history %016x, but this gateway serves history %016x; %s",
			pin.HistoryID, historyID, advice)
	case pin.HasTokenWithoutHistory && !token.IsFirstReleaseHistory(historyID):
		return apierror.New(apierror.HistoryMismatch, "a token of the request belongs to a history of the first release, but this gateway serves history %016x; %s",
			historyID, advice)
	}
	return nil
}

// checkTokenAncestry returns an error if the known lineage has skipped the generation of one of the read's tokens.
func (t *Tracker) checkTokenAncestry(pin *Pin) *apierror.Error {
	switch {
	case t.lineage.HasSkipped(pin.Session):
		return newSkippedError(pin, "session_token", pin.Session)
	case t.lineage.HasSkipped(pin.Lease):
		return newSkippedError(pin, "lease_token or walk.page_token", pin.Lease)
	}
	if index := slices.IndexFunc(pin.EarlierSessions, t.lineage.HasSkipped); index >= 0 {
		return newSkippedError(pin, "session_token", pin.EarlierSessions[index])
	}
	return nil
}

// newSkippedError calls generation discarded, unless the read's confirmation is below it. A rollback may then have
// discarded the known lineage instead, and generation may still be published.
func newSkippedError(pin *Pin, field string, generation uint64) *apierror.Error {
	if pin.isConfirmed && pin.confirmed < generation {
		return newUnpublishedError(generation, pin.confirmed)
	}
	return apierror.New(apierror.HistoryMismatch,
		"%s holds generation %d, which a rollback of the cluster's disks has discarded; start again without the token", field, generation)
}
