package ingest

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wire"
)

// NewServiceDescription returns that of AppendService, with handlers that decode with DecodeRequest. A codec cannot do
// that, because gRPC replaces a codec's error with INTERNAL.
func NewServiceDescription() *grpc.ServiceDesc {
	description := genpinv1.AppendService_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(message any) error { return receiveMessage(receive, message) }, interceptor)
		}
	}
	description.Streams = slices.Clone(description.Streams)
	for index, stream := range description.Streams {
		description.Streams[index].Handler = func(service any, call grpc.ServerStream) error {
			return stream.Handler(service, scanningStream{call})
		}
	}
	return &description
}

type scanningStream struct{ grpc.ServerStream }

func (s scanningStream) RecvMsg(message any) error {
	return receiveMessage(s.ServerStream.RecvMsg, message)
}

func receiveMessage(receive func(any) error, message any) error {
	request := newScannedRequest(message.(proto.Message))
	if err := receive(node.MessageVisitor(request.visitBytes)); err != nil {
		return err
	}
	return request.getRefusal()
}

// DecodeRequest decodes a request of AppendService into message, which must be empty, unless it is above a limit. The
// events have deferred fields (deferred.go). message does not alias encoded.
func DecodeRequest(encoded []byte, message proto.Message) error {
	request := newScannedRequest(message)
	request.visitBytes(encoded)
	return request.getRefusal()
}

type scannedRequest struct {
	scan    func([]byte) *apierror.Error
	decode  func([]byte) error
	refusal *apierror.Error
}

func newScannedRequest(message proto.Message) *scannedRequest {
	var scanner requestScanner
	switch typed := message.(type) {
	case *genpinv1.AppendRequest:
		return &scannedRequest{scan: scanner.scanAppend, decode: func(encoded []byte) error {
			if scanner.needsDeferral {
				return decodeAppend(encoded, typed)
			}
			return typed.UnmarshalVT(encoded)
		}}
	case *genpinv1.BackfillChunk:
		return &scannedRequest{scan: scanner.scanChunk, decode: func(encoded []byte) error {
			if scanner.needsDeferral {
				return decodeChunk(encoded, typed)
			}
			return typed.UnmarshalVT(encoded)
		}}
	case *genpinv1.EraseRequest:
		return &scannedRequest{scan: scanErase, decode: typed.UnmarshalVT}
	case *genpinv1.OpenStreamRequest:
		return &scannedRequest{scan: scanOpenStream, decode: typed.UnmarshalVT}
	}
	// The other requests have no lists.
	return &scannedRequest{scan: func([]byte) *apierror.Error { return nil }, decode: message.(wire.Decoder).UnmarshalVT}
}

func (r *scannedRequest) visitBytes(encoded []byte) {
	if len(encoded) > limits.MaxAppendRequestBytes {
		r.refusal = apierror.NewLimitExceeded("request", len(encoded), limits.MaxAppendRequestBytes, "bytes")
		return
	}
	r.refusal = r.scan(encoded)
	if r.refusal != nil {
		return
	}
	if err := r.decode(encoded); err != nil {
		r.refusal = apierror.NewInvalidField("request", "...", "%v", err)
	}
}

// getRefusal has an untyped nil result.
func (r *scannedRequest) getRefusal() error {
	if r.refusal != nil {
		return r.refusal
	}
	return nil
}
