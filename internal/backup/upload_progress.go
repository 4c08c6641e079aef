package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

type transferProgressKey struct{}

// WithTransferProgress returns a context whose uploads to S3 call onProgress whenever a connection has taken more bytes,
// whose reads call it whenever bytes arrive, and whose listings and removals call it for each key.
// The writes to an object show nothing of that, because the driver buffers whole parts.
func WithTransferProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, transferProgressKey{}, onProgress)
}

// RunWithIdleTimeout calls transfer with a context that ends once it has made no progress for timeout.
func RunWithIdleTimeout(parent context.Context, timeout time.Duration, transfer func(context.Context) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	err := transfer(WithTransferProgress(ctx, func() { timer.Reset(timeout) }))
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		return fmt.Errorf("no progress for %v: %w", timeout, err)
	}
	return err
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
