package backup

import (
	"context"
	"slices"
	"time"

	"gocloud.dev/blob"
)

// This file is the only use of the objects' times. A wrong clock changes how far back a restore can go, and never removes
// the RetainedCount newest backups or the archive since them.

func (l *location) fetchWriteTime(ctx context.Context, key string) (time.Time, error) {
	attributes, err := callLocation(ctx, l.directory, func() (*blob.Attributes, error) { return l.bucket.Attributes(ctx, key) })
	if err != nil {
		return time.Time{}, err
	}
	return attributes.ModTime, nil
}

// SetRetention makes r keep the backups that restore any generation of the last retention.
func (r *Repository) SetRetention(retention time.Duration) { r.retention = retention }

// FindRetentionStart returns the newest of backups that was verified before the retention, or the zero Backup if a restore
// of that time may need the archive from its start. backups is a result of ListBackups or ListUsableBackups.
func (r *Repository) FindRetentionStart(ctx context.Context, backups []Backup) (start Backup, _ error) {
	if r.retention == 0 && len(backups) > 0 {
		return backups[0], nil
	}
	for _, backup := range slices.Backward(backups) {
		writeTime, err := r.fetchWriteTime(ctx, backup.name+verifiedSuffix)
		if IsNotFound(err) {
			// Its writer has removed it since the listing.
			continue
		}
		if err != nil || time.Since(writeTime) < r.retention {
			return start, err
		}
		start = backup
	}
	return start, nil
}

// FetchUploadTime returns a time by which segment was stored. S3 rounds an object's time down to a second.
func (r *SegmentRepository) FetchUploadTime(ctx context.Context, segment Segment) (time.Time, error) {
	writeTime, err := r.fetchWriteTime(ctx, r.prefix+segment.String())
	if err == nil && writeTime.Nanosecond() == 0 {
		writeTime = writeTime.Add(time.Second)
	}
	return writeTime, err
}
