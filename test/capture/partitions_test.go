package capture_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	partitionedScoresSQL = `CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE low_scores PARTITION OF scores FOR VALUES FROM (0) TO (10); INSERT INTO scores VALUES (1, 1);`
	addPartitionFilter    = "ALTER PUBLICATION genpin ADD TABLE low_scores WHERE (id > 10)"
	removePartitionFilter = "ALTER PUBLICATION genpin DROP TABLE low_scores"
	updateFilteredRow     = "UPDATE scores SET score = 2 WHERE id = 1"
)

func startPartitionedScores(t *testing.T, setupSQL string) *runningCapture {
	t.Parallel()
	c := newFixture(t, fixtureOptions{}, partitionedScoresSQL+setupSQL).startCapture(scoresMapping)
	c.waitForSource()
	return c
}

func TestFilterOfAPartitionHidesNoChange(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.executeSQL(addPartitionFilter, updateFilteredRow)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))

	c.stop()
	c.executeSQL(removePartitionFilter, addPartitionFilter, "UPDATE scores SET score = 3", removePartitionFilter)
	c.executeSQL("ALTER PUBLICATION genpin ADD TABLE low_scores (id)", "INSERT INTO scores VALUES (2, 4)", removePartitionFilter)
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(3.0), c.readFeatures("c-1"))
	assert.Equal(t, newScore(4.0), c.readFeatures("c-2"))
	assert.Equal(t, 1, c.countCopies())
}

func TestFilterOfAPartitionHidesNoChangeFromAnInterruptedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedScoresSQL+`ALTER TABLE scores ADD padding text;
		CREATE TABLE other_scores PARTITION OF scores DEFAULT; INSERT INTO scores SELECT id, 1, repeat('x', 1000) FROM generate_series(2, 15000) id`)
	f.interruptCopy(scoresMapping, secondChunkQuery)
	f.executeSQL(addPartitionFilter, updateFilteredRow, removePartitionFilter)
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Positive(t, f.getResumedRowCount())
}

// The slot applies a filter from its commit record on, but no snapshot sees it until a standby confirms it.
func TestFilterOfAPartitionThatWaitsForAStandbyHidesNoChange(t *testing.T) {
	t.Parallel()
	options := fixtureOptions{settings: []string{"synchronous_standby_names=absent", "synchronous_commit=local"}}
	c := newFixture(t, options, partitionedScoresSQL).startCapture(scoresMapping)
	c.waitForSource()
	waiting := c.connect()
	finished := make(chan error, 1)
	go func() {
		_, err := waiting.Exec(t.Context(), "SET synchronous_commit = on; "+addPartitionFilter)
		finished <- err
	}()
	const waitingSession = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	c.waitUntil("the commit of the filter waits", func() bool { return c.queryText("EXISTS (SELECT "+waitingSession+")") == "true" })
	c.executeSQL(updateFilteredRow)
	c.waitUntilFresh()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	c.executeSQL("SELECT pg_cancel_backend(pid) " + waitingSession)
	require.NoError(t, <-finished)
}

// Each change leaves no row in the slot, or rows that are no longer in the table. Capture sees only its result.
func TestUnobservedChangesOfPartitionsCauseACopy(t *testing.T) {
	c := startPartitionedScores(t, "")
	const createNew = "CREATE TABLE new_scores PARTITION OF scores FOR VALUES FROM (10) TO (20);"
	const createOther = "CREATE TABLE new_scores (LIKE scores);"
	const attach = "ALTER TABLE scores ATTACH PARTITION new_scores FOR VALUES FROM (10) TO (20);"
	const insert = "INSERT INTO new_scores VALUES (11, 1);"
	for name, transactions := range map[string][]string{
		"filter of the root": {
			"ALTER PUBLICATION genpin SET TABLE scores WHERE (id > 10)", "INSERT INTO scores VALUES (2, 1)", "ALTER PUBLICATION genpin SET TABLE scores",
		},
		"filter of a temporary parent": {
			"CREATE TABLE parent (LIKE scores) PARTITION BY RANGE (id); ALTER PUBLICATION genpin ADD TABLE parent WHERE (id > 10)",
			"ALTER TABLE parent ATTACH PARTITION scores DEFAULT", "INSERT INTO scores VALUES (3, 1)",
			"ALTER TABLE parent DETACH PARTITION scores; DROP TABLE parent",
		},
		"dropped partition":                 {createNew, insert, "DROP TABLE new_scores"},
		"truncated new partition":           {createNew, insert, "TRUNCATE new_scores", "INSERT INTO scores VALUES (12, 1)"},
		"truncation to no block":            {createNew, insert, "TRUNCATE new_scores"},
		"truncation in place":               {createNew + insert + "TRUNCATE new_scores; INSERT INTO scores VALUES (12, 1)"},
		"truncation in a subtransaction":    {"BEGIN; SAVEPOINT s;" + createNew + insert + "TRUNCATE new_scores; INSERT INTO scores VALUES (12, 1); COMMIT"},
		"attached rows":                     {createOther + insert, attach},
		"rows attached by the creator":      {createOther + insert + attach},
		"rows written while it is detached": {createNew + "ALTER TABLE scores DETACH PARTITION new_scores;" + insert + attach},
		"rows deleted while it is detached": {
			createNew, insert, "ALTER TABLE scores DETACH PARTITION new_scores", "DELETE FROM new_scores", "VACUUM new_scores", attach,
		},
		"rows of an attached hierarchy": {
			"CREATE TABLE new_scores (LIKE scores) PARTITION BY RANGE (id); CREATE TABLE new_leaf PARTITION OF new_scores DEFAULT", insert, attach,
		},
	} {
		t.Log(name)
		c.stop()
		copyCount := c.countCopies()
		c.executeSQL(transactions...)
		c = c.startCapture(scoresMapping)
		c.waitUntilFresh()
		c.requireSameIDs()
		require.Greater(t, c.countCopies(), copyCount, name)
		c.executeSQL("DROP TABLE IF EXISTS new_scores")
		c.waitUntilFresh()
	}
}

