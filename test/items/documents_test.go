package items_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	wideSchema   = `{"vectors": [{"name": "wide", "dimension": 3, "metric": "METRIC_COSINE"}]}`
	searchWide   = `"vector_name": "wide", "vector": [1, 0, 0]`
	searchNarrow = `"vector": [1, 0]`
	ofAnn        = `, "owner_id": "ann"`
)

var noteEvents = []string{
	`"put_document": {"id": "a", "text": "shared a", "vector": [4, 0], "labels": ["kind=manual"]}`,
	`"put_document": {"id": "b", "text": "shared b", "vector": [2, 0]}`,
	`"put_vector": {"id": "a", "name": "wide", "vector": [1, 1, 0], "text": "shared a"}`,
	`"put_own_document": {"owner_id": "ann", "document": {"id": "b", "text": "own b", "vector": [2, 1], "labels": ["kind=call"]}}`,
	`"put_own_document": {"owner_id": "ann", "document": {"id": "c", "text": "own c", "vector": [3, 0], "properties": {"day": 3}}}`,
	`"put_vector": {"id": "b", "owner_id": "ann", "name": "wide", "vector": [1, 1, 0], "text": "own b"}`,
	`"put_vector": {"id": "c", "owner_id": "ann", "name": "wide", "vector": [1, 0, 0], "text": "an earlier text"}`,
	`"put_own_document": {"owner_id": "bob", "document": {"id": "b", "text": "secret", "vector": [9, 0]}}`,
}

func startNoteCluster(t *testing.T, shape cluster.Shape, configure func(*cluster.Config)) *testCluster {
	c := startCluster(t, shape, configure)
	c.runCommand(wideSchema, "schema", "extend", "-")
	c.appendEvents(noteEvents...)
	return c
}

// requireTexts reads the documents of queryFields. tokenFields is empty or selects a generation.
func (c *testCluster) requireTexts(tokenFields, queryFields, expectedTexts string, expectedMissingCount int) {
	c.t.Helper()
	response := c.read(tokenFields + `"documents": {` + queryFields + `}`)
	var texts []string
	for _, document := range response.Documents {
		texts = append(texts, document.Text)
		assert.Equal(c.t, strings.HasPrefix(document.Text, "shared"), document.OwnerId == "", document)
	}
	require.Equal(c.t, expectedTexts, strings.Join(texts, ", "), queryFields)
	require.EqualValues(c.t, expectedMissingCount, response.MissingVectorCount, queryFields)
}

func (c *testCluster) requireNoteState(tokenFields string) {
	c.t.Helper()
	c.requireTexts(tokenFields, searchNarrow, "shared a, shared b", 0)
	c.requireTexts(tokenFields, searchNarrow+ofAnn, "shared a, own c, own b, shared b", 0)
	c.requireTexts(tokenFields, searchNarrow+ofAnn+`, "k": 2`, "shared a, own c", 0)
	c.requireTexts(tokenFields, searchNarrow+ofAnn+`, "filters": [{"name": "kind", "values": ["call"]}]`, "own b", 0)
	c.requireTexts(tokenFields, searchNarrow+ofAnn+`, "predicate": {"property": "day", "operator": "OPERATOR_EXISTS"}`, "own c", 0)
	c.requireTexts(tokenFields, searchNarrow+`, "owner_id": "b"`, "shared a, shared b", 0)
	c.requireTexts(tokenFields, searchWide, "shared a", 1)
	// The two scores are equal only if the gateway and the store compute the same bits.
	c.requireTexts(tokenFields, searchWide+ofAnn, "shared a, own b", 2)
	c.requireTexts(tokenFields, `"ids": ["c", "b", "absent", "b"]`, "shared b", 0)
	c.requireTexts(tokenFields, `"ids": ["c", "b"]`+ofAnn, "own b, shared b, own c", 0)
}

func TestVectorsAndOwnDocumentsWithEveryEngine(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			c := startNoteCluster(t, cluster.Shape{DocumentShardCount: 3, DocumentShardsPerHost: 2}, func(config *cluster.Config) {
				useEngine(engine)(config)
				config.LeaseTTL = testTimeout
			})
			c.requireNoteState("")
			lease := c.takeLease()

			// A vector lasts as long as the text, whatever else of the document changes, and may arrive first.
			c.appendEvents(`"put_document": {"id": "a", "text": "shared a", "labels": ["kind=faq"]}`,
				`"put_vector": {"id": "b", "name": "wide", "vector": [1, 0, 0], "text": "shared b, second"}`,
				`"retract_own_document": {"owner_id": "ann", "id": "b"}`)
			c.requireTexts("", searchWide+ofAnn+`, "filters": [{"name": "kind", "values": ["faq", "call"]}]`, "shared a", 2)
			c.requireTexts("", searchNarrow, "shared b", 1)
			c.appendEvents(`"put_document": {"id": "a", "text": "shared a, second"}`, `"put_document": {"id": "b", "text": "shared b, second"}`)
			c.requireTexts("", searchWide, "shared b, second", 1)
			c.appendEvents(`"delete_vector": {"id": "b", "name": "wide"}`)
			c.requireTexts("", searchWide, "", 2)

			c.runCommand("", "schema", "drop-vector", "wide", "--default")
			for _, fields := range []string{searchWide, searchNarrow, searchNarrow + ofAnn} {
				_, err := c.tryRead(`"documents": {` + fields + `}`)
				assert.ErrorContains(t, err, "dropped at generation")
			}
			c.requireTexts("", `"ids": ["a", "c"]`+ofAnn, "shared a, second, own c", 0)
			c.requireNoteState(lease)
		})
	}
}

