package capture

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// createSocketDirectory replaces t.TempDir, whose path can exceed the limit of a socket address.
func createSocketDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestMoveHostToFrontMatchesUnixSockets(t *testing.T) {
	directory := createSocketDirectory(t)
	linkPath := filepath.Join(createSocketDirectory(t), "link")
	require.NoError(t, os.Symlink(directory, linkPath))
	listener, err := net.Listen("unix", filepath.Join(directory, ".s.PGSQL.5002"))
	require.NoError(t, err)
	defer listener.Close()
	for _, host := range []string{directory, linkPath} {
		config, err := parseSourceURL(fmt.Sprintf("host=%s,%s port=5001,5002", host, host))
		require.NoError(t, err)
		connection, err := config.DialFunc(t.Context(), "unix", filepath.Join(host, ".s.PGSQL.5002"))
		require.NoError(t, err)
		defer connection.Close()
		var ports []uint16
		for _, entry := range listHosts(moveHostToFront(config.ConnConfig, connection.RemoteAddr(), nil)) {
			ports = append(ports, entry.Port)
		}
		require.Equal(t, []uint16{5002, 5001}, ports)
	}
}

// Both servers bind one path, as in two containers whose volumes are mounted at other paths.
func TestMoveHostToFrontMatchesASocketThatWasBoundAtAnotherPath(t *testing.T) {
	root := createSocketDirectory(t)
	boundDirectory, directories := filepath.Join(root, "bound"), []string{filepath.Join(root, "first"), filepath.Join(root, "second")}
	for _, directory := range directories {
		require.NoError(t, os.Mkdir(boundDirectory, 0o700))
		listener, err := net.Listen("unix", filepath.Join(boundDirectory, ".s.PGSQL.5432"))
		require.NoError(t, err)
		defer listener.Close()
		require.NoError(t, os.Rename(boundDirectory, directory))
	}
	config, err := parseSourceURL(fmt.Sprintf("host=%s,%s port=5432", directories[0], directories[1]))
	require.NoError(t, err)
	for _, directory := range directories {
		connection, err := config.DialFunc(t.Context(), "unix", filepath.Join(directory, ".s.PGSQL.5432"))
		require.NoError(t, err)
		defer connection.Close()
		require.Equal(t, directory, moveHostToFront(config.ConnConfig, connection.RemoteAddr(), nil).Host)
	}
}

func TestCancelRequestReachesALaterSocket(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t).URL)
	require.NoError(t, err)
	// Only the second socket leads to the server, which listens on TCP.
	serverAddress := net.JoinHostPort(config.Host, fmt.Sprint(config.Port))
	config.ConnConfig = replaceHosts(config.ConnConfig, []*pgconn.FallbackConfig{{Host: "/first", Port: 5432}, {Host: "/second", Port: 5432}})
	config.DialFunc = wrapUnixDialer(func(_ context.Context, _, path string) (net.Conn, error) {
		if filepath.Dir(path) != "/second" {
			return nil, fmt.Errorf("no server listens at %s", path)
		}
		return net.Dial("tcp", serverAddress)
	})
	s, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer s.connection.Close(t.Context())
	require.NoError(t, s.connection.PgConn().CancelRequest(t.Context()))
}
