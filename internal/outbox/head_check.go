package outbox

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// A sequencer that starts without a serving majority may have old disks, and cannot tell. New cuts would then give other contents
// to generations that the stores hold. So the first cut of each Raft epoch waits until a coordinator has compared the head
// with what the stores have, which halts the outbox if the head is behind.

// headCheckTimeout ends a request's wait for that. It outlasts the start of the coordinators and the replicas' first reports.
const headCheckTimeout = 3 * time.Second

// recordHeadCheck notes a SyncHead request that has found nothing missing. Only a coordinator leader sets a watermark.
func (m *sequencerMember) recordHeadCheck(request *genpinv1.SyncHeadRequest) {
	if request.Watermark == 0 || request.IsAwaitingReports {
		return
	}
	if epoch := replication.GetEpoch(m.group.GetTermState().Term); m.checkedEpoch.Swap(epoch) != epoch {
		wait.Notify(m.workSignal)
		m.cuts.changed.Notify()
	}
}

// requireHeadCheck returns an error while head may not be extended.
func (m *sequencerMember) requireHeadCheck(head *outboxpb.Cut) error {
	if epoch := replication.GetEpoch(m.group.GetTermState().Term); epoch == head.GetEpoch() || epoch == m.checkedEpoch.Load() {
		return nil
	}
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the coordinators to confirm "+
		"that the stores have nothing above generation %d", head.GetGeneration())
}
