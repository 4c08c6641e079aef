package streams_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cli"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/test/simulation"
)

const endLine = "\n" + `{"end":true}` + "\n"

func (c *testCluster) tryCommand(input string, arguments ...string) (output string, exitStatus int) {
	var buffer bytes.Buffer
	arguments = append(arguments, "--gateway", c.Config.Gateways[0].Address)
	exitStatus = cli.Run(c.ctx, arguments, strings.NewReader(input), &buffer, &buffer)
	return buffer.String(), exitStatus
}

func (c *testCluster) runCommand(input string, arguments ...string) string {
	c.t.Helper()
	output, exitStatus := c.tryCommand(input, arguments...)
	require.Zero(c.t, exitStatus, output)
	return output
}

// listItems returns one line for each item of store.
func (c *testCluster) listItems(store genpinv1.Store) (lines []string) {
	c.t.Helper()
	generation, err := c.client.CreateSourceMarker(c.ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, c.client.ListItems(c.ctx, store, generation, func(item *genpinv1.Item) error {
		lines = append(lines, strings.Join([]string{item.Id, item.Group, item.NodeType, item.EdgeType, item.TargetId}, "|"))
		return nil
	}))
	return lines
}

func TestAtomicAppendSavesAllLinesOrNone(t *testing.T) {
	c := startCluster(t, cluster.Shape{GraphShardCount: 2})
	const lineCount = 3000
	var input strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&input, `{"put_node": {"id": "n%d", "type": "item", "properties": {"text": %q}}}`+"\n", index, strings.Repeat("x", 1000))
	}
	output, exitStatus := c.tryCommand(input.String()+"{}\n", "append", "--atomic", "--stream", "scores")
	require.Equal(t, 1, exitStatus)
	require.Contains(t, output, fmt.Sprint(":", lineCount+1))
	require.Empty(t, c.listItems(genpinv1.Store_STORE_GRAPH))

	require.Regexp(t, `transactions +1\nevents +3000\n`, c.runCommand(input.String()+endLine, "append", "--atomic", "--stream", "scores"))
	require.Contains(t, c.runCommand(input.String()+endLine, "append", "--atomic", "--stream", "scores"), "nothing new")
	require.Len(t, c.listItems(genpinv1.Store_STORE_GRAPH), lineCount)

	c.runCommand(`{"delete_node": {"id": "n0"}}`, "append")
	c.runCommand("", "stream", "delete", "scores")
	status, err := c.client.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Empty(t, status.OutboxNodes[0].Streams, "a one-off run leaves no stream")
	output, exitStatus = c.tryCommand("", "stream", "delete", "scores")
	require.Equal(t, 1, exitStatus)
	require.Contains(t, output, "STREAM_NOT_FOUND")
}

func TestListingHasTheLiveItemsOfAClosedCluster(t *testing.T) {
	c := startCluster(t, cluster.Shape{GraphShardCount: 3}, func(config *cluster.Config) { config.InitialLoad = true })
	c.runCommand(`{"feature_groups": [{"name": "usage", "columns": [{"name": "gb", "type": "COLUMN_TYPE_FLOAT64"}]}],
		"documents": {"dimension": 2, "metric": "METRIC_COSINE"}}`, "schema", "extend", "-")
	c.runCommand(`{"put_features": {"entity_id": "a", "group": "usage", "values": {"gb": 1}}}
		{"put_document": {"id": "d", "text": "t", "vector": [1, 0]}}
		{"put_node": {"id": "a", "type": "old"}}
		{"put_node": {"id": "gone", "type": "device"}}
		{"put_edge": {"source_id": "a", "type": "has", "target_id": "gone"}}`, "append")
	require.Len(t, c.listItems(genpinv1.Store_STORE_GRAPH), 3)
	c.runCommand("", "open")
	c.runCommand(`{"put_node": {"id": "a", "type": "customer"}}
		{"delete_node": {"id": "gone"}}
		{"delete_edge": {"source_id": "a", "type": "has", "target_id": "gone"}}
		{"put_edge": {"source_id": "a", "type": "has", "target_id": "b"}}`, "append")
	require.ElementsMatch(t, []string{"a||customer||", "a|||has|b"}, c.listItems(genpinv1.Store_STORE_GRAPH))
	require.Equal(t, []string{"a|usage|||"}, c.listItems(genpinv1.Store_STORE_FEATURE))
	require.Equal(t, []string{"d||||"}, c.listItems(genpinv1.Store_STORE_DOCUMENT))
}

func TestSourceAndStagedTransactionOverHTTP(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	post := func(path, body string) (fields map[string]any) {
		response, err := http.Post("http://"+c.Config.ListOutboxNodes()[0].HTTPAddress+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&fields))
		require.Equal(t, http.StatusOK, response.StatusCode, "%v", fields)
		return fields
	}
	const header = `{"stream": "scores", "epoch": 1, "first_sequence": 1, `
	post("/v1/streams/open", `{"stream": "scores", "follows_source": true}`)
	marker := post("/v1/source-marker", "{}")["marker"]
	post("/v1/append", header+`"source_status": "copying", "part": {"number": 1, "events": [{"put_node": {"id": "n", "type": "t"}}]}}`)
	require.Regexp(t, `scores .* follows a source, 1 events staged, "copying"`, c.runCommand("", "status"))
	require.Empty(t, c.listItems(genpinv1.Store_STORE_GRAPH))
	post("/v1/append", header+fmt.Sprintf(`"source_marker": %q, "source_status": "", "part": {"number": 2, "commit": true}}`, marker))
	require.Len(t, c.listItems(genpinv1.Store_STORE_GRAPH), 1)
	c.waitUntil("the text is gone", func() bool { return !strings.Contains(c.runCommand("", "status"), "copying") })
	post("/v1/streams/delete", `{"stream": "scores"}`)
	c.waitUntil("the stream is gone", func() bool { return !strings.Contains(c.runCommand("", "status"), "scores") })
}