func TestPartitionsThatWereEmptyAtFirstCauseNoCopyAfterARestart(t *testing.T) {
	c := startPartitionedScores(t, "")
	c.stop()
	c.executeSQL(
		"CREATE TABLE written_scores PARTITION OF scores FOR VALUES FROM (10) TO (20)", "INSERT INTO scores VALUES (11, 1), (12, 1)",
		"CREATE TABLE nested_scores PARTITION OF scores FOR VALUES FROM (20) TO (30) PARTITION BY RANGE (id)",
		"CREATE TABLE nested_leaf PARTITION OF nested_scores DEFAULT", "UPDATE scores SET id = 21 WHERE id = 12",
		"CREATE TABLE attached_scores (score float8, id int NOT NULL); ALTER TABLE scores ATTACH PARTITION attached_scores DEFAULT")
	c = c.startCapture(scoresMapping)
	c.waitForSource()
	c.executeSQL("INSERT INTO scores VALUES (31, 2)")
	c.waitForSource()
	c.requireSameIDs()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-31"))
	assert.Equal(t, 1, c.countCopies())

	// This copy would stop if the digest of the table's keys were wrong.
	c.executeSQL("DROP TABLE written_scores")
	c.waitForSource()
	c.requireSameIDs()
}

func TestNewPartitionWithoutFullIdentityStopsCaptureOnlyAtARowThatNeedsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE notes (id int PRIMARY KEY, body text, rank int, embedding vector(2))
		PARTITION BY LIST (id); ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
		CREATE TABLE first_notes PARTITION OF notes FOR VALUES IN (1); INSERT INTO notes VALUES (1, repeat('x', 5000), 1, '[1,0]')`)
	const mappingText = `tables: [{table: notes, features: [{group: note, id: "n-{id}", columns: [body, rank]}], documents: [{id: "n-{id}", vector: embedding}]}]`
	const remedy = `ALTER TABLE "public"."%s_notes" REPLICA IDENTITY FULL`
	f.startCapture(mappingText).requireFailure(fmt.Sprintf(remedy, "first"))
	f.executeSQL(fmt.Sprintf(remedy, "first"))
	c := f.startCapture(mappingText)
	c.waitForSource()
	f.executeSQL("CREATE TABLE second_notes PARTITION OF notes FOR VALUES IN (2)",
		"INSERT INTO notes VALUES (2, repeat('y', 5000), 1, '[0,1]')", "UPDATE notes SET rank = 2 WHERE id = 1")
	c.waitForSource()
	assert.Equal(t, map[string]any{"body": strings.Repeat("x", 5000), "rank": 2.0}, f.readFeatures("n-1"))
	assert.Equal(t, 1, f.countCopies())
	f.waitForStatus(fmt.Sprintf(remedy, "second"))

	f.executeSQL("UPDATE notes SET rank = 3 WHERE id = 2")
	c.requireStop("second_notes", "REPLICA IDENTITY FULL")
	f.executeSQL(fmt.Sprintf(remedy, "second"))
	c.waitForSource()
	assert.Equal(t, map[string]any{"body": strings.Repeat("y", 5000), "rank": 3.0}, f.readFeatures("n-2"))
}

func TestExistingPublicationIsChangedToPublishViaTheRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedScoresSQL+`CREATE PUBLICATION genpin FOR TABLE scores;
		CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_data`)
	sourceURL := f.parseSourceURL()
	sourceURL.User = url.UserPassword("reader", "secret")
	f.options.SourceURL = sourceURL.String()
	f.startCapture(scoresMapping).requireFailure(`run ALTER PUBLICATION "genpin" SET (publish_via_partition_root = true)`)
	f.options.SourceURL = f.server.URL
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("ALTER PUBLICATION genpin SET (publish_via_partition_root = false); "+addPartitionFilter, updateFilteredRow)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, "true", f.queryText("SELECT pubviaroot FROM pg_publication"))
}

func TestPartitionIsMappedOnlyWithoutPartitionedTables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, partitionedScoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id)")
	partitionMapping := strings.Replace(scoresMapping, "scores", "low_scores", 1)
	f.startCapture(partitionMapping+ranksMapping).requireFailure("it is a partition", "the top of its hierarchy")
	c := f.startCapture(partitionMapping)
	c.waitForSource()
	f.executeSQL(updateFilteredRow)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}
