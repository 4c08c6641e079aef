package items_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	readAllGroups = `"features": {"entity_id": "ann"}`
	readDevices   = `"walk": {"start_node_id": "ann", "edge_types": ["owns"]}`
	readContracts = `"walk": {"start_node_id": "ann", "edge_types": ["signed"]}`
	readDocuments = `"documents": {"vector": [1, 0]}`
	invalidCounts = "1 in the feature store, 2 in the graph store, 2 in the document store"
)

var validEvents = []string{
	`"put_features": {"entity_id": "ann", "group": "usage", "values": {"minutes": 1}}`,
	`"put_features": {"entity_id": "ann", "group": "risk"}`,
	`"put_node": {"id": "ann", "type": "customer"}`,
	`"put_node": {"id": "phone", "type": "device"}`,
	`"put_node": {"id": "plan", "type": "contract"}`,
	`"put_edge": {"source_id": "ann", "type": "owns", "target_id": "phone"}`,
	`"put_edge": {"source_id": "ann", "type": "signed", "target_id": "plan"}`,
	`"put_document": {"id": "a", "vector": [3, 0]}`,
	`"put_document": {"id": "b", "vector": [2, 0]}`,
	`"put_document": {"id": "c", "vector": [1, 0]}`,
}

var markEvents = []string{
	formatMark("FEATURE", `"id": "ann", "group": "usage"`, "usage 1"),
	formatMark("GRAPH", `"id": "phone", "node_type": "device"`, "devices 1"),
	formatMark("GRAPH", `"id": "ann", "edge_type": "signed", "target_id": "plan"`, "contracts 1"),
	formatMark("DOCUMENT", `"id": "a"`, "articles 1"),
	formatMark("DOCUMENT", `"id": "never valid"`, "articles 2"),
	`"put_document": {"id": "b", "text": "has no vector"}`,
}

func formatMark(store, item, row string) string {
	return `"mark_invalid": {"store": "STORE_` + store + `", "item": {` + item + `}, "row": "` + row +
		`", "column": "price", "cause": "the value is NaN"}`
}

func (c *testCluster) requireInvalidItem(fields, store, row string) {
	c.t.Helper()
	_, err := c.tryRead(fields)
	require.Equal(c.t, apierror.InvalidItem, apierror.GetReason(err), "%s: %v", fields, err)
	assert.Equal(c.t, map[string]string{"store": store, "row": row, "column": "price"}, apierror.FromError(err).Metadata)
	assert.ErrorContains(c.t, err, "the value is NaN")
}

// requireMarkedState reads the state that markEvents leaves. tokenFields is empty or selects a generation.
func (c *testCluster) requireMarkedState(tokenFields string) {
	c.t.Helper()
	c.requireInvalidItem(tokenFields+readAllGroups, "feature", "usage 1")
	c.requireInvalidItem(tokenFields+readDevices, "graph", "devices 1")
	c.requireInvalidItem(tokenFields+`"walk": {"start_node_id": "phone"}`, "graph", "devices 1")
	c.requireInvalidItem(tokenFields+readContracts, "graph", "contracts 1")
	response := c.read(tokenFields + `"features": {"entity_id": "ann", "groups": ["risk"]}, "walk": {"start_node_id": "ann"}, ` + readDocuments)
	assert.Len(c.t, response.Features, 1)
	assert.Equal(c.t, []string{"c"}, listDocuments(response))
	assert.EqualValues(c.t, 2, response.InvalidDocumentCount)
}

func (c *testCluster) requireValidState(tokenFields string) {
	c.t.Helper()
	response := c.read(tokenFields + readAllGroups + "," + readDevices + "," + readDocuments)
	assert.Len(c.t, response.Features, 2)
	assert.Equal(c.t, []string{"phone"}, listTargets(response))
	assert.Equal(c.t, []string{"a", "b", "c"}, listDocuments(response))
	assert.Zero(c.t, response.InvalidDocumentCount)
	assert.Equal(c.t, []string{"plan"}, listTargets(c.read(tokenFields+readContracts)))
}

func (c *testCluster) takeLease() (tokenFields string) {
	return `"lease_token": "` + c.read(readDocuments).LeaseToken + `", `
}

