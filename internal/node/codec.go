package node

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/direct"
)

// RawMessage is an encoded protobuf message. SendMsg(RawMessage(b)) sends b without copying it, so b must never
// change afterwards. RecvMsg(&raw) yields a new slice that the caller owns and may pass to UnmarshalVTUnsafe.
//
// SendMsg also accepts an encoded message as a mem.BufferSlice, and frees its buffers once they are written.
type RawMessage []byte

// MessageVisitor as the argument of RecvMsg is called with the encoded message, which it must not retain.
type MessageVisitor func(encoded []byte)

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
	switch message := value.(type) {
	case MessageVisitor:
		message(buffer.ReadOnlyData())
		return nil
	case vtMessage:
		message.Reset()
		return message.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	}
	return fmt.Errorf("cannot decode into %T: it is not a protobuf message", value)
}
