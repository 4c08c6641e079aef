package capture_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
)

const (
	scoresSQL     = "CREATE TABLE scores (id int PRIMARY KEY, score float8); INSERT INTO scores VALUES (1, 1);"
	scoresMapping = "tables:\n- table: scores\n  features: [{group: risk, id: 'c-{id}', columns: [score]}]\n"

	stoppingScoresMapping = scoresMapping + "  on_invalid: stop\n"
)

func newScore(score any) map[string]any { return map[string]any{"score": score} }

// startScores returns a capture that has copied the table scores.
func startScores(t *testing.T, mappingText string) *runningCapture {
	t.Parallel()
	c := newFixture(t, fixtureOptions{}, scoresSQL).startCapture(mappingText)
	c.waitForSource()
	return c
}

func TestTransactionsArriveOnceAndInCommitOrder(t *testing.T) {
	c := startScores(t, scoresMapping)
	first, second := c.connect(), c.connect()
	_, err := first.Exec(t.Context(), "BEGIN; INSERT INTO scores VALUES (2, 2)")
	require.NoError(t, err)
	_, err = second.Exec(t.Context(), "UPDATE scores SET score = 10 WHERE id = 1")
	require.NoError(t, err)
	c.waitForSource()
	assert.Equal(t, newScore(10.0), c.readFeatures("c-1"))
	assert.Nil(t, c.readFeatures("c-2"))

	// The open transaction's first change is before the checkpoint.
	c.stop()
	_, err = first.Exec(t.Context(), `UPDATE scores SET score = 20 WHERE id = 1;
		SAVEPOINT s; INSERT INTO scores VALUES (3, 3); ROLLBACK TO s; COMMIT`)
	require.NoError(t, err)
	_, err = second.PgConn().CopyFrom(t.Context(), strings.NewReader("4\t4\n5\t\\N\n"), "COPY scores FROM STDIN")
	require.NoError(t, err)
	c = c.startCapture(scoresMapping)
	c.waitForSource()

	readWrittenGeneration := func() uint64 {
		return c.read(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "c-4"}}).Features[0].WrittenGeneration
	}
	writtenGeneration := readWrittenGeneration()

	// A crash moves the slot back to its last checkpoint. A clean shutdown waits for capture's confirmation.
	c.server.Restart()
	c.waitForSource()
	c.server.Stop()
	c.server.Restart()
	c.waitForSource()
	for id, expected := range map[string]map[string]any{"c-1": newScore(20.0), "c-2": newScore(2.0), "c-3": nil, "c-4": newScore(4.0), "c-5": newScore(nil)} {
		assert.Equal(t, expected, c.readFeatures(id), id)
	}
	assert.Equal(t, writtenGeneration, readWrittenGeneration(), "no commit was saved twice")

	// waitForSource needs idle progress here, and the next start must not take that for a gap.
	c.executeSQL("CREATE TABLE unmapped AS SELECT generate_series(1, 1000)")
	c.waitForSource()
	c.stop()
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, 1, c.countCopies())
	assert.Equal(t, writtenGeneration, readWrittenGeneration(), "a restart of capture saved no commit again")
}

