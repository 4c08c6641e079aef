package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/jsoninput"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/security"
)

// maxConcurrentScrapes bounds the memory of /metrics, which needs no credentials.
const maxConcurrentScrapes = 32

// maxConcurrentConversions bounds the memory of converted bodies, which can be several times as large as their JSON.
const maxConcurrentConversions = 8

// jsonMarshaler replaces the decoder of requests.
type jsonMarshaler struct {
	runtime.Marshaler
	node *Node
}

// NewDecoder decodes a requestBody with package jsoninput.
func (m jsonMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	body := reader.(*requestBody)
	return runtime.DecoderFunc(func(message any) error {
		body.decodeErr = m.node.decodeBody(body, message.(proto.Message))
		return body.decodeErr
	})
}

// ReadBody appends the body of an HTTP request to buffer. An empty body stands for an empty JSON object.
func ReadBody(buffer *bytes.Buffer, body io.Reader) error {
	_, err := buffer.ReadFrom(body)
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return newBodyLimitError(tooLarge.Limit+1, tooLarge.Limit)
	}
	if errors.Is(err, errTooManyUploads) || errors.Is(err, os.ErrDeadlineExceeded) {
		return apierror.New(apierror.Overloaded, "cannot read the request body: %v", err)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "cannot read the request body: %v", err)
	}
	if len(bytes.TrimSpace(buffer.Bytes())) == 0 {
		buffer.WriteString("{}")
	}
	return nil
}

func newBodyLimitError(size, limit int64) error {
	return apierror.NewLimitExceeded("request", int(size), int(limit), "or more bytes of JSON")
}

func (n *Node) decodeBody(body *requestBody, message proto.Message) error {
	var content bytes.Buffer
	if err := ReadBody(&content, body); err != nil {
		return err
	}
	if n.DecodeRequest == nil {
		if err := jsoninput.Unmarshal(content.Bytes(), message); err != nil {
			return apierror.FromError(err)
		}
		return nil
	}
	defer body.releaseBytes()
	if content.Len() > limits.HTTPPartBytes {
		n.conversionPermits <- struct{}{}
		defer func() { <-n.conversionPermits }()
	}
	encoded, err := jsoninput.Append(nil, content.Bytes(), message.ProtoReflect().Descriptor())
	if err != nil {
		return apierror.FromError(err)
	}
	return n.DecodeRequest(encoded, message)
}

func (n *Node) newHTTPMuxes() (*http.ServeMux, *runtime.ServeMux) {
	jsonMux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{&runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}}, n}),
		runtime.WithErrorHandler(writeHTTPError),
		runtime.WithRoutingErrorHandler(writeRoutingError),
		// The fallback would let a header change the method after authorization.
		runtime.WithDisablePathLengthFallback(),
	)
	mux := http.NewServeMux()
	mux.Handle("/v1/", jsonMux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		if cause := n.impairment.Load(); cause != nil && *cause != nil {
			http.Error(writer, (*cause).Error(), http.StatusServiceUnavailable)
			return
		}
		if !n.isServing.Load() {
			http.Error(writer, "not serving", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "serving")
	})
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux, jsonMux
}

// writeHTTPError gives the transcoder's own errors, such as malformed JSON, an ErrorInfo like every other error.
func writeHTTPError(ctx context.Context, mux *runtime.ServeMux, marshaler runtime.Marshaler, writer http.ResponseWriter, request *http.Request, err error) {
	if body, ok := request.Body.(*requestBody); ok && body.decodeErr != nil {
		err = body.decodeErr
	} else if failure := status.Convert(err); failure.Code() == codes.InvalidArgument && len(failure.Details()) == 0 {
		err = apierror.New(apierror.InvalidArgument, "%s", failure.Message())
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, marshaler, writer, request, err)
}

