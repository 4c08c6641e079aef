package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
)

// The object CLUSTER/outbox/HISTORY/members/INDEX-VERSION has a view, followed by its CRC-32. INDEX is that
// in membership.Cluster.ListViews. The version is in the key, so that a late writer cannot replace a newer view.
// Version 1 shows that the group exists, to nodes whose cluster file lists other founders.
const (
	viewsName     = "members/"
	viewKeyFormat = viewsName + "%d-%020d"
)

// ViewRecord reads and writes the views of one cluster.
type ViewRecord struct{ bucketURL, clusterID string }

// NewViewRecord returns the record in the backup location of config.
func NewViewRecord(config *cluster.Config) ViewRecord {
	return ViewRecord{config.BackupURL, config.ClusterID}
}

// WriteViews writes each view unless its object is intact, and then removes the older versions.
func (r ViewRecord) WriteViews(ctx context.Context, historyID uint64, members membership.Cluster) error {
	h, err := OpenHistory(ctx, r.bucketURL, r.clusterID, historyID)
	if err != nil {
		return err
	}
	defer h.Close()
	keys, err := h.narrow(h.getRecordKey(viewsName)).listKeys(ctx)
	if err != nil {
		return err
	}
	for index, view := range members.ListViews() {
		key := h.getRecordKey(fmt.Sprintf(viewKeyFormat, index, view.GetVersion()))
		if err := h.storeView(ctx, key, view); err != nil {
			return err
		}
		prefix := h.getRecordKey(fmt.Sprint(viewsName, index, "-"))
		for _, other := range keys {
			if strings.HasPrefix(other, prefix) && other < key {
				if err := h.removeObject(ctx, other); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (h *History) storeView(ctx context.Context, key string, view membership.View) error {
	if stored, err := h.readObject(ctx, key); err == nil && decodeView(stored).GetVersion() != 0 {
		return nil
	}
	data, err := view.Encode().MarshalVT()
	if err != nil {
		return err
	}
	return h.writeBytes(ctx, key, binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ReadViews returns the newest intact views of a cluster, by their index in membership.Cluster.ListViews. It needs no
// history, because a node with an empty disk knows none.
// awaitsRestore is set if a restore prepares the cluster, which has never run.
func (r ViewRecord) ReadViews(ctx context.Context) (_ map[int]membership.View, awaitsRestore bool, _ error) {
	clusterID := r.clusterID
	objects, err := openPrefix(ctx, r.bucketURL, clusterID+"/outbox/")
	if err != nil {
		return nil, false, err
	}
	defer objects.Close()
	keys, err := objects.listKeys(ctx)
	if err != nil {
		return nil, false, fmt.Errorf("list backup_url: %w", err)
	}
	records := parseRecords(clusterID+"/", keys)
	views := map[int]membership.View{}
	for _, key := range keys {
		var historyID, version uint64
		var index int
		_, err := fmt.Sscanf(strings.TrimPrefix(key, objects.prefix), "%16x/"+viewKeyFormat, &historyID, &index, &version)
		// A temporary file's name continues after the version.
		isView := err == nil && key == formatRecordKey(clusterID, historyID, fmt.Sprintf(viewKeyFormat, index, version))
		if !isView || version <= views[index].GetVersion() || !slices.Contains(records.MarkedHistories, historyID) {
			continue
		}
		data, err := objects.readObject(ctx, key)
		if err != nil {
			return nil, false, err
		}
		if view := decodeView(data); view.GetVersion() != 0 {
			views[index] = view
		}
	}
	return views, records.isRestoreTarget && !records.HasStarted, nil
}

// decodeView returns the zero View for a damaged object.
func decodeView(data []byte) membership.View {
	end := len(data) - crc32.Size
	var encoded membershippb.MembershipView
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || encoded.UnmarshalVT(data[:end]) != nil {
		return membership.View{}
	}
	view, _ := membership.DecodeView(&encoded)
	return view
}
