package outbox

import (
	"cmp"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// A sequencer that starts without a serving majority may have old disks, and cannot tell. New cuts would then give other contents
// to generations that the stores hold. So the first cut of each Raft epoch waits until a coordinator has compared the head
// with what the stores have, and the leader has compared it with the archive. Either halts the outbox if the head is behind.

func (m *sequencerMember) recordCheck(checkedEpoch *atomic.Uint64, epoch uint64) {
	if checkedEpoch.Swap(epoch) != epoch {
		wait.Notify(m.workSignal)
		m.cuts.WakeWaiters()
	}
}

// recordHeadCheck notes a SyncHead request that has found nothing missing. Only a coordinator leader reports generations.
// Its watermark is 0 while nothing is published and a shard is silent.
func (m *sequencerMember) recordHeadCheck(request *genpinv1.SyncHeadRequest) {
	if max(request.Watermark, request.NewestGeneration) != 0 && !request.IsAwaitingReports {
		m.recordCheck(&m.checkedEpoch, replication.GetEpoch(m.group.GetTermState().Term))
	}
}

// RequireHeadCheck returns an error while no request may be answered from head.
func (m *sequencerMember) RequireHeadCheck(head *outboxpb.Cut) error {
	epoch := replication.GetEpoch(m.group.GetTermState().Term)
	if epoch == head.GetEpoch() || epoch == m.checkedEpoch.Load() && epoch == m.archiveCheckedEpoch.Load() {
		return nil
	}
	return cutlog.NewHeadCheckError(head.GetGeneration())
}

// RequireExtensibleHead returns an error while no cut may follow head.
func (m *sequencerMember) RequireExtensibleHead(head *outboxpb.Cut) error {
	if epoch := replication.GetEpoch(m.group.GetTermState().Term); epoch != head.GetEpoch() && epoch != m.archiveListedEpoch.Load() {
		return cmp.Or(m.cuts.CheckArchiveWait(), cutlog.NewHeadCheckError(head.GetGeneration()))
	}
	return m.RequireHeadCheck(head)
}