func TestTypesAreTheSameInTheCopyAndTheSlot(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	const values = `true, 9007199254740993, 0.1, 12.50, 7, '', '2030-01-02 03:04:05+02', '{"a,b",NULL,"c\"d"}', '{1,2}', '{"a": [1]}', NULL`
	f := newFixture(t, fixtureOptions{settings: []string{"timezone=Etc/GMT-9", "datestyle=German", "extra_float_digits=-5"}}, `
		CREATE SCHEMA "My Schema"; CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE "My Schema"."odd""; name" ("Id" int PRIMARY KEY, flag bool, big int8, ratio real, price numeric, quantity positive,
			"select" text, created timestamptz, tags text[], sizes positive[], details jsonb, absent int, doubled int GENERATED ALWAYS AS (2 * quantity) STORED);
		ALTER TABLE "My Schema"."odd""; name" REPLICA IDENTITY FULL;
		INSERT INTO "My Schema"."odd""; name" VALUES (1, `+values+`)`)
	c := f.startCapture(`
name: 1_stream
tables:
- schema: My Schema
  table: 'odd"; name'
  features: [{group: g, id: "{Id}", columns: all, rename: {Id: id}}]
  nodes: [{type: row, id: "{Id}", properties: all, rename: {Id: id}}]`)
	c.waitForSource()
	f.executeSQL(`INSERT INTO "My Schema"."odd""; name" VALUES (2, `+values+`)`, `UPDATE "My Schema"."odd""; name" SET flag = true WHERE "Id" = 2`)
	c.waitForSource()
	for index, id := range []string{"1", "2"} {
		expected := map[string]any{
			"id": float64(index + 1), "flag": true, "big": "9007199254740993", "ratio": 0.1, "price": 12.5, "quantity": 7.0, "select": "", "doubled": 14.0,
			"created": "2030-01-02 01:04:05+00", "tags": `{"a,b",NULL,"c\"d"}`, "sizes": "{1,2}", "details": `{"a": [1]}`, "absent": nil,
		}
		assert.Equal(t, expected, f.readFeatures(id))
		delete(expected, "absent")
		expected["tags"], expected["sizes"], expected["details"] = []any{"a,b", nil, `c"d`}, []any{1.0, 2.0}, map[string]any{"a": []any{1.0}}
		assert.Equal(t, expected, f.readWalk(id).Start.Properties.AsMap())
	}
}

func TestKeysAndEndpointsChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TABLE customers (id int PRIMARY KEY, score float8);
		CREATE TABLE devices (id int PRIMARY KEY, customer_id int REFERENCES customers ON UPDATE CASCADE);
		ALTER TABLE devices REPLICA IDENTITY FULL;
		INSERT INTO customers VALUES (1, 1), (2, 2); INSERT INTO devices VALUES (1, 1), (2, 1), (3, NULL), (4, 1), (5, 1)`)
	c := f.startCapture(`
tables:
- table: customers
  features: [{group: risk, id: "c-{id}", columns: [score]}]
  nodes: [{type: customer, id: "c-{id}"}]
- table: devices
  nodes: [{type: device, id: "d-{id}"}]
  edges: [{type: owns, source: "c-{customer_id}", target: "d-{id}"}]`)
	c.waitForSource()
	assert.Equal(t, []string{"d-1", "d-2", "d-4", "d-5"}, listTargets(f.readWalk("c-1", "owns")))
	f.executeSQL("UPDATE devices SET customer_id = 2 WHERE id IN (1, 3)", "UPDATE devices SET customer_id = NULL WHERE id = 2",
		"DELETE FROM devices WHERE id = 4; INSERT INTO devices VALUES (4, NULL)", "UPDATE customers SET id = 3 WHERE id = 2")
	c.waitForSource()
	assert.Equal(t, []string{"d-5"}, listTargets(f.readWalk("c-1", "owns")))
	assert.Equal(t, []string{"d-1", "d-3"}, listTargets(f.readWalk("c-3", "owns")))
	assert.Nil(t, f.readWalk("c-2").GetStart())
	assert.Nil(t, f.readFeatures("c-2"))
	assert.Equal(t, newScore(2.0), f.readFeatures("c-3"))
}

func TestUnchangedToastValuesAreKept(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TABLE articles (id int PRIMARY KEY, body text, embedding vector(1536), models text[], is_public bool, view_count int);
		ALTER TABLE articles REPLICA IDENTITY FULL;
		INSERT INTO articles VALUES (1, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i), array_fill(1, '{1536}'), '{a}', true, 0),
			(2, 'not embedded yet', NULL, NULL, NULL, 0)`)
	require.Equal(t, "true", f.queryText(`SELECT pg_column_toast_chunk_id(body) IS NOT NULL AND pg_column_toast_chunk_id(embedding) IS NOT NULL FROM articles WHERE id = 1`))
	c := f.startCapture(`tables: [{table: articles, documents: [{id: "a-{id}", text: body, vector: embedding, labels: [models, is_public], rename: {models: model}}]}]`)
	c.waitForSource()
	f.executeSQL("UPDATE articles SET id = 3, models = '{b,NULL,c}' WHERE id = 1")
	c.waitForSource()
	query := slices.Repeat([]float32{1}, 1536)
	documents := f.readDocuments(query)
	require.Len(t, documents, 1)
	assert.Equal(t, "a-3", documents[0].Id)
	assert.Equal(t, f.queryText("SELECT body FROM articles WHERE id = 3"), documents[0].Text)
	assert.ElementsMatch(t, []string{"model=b", "model=c", "is_public=true"}, documents[0].Labels)
	assert.InDelta(t, 1, documents[0].Score, 1e-6)

	f.executeSQL("UPDATE articles SET view_count = 1")
	c.waitForSource()
	assert.Equal(t, documents[0].WrittenGeneration, f.readDocuments(query)[0].WrittenGeneration, "no mapped column changed")
	f.executeSQL("UPDATE articles SET embedding = NULL")
	c.waitForSource()
	assert.Empty(t, f.readDocuments(query))
}

