package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/cluster"
)

func openS3Repository(t *testing.T) (r *Repository, client *s3.Client, listUploads func() []string) {
	r = openMarkedHistory(t, backuptest.StartFakeS3(t)+"&prefix=nested/", 1).GetBackups(testShard)
	require.True(t, r.bucket.As(&client))
	return r, client, func() (keys []string) {
		page, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &r.bucketName})
		require.NoError(t, err)
		for _, upload := range page.Uploads {
			keys = append(keys, *upload.Key)
		}
		return keys
	}
}

func TestFailedBackupLeavesNoMultipartUpload(t *testing.T) {
	r, _, listUploads := openS3Repository(t)
	ctx, cancel := context.WithCancel(t.Context())
	failure := errors.New("the snapshot expired")
	err := r.WriteBackup(ctx, 1, Backup{}, func(output io.Writer) error {
		_, err := output.Write(make([]byte, 2*streamedUpload.partBytes+1))
		require.NoError(t, err)
		require.Len(t, listUploads(), 1)
		cancel()
		return failure
	}, func() {})
	require.ErrorIs(t, err, failure)
	require.Empty(t, listUploads())
}

func TestUploadOfCrashedWriterIsAbortedOnceSuperseded(t *testing.T) {
	r, client, listUploads := openS3Repository(t)
	crashedKey := "nested/" + r.prefix + "00000000000000000002-0" + checkpointSuffix
	runningKey := "nested/" + r.prefix + "00000000000000000005-0" + checkpointSuffix
	for _, key := range []string{crashedKey, runningKey} {
		_, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &r.bucketName, Key: aws.String(key)})
		require.NoError(t, err)
	}
	writeBackup(t, r, 3, 1)
	writeBackup(t, r, 4, 1)
	backups, err := r.ListBackups(t.Context())
	require.NoError(t, err)
	require.NoError(t, r.AbortOldUploads(t.Context(), backups))
	require.Equal(t, []string{runningKey}, listUploads())
}

func TestUploadsOfAnInterruptedRestoreAndOfAnAncestorDelayErasureUntilAborted(t *testing.T) {
	ancestor, client, listUploads := openS3Repository(t)
	r := ancestor.getRelative(cluster.GetShardID(ancestor.shard).GetHalves()[0])
	r.SetErasedGeneration(2)
	writeBackup(t, r, 3, 1)
	writeBackup(t, r, 4, 1)
	backups, err := r.ListBackups(t.Context())
	require.NoError(t, err)
	otherHistory := fmt.Sprintf("%s%016x/", r.getParentPrefix(), 9)
	for _, name := range []string{ancestor.prefix + "00000000000000000002-0", otherHistory + "00000000000000000007-0"} {
		key := "nested/" + name + checkpointSuffix
		_, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &r.bucketName, Key: &key})
		require.NoError(t, err)
		_, reached, err := r.FindUnerasedGeneration(t.Context(), 2)
		require.NoError(t, err)
		require.Zero(t, reached, key)

		require.NoError(t, r.AbortOldUploads(t.Context(), backups))
		require.Empty(t, listUploads())
		_, reached, err = r.FindUnerasedGeneration(t.Context(), 2)
		require.NoError(t, err)
		require.EqualValues(t, 2, reached, key)
	}
}
