package capture_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// The table has 7 rows in a block, and so three chunks of 2,048 blocks.
const (
	chunkedSQL = `CREATE TABLE scores (id int PRIMARY KEY, score int, padding text) WITH (autovacuum_enabled = off);
		INSERT INTO scores SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 30000) id`
	chunkedMapping   = `tables: [{table: scores, features: [{group: risk, id: "c-{id}", columns: [score]}]}]`
	secondChunkQuery = "ctid >= '(2048,0)'"
	thirdChunkQuery  = "ctid >= '(4096,0)'"
)

// requireSameIDs compares the ids of the feature store with those of the table scores.
func (f *fixture) requireSameIDs() {
	f.t.Helper()
	connection := f.connect()
	defer connection.Close(f.t.Context())
	rows, _ := connection.Query(f.t.Context(), "SELECT 'c-' || id FROM scores")
	expected, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(f.t, err)
	marker, err := f.client.CreateSourceMarker(f.t.Context())
	require.NoError(f.t, err)
	actual := map[string]bool{}
	require.NoError(f.t, f.client.ListItems(f.t.Context(), genpinv1.Store_STORE_FEATURE, marker, func(item *genpinv1.Item) error {
		actual[item.Id] = true
		return nil
	}))
	for _, id := range expected {
		require.True(f.t, actual[id], "%s is missing", id)
	}
	require.Equal(f.t, len(expected), len(actual))
}

func (f *fixture) getResumedRowCount() int {
	matches := regexp.MustCompile(`resumed_row_count=(\d+)`).FindAllStringSubmatch(f.log.String(), -1)
	count, err := strconv.Atoi(matches[len(matches)-1][1])
	require.NoError(f.t, err)
	return count
}

func TestInterruptedCopyContinuesWithTheChangesSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, chunkedSQL)
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	// The update changes no item, and moves unread rows into the blocks that were read.
	f.executeSQL("DELETE FROM scores WHERE id <= 700")
	f.waitUntil("the deleted rows are removed", func() bool {
		f.executeSQL("VACUUM scores", "UPDATE scores SET padding = padding WHERE id BETWEEN 20000 AND 20020")
		return f.queryText("EXISTS (SELECT FROM scores WHERE id >= 20000 AND ctid < '(2048,0)')") == "true"
	})
	f.executeSQL("UPDATE scores SET score = 2 WHERE id IN (1000, 25000)", "UPDATE scores SET id = 40000 WHERE id = 1001")
	f.interruptCopy(chunkedMapping, thirdChunkQuery)
	assert.Nil(t, f.readFeatures("c-1000"))
	f.executeSQL("UPDATE scores SET score = 3 WHERE id = 25000", "DELETE FROM scores WHERE id IN (25001, 30000)", "INSERT INTO scores VALUES (1, 4)")
	c := f.startCapture(chunkedMapping)
	c.waitForSource()
	assert.Greater(t, f.getResumedRowCount(), 27_000)
	f.requireSameIDs()
	for id, score := range map[int]float64{1: 4, 1000: 2, 25000: 3, 40000: 1, 29999: 1} {
		assert.Equal(t, map[string]any{"score": score}, f.readFeatures(fmt.Sprint("c-", id)), id)
	}
	c.stop()

	// This copy deletes items, which it does only if the first one has left the right digest.
	f.executeSQL("DELETE FROM scores WHERE id % 1000 = 7", "ALTER TABLE scores ALTER score TYPE int USING 5")
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	assert.Equal(t, map[string]any{"score": 1.0}, f.readFeatures("c-2000"))
	// These rows return to their stored values, so only the replay overwrites what was staged for them.
	f.executeSQL("UPDATE scores SET score = 1 WHERE id IN (2001, 29999)")
	f.startCapture(chunkedMapping).waitForSource()
	assert.Greater(t, f.getResumedRowCount(), 14_000)
	f.requireSameIDs()
	for id, score := range map[int]float64{2000: 5, 2001: 1, 29999: 1} {
		assert.Equal(t, map[string]any{"score": score}, f.readFeatures(fmt.Sprint("c-", id)), id)
	}
}

func TestInterruptedCopyContinuesInALeafThatNowNeedsCOPY(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, chunkedSQL)
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	f.executeSQL(unplannableScoresSQL)
	f.startCapture(chunkedMapping).waitForSource()
	assert.Contains(t, f.log.String(), "resuming an interrupted copy")
	f.executeSQL("DROP STATISTICS ids") // It would fail the query of requireSameIDs.
	f.requireSameIDs()
}