func TestOnlyTheEndRecordCommitsAPipe(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	const line = `{"put_node": {"id": "n", "type": "item"}}`
	backfill := []string{"backfill", "--store", "graph", "--name", "nodes", "-"}
	for _, arguments := range [][]string{backfill, {"append", "--atomic"}} {
		arguments = append(arguments, "--gateway", c.Config.Gateways[0].Address)
		for _, script := range []string{
			`{ exporter() { printf %s "$1"; return 1; }; exporter "$1" && echo '{"end":true}'; }`,
			`{ printf %s "$1"; kill -KILL $$ && echo '{"end":true}'; }`,
		} {
			for _, content := range []string{"", line[:len(line)-1], line, line + "\n"} {
				exporter := exec.CommandContext(c.ctx, "sh", "-c", script, "sh", content)
				pipe, err := exporter.StdoutPipe()
				require.NoError(t, err)
				require.NoError(t, exporter.Start())
				var output bytes.Buffer
				require.Equal(t, 1, cli.Run(c.ctx, arguments, pipe, &output, &output), "%s after %q", arguments[0], content)
				require.Regexp(t, "without an end record|the last line is incomplete", output.String())
				require.Error(t, exporter.Wait())
			}
		}
	}
	require.Empty(t, c.listItems(genpinv1.Store_STORE_GRAPH))
	require.Contains(t, c.runCommand(line+endLine, backfill...), "finished")
	require.Len(t, c.listItems(genpinv1.Store_STORE_GRAPH), 1)
}

func TestRedirectedFileNeedsNoEndRecord(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	const header = "a line that the shell has read\n"
	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(header+`{"put_node": {"id": "n", "type": "item"}}`), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Seek(int64(len(header)), io.SeekStart)
	require.NoError(t, err)
	var output bytes.Buffer
	arguments := []string{"append", "--atomic", "--gateway", c.Config.Gateways[0].Address}
	require.Zero(t, cli.Run(c.ctx, arguments, file, &output, &output), &output)
	require.Len(t, c.listItems(genpinv1.Store_STORE_GRAPH), 1)

	// This is how a shell passes a large here-string.
	require.NoError(t, os.Remove(path))
	_, err = file.Seek(int64(len(header)), io.SeekStart)
	require.NoError(t, err)
	require.Equal(t, 1, cli.Run(c.ctx, arguments, file, &output, &output))
	require.Contains(t, output.String(), "without an end record")
}

func TestAppendFromAPipeFollowsTheSchema(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	reader, writer := io.Pipe()
	go func() {
		// The command has fetched the schema when it reads.
		fmt.Fprintln(writer, `{"put_node": {"id": "n", "type": "item"}}`)
		err := c.addGroup("added")
		fmt.Fprintln(writer, `{"put_features": {"entity_id": "e", "group": "added", "values": {"value": true}}}`)
		writer.CloseWithError(err)
	}()
	var output bytes.Buffer
	require.Zero(t, cli.Run(c.ctx, []string{"append", "--gateway", c.Config.Gateways[0].Address}, reader, &output, &output), &output)
	require.Equal(t, []string{"e|added|||"}, c.listItems(genpinv1.Store_STORE_FEATURE))
}

func TestBackfillLoadsALineAtTheLimitAfterAnother(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { config.InitialLoad = true })
	const event = `{"delete_node": {"id": "n"}}`
	input := event + "\n" + `{"events": [` + strings.Repeat(event+",", limits.MaxEventsPerRequest-1) + event + "]}"
	require.Contains(t, c.runCommand(input+endLine, "backfill", "--store", "graph", "--name", "nodes", "-"), fmt.Sprint(limits.MaxEventsPerRequest+1))
}

// The test is simulated, because converting the rows takes most of a minute of CPU time with the race detector.
func TestAtomicAppendSplitsSparseRowsOfAWideGroup(t *testing.T) {
	options := simulation.Options{Shape: cluster.Shape{GatewayCount: 1}, Configure: func(config *cluster.Config) { config.InitialLoad = true }}
	simulation.Run(t, options, func(c *simulation.Cluster) {
		startTime := time.Now()
		const columnCount = 10_000
		group := &genpinv1.FeatureGroupSchema{Name: "g"}
		for index := range columnCount {
			group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint("c", index), Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL})
		}
		_, err := c.Client.ExtendSchema(c.T.Context(), &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}})
		require.NoError(c.T, err)
		line := fmt.Sprintf(`{"put_features": {"entity_id": "e", "group": "g", "values": {"c%d": true}}}`+"\n", columnCount-1)
		output, err := c.RunCommand("append --atomic", strings.Repeat(line, 21_000)+endLine)
		require.NoError(c.T, err)
		require.Regexp(c.T, `events +21000\n`, output)
		require.Less(c.T, time.Since(startTime), testTimeout)
	})
}
