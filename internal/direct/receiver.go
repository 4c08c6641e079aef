package direct

import "encoding/binary"

// Receiver is implemented by the server's end of a direct stream.
type Receiver interface {
	// HasBufferedMessage reports whether the next RecvMsg returns without a system call. Only the goroutine that receives
	// may call it.
	HasBufferedMessage() bool
}

// HasBufferedMessage implements Receiver.
func (s *serverStream) HasBufferedMessage() bool {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.reader.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := s.reader.Peek(frameHeaderBytes) // they are buffered
	return header[0] == kindMessage && int(binary.BigEndian.Uint32(header[1:])) <= s.reader.Buffered()-frameHeaderBytes
}