func TestVectorsAndOwnDocumentsInEveryInterface(t *testing.T) {
	t.Parallel()
	c := startNoteCluster(t, cluster.Shape{}, nil)
	statusCode, body := c.callHTTP(c.Config.Outbox.Sets[0].Nodes[0].HTTPAddress, "/v1/append", `{"transactions": [{"events": [
		{"put_own_document": {"owner_id": 7, "document": {"id": 1, "text": "abc"}}},
		{"put_vector": {"owner_id": 7, "id": 1, "name": "wide", "vector": [2, 0, 0],
			"text_sha256": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}}]}]}`)
	require.Equal(t, http.StatusOK, statusCode, body)
	session := `"session_token": "` + parseJSON(t, body, &genpinv1.AppendResponse{}).SessionToken + `"`
	statusCode, body = c.callHTTP(c.Config.Gateways[0].HTTPAddress, "/v1/context", `{`+session+`, "documents": {`+searchWide+`, "owner_id": 7}}`)
	require.Equal(t, http.StatusOK, statusCode, body)
	response := parseJSON(t, body, &genpinv1.GetContextResponse{})
	assert.Equal(t, []string{"1", "a"}, listDocuments(response))
	assert.Equal(t, "7", response.Documents[0].OwnerId)
	assert.EqualValues(t, 1, response.MissingVectorCount)

	output := c.runCommand("", "read", "--vector", "1,0,0", "--vector-name", "wide", "--owner", "ann")
	assert.Regexp(t, `(?s)0.707 +a .*0.707 +b +\(own\) kind=call +"own b".*lack a current vector: 2`, output)
	assert.Regexp(t, `c +\(own\) day=3 +""`, c.runCommand("", "read", "--document", "c", "--owner", "ann", "--omit-text"))
	assert.Regexp(t, `vector wide +3 dimensions, cosine`, c.runCommand("", "schema"))

	c.appendEvents(formatMark("DOCUMENT", `"id": "c", "owner_id": "ann"`, "calls 1"), formatMark("DOCUMENT", `"id": "a", "vector_name": "wide"`, "embeddings 1"))
	c.requireInvalidItem(`"documents": {"ids": ["b", "c"]`+ofAnn+`}`, "document", "calls 1")
	c.requireTexts("", searchWide+ofAnn, "own b", 2)
	assert.EqualValues(t, 1, c.read(`"documents": {`+searchNarrow+ofAnn+`}`).InvalidDocumentCount)
	assert.Zero(t, c.read(readDocuments).InvalidDocumentCount)
	c.waitForStatus("2 in the document store", true)
	assert.Regexp(t, `(?s)ann c +calls 1.*a wide +embeddings 1`, c.runCommand("", "invalid"))
}

func TestInvalidVectorsAndOwnersAreRefused(t *testing.T) {
	t.Parallel()
	c := startNoteCluster(t, cluster.Shape{}, nil)
	const vector = `"put_vector": {"id": "a", "name": "wide", `
	for event, field := range map[string]string{
		vector + `"vector": [1, 0, 0]}`:                                         "put_vector.text",
		vector + `"vector": [1, 0, 0], "text_sha256": "ab"}`:                    "put_vector.text_sha256",
		vector + `"vector": [1, 0], "text": ""}`:                                "put_vector.vector",
		vector + `"vector": [0, 0, 0], "text": ""}`:                             "put_vector.vector",
		`"put_vector": {"id": "a", "vector": [1, 0], "text": ""}`:               "put_vector.name",
		`"delete_vector": {"id": "a"}`:                                          "delete_vector.name",
		`"put_own_document": {"document": {"id": "a"}}`:                         "put_own_document.owner_id",
		`"put_own_document": {"owner_id": "ann"}`:                               "put_own_document.document.id",
		`"retract_own_document": {"id": "a"}`:                                   "retract_own_document.owner_id",
		formatMark("GRAPH", `"id": "a", "node_type": "t", "owner_id": "b"`, ""): "mark_invalid.item",
	} {
		err := c.tryAppend(event)
		require.Equal(t, apierror.InvalidArgument, apierror.GetReason(err), event)
		assert.Equal(t, "transactions[0].events[0]."+field, apierror.FromError(err).Metadata[apierror.KeyField])
	}
	for fields, field := range map[string]string{
		`"vector_name": "absent", "vector": [1, 0]` + ofAnn: "documents.vector_name",
		`"vector_name": "wide", "vector": [1, 0]` + ofAnn:   "documents.vector",
		`"ids": ["a"], "k": 1`:                              "documents.ids",
		`"ids": [""]`:                                       "documents.ids",
	} {
		_, err := c.tryRead(`"documents": {` + fields + `}`)
		require.Equal(t, apierror.InvalidArgument, apierror.GetReason(err), fields)
		assert.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField])
	}
	_, err := c.client.ExtendSchema(c.ctx, parseJSON(t, strings.Replace(wideSchema, "3", "4", 1), &genpinv1.Schema{}))
	assert.ErrorContains(t, err, "the dimension is already 3")
	c.requireNoteState("")
}

