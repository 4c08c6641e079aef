package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// httpPool posts to one route over HTTP/1.1, in the caller's goroutine. http.Transport passes each request through
// two more goroutines, which costs the generator a tenth of its CPU time.
type httpPool struct {
	address string
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
	// header is the request line and the header fields, except for the length.
	header string

	mutex sync.Mutex
	idle  []*httpConnection
}

type httpConnection struct {
	net.Conn
	reader *bufio.Reader
	output []byte
}

func newHTTPPool(address, path, token string, tlsConfig *tls.Config) *httpPool {
	header := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\n", path, address)
	if token != "" {
		header += "Authorization: Bearer " + token + "\r\n"
	}
	return &httpPool{address: address, tlsConfig: tlsConfig, header: header}
}

func (p *httpPool) takeIdle() *httpConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	connection := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return connection
}

func (p *httpPool) putIdle(connection *httpConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, connection)
}

func (p *httpPool) closeIdle() {
	for connection := p.takeIdle(); connection != nil; connection = p.takeIdle() {
		_ = connection.Close()
	}
}

func (p *httpPool) dialConnection(ctx context.Context) (*httpConnection, error) {
	dial := (&net.Dialer{}).DialContext
	if p.tlsConfig != nil {
		dial = (&tls.Dialer{Config: p.tlsConfig}).DialContext
	}
	conn, err := dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &httpConnection{Conn: conn, reader: bufio.NewReader(conn)}, nil
}

// sendRequest returns the header of the response. It closes connection if it fails.
func (p *httpPool) sendRequest(ctx context.Context, connection *httpConnection, body []byte) (response *http.Response, err error) {
	deadline, _ := ctx.Deadline()
	_ = connection.SetDeadline(deadline) // it fails only if the write does
	connection.output = fmt.Appendf(connection.output[:0], "%sContent-Length: %d\r\n\r\n%s", p.header, len(body), body)
	if _, err = connection.Write(connection.output); err == nil {
		response, err = http.ReadResponse(connection.reader, nil)
	}
	if err != nil {
		_ = connection.Close()
	}
	return response, err
}

// postJSON is target.PostJSON. Of ctx, only the deadline applies.
func (p *httpPool) postJSON(ctx context.Context, body []byte, consume func([]byte) error) error {
	for {
		connection := p.takeIdle()
		isNew := connection == nil
		var response *http.Response
		var err error
		if isNew {
			connection, err = p.dialConnection(ctx)
		}
		if err == nil {
			response, err = p.sendRequest(ctx, connection, body) //nolint:bodyclose // consumeResponse closes it
		}
		switch {
		case err == nil:
			return p.finishRequest(connection, response, consume)
		case errors.Is(err, os.ErrDeadlineExceeded) || ctx.Err() != nil:
			return status.Errorf(codes.DeadlineExceeded, "POST to %s: %v", p.address, err)
		case isNew:
			return status.Errorf(codes.Unavailable, "POST to %s: %v", p.address, err)
		}
		// The server has closed the idle connection.
	}
}

func (p *httpPool) finishRequest(connection *httpConnection, response *http.Response, consume func([]byte) error) error {
	isComplete, err := consumeResponse(response, consume)
	if isComplete && !response.Close {
		p.putIdle(connection)
	} else {
		_ = connection.Close()
	}
	return err
}
