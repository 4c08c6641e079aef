// Package mcp_test calls "genpin mcp" with the official MCP client, on a cluster of processes.
package mcp_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const testSchema = `{
	"feature_groups": [{"name": "account", "columns": [{"name": "plan", "type": "COLUMN_TYPE_STRING"}]}],
	"documents": {"dimension": 2, "metric": "METRIC_INNER_PRODUCT"}, "unique_keys": [{"name": "phone"}],
	"edge_types": [{"name": "has_contract"}, {"name": "has_device"}], "labels": [{"name": "model"}]}`

const testEvents = `
{"put_key": {"name": "phone", "value": "+15550100", "entity_id": "ann"}}
{"put_features": {"entity_id": "ann", "group": "account", "values": {"plan": "basic"}}}
{"put_features": {"entity_id": "new", "group": "account", "values": {"plan": "data"}}}
{"put_node": {"id": "ann", "type": "customer"}}
{"put_node": {"id": "old", "type": "contract", "properties": {"status": "cancelled"}}}
{"put_node": {"id": "new", "type": "contract", "properties": {"status": "active"}}}
{"put_node": {"id": "phone-1", "type": "device", "properties": {"model": "Aurora"}}}
{"put_node": {"id": "phone-2", "type": "device", "properties": {"model": "Borealis"}}}
{"put_edge": {"source_id": "ann", "type": "has_contract", "target_id": "old"}}
{"put_edge": {"source_id": "ann", "type": "has_contract", "target_id": "new"}}
{"put_edge": {"source_id": "old", "type": "has_device", "target_id": "phone-1"}}
{"put_edge": {"source_id": "new", "type": "has_device", "target_id": "phone-2"}}
{"put_document": {"id": "a", "text": "Aurora battery", "labels": ["model=Aurora"], "vector": [1, 0]}}
{"put_document": {"id": "b", "text": "Borealis\nbattery", "labels": ["model=Borealis"], "vector": [0.5, 0]}}
{"put_document": {"id": "c", "text": "Borealis camera", "labels": ["model=Borealis"], "vector": [0, 1]}}
{"mark_invalid": {"store": "STORE_FEATURE", "item": {"id": "bob", "group": "account"}, "cause": "is NaN"}}
`

var generationPattern = regexp.MustCompile(`^generation \d+`)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	config *cluster.Config
}

func startCluster(t *testing.T, configure func(*cluster.Config)) testCluster {
	config := nodetest.NewConfig(t, cluster.Shape{})
	configure(config)
	c := testCluster{clustertest.Start(t, config, supervisor.Options{}), config}
	c.runCommand(t, testSchema, "schema", "extend", "-")
	c.appendEvents(t, testEvents)
	return c
}

func (c testCluster) runCommand(t *testing.T, input string, arguments ...string) string {
	return clustertest.RunCommand(t, clustertest.GetBinary(t), c.Supervisor, input, arguments...)
}

// appendEvents returns once the events are published.
func (c testCluster) appendEvents(t *testing.T, events string) {
	var receipt struct {
		SessionToken string `json:"session_token"`
	}
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, events, "append", "--json")), &receipt))
	require.NotEmpty(t, receipt.SessionToken)
	c.runCommand(t, "", "read", "ann", "--session", receipt.SessionToken)
}

func (c testCluster) setPlan(t *testing.T, plan string) {
	const event = `{"put_features": {"entity_id": "ann", "group": "account", "values": {"plan": %q}}}`
	c.appendEvents(t, fmt.Sprintf(event, plan))
}

// startEmbeddingEndpoint returns the flags that use an endpoint with fixed vectors.
func startEmbeddingEndpoint(t *testing.T) []string {
	vectorByText := map[string]string{"query: battery": "[1, 0]", "query: three": "[1, 0, 0]"}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Input string }
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&body))
		assert.Equal(t, "Bearer test-key", request.Header.Get("Authorization"))
		if vectorByText[body.Input] == "" {
			http.Error(writer, "rate limit", http.StatusTooManyRequests)
			return
		}
		_, _ = io.WriteString(writer, `{"data": [{"embedding": `+vectorByText[body.Input]+`}]}`)
	}))
	t.Cleanup(server.Close)
	return []string{"--embedding-url", server.URL, "--embedding-model", "test", "--embedding-prefix", "query: "}
}

