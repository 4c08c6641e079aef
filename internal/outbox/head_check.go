package outbox

import (
	"cmp"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// A sequencer that starts without a serving majority may have old disks, and cannot tell. New cuts would then give other contents
// to generations that the stores hold. So the first cut of each Raft epoch waits until a coordinator has compared the head
// with what the stores have, and the leader has compared it with the archive. Either halts the outbox if the head is behind.

// headCheckTimeout ends a request's wait for that. It outlasts the start of the coordinators and the replicas' first reports.
const headCheckTimeout = 3 * time.Second

func (m *sequencerMember) recordCheck(checkedEpoch *atomic.Uint64, epoch uint64) {
	if checkedEpoch.Swap(epoch) != epoch {
		wait.Notify(m.workSignal)
		m.cuts.changed.Notify()
	}
}

// recordHeadCheck notes a SyncHead request that has found nothing missing. Only a coordinator leader reports generations.
// Its watermark is 0 while nothing is published and a shard is silent.
func (m *sequencerMember) recordHeadCheck(request *genpinv1.SyncHeadRequest) {
	if max(request.Watermark, request.NewestGeneration) != 0 && !request.IsAwaitingReports {
		m.recordCheck(&m.checkedEpoch, replication.GetEpoch(m.group.GetTermState().Term))
	}
}

// requireHeadCheck returns an error while no request may be answered from head.
func (m *sequencerMember) requireHeadCheck(head *outboxpb.Cut) error {
	epoch := replication.GetEpoch(m.group.GetTermState().Term)
	if epoch == head.GetEpoch() || epoch == m.checkedEpoch.Load() && epoch == m.archiveCheckedEpoch.Load() {
		return nil
	}
	return newHeadCheckError(head.GetGeneration())
}

// requireExtensibleHead returns an error while no cut may follow head.
func (m *sequencerMember) requireExtensibleHead(head *outboxpb.Cut) error {
	if epoch := replication.GetEpoch(m.group.GetTermState().Term); epoch != head.GetEpoch() && epoch != m.archiveListedEpoch.Load() {
		return cmp.Or(m.cuts.checkArchiveWait(), newHeadCheckError(head.GetGeneration()))
	}
	return m.requireHeadCheck(head)
}

func newHeadCheckError(headGeneration uint64) error {
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the coordinators to confirm "+
		"that the stores have nothing above generation %d, or for a listing of the archive in backup_url", headGeneration)
}
