// Package capture_test runs change capture between a real PostgreSQL and a real cluster.
package capture_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/postgres"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/testlog"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
	streamName   = "genpin"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a PostgreSQL server and a cluster.
type fixture struct {
	// enforcesSourceLag makes a capture keep the mapping's max_source_lag. Otherwise reads go on while capture lags.
	enforcesSourceLag bool
	// writeSet is that of the latest capture's mapping.
	writeSet atomic.Pointer[genpinv1.WriteSet]

	t         testing.TB
	server    *postgrestest.Server
	processes *supervisor.Supervisor
	binary    string
	client    *client.Client
	// slotName caches the result of getSlotName.
	slotName string
	// endpoint is set if capture connects through a proxy that a test moves to another server.
	endpoint *stallingProxy
	// options are those of the next startCapture.
	options captureOptions
	log     logBuffer
}

type captureOptions struct {
	capture.Options
	SourceURL string
}

type fixtureOptions struct {
	shape    cluster.Shape
	isClosed bool
	settings []string
	// binary is the genpin executable, if not that of this tree.
	binary string
}

func newFixture(t testing.TB, options fixtureOptions, setupSQL string) *fixture {
	f := &fixture{t: t, server: postgrestest.Start(t, options.settings...)}
	f.server.CreateVectorExtension()
	f.executeSQL(setupSQL)
	f.startCluster(options)
	return f
}

// startCluster starts a cluster, which replaces the fixture's previous one.
func (f *fixture) startCluster(options fixtureOptions) {
	t := f.t
	options.shape.PartitionCount = cmp.Or(options.shape.PartitionCount, 1)
	config := nodetest.NewConfig(t, options.shape)
	config.InitialLoad = options.isClosed
	f.binary = cmp.Or(options.binary, clustertest.GetBinary(t))
	f.useCluster(clustertest.Start(t, config, supervisor.Options{Binary: f.binary}))
}