// WriteHTTPError answers request with err, as the JSON routes do.
func (n *Node) WriteHTTPError(writer http.ResponseWriter, request *http.Request, err error) {
	_, marshaler := runtime.MarshalerForRequest(n.JSON, request)
	runtime.HTTPError(request.Context(), n.JSON, marshaler, writer, request, err)
}

// writeRoutingError answers a request that matches no route of this node.
func writeRoutingError(ctx context.Context, mux *runtime.ServeMux, marshaler runtime.Marshaler, writer http.ResponseWriter, request *http.Request, httpStatus int) {
	var err error
	switch route := request.URL.EscapedPath(); httpStatus {
	case http.StatusNotFound:
		err = status.Errorf(codes.NotFound, "this node has no route %.80q: gateways serve reads and administration, and outbox nodes serve appends, streams and backfills", route)
	case http.StatusMethodNotAllowed:
		err = status.Errorf(codes.Unimplemented, "route %.80q does not accept the method %.16q", route, request.Method)
	default:
		runtime.DefaultRoutingErrorHandler(ctx, mux, marshaler, writer, request, httpStatus)
		return
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, marshaler, writer, request, &runtime.HTTPStatusError{HTTPStatus: httpStatus, Err: err})
}

type connectionKey struct{}

// addConnection is http.Server.ConnContext.
func addConnection(ctx context.Context, connection net.Conn) context.Context {
	// Closing the TLS connection would first wait to send an alert.
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// newHTTPHandler adds authorization and the body limit to the HTTP mux. Cross-origin writes are refused, so that
// a web page cannot change a local cluster that has no tokens.
func (n *Node) newHTTPHandler() http.Handler {
	authorized := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := n.checkClusterID(request.Header.Get(clusterIDHeader)); err != nil {
			n.WriteHTTPError(writer, request, err)
			return
		}
		scope := getRouteScope(request)
		admission, err := n.Authorizer.Authorize(scope, request.TLS, request.Header.Get("Authorization"))
		if err != nil {
			n.WriteHTTPError(writer, request, err)
			return
		}
		if scope != security.ScopeNone {
			n.anonymousHTTP.markAuthenticated(request.RemoteAddr)
		}
		connection := request.Context().Value(connectionKey{}).(net.Conn)
		request = request.WithContext(admission.BindCall(request.Context(), func() { connection.Close() }))
		controller := http.NewResponseController(writer)
		body := &requestBody{ReadCloser: request.Body, transfer: transfer{set: &n.largeRequests, setDeadline: controller.SetReadDeadline}}
		defer body.releaseBytes()
		request.Body = body
		response := &responseWriter{ResponseWriter: writer, transfer: transfer{set: &n.largeResponses, setDeadline: controller.SetWriteDeadline}}
		n.HTTP.ServeHTTP(response, request)
	})
	var maxBodySize int64 = limits.MaxHTTPBodyBytes
	if n.Spec.Role == cluster.RoleGateway {
		maxBodySize = limits.MaxGatewayHTTPBodyBytes
	}
	return http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(authorized, maxBodySize))
}

// getRouteScope returns what an HTTP route requires. A route that is not listed requires the admin scope.
func getRouteScope(request *http.Request) security.Scope {
	method := request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	route := method + " " + request.URL.EscapedPath()
	if path.Dir(route) == "GET /assets" {
		return security.ScopeNone
	}
	switch route {
	case "GET /", "GET /healthz", "GET /metrics":
		return security.ScopeNone
	case "GET /v1/schema", "GET /v1/endpoints", "GET /v1/snapshots":
		return security.ScopeAny
	case "POST /v1/context":
		return security.ScopeRead
	case "POST /v1/append", "GET /v1/streams", "POST /v1/streams/open", "POST /v1/streams/delete", "POST /v1/source-marker",
		"POST /v1/erase", "POST /v1/backfills/begin", "POST /v1/backfills/stage", "POST /v1/backfills/end":
		return security.ScopeAppend
	}
	return security.ScopeAdmin
}
