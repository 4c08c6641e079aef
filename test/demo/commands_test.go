package demo_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
)

const sampleSchema = `{"feature_groups": [{"name": "usage", "columns": [{"name": "minutes", "type": "COLUMN_TYPE_INT64"}]}],
 "documents": {"dimension": 2, "metric": "METRIC_COSINE"}}`

const sampleEvents = `{"put_features": {"entity_id": 7, "group": "usage", "values": {"minutes": 42}}}
{"events": [{"put_node": {"id": 7, "type": "customer"}}, {"put_node": {"id": "phone", "type": "device", "properties": {"model": "a"}}}]}

{"put_edge": {"source_id": 7, "type": "has", "target_id": "phone"}}
{"put_document": {"id": "for-a", "text": "A", "labels": ["model=a"], "vector": [0, 1]}}
{"put_document": {"id": "for-b", "text": "B", "labels": ["model=b"], "vector": [1, 0]}}
`

type appendResult struct {
	TransactionCount int    `json:"transaction_count"`
	Generation       uint64 `json:"generation,string"`
	SessionToken     string `json:"session_token"`
}

func (u *upProcess) runAppend(stdin string, arguments ...string) (result appendResult) {
	u.t.Helper()
	require.NoError(u.t, json.Unmarshal([]byte(u.runCommand(stdin, append([]string{"append", "--json"}, arguments...)...)), &result))
	return result
}

func (u *upProcess) runRead(arguments ...string) *genpinv1.GetContextResponse {
	u.t.Helper()
	return decodeMessage(u.t, u.runCommand("", append([]string{"read", "--json"}, arguments...)...), &genpinv1.GetContextResponse{})
}

func TestInitialLoadAppendAndRead(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(config *cluster.Config) { config.InitialLoad = true }))
	up.runCommand(sampleSchema, "schema", "extend", "-")
	assert.Regexp(t, `usage +minutes +int64`, up.runCommand("", "schema"))

	up.requireFailure(`bad.jsonl:2: INVALID_ARGUMENT: put_features.group is "billing"`, "", "append",
		writeFile(t, "bad.jsonl", `{"put_node": {"id": "refused", "type": "a"}}`+"\n"+`{"put_features": {"entity_id": "7", "group": "billing"}}`))
	path := writeFile(t, "events.jsonl", "\uFEFF"+strings.ReplaceAll(sampleEvents, "\n", "\r\n"))
	loaded := up.runAppend("", path, "--stream", "load")
	assert.Equal(t, 5, loaded.TransactionCount)
	repeated := up.runAppend("", path, "--stream", "load")
	assert.Zero(t, repeated.TransactionCount)
	assert.NotEmpty(t, repeated.SessionToken)
	assert.GreaterOrEqual(t, repeated.Generation, loaded.Generation)
	up.requireFailure("use another --stream", `{"delete_node": {"id": 7}}`, "append", "--stream", "load")

	up.requireFailure(`"reason":"CLUSTER_CLOSED"`, "", "read", "7", "--json")
	assert.Contains(t, up.runCommand("", "status"), "closed for its initial load")
	opened := decodeMessage(t, up.runCommand("", "open", "--json"), &genpinv1.OpenClusterResponse{})

	first := up.runRead("7", "--walk", "has", "--vector", "1,0", "--filter-from-walk", "model=1:model", "--session", opened.SessionToken)
	assert.EqualValues(t, 42, first.Features[0].Values.Fields["minutes"].GetNumberValue())
	assert.Equal(t, "phone", first.Walk.Steps[0].Target.Id)
	assert.Len(t, up.runRead("7", "--groups", "usage ", "--walk", " has, has").Walk.Steps, 1)
	require.Len(t, first.Documents, 1)
	assert.Equal(t, "for-a", first.Documents[0].Id)
	assert.Len(t, up.runRead("--vector", "[1, 0]", "--filter", "model=a", "--filter", "model=b").Documents, 2)
	assert.Contains(t, up.runCommand("", "read", "refused", "--omit-features"), "node refused does not exist")

	grown := up.runAppend(sampleEvents+`{"delete_node": {"id": "phone"}}`, "--stream", "load")
	assert.Equal(t, 1, grown.TransactionCount)
	assert.Empty(t, up.runRead("7", "--walk", "has", "--session", grown.SessionToken).Walk.Steps)
	assert.Len(t, up.runRead("7", "--walk", "has", "--lease", first.LeaseToken).Walk.Steps, 1)
	up.requireFailure("lines up to 1 are saved", `{"delete_node": {"id": "x"}}`+"\nnot JSON", "append")
}

func TestBackfillResumesAndKeepsLiveChanges(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(*cluster.Config) {}))
	const nodeCount = 2500
	var lines []string
	for index := range nodeCount {
		lines = append(lines, fmt.Sprintf(`{"put_node": {"id": %d, "type": "exported"}}`, index))
	}
	backfill := []string{"backfill", "--store", "graph", "--name", "nodes"}
	up.runCommand("", append(backfill, "--begin")...)
	up.runAppend(`{"put_node": {"id": 2000, "type": "live"}}`)

	up.requireFailure("stays open with 1000 staged events", strings.Join(lines[:1500], "\n")+"\n{\"put_n", append(backfill, "-")...)
	assert.Regexp(t, `nodes +graph +open +1000`, up.runCommand("", "status"))
	up.requireFailure("does not begin with the lines", strings.Join(lines[1:], "\n"), append(backfill, "-")...)

	output := up.runCommand("", append(backfill, writeFile(t, "nodes.jsonl", strings.Join(lines, "\n")), "--json")...)
	state := decodeMessage(t, output, &genpinv1.BackfillState{})
	assert.Equal(t, genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED, state.Phase)
	assert.EqualValues(t, nodeCount, state.StagedEventCount)
	for id, expectedType := range map[string]string{"0": "exported", "1000": "exported", "2000": "live", "2499": "exported"} {
		assert.Equal(t, expectedType, up.runRead(id, "--omit-features", "--session", state.SessionToken).Walk.Start.GetType())
	}
}

