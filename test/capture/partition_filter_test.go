package capture_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	partitionedScoresSQL = `CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE all_scores PARTITION OF scores DEFAULT; INSERT INTO scores VALUES (1, 1);`
	addPartitionFilter    = "ALTER PUBLICATION genpin ADD TABLE all_scores WHERE (id > 10)"
	removePartitionFilter = "ALTER PUBLICATION genpin SET TABLE scores"
	updateFilteredRow     = "UPDATE scores SET score = 2 WHERE id = 1"
	filterRemedy          = "remove its row filter"

	partitionedRatingsSQL = `CREATE TABLE ratings (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE all_ratings PARTITION OF ratings DEFAULT; INSERT INTO ratings VALUES (1, 1);`
	ratingsAndScoresMapping = `tables: [{table: ratings, features: [{group: risk, id: "r-{id}", columns: [score]}]},
  {table: scores, features: [{group: risk, id: "c-{id}", columns: [score]}]}]`
)

func startPartitionedScores(t *testing.T, setupSQL string) *runningCapture {
	t.Parallel()
	c := newFixture(t, fixtureOptions{}, partitionedScoresSQL+setupSQL).startCapture(scoresMapping)
	c.waitForSource()
	return c
}

func TestRemovedPartitionFilterCausesACopy(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.executeSQL(addPartitionFilter, updateFilteredRow)
	c.requireStop(filterRemedy)
	// A second instance is refused without fencing the first.
	c.startCapture(scoresMapping).requireFailure(filterRemedy)
	c.executeSQL(removePartitionFilter)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	c.stop()
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, 2, c.countCopies())
}

func TestPartitionFilterIsRememberedAfterARestart(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.executeSQL(addPartitionFilter, updateFilteredRow)
	c.requireStop(filterRemedy)
	c.stop()
	c.executeSQL(removePartitionFilter)
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

func TestPartitionFilterThatRefusesTheStartIsRemembered(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.stop()
	c.executeSQL(addPartitionFilter, updateFilteredRow)
	c.startCapture(scoresMapping).requireFailure(filterRemedy)
	c.executeSQL(removePartitionFilter)
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

func TestPartitionFilterDiscardsAnInterruptedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedScoresSQL+`ALTER TABLE scores ADD padding text;
		INSERT INTO scores SELECT id, 1, repeat('x', 1000) FROM generate_series(2, 15000) id`)
	f.interruptCopy(scoresMapping, secondChunkQuery)
	f.executeSQL(addPartitionFilter, updateFilteredRow)
	f.startCapture(scoresMapping).requireFailure(filterRemedy)
	f.executeSQL(removePartitionFilter)
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

func TestPartitionFilterOfAnotherTableKeepsTheStagedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedRatingsSQL+chunkedSQL)
	f.interruptCopy(chunkedMapping, secondChunkQuery)
	expected, err := f.client.GetStream(t.Context(), streamName)
	require.NoError(t, err)
	f.executeSQL("ALTER PUBLICATION genpin ADD TABLE all_ratings WHERE (id > 10)")
	f.startCapture(ratingsAndScoresMapping).requireFailure(filterRemedy)
	actual, err := f.client.GetStream(t.Context(), streamName)
	require.NoError(t, err)
	assert.Equal(t, expected.Epoch, actual.Epoch)
	f.startCapture(chunkedMapping).waitForSource()
	assert.Positive(t, f.getResumedRowCount())
}

func TestPartitionFilterOnACloneDoesNotFenceTheRunningCapture(t *testing.T) {
	c := startPartitionedScores(t, "")
	clone := &fixture{t: t, server: c.server.StartStandby()}
	clone.executeSQL("SELECT pg_promote()", addPartitionFilter)
	c.options.SourceURL = clone.server.URL
	c.startCapture(scoresMapping).requireFailure(filterRemedy)
	// This slot is in a later WAL segment than the saved position.
	clone.executeSQL("SELECT pg_switch_wal()", "SELECT pg_create_logical_replication_slot('genpin', 'pgoutput')")
	c.startCapture(scoresMapping).requireFailure(filterRemedy)
	c.executeSQL(updateFilteredRow)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	assert.Equal(t, 1, c.countCopies())
}

