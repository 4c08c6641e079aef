// Package postgrestest starts a private PostgreSQL server for a test.
//
// The programs are taken from $GENPIN_POSTGRES_BIN or else from PATH. If they are missing, the test is skipped, or
// fails if CI=true. The server listens only on a loopback port, has wal_level=logical and, outside benchmarks, fsync=off.
// It runs as the user nobody if the test runs as root, which PostgreSQL refuses.
package postgrestest

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

const (
	startTimeout = time.Minute
	pollInterval = 20 * time.Millisecond
)

// Server is a PostgreSQL server that ends, and whose files are removed, when its test ends.
type Server struct {
	// URL connects to the database postgres as the superuser.
	URL string
	// DataDirectory is the server's PGDATA.
	DataDirectory string

	t               testing.TB
	binaryDirectory string
	directory       string
	address         string
	password        string
	settings        []string
	credential      *syscall.Credential

	// process is nil while the server is stopped. exited is closed when it has exited.
	process *os.Process
	exited  chan struct{}
}

// Start creates and starts a server. Each setting, such as "max_connections=300", overrides a default.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	s := newServer(t, rand.Text(), settings)
	s.createDataDirectory()
	s.Restart()
	return s
}

func (s *Server) createDataDirectory() {
	t := s.t
	t.Helper()
	passwordFile := filepath.Join(s.directory, "password")
	require.NoError(t, os.WriteFile(passwordFile, []byte(s.password), 0o600))
	if s.credential != nil {
		require.NoError(t, os.Chown(passwordFile, int(s.credential.Uid), int(s.credential.Gid)))
	}
	output, err := s.newCommand("initdb", "--pgdata", s.DataDirectory, "--username=postgres", "--auth=password",
		"--pwfile", passwordFile, "--encoding=UTF8", "--locale=C", "--no-sync").CombinedOutput()
	require.NoError(t, err, "initdb: %s", output)
}

// newServer returns a server that has no data directory yet.
func newServer(t testing.TB, password string, settings []string) *Server {
	s := &Server{t: t, binaryDirectory: FindBinaryDirectory(t), password: password, settings: settings}
	// No test cuts the power, and with fsync a restart after Crash first syncs every file, which a busy disk takes minutes for.
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		s.settings = append([]string{"fsync=off"}, settings...)
	}
	s.directory, s.credential = CreateDirectory(t)
	t.Cleanup(s.Crash)
	s.DataDirectory = filepath.Join(s.directory, "data")

	// The port stays reserved while the server is stopped.
	reservation, spec := &cluster.Config{}, &cluster.Node{}
	require.NoError(t, reservation.AssignPorts([]*cluster.Node{spec}))
	t.Cleanup(reservation.ReleasePorts)
	s.address = spec.Address
	s.URL = fmt.Sprintf("postgres://postgres:%s@%s/postgres?sslmode=disable", s.password, s.address)
	return s
}

// CreateVectorExtension adds pgvector to the database of URL. If it is not installed, it skips or fails the test.
func (s *Server) CreateVectorExtension() {
	s.t.Helper()
	connection, err := pgx.Connect(s.t.Context(), s.URL)
	require.NoError(s.t, err)
	defer connection.Close(s.t.Context())
	_, err = connection.Exec(s.t.Context(), "CREATE EXTENSION vector")
	clustertest.RequireDependency(s.t, err, "the PostgreSQL extension pgvector")
}

// CreateDirectory returns a temporary directory and the user who owns it and may run PostgreSQL, or nil for the current user.
func CreateDirectory(t testing.TB) (directory string, credential *syscall.Credential) {
	// The directory of t.TempDir is not accessible to another user.
	directory, err := os.MkdirTemp("", "genpin-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	if os.Geteuid() == 0 {
		credential = findNobody(t)
		require.NoError(t, os.Chown(directory, int(credential.Uid), int(credential.Gid)))
	}
	return directory, credential
}

// FindBinaryDirectory returns the directory of PostgreSQL's programs. Without them it skips or fails the test.
func FindBinaryDirectory(t testing.TB) string {
	t.Helper()
	path, err := exec.LookPath(filepath.Join(os.Getenv("GENPIN_POSTGRES_BIN"), "initdb"))
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	clustertest.RequireDependency(t, err, "PostgreSQL's initdb in GENPIN_POSTGRES_BIN or on PATH")
	return filepath.Dir(path)
}

func findNobody(t testing.TB) *syscall.Credential {
	account, err := user.Lookup("nobody")
	require.NoError(t, err)
	userID, err := strconv.Atoi(account.Uid)
	require.NoError(t, err)
	groupID, err := strconv.Atoi(account.Gid)
	require.NoError(t, err)
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
}

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.binaryDirectory, program), arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

// Crash ends every server process at once, without a checkpoint, so that the next start replays the WAL.
func (s *Server) Crash() { s.endProcess(syscall.SIGQUIT) }

// Stop disconnects the clients and shuts the server down cleanly.
func (s *Server) Stop() { s.endProcess(syscall.SIGINT) }

func (s *Server) endProcess(signal os.Signal) {
	if s.process == nil {
		return
	}
	_ = s.process.Signal(signal) // It fails only if the process has exited.
	<-s.exited
	s.process = nil
}

// Restart crashes the server if it is running, starts it on the same port, and waits until it accepts connections.
func (s *Server) Restart() {
	s.t.Helper()
	s.Crash()
	host, port, err := net.SplitHostPort(s.address)
	require.NoError(s.t, err)
	arguments := []string{"-D", s.DataDirectory, "-h", host, "-p", port}
	for _, setting := range append([]string{"unix_socket_directories=", "wal_level=logical", "dynamic_shared_memory_type=mmap"}, s.settings...) {
		arguments = append(arguments, "-c", setting)
	}
	logFile, err := os.Create(filepath.Join(s.directory, "server.log"))
	require.NoError(s.t, err)
	defer logFile.Close()
	command, exited := s.newCommand("postgres", arguments...), make(chan struct{})
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(s.t, command.Start())
	s.process, s.exited = command.Process, exited
	go func() {
		_ = command.Wait() // An early exit is reported with the log below.
		close(exited)
	}()
	if err := s.waitUntilReady(); err != nil {
		log, _ := os.ReadFile(logFile.Name())
		s.t.Fatalf("PostgreSQL did not start: %v\n%s", err, log)
	}
}

func (s *Server) waitUntilReady() error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for {
		connection, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-time.After(pollInterval):
		case <-s.exited:
			return err
		case <-ctx.Done():
			return err
		}
	}
}
