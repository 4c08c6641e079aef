package items_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// accountEvents give ann a cancelled contract with an X1, and an active one with an X2 and a returned X3.
var accountEvents = []string{
	`"put_node": {"id": "ann", "type": "customer", "properties": {"since": "2029-06-01"}}`,
	`"put_node": {"id": "old", "type": "contract", "properties": {"status": "cancelled"}}`,
	`"put_node": {"id": "new", "type": "contract", "properties": {"status": "active"}}`,
	`"put_node": {"id": "phone-1", "type": "device", "properties": {"model": "X1"}}`,
	`"put_node": {"id": "phone-2", "type": "device", "properties": {"model": "X2", "firmware": 10}}`,
	`"put_node": {"id": "phone-3", "type": "device", "properties": {"model": "X3"}}`,
	`"put_edge": {"source_id": "ann", "type": "signed", "target_id": "old"}`,
	`"put_edge": {"source_id": "ann", "type": "signed", "target_id": "new"}`,
	`"put_edge": {"source_id": "old", "type": "covers", "target_id": "phone-1", "properties": {"until": "infinity"}}`,
	`"put_edge": {"source_id": "new", "type": "covers", "target_id": "phone-2", "properties": {"until": "2031-01-01 00:00:00+00"}}`,
	`"put_edge": {"source_id": "new", "type": "covers", "target_id": "phone-3", "properties": {"until": "2030-01-01T00:30:00+01:00"}}`,
	formatDocument("about-1", 9, `"model": "X1", "min_firmware": 1`),
	formatDocument("about-3", 8, `"model": "X3", "min_firmware": 1`),
	formatDocument("future", 7, `"model": "X2", "min_firmware": 11`),
	formatDocument("draft", 6, `"model": "X2", "min_firmware": 1, "draft": true`),
	formatDocument("about-2", 5, `"model": ["X1", "X2"], "min_firmware": 9`),
}

const (
	activeDevicesJSON = `"walk": {"start_node_id": "ann", "edge_types": ["signed", "covers"], "filters": [
		{"hop": 1, "node": {"property": "status", "operator": "OPERATOR_EQUAL", "values": ["active"]}},
		{"hop": 2, "edge": {"property": "until", "operator": "OPERATOR_AT_LEAST", "type": "VALUE_TYPE_TIME", "values": ["2030-01-01"]}}]}`
	manualsText = `model in walk(2, model) and min_firmware <= number walk(2, firmware) and label(kind) = 'manual' and not draft exists`
)

func formatDocument(id string, score int, properties string) string {
	return fmt.Sprintf(`"put_document": {"id": %q, "text": "text", "labels": ["kind=manual"], "vector": [%d, 0], "properties": {%s}}`,
		id, score, properties)
}

func buildManualsRequest() *genpinv1.GetContextRequest {
	firmware := client.EqualFromWalk("min_firmware", 2, "firmware")
	firmware.Operator = genpinv1.Operator_OPERATOR_AT_MOST
	firmware.Type = genpinv1.ValueType_VALUE_TYPE_NUMBER
	return &genpinv1.GetContextRequest{
		Walk: &genpinv1.WalkQuery{StartNodeId: "ann", EdgeTypes: []string{"signed", "covers"}, Filters: []*genpinv1.HopFilter{
			{Hop: 1, Node: client.Equal("status", "active")},
			{Hop: 2, Edge: client.AtLeast("until", time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))},
		}},
		Documents: &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Predicate: client.AllOf(
			client.EqualFromWalk("model", 2, "model"), firmware, client.HasLabel("kind", "manual"), client.NoneOf(client.Exists("draft")),
		)},
	}
}

func (c *testCluster) readMessage(request *genpinv1.GetContextRequest) *genpinv1.GetContextResponse {
	c.t.Helper()
	request.SessionToken = c.sessionToken
	response, err := c.client.GetContext(c.ctx, request)
	require.NoError(c.t, err)
	return response
}

func TestPredicatesWithEveryEngine(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk, cluster.EnginePostgres} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			configure := useEngine(engine)
			if engine == cluster.EnginePostgres {
				server := postgrestest.Start(t)
				configure = func(config *cluster.Config) {
					config.Stores.Graph.Engine = engine
					config.Stores.Graph.PostgresURL = server.URL
				}
			}
			c := startCluster(t, cluster.Shape{GraphShardCount: 2, GraphShardsPerHost: 2, DocumentShardCount: 2}, configure)
			c.appendEvents(accountEvents...)
			for _, omitsText := range []bool{true, false, true} {
				request := buildManualsRequest()
				request.Documents.OmitText = omitsText
				response := c.readMessage(request)
				assert.Equal(t, []string{"new", "phone-2"}, listTargets(response))
				require.Equal(t, []string{"about-2"}, listDocuments(response))
				assert.Equal(t, map[string]any{"model": []any{"X1", "X2"}, "min_firmware": 9.0}, response.Documents[0].Properties.AsMap())
				assert.Equal(t, omitsText, response.Documents[0].Text == "")
			}

			// A later page takes its values from the whole walk, as it was at the page token's generation.
			request := buildManualsRequest()
			request.Walk.PageSize = 1
			request.Walk.PageToken = c.readMessage(request).Walk.NextPageToken
			c.appendEvents(`"put_node": {"id": "new", "type": "contract", "properties": {"status": "cancelled"}}`)
			request.SessionToken = ""
			response, err := c.client.GetContext(c.ctx, request)
			require.NoError(t, err)
			assert.Equal(t, []string{"phone-2", "about-2"}, append(listTargets(response), listDocuments(response)...))

			// The negation of a comparison with an empty walk holds for every document.
			request = buildManualsRequest()
			assert.Empty(t, c.readMessage(request).Documents)
			request.Documents.Predicate = client.NoneOf(request.Documents.Predicate)
			assert.Len(t, c.readMessage(request).Documents, 5)
		})
	}
}

func TestPredicatesOverHTTPAndOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, nil)
	c.appendEvents(accountEvents...)
	c.read(readDocuments)
	gateway := c.Config.Gateways[0].HTTPAddress
	statusCode, body := c.callHTTP(gateway, "/v1/context", `{`+activeDevicesJSON+`, "documents": {"vector": [1, 0], "predicate":
		{"property": "min_firmware", "operator": "OPERATOR_EQUAL", "type": "VALUE_TYPE_NUMBER", "values": [9.0, 12]}}}`)
	require.Equal(t, http.StatusOK, statusCode, body)
	response := parseJSON(t, body, &genpinv1.GetContextResponse{})
	assert.Equal(t, []string{"new", "phone-2", "about-2"}, append(listTargets(response), listDocuments(response)...))
	assert.Len(t, response.Documents[0].Properties.Fields, 2)

	output := c.runCommand("", "read", "ann", "--walk", "signed,covers", "--vector", "1,0", "--where", manualsText,
		"--where-node", "1:status = 'active'", "--where-edge", "2:until >= 2030-01-01", "--where-edge", "2:until exists")
	assert.Regexp(t, `about-2 +kind=manual min_firmware=9 model=`, output)
	assert.NotRegexp(t, `old|phone-[13]|about-[13]|future|draft`, output)

	deep := strings.Repeat(`{"none_of": [`, 1000) + `{}` + strings.Repeat(`]}`, 1000)
	statusCode, body = c.callHTTP(gateway, "/v1/context", `{"documents": {"vector": [1, 0], "predicate": `+deep+`}}`)
	assert.Equal(t, http.StatusBadRequest, statusCode)
	assert.Contains(t, body, "levels of nesting")
}

func TestInvalidPredicatesAndPropertiesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, nil)
	_, err := c.client.ExtendSchema(c.ctx, parseJSON(t, `{"labels": [{"name": "kind"}]}`, &genpinv1.Schema{}))
	require.NoError(t, err)
	c.appendEvents(accountEvents...)
	deep := client.Exists("a")
	for range 5000 {
		deep = client.NoneOf(deep)
	}
	for field, change := range map[string]func(*genpinv1.GetContextRequest){
		"walk.filters[0].hop":               func(r *genpinv1.GetContextRequest) { r.Walk.Filters[0].Hop = 3 },
		"walk.filters[1].hop":               func(r *genpinv1.GetContextRequest) { r.Walk.Filters[1].Hop = 1 },
		"walk.filters[0].node":              func(r *genpinv1.GetContextRequest) { r.Walk.Filters[0].Node = deep },
		"walk.filters[1].edge.values[0]":    func(r *genpinv1.GetContextRequest) { r.Walk.Filters[1].Edge.Values[0] = "soon" },
		"documents.predicate.from_walk":     func(r *genpinv1.GetContextRequest) { r.Walk = nil },
		"documents.predicate.from_walk.hop": func(r *genpinv1.GetContextRequest) { r.Documents.Predicate.AllOf[0].FromWalk.Hop = 3 },
		"documents.predicate.label":         func(r *genpinv1.GetContextRequest) { r.Documents.Predicate = client.HasLabel("knid", "x") },
		"documents.predicate": func(r *genpinv1.GetContextRequest) {
			r.Documents.Predicate = client.Equal("a", make([]int, limits.MaxPredicateValues+1)...)
		},
	} {
		request := buildManualsRequest()
		request.SessionToken = c.sessionToken
		change(request)
		_, err := c.client.GetContext(c.ctx, request)
		require.Error(t, err, field)
		assert.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField], err)
	}

	// The largest set is legal, although no host takes it as part of a walk.
	request := buildManualsRequest()
	request.Walk.Filters[0].Node = client.Equal("status", append(make([]string, limits.MaxPredicateValues-3), "active")...)
	assert.Equal(t, []string{"about-2"}, listDocuments(c.readMessage(request)))

	for _, properties := range []string{
		`"p": ["` + strings.Repeat("x", limits.MaxDocumentPropertyBytes+1) + `"]`,
		`"p": [0` + strings.Repeat(", 0", limits.MaxDocumentPropertyValues) + `]`,
	} {
		assert.Equal(t, apierror.LimitExceeded, apierror.GetReason(c.tryAppend(formatDocument("a", 1, properties))))
	}
}
