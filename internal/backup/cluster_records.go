package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// The records of a cluster are objects under CLUSTER/outbox/.
const (
	// The empty object HISTORY/genesis is the marker. HISTORY/creating and HISTORY/restoring say that a new cluster
	// or a restore prepares the history.
	creatingName  = "creating"
	genesisName   = "genesis"
	restoringName = "restoring"
	manifestName  = "restore/manifest"
)

func formatRecordKey(clusterID string, historyID uint64, name string) string {
	return fmt.Sprintf("%s/outbox/%016x/%s", clusterID, historyID, name)
}

func formatManifestKey(clusterID string) string { return clusterID + "/outbox/" + manifestName }

// ClusterRecords is what the backup location knows about a cluster.
type ClusterRecords struct {
	// AnyKey is the key of any object of the cluster, or "" if there is none.
	AnyKey string
	// HasStarted is set if the cluster has recorded a history.
	HasStarted bool
	// Manifest is the result of the restore that has created the cluster, or nil.
	Manifest []byte
	// ArchivedHistories are the histories of which outbox set 0 has archived a segment.
	ArchivedHistories []uint64
	isRestoreTarget   bool
}

// IsRestoreIncomplete reports whether a restore into the cluster is running or was interrupted.
func (r *ClusterRecords) IsRestoreIncomplete() bool {
	return r.isRestoreTarget && r.Manifest == nil && !r.HasStarted
}

// ReadClusterRecords lists the objects of a cluster.
func ReadClusterRecords(ctx context.Context, bucketURL, clusterID string) (*ClusterRecords, error) {
	objects, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return nil, err
	}
	defer objects.Close()
	keys, err := objects.listKeys(ctx)
	if err != nil {
		return nil, fmt.Errorf("list backup_url: %w", err)
	}
	records := &ClusterRecords{}
	for _, key := range keys {
		// An interrupted write leaves a temporary file, whose name begins with that of the object.
		if strings.HasPrefix(path.Base(key), creatingName) {
			continue
		}
		records.AnyKey = key
		records.HasStarted = records.HasStarted || path.Base(key) == genesisName
		records.isRestoreTarget = records.isRestoreTarget || strings.HasPrefix(path.Base(key), restoringName)
		var historyID uint64
		_, err := fmt.Sscanf(strings.TrimPrefix(key, objects.prefix), "outbox-0/%16x/", &historyID)
		if err == nil && strings.HasSuffix(key, segmentSuffix) && !slices.Contains(records.ArchivedHistories, historyID) {
			records.ArchivedHistories = append(records.ArchivedHistories, historyID)
		}
	}
	if slices.Contains(keys, formatManifestKey(clusterID)) {
		records.Manifest, err = objects.readObject(ctx, formatManifestKey(clusterID))
	}
	return records, err
}

// RecordHistory durably records that a history has begun, so that ReadClusterRecords finds the cluster before its first backup.
func RecordHistory(ctx context.Context, bucketURL, clusterID string, historyID uint64) error {
	objects, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return err
	}
	defer objects.Close()
	return objects.writeBytes(ctx, formatRecordKey(clusterID, historyID, genesisName), nil)
}

// BeginRestore records that a restore prepares a history of the cluster, and removes what earlier attempts have written.
// It refuses a cluster that has anything else.
func BeginRestore(ctx context.Context, bucketURL, clusterID string, historyID uint64) error {
	records, err := ReadClusterRecords(ctx, bucketURL, clusterID)
	if err != nil {
		return err
	}
	if records.AnyKey != "" && !records.IsRestoreIncomplete() {
		return fmt.Errorf("cluster %q exists (backup_url has %s); put a new cluster_id in the cluster file", clusterID, records.AnyKey)
	}
	objects, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return err
	}
	defer objects.Close()
	keys, err := objects.listKeys(ctx)
	if err != nil {
		return err
	}
	if err := objects.writeBytes(ctx, formatRecordKey(clusterID, historyID, restoringName), nil); err != nil {
		return err
	}
	// The records of other attempts go first, so that one which still runs cannot finish without its objects.
	otherAttempts := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return path.Base(key) != restoringName })
	for _, key := range append(otherAttempts, keys...) {
		if err := objects.removeObject(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// FinishRestore durably writes the manifest of the restore that BeginRestore has begun.
func FinishRestore(ctx context.Context, bucketURL, clusterID string, historyID uint64, manifest []byte) error {
	objects, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return err
	}
	defer objects.Close()
	isCurrent, err := objects.hasObject(ctx, formatRecordKey(clusterID, historyID, restoringName))
	if err != nil {
		return err
	}
	if !isCurrent {
		return errors.New("another restore into the same cluster_id has replaced this one")
	}
	return objects.writeBytes(ctx, formatManifestKey(clusterID), manifest)
}
