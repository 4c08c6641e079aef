package simulation_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

type keywordTest struct{ entityTest }

func runKeywordTest(t *testing.T, engine cluster.Engine, scenario func(keywordTest)) {
	t.Parallel()
	configure := func(config *cluster.Config) {
		config.Stores.Document.Engine = engine
		config.LeaseTTL = time.Minute
	}
	simulation.Run(t, simulation.Options{Configure: configure}, func(c *simulation.Cluster) {
		k := keywordTest{entityTest{c}}
		c.WaitForOutput("schema extend -", `{"documents": {"dimension": 1, "metric": "METRIC_INNER_PRODUCT"}}`, "")
		k.appendEvents(
			`{"put_document": {"id": "code", "text": "Error E-4012: the SIM is locked", "vector": [1], "labels": ["model=x"]}}`,
			`{"put_document": {"id": "parts", "text": "Plan E costs 4012 points a month", "vector": [2], "labels": ["model=y"]}}`,
			`{"put_document": {"id": "roaming", "text": "The SIM supports roaming", "vector": [3], "properties": {"year": 2026}}}`,
			`{"put_document": {"id": "unembedded", "text": "Unlock the SIM"}}`,
			`{"mark_invalid": {"store": "STORE_DOCUMENT", "item": {"id": "invalid"}, "cause": "SIM"}}`,
			`{"put_own_document": {"owner_id": "ann", "document": {"id": "roaming", "text": "The SIM supports roaming", "vector": [4]}}}`)
		scenario(k)
	})
}

// addKeywords returns once statistics are active.
func (k keywordTest) addKeywords() {
	k.WaitForOutput("schema extend -", `{"keywords": {}}`, "keywords")
	k.waitForStatistics(1)
}

func (k keywordTest) waitForStatistics(minRowCount uint64) {
	k.WaitUntil(time.Minute, func(ctx context.Context) error {
		status, err := k.Client.GetStatus(ctx)
		if indexes := status.GetIndexes(); len(indexes) == 0 || indexes[0].Entry.GetActive().GetRowCount() < minRowCount {
			return fmt.Errorf("the indexes are %v: %w", indexes, err)
		}
		return nil
	})
	k.appendEvents(`{"put_node": {"id": "ann", "type": "customer"}}`)
}

// search takes the fields of a DocumentQuery.
func (k keywordTest) search(fields string) *genpinv1.GetContextResponse {
	k.T.Helper()
	return k.requireRead(`{"documents": {%s}}`, fields)
}

func formatHits(response *genpinv1.GetContextResponse) string {
	var names []string
	for _, document := range response.Documents {
		names = append(names, strings.TrimPrefix(document.OwnerId+"/"+document.Id, "/"))
	}
	return strings.Join(names, " ")
}

func TestTextRanksAloneAndWithAVector(t *testing.T) {
	runKeywordTest(t, cluster.EngineMemory, func(k keywordTest) {
		before := k.search(`"vector": [1]`)
		_, err := k.read(`{"documents": {"text": "SIM"}}`)
		require.ErrorContains(k.T, err, "the schema has no keywords")
		k.addKeywords()
		_, err = k.read(`{"documents": {"text": "SIM"}, "lease_token": %q}`, before.LeaseToken)
		require.ErrorContains(k.T, err, "the schema has no keywords")

		for fields, expected := range map[string]string{
			`"text": "e-4012"`:         "code parts",
			`"text": "sim"`:            "unembedded roaming code",
			`"text": "sim", "k": 1`:    "unembedded",
			`"text": "the 4012 error"`: "code parts unembedded roaming",
			`"text": "absent ?"`:       "",
			`"text": "?"`:              "",
			`"text": "sim e", "filters": [{"name": "model", "values": ["y"]}]`:                "parts",
			`"text": "sim", "predicate": {"property": "year", "operator": "OPERATOR_EXISTS"}`: "roaming",
			`"text": "sim", "owner_id": "ann"`:                                                "unembedded ann/roaming roaming code",
			`"text": "locked", "owner_id": "ann", "omit_text": true`:                          "code",
			`"text": "E-4012", "vector": [1]`:                                                 "code parts roaming",
			`"text": "unlock", "vector": [1], "k": 2`:                                         "roaming unembedded",
			`"text": "roaming", "vector": [-1], "owner_id": "ann", "k": 3`:                    "roaming code ann/roaming",
		} {
			response := k.search(fields)
			require.Equal(k.T, expected, formatHits(response), fields)
			require.EqualValues(k.T, 1, response.InvalidDocumentCount, fields)
		}

		withOwner := k.search(`"text": "roaming", "owner_id": "ann"`)
		require.Equal(k.T, withOwner.Documents[0].Score, withOwner.Documents[1].Score, "own documents use the same statistics")
		require.Zero(k.T, withOwner.MissingVectorCount)
		fused := k.search(`"text": "E-4012", "vector": [1]`)
		require.InDelta(k.T, 1.0/61+1.0/63, fused.Documents[0].Score, 1e-7)
		require.Equal(k.T, "Error E-4012: the SIM is locked", fused.Documents[0].Text)
		require.EqualValues(k.T, 1, fused.MissingVectorCount)
		k.WaitForOutput("read --text E-4012", "", "the SIM is locked")

		_, err = k.read(`{"documents": {"text": "sim", "ids": ["code"]}}`)
		require.Equal(k.T, apierror.InvalidArgument, apierror.GetReason(err))
		_, err = k.read(`{"documents": {"text": %q}}`, strings.Repeat("a", 1<<15))
		require.Equal(k.T, apierror.LimitExceeded, apierror.GetReason(err))
	})
}

func TestLeasedTextSearchOutlastsWritesStatisticsAndRestarts(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			runKeywordTest(t, engine, func(k keywordTest) {
				k.addKeywords()
				const query = `"text": "sim roaming", "owner_id": "ann"`
				responses := []*genpinv1.GetContextResponse{k.search(query)}
				events := []string{`{"retract_document": {"id": "code"}}`, `{"put_document": {"id": "roaming", "text": "Renamed"}}`}
				for index := range 30 {
					events = append(events, fmt.Sprintf(`{"put_document": {"id": "%d", "text": "roaming in country %[1]d"}}`, index))
				}
				k.appendEvents(events...)
				responses = append(responses, k.search(query))
				k.waitForStatistics(20)
				responses = append(responses, k.search(query))
				require.NotContains(k.T, formatHits(responses[2]), "code")
				require.NotEqual(k.T, responses[1].Documents[0].Score, responses[2].Documents[0].Score, "the statistics have changed")

				requireRepeats := func() {
					for _, earlier := range responses {
						repeated := k.requireRead(`{"documents": {%s}, "lease_token": %q}`, query, earlier.LeaseToken)
						require.EqualExportedValues(k.T, earlier.Documents, repeated.Documents)
					}
				}
				// One replica replays its log and builds the index again, and the other loads a copy.
				for _, erasesDisk := range []bool{false, true} {
					k.Kill("document-0-0")
					requireRepeats()
					if erasesDisk {
						k.EraseDisks("document-0-0")
					}
					k.Start("document-0-0")
					k.WaitUntilServing("document-0-0")
					time.Sleep(4 * time.Second)
					k.Kill("document-0-1")
					requireRepeats()
					k.Start("document-0-1")
					k.WaitUntilServing("document-0-1")
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}
