package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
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

// K1841
func TestFailedCallsForUploadsDelayErasure(t *testing.T) {
	var failingParameter atomic.Value
	failingParameter.Store("")
	history := openMarkedHistory(t, backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, bucket http.Handler) {
		if request.URL.Query().Has(failingParameter.Load().(string)) {
			http.Error(writer, "<Error><Code>OperationAborted</Code></Error>", http.StatusConflict)
			return
		}
		bucket.ServeHTTP(writer, request)
	}), 1)
	ctx, archive := t.Context(), history.GetArchive(0)
	var client *s3.Client
	require.True(t, archive.bucket.As(&client))
	key := archive.prefix + Segment{After: 1, Through: 3}.String()
	_, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &archive.bucketName, Key: &key})
	require.NoError(t, err)

	failingParameter.Store("uploads")
	_, _, err = history.GetBackups(testShard).FindUnerasedGeneration(ctx, 5)
	require.ErrorContains(t, err, "OperationAborted")
	_, err = archive.HasGenerationBefore(ctx, 5)
	require.ErrorContains(t, err, "OperationAborted")

	for _, parameter := range []string{"uploadId", ""} {
		failingParameter.Store(parameter)
		err = archive.RemoveSegments(ctx, 5, 10)
		require.Equal(t, parameter != "", err != nil, err)
		hasGeneration, err := archive.HasGenerationBefore(ctx, 5)
		require.NoError(t, err)
		require.Equal(t, parameter != "", hasGeneration)
	}
}
