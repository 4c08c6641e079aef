package outbox

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// lacksRestoredStreams reports whether this is a live partition of a restored cluster that has never had an entry.
func (m *partitionMember) lacksRestoredStreams(head *outboxpb.Cut) bool {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return head.RestoreGeneration != 0 && !m.isBulk && m.state.HistoryID == 0 && head.ByteCounts[m.index] == 0
}

// commitRestoredStreams commits the first entry of a restored partition in term, unless the partition has it. This member
// must have applied all entries of earlier terms.
func (m *partitionMember) commitRestoredStreams(ctx context.Context, term uint64, head *outboxpb.Cut) error {
	m.restoreMutex.Lock()
	defer m.restoreMutex.Unlock()
	if !m.lacksRestoredStreams(head) {
		return nil
	}
	manifest, err := m.readManifest(ctx)
	if err != nil {
		return apierror.New(apierror.OutboxUnavailable, "%s cannot read the restored streams from backup_url: %v", m.node.Name, err)
	}
	data, err := new(entry.Builder).Finish(&outboxpb.EntryHeader{
		HistoryId: head.HistoryId, ByteCount: entry.EmptySize,
		Restored: &outboxpb.RestoredStreams{Streams: manifest.Partitions[m.index].Streams, Epoch: head.RestoreGeneration},
	})
	if err != nil {
		return err
	}
	// The wait outlasts the request, so an outcome is unknown only once the term has ended, and no term has two such entries.
	proposal, err := m.group.ProposeInTerm(m.ctx, term, data)
	if err == nil {
		_, err = proposal.Wait(m.ctx)
	}
	return m.route.ConvertError(m.ctx, err)
}

func (m *partitionMember) readManifest(ctx context.Context) (*outboxpb.RestoreManifest, error) {
	ctx, cancel := context.WithTimeout(ctx, backupLocationTimeout)
	defer cancel()
	manifest, err := backup.ReadManifest(ctx, m.node.Config.BackupURL, m.node.Config.ClusterID)
	if err != nil {
		return nil, err
	}
	return archive.DecodeManifest(manifest, m.node.Config)
}

// restoreStreams commits the first entry of each restored partition without waiting for a request, so that the status lists
// its streams and the cluster stops depending on the manifest.
func (g *groups) restoreStreams(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	return wait.Repeat(ctx, g.node.Logger, heartbeatInterval, "cannot restore the streams", func() (err error) {
		head := g.cuts.GetHeadCut()
		isPending := head == nil
		for _, member := range g.livePartitions {
			if head == nil || !member.lacksRestoredStreams(head) {
				continue
			}
			isPending = true
			if state := member.group.GetTermState(); state.IsLeader {
				err = errors.Join(err, member.commitRestoredStreams(ctx, state.Term, head))
			}
		}
		if !isPending {
			stop()
		}
		return err
	})
}
