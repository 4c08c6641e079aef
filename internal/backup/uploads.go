package backup

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/bilmora/genpin/internal/cluster"
)

// abortTimeout bounds the removal of a failed upload, which also runs while the process stops.
const abortTimeout = 5 * time.Second

// AbortOldUploads removes the multipart uploads that writers which crashed have left behind: those of an interrupted restore, and
// those of the shard or its ancestors that two verified backups have superseded. It needs the permission
// s3:ListBucketMultipartUploads, which backups themselves do not.
func (r *Repository) AbortOldUploads(ctx context.Context, backups []Backup) error {
	var lastName string
	if len(backups) >= RetainedCount {
		lastName = path.Base(backups[RetainedCount-1].name)
	}
	for splitCount := range r.shard.SplitCount + 1 {
		owner := r.getRelative(cluster.GetShardID(r.shard).GetAncestor(splitCount))
		if err := owner.abortSupersededUploads(ctx, owner.prefix+lastName); err != nil {
			return err
		}
	}
	return nil
}

// getParentPrefix returns the prefix that l, a shard's or a set's part of one history, shares with that of other histories.
func (l *location) getParentPrefix() string { return path.Dir(path.Dir(l.prefix)) + "/" }

// abortSupersededUploads aborts the uploads of l up to lastKey, and all of its other histories. Each attempt of a restore has its own.
func (l *location) abortSupersededUploads(ctx context.Context, lastKey string) error {
	return l.abortUploads(ctx, l.getParentPrefix(), func(key string) bool { return key <= lastKey || !strings.HasPrefix(key, l.prefix) })
}

// abortFailedUpload removes what a failed write of key has uploaded. The upload manager tries that too, but with the
// context whose cancellation made it fail.
func (l *location) abortFailedUpload(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	return l.abortUploads(ctx, key, func(found string) bool { return found == key })
}

// multipartUpload is an upload that is neither complete nor aborted. Its key lacks the bucket's prefix.
type multipartUpload struct{ key, id string }

// listUploads returns the multipart uploads whose keys begin with prefix. Only S3 has any.
func (l *location) listUploads(ctx context.Context, prefix string) (uploads []multipartUpload, _ error) {
	var client *s3.Client
	if !l.bucket.As(&client) {
		return nil, nil
	}
	pages := s3.NewListMultipartUploadsPaginator(client, &s3.ListMultipartUploadsInput{
		Bucket: &l.bucketName, Prefix: aws.String(l.bucketPrefix + prefix),
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if isNoSuchUpload(err) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("list multipart uploads: %w", err)
		}
		for _, upload := range page.Uploads {
			uploads = append(uploads, multipartUpload{strings.TrimPrefix(aws.ToString(upload.Key), l.bucketPrefix), aws.ToString(upload.UploadId)})
		}
	}
	return uploads, nil
}

// listKeysWithUploads is listKeys plus, in no order, a key of l for each multipart upload of l or its other histories.
func (l *location) listKeysWithUploads(ctx context.Context) ([]string, error) {
	// An upload that completes between the two listings is in the first.
	uploads, err := l.listUploads(ctx, l.getParentPrefix())
	if err != nil && !isUploadCallRefused(err) {
		return nil, err
	}
	keys, err := l.listKeys(ctx)
	for _, upload := range uploads {
		keys = append(keys, l.prefix+path.Base(upload.key))
	}
	return keys, err
}

// isUploadCallRefused reports whether the bucket never lets this node list or abort uploads, which each backup logs.
func isUploadCallRefused(err error) bool {
	return IsPermanent(err) || getS3ErrorCode(err) == "NotImplemented"
}

// abortUploads aborts the results of listUploads for whose keys isAbandoned holds.
func (l *location) abortUploads(ctx context.Context, prefix string, isAbandoned func(key string) bool) error {
	uploads, err := l.listUploads(ctx, prefix)
	var client *s3.Client
	l.bucket.As(&client)
	for _, upload := range uploads {
		if !isAbandoned(upload.key) {
			continue
		}
		_, err := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{
			Bucket: &l.bucketName, Key: aws.String(l.bucketPrefix + upload.key), UploadId: &upload.id,
		})
		if err != nil && !isNoSuchUpload(err) {
			return fmt.Errorf("abort the multipart upload of %s: %w", upload.key, err)
		}
	}
	return err
}

func isNoSuchUpload(err error) bool { return getS3ErrorCode(err) == "NoSuchUpload" }
