package outbox

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

const (
	backupLocationTimeout     = 10 * time.Second
	backupLocationLogInterval = 10 * time.Second
)

// historyGuard tells a new cluster from one that has lost its disks, which look the same to the sequencer. The evidence
// is in the backup location: a history begins only if that has nothing of the cluster, or an unused restore,
// and marks the location before its first event is acknowledged. Only getFailure may be called concurrently.
// See journal/lost-cluster.md.
type historyGuard struct {
	node *node.Node
	// fail stops the node.
	fail       func(error)
	isRecorded bool
	failureLog rate.Sometimes
	// failure is that of the latest access to the backup location, or nil once a record has been written.
	failure atomic.Pointer[apierror.Error]
}

func newHistoryGuard(n *node.Node, fail func(error)) *historyGuard {
	return &historyGuard{node: n, fail: fail, failureLog: rate.Sometimes{Interval: backupLocationLogInterval}}
}

// selectGenesis returns the record with which a history may begin: that of a new cluster, or the one that `genpin restore`
// has prepared. If the cluster has existed before, it stops the node.
func (g *historyGuard) selectGenesis(ctx context.Context) (*outboxpb.Cut, error) {
	config := g.node.Config
	records, err := readClusterRecords(ctx, config)
	if err != nil {
		return nil, g.reportFailure("read", err)
	}
	var refusal error
	switch {
	case records.AnyKey == "":
		historyID := token.NewHistoryID()
		if err := g.writeRecord(ctx, historyID, (*backup.History).BeginCreation); err != nil {
			return nil, err
		}
		return sequencer.NewGenesis(historyID, config.Outbox.PartitionCount+1, entry.NewLayout(config).Encoded, !config.InitialLoad), nil
	case records.IsRestoreIncomplete():
		refusal = apierror.New(apierror.HistoryMismatch, "the restore of cluster %q has not finished. Repeat `genpin restore`, and then start the cluster", config.ClusterID)
	case records.Manifest != nil && !records.HasStarted:
		var manifest *outboxpb.RestoreManifest
		if manifest, refusal = archive.DecodeManifest(records.Manifest, config); refusal == nil {
			return manifest.Genesis, nil
		}
	default:
		refusal = apierror.New(apierror.HistoryMismatch, "cluster %q has existed before (backup_url has %s), but every member of outbox set 0 is empty, "+
			"and an empty cluster would answer that its data does not exist. Check data_directory and its mount, or put the disks of outbox set 0 back. "+
			"If they are lost, stop all nodes, empty their data directories, put a new cluster_id in the cluster file, "+
			"and run: genpin restore --config CLUSTER_FILE --from %s", config.ClusterID, records.AnyKey, config.ClusterID)
	}
	g.fail(refusal)
	return nil, refusal
}

// readClusterRecords has an idle timeout, because it lists every object of the cluster.
func readClusterRecords(ctx context.Context, config *cluster.Config) (records *backup.ClusterRecords, _ error) {
	err := backup.RunWithIdleTimeout(ctx, backupLocationTimeout, func(ctx context.Context) (err error) {
		records, err = backup.ReadClusterRecords(ctx, config.BackupURL, config.ClusterID)
		return err
	})
	return records, err
}

// recordHistory returns nil once the backup location has the marker of a history that has only its genesis record.
func (g *historyGuard) recordHistory(ctx context.Context, historyID uint64) error {
	if g.isRecorded {
		return nil
	}
	err := g.writeRecord(ctx, historyID, (*backup.History).FinishCreation)
	g.isRecorded = err == nil
	return err
}

func (g *historyGuard) writeRecord(ctx context.Context, historyID uint64, write func(*backup.History, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, backupLocationTimeout)
	defer cancel()
	history, err := backup.OpenHistory(ctx, g.node.Config.BackupURL, g.node.Config.ClusterID, historyID)
	if err == nil {
		defer history.Close()
		err = write(history, ctx)
	}
	if err != nil {
		return g.reportFailure("write", err)
	}
	g.failure.Store(nil)
	return nil
}

func (g *historyGuard) reportFailure(operation string, err error) error {
	message := fmt.Sprintf("a new cluster starts only when %s can %s backup_url, which tells it from a cluster that has lost its disks", g.node.Name, operation)
	g.failureLog.Do(func() { g.node.Logger.Error(message, "error", err) })
	failure := apierror.New(apierror.OutboxUnavailable, "%s: %v", message, err)
	g.failure.Store(failure)
	return failure
}

// getFailure returns why this node could not begin the history, or nil. It is nil once head is past the genesis record,
// because another leader may have succeeded.
func (g *historyGuard) getFailure(head *outboxpb.Cut) *apierror.Error {
	if head != nil && head.Generation != sequencer.GetGenesisGeneration(head) {
		return nil
	}
	return g.failure.Load()
}