func (c *testCluster) waitForStatus(text string, isPresent bool) {
	c.t.Helper()
	for strings.Contains(c.runCommand("", "status"), text) != isPresent {
		require.NoError(c.t, wait.Sleep(c.ctx, 20*time.Millisecond), "waiting for the status with %q: %t", text, isPresent)
	}
}

func TestMarksLastUntilTheirItemsAreWritten(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			shape := cluster.Shape{GraphShardCount: 2, GraphShardsPerHost: 2, DocumentShardCount: 2, DocumentShardsPerHost: 1}
			c := startCluster(t, shape, useEngine(engine))
			c.appendEvents(validEvents...)
			leaseBeforeMarks := c.takeLease()
			c.appendEvents(markEvents...)
			leaseWithMarks := c.takeLease()
			c.requireMarkedState("")
			c.waitForStatus(invalidCounts, true)

			for _, kind := range cluster.StoreKinds {
				for _, replica := range c.Config.GetStore(kind).Replicas {
					require.NoError(t, c.Restart(replica.Name))
				}
			}
			require.NoError(t, c.WaitUntilServing(c.ctx))
			clustertest.StartSpareHosts(t, c.Supervisor, "document-spare")
			c.runCommand("", "shards", "drain", c.Config.Stores.Document.Replicas[0].Name, "--to", "document-spare")
			c.requireMarkedState("")
			c.waitForStatus(invalidCounts, true)

			c.appendEvents(append(validEvents, `"retract_document": {"id": "never valid"}`)...)
			c.requireValidState("")
			c.requireMarkedState(leaseWithMarks)
			c.requireValidState(leaseBeforeMarks)
			c.waitForStatus("invalid items", false)
			assert.Equal(t, "No item is invalid.\n", c.runCommand("", "invalid"))
		})
	}
}

func TestMarksInEveryInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, nil)
	c.appendEvents(validEvents...)
	statusCode, body := c.callHTTP(c.Config.Outbox.Sets[0].Nodes[0].HTTPAddress, "/v1/append",
		`{"transactions": [{"events": [{`+strings.Join(markEvents[:3], "}, {")+`}]}]}`)
	require.Equal(t, http.StatusOK, statusCode, body)
	c.runCommand("{"+strings.Join(markEvents[3:], "}\n{")+"}\n{\"end\":true}\n", "append", "-")
	c.appendEvents(`"delete_node": {"id": "unused"}`)
	c.requireMarkedState("")

	gateway := c.Config.Gateways[0].HTTPAddress
	statusCode, body = c.callHTTP(gateway, "/v1/context", "{"+readAllGroups+"}")
	assert.Equal(t, http.StatusBadRequest, statusCode)
	assert.Contains(t, body, "INVALID_ITEM")
	_, body = c.callHTTP(gateway, "/v1/context", "{"+readDocuments+"}")
	assert.Regexp(t, `"invalid_document_count": ?"2"`, body)
	assert.Contains(t, c.runCommand("", "read", "--vector", "1,0"), "invalid documents that were not searched: 2")

	c.waitForStatus(invalidCounts, true)
	listing := c.runCommand("", "invalid")
	assert.Regexp(t, `graph +ann signed plan +contracts 1 +price +the value is NaN\n`, listing)
	assert.Equal(t, 5, strings.Count(listing, "the value is NaN"))
	_, body = c.callHTTP(c.Config.Stores.Graph.Replicas[0].HTTPAddress, "/metrics", "")
	assert.Contains(t, body, `genpin_store_invalid_items{shard="0",store="graph"} 2`)
}

func TestEventsOfMissingCapabilitiesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.Stores.Document.MissingCapabilities = cluster.Capabilities
	})
	c.appendEvents(validEvents...)
	for _, event := range markEvents[3:] {
		err := c.tryAppend(markEvents[0], event)
		require.Equal(t, apierror.CapabilityMissing, apierror.GetReason(err), err)
		assert.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	}
	_, err := c.client.SetRecall(c.ctx, "", 0.95)
	require.Equal(t, apierror.CapabilityMissing, apierror.GetReason(err), err)
	require.ErrorContains(t, err, "documents.recall needs the capability approximate_search")
	c.appendEvents(`"delete_node": {"id": "unused"}`)
	c.requireValidState("")
}
