package backup

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// fileIdleTimeout ends a stalled request of a load or an export.
const fileIdleTimeout = 30 * time.Second

var urlSchemePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// FileLocation is the input of a load or the output of an export.
type FileLocation struct {
	// Bucket is nil for a local path. A bucket of S3 holds nothing that must be closed.
	Bucket     *blob.Bucket
	BucketName string
	// Path is a local path, or a key that keeps its final slash.
	Path string
}

// OpenFileLocation takes a path, a file:// URL, or an s3:// URL whose query has the options of backup_url.
func OpenFileLocation(ctx context.Context, location string) (FileLocation, error) {
	if !urlSchemePattern.MatchString(location) {
		return FileLocation{Path: location}, nil
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return FileLocation{}, err
	}
	if parsed.Scheme == "file" && parsed.Host == "" && !strings.ContainsAny(location, "?#") {
		return FileLocation{Path: parsed.Path}, nil
	}
	if parsed.Scheme != "s3" {
		return FileLocation{}, fmt.Errorf("%s is not a path, an s3:// URL, or a file:///PATH without a query", location)
	}
	key := strings.TrimLeft(parsed.Path, "/")
	parsed.Path = ""
	bucket, err := blob.OpenBucket(ctx, parsed.String())
	if err != nil {
		return FileLocation{}, fmt.Errorf("open %s: %w", location, err)
	}
	ConfigureS3Client(bucket, parsed.String(), func(options *s3.Options) {
		options.HTTPClient = idleTimeoutClient{options.HTTPClient, fileIdleTimeout}
	})
	return FileLocation{Bucket: bucket, BucketName: parsed.Host, Path: key}, nil
}

// GetDirectoryPrefix returns the start of the keys below the location.
func (l FileLocation) GetDirectoryPrefix() string {
	return strings.TrimPrefix(strings.TrimRight(l.Path, "/")+"/", "/")
}