func TestColumnsAreAddedRetypedAndDropped(t *testing.T) {
	const allColumns = "tables:\n- table: scores\n  features: [{group: risk, id: 'c-{id}', columns: all}]\n"
	c := startScores(t, allColumns)
	c.executeSQL("ALTER TABLE scores ADD level int DEFAULT 7")
	c.waitForSource()
	assert.Equal(t, map[string]any{"id": 1.0, "score": 1.0, "level": 7.0}, c.readFeatures("c-1"))

	c.executeSQL("UPDATE scores SET level = 3; ALTER TABLE scores ALTER level TYPE float8; INSERT INTO scores VALUES (3, 3, 0.5)")
	c.requireStop("table public.scores", "is float64, but its feature is int64", "rename")
	assert.Equal(t, 7.0, c.readFeatures("c-1")["level"])
	c.stop()
	renamed := strings.Replace(allColumns, "all", "[score, level], rename: {level: rank}", 1)
	c = c.startCapture(renamed)
	c.waitForSource()
	assert.Equal(t, map[string]any{"score": 1.0, "rank": 3.0}, c.readFeatures("c-1"))
	assert.Equal(t, map[string]any{"score": 3.0, "rank": 0.5}, c.readFeatures("c-3"))

	c.stop()
	c.executeSQL("ALTER TABLE scores DROP level", "INSERT INTO scores VALUES (4, 4)")
	c.startCapture(renamed).requireFailure("mapping.yaml:2: table public.scores", `column "level" does not exist`)
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), c.readFeatures("c-1"))
	assert.Equal(t, newScore(4.0), c.readFeatures("c-4"))
}

func TestInvalidValueStopsWithoutLosingACommit(t *testing.T) {
	c := startScores(t, stoppingScoresMapping)
	c.executeSQL("INSERT INTO scores VALUES (2, 2)", "INSERT INTO scores VALUES (3, 3); UPDATE scores SET score = 'NaN' WHERE id = 1", "INSERT INTO scores VALUES (4, 4)")
	c.requireStop("table public.scores", "c-1", "NaN", "on_invalid: stop")
	c.stop()
	c.startCapture(stoppingScoresMapping).requireFailure("table public.scores", `"c-1"`, `column "score"`, "NaN")
	assert.Equal(t, newScore(2.0), c.readFeatures("c-2"))
	assert.Nil(t, c.readFeatures("c-3"))
	_, err := c.readBounded(time.Second)
	assert.ErrorContains(t, err, streamName)

	c.startCapture(scoresMapping + "  on_invalid: omit").waitForSource()
	assert.Equal(t, map[string]any{}, c.readFeatures("c-1"))
	assert.Equal(t, newScore(3.0), c.readFeatures("c-3"))
	assert.Equal(t, newScore(4.0), c.readFeatures("c-4"))
	assert.Contains(t, c.log.String(), "omitted an invalid value")
}

