package selection

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// maxExpiryCount bounds how often a max_staleness read restarts because its generation aged past the bound while it ran,
// or repeats a confirmation that a publication overtook.
const maxExpiryCount = 3

// headWaitTimeout is how long a read that misses its max_staleness waits for a fresher generation while there is no blocker.
// A coordinator names one within that time.
const headWaitTimeout = 150 * time.Millisecond

// Pin is the selection state of one read. The exported fields come from its request.
type Pin struct {
	// Session and Lease are the generations of the tokens, or 0. Session <= Lease if Lease is set.
	Session, Lease uint64
	// EarlierSessions are the generations of the session token's other parts, which must be ancestors too.
	EarlierSessions []uint64
	// HistoryID is the history that the tokens name, or 0. HasTokenWithoutHistory is set if one of them names none.
	HistoryID              uint64
	HasTokenWithoutHistory bool
	// IsBounded is set if MaxStaleness is. It excludes Lease.
	IsBounded    bool
	MaxStaleness time.Duration
	// ReadSet is the data that the read uses. LaggingSources are the streams whose data its lease does not permit.
	ReadSet        *sourcelag.ReadSet
	LaggingSources *sourcelag.List
	// ArrivedAt is when the gateway received the read. Its lease starts no later.
	ArrivedAt time.Duration

	isConfirmed bool
	confirmed   uint64
	// hasFailedSpeculation keeps the read from speculating twice.
	hasFailedSpeculation bool
	isLeaseTrusted       bool
	// fallback is the newest generation that a lagging shard could serve, or 0.
	fallback    uint64
	expiryCount int
	// headDeadline ends the read's AwaitHead actions. It is 0 before the first.
	headDeadline time.Duration
}

// Action is what the executor does next with a read.
type Action uint8

// The actions. After any kind of waiting, the executor repeats the call that returned it.
const (
	// Proceed means executing at the selected generation, or after Release, answering.
	Proceed Action = iota
	// AwaitConfirmation waits for Pin.Confirm.
	AwaitConfirmation
	// AwaitPublication waits for a change of the published generation.
	AwaitPublication
	// AwaitHead asks the coordinator to read the head of the outbox, and waits for about a millisecond.
	AwaitHead
	// Restart discards the results and returns to Select.
	Restart
	Fail
)

// IsDefault reports whether the read must see the newest published generation, which always takes a confirmation.
func (p *Pin) IsDefault() bool { return p.Lease == 0 && !p.IsBounded }

// Confirm records the generation of a confirmation whose requests were sent after the read asked for one.
func (p *Pin) Confirm(generation uint64) { p.isConfirmed, p.confirmed = true, generation }

// TrustLease takes the lease token as proof that its generation was published, because only a gateway that knew so can
// have issued it. It replaces the confirmation while no coordinator gives one.
func (p *Pin) TrustLease() { p.isLeaseTrusted = true }

// IsSuperseded reports whether an execution at generation can no longer answer the read.
func (p *Pin) IsSuperseded(generation uint64) bool { return p.IsDefault() && generation < p.confirmed }

// Select returns the generation at which to execute the read. If canSpeculate is set, a default read
// proceeds before its confirmation, at a generation that may not be published yet.
func (t *Tracker) Select(pin *Pin, now time.Duration, canSpeculate bool) (Action, uint64, *apierror.Error) {
	if err := t.checkTokenHistory(pin); err != nil {
		return Fail, 0, err
	}
	if err := t.checkTokenAncestry(pin); err != nil {
		// The known lineage may itself be the discarded one.
		if !pin.isConfirmed && !pin.isLeaseTrusted {
			return AwaitConfirmation, 0, nil
		}
		return Fail, 0, err
	}
	switch {
	case pin.Lease != 0:
		return t.selectLease(pin)
	case pin.IsBounded && t.published >= max(pin.Session, 1):
		return t.selectBounded(pin, now)
	case pin.isConfirmed && t.published == 0 && t.isClosed && pin.Session == 0:
		return Fail, 0, newClosedError()
	case pin.isConfirmed && t.published < max(pin.Session, 1):
		pin.isConfirmed = !pin.IsBounded // the staleness of the awaited generation takes a later confirmation
		return AwaitPublication, 0, nil
	case pin.isConfirmed:
		return Proceed, t.published, nil
	case canSpeculate && pin.IsDefault() && !pin.hasFailedSpeculation && t.published > 0 && t.proposed >= pin.Session:
		return Proceed, t.proposed, nil
	}
	return AwaitConfirmation, 0, nil
}