type agent struct {
	*mcp.ClientSession
	t *testing.T
}

// connectAgent starts "genpin mcp", which must exit with status 0 when its input ends.
func connectAgent(t *testing.T, config *cluster.Config, flags ...string) agent {
	command := exec.Command(clustertest.GetBinary(t), "mcp", "--gateway", config.Gateways[0].Address)
	command.Args = append(command.Args, flags...)
	command.Env = append(os.Environ(), "GENPIN_EMBEDDING_API_KEY=test-key")
	command.Stderr = t.Output()
	transport := &mcp.CommandTransport{Command: command, TerminateDuration: time.Minute}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, session.Close()) })
	return agent{session, t}
}

// callTool may run on any goroutine.
func (a agent) callTool(arguments string) (text string, isError bool) {
	parameters := &mcp.CallToolParams{Name: "get_context", Arguments: json.RawMessage(arguments)}
	result, err := a.CallTool(a.t.Context(), parameters)
	if !assert.NoError(a.t, err, arguments) {
		return "", true
	}
	return result.Content[0].(*mcp.TextContent).Text, result.IsError
}

func (a agent) getResult(arguments string) string {
	text, isError := a.callTool(arguments)
	assert.False(a.t, isError, text)
	return text
}

func (a agent) getError(arguments string) string {
	text, isError := a.callTool(arguments)
	assert.True(a.t, isError, text)
	return text
}

func (a agent) getDescription() string {
	listing, err := a.ListTools(a.t.Context(), nil)
	require.NoError(a.t, err)
	require.Len(a.t, listing.Tools, 1)
	return listing.Tools[0].Description
}