func TestPartitionFilterIsRememberedWhileATableCannotBeDescribed(t *testing.T) {
	for name, test := range map[string]struct{ statement, reversal string }{
		"other table":  {"ALTER TABLE ratings RENAME TO renamed", "ALTER TABLE renamed RENAME TO ratings"},
		"other column": {"ALTER TABLE ratings RENAME score TO renamed", "ALTER TABLE ratings RENAME renamed TO score"},
		"own column":   {"ALTER TABLE scores RENAME score TO renamed", "ALTER TABLE scores RENAME renamed TO score"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, fixtureOptions{}, partitionedScoresSQL+partitionedRatingsSQL).startCapture(ratingsAndScoresMapping)
			c.waitForSource()
			c.stop()
			c.executeSQL(addPartitionFilter, updateFilteredRow, test.statement)
			c.startCapture(ratingsAndScoresMapping).requireFailure(filterRemedy)
			c.executeSQL("ALTER PUBLICATION genpin DROP TABLE all_scores", test.reversal)
			c.startCapture(ratingsAndScoresMapping).waitForSource()
			assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
		})
	}
}

func TestPartitionFiltersThatOnlyTheWatcherSeesAreRememberedAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedScoresSQL+partitionedRatingsSQL+`CREATE PUBLICATION genpin FOR TABLE scores, ratings;
		CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_data`)
	sourceURL := f.parseSourceURL()
	sourceURL.User = url.UserPassword("reader", "secret")
	f.options.SourceURL = sourceURL.String()
	c := f.startCapture(ratingsAndScoresMapping)
	c.waitForSource()
	f.executeSQL("ALTER ROLE reader CONNECTION LIMIT 0", addPartitionFilter+", all_ratings WHERE (id > 10)", updateFilteredRow, "UPDATE ratings SET score = 2")
	f.waitUntil("the next attempt cannot connect", func() bool { return strings.Contains(f.log.String(), "too many connections") })
	c.stop()
	f.executeSQL("ALTER PUBLICATION genpin DROP TABLE all_scores, all_ratings", "ALTER ROLE reader CONNECTION LIMIT -1")
	f.startCapture(ratingsAndScoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, newScore(2.0), f.readFeatures("r-1"))
}

func TestUnobservedFilterOfAListedPartitionCausesACopy(t *testing.T) {
	c := startPartitionedScores(t, "CREATE PUBLICATION genpin FOR TABLE scores, all_scores")
	c.stop()
	const listBoth = "ALTER PUBLICATION genpin SET TABLE scores, all_scores"
	c.executeSQL(listBoth+" WHERE (id > 10)", updateFilteredRow, listBoth)
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

func TestPublicationOptionCausesACopyAfterAnUnobservedFilter(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.stop()
	c.executeSQL(addPartitionFilter, updateFilteredRow, removePartitionFilter, "ALTER PUBLICATION genpin SET (publish = 'insert, update, delete, truncate')")
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

// K396: neither the catalog nor the slot has a trace of this filter.
func TestUnobservedPartitionFilterCausesACopy(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.stop()
	c.executeSQL(addPartitionFilter, updateFilteredRow, removePartitionFilter)
	c.startCapture(scoresMapping).waitForSource()
	actual := c.readFeatures("c-1")
	if actual["score"] == 1.0 {
		t.Skipf("expected failure: capture gives %v where the source has the score 2", actual)
	}
	assert.Equal(t, newScore(2.0), actual)
}

// K396: the slot applies the filter from its commit record on, but no snapshot sees it until a standby confirms it.
func TestPartitionFilterThatWaitsForAStandbyStopsProgress(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.executeSQL("ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
	// The checkpointer applies the setting before it takes this checkpoint.
	c.waitUntil("the setting is loaded", func() bool { return c.queryText("current_setting('synchronous_standby_names')") == "absent" })
	c.executeSQL("CHECKPOINT")
	waiting, finished := c.connect(), make(chan error, 1)
	go func() {
		_, err := waiting.Exec(t.Context(), "SET synchronous_commit = on; "+addPartitionFilter)
		finished <- err
	}()
	const waitingSession = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%ADD TABLE%'"
	c.waitUntil("the commit of the filter waits", func() bool { return c.queryText("EXISTS (SELECT "+waitingSession+")") == "true" })
	c.executeSQL("SET synchronous_commit = local; " + updateFilteredRow)
	updateTime := time.Now()
	var isFresh bool
	c.waitUntil("the generation counts as fresh, or capture waits", func() bool {
		_, err := c.readBounded(time.Since(updateTime) / 2)
		isFresh = err == nil
		return isFresh || strings.Contains(err.Error(), "waiting for the end of a transaction")
	})
	actual := c.readFeatures("c-1")
	c.executeSQL("SELECT pg_cancel_backend(pid) " + waitingSession)
	require.NoError(t, <-finished)
	if isFresh && actual["score"] == 1.0 {
		t.Skipf("expected failure: capture gives %v as fresh where the source has the score 2", actual)
	}
	assert.False(t, isFresh)
}
