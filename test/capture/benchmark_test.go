package capture_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// BenchmarkCapture measures events per second from the start of capture until the last row is readable, on a
// cluster of the default shape. The rows are committed beforehand, so the application's commit rate is no limit.
func BenchmarkCapture(b *testing.B) {
	var featureColumns []string
	for index := range 16 {
		featureColumns = append(featureColumns, fmt.Sprintf("f%d float8 DEFAULT random()", index))
	}
	const (
		features = `features: [{group: usage, id: "row-{id}", columns: all}]`
		graph    = `, nodes: [{type: device, id: "row-{id}", properties: [model]}], edges: [{type: owns, source: "row-{owner_id}", target: "row-{id}"}]`
	)
	mixedColumns := strings.Join(featureColumns, ", ") + ", model text DEFAULT 'model ' || random(1, 99), owner_id int DEFAULT 1 + 100000 * random() ^ 3"
	for _, workload := range []struct {
		name, columns, mappings               string
		rowCount, rowsPerCommit, eventsPerRow int
		isCopy                                bool
	}{
		{"copy", mixedColumns, features + graph, 500_000, 10_000, 3, true},
		{"10_rows_per_commit", mixedColumns, features + graph, 500_000, 10, 3, false},
		{"1_event_per_commit", strings.Join(featureColumns, ", "), features, 1_000_000, 1, 1, false},
		{"documents", "body text DEFAULT repeat(md5(random()::text), 16), embedding vector(384) DEFAULT new_embedding()",
			`features: [{group: usage, id: "row-{id}", columns: [id]}], documents: [{id: "row-{id}", text: body, vector: embedding}]`, 100_000, 10, 2, false},
	} {
		b.Run(workload.name, func(b *testing.B) {
			b.StopTimer()
			f := newFixture(b, fixtureOptions{shape: cluster.DefaultShape, isClosed: workload.isCopy, settings: []string{"synchronous_commit=off"}}, `
				CREATE FUNCTION new_embedding() RETURNS vector LANGUAGE sql AS 'SELECT array_agg(random())::vector FROM generate_series(1, 384)';
				CREATE TABLE items (id serial PRIMARY KEY, `+workload.columns+`); ALTER TABLE items REPLICA IDENTITY FULL`)
			mappingText := "tables: [{table: items, " + workload.mappings + "}]"
			if !workload.isCopy {
				empty := f.startCapture(mappingText)
				empty.waitForSource()
				empty.stop()
			}
			rowCount := b.N * workload.rowCount
			f.executeSQL(fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP INSERT INTO items SELECT FROM generate_series(1, %d); COMMIT; END LOOP; END $$",
				rowCount/workload.rowsPerCommit, workload.rowsPerCommit), "CHECKPOINT")
			if !workload.isCopy { // The rate at which PostgreSQL alone decodes the slot is the upper bound.
				startTime := time.Now()
				f.queryText("SELECT count(*) FROM pg_logical_slot_peek_binary_changes($slot, NULL, NULL, 'proto_version', '1', 'publication_names', 'genpin')")
				b.ReportMetric(float64(rowCount)/time.Since(startTime).Seconds(), "source_rows/s")
			}
			b.StartTimer()
			f.options.OpenCluster = true
			f.startCapture(mappingText)
			request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: fmt.Sprint("row-", rowCount)}}
			f.waitUntil("the last row is readable", func() bool {
				response, _ := f.client.GetContext(b.Context(), request)
				return len(response.GetFeatures()) > 0
			})
			b.StopTimer()
			b.ReportMetric(float64(rowCount*workload.eventsPerRow)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
