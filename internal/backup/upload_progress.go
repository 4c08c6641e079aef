package backup

import (
	"context"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

type transferProgressKey struct{}

// WithTransferProgress returns a context whose uploads to S3 call onProgress whenever a connection has taken more bytes,
// whose reads of whole objects call it whenever bytes arrive, and whose listings and removals call it for each key.
// The writes to an object show nothing of that, because the driver buffers whole parts.
func WithTransferProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, transferProgressKey{}, onProgress)
}

func reportProgress(ctx context.Context) {
	if onProgress, ok := ctx.Value(transferProgressKey{}).(func()); ok {
		onProgress()
	}
}

type progressClient struct{ s3.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 0 {
		request.Body = observeReads(request.Context(), request.Body)
	}
	return c.HTTPClient.Do(request)
}

func observeReads(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if onProgress, ok := ctx.Value(transferProgressKey{}).(func()); ok {
		return progressBody{body, onProgress}
	}
	return body
}

type progressBody struct {
	io.ReadCloser
	onProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	b.onProgress()
	return b.ReadCloser.Read(buffer[:min(len(buffer), readBufferBytes)])
}
