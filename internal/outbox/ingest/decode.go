package ingest

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
)

// NewServiceDescription returns that of AppendService, with handlers that scan a request with events before they
// decode it. A codec cannot do that, because gRPC replaces a codec's error with INTERNAL.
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
	var request scannedRequest
	switch typed := message.(type) {
	case *genpinv1.AppendRequest:
		request = scannedRequest{scan: scanAppend, decode: typed.UnmarshalVT}
	case *genpinv1.BackfillChunk:
		request = scannedRequest{scan: scanChunk, decode: typed.UnmarshalVT}
	default:
		return receive(message)
	}
	if err := receive(node.MessageVisitor(request.visitBytes)); err != nil {
		return err
	}
	if request.refusal != nil {
		return request.refusal
	}
	switch typed := message.(type) {
	case *genpinv1.AppendRequest:
		for _, transaction := range typed.Transactions {
			normalizeEvents(transaction.GetEvents())
		}
		normalizeEvents(typed.Part.GetEvents())
	case *genpinv1.BackfillChunk:
		normalizeEvents(typed.Events)
	}
	return nil
}

// normalizeEvents replaces each put_document_with_properties with a put_document, so that later steps need one form.
func normalizeEvents(events []*genpinv1.Event) {
	for _, event := range events {
		if put := event.GetPutDocumentWithProperties(); put != nil {
			event.Change = &genpinv1.Event_PutDocument{PutDocument: put}
		}
	}
}

type scannedRequest struct {
	scan    func([]byte) *apierror.Error
	decode  func([]byte) error
	refusal *apierror.Error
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
