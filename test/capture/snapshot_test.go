package capture_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const swapSchemas = "ALTER SCHEMA app RENAME TO swapped; ALTER SCHEMA other RENAME TO app; ALTER SCHEMA swapped RENAME TO other"

func TestTableThatIsSwappedAfterTheSnapshotIsNotPublishedAsEmpty(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	f.executeSQL(`CREATE TABLE new_scores (LIKE scores INCLUDING ALL); INSERT INTO new_scores VALUES (1, 2);
		ALTER TABLE scores RENAME TO old_scores; ALTER TABLE new_scores RENAME TO scores`)
	release()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, 1, strings.Count(f.log.String(), "the copy is saved"))
}

// The table has its name again when capture compares the catalog with the snapshot's.
func TestCopyDoesNotReadATableOfASwappedSchema(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`CREATE SCHEMA app; ALTER TABLE scores SET SCHEMA app;
		CREATE SCHEMA other; CREATE TABLE other.scores AS SELECT 2 AS id, 2::float8 AS score`)
	connection := f.connect()
	var mutex sync.Mutex
	swapCount := 0
	// The schemas are swapped before the first query for rows, and again before capture's next message.
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if swapCount == 1 || swapCount == 0 && strings.Contains(string(request), "WHERE ctid >=") {
			swapCount++
			_, err := connection.Exec(t.Context(), swapSchemas)
			assert.NoError(t, err)
		}
	}}).url
	f.startCapture(strings.Replace(scoresMapping, "scores", "scores\n  schema: app", 1)).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Nil(t, f.readFeatures("c-2"))
}

func TestCaptureReconnectsIfTheSnapshotEndsBeforeItsImport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	waitUntilHeld, release := f.holdQuery("SET TRANSACTION SNAPSHOT")
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	f.executeSQL("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

// beginTransaction returns a connection with an open transaction that has an id.
func (f *fixture) beginTransaction() *pgx.Conn {
	connection := f.connect()
	_, err := connection.Exec(f.t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	require.NoError(f.t, err)
	return connection
}

// The creation of a slot waits for two rounds of running transactions, and not for one that begins during the second.
func TestCopyDoesNotPublishACommitThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_standby_names=absent", "synchronous_commit=local", "autovacuum=off"}}, scoresSQL)
	isAwaited := func(connection *pgx.Conn) bool {
		return f.queryText(fmt.Sprintf("EXISTS (SELECT FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid)))", connection.PgConn().PID())) == "true"
	}
	first := f.beginTransaction()
	c := f.startCapture(scoresMapping)
	f.waitUntil("the slot waits for the first transaction", func() bool { return isAwaited(first) })
	second := f.beginTransaction()
	require.NoError(t, first.Close(t.Context()))
	f.waitUntil("the slot waits for the second transaction", func() bool { return isAwaited(second) })
	waiting, finished := f.connect(), make(chan error)
	go func() {
		_, err := waiting.Exec(t.Context(), "SET synchronous_commit = on; UPDATE scores SET score = 2")
		finished <- err
	}()
	const waitingBackends = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	f.waitUntil("the commit waits", func() bool { return f.queryText("SELECT count(*) "+waitingBackends) == "1" })
	require.NoError(t, second.Close(t.Context()))

	pollTimes := map[string]bool{}
	f.waitUntil("capture saves the copy, or has polled the running transactions several times", func() bool {
		pollTimes[f.queryText("SELECT coalesce(max(query_start), 'epoch') FROM pg_stat_activity WHERE query LIKE 'SELECT pg_snapshot_xmin%'")] = true
		// From version 18.7, the server waits by itself.
		return len(pollTimes) > 3 || isAwaited(waiting) || strings.Contains(f.log.String(), "the copy is saved")
	})
	assert.Nil(t, f.readFeatures("c-1"))
	f.executeSQL("SELECT pg_cancel_backend(pid) " + waitingBackends)
	require.NoError(t, <-finished)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}
