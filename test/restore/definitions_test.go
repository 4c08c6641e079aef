package restore_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

const (
	indexedVectorName    = "indexed"
	indexedDimension     = 24
	indexedDocumentCount = 3000
)

func (c *testCluster) runCommand(input string, arguments ...string) string {
	c.t.Helper()
	return clustertest.RunCommand(c.t, clustertest.GetBinary(c.t), c.Supervisor, input, arguments...)
}

// waitForDefinition returns the entry of the index once nothing is due for it.
func (c *testCluster) waitForDefinition() (entry *genpinv1.IndexEntry) {
	c.waitUntil("a definition is active", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		for _, index := range status.GetIndexes() {
			if index.Entry.Active != nil && index.Activity == "" && len(index.BuildingHosts) == 0 {
				entry = index.Entry
			}
		}
		return entry != nil
	})
	return entry
}

// searchIndexed returns the ids of the hits of each of queries.
func (c *testCluster) searchIndexed(queries [][]float32, isExact bool, leaseToken string) (answers []string) {
	for _, vector := range queries {
		query := &genpinv1.DocumentQuery{Vector: vector, VectorName: indexedVectorName, Exact: isExact}
		response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Documents: query, LeaseToken: leaseToken})
		require.NoError(c.t, err)
		answers = append(answers, joinDocumentIDs(response))
	}
	return answers
}

func joinDocumentIDs(response *genpinv1.GetContextResponse) string {
	var ids []string
	for _, document := range response.Documents {
		ids = append(ids, document.Id)
	}
	return strings.Join(ids, " ")
}

func (c *testCluster) callHTTP(method, url, body string) string {
	request, err := http.NewRequestWithContext(c.ctx, method, "http://"+url, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, response.StatusCode, string(content))
	return string(content)
}

// requireAnswerOfOtherInterfaces repeats a search over HTTP and with the command line.
func (c *testCluster) requireAnswerOfOtherInterfaces(vector []float32, isExact bool, expected string) {
	components := strings.ReplaceAll(fmt.Sprint(vector), " ", ",")
	body := fmt.Sprintf(`{"documents": {"vector": %s, "vector_name": %q, "exact": %t}}`, components, indexedVectorName, isExact)
	for _, output := range []string{
		c.callHTTP(http.MethodPost, c.Config.Gateways[0].HTTPAddress+"/v1/context", body),
		c.runCommand("", "read", "--json", "--vector="+components, "--vector-name", indexedVectorName, fmt.Sprint("--exact=", isExact)),
	} {
		response := &genpinv1.GetContextResponse{}
		require.NoError(c.t, protojson.Unmarshal([]byte(output), response))
		require.Equal(c.t, expected, joinDocumentIDs(response))
	}
}

func TestDefinitionOutlastsAShardMoveAndARestore(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, cluster.Shape{DocumentShardCount: 3, DocumentShardsPerHost: 2}, func(config *cluster.Config) {
				useFrequentBackups(config)
				config.Stores.Document.Engine = engine
			})
			const addition = `{"vectors": [{"name": %q, "dimension": %d, "metric": "METRIC_COSINE"}]}`
			c.runCommand(fmt.Sprintf(addition, indexedVectorName, indexedDimension), "schema", "extend", "-")
			random := rand.New(rand.NewPCG(1, 0))
			drawVector := vectortest.NewUniform(indexedDimension)
			var events []*genpinv1.Event
			for number := range indexedDocumentCount {
				id := fmt.Sprint("indexed-", number)
				put := &genpinv1.PutVector{Id: id, Name: indexedVectorName, Vector: drawVector(random), ComputedFrom: &genpinv1.PutVector_Text{Text: id}}
				events = append(events,
					&genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: &genpinv1.PutDocument{Id: id, Text: id}}},
					&genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: put}})
			}
			_, err := c.client.Append(c.ctx, events...)
			require.NoError(t, err)
			// A low recall makes the answers of different definitions differ.
			c.runCommand("", "schema", "set-recall", "0.5", "--vector-name", indexedVectorName)
			entry := c.waitForDefinition()

			// They are too few for a calibration, which could change the effort.
			var queries [][]float32
			for range 7 {
				queries = append(queries, drawVector(random))
			}
			leased, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
			require.NoError(t, err)
			approximate := c.searchIndexed(queries, false, leased.LeaseToken)
			exact := c.searchIndexed(queries, true, "")
			require.NotEqual(t, exact, approximate)
			c.requireAnswerOfOtherInterfaces(queries[0], true, exact[0])
			c.requireAnswerOfOtherInterfaces(queries[0], false, approximate[0])
			firstHost := c.Config.Stores.Document.Replicas[0]
			require.Contains(t, c.callHTTP(http.MethodGet, firstHost.HTTPAddress+"/metrics", ""),
				`genpin_store_index_recall{kind="vector",name="indexed",queries="stored"} 0.`)

			clustertest.StartSpareHosts(t, c.Supervisor, "document-spare")
			c.runCommand("", "shards", "drain", firstHost.Name, "--to", "document-spare")
			require.Equal(t, approximate, c.searchIndexed(queries, false, leased.LeaseToken))
			require.Equal(t, entry.Active.Id, c.waitForDefinition().Active.Id)

			writes := newModel().startLoad(c)
			c.waitForTrim(leased.Generation)
			writes.abandon()
			c.loseDisks()
			c.startRestored(c.runRestore(c.renameCluster("restored")))
			restored := c.waitForDefinition()
			require.Equal(t, entry.Active.Id, restored.Active.Id)
			require.Equal(t, exact, c.searchIndexed(queries, true, ""))
			answers := c.searchIndexed(queries, false, "")
			require.NotEqual(t, exact, answers)
			// On a busy machine, a periodic calibration may have chosen another effort.
			if effort := entry.Calibration.Effort; restored.Calibration.Effort == effort && c.waitForDefinition().Calibration.Effort == effort {
				require.Equal(t, approximate, answers)
			}
		})
	}
}
