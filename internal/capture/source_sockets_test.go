package capture

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveHostToFrontMatchesUnixSockets(t *testing.T) {
	directory := t.TempDir()
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, linkPath))
	for _, port := range []int{5001, 5002} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(".s.PGSQL.", port)), nil, 0o600))
	}
	address := &net.UnixAddr{Net: "unix", Name: filepath.Join(directory, ".s.PGSQL.5002")}
	for _, host := range []string{directory, linkPath} {
		config, err := parseSourceURL(fmt.Sprintf("host=%s,%s port=5001,5002", host, host))
		require.NoError(t, err)
		var ports []uint16
		for _, entry := range listHosts(moveHostToFront(config.ConnConfig, address, nil)) {
			ports = append(ports, entry.Port)
		}
		require.Equal(t, []uint16{5002, 5001}, ports)
	}
}
