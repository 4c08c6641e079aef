package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
)

// The object CLUSTER/outbox/HISTORY/epochs/N claims epoch N, and tells an operator its parent generation.
// It is created once, before the epoch has a generation, and is never changed or removed. The epoch may stay unused.
const epochsName = "epochs/"

// ErrEpochExists reports that the epoch is claimed. That can be the caller's own claim, whose response was lost.
var ErrEpochExists = errors.New("the epoch exists")

// FindLastEpoch returns the highest epoch that is claimed in this location, or 0.
func (h *History) FindLastEpoch(ctx context.Context) (uint64, error) {
	keys, err := h.narrow(h.getRecordKey(epochsName)).listKeys(ctx)
	if err != nil {
		return 0, fmt.Errorf("list the epochs: %w", err)
	}
	var last uint64
	for _, key := range keys {
		if epoch, err := strconv.ParseUint(path.Base(key), 10, 64); err == nil {
			last = max(last, epoch)
		}
	}
	return last, nil
}

// CreateEpoch durably claims epoch as the continuation of generation parent. At most one call for an epoch returns
// nil, in all processes. After any error the epoch must stay unused.
func (h *History) CreateEpoch(ctx context.Context, epoch, parent uint64) error {
	if err := h.checkMarker(ctx); err != nil {
		return err
	}
	key := h.getEpochKey(epoch)
	err := h.createObject(ctx, key, fmt.Appendf(nil, "parent %d\n", parent))
	if errors.Is(err, fs.ErrExist) || gcerrors.Code(err) == gcerrors.FailedPrecondition {
		err = ErrEpochExists
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", key, err)
	}
	return nil
}

func (l *location) getEpochKey(epoch uint64) string {
	return l.getRecordKey(epochsName + strconv.FormatUint(epoch, 10))
}

// createObject writes an object unless it exists. S3 decides that itself, for If-None-Match.
func (l *location) createObject(ctx context.Context, key string, data []byte) error {
	if l.directory != "" {
		return l.runCall(ctx, func() error { return l.createFile(l.getPath(key), data) })
	}
	return l.bucket.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: contentType, IfNotExist: true})
}

// createFile replaces the file driver's IfNotExist, which is a stat and a rename and so excludes no other process.
// A crash can leave the file incomplete. It creates only the file's own directory, so it fails without the mount.
func (l *location) createFile(name string, data []byte) error {
	if err := os.Mkdir(filepath.Dir(name), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return l.syncAncestors(name)
}