func TestTool(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(*cluster.Config) {})
	flags := append(startEmbeddingEndpoint(t), "--description", "Contracts have a status.")

	t.Run("DescriptionHasTheCurrentSchema", func(t *testing.T) {
		a := connectAgent(t, c.config, flags...)
		assert.Contains(t, a.getDescription(), "\nContracts have a status.\nFeature groups: account.\n"+
			"Unique keys: phone.\nEdge types: has_contract, has_device.\nLabels: model.")
		c.runCommand(t, `{"labels": [{"name": "topic"}]}`, "schema", "extend", "-")
		c.setPlan(t, "basic")
		description := a.getDescription()
		assert.Contains(t, description, "Labels: model, topic.")
		assert.Equal(t, 1, strings.Count(description, "Labels:"))
	})

	t.Run("FindsDocumentsAboutActiveDevices", func(t *testing.T) {
		text := connectAgent(t, c.config, flags...).getResult(`{"turn": "1", "key": "phone=+15550100",
			"walk": [{"edge_type": "has_contract", "where_node": "status = 'active'", "features": true},
				{"edge_type": "has_device", "where_edge": "not returned exists"}],
			"search": "battery", "where": "label(model) in walk(2, model)", "k": 1}`)
		t.Log(text)
		for _, expected := range []string{`plan="basic"`, `plan="data"`, "phone-2", `"Borealis\nbattery"`} {
			assert.Contains(t, text, expected)
		}
		assert.NotRegexp(t, "Aurora|cancelled|camera", text)
	})

	t.Run("ReadsOwnDocumentsAndNamedVectors", func(t *testing.T) {
		const addition = `{"vectors": [{"name": "next", "dimension": 3, "metric": "METRIC_COSINE"}]}`
		c.runCommand(t, addition, "schema", "extend", "-")
		c.appendEvents(t, `
			{"put_own_document": {"owner_id": "ann", "document": {"id": "s", "text": "Last call", "vector": [1, 0]}}}
			{"put_vector": {"id": "c", "name": "next", "vector": [1, 0, 0], "text": "Borealis camera"}}`)
		a := connectAgent(t, c.config, flags...)
		const search = `{"turn": "1", "key": "phone=+15550100", "search": "battery", "own_documents": %t}`
		assert.Contains(t, a.getResult(fmt.Sprintf(search, true)), "Last call")
		assert.NotContains(t, a.getResult(fmt.Sprintf(search, false)), "Last call")
		const fetch = `{"turn": "1", "id": %q, "document_ids": ["a", "s"], "own_documents": true}`
		assert.Regexp(t, "(?s)Aurora battery.*Last call", a.getResult(fmt.Sprintf(fetch, "ann")))
		assert.NotContains(t, a.getResult(fmt.Sprintf(fetch, "new")), "Last call")

		a = connectAgent(t, c.config, append(flags, "--vector-name", "next")...)
		text := a.getResult(`{"turn": "1", "search": "three"}`)
		assert.Regexp(t, "(?s)Borealis camera.*lack a current vector: 2", text)
	})

	t.Run("FailuresAreToolErrors", func(t *testing.T) {
		a := connectAgent(t, c.config, flags...)
		for arguments, expected := range map[string]string{
			`{"id": "ann"}`: "turn",
			`{"turn": "1"}`: "nothing to read",
			`{"turn": "1", "id": "ann", "filter": "a"}`:                     "filter",
			`{"turn": "1", "id": "ann", "where": "a = 1"}`:                  "where needs search",
			`{"turn": "1", "id": "ann", "own_documents": true}`:             "needs search",
			`{"turn": "1", "search": "battery", "document_ids": ["a"]}`:     "one of search and",
			`{"turn": "1", "id": "ann", "exact": true}`:                     "exact needs search",
			`{"turn": "1", "key": "+15550100"}`:                             "^key .* NAME=VALUE",
			`{"turn": "1", "id": "ann", "key": "phone=1"}`:                  "one of id and key",
			`{"turn": "1", "groups": ["account"]}`:                          "need id or key",
			`{"turn": "1", "id": "ann", "walk": [{"edge_type": "owns"}]}`:   "^INVALID_ARGUMENT.*has_contract",
			`{"turn": "1", "id": "bob"}`:                                    "(?s)^INVALID_ITEM.*is NaN.*operator",
			`{"turn": "1", "search": "battery", "where": "price <"}`:        "^where.*expected",
			`{"turn": "1", "search": "battery", "k": 51}`:                   "maximum",
			`{"turn": "1", "search": "three"}`:                              "(?s)^INVALID_ARGUMENT.*operator",
			`{"turn": "1", "search": "other"}`:                              "embedding endpoint.*429.*rate limit",
			`{"turn": "2", "id": "ann", "page_token": "from another turn"}`: "page_token is not of turn",
		} {
			assert.Regexp(t, expected, a.getError(arguments), arguments)
		}
		const badHop = `{"turn": "1", "id": "ann", "walk": [{"edge_type": "has_contract", "where_node": "a"}]}`
		assert.Regexp(t, "^where_node", a.getError(badHop))
		const nulls = `{"turn": "1", "id": "ann", "k": null, "walk": [{"edge_type": "has_contract", "features": null}]}`
		assert.Contains(t, a.getResult(nulls), "cancelled")
		assert.Contains(t, a.getResult(`{"turn": "1", "id": "nobody"}`), "does not exist")
		assert.Contains(t, connectAgent(t, c.config).getError(`{"turn": "1", "search": "battery"}`), "--embedding-url")
	})

	t.Run("ResultsAreBounded", func(t *testing.T) {
		events := `{"put_node": {"id": "firm", "type": "customer"}}` + "\n"
		for index := range 150 {
			events += fmt.Sprintf(`{"put_node": {"id": "line-%d", "type": "contract"}}
				{"put_edge": {"source_id": "firm", "type": "has_contract", "target_id": "line-%[1]d"}}`+"\n", index)
		}
		events += `{"put_document": {"id": "d", "vector": [2, 0], "text": "` + strings.Repeat("é", 9_000) + `"}}`
		c.appendEvents(t, events)
		a := connectAgent(t, c.config, flags...)
		const walk = `{"turn": "1", "id": "firm", "walk": [{"edge_type": "has_contract"}], "page_token": %q}`
		firstPage := a.getResult(fmt.Sprintf(walk, ""))
		assert.Equal(t, 100, strings.Count(firstPage, "line-"))
		_, token, _ := strings.Cut(firstPage, "page_token ")
		assert.Equal(t, 50, strings.Count(a.getResult(fmt.Sprintf(walk, strings.TrimSpace(token))), "line-"))

		const search = `{"turn": "1", "search": "battery"}`
		assert.Contains(t, a.getResult(search), `"`+strings.Repeat("é", 4_000)+`" (first 4000 of 9000 characters)`)
		limited := connectAgent(t, c.config, append(flags, "--max-result-bytes", "1500")...)
		assert.Contains(t, limited.getError(search), "the limit is 1500")
		stepCount := 0
		for token, hasPage := "", true; hasPage; {
			page := limited.getResult(fmt.Sprintf(walk, strings.TrimSpace(token)))
			assert.LessOrEqual(t, len(page), 1500)
			stepCount += strings.Count(page, "line-")
			_, token, hasPage = strings.Cut(page, "page_token ")
		}
		assert.Equal(t, 150, stepCount, "a page that is too large is shortened")
	})

	t.Run("TurnKeepsItsGeneration", func(t *testing.T) {
		a := connectAgent(t, c.config, flags...)
		first := a.getResult(`{"turn": "1", "search": "battery", "k": 1}`)
		c.setPlan(t, "premium")
		assert.Contains(t, a.getResult(`{"turn": "2", "id": "ann"}`), `plan="premium"`)
		later := a.getResult(`{"turn": "1", "id": "ann"}`)
		assert.Contains(t, later, `plan="basic"`)
		assert.Equal(t, generationPattern.FindString(first), generationPattern.FindString(later))
	})

	t.Run("ParallelFirstCallsShareOneGeneration", func(t *testing.T) {
		a := connectAgent(t, c.config, flags...)
		stopWriter := c.startWriter(t)
		defer stopWriter()
		generations := map[string]bool{}
		for turn := 0; len(generations) < 20 && !t.Failed(); turn++ {
			results := make([]string, 16)
			var calls sync.WaitGroup
			for index := range results {
				search := []string{"", "battery"}[index%2]
				arguments := fmt.Sprintf(`{"turn": "%d", "id": "ann", "search": %q}`, turn, search)
				calls.Go(func() { results[index] = generationPattern.FindString(a.getResult(arguments)) })
			}
			calls.Wait()
			for _, result := range results {
				assert.Equal(t, results[0], result)
			}
			generations[results[0]] = true
		}
	})
}

