package restore_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/readlog"
)

// writeVersion rewrites ann in all three stores, and returns once that is published.
func (c *testCluster) writeVersion(version int) *genpinv1.AppendResponse {
	var transaction genpinv1.Transaction
	require.NoError(c.t, protojson.Unmarshal(fmt.Appendf(nil, `{"events": [
		{"put_features": {"entity_id": "ann", "group": "replayed", "values": {"version": %[1]d}}},
		{"put_node": {"id": "ann", "type": "customer", "properties": {"version": %[1]d}}},
		{"put_edge": {"source_id": "ann", "type": "knows", "target_id": "ann"}},
		{"put_document": {"id": "faq", "text": "version %[1]d"}},
		{"put_vector": {"id": "faq", "name": "replayed", "vector": [1, 0.%[1]d3], "text": "version %[1]d"}}]}`, version), &transaction))
	receipt, err := c.client.Append(c.ctx, transaction.Events...)
	require.NoError(c.t, err)
	_, err = c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "any"}, SessionToken: receipt.SessionToken})
	require.NoError(c.t, err)
	return receipt
}

func TestLoggedReadIsReplayedAfterItsBackupsWereSuperseded(t *testing.T) {
	t.Parallel()
	logDirectory := t.TempDir()
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.Checkpoint.Interval = time.Second
		config.ArchiveRetention = time.Hour
		config.ReadLogDirectory = logDirectory
	})
	var addition genpinv1.Schema
	require.NoError(t, protojson.Unmarshal([]byte(`{"vectors": [{"name": "replayed", "dimension": 2, "metric": "METRIC_COSINE"}],
		"feature_groups": [{"name": "replayed", "columns": [{"name": "version", "type": "COLUMN_TYPE_INT64"}]}]}`), &addition))
	_, err := c.client.ExtendSchema(c.ctx, &addition)
	require.NoError(t, err)
	c.waitForTrim(c.writeVersion(1).Generation)
	written := c.writeVersion(2)

	const requestText = `{"features": {"entity_id": "ann"}, "walk": {"start_node_id": "ann", "edge_types": ["knows"]},
		"documents": {"vector_name": "replayed", "vector": [3, 4]}}`
	request := &genpinv1.GetContextRequest{}
	require.NoError(t, protojson.Unmarshal([]byte(requestText), request))
	var original *genpinv1.GetContextResponse
	// The later answers leave the document to the client's cache.
	for range 3 {
		original, err = c.client.GetContext(c.ctx, request)
		require.NoError(t, err)
	}
	require.Equal(t, "version 2", original.Documents[0].Text)
	overHTTP, err := http.Post("http://"+c.Config.Gateways[0].HTTPAddress+"/v1/context", "application/json", strings.NewReader(requestText))
	require.NoError(t, err)
	require.NoError(t, overHTTP.Body.Close())
	require.Equal(t, http.StatusOK, overHTTP.StatusCode)
	lines := c.waitForLoggedReads(logDirectory, "ann", 4)
	var record readlog.Record
	require.NoError(t, json.Unmarshal(lines[0], &record))
	c.waitForArchive(record.Generation)
	timeOfVersion2 := time.Now()
	// A file's time comes from a clock that can be one tick behind.
	time.Sleep(50 * time.Millisecond)
	later := c.writeVersion(3)
	c.waitForTrim(later.Generation)
	c.waitForTrim(c.writeVersion(4).Generation)
	output, err := c.runReplay(lines...)
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprint("restored --at ", record.Generation))

	c.loseDisks()
	sourceID := c.renameCluster("replay")
	for target, expected := range map[string]string{"2001-01-01T00:00:00Z": "the archive begins after", "99999999": "cannot be restored", "noon": "must be"} {
		output, err := c.newRestoreCommand(sourceID, "--at", target).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	byTime := c.runRestore(sourceID, "--at", timeOfVersion2.Format(time.RFC3339Nano))
	require.GreaterOrEqual(t, byTime.RestoredGeneration, written.Generation)
	require.Less(t, byTime.RestoredGeneration, later.Generation)
	result := c.runRestore(sourceID, "--at", fmt.Sprint(record.Generation))
	require.Equal(t, record.Generation, result.RestoredGeneration)
	c.startRestored(result)
	output, err = c.runReplay(lines...)
	require.NoError(t, err, "%s", output)
	require.Equal(t, len(lines), bytes.Count(output, []byte("\n")))
	for line := range bytes.Lines(output) {
		replayed := &genpinv1.GetContextResponse{}
		require.NoError(t, protojson.Unmarshal(line, replayed))
		require.True(t, proto.Equal(selectContent(original), selectContent(replayed)), "%s", line)
	}
}

