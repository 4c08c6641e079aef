package simulation_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/cli"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/load"
	"github.com/bilmora/genpin/test/simulation"
)

func (e entityTest) writeFile(name, content string) string {
	path := filepath.Join(e.Platform.Directory, name)
	require.NoError(e.T, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// runLoad returns the result once it is published.
func (e entityTest) runLoad(arguments ...string) (result load.Result) {
	e.T.Helper()
	output, err := e.RunCommand("load --json "+strings.Join(arguments, " "), "")
	require.NoError(e.T, err)
	lines := strings.Split(strings.TrimSpace(output), "\n")
	require.NoError(e.T, json.Unmarshal([]byte(lines[len(lines)-1]), &result))
	e.requireRead(`{"walk": {"start_node_id": "ann"}, "session_token": %q}`, result.SessionToken)
	return result
}

// interruptLoad runs a load for duration, and requires that it has not finished by then.
func (e entityTest) interruptLoad(duration time.Duration, arguments ...string) {
	ctx, cancel := context.WithTimeout(cli.WithNetwork(e.T.Context(), e.Platform), duration)
	defer cancel()
	var output strings.Builder
	arguments = append([]string{"load", "--config", e.Supervisor.GetConfigPath()}, strings.Fields(strings.Join(arguments, " "))...)
	require.NotZero(e.T, cli.Run(ctx, arguments, nil, io.Discard, &output))
	require.Contains(e.T, output.String(), "repeat the command")
}

// readScore returns the values of the group "churn", or nil.
func (e entityTest) readScore(id string) map[string]any {
	for _, group := range e.requireRead(`{"features": {"entity_id": %q, "groups": ["churn"]}}`, id).Features {
		return group.Values.AsMap()
	}
	return nil
}

func (e entityTest) listItemIDs(store genpinv1.Store) (ids []string) {
	marker, err := e.Client.CreateSourceMarker(e.T.Context())
	require.NoError(e.T, err)
	require.NoError(e.T, e.Client.ListItems(e.T.Context(), store, marker, func(item *genpinv1.Item) error {
		ids = append(ids, item.Id)
		return nil
	}))
	return ids
}

func TestLoadAddsRowsAndReplacesAGroup(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		const flags = "--group churn --id c-{id}"
		require.EqualValues(e.T, 2, e.runLoad(e.writeFile("first.csv", "id,score,band\n1,0.5,low\n2,0.75,\n"), flags).RowCount)
		// These values alone would be an integer and a boolean.
		second := e.writeFile("second.jsonl", `{"id": 3, "score": 1, "band": true}`)
		e.runLoad(second, flags)
		require.Equal(e.T, map[string]any{"score": 0.75, "band": nil}, e.readScore("c-2"))
		require.Equal(e.T, map[string]any{"score": 1.0, "band": "true"}, e.readScore("c-3"))

		for content, expected := range map[string]string{
			"id,score,extra\n4,0.5,1\n5,high,1\n": `bad.csv:3: features "c-5": column "score"`,
			"id,score\n4,0.5\n,0.5\n":             "bad.csv:3: the row gives no item",
			"id,extra\n4,7\n5,\"1,200\"\n":        `bad.csv:3: column "extra" has a text here`,
			"id,score\n":                          "has no row",
			"key,score\n4,0.5\n":                  `the input has the columns ["key" "score"]`,
		} {
			_, err := e.RunCommand("load --replace "+flags+" "+e.writeFile("bad.csv", content), "")
			require.ErrorContains(e.T, err, expected)
			require.NotContains(e.T, err.Error(), "table public.")
		}
		output, err := e.RunCommand("schema", "")
		require.NoError(e.T, err)
		require.NotContains(e.T, output, "extra")
		require.Nil(e.T, e.readScore("c-4"))

		// The same input can be loaded again.
		for range 2 {
			e.appendEvents(`{"put_features": {"entity_id": "c-2", "group": "churn", "values": {"score": 0}}}`)
			e.runLoad(second, flags, "--replace")
			require.Nil(e.T, e.readScore("c-2"))
			require.Equal(e.T, 1.0, e.readScore("c-3")["score"])
		}
		require.Len(e.T, e.requireRead(`{"features": {"entity_id": "ann"}}`).Features, 1, "another group is unchanged")
	})
}

