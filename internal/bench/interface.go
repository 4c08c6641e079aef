package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/transcode"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// maxCallsPerClient bounds the goroutines, and for HTTP the connections, of a client that makes one call for each read.
	maxCallsPerClient = 4096
	grpcWindowBytes   = 16 << 20
)

// readClient sends reads through one of the public interfaces. It may keep a request until its callback.
type readClient interface {
	GetEncodedContexts(reads ...client.EncodedRead)
	Close() error
}

func (t *target) openReadClient(site *Site) (readClient, error) {
	if site.Network != nil && t.readInterface != profile.InterfaceStream {
		return nil, fmt.Errorf("interface is %q: expected %q with emulated_links", t.readInterface, profile.InterfaceStream)
	}
	switch t.readInterface {
	case profile.InterfaceUnary:
		return t.openUnaryClient()
	case profile.InterfaceHTTP:
		return t.openHTTPClient(), nil
	}
	return client.New(site.options)
}

// callingClient makes one call for each read, to a random gateway. Like a generated client, it does not retry.
type callingClient struct {
	gatewayCount int
	// call passes an encoded response to consume, or returns an error.
	call    func(ctx context.Context, gateway int, request *genpinv1.GetContextRequest, consume func(encodedResponse []byte)) error
	close   func() error
	permits chan struct{}
}

func (t *target) newCallingClient() *callingClient {
	return &callingClient{gatewayCount: len(t.Config.Gateways), permits: make(chan struct{}, maxCallsPerClient)}
}

func (c *callingClient) GetEncodedContexts(reads ...client.EncodedRead) {
	for _, read := range reads {
		select {
		case c.permits <- struct{}{}:
			go c.performRead(read)
		default:
			read.Callback(nil, apierror.New(apierror.Overloaded, "%d calls of this client are in flight", maxCallsPerClient))
		}
	}
}

func (c *callingClient) performRead(read client.EncodedRead) {
	defer func() { <-c.permits }()
	ctx, cancel := context.WithTimeout(context.Background(), read.Timeout)
	defer cancel()
	err := c.call(ctx, rand.IntN(c.gatewayCount), read.Request, func(encodedResponse []byte) { read.Callback(encodedResponse, nil) })
	if err != nil {
		read.Callback(nil, err)
	}
}

func (c *callingClient) Close() error { return c.close() }

// DialGRPC returns a plain gRPC connection to a node, with the credentials of an application.
func (t *target) DialGRPC(spec *cluster.Node) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if t.ClientOptions.TLS != nil {
		transport = credentials.NewTLS(t.ClientOptions.TLS)
	}
	return grpc.NewClient("passthrough:///"+spec.Address, grpc.WithTransportCredentials(transport), grpc.WithContextDialer(t.Platform.Dial),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*limits.MaxResponseBytes)))
}

// AddToken returns a context whose gRPC calls carry the bearer token, if there is one.
func (t *target) AddToken(ctx context.Context) context.Context {
	if t.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+t.token)
}

// undecodedCodec leaves a response encoded, in a buffer of the pool.
type undecodedCodec struct{}

func (undecodedCodec) Name() string { return "proto" }

func (undecodedCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := message.(*genpinv1.GetContextRequest).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (undecodedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*mem.Buffer) = data.MaterializeToBuffer(direct.BufferPool)
	return nil
}

func (t *target) openUnaryClient() (readClient, error) {
	c := t.newCallingClient()
	var connections []*grpc.ClientConn
	c.close = func() (err error) {
		for _, connection := range connections {
			err = errors.Join(err, connection.Close())
		}
		return err
	}
	for _, gateway := range t.Config.Gateways {
		connection, err := t.DialGRPC(gateway)
		if err != nil {
			return nil, errors.Join(err, c.close())
		}
		connections = append(connections, connection)
	}
	c.call = func(ctx context.Context, gateway int, request *genpinv1.GetContextRequest, consume func([]byte)) error {
		var response mem.Buffer
		err := connections[gateway].Invoke(t.AddToken(ctx), genpinv1.ReadService_GetContext_FullMethodName, request, &response, grpc.ForceCodecV2(undecodedCodec{}))
		if err == nil {
			consume(response.ReadOnlyData())
			response.Free()
		}
		return err
	}
	return c, nil
}

// NewHTTPClient returns a client with its own connections, and the credentials of an application.
func (t *target) NewHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return t.Platform.Dial(ctx, address) },
		TLSClientConfig: t.ClientOptions.TLS.Clone(), DisableCompression: true, MaxIdleConnsPerHost: maxCallsPerClient,
	}}
}

// NewHTTPRequest returns a POST of body to a node, or a GET if body is nil.
func (t *target) NewHTTPRequest(ctx context.Context, spec *cluster.Node, path string, body []byte) (*http.Request, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, t.httpScheme+"://"+spec.HTTPAddress+path, bytes.NewReader(body))
	if err == nil && t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return request, err
}

// PostJSON passes the body of a successful response to consume, which must not retain it. It converts any other response
// to the error that it describes.
func (t *target) PostJSON(ctx context.Context, httpClient *http.Client, spec *cluster.Node, path string, body []byte, consume func([]byte) error) error {
	request, err := t.NewHTTPRequest(ctx, spec, path, body)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request) //nolint:bodyclose // consumeResponse closes it
	if err != nil {
		return err
	}
	_, err = consumeResponse(response, consume)
	return err
}

// consumeResponse also reports whether it has read the whole body.
func consumeResponse(response *http.Response, consume func([]byte) error) (isComplete bool, err error) {
	defer response.Body.Close()
	buffer := direct.BufferPool.Get(int(max(response.ContentLength, 0)) + bytes.MinRead)
	defer direct.BufferPool.Put(buffer)
	content := bytes.NewBuffer((*buffer)[:0])
	if _, err := io.Copy(content, response.Body); err != nil {
		return false, err
	}
	*buffer = content.Bytes()
	if response.StatusCode == http.StatusOK {
		return true, consume(*buffer)
	}
	var failure statuspb.Status
	if err := protojson.Unmarshal(*buffer, &failure); err != nil || failure.Code == 0 {
		return true, status.Errorf(codes.Unknown, "HTTP status %s: %.200q", response.Status, *buffer)
	}
	return true, status.ErrorProto(&failure)
}

func (t *target) openHTTPClient() readClient {
	c := t.newCallingClient()
	var pools []*httpPool
	for _, gateway := range t.Config.Gateways {
		pools = append(pools, newHTTPPool(gateway.HTTPAddress, "/v1/context", t.token, t.ClientOptions.TLS))
	}
	c.close = func() error {
		for _, pool := range pools {
			pool.closeIdle()
		}
		return nil
	}
	c.call = func(ctx context.Context, gateway int, request *genpinv1.GetContextRequest, consume func([]byte)) error {
		body, err := transcode.EncodeRequest(request)
		if err != nil {
			return err
		}
		return pools[gateway].postJSON(ctx, body, func(content []byte) error { return transcode.ConvertResponse(content, consume) })
	}
	return c
}