// Neither leaves a flushed commit at the end of the WAL.
func TestProgressCoversAsynchronousCommitsAndOpenTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_commit=off", "wal_writer_delay=10s"}}, scoresSQL)
	f.startCapture(scoresMapping).waitForSource()
	f.executeSQL("UPDATE scores SET score = 2")
	_, err := f.connect().Exec(t.Context(), "BEGIN; INSERT INTO scores VALUES (2, 2)")
	require.NoError(t, err)
	f.waitUntilFresh()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

func TestTruncateRemovesRowsThatItsSnapshotDoesNotSee(t *testing.T) {
	c := startScores(t, scoresMapping)
	job := c.connect()
	_, err := job.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	require.NoError(t, err)
	c.executeSQL("INSERT INTO scores VALUES (2, 2)")
	_, err = job.Exec(t.Context(), "TRUNCATE scores; COMMIT")
	require.NoError(t, err)
	c.executeSQL("INSERT INTO scores VALUES (3, 3)")
	c.waitForSource()
	c.requireSameIDs()
}

func TestCorrectedMappingContinuesAfterARenamedIDColumn(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.executeSQL("UPDATE scores SET score = 2; ALTER TABLE scores RENAME id TO renamed; UPDATE scores SET score = 3")
	c.requireStop("does not exist; correct or remove it")
	c.stop()
	c.startCapture(strings.Replace(scoresMapping, "{id}", "{renamed}", 1)).waitForSource()
	assert.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

func TestUnmappedTableWithoutColumnsIsIgnored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE no_columns (); CREATE PUBLICATION genpin FOR ALL TABLES")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("INSERT INTO no_columns DEFAULT VALUES", "UPDATE scores SET score = 2")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, 1, f.countCopies())
}

func TestInvalidBytesInAnUnmappedColumnDoNotStopCapture(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0")
	f.server.URL = strings.Replace(f.server.URL, "/postgres?", "/legacy?", 1)
	f.options.SourceURL = f.server.URL
	f.executeSQL(scoresSQL + "ALTER TABLE scores ADD note text")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL(`UPDATE scores SET score = 2, note = convert_from('\xff', 'SQL_ASCII')`)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// No row needs an update by hand, whatever the table's triggers, and also for an item of key columns only.
func TestNewMappingGivesItemsForUnchangedRows(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.executeSQL(`ALTER TABLE scores ADD updated timestamptz;
		CREATE FUNCTION set_updated() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated = clock_timestamp(); RETURN NEW; END';
		CREATE TRIGGER set_updated BEFORE UPDATE ON scores FOR EACH ROW EXECUTE FUNCTION set_updated();
		ALTER TABLE scores ALTER score TYPE float8 USING 2`)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	c.stop()
	c.startCapture(scoresMapping + "  nodes: [{type: customer, id: 'c-{id}'}]").waitForSource()
	assert.Equal(t, "customer", c.readWalk("c-1").GetStart().GetType())
}

func TestUnmappedTextColumnDoesNotStopCapture(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE plans (id int PRIMARY KEY, name varchar(400), fee numeric(6, 2)); INSERT INTO plans VALUES (1, 'basic', 1)")
	c := f.startCapture("tables: [{table: plans, features: [{group: plan, id: '{id}', columns: [name, fee]}]}]")
	c.waitForSource()
	f.executeSQL("ALTER TABLE plans ADD note text", "UPDATE plans SET fee = 2, note = repeat('x', 1000000)")
	c.waitForSource()
	assert.Equal(t, map[string]any{"name": "basic", "fee": 2.0}, f.readFeatures("1"))
	assert.Equal(t, 1, f.countCopies())

	// A large value that must stay in the row moves name to the TOAST table.
	f.executeSQL("ALTER TABLE plans ALTER note SET STORAGE PLAIN", "UPDATE plans SET name = md5('name'), note = repeat('x', 3000)", "UPDATE plans SET fee = 3")
	c.waitForSource()
	assert.Equal(t, map[string]any{"name": f.queryText("md5('name')"), "fee": 3.0}, f.readFeatures("1"))
	assert.Contains(t, f.log.String(), "which REPLICA IDENTITY FULL would send")
}
