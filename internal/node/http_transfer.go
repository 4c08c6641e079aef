package node

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// A client that has not transferred one part in stallTimeout loses its transfer when others need the memory.
const stallTimeout = 250 * time.Millisecond

// transfer is the memory of one large body. Its fields belong to set.
type transfer struct {
	set *transferSet
	// setDeadline sets the deadline of the connection's direction that carries the body.
	setDeadline   func(deadline time.Time) error
	reservedBytes int
	// partStartTime is zero while the node does not wait for the client.
	partStartTime time.Time
	isAborted     bool
}

// transferSet bounds the memory of the large bodies of one direction.
type transferSet struct {
	mutex     sync.Mutex
	transfers []*transfer
}

// reserveBytes adds size to the reservation, unless the other transfers hold limit bytes and are not stalled.
func (t *transfer) reserveBytes(size, limit int) (isAdmitted bool) {
	s := t.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalBytes := 0
	for _, other := range s.transfers {
		if !other.isAborted {
			totalBytes += other.reservedBytes
		}
	}
	now := time.Now()
	for _, other := range s.transfers {
		isStalled := !other.partStartTime.IsZero() && now.Sub(other.partStartTime) >= stallTimeout
		if totalBytes >= limit && isStalled && !other.isAborted && other != t {
			other.isAborted = true
			_ = other.setDeadline(now) // fails only if the transfer does
			totalBytes -= other.reservedBytes
		}
	}
	if totalBytes >= limit {
		return false
	}
	if t.reservedBytes == 0 {
		s.transfers = append(s.transfers, t)
	}
	t.reservedBytes += size
	return true
}

// beginPart starts waiting for the client. A timeout of 0 keeps the connection's deadline.
func (t *transfer) beginPart(timeout time.Duration) {
	now := time.Now()
	if t.reservedBytes > 0 {
		t.set.mutex.Lock()
		defer t.set.mutex.Unlock()
		t.partStartTime = now
	}
	if timeout > 0 && !t.isAborted {
		_ = t.setDeadline(now.Add(timeout)) // fails only if the transfer does
	}
}

// endParts keeps the reservation, which others can then no longer displace.
func (t *transfer) endParts() {
	if t.reservedBytes > 0 {
		t.set.mutex.Lock()
		defer t.set.mutex.Unlock()
		t.partStartTime = time.Time{}
	}
}

func (t *transfer) releaseBytes() {
	if t.reservedBytes > 0 {
		t.set.mutex.Lock()
		defer t.set.mutex.Unlock()
		t.set.transfers = slices.DeleteFunc(t.set.transfers, func(other *transfer) bool { return other == t })
	}
}

// responseWriter disconnects a client that stops taking its response.
type responseWriter struct {
	http.ResponseWriter
	transfer
}

// Unwrap serves http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *responseWriter) Write(data []byte) (count int, err error) {
	for part := range slices.Chunk(data, limits.HTTPPartBytes) {
		w.beginPart(limits.HTTPWriteTimeout)
		partCount, err := w.ResponseWriter.Write(part)
		count += partCount
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// ReserveResponse admits a response of size bytes to a writer of the node's HTTP server. After it has succeeded, the
// handler must call ReleaseResponse.
func ReserveResponse(writer http.ResponseWriter, size int) error {
	if size > limits.HTTPPartBytes && !writer.(*responseWriter).reserveBytes(size, limits.MaxUnsentHTTPBytes) {
		return apierror.New(apierror.Overloaded, "the node is sending %d MiB of HTTP responses; retry with backoff", limits.MaxUnsentHTTPBytes>>20)
	}
	return nil
}

// ReleaseResponse ends a reservation.
func ReleaseResponse(writer http.ResponseWriter) { writer.(*responseWriter).releaseBytes() }

var errTooManyUploads = fmt.Errorf("the node holds %d MiB of HTTP request bodies; retry with backoff", limits.MaxUploadedHTTPBytes>>20)

// requestBody reserves each part that it has read, until its handler returns or Node.DecodeRequest has decoded it.
type requestBody struct {
	io.ReadCloser
	transfer
	readBytes int
	// decodeErr is kept because the generated handlers pass on only its text.
	decodeErr error
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if unreservedBytes := b.readBytes - b.reservedBytes; unreservedBytes >= limits.HTTPPartBytes {
		if !b.reserveBytes(unreservedBytes, limits.MaxUploadedHTTPBytes) {
			return 0, errTooManyUploads
		}
		b.beginPart(0)
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += count
	if err != nil {
		b.endParts()
	}
	return count, err
}
