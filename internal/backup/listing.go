package backup

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// ListObjects returns all objects whose keys begin with prefix, by ascending key, or an error. It never returns a part
// of them, if the bucket has passed ConfigureS3Client.
func ListObjects(ctx context.Context, bucket *blob.Bucket, prefix string) (objects []*blob.ListObject, err error) {
	iterator := bucket.List(&blob.ListOptions{Prefix: prefix})
	for {
		object, err := iterator.Next(ctx)
		if err == io.EOF { //nolint:errorlint // The sentinel is not wrapped, and a failure can wrap io.EOF.
			break
		}
		if err != nil {
			return nil, err
		}
		reportProgress(ctx)
		objects = append(objects, object)
	}
	// A directory bucket of S3 lists in no order.
	slices.SortFunc(objects, func(first, second *blob.ListObject) int { return strings.Compare(first.Key, second.Key) })
	return objects, nil
}

// completeResponseClient fails the requests whose outcome a caller would take for the end of the data.
// The SDK repeats them, as after any failure of a connection.
type completeResponseClient struct{ s3.HTTPClient }

func (c completeResponseClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s closed the connection without a response", request.URL.Host)
	}
	if err != nil || response.StatusCode != http.StatusOK || awsmiddleware.GetOperationName(request.Context()) != "ListObjectsV2" {
		return response, err
	}
	body, err := io.ReadAll(observeReads(request.Context(), response.Body))
	if err = errors.Join(err, response.Body.Close()); err == nil {
		err = checkListingPage(body)
	}
	if err != nil {
		return nil, fmt.Errorf("%s sent an incomplete listing: %s", request.URL.Host, err.Error())
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// checkListingPage refuses a body that the SDK would wrongly decode as the last page: an empty one, or another document.
func checkListingPage(body []byte) error {
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
	}
	if err := xml.Unmarshal(body, &page); err != nil {
		return err
	}
	if page.IsTruncated && page.NextContinuationToken == "" {
		return errors.New("it has IsTruncated without a NextContinuationToken")
	}
	return nil
}