func TestOwnerWithManyOrLargeDocuments(t *testing.T) {
	t.Parallel()
	c := startNoteCluster(t, cluster.Shape{}, nil)
	const format = `"put_own_document": {"owner_id": "eve", "document": {"id": "%d", "text": "%s", "vector": [%[1]d, 0]}}`
	const search = `"documents": {"vector": [1, 0], "owner_id": "eve", "k": 3, "omit_text": true}`
	var events []string
	for index := range 2500 {
		events = append(events, fmt.Sprintf(format, index, "short"))
	}
	c.appendEvents(events...)
	assert.Equal(t, []string{"2499", "2498", "2497"}, listDocuments(c.read(search)))
	largeText := strings.Repeat("x", 512<<10)
	for index := range 32 {
		c.appendEvents(fmt.Sprintf(format, 3000+index, largeText))
		if index == 20 {
			assert.Equal(t, []string{"3020", "3019", "3018"}, listDocuments(c.read(search)))
		}
	}
	assert.Equal(t, []string{"3031", "3030", "3029"}, listDocuments(c.read(search)))
	assert.Equal(t, largeText, c.read(`"documents": {"ids": ["3031"], "owner_id": "eve"}`).Documents[0].Text)
}

func TestVectorsAndOwnersNeedTheirCapabilities(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.Stores.Document.MissingCapabilities = []cluster.Capability{cluster.CapabilityNamedVectors, cluster.CapabilityOwnDocuments}
	})
	c.runCommand(wideSchema, "schema", "extend", "-")
	for _, event := range append(noteEvents[2:5:5], `"delete_vector": {"id": "a", "name": "wide"}`, formatMark("DOCUMENT", `"id": "a", "owner_id": "b"`, "")) {
		assert.Equal(t, apierror.CapabilityMissing, apierror.GetReason(c.tryAppend(event)), event)
	}
}

func TestOwnerIsFoundByKeyOrInTheWalk(t *testing.T) {
	t.Parallel()
	c := startNoteCluster(t, cluster.Shape{}, nil)
	c.runCommand(`{"unique_keys": [{"name": "phone"}]}`, "schema", "extend", "-")
	const byKey = searchNarrow + `, "k": 2, "owner": {"key": {"name": "phone", "value": "555"}}`
	const byHop = searchNarrow + `, "k": 2, "owner": {"walk_hop": 1}`
	const walk = `"walk": {"start_node_id": "phone", "edge_types": ["used_by"]}, `
	c.requireTexts("", byKey, "shared a, shared b", 0)
	c.requireTexts(walk, byHop, "shared a, shared b", 0)

	c.appendEvents(`"put_key": {"name": "phone", "value": "555", "entity_id": "ann"}`,
		`"put_node": {"id": "phone", "type": "t"}`, `"put_node": {"id": "ann", "type": "t"}`, `"put_node": {"id": "bob", "type": "t"}`,
		`"put_edge": {"source_id": "phone", "type": "used_by", "target_id": "ann"}`)
	c.requireTexts("", byKey, "shared a, own c", 0)
	c.requireTexts(walk, byHop, "shared a, own c", 0)
	c.requireTexts(walk, `"ids": ["c"], "owner": {"walk_hop": 1}`, "own c", 0)
	assert.Contains(t, c.runCommand("", "read", "--key", "phone=555", "--owner-hop", "0", "--vector", "1,0"), "own c")
	lease := c.takeLease()

	c.appendEvents(`"put_key": {"name": "phone", "value": "555", "entity_id": "bob"}`,
		`"put_edge": {"source_id": "phone", "type": "used_by", "target_id": "bob"}`)
	c.requireTexts("", byKey, "secret, shared a", 0)
	c.requireTexts(lease, byKey, "shared a, own c", 0)
	_, err := c.tryRead(walk + `"documents": {` + byHop + `}`)
	assert.ErrorContains(t, err, "expected at most one owner")
}
