package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// batchCustomerCount customers are written before the first checkpoint, and as many after it.
const batchCustomerCount = 20

// storedCluster is a cluster whose data an earlier release has written.
type storedCluster struct {
	t         *testing.T
	release   release
	processes *supervisor.Supervisor
	appends   genpinv1.AppendServiceClient
}

// The release is killed, so this one finds checkpoints, logs after them, backups, an archive and an open backfill.
func TestStoredDataOpensWhole(t *testing.T) {
	// The cluster file keeps the name pebble, which now means the disk engine.
	for _, test := range []struct {
		commit string
		engine cluster.Engine
	}{{firstReleaseCommit, "memory"}, {format3ReleaseCommit, "memory"}, {format3ReleaseCommit, "pebble"}} {
		commit := test.commit
		t.Run(fmt.Sprint(commit, "/", test.engine), func(t *testing.T) {
			t.Parallel()
			c := &storedCluster{t: t, release: buildRelease(t, commit)}
			config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GraphShardCount: 2})
			config.Checkpoint.Interval = time.Second
			for _, kind := range cluster.StoreKinds {
				config.GetStore(kind).Engine = test.engine
			}
			installedPath := filepath.Join(t.TempDir(), "genpin")
			installBinary(t, installedPath, c.release.binary)
			c.processes = clustertest.Start(t, config, supervisor.Options{Binary: installedPath})
			c.appends = genpinv1.NewAppendServiceClient(nodetest.Dial(t, config, "outbox-0"))

			c.runWithFile(`{"feature_groups": [{"name": "account", "columns": [{"name": "plan", "type": "COLUMN_TYPE_STRING"}]}],
				"documents": {"dimension": 2, "metric": "METRIC_INNER_PRODUCT"}}`, "schema", "extend")
			c.appendCustomers(0)
			for _, kind := range cluster.StoreKinds {
				name := config.GetStore(kind).Replicas[0].Name
				waitUntil(t, name+" has a checkpoint", func() bool {
					return strings.Contains(readLog(t, c.processes, name), "wrote checkpoint")
				})
			}
			ended, open := c.beginBackfills(commit == firstReleaseCommit)
			sessionToken := c.appendCustomers(batchCustomerCount)
			expected := c.readCustomers(sessionToken)
			killAll(t, c.processes)

			installBinary(t, installedPath, clustertest.GetBinary(t))
			require.NoError(t, c.processes.StartAll())
			require.NoError(t, c.processes.WaitUntilServing(t.Context()))
			require.EqualExportedValues(t, expected, c.readCustomers(sessionToken))
			c.checkBackfills(ended, open)
			if test.engine == "pebble" {
				c.checkMigratedDirectories()
			}
			waitForFormatVersion(t, c.processes, format.Current)
			c.checkFirstCutBeginsAnEpoch()
			c.checkReleasedHostIsRefused(installedPath, commit)
			require.EqualExportedValues(t, expected, c.readCustomers(sessionToken))
			for _, spec := range config.ListNodes() {
				require.NotContains(t, readLog(t, c.processes, spec.Name), "corrupt", spec.Name)
			}
		})
	}
}

// checkMigratedDirectories requires that every host has converted its own files, and starts from the result.
func (c *storedCluster) checkMigratedDirectories() {
	for _, kind := range cluster.StoreKinds {
		for _, spec := range c.processes.Config.GetStore(kind).Replicas {
			directory := filepath.Join(c.processes.GetDataDirectory(spec.Name), "state", fmt.Sprint("shard-", spec.Shards[0]))
			require.DirExists(c.t, filepath.Join(directory, "segments"))
			require.NoDirExists(c.t, filepath.Join(directory, "engine"))
			require.NoError(c.t, c.processes.Kill(spec.Name))
			require.NoError(c.t, c.processes.Start(spec.Name))
			require.NoError(c.t, c.processes.WaitUntilServing(c.t.Context()))
			require.NotContains(c.t, readLog(c.t, c.processes, spec.Name), "restored data")
		}
	}
}

// checkFirstCutBeginsAnEpoch requires that the cold start made no cut of the old format. The disks may as well have been
// rolled back from an upgraded cluster, which has used the numbers after their head.
func (c *storedCluster) checkFirstCutBeginsAnEpoch() {
	var logs strings.Builder
	for _, spec := range c.processes.Config.ListOutboxNodes() {
		logs.WriteString(readLog(c.t, c.processes, spec.Name))
	}
	require.Regexp(c.t, `continuing after a cold start.* epoch=1 `, logs.String())
	require.NotRegexp(c.t, `continuing after a cold start.* epoch=0 `, logs.String())
}

// runWithFile runs a command of the release whose last argument is a file with content.
func (c *storedCluster) runWithFile(content string, arguments ...string) string {
	path := filepath.Join(c.t.TempDir(), "input")
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return clustertest.RunCommand(c.t, c.release.binary, c.processes, "", append(arguments, path, "--json")...)
}

