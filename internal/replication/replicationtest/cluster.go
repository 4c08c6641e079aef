// Package replicationtest runs replication hosts in one process, over in-memory connections and
// file systems, and injects faults into them.
package replicationtest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/testlog"
)

const (
	// Directory is the data directory on each member's file system.
	Directory = "/data"

	waitTimeout           = 30 * time.Second
	connectionBufferBytes = 1 << 20
)

// Options configures NewCluster.
type Options struct {
	// Size is the number of members. They are named member-0, member-1 and so on.
	Size int
	// Configure, if set, may change a member's configuration before each of its starts.
	Configure func(member *Member, config *replication.HostConfig)
	// Start is called at each start of a member, before its Host runs. It adds the groups with new
	// state machines, and may register services on member.Server.
	Start func(member *Member)
}

// Cluster is a set of members. Its methods must be called from the test's goroutine.
type Cluster struct {
	Members []*Member

	t       testing.TB
	options Options
	names   []string

	mutex       sync.Mutex
	listeners   map[string]*bufconn.Listener
	isolated    map[string]bool
	connections map[[2]string][]net.Conn
}

// Member is one host. Host, Server and Context are replaced at each start.
type Member struct {
	Name  string
	Index int
	// FS is the member's disk. A test may replace it while the member is stopped.
	FS     *vfs.MemFS
	Host   *replication.Host
	Server *grpc.Server
	// Context ends when the member stops.
	Context context.Context
	// Dial returns a connection from this member to another, subject to Isolate.
	Dial func(member string) (*grpc.ClientConn, error)
	// RunError receives the result of Host.Run. Stop fails the test for an error left in it.
	RunError chan error

	stop func()
}

// NewCluster starts the members, and stops them at the end of the test.
func NewCluster(t testing.TB, options Options) *Cluster {
	c := &Cluster{
		t: t, options: options,
		listeners: map[string]*bufconn.Listener{}, isolated: map[string]bool{}, connections: map[[2]string][]net.Conn{},
	}
	for index := range options.Size {
		name := fmt.Sprintf("member-%d", index)
		c.names = append(c.names, name)
		c.Members = append(c.Members, &Member{Name: name, Index: index, FS: vfs.NewCrashableMem()})
	}
	for index := range c.Members {
		t.Cleanup(func() { c.Stop(index) })
		c.Restart(index)
	}
	return c
}

// NewView returns the initial view of a group with these members.
func NewView(t testing.TB, names ...string) membership.View {
	var members []membership.Member
	for _, name := range names {
		members = append(members, membership.Member{Name: name})
	}
	view, err := membership.NewInitialView(members)
	if err != nil {
		t.Fatal(err)
	}
	return view
}

// Restart stops the member if it is running, and starts it on its FS.
func (c *Cluster) Restart(index int) {
	c.t.Helper()
	c.Stop(index)
	m := c.Members[index]
	clients := map[string]*grpc.ClientConn{}
	for _, name := range c.names {
		clients[name] = c.newClient(m.Name, name)
	}
	m.Dial = func(name string) (*grpc.ClientConn, error) {
		if client := clients[name]; client != nil {
			return client, nil
		}
		return nil, fmt.Errorf("unknown member %q", name)
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(2 * replication.MaxEntryBytes))
	config := replication.HostConfig{
		Name: m.Name, Members: NewView(c.t, c.names...), FS: m.FS, Directory: Directory, Dial: m.Dial, Registrar: server,
		Logger: slog.New(slog.NewTextHandler(testlog.GetWriter(c.t), &slog.HandlerOptions{Level: slog.LevelWarn})).With("member", m.Name),
	}
	if c.options.Configure != nil {
		c.options.Configure(m, &config)
	}
	host, err := replication.NewHost(config)
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	m.Host, m.Server, m.Context, m.RunError = host, server, ctx, make(chan error, 1)
	m.stop = func() {
		cancel()
		server.Stop()
		workers.Wait()
		for _, client := range clients {
			client.Close()
		}
	}
	c.options.Start(m)

	listener := bufconn.Listen(connectionBufferBytes)
	c.mutex.Lock()
	c.listeners[m.Name] = listener
	c.mutex.Unlock()
	workers.Go(func() { _ = server.Serve(listener) })
	workers.Go(func() { m.RunError <- host.Run(ctx) })
}

func (c *Cluster) newClient(from, to string) *grpc.ClientConn {
	const retryDelay = 20 * time.Millisecond
	client, err := grpc.NewClient("passthrough:///"+to,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*replication.MaxEntryBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryDelay, Multiplier: 1, MaxDelay: retryDelay}, MinConnectTimeout: waitTimeout,
		}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.connect(ctx, from, to) }))
	if err != nil {
		c.t.Fatal(err)
	}
	return client
}

func (c *Cluster) connect(ctx context.Context, from, to string) (net.Conn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	listener := c.listeners[to]
	if listener == nil || from != to && (c.isolated[from] || c.isolated[to]) {
		return nil, errors.New("the member is unreachable")
	}
	connection, err := listener.DialContext(ctx)
	if err == nil && from != to {
		c.connections[[2]string{from, to}] = append(c.connections[[2]string{from, to}], connection)
	}
	return connection, err
}

// Stop stops the member, if it is running. Its FS keeps unsynced writes.
func (c *Cluster) Stop(index int) {
	m := c.Members[index]
	if m.stop == nil {
		return
	}
	c.mutex.Lock()
	delete(c.listeners, m.Name)
	c.mutex.Unlock()
	m.stop()
	m.stop = nil
	select {
	case err := <-m.RunError:
		if err != nil {
			c.t.Errorf("%s: Host.Run: %v", m.Name, err)
		}
	default:
	}
}

// CopyDisk returns a copy of what the member has synced. Assigned to FS later, it is an old disk.
func (c *Cluster) CopyDisk(index int) *vfs.MemFS {
	return c.Members[index].FS.CrashClone(vfs.CrashCloneCfg{})
}

// SimulatePowerLoss stops the member and drops its unsynced writes.
func (c *Cluster) SimulatePowerLoss(index int) {
	m := c.Members[index]
	wasIsolated := c.setIsolated(m.Name, true)
	disk := c.CopyDisk(index)
	c.Stop(index)
	m.FS = disk
	c.setIsolated(m.Name, wasIsolated)
}

// Isolate closes the member's connections with other members and refuses new ones, until Reconnect.
func (c *Cluster) Isolate(index int) { c.setIsolated(c.names[index], true) }

// Reconnect ends Isolate.
func (c *Cluster) Reconnect(index int) { c.setIsolated(c.names[index], false) }

func (c *Cluster) setIsolated(name string, isIsolated bool) (wasIsolated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasIsolated, c.isolated[name] = c.isolated[name], isIsolated
	for endpoints, connections := range c.connections {
		if isIsolated && (endpoints[0] == name || endpoints[1] == name) {
			for _, connection := range connections {
				connection.Close()
			}
			delete(c.connections, endpoints)
		}
	}
	return wasIsolated
}

// WaitUntil polls condition, and fails the test if it stays false for 30 s.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
