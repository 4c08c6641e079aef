package postgrestest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// SaveColdCopy stops the server, copies its files, and starts it again. restore replaces the files with that copy.
func (s *Server) SaveColdCopy() (restore func()) {
	s.t.Helper()
	copyDirectory := filepath.Join(s.directory, "cold-copy")
	s.Stop()
	command := s.newCommand("cp", "-a", s.DataDirectory, copyDirectory)
	command.Path = "/bin/cp"
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "cp: %s", output)
	s.Restart()
	return func() {
		s.t.Helper()
		s.Crash()
		require.NoError(s.t, os.RemoveAll(s.DataDirectory))
		require.NoError(s.t, os.Rename(copyDirectory, s.DataDirectory))
		s.Restart()
	}
}

// StartStandby starts a streaming standby of s that can synchronize its failover slots.
func (s *Server) StartStandby() *Server {
	s.t.Helper()
	// With fsync, the standby would first flush every copied file, which takes minutes on a busy disk.
	standby := newServer(s.t, s.password, append([]string{"hot_standby_feedback=on", "fsync=off"}, s.settings...))
	output, err := standby.newCommand("pg_basebackup", "--dbname", s.URL, "--pgdata", standby.DataDirectory, "--checkpoint=fast", "--no-sync",
		"--write-recovery-conf", "--create-slot", "--slot", fmt.Sprint("standby_", standby.address[strings.LastIndex(standby.address, ":")+1:])).CombinedOutput()
	require.NoError(s.t, err, "pg_basebackup: %s", output)
	standby.Restart()
	return standby
}

// StartUpgradedServer stops s, and starts a new server that pg_upgrade has given its data and logical slots.
// Both have the same major version.
func (s *Server) StartUpgradedServer() *Server {
	s.t.Helper()
	s.Stop()
	upgraded := newServer(s.t, s.password, s.settings)
	upgraded.createDataDirectory()
	_, port, _ := strings.Cut(upgraded.address, ":")
	const options = "-c wal_level=logical -c fsync=off -c dynamic_shared_memory_type=mmap"
	command := upgraded.newCommand("pg_upgrade", "--old-bindir", s.binaryDirectory, "--old-datadir", s.DataDirectory, "--new-datadir", upgraded.DataDirectory,
		"--old-port", port, "--new-port", port, "--old-options", options, "--new-options", options, "--username=postgres", "--no-sync")
	command.Env = append(os.Environ(), "PGPASSWORD="+s.password)
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "pg_upgrade: %s", output)
	upgraded.Restart()
	return upgraded
}