func TestBackfillRefusesAnExportOfAnEndedBackfill(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(*cluster.Config) {}))
	newArguments := func(name, argument string) []string {
		return []string{"backfill", "--store", "graph", "--name", name, argument}
	}
	const export = `{"put_node": {"id": 7, "type": "exported"}}`
	up.runCommand("", newArguments("cancelled", "--begin")...)
	up.runCommand("", newArguments("cancelled", "--cancel")...)
	up.runCommand(export+"\n"+`{"end":true}`, newArguments("finished", "-")...)
	receipt := up.runAppend(`{"put_node": {"id": 7, "type": "live"}}`)

	for _, name := range []string{"cancelled", "finished"} {
		up.requireFailure("is "+name, export, newArguments(name, "-")...)
		up.requireFailure("run --begin with a new --name", "", newArguments(name, "--begin")...)
		up.requireFailure("run --begin with a new --name", export, newArguments(name, "-")...)
	}
	assert.Equal(t, "live", up.runRead("7", "--omit-features", "--session", receipt.SessionToken).Walk.Start.GetType())

	up.runCommand("", newArguments("cancelled", "--cancel")...)
	state := decodeMessage(t, up.runCommand(export+"\n"+`{"end":true}`, append(newArguments("new", "-"), "--json")...), &genpinv1.BackfillState{})
	assert.EqualValues(t, 1, state.StagedEventCount)
	assert.Equal(t, "exported", up.runRead("7", "--omit-features", "--session", state.SessionToken).Walk.Start.GetType())
}

func TestStatusNamesTheShardThatHoldsPublicationBack(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(*cluster.Config) {}))
	require.NoError(t, syscall.Kill(up.ProcessIDs["graph-0-0"], syscall.SIGSTOP))
	up.runAppend(`{"put_node": {"id": "1", "type": "a"}}`, "--stream", "orders")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := up.tryCommand("", "status")
		assert.NoError(t, err)
		assert.Regexp(t, `held back by +graph store shard 0`, output)
		assert.Regexp(t, `orders +\d +1 +2 `, output)
	}, testTimeout, pollInterval)
	up.interrupt()
}

func TestSecuredClusterNeedsTokens(t *testing.T) {
	directory := saveSmallCluster(t, func(config *cluster.Config) {
		config.Security = cluster.Security{TLSDirectory: "tls", TokenFile: "tokens.yaml"}
	})
	_, err := runBinary(t, "", "certificates", "--config", filepath.Join(directory, supervisor.ConfigFileName))
	require.NoError(t, err)
	tokens, err := security.LoadTokens(filepath.Join(directory, "tokens.yaml"))
	require.NoError(t, err)
	reader, producer := tokens[0], tokens[1]
	up := startUpWithJSON(t, directory)
	const event = `{"put_node": {"id": "1", "type": "customer"}}`

	up.requireFailure("UNAUTHENTICATED", "", "read", "1")
	t.Setenv("GENPIN_TOKEN", producer.Secret)
	receipt := up.runAppend(event)
	up.requireFailure("PERMISSION_DENIED", "", "read", "1")
	t.Setenv("GENPIN_TOKEN", reader.Secret)
	assert.Equal(t, "customer", up.runRead("1", "--omit-features", "--session", receipt.SessionToken).Walk.Start.GetType())
	up.requireFailure("PERMISSION_DENIED", event, "append")
	up.requireFailure("PERMISSION_DENIED", "", "status")
}

func TestAppendFollowsAFileWhoseLastLineIsIncomplete(t *testing.T) {
	up := startUpWithJSON(t, saveSmallCluster(t, func(*cluster.Config) {}))
	const line = `{"put_node": {"id": "a", "type": "customer"}}` + "\n"
	partial := writeFile(t, "events.jsonl", line+line+line[:20])
	up.requireFailure("events.jsonl:3: the last line is incomplete", "", "append", partial)
	up.requireFailure("events.jsonl:3: the last line is incomplete", "", "append", partial, "--atomic", "--stream", "export")
	for _, badLine := range []string{line[:20] + "\n", "failed", "{}"} {
		up.requireFailure("bad.jsonl:2: ", "", "append", writeFile(t, "bad.jsonl", line+badLine), "--stream", "export")
	}
	assert.NotContains(t, up.runCommand("", "status"), "STREAM", "a refused file opens no stream")

	up.requireFailure("lines up to 2 are saved", "", "append", partial, "--stream", "export")
	up.requireFailure("events.jsonl:3: the last line is incomplete", "", "append", partial, "--stream", "export")
	assert.Equal(t, 1, up.runAppend("", writeFile(t, "events.jsonl", line+line+line), "--stream", "export").TransactionCount)
}