// appendCustomers writes a batch of customers to all stores, and returns the session token.
func (c *storedCluster) appendCustomers(firstIndex int) string {
	var events strings.Builder
	for index := firstIndex; index < firstIndex+batchCustomerCount; index++ {
		fmt.Fprintf(&events, `{"put_features": {"entity_id": "customer-%d", "group": "account", "values": {"plan": "plan-%[1]d"}}}
{"put_node": {"id": "customer-%[1]d", "type": "customer"}}
{"put_node": {"id": "contract-%[1]d", "type": "contract", "properties": {"number": %[1]d}}}
{"put_edge": {"source_id": "customer-%[1]d", "type": "has_contract", "target_id": "contract-%[1]d"}}
{"put_document": {"id": "document-%[1]d", "labels": ["customer=%[1]d"], "text": "text-%[1]d", "vector": [1, %[1]d]}}
`, index)
	}
	return decodeTokens(c.t, c.runWithFile(events.String(), "append")).SessionToken
}

// readCustomers returns the stored parts of a read of each customer, which include the written generations.
func (c *storedCluster) readCustomers(sessionToken string) []*genpinv1.GetContextResponse {
	var responses []*genpinv1.GetContextResponse
	for index := range 2 * batchCustomerCount {
		output := clustertest.RunCommand(c.t, c.release.binary, c.processes, "", "read", fmt.Sprint("customer-", index),
			"--walk", "has_contract", "--vector", "1,1", "--filter", fmt.Sprint("customer=", index), "--session", sessionToken, "--json")
		for _, prefix := range []string{"plan", "contract", "text"} {
			require.Contains(c.t, output, fmt.Sprintf(`"%s-%d"`, prefix, index))
		}
		var response genpinv1.GetContextResponse
		require.NoError(c.t, protojson.Unmarshal([]byte(output), &response))
		responses = append(responses, &genpinv1.GetContextResponse{
			Features: response.Features, Walk: response.Walk, Documents: response.Documents,
		})
	}
	return responses
}

// beginBackfills ends one backfill and opens another. Only the first release lets that reuse the name.
func (c *storedCluster) beginBackfills(reusesName bool) (ended, open *genpinv1.BackfillState) {
	request := &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_GRAPH, Name: "first"}
	first, err := c.appends.BeginBackfill(c.t.Context(), request)
	require.NoError(c.t, err)
	ended = c.endBackfill(first)
	if !reusesName {
		request.Name = "second"
	}
	open, err = c.appends.BeginBackfill(c.t.Context(), request)
	require.NoError(c.t, err)
	require.Greater(c.t, open.BeginGeneration, ended.EndGeneration)
	return ended, open
}

func (c *storedCluster) endBackfill(backfill *genpinv1.BackfillState) *genpinv1.BackfillState {
	request := &genpinv1.EndBackfillRequest{Store: backfill.Store, BeginGeneration: backfill.BeginGeneration}
	ended, err := c.appends.EndBackfill(c.t.Context(), request)
	require.NoError(c.t, err)
	return ended
}

// checkBackfills checks that the upgraded outbox distinguishes the two backfills of beginBackfills.
func (c *storedCluster) checkBackfills(ended, open *genpinv1.BackfillState) {
	_, err := c.appends.BeginBackfill(c.t.Context(),
		&genpinv1.BeginBackfillRequest{Store: ended.Store, Name: ended.Name, RequireUniqueName: true})
	require.Equal(c.t, apierror.BackfillEnded, apierror.GetReason(err))
	require.Equal(c.t, ended.EndGeneration, c.endBackfill(ended).EndGeneration)
	resumed, err := c.appends.BeginBackfill(c.t.Context(), &genpinv1.BeginBackfillRequest{Store: open.Store, Name: open.Name})
	require.NoError(c.t, err)
	// The first release sends no history_id.
	require.NotZero(c.t, resumed.HistoryId)
	open.HistoryId = resumed.HistoryId
	require.EqualExportedValues(c.t, open, resumed)
	require.Greater(c.t, c.endBackfill(resumed).EndGeneration, open.BeginGeneration)
}

// checkReleasedHostIsRefused starts the release on an emptied store host. That host then returns with this release, and
// restores its shard from the backups and the archive, which the release has begun.
func (c *storedCluster) checkReleasedHostIsRefused(installedPath, commit string) {
	const name = "feature-0-0"
	expected := map[string]string{
		firstReleaseCommit:   "runs a release before 1f8b8a7",
		format3ReleaseCommit: "supports format version 3, but the cluster has format version",
	}[commit]
	replaceHost := func(binary string) {
		require.NoError(c.t, c.processes.Kill(name))
		require.NoError(c.t, os.RemoveAll(c.processes.GetDataDirectory(name)))
		installBinary(c.t, installedPath, binary)
		require.NoError(c.t, c.processes.Start(name))
	}
	replaceHost(c.release.binary)
	waitUntil(c.t, "the outbox logs its refusal", func() bool {
		return strings.Contains(readLog(c.t, c.processes, "outbox-0"), expected)
	})
	replaceHost(clustertest.GetBinary(c.t))
	require.NoError(c.t, c.processes.WaitUntilServing(c.t.Context()))
}