func TestLoadFillsEveryStoreAndReplacesDocuments(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		mappingFlag := "--mapping " + e.writeFile("mapping.yaml", `tables:
  - table: devices
    on_invalid: mark
    features: [{group: churn, id: "d-{id}", columns: [score], types: {score: int64}}]
    nodes: [{type: device, id: "d-{id}"}]
    edges: [{type: rents, source: "{owner}", target: "d-{id}"}]
  - table: articles
    documents: [{id: "faq-{id}", text: body, vector: embedding, labels: [tags]}]
`)
		devices := e.writeFile("devices.csv", "id,owner,score\n1,bob,7\n2,bob,0.5\n")
		require.EqualValues(e.T, 1, e.runLoad(devices, mappingFlag, "--table devices").InvalidValueCount)
		require.Len(e.T, e.requireRead(`{"walk": {"start_node_id": "bob", "edge_types": ["rents"]}}`).Walk.Steps, 2)
		require.Equal(e.T, 7.0, e.readScore("d-1")["score"])
		_, err := e.RunCommand("load --replace --table devices "+mappingFlag+" "+devices, "")
		require.ErrorContains(e.T, err, "exactly one feature group")
		_, err = e.RunCommand("load "+mappingFlag+" "+devices, "")
		require.ErrorContains(e.T, err, `["devices" "articles"]`)

		const article = `{"id": %d, "body": %q, "embedding": [1], "tags": ["a", "b"]}` + "\n"
		e.runLoad(e.writeFile("old.jsonl", fmt.Sprintf(article+article+article, 1, "same", 2, "old", 3, "gone")), mappingFlag, "--table articles")
		result := e.runLoad(e.writeFile("new.jsonl", fmt.Sprintf(article+article+article, 1, "same", 2, "new", 4, "added")),
			mappingFlag, "--table articles --replace")
		require.Equal(e.T, 1, result.DeletedCount)
		var texts []string
		for _, document := range e.requireRead(`{"documents": {"vector": [1], "filters": [{"name": "tags", "values": ["b"]}]}}`).Documents {
			texts = append(texts, document.Text)
			require.Equal(e.T, document.Text != "same", document.WrittenGeneration == result.Generation)
		}
		require.Equal(e.T, []string{"same", "new", "added"}, texts)
		require.Contains(e.T, e.listItemIDs(genpinv1.Store_STORE_DOCUMENT), "manual", "its id does not fit the template")
	})
}

func TestInterruptedLoadContinuesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	const rowCount = 6000
	// A staged part waits for at most a second, so a lower rate would not apply to one of 1,000 events.
	const eventsPerSecond = 1000
	options := simulation.Options{Configure: func(config *cluster.Config) { config.Outbox.BackfillEventsPerSecond = eventsPerSecond }}
	simulation.Run(t, options, func(c *simulation.Cluster) {
		e := entityTest{c}
		content := []byte("id,score\n")
		for id := range rowCount {
			content = fmt.Appendf(content, "%d,1\n", id)
		}
		path := e.writeFile("rows.csv", string(content))
		mappingPath := e.writeFile("mapping.yaml", `tables: [{table: t, documents: [{id: "{id}", text: score}]}]`)
		for store, flags := range []string{featureStore: "--group churn --id {id}", genpinv1.Store_STORE_DOCUMENT: "--mapping " + mappingPath} {
			if flags == "" {
				continue
			}
			e.interruptLoad(3500*time.Millisecond, path, flags, "--replace")
			c.CutPower("all")
			c.Start("all")
			c.WaitUntilServing("all")
			require.Empty(c.T, e.listItemIDs(genpinv1.Store(store)))
			startTime := time.Now()
			require.EqualValues(c.T, rowCount, e.runLoad(path, flags, "--replace").RowCount)
			require.Less(c.T, time.Since(startTime), rowCount/eventsPerSecond*time.Second*3/4, "it has begun again")
			require.Len(c.T, e.listItemIDs(genpinv1.Store(store)), rowCount)
		}
	})
}

const documentMapping = `tables: [{table: t, documents: [{id: "{id}", text: text}]}]`

// formatDocuments returns a CSV file that gives the ids below count the same text.
func formatDocuments(count int, text string) string {
	content := []byte("id,text\n")
	for id := range count {
		content = fmt.Appendf(content, "%d,%s\n", id, text)
	}
	return string(content)
}

func (e entityTest) readDocumentText(id string) string {
	documents := e.requireRead(`{"documents": {"ids": [%q]}}`, id).Documents
	require.Len(e.T, documents, 1)
	return documents[0].Text
}

func TestLaterRowWinsIfItEqualsTheStoredDocument(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		flags := "--replace --mapping " + e.writeFile("mapping.yaml", documentMapping)
		e.runLoad(e.writeFile("first.csv", "id,text\n0,stored\n1,stored\n"), flags)
		// One id is repeated in its batch, and the other in a later one.
		content := strings.Replace(formatDocuments(1500, "earlier"), "\n2,", "\n0,stored\n2,", 1) + "1,stored\n"
		e.runLoad(e.writeFile("second.csv", content), flags)
		require.Equal(e.T, "stored", e.readDocumentText("0"))
		require.Equal(e.T, "stored", e.readDocumentText("1"))
	})
}

