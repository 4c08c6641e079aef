// Package backuptest provides backup locations for tests.
package backuptest

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

// StartFakeS3 serves a bucket on loopback. The environment keeps the AWS SDK from looking for credentials elsewhere.
func StartFakeS3(t *testing.T) (bucketURL string) {
	return StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, bucket http.Handler) {
		bucket.ServeHTTP(writer, request)
	})
}

// StartInterceptedS3 is StartFakeS3 whose requests go to intercept, which may pass them to bucket.
func StartInterceptedS3(t *testing.T, intercept func(writer http.ResponseWriter, request *http.Request, bucket http.Handler)) (bucketURL string) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": filepath.Join(t.TempDir(), "absent"),
		"AWS_SHARED_CREDENTIALS_FILE": filepath.Join(t.TempDir(), "absent"),
	} {
		t.Setenv(name, value)
	}
	storage := s3mem.New()
	require.NoError(t, storage.CreateBucket("backups"))
	bucket := gofakes3.New(storage).Server()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, bucket) }))
	t.Cleanup(server.Close)
	return "s3://backups?region=us-east-1&use_path_style=true&request_checksum_calculation=when_required&endpoint=" + url.QueryEscape(server.URL)
}

// AddKey returns bucketURL with key as its path.
func AddKey(bucketURL, key string) string { return strings.Replace(bucketURL, "?", "/"+key+"?", 1) }