// startWriter keeps the published generation advancing.
func (c testCluster) startWriter(t *testing.T) (stop func()) {
	writer, err := client.New(client.Options{Gateways: cluster.ListAddresses(c.config.Gateways)})
	require.NoError(t, err)
	event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "other", Type: "customer"}}}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			if _, err := writer.Append(ctx, event); ctx.Err() == nil {
				assert.NoError(t, err)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
		assert.NoError(t, writer.Close())
	}
}

func TestExpiredTurnFailsInsteadOfMoving(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(config *cluster.Config) {
		config.LeaseTTL = time.Second
		config.GrantWindow = time.Second
		config.Margin = time.Second
	})
	a := connectAgent(t, c.config)
	const call = `{"turn": "1", "id": "ann"}`
	text, isError := a.getResult(call), false
	c.setPlan(t, "premium")
	defer c.startWriter(t)()
	for deadline := time.Now().Add(time.Minute); !isError; text, isError = a.callTool(call) {
		require.Contains(t, text, `plan="basic"`)
		require.True(t, time.Now().Before(deadline), "the lease has not expired")
		time.Sleep(100 * time.Millisecond)
	}
	assert.Regexp(t, "(?s)^LEASE_EXPIRED.*new name for turn", text)
	assert.Contains(t, a.getError(call), "LEASE_EXPIRED")
	assert.Contains(t, a.getResult(`{"turn": "2", "id": "ann"}`), `plan="premium"`)
}

func TestServerRunsWithoutItsCluster(t *testing.T) {
	t.Parallel()
	a := connectAgent(t, nodetest.NewConfig(t, cluster.Shape{}), "--timeout", "200ms")
	assert.Contains(t, a.getDescription(), "cannot search")
	assert.Contains(t, a.getError(`{"turn": "1", "id": "ann"}`), "unavailable at the moment")
}
