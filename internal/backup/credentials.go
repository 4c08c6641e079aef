package backup

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// credentialsLifetime is how long a client uses credentials that state no expiry, such as those of a file.
const credentialsLifetime = time.Second

// ConfigureS3Client makes the client of an S3 bucket honor WithTransferProgress, refuse incomplete responses, and pick up
// rotated credentials: the SDK reads its files only when a client is created. The driver offers no option for these.
func ConfigureS3Client(bucket *blob.Bucket, bucketURL string, furtherOptions ...func(*s3.Options)) {
	var client *s3.Client
	if !bucket.As(&client) {
		return
	}
	*client = *s3.New(client.Options(), func(options *s3.Options) {
		options.HTTPClient = completeResponseClient{progressClient{options.HTTPClient}}
		// Every read of the marker would log a line if the server sends no checksums.
		options.DisableLogOutputChecksumValidationSkipped = true
		// An anonymous client has no provider.
		if options.Credentials != nil {
			options.Credentials = aws.NewCredentialsCache(reloadingProvider{bucketURL})
		}
		for _, apply := range furtherOptions {
			apply(options)
		}
	})
}

// reloadingProvider returns the credentials that a new client of the S3 bucket at bucketURL would have.
type reloadingProvider struct{ bucketURL string }

// Retrieve implements aws.CredentialsProvider. Its result always expires.
func (p reloadingProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	bucket, err := blob.OpenBucket(ctx, p.bucketURL)
	if err != nil {
		return aws.Credentials{}, err
	}
	defer bucket.Close()
	var client *s3.Client
	bucket.As(&client)
	credentials, err := client.Options().Credentials.Retrieve(ctx)
	if !credentials.CanExpire {
		credentials.CanExpire = true
		credentials.Expires = time.Now().Add(credentialsLifetime)
	}
	return credentials, err
}
