package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/security"
)

// http2Stream is the part of gRPC's transport stream that its own RecvMsg uses. gRPC does not promise these methods.
// Without them it receives the messages itself, and TestOversizedMessageOverHTTP2HasAReason fails.
type http2Stream interface {
	RecvCompress() string
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	WriteStatus(result *status.Status) error
}

// limitMessages returns service with public methods that refuse a message above maxBytes with LIMIT_EXCEEDED. gRPC's own
// refusal has no reason, and is sent before a handler or an interceptor can replace it.
func limitMessages(service *grpc.ServiceDesc, maxBytes int) *grpc.ServiceDesc {
	if getMethodScope(service.ServiceName) == security.ScopeInternal {
		return service
	}
	limited := *service
	limited.Methods, limited.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for index, method := range service.Methods {
		limited.Methods[index].Handler = func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(server, ctx, func(message any) error { return receiveMessage(ctx, message, maxBytes, decode) }, interceptor)
		}
	}
	for index, method := range service.Streams {
		limited.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			return method.Handler(server, limitedStream{stream, maxBytes})
		}
	}
	return &limited
}

type limitedStream struct {
	grpc.ServerStream
	maxBytes int
}

func (s limitedStream) RecvMsg(message any) error {
	return receiveMessage(s.Context(), message, s.maxBytes, s.ServerStream.RecvMsg)
}

// receiveMessage leaves the end and the failure of a stream to receiveWithGRPC, to which the transport repeats its error.
// Like that function, it ends the call on an error.
func receiveMessage(ctx context.Context, message any, maxBytes int, receiveWithGRPC func(any) error) error {
	stream, isSupported := grpc.ServerTransportStreamFromContext(ctx).(http2Stream)
	var header [5]byte
	if !isSupported || stream.ReadMessageHeader(header[:]) != nil {
		return receiveWithGRPC(message)
	}
	endCall := func(err error) error {
		_ = stream.WriteStatus(status.Convert(err)) // It fails only if the connection is lost.
		return err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if size > maxBytes {
		return endCall(apierror.NewLimitExceeded("message", size, maxBytes, "bytes"))
	}
	data, err := stream.Read(size)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return endCall(status.Errorf(codes.Internal, "the stream ends within a message of %d bytes", size))
	} else if err != nil {
		return receiveWithGRPC(message)
	}
	defer data.Free()
	content := data
	if flags := header[0]; flags != 0 {
		content, err = decompressMessage(data, flags, stream.RecvCompress(), maxBytes+1)
	}
	if content.Len() > maxBytes {
		return endCall(apierror.NewLimitExceeded("message", content.Len(), maxBytes, "or more bytes"))
	}
	if err == nil {
		err = codec{}.Unmarshal(content, message)
	}
	if err != nil {
		return endCall(status.Errorf(codes.Internal, "cannot decode the message: %v", err))
	}
	return nil
}

// decompressMessage returns at most the first maxBytes.
func decompressMessage(data mem.BufferSlice, flags byte, encodingName string, maxBytes int) (mem.BufferSlice, error) {
	compressor := encoding.GetCompressor(encodingName)
	if flags != 1 || compressor == nil {
		return nil, fmt.Errorf("its flags are %d, and grpc-encoding is %q", flags, encodingName)
	}
	reader, err := compressor.Decompress(bytes.NewReader(data.Materialize()))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(reader, int64(maxBytes)))
	return mem.BufferSlice{mem.SliceBuffer(content)}, err
}
