package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/jsoninput"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wire"
)

// maxPooledJSONBytes keeps the buffers of unusually large reads out of the pool.
const maxPooledJSONBytes = 256 << 10

var (
	requestDescriptor = (&genpinv1.GetContextRequest{}).ProtoReflect().Descriptor()
	jsonContentType   = []string{"application/json"}
)

// httpReadHandler is GetContext over HTTP. It converts between JSON and encoded messages without decoding these.
type httpReadHandler struct {
	service *readService
	node    *node.Node
	buffers sync.Pool // of *httpBuffers
}

// httpBuffers holds one form of the request, and later of the response, in each field.
type httpBuffers struct {
	json    []byte
	encoded []byte
}

func (h *httpReadHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	buffers, exists := h.buffers.Get().(*httpBuffers)
	if !exists {
		buffers = &httpBuffers{}
	}
	if err := h.serveRead(writer, request, buffers); err != nil {
		h.node.WriteHTTPError(writer, request, apierror.FromError(err))
	}
	buffers.recycle()
	h.buffers.Put(buffers)
}

func (b *httpBuffers) recycle() {
	b.json = wire.Recycle(b.json, maxPooledJSONBytes)
	b.encoded = wire.Recycle(b.encoded, maxPooledJSONBytes)
}

func (h *httpReadHandler) serveRead(writer http.ResponseWriter, request *http.Request, buffers *httpBuffers) error {
	c := h.service.callers.getCaller(request.RemoteAddr, nil)
	r, err := h.decodeRead(c, request, buffers)
	if err != nil {
		return err
	}
	buffers.recycle()
	size := h.service.executeRead(request.Context(), c, r)
	if r.Err != nil {
		defer c.releaseRead(r)
		return r.Err
	}
	if err := node.ReserveResponse(writer, size); err != nil {
		c.releaseRead(r)
		return err
	}
	defer node.ReleaseResponse(writer)
	h.service.largeWork.runWork(size, func() {
		buffers.encoded = h.service.appendResponse(slices.Grow(buffers.encoded, size), r)
		c.releaseRead(r)
		buffers.json, err = read.ResponseFormat.Append(slices.Grow(buffers.json, size+size/4), buffers.encoded)
	})
	if err != nil {
		return apierror.New(apierror.Internal, "convert the response to JSON: %v", err)
	}
	buffers.encoded = wire.Recycle(buffers.encoded, maxPooledJSONBytes)
	writer.Header()["Content-Type"] = jsonContentType
	writer.Header()["Content-Length"] = []string{strconv.Itoa(len(buffers.json))}
	_, _ = writer.Write(buffers.json) // a client that has gone needs no error
	return nil
}

func (h *httpReadHandler) decodeRead(c *caller, request *http.Request, buffers *httpBuffers) (*read.Read, error) {
	timeout, err := h.getTimeout(request)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(buffers.json)
	if err := node.ReadBody(body, request.Body); err != nil {
		return nil, err
	}
	buffers.json = body.Bytes()
	h.service.largeWork.runWork(len(buffers.json), func() {
		buffers.encoded, err = jsoninput.Append(buffers.encoded, buffers.json, requestDescriptor)
	})
	if err != nil {
		return nil, err
	}
	r := h.service.decodeRequest(c, buffers.encoded, security.GetGrant(request.Context()), h.service.clock.getTime(), timeout)
	r.IsJSON = true
	r.Traceparent = request.Header.Get("Traceparent")
	return r, nil
}

// getTimeout returns 0, the default, unless the request has a Grpc-Timeout header, as the other routes accept.
func (h *httpReadHandler) getTimeout(request *http.Request) (time.Duration, error) {
	if request.Header.Get("Grpc-Timeout") == "" {
		return 0, nil
	}
	ctx, err := runtime.AnnotateIncomingContext(request.Context(), h.node.JSON, request, genpinv1.ReadService_GetContext_FullMethodName)
	if err != nil {
		return 0, err
	}
	return getReadTimeout(ctx), nil
}
