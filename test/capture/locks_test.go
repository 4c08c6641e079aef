package capture_test

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/postgrestest"
)

const captureLocks = "FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE application_name = 'genpin capture' AND locktype = 'relation'"

// The application locks scores and then ranks. Capture gets ranks first, while the creation of its slot is delayed.
func TestEarlyLocksDoNotAbortATransactionOfTheApplication(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	var isFirstLockHeld, isEarlyLockHeld atomic.Bool
	firstLockReleased, releaseFirstLock := context.WithCancel(t.Context())
	earlyLockReleased, releaseEarlyLock := context.WithCancel(t.Context())
	slotBlocker := f.connect()
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		switch {
		case bytes.Contains(request, []byte("SAVEPOINT locking")):
			isEarlyLockHeld.Store(true)
			<-earlyLockReleased.Done()
		case bytes.Contains(request, []byte("LOCK TABLE ONLY")):
			isFirstLockHeld.Store(true)
			<-firstLockReleased.Done()
		case bytes.Contains(request, []byte("locktype = 'transactionid'")):
			_, err := slotBlocker.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
			assert.NoError(t, err)
		}
	}}).url
	c := f.startCapture(scoresMapping + ranksMapping)
	f.waitUntil("the first attempt locks a table", isFirstLockHeld.Load)
	f.executeSQL("TRUNCATE scores")
	releaseFirstLock()
	f.waitUntil("the second attempt locks early", isEarlyLockHeld.Load)

	application := f.connect()
	// The lock timeout is below the 10 s after which capture releases its locks anyway.
	_, err := application.Exec(t.Context(), "SET deadlock_timeout = '5s'; SET lock_timeout = '7s'; BEGIN; TRUNCATE scores; INSERT INTO scores VALUES (1, 2)")
	require.NoError(t, err)
	releaseEarlyLock()
	f.waitUntil("capture locks ranks", func() bool {
		return f.queryText("SELECT count(*) "+captureLocks+" AND relation = 'ranks'::regclass") == "1"
	})
	_, err = application.Exec(t.Context(), "TRUNCATE ranks; COMMIT")
	require.NoError(t, err)
	require.NoError(t, slotBlocker.Close(t.Context()))
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// newPartitionedFixture has the partitions p1 to p<partitionCount> of scores, and room for 400 locks.
func newPartitionedFixture(t *testing.T, partitionCount int) *fixture {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	settings := []string{"max_locks_per_transaction=10", "max_connections=30", "max_wal_senders=5", "max_worker_processes=2", "autovacuum_worker_slots=3"}
	f := newFixture(t, fixtureOptions{settings: settings}, "CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY LIST (id)")
	var transactions []string
	for id := 1; id <= partitionCount; id++ {
		transactions = append(transactions, fmt.Sprintf("CREATE TABLE p%d PARTITION OF scores FOR VALUES IN (%[1]d); INSERT INTO p%[1]d VALUES (%[1]d, 1)", id))
	}
	f.executeSQL(transactions...)
	return f
}

func TestCopyOfManyPartitionsLeavesRoomInTheLockTable(t *testing.T) {
	f := newPartitionedFixture(t, 180)
	waitUntilHeld, release := f.holdQuery(`"p180" WHERE ctid`)
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	lockCount, err := strconv.Atoi(f.queryText("SELECT count(*) " + captureLocks + " AND relation IN (SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace)"))
	require.NoError(t, err)
	assert.LessOrEqual(t, lockCount, 400)
	release()
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-180"))
}

func TestCopyThatExceedsTheLockTableIsRefused(t *testing.T) {
	f := newPartitionedFixture(t, 401)
	f.startCapture(scoresMapping).requireFailure("401 tables and partitions", "room for 400 locks", "max_locks_per_transaction")
}

// If REINDEX waited for one connection of a copy, another could wait behind it, and neither would end.
func TestReindexDoesNotWaitForTheEndOfACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 2)")
	waitUntilHeld, release := f.holdQuery(`"ranks" WHERE ctid`)
	c := f.startCapture(scoresMapping + ranksMapping)
	waitUntilHeld()
	f.executeSQL("SET lock_timeout = '1min'", "REINDEX TABLE scores", "REINDEX TABLE ranks")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Equal(t, newScore(2.0), f.readFeatures("r-1"))
	assert.Equal(t, 1, f.countCopies())
}

