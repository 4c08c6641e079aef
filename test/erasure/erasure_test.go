// Package erasure_test checks on clusters of processes that erased values leave every file and object.
package erasure_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/test/erasure/planted"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
	stoppedHost  = "graph-0-1"
)

var hostPattern = regexp.MustCompile(`[a-z]+-\d-\d`)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	t      *testing.T
	client *client.Client
}

func startCluster(t *testing.T, engine cluster.Engine) *testCluster {
	config := nodetest.NewConfig(t, cluster.Shape{
		OutboxNodeCount: 3, PartitionCount: 2, ReplicaCount: 2, GraphShardCount: 2, GraphShardsPerHost: 2,
	})
	config.LeaseTTL = time.Second
	config.GrantWindow = 200 * time.Millisecond
	config.Margin = 50 * time.Millisecond
	config.ErasureDeadline = 10 * time.Second
	config.Checkpoint.Interval = 5 * time.Second
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).Engine = engine
	}
	if engine == cluster.EnginePostgres {
		url := postgrestest.Start(t).URL
		config.Stores.Feature.PostgresURL = url
		config.Stores.Graph.PostgresURL = url
		config.Stores.Document.Engine = cluster.EngineMemory
	}
	c := &testCluster{Supervisor: clustertest.Start(t, config, supervisor.Options{}), t: t}
	var err error
	c.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.client.Close()) })
	return c
}

func (c *testCluster) runCommand(input string, arguments ...string) string {
	c.t.Helper()
	return clustertest.RunCommand(c.t, clustertest.GetBinary(c.t), c.Supervisor, input, arguments...)
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "after %v: %v", waitTimeout, err)
	}
}

// readFiles returns the nodes' directories and logs, the backup location, and the rows of PostgreSQL.
func (c *testCluster) readFiles() planted.Files {
	files := planted.Files{}
	for _, directory := range []string{c.Config.DataDirectory, c.GetDirectory()} {
		require.NoError(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var content []byte
				if content, err = os.ReadFile(path); err == nil {
					err = files.AddFile(strings.TrimPrefix(path, directory), content)
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	if url := c.Config.Stores.Graph.PostgresURL; url != "" {
		c.addPostgresRows(files, url)
	}
	return files
}

// addPostgresRows adds each table as a file in the directory of its host.
func (c *testCluster) addPostgresRows(files planted.Files, url string) {
	ctx := c.t.Context()
	connection, err := pgx.Connect(ctx, url)
	require.NoError(c.t, err)
	defer connection.Close(ctx)
	rows, _ := connection.Query(ctx, `SELECT schemaname, tablename FROM pg_tables WHERE schemaname LIKE 'genpin%'`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Schema, Name string }])
	require.NoError(c.t, err)
	for _, table := range tables {
		path := fmt.Sprintf("/%s/%s.%s", hostPattern.FindString(table.Schema), table.Schema, table.Name)
		rows, _ := connection.Query(ctx, "SELECT * FROM "+pgx.Identifier{table.Schema, table.Name}.Sanitize())
		for rows.Next() {
			values, err := rows.Values()
			require.NoError(c.t, err)
			files[path] = fmt.Appendf(files[path], "%s", values)
		}
		require.NoError(c.t, rows.Err())
	}
}

// plantValues returns once the values have been found in every kind of file, which shows that the search can find them.
// It writes them repeatedly, because a live value leaves the logs and the archive too.
func (c *testCluster) plantValues() {
	c.runCommand(planted.Schema, "schema", "extend", "-")
	isFound := map[string]bool{}
	c.waitUntil(func() error {
		c.runCommand(planted.Puts, "append", "-")
		time.Sleep(time.Second)
		files := c.readFiles()
		var errs []error
		for kind, values := range planted.Values {
			for _, pathPart := range planted.ListPathParts(c.Config, kind) {
				if key := fmt.Sprint(kind, pathPart); !isFound[key] {
					err := files.CheckPresent(pathPart, values)
					isFound[key] = err == nil
					errs = append(errs, err)
				}
			}
		}
		return errors.Join(errs...)
	})
}

func (c *testCluster) getStatus() *genpinv1.ErasureStatus {
	status, _ := c.client.GetStatus(c.t.Context())
	return status.GetErasure()
}

func (c *testCluster) fetchText(address, path, body string) string {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+address+path, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(content)
}

func TestErasedValuesLeaveEveryFile(t *testing.T) {
	t.Parallel()
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk, cluster.EnginePostgres} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			testErasure(t, startCluster(t, engine))
		})
	}
}

func testErasure(t *testing.T, c *testCluster) {
	c.plantValues()
	require.NoError(t, c.Kill(stoppedHost))
	c.runCommand(planted.Changes, "append", "-")
	var receipt genpinv1.AppendResponse
	answer := c.fetchText(c.Config.ListOutboxNodes()[0].HTTPAddress, "/v1/erase", `{"entity_ids": ["`+planted.EntityID+`"]}`)
	require.NoError(t, protojson.Unmarshal([]byte(answer), &receipt), answer)

	c.waitUntil(func() error {
		status := c.getStatus()
		if status.GetRoundGeneration() < receipt.Generation || len(status.Holders) != 1 || status.Holders[0].Name != stoppedHost {
			return fmt.Errorf("the status is {%v}, expected only %s to hold back generation %d", status, stoppedHost, receipt.Generation)
		}
		return nil
	})
	files := c.readFiles()
	require.NoError(t, files.CheckPresent("/"+stoppedHost+"/", planted.Values[cluster.StoreGraph]))
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.Contains(path, "/"+stoppedHost+"/") })
	require.NoError(t, files.CheckErased())
	require.Less(t, c.getStatus().GetErasedGeneration(), receipt.Generation)
	require.Regexp(t, stoppedHost+" +it does not report", c.runCommand("", "status"))
	c.waitUntil(func() error {
		for _, spec := range c.Config.ListOutboxNodes() {
			if strings.Contains(c.fetchText(spec.HTTPAddress, "/metrics", ""), `genpin_outbox_erasure_holder{holder="`+stoppedHost+`"} 1`) {
				return nil
			}
		}
		return fmt.Errorf("no metric names %s", stoppedHost)
	})

	require.NoError(t, c.Start(stoppedHost))
	require.Contains(t, c.runCommand("", "erase", "--wait", "unknown-entity"), "erased through")
	require.GreaterOrEqual(t, c.getStatus().GetErasedGeneration(), receipt.Generation)
	require.NoError(t, c.readFiles().CheckErased())
	for _, values := range planted.KeptValues {
		c.waitUntil(func() error { return c.readFiles().CheckPresent(".checkpoint", values) })
	}
}
