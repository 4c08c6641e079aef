package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// idleTimeoutClient fails a request that makes no progress for timeout. The SDK repeats it, unless its response has begun.
// It serves callers that pause within a transfer, which RunWithIdleTimeout would take for a stall.
type idleTimeoutClient struct {
	s3.HTTPClient
	timeout time.Duration
}

func (c idleTimeoutClient) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(c.timeout, func() { cancel(fmt.Errorf("%s made no progress for %v", request.URL.Host, c.timeout)) })
	restartTimer := func() { timer.Reset(c.timeout) }
	response, err := c.HTTPClient.Do(request.WithContext(WithTransferProgress(ctx, restartTimer)))
	timer.Stop()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = idleTimeoutBody{ReadCloser: response.Body, timer: timer, restartTimer: restartTimer, cancel: cancel}
	return response, nil
}

// idleTimeoutBody runs timer only during a read.
type idleTimeoutBody struct {
	io.ReadCloser
	timer        *time.Timer
	restartTimer func()
	cancel       context.CancelCauseFunc
}

func (b idleTimeoutBody) Read(buffer []byte) (int, error) {
	b.restartTimer()
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b idleTimeoutBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
