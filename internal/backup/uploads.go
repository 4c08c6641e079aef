package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// abortTimeout bounds the removal of a failed upload, which also runs while the process stops.
const abortTimeout = 5 * time.Second

// AbortOldUploads removes the multipart uploads that writers which crashed have left behind, and that two verified
// backups have superseded. It needs the permission s3:ListBucketMultipartUploads, which backups themselves do not.
func (r *Repository) AbortOldUploads(ctx context.Context, backups []Backup) error {
	if len(backups) < RetainedCount {
		return nil
	}
	return r.abortUploads(ctx, r.prefix, backups[RetainedCount-1].name)
}

// abortFailedUpload removes what a failed write of key has uploaded. The upload manager tries that too, but with the
// context whose cancellation made it fail.
func (l *location) abortFailedUpload(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	return l.abortUploads(ctx, key, key)
}

// abortUploads aborts the multipart uploads whose keys begin with prefix and are at most lastKey. Only S3 has any.
func (l *location) abortUploads(ctx context.Context, prefix, lastKey string) error {
	var client *s3.Client
	if !l.bucket.As(&client) {
		return nil
	}
	pages := s3.NewListMultipartUploadsPaginator(client, &s3.ListMultipartUploadsInput{
		Bucket: &l.bucketName, Prefix: aws.String(l.bucketPrefix + prefix),
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if isNoSuchUpload(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("list multipart uploads: %w", err)
		}
		for _, upload := range page.Uploads {
			if aws.ToString(upload.Key) > l.bucketPrefix+lastKey {
				continue
			}
			_, err := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &l.bucketName, Key: upload.Key, UploadId: upload.UploadId})
			if err != nil && !isNoSuchUpload(err) {
				return fmt.Errorf("abort the multipart upload of %s: %w", aws.ToString(upload.Key), err)
			}
		}
	}
	return nil
}

func isNoSuchUpload(err error) bool { return getS3ErrorCode(err) == "NoSuchUpload" }