// useCluster gives the fixture a new client, because a client stays with its first cluster.
func (f *fixture) useCluster(processes *supervisor.Supervisor) {
	t := f.t
	genpin, err := client.New(client.Options{Gateways: cluster.ListAddresses(processes.Config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { genpin.Close() })
	f.processes, f.client = processes, genpin
	f.slotName = ""
	f.options.SourceURL = f.server.URL
	f.options.Options = capture.Options{
		Client: genpin, CallTimeout: 10 * time.Second,
		Logger: slog.New(slog.NewTextHandler(io.MultiWriter(testlog.GetWriter(t), &f.log), nil)),
	}
}

// logBuffer collects capture's output.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func (f *fixture) parseSourceURL() *url.URL {
	parsed, err := url.Parse(f.server.URL)
	require.NoError(f.t, err)
	return parsed
}

func (f *fixture) connect() *pgx.Conn {
	connection, err := pgx.Connect(f.t.Context(), f.server.URL)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// executeSQL runs each argument as one transaction, after formatSlotSQL.
func (f *fixture) executeSQL(transactions ...string) {
	f.t.Helper()
	connection := f.connect()
	defer connection.Close(f.t.Context())
	for _, statements := range transactions {
		_, err := connection.Exec(f.t.Context(), f.formatSlotSQL(statements))
		if err != nil && strings.Contains(err.Error(), "ICU is not supported in this build") {
			clustertest.RequireDependency(f.t, err, "a build of PostgreSQL with ICU")
		}
		require.NoError(f.t, err)
	}
}

// queryText returns the text form of an SQL expression.
func (f *fixture) queryText(expression string) (text string) {
	f.t.Helper()
	connection := f.connect()
	defer connection.Close(f.t.Context())
	require.NoError(f.t, connection.QueryRow(f.t.Context(), "SELECT ("+f.formatSlotSQL(expression)+")::text").Scan(&text))
	return text
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// runningCapture is a capture inside the test's process.
type runningCapture struct {
	*fixture
	cancel context.CancelFunc
	exited chan struct{}
	err    error
}

func (f *fixture) startCapture(mappingText string) *runningCapture {
	f.t.Helper()
	options := f.options
	var err error
	options.Mapping, err = mapping.Parse("mapping.yaml", []byte(mappingText))
	require.NoError(f.t, err)
	f.writeSet.Store(options.Mapping.GetWriteSet())
	if !f.enforcesSourceLag {
		options.Mapping.MaxSourceLag = limits.MaxSourceLag
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	c := &runningCapture{fixture: f, cancel: cancel, exited: make(chan struct{})}
	go func() {
		defer close(c.exited)
		var source capture.Source
		if source, c.err = postgres.NewSource(options.SourceURL); c.err == nil {
			c.err = capture.Run(ctx, source, options.Options)
		}
	}()
	f.t.Cleanup(func() { <-c.exited })
	return c
}

func (c *runningCapture) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *runningCapture) stop() {
	c.t.Helper()
	c.cancel()
	<-c.exited
	require.NoError(c.t, c.err)
}

// requireFailure waits until capture stops with an error that has every expected part, and not the password.
func (c *runningCapture) requireFailure(expectedParts ...string) {
	c.t.Helper()
	c.waitUntil("capture stops", c.hasExited)
	for _, part := range expectedParts {
		require.ErrorContains(c.t, c.err, part)
	}
	password, _ := c.parseSourceURL().User.Password()
	require.NotContains(c.t, c.err.Error()+c.log.String(), password)
}

// requireStop waits until the running capture has logged a stop with every expected part, and bounded reads fail with it.
func (c *runningCapture) requireStop(expectedParts ...string) {
	c.t.Helper()
	c.waitUntil("capture reports a stop with "+strings.Join(expectedParts, ", "), func() bool {
		_, report, _ := strings.Cut(c.log.String(), "capture has stopped")
		return !slices.ContainsFunc(expectedParts, func(part string) bool { return !strings.Contains(report, part) })
	})
	c.waitUntil("a bounded read fails with the cause", func() bool {
		_, err := c.readBounded(time.Second)
		return apierror.GetReason(err) == apierror.StalenessExceeded && strings.Contains(err.Error(), "stopped: ")
	})
}

// readBounded sends a read that uses data of the latest capture's stream.
func (f *fixture) readBounded(maxStaleness time.Duration) (*genpinv1.GetContextResponse, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
	defer cancel()
	request := &genpinv1.GetContextRequest{
		Features:     &genpinv1.FeatureQuery{EntityId: "unused"},
		Walk:         &genpinv1.WalkQuery{StartNodeId: "unused"},
		MaxStaleness: durationpb.New(maxStaleness),
	}
	writeSet := f.writeSet.Load()
	if edgeTypes := writeSet.GetEdgeTypes(); len(edgeTypes) > 0 {
		request.Walk.EdgeTypes = edgeTypes[:1]
	}
	hasOnlyDocuments := writeSet.GetDocuments() && !writeSet.Nodes && len(writeSet.FeatureGroups)+len(writeSet.EdgeTypes) == 0
	if hasOnlyDocuments {
		request.Documents = &genpinv1.DocumentQuery{Ids: []string{"unused"}}
	}
	return f.client.GetContext(ctx, request)
}

// waitForSource waits until the slot is confirmed up to the end of the source's WAL, and staleness says that the
// published generation has every commit.
func (c *runningCapture) waitForSource() {
	c.t.Helper()
	position := c.queryText("pg_current_wal_flush_lsn()")
	c.waitUntil("the slot is confirmed up to "+position, func() bool {
		if c.hasExited() {
			c.t.Fatalf("capture stopped: %v", c.err)
		}
		return c.queryText(fmt.Sprintf("EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'genpin capture' AND write_lsn >= '%s')", position)) == "true"
	})
	c.waitUntilFresh()
}

func (f *fixture) waitUntilFresh() {
	f.t.Helper()
	startTime := time.Now()
	f.waitUntil("the published generation is fresh", func() bool {
		elapsed := time.Since(startTime)
		response, err := f.readBounded(time.Hour)
		return err == nil && response.Staleness != nil && response.Staleness.AsDuration() < elapsed
	})
}

// captureProcess is a capture that runs as the command.
type captureProcess struct {
	*exec.Cmd
	kill func()
}

func (f *fixture) startCaptureProcess(sourceURL, mappingText string, arguments ...string) *captureProcess {
	path := filepath.Join(f.t.TempDir(), "mapping.yaml")
	parsed, err := mapping.Parse(path, []byte(mappingText))
	require.NoError(f.t, err)
	f.writeSet.Store(parsed.GetWriteSet())
	if !f.enforcesSourceLag {
		mappingText = fmt.Sprintf("max_source_lag: %s\n%s", limits.MaxSourceLag, mappingText)
	}
	require.NoError(f.t, os.WriteFile(path, []byte(mappingText), 0o600))
	command := exec.Command(f.binary, slices.Concat([]string{"capture", "postgres", path, "--config", f.processes.GetConfigPath()}, arguments)...)
	command.Env = append(os.Environ(), "GENPIN_POSTGRES_URL="+sourceURL)
	command.Stderr = io.MultiWriter(f.t.Output(), &f.log)
	require.NoError(f.t, command.Start())
	kill := sync.OnceFunc(func() {
		_ = command.Process.Kill() // Wait reports an earlier exit.
		assert.ErrorContains(f.t, command.Wait(), "signal: killed")
	})
	f.t.Cleanup(kill)
	return &captureProcess{Cmd: command, kill: kill}
}

// read returns a response that includes every acknowledged append.
func (f *fixture) read(request *genpinv1.GetContextRequest) *genpinv1.GetContextResponse {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	var response *genpinv1.GetContextResponse
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		receipt, err := f.client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "unused"}}})
		require.NoError(t, err)
		request.SessionToken = receipt.SessionToken
		response, err = f.client.GetContext(ctx, request)
		require.NoError(t, err)
	}, waitTimeout, pollInterval)
	return response
}

// readFeatures returns the values of the entity's only group, or nil.
func (f *fixture) readFeatures(id string) map[string]any {
	f.t.Helper()
	for _, group := range f.read(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: id}}).Features {
		return group.Values.AsMap()
	}
	return nil
}

func (f *fixture) readWalk(id string, edgeTypes ...string) *genpinv1.Walk {
	f.t.Helper()
	return f.read(&genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: edgeTypes}}).Walk
}

func listTargets(walk *genpinv1.Walk) (ids []string) {
	for _, step := range walk.GetSteps() {
		ids = append(ids, step.Target.Id)
	}
	return ids
}

func (f *fixture) readDocuments(vector []float32) []*genpinv1.Document {
	f.t.Helper()
	documents := f.read(&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: vector}}).Documents
	slices.SortFunc(documents, func(x, y *genpinv1.Document) int { return strings.Compare(x.Id, y.Id) })
	return documents
}

func (f *fixture) countCopies() int { return strings.Count(f.log.String(), "taking a snapshot") }
