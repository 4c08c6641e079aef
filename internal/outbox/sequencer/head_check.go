package sequencer

import (
	"cmp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const restoreAdvice = "Put the right disks back on outbox set 0, or run genpin restore"

// HeadCheck is what one leader has learned about whether its log is the newest one. The zero value is ready for use.
//
// After a cold start the sequencer may have old disks, and cannot tell. Its first cut therefore waits until
//   - a coordinator has reported the replicas' generations,
//   - a member has claimed an epoch in the backup location, the others have read it or failed to, and
//   - neither of them, nor a node of another set, has a generation above the head.
//
// No timeout replaces either report. Until that cut nothing new is exposed, so putting the right disks back undoes a
// rollback. After it, the lineage shows whatever else was above the head to be discarded.
type HeadCheck struct {
	// IsCold is set until the first cut after a cold start.
	IsCold bool
	// HasWitness is set once a coordinator leader has reported, or another outbox node has refused the head.
	HasWitness bool

	hasStoreReport bool
	claim          *outboxpb.ClaimEpochResponse
	// refusal lasts for the leadership. coordinatorRefusal follows the coordinators' latest report.
	refusal            *apierror.Error
	coordinatorRefusal *apierror.Error
	locationFailure    *apierror.Error
}

// RecordCoordinatorReport adds a request that was sent before head was read. It reports whether the request
// names this history, and only generations that the log has.
func (c *HeadCheck) RecordCoordinatorReport(
	head *outboxpb.Cut, headLineage lineage.Lineage, request *genpinv1.SyncHeadRequest,
) (isValid bool) {
	c.HasWitness = c.HasWitness || request.HistoryId != 0
	newest := max(request.PublishedGeneration, request.Watermark, request.TrimGeneration)
	if request.HistoryId == 0 || max(newest, request.NewestGeneration) == 0 {
		return request.HistoryId == head.HistoryId
	}
	// Later, one replica with a wrong disk must not stop the cluster.
	if c.IsCold {
		newest = max(newest, request.NewestGeneration)
	}
	c.coordinatorRefusal = nil
	cause := DescribeMismatch(head, headLineage, request.HistoryId, request.PublishedGeneration)
	if cause = cmp.Or(cause, DescribeMismatch(head, nil, request.HistoryId, newest)); cause != "" {
		c.coordinatorRefusal = apierror.New(apierror.HistoryMismatch,
			"the coordinators or the replicas have %s. %s. If their disks are the wrong ones, restart them with empty ones",
			cause, restoreAdvice)
	}
	c.hasStoreReport = c.coordinatorRefusal == nil && !request.IsAwaitingReports
	return c.coordinatorRefusal == nil
}

// RecordPeerHead adds the head of another outbox node, which it had before head was read. It returns an error if that
// node cannot follow this log.
func (c *HeadCheck) RecordPeerHead(head *outboxpb.Cut, headLineage lineage.Lineage, historyID, generation uint64) error {
	cause := DescribeMismatch(head, headLineage, historyID, generation)
	if cause == "" {
		return nil
	}
	if c.IsCold && !headLineage.HasSkipped(generation) {
		c.HasWitness = true
		c.refusal = apierror.New(apierror.HistoryMismatch, "another outbox node has seen %s. %s", cause, restoreAdvice)
		return c.refusal
	}
	return apierror.New(apierror.HistoryMismatch, "this node has seen %s. Restart it", cause)
}

// RecordClaim adds the claimed epoch, and the newest archived generation that any member sees.
func (c *HeadCheck) RecordClaim(head *outboxpb.Cut, claim *outboxpb.ClaimEpochResponse) {
	c.claim = claim
	c.locationFailure = nil
	if claim.ArchivedGeneration > head.Generation {
		c.refusal = apierror.New(apierror.HistoryMismatch,
			"outbox set 0 has old disks: they end at generation %d, but the archive has generation %d. %s",
			head.Generation, claim.ArchivedGeneration, restoreAdvice)
	}
}

// RecordLocationFailure notes that every member has failed to read the backup location. The error omits the causes,
// which name the location, because it reaches clients.
func (c *HeadCheck) RecordLocationFailure() {
	c.locationFailure = apierror.New(apierror.OutboxUnavailable, "outbox set 0 has restarted, and continues once one "+
		"of its nodes can read and write backup_url; genpin status shows each node's error")
}

// GetBlocker returns why no append may be accepted, or nil. It is nil while the reports are merely outstanding.
func (c *HeadCheck) GetBlocker() *apierror.Error {
	return cmp.Or(c.refusal, c.coordinatorRefusal, c.locationFailure)
}

// GetClaimedEpoch returns the epoch of the first cut, and whether that may be made. The epoch is 0 if the cluster's
// format version has none.
func (c *HeadCheck) GetClaimedEpoch() (epoch uint64, hasPassed bool) {
	return c.claim.GetEpoch(), c.hasStoreReport && c.claim != nil && c.GetBlocker() == nil
}

// BeginEpoch makes the draft the first cut of epoch. It must take no entry, so that it has its parent's data.
// After a cold start it requires GetClaimedEpoch's result. random selects the epoch's first generation.
func (d *Draft) BeginEpoch(epoch, random uint64) {
	d.IsChanged = true
	if epoch != 0 {
		d.Lineage = d.Lineage.BeginEpoch(d.Cut.Generation-1, epoch, random)
		d.Cut.Generation = d.Lineage.GetNewestEpoch().FirstGeneration
		d.changeControl(Stores...)
	}
}
