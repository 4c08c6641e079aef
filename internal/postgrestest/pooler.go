package postgrestest

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

var terminateMessage = []byte{'X', 0, 0, 0, 4}

// pooledBackend is a session whose output goes to the client that has sent last.
type pooledBackend struct {
	*pgconn.HijackedConn
	client atomic.Pointer[net.Conn]
}

func (b *pooledBackend) Write(data []byte) (int, error) {
	if client := b.client.Load(); client != nil {
		_, _ = (*client).Write(data) // The session outlives its clients.
	}
	return len(data), nil
}

// StartPooler returns the URL of a proxy that assigns its clients in turn to backendCount sessions. Like a pooler, it
// ignores their startup parameters and reports another process id. The clients of one session must not send concurrently.
func (s *Server) StartPooler(backendCount int) string {
	var backends []*pooledBackend
	for range backendCount {
		connection, err := pgconn.Connect(s.t.Context(), s.URL)
		require.NoError(s.t, err)
		// A slow write starts pgconn's background reader, which would consume the first response after Hijack.
		require.NoError(s.t, connection.SyncConn(s.t.Context()))
		hijacked, err := connection.Hijack()
		require.NoError(s.t, err)
		s.t.Cleanup(func() { hijacked.Conn.Close() })
		backend := &pooledBackend{HijackedConn: hijacked}
		backends = append(backends, backend)
		go func() { _, _ = io.Copy(backend, hijacked.Conn) }()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go backends[index%backendCount].serveClient(client)
		}
	}()
	return strings.Replace(s.URL, s.address, listener.Addr().String(), 1)
}

func (b *pooledBackend) serveClient(client net.Conn) {
	defer client.Close()
	handshake := pgproto3.NewBackend(client, client)
	if _, err := handshake.ReceiveStartupMessage(); err != nil {
		return
	}
	handshake.Send(&pgproto3.AuthenticationOk{})
	handshake.Send(&pgproto3.BackendKeyData{SecretKey: make([]byte, 4)})
	handshake.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	buffer := make([]byte, 64<<10)
	for err := handshake.Flush(); err == nil; {
		var count int
		if count, err = client.Read(buffer); err != nil || bytes.Equal(buffer[:count], terminateMessage) {
			return
		}
		b.client.Store(&client)
		_, err = b.Conn.Write(buffer[:count])
	}
}
