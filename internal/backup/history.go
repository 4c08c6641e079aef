package backup

import (
	"context"
	"errors"
	"fmt"
)

// ErrUnmarked reports a location that lacks the marker of the history. Such a location is unavailable, not empty:
// it may be a mount point without its mount, or another bucket.
var ErrUnmarked = errors.New("backup_url lacks the cluster's marker")

// History is the objects of one history of a cluster. It is safe for concurrent use.
//
// The marker is the empty object CLUSTER/outbox/HISTORY/genesis. Only the creation of the cluster, an operator and
// the upgrade of the first release write it. Without it every listing and every write fails with ErrUnmarked, and so
// does a read of a missing object.
type History struct{ *location }

// OpenHistory opens the bucket at bucketURL. The caller must call Close.
func OpenHistory(ctx context.Context, bucketURL, clusterID string, historyID uint64) (*History, error) {
	opened, err := openPrefix(ctx, bucketURL, clusterID+"/")
	if err != nil {
		return nil, err
	}
	opened.clusterID = clusterID
	opened.historyID = historyID
	opened.markerKey = opened.getRecordKey(genesisName)
	return &History{opened}, nil
}

// IgnoreMarker returns a view of h that needs no marker, as for the objects of a lost cluster.
// The view and h share their bucket, so only one of them must be closed.
func (h *History) IgnoreMarker() *History {
	view := h.narrow(h.prefix)
	view.markerKey = ""
	return &History{view}
}

// CheckMarker returns nil if the location has the marker, and an error that wraps ErrUnmarked if it answers without.
func (h *History) CheckMarker(ctx context.Context) error { return h.checkMarker(ctx) }

// WriteMarker durably marks the location, whatever it holds.
func (h *History) WriteMarker(ctx context.Context) error {
	return h.IgnoreMarker().writeBytes(ctx, h.getRecordKey(genesisName), nil)
}

// BeginCreation records that a new cluster is about to commit the history. The record does not make the cluster
// exist for ReadClusterRecords, so a creation that fails can be repeated with another history.
func (h *History) BeginCreation(ctx context.Context) error {
	return h.IgnoreMarker().writeBytes(ctx, h.getRecordKey(creatingName), nil)
}

// FinishCreation writes the marker if BeginCreation or BeginRestore has prepared the history in this location.
// Otherwise it returns the result of CheckMarker, so a new cluster that restarts without its mount marks nothing.
func (h *History) FinishCreation(ctx context.Context) error {
	markerErr := h.checkMarker(ctx)
	if !errors.Is(markerErr, ErrUnmarked) {
		return markerErr
	}
	for _, name := range []string{creatingName, restoringName} {
		isPrepared, err := h.hasObject(ctx, h.getRecordKey(name))
		if err != nil {
			return err
		}
		if isPrepared {
			return h.WriteMarker(ctx)
		}
	}
	return markerErr
}

// FindNewestArchivedGeneration returns the highest generation in the archives of setCount outbox sets, or 0.
func (h *History) FindNewestArchivedGeneration(ctx context.Context, setCount int) (uint64, error) {
	var newest uint64
	for set := range setCount {
		segments, err := h.GetArchive(set).ListSegments(ctx)
		if err != nil {
			return 0, err
		}
		newest = max(newest, segments.GetEnd())
	}
	return newest, nil
}

func (l *location) getRecordKey(name string) string {
	return formatRecordKey(l.clusterID, l.historyID, name)
}

// checkMarker returns nil if l needs no marker.
func (l *location) checkMarker(ctx context.Context) error {
	if l.markerKey == "" {
		return nil
	}
	isMarked, err := l.hasObject(ctx, l.markerKey)
	if err != nil || isMarked {
		return err
	}
	return fmt.Errorf("%w %s. Mount or correct the location. If it is lost or new, run: "+
		"genpin backups mark --config CLUSTER_FILE", ErrUnmarked, l.markerKey)
}