// The copy of scores also reads the slot, for ranks.
func TestCatalogMaintenanceDoesNotWaitForTheEndOfACopy(t *testing.T) {
	postgrestest.RequireVersion(t, 16)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	c := f.startCapture(scoresMapping + ranksMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING 2")
	waitUntilHeld, release := f.holdQuery("SET LOCAL enable_seqscan")
	c = f.startCapture(scoresMapping + ranksMapping)
	waitUntilHeld()
	require.Equal(t, "{scores}", f.queryText("ARRAY(SELECT relation::regclass "+captureLocks+" AND state = 'idle in transaction')"))
	f.executeSQL("REINDEX SYSTEM", "VACUUM FULL pg_attribute, pg_class, pg_database")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// Capture locks scores and then ranks, and the application in the opposite order.
func TestCopyDoesNotAbortATransactionThatLocksInTheOppositeOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=10ms"}}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
	c := f.startCapture(scoresMapping + ranksMapping)
	waitUntilHeld()
	application := f.connect()
	_, err := application.Exec(t.Context(), "SET deadlock_timeout = '20s'; BEGIN; TRUNCATE ranks")
	require.NoError(t, err)
	release()
	f.waitUntil("capture waits for ranks beyond its own check for a deadlock", func() bool {
		return f.queryText("SELECT count(*) "+captureLocks+" AND NOT granted AND waitstart < clock_timestamp() - interval '0.5 s'") == "1"
	})
	_, err = application.Exec(t.Context(), "TRUNCATE scores; INSERT INTO scores VALUES (1, 2); COMMIT")
	require.NoError(t, err)
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// The lock on ranks always has a waiter, so only a request that stays in the queue gets it.
func TestCopyWithEarlyLocksEndsBesideAQueueOfExclusiveLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`CREATE TABLE ranks (id int PRIMARY KEY, score float8); CREATE TABLE job AS SELECT true AS is_running;
		CREATE PROCEDURE work() LANGUAGE plpgsql AS $$ BEGIN
			WHILE (SELECT is_running FROM job) LOOP LOCK TABLE ranks; PERFORM pg_sleep(0.2); COMMIT; END LOOP; END $$`)
	waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
	c := f.startCapture(scoresMapping + ranksMapping)
	waitUntilHeld()
	f.executeSQL("TRUNCATE scores; INSERT INTO scores VALUES (1, 2)")
	var workers errgroup.Group
	for range 2 {
		worker := f.connect()
		workers.Go(func() error {
			_, err := worker.Exec(t.Context(), "CALL work()")
			return err
		})
	}
	f.waitUntil("a worker waits", func() bool { return f.queryText("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	release()
	f.waitUntil("a copy is saved", func() bool { return strings.Contains(f.log.String(), "the copy is saved") })
	f.executeSQL("UPDATE job SET is_running = false")
	require.NoError(t, workers.Wait())
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// The resumed copy locks scores and then ranks, and the application in the opposite order.
func TestResumedCopyLocksEarlyAfterADeadlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, chunkedSQL+"; CREATE TABLE ranks (id int PRIMARY KEY, score int)")
	mappingText := scoresMapping + ranksMapping
	f.interruptCopy(mappingText, secondChunkQuery)
	var isFirstLockHeld, hasLockedEarly atomic.Bool
	released, release := context.WithCancel(t.Context())
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		if bytes.Contains(request, []byte("SAVEPOINT locking")) {
			hasLockedEarly.Store(true)
		} else if bytes.Contains(request, []byte("LOCK TABLE ONLY")) {
			isFirstLockHeld.Store(true)
			<-released.Done()
		}
	}}).url
	c := f.startCapture(mappingText)
	f.waitUntil("the resumed copy locks a table", isFirstLockHeld.Load)
	application := f.connect()
	_, err := application.Exec(t.Context(), "SET deadlock_timeout = '20s'; BEGIN; LOCK TABLE ranks")
	require.NoError(t, err)
	release()
	f.waitUntil("capture waits for ranks", func() bool { return f.queryText("SELECT count(*) "+captureLocks+" AND NOT granted") == "1" })
	_, err = application.Exec(t.Context(), "LOCK TABLE scores; COMMIT")
	require.NoError(t, err)
	c.waitForSource()
	assert.True(t, hasLockedEarly.Load())
	assert.Greater(t, f.getResumedRowCount(), 14_000)
	f.requireSameIDs()
}