func TestCopyAfterAnInterruptedReadHasNoTCPUserTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	connection := f.connect()
	requests := make(chan string, 100)
	var terminateReader sync.Once
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		if text := string(request); strings.Contains(text, "SET LOCAL enable_seqscan") {
			requests <- text
		} else if strings.Contains(text, "WHERE ctid >=") {
			terminateReader.Do(func() {
				_, err := connection.Exec(t.Context(), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE query LIKE 'SET LOCAL enable_seqscan%'")
				assert.NoError(t, err)
			})
		}
	}}).url
	f.startCapture(scoresMapping).waitForSource()
	require.Len(t, requests, 2)
	assert.NotContains(t, <-requests, "tcp_user_timeout")
	assert.Contains(t, <-requests, "tcp_user_timeout = 0")
}

func TestInterruptedCopyOfARestoredSourceIsDiscarded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, chunkedSQL)
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	restore := f.server.SaveColdCopy()
	f.executeSQL("UPDATE scores SET score = 2 WHERE id = 1")
	f.interruptCopy(chunkedMapping, thirdChunkQuery)
	restore()
	f.startCapture(chunkedMapping).waitForSource()
	assert.Zero(t, f.getResumedRowCount())
	f.requireSameIDs()
	assert.Equal(t, map[string]any{"score": 1.0}, f.readFeatures("c-1"))
}

func TestCopyWritesOnlyTheItemsThatDiffer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, vector vector(1)); ALTER TABLE t REPLICA IDENTITY FULL;
		INSERT INTO t SELECT id, 1, 2, 3, '[1]' FROM generate_series(1, 20) id`)
	c := f.startCapture(`tables: [{table: t, features: [{group: g, id: "t-{id}", columns: [a, b]}], nodes: [{type: n, id: "t-{id}", properties: [a, b, c]}],
		edges: [{type: e, source: "t-{id}", target: "t-{c}", properties: [a, b]}], documents: [{id: "t-{id}", vector: vector, labels: [a, b]}]}]`)
	c.waitForSource()
	f.executeSQL("ALTER TABLE t ALTER a TYPE int USING CASE id WHEN 7 THEN b ELSE a END, ALTER b TYPE int USING CASE id WHEN 7 THEN a ELSE b END")
	c.waitForSource()
	assert.Regexp(t, "row_count=20 resumed_row_count=0 changed_item_count=4\n", f.log.String())
	swapped := map[string]any{"a": 2.0, "b": 1.0}
	assert.Equal(t, swapped, f.readFeatures("t-7"))
	walk := f.readWalk("t-7", "e")
	assert.Equal(t, map[string]any{"a": 2.0, "b": 1.0, "c": 3.0}, walk.Start.Properties.AsMap())
	assert.Equal(t, swapped, walk.Steps[0].EdgeProperties.AsMap())
	assert.Equal(t, map[string]any{"a": 1.0, "b": 2.0}, f.readFeatures("t-8"))
}

// A copy of all tables needs no changes from the slot, which the source holds back.
func TestInterruptedCopyOfAnotherMappingIsDiscardedWhileASynchronizedStandbyIsDown(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, chunkedSQL)
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	f.addInactiveStandbySlot()
	f.startCapture(strings.Replace(chunkedMapping, "c-", "customer-", 1))
	f.waitUntil("capture saves a copy or waits for the standby", func() bool {
		return strings.Contains(f.log.String(), "the copy is saved") || strings.Contains(f.log.String(), "holds back")
	})
	assert.Equal(t, map[string]any{"score": 1.0}, f.readFeatures("customer-1"))
	assert.Nil(t, f.readFeatures("c-1"))
}

// The proxy keeps the sessions of the killed capture open, with their locks or their temporary slot.
func TestCopyEndsBesideTheSessionsOfALostCapture(t *testing.T) {
	t.Parallel()
	for queryPart, retainedQuery := range map[string]string{
		"pg_copy_logical_replication_slot": "SELECT FROM pg_replication_slots WHERE temporary",
		"WHERE ctid >=":                    "SELECT FROM pg_locks WHERE relation = 'scores'::regclass",
	} {
		t.Run(queryPart, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL)
			waitUntilHeld, _ := f.holdQuery(queryPart)
			process := f.startCaptureProcess(f.options.SourceURL, scoresMapping)
			waitUntilHeld()
			process.kill()
			f.executeSQL("UPDATE scores SET score = 2")
			f.options.SourceURL = f.server.URL
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
			assert.Equal(t, "true", f.queryText("EXISTS ("+retainedQuery+")"))
		})
	}
}
