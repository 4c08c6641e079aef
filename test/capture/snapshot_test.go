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
	t.Run("SELECT", func(t *testing.T) { checkCopyBesideSwappedSchemas(t, scoresSQL, "WHERE ctid >=") })
	t.Run("COPY", func(t *testing.T) { checkCopyBesideSwappedSchemas(t, scoresSQL+unplannableScoresSQL, "TO STDOUT") })
}

func checkCopyBesideSwappedSchemas(t *testing.T, setupSQL, queryPart string) {
	f := newFixture(t, fixtureOptions{}, setupSQL+`CREATE SCHEMA app; ALTER TABLE scores SET SCHEMA app;
		CREATE SCHEMA other; CREATE TABLE other.scores AS SELECT 2 AS id, 2::float8 AS score`)
	connection := f.connect()
	var mutex sync.Mutex
	swapCount := 0
	// The schemas are swapped before the first query for rows, and again before capture's next message.
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if swapCount == 1 || swapCount == 0 && strings.Contains(string(request), queryPart) {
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

// isAwaited reports whether a session waits for a lock of connection.
func (f *fixture) isAwaited(connection *pgx.Conn) bool {
	return f.queryText(fmt.Sprintf("EXISTS (SELECT FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid)))", connection.PgConn().PID())) == "true"
}

// startCaptureBehindTransaction returns while the creation of capture's slot waits for the transaction of blocker. A
// creation waits for two rounds of running transactions, and not for one that begins during this second round.
func (f *fixture) startCaptureBehindTransaction(mappingText string) (c *runningCapture, blocker *pgx.Conn) {
	first := f.beginTransaction()
	c = f.startCapture(mappingText)
	f.waitUntil("the slot waits for the first transaction", func() bool { return f.isAwaited(first) })
	blocker = f.beginTransaction()
	require.NoError(f.t, first.Close(f.t.Context()))
	f.waitUntil("the slot waits for the second transaction", func() bool { return f.isAwaited(blocker) })
	return c, blocker
}

// During such a wait the tables would be unlocked, and each TRUNCATE would discard the copy.
func TestCopyDoesNotWaitForATransactionOutsideItsSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL)
	c, blocker := f.startCaptureBehindTransaction(scoresMapping)
	f.beginTransaction()
	// This commit puts the open transaction's id below the snapshot's xmax.
	f.executeSQL("UPDATE scores SET score = 2")
	require.NoError(t, blocker.Close(t.Context()))
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// Each transaction ends only once capture waits for it, so one of them holds a table whenever a slot exports its
// snapshot.
func TestCopyEndsWhileTablesAreTruncatedInTurn(t *testing.T) {
	t.Parallel()
	for _, tableNames := range [][]string{{"scores"}, {"scores", "ranks"}} {
		t.Run(strings.Join(tableNames, ","), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL+`CREATE TABLE ranks (id int PRIMARY KEY, score float8);
				CREATE PUBLICATION genpin FOR TABLE scores, ranks; CREATE TABLE job AS SELECT true AS is_running;
				CREATE PROCEDURE reload(names text[]) LANGUAGE plpgsql AS $$ DECLARE name text; BEGIN
					WHILE (SELECT is_running FROM job) LOOP FOREACH name IN ARRAY names LOOP
						EXECUTE format('TRUNCATE %1$I; INSERT INTO %1$I VALUES (1, 2)', name);
						LOOP
							PERFORM pg_sleep(0.2);
							EXIT WHEN NOT (SELECT is_running FROM job) OR EXISTS (SELECT FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid)));
						END LOOP;
						COMMIT;
					END LOOP; END LOOP; END $$`)
			job, finished := f.connect(), make(chan error, 1)
			go func() {
				_, err := job.Exec(t.Context(), "CALL reload($1)", tableNames)
				finished <- err
			}()
			f.waitUntil("the job runs", func() bool {
				return f.queryText("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
			})
			c := f.startCapture(scoresMapping + ranksMapping)
			f.waitUntil("a copy is saved", func() bool { return strings.Contains(f.log.String(), "the copy is saved") })
			assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
			f.executeSQL("UPDATE job SET is_running = false")
			require.NoError(t, <-finished)
			f.executeSQL("UPDATE scores SET score = 3")
			c.waitForSource()
			assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
		})
	}
}

func TestFirstCopyIsRepeatedIfANameOfItsSnapshotIsGone(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"DROP TABLE old_scores", "ALTER TABLE scores DROP COLUMN cost", "ALTER SCHEMA archive RENAME TO renamed"} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, `CREATE TABLE scores (id int PRIMARY KEY, score float8, cost int) PARTITION BY LIST (id);
				CREATE SCHEMA archive; CREATE TABLE archive.other_scores PARTITION OF scores DEFAULT;
				CREATE TABLE old_scores PARTITION OF scores FOR VALUES IN (0); INSERT INTO scores VALUES (0, 0, 0), (1, 1, 1)`)
			waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
			c := f.startCapture(`tables: [{table: scores, features: [{group: scores, id: "c-{id}", columns: all}]}]`)
			waitUntilHeld()
			f.executeSQL(statement)
			release()
			c.waitForSource()
			assert.Equal(t, 1.0, f.readFeatures("c-1")["score"])
			assert.Equal(t, 2, f.countCopies())
		})
	}
}

func TestCopyDoesNotPublishACommitThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_standby_names=absent", "synchronous_commit=local", "autovacuum=off"}}, scoresSQL)
	c, second := f.startCaptureBehindTransaction(scoresMapping)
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
		pollTimes[f.queryText("SELECT coalesce(max(query_start), 'epoch') FROM pg_stat_activity WHERE query LIKE 'SELECT EXISTS (SELECT FROM unnest%pg_xact_status%'")] = true
		// From version 18.7, the server waits by itself.
		return len(pollTimes) > 3 || f.isAwaited(waiting) || strings.Contains(f.log.String(), "the copy is saved")
	})
	assert.Nil(t, f.readFeatures("c-1"))
	f.executeSQL("SELECT pg_cancel_backend(pid) " + waitingBackends)
	require.NoError(t, <-finished)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}
