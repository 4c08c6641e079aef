package node

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/limits"
)

// RawMessage is an encoded protobuf message. SendMsg(RawMessage(b)) sends b without copying it, so b must never
// change afterwards. RecvMsg(&raw) yields a new slice that the caller owns and may pass to UnmarshalVTUnsafe.
//
// SendMsg also accepts an encoded message as a mem.BufferSlice, and frees its buffers once they are written.
type RawMessage []byte

// maxUncheckedNestingSize is the largest client message with recursive fields that UnmarshalVT decodes. It has
// no depth limit, so deeply nested properties in a larger one could overflow the stack and end the process.
const maxUncheckedNestingSize = 2 << 20

type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	Reset()
}

// codec is the standard protobuf wire format, through the generated vtprotobuf methods where a message has them.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case RawMessage:
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	case *RawMessage:
		return mem.BufferSlice{mem.SliceBuffer(*message)}, nil
	case mem.BufferSlice:
		return message, nil
	case vtMessage:
		buffer := direct.BufferPool.Get(message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(*buffer)
		return mem.BufferSlice{mem.NewBuffer(buffer, direct.BufferPool)}, err
	case proto.Message:
		encoded, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	return nil, fmt.Errorf("cannot encode %T: it is not a protobuf message", value)
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	if raw, ok := value.(*RawMessage); ok {
		*raw = data.Materialize()
		return nil
	}
	buffer := data.MaterializeToBuffer(direct.BufferPool)
	defer buffer.Free()
	switch value.(type) {
	case *genpinv1.AppendRequest, *genpinv1.BackfillChunk:
		if buffer.Len() > 2*limits.MaxAppendRequestBytes {
			return apierror.NewLimitExceeded("request", buffer.Len(), limits.MaxAppendRequestBytes, "bytes")
		}
		if buffer.Len() > maxUncheckedNestingSize {
			return proto.Unmarshal(buffer.ReadOnlyData(), value.(proto.Message))
		}
	}
	switch message := value.(type) {
	case vtMessage:
		message.Reset()
		return message.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	}
	return fmt.Errorf("cannot decode into %T: it is not a protobuf message", value)
}