func TestReplacementDeletesTheDocumentsOfItsTemplateOnly(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		flags := "--replace --mapping " + e.writeFile("mapping.yaml", `tables:
  - {table: articles, documents: [{id: "doc-{id}", text: text}]}
  - {table: questions, documents: [{id: "doc-faq-{id}", text: text}]}
`)
		e.runLoad(e.writeFile("first.csv", "id,text\n1,kept\n2b,retracted\n"), flags, "--table questions")
		path := e.writeFile("second.csv", "id,text\n1,kept\n")
		require.Equal(e.T, 1, e.runLoad(path, flags, "--table questions").DeletedCount, "the remaining ids are all integers")

		_, err := e.RunCommand("load --table articles "+flags+" "+e.writeFile("articles.csv", "id,text\nx,y\n"), "")
		require.ErrorContains(e.T, err, `could delete documents "doc-faq-{id}" of table public.questions`)
		require.Equal(e.T, "kept", e.readDocumentText("doc-faq-1"))
	})
}

func runSlowLoadTest(t *testing.T, scenario func(entityTest)) {
	t.Parallel()
	options := simulation.Options{Configure: func(config *cluster.Config) { config.Outbox.BackfillEventsPerSecond = 1000 }}
	simulation.Run(t, options, func(c *simulation.Cluster) { scenario(entityTest{c}) })
}

func TestRepeatedLoadRestoresDocumentsThatHaveChangedSinceItsInterruption(t *testing.T) {
	runSlowLoadTest(t, func(e entityTest) {
		flags := "--replace --mapping " + e.writeFile("mapping.yaml", documentMapping)
		e.runLoad(e.writeFile("first.csv", formatDocuments(2, "file")), flags)
		path := e.writeFile("interrupted.csv", formatDocuments(6000, "file"))
		e.interruptLoad(3500*time.Millisecond, path, flags)
		e.runLoad(e.writeFile("other.csv", formatDocuments(1, "other")), flags)
		e.runLoad(path, flags)
		require.Equal(e.T, "file", e.readDocumentText("0"))
		require.Equal(e.T, "file", e.readDocumentText("1"))
	})
}

func TestLoadNamesTheCommandThatCancelsAnAbandonedOne(t *testing.T) {
	runSlowLoadTest(t, func(e entityTest) {
		const flags = "--replace --group churn --id {id}"
		e.interruptLoad(3*time.Second, e.writeFile("abandoned.csv", formatDocuments(6000, "abandoned")), flags)
		_, err := e.Client.BeginBackfill(e.T.Context(), genpinv1.Store_STORE_FEATURE, "other")
		require.Error(e.T, err)
		_, command, hasCommand := strings.Cut(err.Error(), "`genpin ")
		require.True(e.T, hasCommand, err)
		_, err = e.RunCommand(strings.NewReplacer("`", "", `"`, "").Replace(command), "")
		require.NoError(e.T, err)
		e.runLoad(e.writeFile("corrected.csv", formatDocuments(1, "corrected")), flags)
		require.Equal(e.T, "corrected", e.readScore("0")["text"])
	})
}

// phaseObserver is a load.Progress that reports only the phases.
type phaseObserver func(activity string)

func (o phaseObserver) BeginPhase(activity string, _ int64) { o(activity) }
func (phaseObserver) AddRows(int)                           {}
func (phaseObserver) Warn(string)                           {}

func TestLoadSavesNoRowThatHasChangedSinceItsCheck(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		original := formatDocuments(2500, "checked")
		path := e.writeFile("rows.csv", original)
		mappingPath := e.writeFile("mapping.yaml", `tables: [{table: t, features: [{group: churn, id: "{id}", columns: [text]}]}]`)
		tables, err := mapping.Load(mappingPath)
		require.NoError(e.T, err)
		_, err = load.Run(e.T.Context(), load.Options{
			Client: e.Client, CallTimeout: time.Minute, Locations: []string{path}, IsReplacement: true,
			SelectMapping: func([]string) (*mapping.Table, error) { return tables.Tables[0], nil },
			Progress: phaseObserver(func(activity string) {
				if activity == "loading" {
					// Its writer has not finished the last row.
					e.writeFile("rows.csv", formatDocuments(2499, "changed")+`2499,"cha`)
				}
			}),
		})
		require.Error(e.T, err)
		e.runLoad(e.writeFile("rows.csv", original), "--replace --mapping", mappingPath)
		require.Equal(e.T, "checked", e.readScore("0")["text"])
	})
}
