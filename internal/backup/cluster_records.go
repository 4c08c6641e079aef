package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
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
	// ArchivedHistories are the histories of which outbox set 0 has archived a segment, without the abandoned ones.
	ArchivedHistories []uint64
	// MarkedHistories are the histories that have their marker.
	MarkedHistories []uint64
	isRestoreTarget bool
	// recordedHistories have their marker, or the record of a restore.
	recordedHistories []uint64
}

// isAbandoned reports whether the objects of historyID are late writes of a restore that a repetition has replaced.
func (r *ClusterRecords) isAbandoned(historyID uint64) bool {
	return r.isRestoreTarget && !slices.Contains(r.recordedHistories, historyID)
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
	records := parseRecords(objects.prefix, keys)
	if slices.Contains(keys, formatManifestKey(clusterID)) {
		records.Manifest, err = objects.readObject(ctx, formatManifestKey(clusterID))
	}
	return records, err
}

// ReadManifest returns ClusterRecords.Manifest of a restored cluster, without a listing.
func ReadManifest(ctx context.Context, bucketURL, clusterID string) ([]byte, error) {
	objects, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return nil, err
	}
	defer objects.Close()
	return objects.readObject(ctx, formatManifestKey(clusterID))
}

// parseRecords returns the records, without the manifest, that the keys under clusterPrefix show.
func parseRecords(clusterPrefix string, keys []string) *ClusterRecords {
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
		_, err := fmt.Sscanf(strings.TrimPrefix(key, clusterPrefix), "outbox/%16x/", &historyID)
		if err == nil && path.Base(key) == genesisName {
			records.MarkedHistories = append(records.MarkedHistories, historyID)
		}
		if err == nil && (path.Base(key) == genesisName || strings.HasPrefix(path.Base(key), restoringName)) {
			records.recordedHistories = append(records.recordedHistories, historyID)
		}
		_, err = fmt.Sscanf(strings.TrimPrefix(key, clusterPrefix), "outbox-0/%16x/", &historyID)
		isSegment := err == nil && strings.HasSuffix(key, segmentSuffix)
		if isSegment && !slices.Contains(records.ArchivedHistories, historyID) {
			records.ArchivedHistories = append(records.ArchivedHistories, historyID)
		}
	}
	records.ArchivedHistories = slices.DeleteFunc(records.ArchivedHistories, records.isAbandoned)
	return records
}

// GetRestoreTarget returns the history that a restore of h prepares. It shares the bucket and the marker of h.
func (h *History) GetRestoreTarget(clusterID string, historyID uint64) *History {
	target := h.narrow(clusterID + "/")
	target.clusterID = clusterID
	target.historyID = historyID
	return &History{target}
}

// BeginRestore records that a restore prepares h, and removes what earlier restores into its cluster have written.
// It refuses a cluster that has anything else. It can be repeated.
func (h *History) BeginRestore(ctx context.Context) error {
	keys, err := h.listKeys(ctx)
	if err != nil {
		return err
	}
	records := parseRecords(h.prefix, keys)
	if records.HasStarted || records.AnyKey != "" && !records.isRestoreTarget {
		return permanentError{fmt.Errorf(
			"cluster %q exists (backup_url has %s); put a new cluster_id in the cluster file",
			h.clusterID, records.AnyKey)}
	}
	ownKey := h.getRecordKey(restoringName)
	if err := h.writeBytes(ctx, ownKey, nil); err != nil {
		return err
	}
	// The records go first, so that no other attempt can finish, and no cluster can start, without its objects.
	otherRecords := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return path.Base(key) != restoringName && key != formatManifestKey(h.clusterID)
	})
	for _, key := range append(otherRecords, keys...) {
		if key == ownKey {
			continue
		}
		if err := h.removeObject(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// FinishRestore durably writes the manifest of the restore that BeginRestore has begun. It can be repeated.
func (h *History) FinishRestore(ctx context.Context, manifest []byte) error {
	keys, err := h.listKeys(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(keys, h.getRecordKey(restoringName)) {
		return permanentError{errors.New("another restore into the same cluster_id has replaced this one")}
	}
	return h.writeBytes(ctx, formatManifestKey(h.clusterID), manifest)
}

// RemoveAbandonedRestores removes the objects that interrupted restores have written after BeginRestore had removed theirs.
func (h *History) RemoveAbandonedRestores(ctx context.Context) error {
	keys, err := h.listKeys(ctx)
	if err != nil {
		return err
	}
	records := parseRecords(h.prefix, keys)
	for _, key := range keys {
		directories := strings.Split(path.Dir(strings.TrimPrefix(key, h.prefix)), "/")
		if len(directories) != keyDepth-1 || len(directories[1]) != 16 {
			continue
		}
		historyID, err := strconv.ParseUint(directories[1], 16, 64)
		if err != nil || historyID == h.historyID || !records.isAbandoned(historyID) {
			continue
		}
		if err := h.removeObject(ctx, key); err != nil {
			return err
		}
	}
	return nil
}
