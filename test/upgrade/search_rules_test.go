package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const timePredicate = `{"property": "at", "operator": "OPERATOR_AT_LEAST", "type": "VALUE_TYPE_TIME", "values": ["2000-01-01"]}`

// searchRuleCases has reads whose ids format version 5 has changed.
var searchRuleCases = []struct{ request, idsInFormat4, ids string }{
	{`"documents": {"text": "404 galaxy", "owner_id": "ann"}`, "plain", "extended own plain"},
	{`"documents": {"text": "Galaxy™"}`, "extended", "extended plain"},
	{`"documents": {"text": "sim", "owner_id": "ann", "predicate": ` + timePredicate + `}`, "plain", "own extended plain"},
	{`"documents": {"vector": [1], "owner_id": "ann", "predicate": ` + timePredicate + `}`, "plain", "own extended plain"},
	{`"walk": {"start_node_id": "ann", "edge_types": ["to"], "filters": [{"hop": 1, "node": ` + timePredicate + `}]}`, "plain", "extended plain"},
	// The gateway evaluates a filter of this size.
	{`"walk": {"start_node_id": "ann", "edge_types": ["to"], "filters": [{"hop": 1, "edge": {"any_of": [` + timePredicate +
		`, {"property": "at", "operator": "OPERATOR_EQUAL", "values": ["` + strings.Repeat("a", 1000) + `", "` + strings.Repeat("b", 1000) +
		`", "` + strings.Repeat("c", 1000) + `"]}]}}]}`, "plain", "extended plain"},
}

func TestGenerationKeepsTheSearchRulesOfItsFormat(t *testing.T) {
	t.Parallel()
	c := &format4Cluster{T: t, installedPath: filepath.Join(t.TempDir(), "genpin")}
	installBinary(t, c.installedPath, buildRelease(t, format4ReleaseCommit).binary)
	c.config = nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 1, CoordinatorCount: 1, GatewayCount: 1})
	c.config.Checkpoint.Interval = time.Second
	c.processes = clustertest.Start(t, c.config, supervisor.Options{Binary: c.installedPath})
	c.connectClient()
	c.runCommand(`{"documents": {"dimension": 1, "metric": "METRIC_INNER_PRODUCT"}, "keywords": {}}`, "schema", "extend", "-")
	c.runCommand(fmt.Sprintf(`{"put_document": {"id": "plain", "text": "A SIM for the Galaxy, and some more words to make it the longest", "vector": [1], %[1]s}}
{"put_document": {"id": "extended", "text": "SIM: エラー404 Galaxy™", "vector": [2], %[2]s}}
{"put_own_document": {"owner_id": "ann", "document": {"id": "own", "text": "SIM Galaxy™", "vector": [3], %[2]s}}}
{"put_node": {"id": "ann", "type": "customer"}}
{"put_node": {"id": "plain", "type": "device", %[1]s}}
{"put_node": {"id": "extended", "type": "device", %[2]s}}
{"put_edge": {"source_id": "ann", "type": "to", "target_id": "plain", %[1]s}}
{"put_edge": {"source_id": "ann", "type": "to", "target_id": "extended", %[2]s}}
`, `"properties": {"at": "2016-12-31T23:59:59Z"}`, `"properties": {"at": "2016-12-31T23:59:60Z"}`), "append")
	waitUntil(t, "the statistics are active", c.hasActiveIndex)
	leaseToken := c.readFields(`"documents": {"ids": ["plain"]}` + c.formatNewSession()).LeaseToken
	created, err := c.client.CreateSnapshot(t.Context(), "released", leaseToken, time.Hour)
	require.NoError(t, err)
	snapshot := fmt.Sprintf(`, "lease_token": %q`, created.LeaseToken)
	var released storedAnswers
	for _, test := range searchRuleCases {
		released = append(released, c.readFields(test.request+snapshot))
		require.Equal(t, test.idsInFormat4, formatIDs(released[len(released)-1]), test.request)
	}

	installBinary(t, c.installedPath, clustertest.GetBinary(t))
	// The second start loads a state that has the format version already.
	for range 2 {
		killAll(t, c.processes)
		require.NoError(t, c.processes.StartAll())
		waitForFormatVersion(t, c.processes, format.Current)
		session := c.formatNewSession()
		for index, test := range searchRuleCases {
			require.Equal(t, test.ids, formatIDs(c.readFields(test.request+session)), test.request)
			actual := c.readFields(test.request + snapshot)
			require.EqualExportedValues(t, released[index].Documents, actual.Documents, test.request)
			require.EqualExportedValues(t, released[index].Walk.GetSteps(), actual.Walk.GetSteps(), test.request)
		}
	}
}

// formatNewSession returns the field of a request that makes it read a new generation.
func (c *format4Cluster) formatNewSession() string {
	receipt := c.runCommand(`{"put_node": {"id": "other", "type": "other"}}`, "append", "--json")
	return fmt.Sprintf(`, "session_token": %q`, decodeTokens(c.T, receipt).SessionToken)
}

// readFields repeats the GetContextRequest with these JSON fields until it succeeds.
func (c *format4Cluster) readFields(fields string) (response *genpinv1.GetContextResponse) {
	request := &genpinv1.GetContextRequest{}
	require.NoError(c, protojson.Unmarshal([]byte("{"+fields+"}"), request))
	waitUntil(c.T, "the read succeeds", func() bool {
		ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
		defer cancel()
		var err error
		if response, err = c.client.GetContext(ctx, request); err != nil {
			c.Log(err)
		}
		return err == nil
	})
	return response
}

func formatIDs(response *genpinv1.GetContextResponse) string {
	var ids []string
	for _, document := range response.Documents {
		ids = append(ids, document.Id)
	}
	for _, step := range response.Walk.GetSteps() {
		ids = append(ids, step.Target.Id)
	}
	return strings.Join(ids, " ")
}