func (t *Tracker) selectLease(pin *Pin) (Action, uint64, *apierror.Error) {
	sourceErr := pin.LaggingSources.CheckRead(pin.ReadSet, pin.Lease)
	// Only a coordinator knows whether a distant generation is an ancestor of an unannounced one.
	isSessionNear := pin.Session == 0 || lineage.IsNear(pin.Session, pin.Lease) && len(pin.EarlierSessions) == 0
	isTrusted := pin.isLeaseTrusted && isSessionNear && cmp.Or(t.history.GetID(), pin.HistoryID) != 0
	switch {
	case pin.Lease < t.floor:
		return Fail, 0, apierror.New(apierror.LeaseExpired, "generation %d is no longer retained; the oldest is %d", pin.Lease, t.floor).
			WithGenerations(pin.Lease, t.floor)
	case sourceErr != nil:
		return Fail, 0, sourceErr
	case pin.Lease <= t.published, isTrusted:
		return Proceed, pin.Lease, nil
	case pin.isConfirmed:
		return Fail, 0, newUnpublishedError(pin.Lease, t.published)
	}
	return AwaitConfirmation, 0, nil
}

func (t *Tracker) selectBounded(pin *Pin, now time.Duration) (Action, uint64, *apierror.Error) {
	t.longestBound = max(t.longestBound, pin.MaxStaleness)
	if pin.fallback != 0 && t.isWithinBound(pin, pin.fallback, now) {
		return Proceed, pin.fallback, nil
	}
	pin.fallback = 0
	if t.isWithinBound(pin, t.published, now) {
		pin.isConfirmed = false // only a confirmation that follows a miss of the bound makes that miss final
		return Proceed, t.published, nil
	}
	if pin.isConfirmed && pin.confirmed < t.published && pin.expiryCount < maxExpiryCount {
		// A publication has overtaken the confirmation. It may have ended a stall, and its blocker may be another one.
		pin.isConfirmed, pin.expiryCount = false, pin.expiryCount+1
	}
	if !pin.isConfirmed {
		return AwaitConfirmation, 0, nil
	}
	blocker := t.filterBlocker(t.blocker, pin.ReadSet)
	isFailingOver := t.mayBeFailingOver(blocker, now)
	if pin.headDeadline == 0 || isFailingOver {
		pin.headDeadline = now + t.getHeadWaitTimeout()
	}
	if blocker != nil && !isFailingOver || now >= pin.headDeadline {
		return Fail, 0, t.newStalenessError(pin, t.published, now)
	}
	// Nothing blocks publication, so the staleness may be only the age of the coordinator's last read of the head.
	pin.isConfirmed = false
	return AwaitHead, 0, nil
}

// isWithinBound reports whether generation is fresh enough for the read, and can be leased. A site that is cut off
// answers without a lease.
func (t *Tracker) isWithinBound(pin *Pin, generation uint64, now time.Duration) bool {
	staleness, isKnown := t.computeStaleness(pin, generation, now)
	isCutOff := t.siteTiming != nil && t.isUnconfirmed
	return isKnown && staleness <= pin.MaxStaleness && (isCutOff || t.canGrantLease(pin, generation))
}

// canGrantLease reports whether generation was the newest recently enough to be retained for the read's whole lease.
func (t *Tracker) canGrantLease(pin *Pin, generation uint64) bool {
	return pin.ArrivedAt-t.findRecord(generation).newestAt <= t.grantWindow
}

// ExplainMissedBound returns the error of a read whose deadline passed after an AwaitHead, and nil for any other read.
func (t *Tracker) ExplainMissedBound(pin *Pin, now time.Duration) *apierror.Error {
	if pin.headDeadline == 0 || t.isUnconfirmed {
		return nil
	}
	return t.newStalenessError(pin, t.published, now)
}

