package direct

// Sender is implemented by both ends of a direct stream.
type Sender interface {
	// TrySend is TrySendFunc for an encoded message, which it does not retain.
	TrySend(encoded []byte) bool
	// TrySendFunc sends, without blocking, the encoded message of about size bytes that appendMessage appends to its
	// argument. An empty one is not sent. While an earlier message is still being written, TrySendFunc returns false and does
	// not call appendMessage.
	TrySendFunc(size int, appendMessage func(frame []byte) []byte) bool
}

// TrySend implements Sender.
func (s *stream) TrySend(encoded []byte) bool {
	return s.TrySendFunc(len(encoded), func(frame []byte) []byte { return append(frame, encoded...) })
}

// TrySendFunc implements Sender.
func (s *stream) TrySendFunc(size int, appendMessage func(frame []byte) []byte) bool {
	if !s.writeMutex.TryLock() {
		return false
	}
	frame := BufferPool.Get(frameHeaderBytes + size)
	defer BufferPool.Put(frame)
	*frame = appendMessage((*frame)[:frameHeaderBytes])
	if messageBytes := len(*frame) - frameHeaderBytes; messageBytes > 0 {
		putFrameHeader(*frame, kindMessage, messageBytes)
		s.writeAndUnlock(*frame)
	} else {
		s.writeMutex.Unlock()
	}
	return true
}

// writeAndUnlock writes frame without blocking or retaining it, and releases writeMutex once the socket has taken all of it.
func (s *stream) writeAndUnlock(frame []byte) {
	// Write errors are left to RecvMsg, which sees the same broken connection.
	backlog := s.socket.collectBacklog(func() { _, _ = s.conn.Write(frame) })
	if len(backlog) == 0 {
		s.writeMutex.Unlock()
		return
	}
	go func() {
		defer s.writeMutex.Unlock()
		_, _ = s.socket.writeConnection(backlog)
	}()
}
