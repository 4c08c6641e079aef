// Package items_test checks invalid items, predicates, named vectors and own documents on clusters of processes.
package items_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const testTimeout = 90 * time.Second

const testSchema = `{
	"feature_groups": [{"name": "usage", "columns": [{"name": "minutes", "type": "COLUMN_TYPE_INT64"}]}, {"name": "risk"}],
	"documents": {"dimension": 2, "metric": "METRIC_INNER_PRODUCT"}}`

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	t      *testing.T
	ctx    context.Context
	client *client.Client
	// sessionToken is that of the last append.
	sessionToken string
}

// startCluster returns a cluster with testSchema.
func startCluster(t *testing.T, shape cluster.Shape, configure func(*cluster.Config)) *testCluster {
	c := startClusterWithoutSchema(t, shape, configure)
	_, err := c.client.ExtendSchema(c.ctx, parseJSON(t, testSchema, &genpinv1.Schema{}))
	require.NoError(t, err)
	return c
}

func startClusterWithoutSchema(t *testing.T, shape cluster.Shape, configure func(*cluster.Config)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	config := nodetest.NewConfig(t, shape)
	if configure != nil {
		configure(config)
	}
	c := &testCluster{Supervisor: clustertest.Start(t, config, supervisor.Options{}), t: t, ctx: ctx}
	var err error
	c.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.client.Close()) })
	return c
}

func useEngine(engine cluster.Engine) func(*cluster.Config) {
	return func(config *cluster.Config) {
		for _, kind := range cluster.StoreKinds {
			config.GetStore(kind).Engine = engine
		}
	}
}

func parseJSON[Message proto.Message](t *testing.T, text string, message Message) Message {
	t.Helper()
	require.NoError(t, protojson.Unmarshal([]byte(text), message), text)
	return message
}

// tryAppend saves one transaction. Each event is the JSON of its one field.
func (c *testCluster) tryAppend(events ...string) error {
	c.t.Helper()
	transaction := parseJSON(c.t, `{"events": [{`+strings.Join(events, "}, {")+`}]}`, &genpinv1.Transaction{})
	receipt, err := c.client.Append(c.ctx, transaction.Events...)
	if err == nil {
		c.sessionToken = receipt.SessionToken
	}
	return err
}

func (c *testCluster) appendEvents(events ...string) {
	c.t.Helper()
	require.NoError(c.t, c.tryAppend(events...))
}

// tryRead sends the request with the given JSON fields. Unless it has a lease, it sees the last append.
func (c *testCluster) tryRead(fields string) (*genpinv1.GetContextResponse, error) {
	c.t.Helper()
	request := parseJSON(c.t, "{"+fields+"}", &genpinv1.GetContextRequest{})
	if request.LeaseToken == "" && request.Walk.GetPageToken() == "" {
		request.SessionToken = c.sessionToken
	}
	return c.client.GetContext(c.ctx, request)
}

func (c *testCluster) read(fields string) *genpinv1.GetContextResponse {
	c.t.Helper()
	response, err := c.tryRead(fields)
	require.NoError(c.t, err, fields)
	return response
}

// callHTTP sends a POST with body, or a GET if that is empty.
func (c *testCluster) callHTTP(address, path, body string) (statusCode int, responseBody string) {
	c.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(c.ctx, method, "http://"+address+path, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func (c *testCluster) runCommand(input string, arguments ...string) string {
	c.t.Helper()
	return clustertest.RunCommand(c.t, clustertest.GetBinary(c.t), c.Supervisor, input, arguments...)
}

func listTargets(response *genpinv1.GetContextResponse) (ids []string) {
	for _, step := range response.Walk.GetSteps() {
		ids = append(ids, step.Target.Id)
	}
	return ids
}

func listDocuments(response *genpinv1.GetContextResponse) (ids []string) {
	for _, document := range response.Documents {
		ids = append(ids, document.Id)
	}
	return ids
}