// Release decides whether the results of an execution at generation may be returned at now.
func (t *Tracker) Release(pin *Pin, generation uint64, now time.Duration) (Action, *apierror.Error) {
	if err := cmp.Or(t.checkTokenHistory(pin), t.checkTokenAncestry(pin)); err != nil {
		return Fail, err
	}
	switch {
	case pin.IsDefault() && !pin.isConfirmed:
		return AwaitConfirmation, nil
	case pin.IsSuperseded(generation), pin.IsDefault() && t.isSkipped(generation):
		return Restart, nil
	case generation > t.published && !pin.isLeaseTrusted:
		return AwaitPublication, nil
	case pin.IsBounded && !t.isWithinBound(pin, generation, now):
		if pin.expiryCount++; pin.expiryCount > maxExpiryCount {
			return Fail, t.newStalenessError(pin, generation, now)
		}
		return Restart, nil
	case pin.IsDefault():
		if err := t.laggingHistory.findList(generation).CheckRead(pin.ReadSet, generation); err != nil {
			return Fail, err
		}
	}
	return Proceed, nil
}

// AbandonSpeculation reports whether an execution at generation was speculative. If so, its failure says
// nothing about the read, which the caller restarts.
func (t *Tracker) AbandonSpeculation(pin *Pin, generation uint64) bool {
	isSpeculative := pin.IsDefault() && (!pin.isConfirmed || generation > t.published)
	pin.hasFailedSpeculation = pin.hasFailedSpeculation || isSpeculative
	return isSpeculative
}

// FallBack reports whether a read that a shard could not serve at generation may restart at a published
// generation up to available.
func (t *Tracker) FallBack(pin *Pin, generation, available uint64, now time.Duration) bool {
	// A shard's generation may hold part of a staged transaction. A published one never does.
	published := t.findRecord(available).generation
	isUsable := published >= max(pin.Session, t.floor) && !t.lineage.HasSkipped(published)
	if !pin.IsBounded || available >= generation || !isUsable || !t.isWithinBound(pin, published, now) {
		return false
	}
	pin.fallback = published
	return true
}

// ExplainTimeout returns the error of a read whose deadline passed while it waited for the coordinator.
func (t *Tracker) ExplainTimeout(pin *Pin, isAwaitingConfirmation bool) *apierror.Error {
	switch {
	case isAwaitingConfirmation && t.resumeBlocker != nil:
		return attachBlocker(apierror.New(apierror.CoordinatorUnavailable,
			"the coordinators have started, and confirm no generation before they know the last publication from outbox set 0"), t.resumeBlocker)
	case isAwaitingConfirmation:
		return apierror.New(apierror.CoordinatorUnavailable, "no majority of the coordinators confirmed the published generation before the deadline")
	case t.published == 0 && t.isClosed:
		return newClosedError()
	}
	return t.addBlocker(newUnpublishedError(max(pin.Session, t.published+1), t.published))
}

func newClosedError() *apierror.Error {
	return apierror.New(apierror.ClusterClosed, "the cluster is in its initial load; reads work after `genpin open` or OpenCluster")
}

func newUnpublishedError(generation, published uint64) *apierror.Error {
	return apierror.New(apierror.GenerationNotPublished, "generation %d is not published; the newest is %d", generation, published).
		WithGenerations(generation, published)
}

func (t *Tracker) newStalenessError(pin *Pin, generation uint64, now time.Duration) *apierror.Error {
	description := "unknown"
	if staleness, isKnown := t.computeStaleness(pin, generation, now); isKnown {
		description = staleness.Round(time.Microsecond).String()
	}
	err := apierror.New(apierror.StalenessExceeded, "the staleness of generation %d is %s, and max_staleness is %s", generation, description, pin.MaxStaleness)
	blocker := t.filterBlocker(t.blocker, pin.ReadSet)
	switch stream := t.findOldestStream(pin.ReadSet, generation); {
	case blocker.GetStream() != "":
		err = err.With(apierror.KeyStream, blocker.Stream)
		err.Message += "; " + blocker.Cause
	case blocker == nil && stream != "":
		err = err.With(apierror.KeyStream, stream)
		err.Message += fmt.Sprintf("; it includes the time since stream %q last reported the progress of its source", stream)
	case blocker == nil:
		err.Message += "; nothing blocks publication, but max_staleness is below the time that the cluster takes to publish and read a generation"
	}
	return t.addBlocker(err.WithGenerations(generation+1, generation))
}