func TestReadIsReplayedWithoutItsSourceAndAfterALaterGeneration(t *testing.T) {
	t.Parallel()
	logDirectory := t.TempDir()
	c := startCluster(t, cluster.Shape{OutboxNodeCount: 1, CoordinatorCount: 1}, func(config *cluster.Config) {
		config.LeaseTTL = 10 * time.Minute
		config.ArchiveRetention = time.Hour
		config.ReadLogDirectory = logDirectory
	})
	producer, err := c.client.OpenProducer(c.ctx, "crm", client.FollowSource(), client.MaxSourceLag(time.Hour))
	require.NoError(t, err)
	marker, err := c.client.CreateSourceMarker(c.ctx)
	require.NoError(t, err)
	require.NoError(t, producer.ReportSourceProgress(c.ctx, marker))
	receipt, err := producer.Append(c.ctx, []*genpinv1.Event{newNode("contract", "")}, nil)
	require.NoError(t, err)
	producer.Close()
	request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "contract"}, SessionToken: receipt.SessionToken}
	c.waitUntil("the walk succeeds", func() bool {
		_, err := c.client.GetContext(c.ctx, request)
		return err == nil
	})
	line := c.waitForLoggedReads(logDirectory, "contract", 1)[0]
	var record readlog.Record
	require.NoError(t, json.Unmarshal(line, &record))
	c.waitForArchive(record.Generation)
	c.loseDisks()

	c.startRestored(c.runRestore(c.renameCluster("replay"), "--at", fmt.Sprint(record.Generation)))
	output, err := c.runReplay(line)
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), `"contract"`)

	// This write stands for the activation of an index, which the restored cluster can commit at once.
	c.runCommand("", "stream", "delete", "crm")
	receipt, err = c.client.Append(c.ctx, newNode("contract", ""))
	require.NoError(t, err)
	request.SessionToken = receipt.SessionToken
	_, err = c.client.GetContext(c.ctx, request)
	require.NoError(t, err)
	output, err = c.runReplay(line)
	require.NoError(t, err, "%s", output)
}

// waitForLoggedReads returns the lines that name id, once there are at least minCount.
func (c *testCluster) waitForLoggedReads(logDirectory, id string, minCount int) (lines [][]byte) {
	c.waitUntil("the reads are logged", func() bool {
		lines = nil
		paths, _ := filepath.Glob(filepath.Join(logDirectory, "*", "*.jsonl"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			for line := range bytes.Lines(content) {
				if bytes.Contains(line, []byte(`"`+id+`"`)) && json.Valid(line) {
					lines = append(lines, line)
				}
			}
		}
		return len(lines) >= minCount
	})
	return lines
}

func (c *testCluster) runReplay(lines ...[]byte) ([]byte, error) {
	command := exec.CommandContext(c.ctx, clustertest.GetBinary(c.t), "replay", "--config", c.GetConfigPath(), "--json", "--timeout", "1m")
	command.Stdin = bytes.NewReader(bytes.Join(lines, nil))
	return command.CombinedOutput()
}

func selectContent(response *genpinv1.GetContextResponse) *genpinv1.GetContextResponse {
	return &genpinv1.GetContextResponse{Features: response.Features, Walk: response.Walk, Documents: response.Documents}
}
