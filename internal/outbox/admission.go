package outbox

import (
	"context"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
)

// admission decides whether this node takes a request with events.
type admission struct {
	nodeName string
	cuts     cutlog.Log
	disk     *diskMonitor
	sets     *setMonitor
	budget   *ingest.Budget
	// missingCapabilities are those that the document store lacks.
	missingCapabilities []cluster.Capability
	storeWithoutErasure cluster.StoreKind
	// Appends, erasures and the chunks of each store have separate limits, because erasures wait for scans, and chunks for
	// as long as their store is behind.
	queuedErasureBytes atomic.Int64
	queuedAppendBytes  atomic.Int64
	queuedChunkBytes   [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Int64
}

// admitRequest adds a request of size bytes to queuedBytes until release is called.
func (a *admission) admitRequest(queuedBytes *atomic.Int64, size, eventCount int) (release func(), err error) {
	if size > limits.MaxAppendRequestBytes {
		return nil, apierror.NewLimitExceeded("request", size, limits.MaxAppendRequestBytes, "bytes")
	}
	charge := int64(ingest.ComputeCharge(size, eventCount))
	if queuedBytes.Add(charge) > limits.MaxQueuedAppendBytes {
		queuedBytes.Add(-charge)
		return nil, apierror.New(apierror.Overloaded, "%s has %d bytes of requests queued, which is its limit", a.nodeName, limits.MaxQueuedAppendBytes)
	}
	return func() { queuedBytes.Add(-charge) }, nil
}

// admitAppend checks everything of request except its events, then calls admitRequest.
func (a *admission) admitAppend(request *genpinv1.AppendRequest) (release func(), err error) {
	if err := ingest.CheckAppend(request); err != nil {
		return nil, err
	}
	return a.admitRequest(&a.queuedAppendBytes, request.SizeVT(), ingest.CountEvents(request))
}

// AdmitChunk checks everything of chunk except its events, then calls admitRequest.
func (a *admission) AdmitChunk(chunk *genpinv1.BackfillChunk) (release func(), err error) {
	if err := ingest.CheckChunk(chunk); err != nil {
		return nil, err
	}
	return a.admitRequest(&a.queuedChunkBytes[chunk.Store], chunk.SizeVT(), len(chunk.Events))
}

func (a *admission) getQueuedBytes() uint64 {
	total := a.queuedAppendBytes.Load() + a.queuedErasureBytes.Load()
	for store := range a.queuedChunkBytes {
		total += a.queuedChunkBytes[store].Load()
	}
	return uint64(total)
}

// checkWritable returns an error if this node must not propose new data.
func (a *admission) checkWritable() error {
	if err := a.disk.checkSpace(); err != nil {
		return err
	}
	if err := a.cuts.ConfirmBlockers(); err != nil {
		return err
	}
	return a.sets.checkSets()
}

// checkWritablePartition is checkWritable for the leader of a partition. DISK_FULL would fail a call that the next leader can take.
func (a *admission) checkWritablePartition(member *partitionMember) error {
	if a.disk.checkOwnSpace() != nil && member.group.HasSuccessor() {
		return apierror.New(apierror.NotLeader, "this node is handing over %s, because its disk is nearly full", member.name)
	}
	return a.checkWritable()
}

// CheckSchema runs encode, and returns its refusal only under rules that were read linearizably.
// An event that only an older schema accepts writes what is dropped, which no read of a later generation returns.
func (a *admission) CheckSchema(ctx context.Context, encode func(ingest.Rules) *apierror.Error) error {
	if encode(a.buildRules(a.cuts.GetHead())) == nil {
		return nil
	}
	head, err := a.cuts.SyncHead(ctx)
	if err != nil {
		return err
	}
	if refusal := encode(a.buildRules(head)); refusal != nil {
		return refusal
	}
	return nil
}

// checkForwardedAppend refuses a request of which a leader of an earlier release would save only a part.
func (a *admission) checkForwardedAppend(ctx context.Context, request *genpinv1.AppendRequest) error {
	return a.CheckSchema(ctx, func(rules ingest.Rules) *apierror.Error { return rules.CheckForwardedAppend(request) })
}

func (a *admission) buildRules(head *cutlog.Head) ingest.Rules {
	return ingest.Rules{
		Schema: head.SchemaIndex, FormatVersion: head.GetFormatVersion(),
		MissingCapabilities: a.missingCapabilities, StoreWithoutErasure: a.storeWithoutErasure,
	}
}

// checkSourceMarker refuses a marker from the future or from a discarded generation. Either would hide the lag of its
// source.
func (a *admission) checkSourceMarker(ctx context.Context, marker uint64) (err error) {
	if marker == 0 {
		return nil
	}
	head := a.cuts.GetHead()
	if marker > head.GetGeneration() {
		if head, err = a.cuts.SyncHead(ctx); err != nil {
			return err
		}
	}
	switch {
	case marker > head.Generation:
		return apierror.NewInvalidField("source_marker", marker,
			"expected a marker that CreateSourceMarker returned, which is at most %d", head.Generation)
	case head.Lineage.HasSkipped(marker):
		return apierror.NewInvalidField("source_marker", marker,
			"expected a new marker, because a rollback of the cluster's disks has discarded this one")
	}
	return nil
}
