package checkpoint

import (
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// NewTransferReader returns the bytes that a FetchCheckpoint call delivers.
func NewTransferReader(call genpinv1.CheckpointService_FetchCheckpointClient) io.Reader {
	return &transferReader{call: call}
}

type transferReader struct {
	call   genpinv1.CheckpointService_FetchCheckpointClient
	unread []byte
}

func (r *transferReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		message, err := r.call.Recv()
		if err != nil {
			return 0, err
		}
		r.unread = message.Data
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
