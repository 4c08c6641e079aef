package direct

import (
	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/compression"
)

const (
	// compressionKey in the header frame offers compression. A server accepts by answering with compressionPreface.
	compressionKey     = ":compression"
	compressionName    = "s2"
	compressionPreface = "genpin direct stream 2\r\n"
	// minCompressedBytes exceeds a generation of ordinary traffic, which compression would only delay.
	minCompressedBytes = 256 << 10
)

// Bulk is the option of a call that can saturate a link. The call is direct, and both ends compress their large messages.
type Bulk struct{ grpc.EmptyCallOption }

func (s *stream) writeCompressedFrame(data []byte) error {
	buffer := BufferPool.Get(s2.MaxEncodedLen(len(data)))
	defer BufferPool.Put(buffer)
	compressed, err := compression.AppendBlock((*buffer)[:0], data)
	if err != nil {
		return err
	}
	return s.writeUncopiedFrame(kindCompressedMessage, mem.BufferSlice{mem.SliceBuffer(compressed)})
}

// consumeCompressedFrame passes the message in a compressed frame to consume. maxBytes limits its decompressed size.
func (s *stream) consumeCompressedFrame(compressed []byte, maxBytes int, consume func(kind byte, data []byte) error) error {
	size, err := s2.DecodedLen(compressed)
	if err != nil {
		return s.fail(status.Errorf(codes.Internal, "decompress a message: %v", err))
	}
	if size > maxBytes {
		return s.fail(sizeError{size, maxBytes})
	}
	buffer := BufferPool.Get(size)
	defer BufferPool.Put(buffer)
	data, err := s2.Decode(*buffer, compressed)
	if err != nil {
		return s.fail(status.Errorf(codes.Internal, "decompress a message: %v", err))
	}
	return consume(kindMessage, data)
}
