package outbox

import (
	"context"

	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/backfill"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// bulkPartition implements backfill.Partition.
type bulkPartition struct{ *partitionMember }

// LockTerm implements backfill.Partition.
func (p bulkPartition) LockTerm(ctx context.Context) (backfill.Term, error) {
	term, err := p.lockTerm(ctx)
	if err != nil {
		return nil, err
	}
	return bulkTerm{term, p.partitionMember}, nil
}

// bulkTerm implements backfill.Term.
type bulkTerm struct {
	*leaderTerm
	member *partitionMember
}

func (t bulkTerm) GetNumber() uint64 { return t.number }

func (t bulkTerm) Propose(record *outboxpb.StreamRecord, body *entry.Builder) error {
	return t.member.proposeLocked(t.leaderTerm, t.NewHeader(record, body.GetSize()), body)
}

func (t bulkTerm) Unlock() { t.member.leaderMutex.Unlock() }

func (t bulkTerm) UnlockWithDecision(refusal error) func(context.Context) error {
	decision := t.member.unlockTerm(t.leaderTerm, "", refusal)
	return decision.confirm
}

// bulkAdmission implements backfill.Admission.
type bulkAdmission struct {
	*admission
	bulk *partitionMember
}

func (a bulkAdmission) CheckWritable() error { return a.checkWritablePartition(a.bulk) }

func (a bulkAdmission) CheckSets() error { return a.sets.checkSets() }

func (a bulkAdmission) WaitForEarlierWrites(ctx context.Context) error {
	if _, err := a.cuts.SyncHead(ctx); err != nil {
		return err
	}
	return a.bulk.groups.epochBarrier.waitUntilPassed(ctx)
}
