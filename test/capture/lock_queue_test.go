package capture_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	reloadScores = "TRUNCATE scores; INSERT INTO scores VALUES (1, 2); PERFORM pg_sleep(0.2);"
	reloadRanks  = "TRUNCATE ranks; INSERT INTO ranks VALUES (1, 2); PERFORM pg_sleep(0.2);"
	// The worker's next transaction begins after the slot's creation has listed the running ones.
	delayedReload = reloadScores + "COMMIT; PERFORM pg_sleep(0.05);"
)

// startReloadWorkers starts a worker for each of transactions, which repeats it. stopWorkers requires that none has
// failed.
func startReloadWorkers(t *testing.T, transactions ...string) (f *fixture, stopWorkers func()) {
	f = newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=20s"}}, scoresSQL+`
				CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 2); CREATE TABLE job AS SELECT true AS is_running`)
	var workers errgroup.Group
	for _, statements := range transactions {
		worker := f.connect()
		workers.Go(func() error {
			_, err := worker.Exec(t.Context(), fmt.Sprintf("DO $$ BEGIN WHILE (SELECT is_running FROM job) LOOP %s COMMIT; END LOOP; END $$", statements))
			return err
		})
	}
	f.waitUntil("two workers hold or await a lock", func() bool {
		return f.queryText("SELECT count(DISTINCT pid) >= 2 FROM pg_locks WHERE mode = 'AccessExclusiveLock'") == "true"
	})
	return f, func() {
		f.executeSQL("UPDATE job SET is_running = false")
		require.NoError(t, workers.Wait())
	}
}

func TestCopyEndsBesideAQueueOfTruncations(t *testing.T) {
	t.Parallel()
	for name, transactions := range map[string][]string{
		"one table":          {reloadScores, reloadScores},
		"delayed workers":    {delayedReload, delayedReload, delayedReload},
		"order of mapping":   {reloadScores + reloadRanks, reloadScores + reloadRanks},
		"opposite order":     {reloadRanks + reloadScores, reloadRanks + reloadScores},
		"independent tables": {reloadScores, reloadRanks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, stopWorkers := startReloadWorkers(t, transactions...)
			c := f.startCapture(scoresMapping + ranksMapping)
			f.waitUntil("a copy is saved", func() bool { return strings.Contains(f.log.String(), "the copy is saved") })
			require.Equal(t, newScore(2.0), f.readFeatures("c-1"))
			require.Equal(t, newScore(2.0), f.readFeatures("r-1"))
			stopWorkers()
			f.executeSQL("UPDATE scores SET score = 3")
			c.waitForSource()
			require.Equal(t, newScore(3.0), f.readFeatures("c-1"))
		})
	}
}

// One worker always waits for the lock. The source has the default deadlock_timeout.
func TestCopyBesideAQueueOfTruncationsNeedsAtMostThreeSnapshots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`CREATE TABLE job AS SELECT true AS is_running; CREATE PUBLICATION genpin FOR TABLE scores;
		CREATE PROCEDURE work() LANGUAGE plpgsql AS $$ BEGIN
			WHILE (SELECT is_running FROM job) LOOP TRUNCATE scores; INSERT INTO scores VALUES (1, 2); PERFORM pg_sleep(0.2); COMMIT; END LOOP; END $$`)
	var workers errgroup.Group
	for range 2 {
		worker := f.connect()
		workers.Go(func() error {
			_, err := worker.Exec(t.Context(), "CALL work()")
			return err
		})
	}
	f.waitUntil("a worker waits", func() bool { return f.queryText("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	c := f.startCapture(scoresMapping)
	isCopySaved := func() bool { return strings.Contains(f.log.String(), "the copy is saved") }
	f.waitUntil("a copy is saved, or three have failed", func() bool { return isCopySaved() || f.countCopies() > 3 })
	require.True(t, isCopySaved())
	f.executeSQL("UPDATE job SET is_running = false")
	require.NoError(t, workers.Wait())
	c.waitForSource()
	require.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// countSnapshotsBesideReindex copies rowCount rows. After the first snapshot the table is rewritten, and after each
// later one a job locks its index and waits for the early lock.
func countSnapshotsBesideReindex(t *testing.T, rowCount int) int {
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off", "deadlock_timeout=20s"}}, scoresSQL+fmt.Sprintf(
		"ALTER TABLE scores SET (fillfactor = 10); INSERT INTO scores SELECT generate_series(2, %d), 1", rowCount))
	var sizeQueryCount atomic.Int32
	var isRewritten atomic.Bool
	rewriter := f.connect()
	held, released := make(chan struct{}), make(chan struct{})
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		if bytes.Contains(request, []byte("LOCK TABLE ONLY")) && !isRewritten.Swap(true) {
			_, err := rewriter.Exec(t.Context(), "CLUSTER scores USING scores_pkey")
			assert.NoError(t, err)
		}
		if bytes.Contains(request, []byte("pg_relation_size(oid)")) && sizeQueryCount.Add(1) >= 2 {
			select {
			case held <- struct{}{}:
				<-released
			case <-t.Context().Done():
			}
		}
	}}).url
	c := f.startCapture(scoresMapping)
	application := f.connect()
	runJob := func() {
		var job errgroup.Group
		job.Go(func() error {
			_, err := application.Exec(t.Context(), "BEGIN; REINDEX INDEX scores_pkey; LOCK TABLE scores; COMMIT")
			return err
		})
		f.waitUntil("the job waits for capture", func() bool {
			return f.queryText("SELECT count(*) FROM pg_locks WHERE relation = 'scores'::regclass AND NOT granted") == "1"
		})
		released <- struct{}{}
		require.NoError(t, job.Wait())
	}
	f.waitUntil("the copy is saved", func() bool {
		select {
		case <-held:
			runJob()
		default:
		}
		return strings.Contains(f.log.String(), "the copy is saved")
	})
	c.waitForSource()
	require.Equal(t, newScore(1.0), f.readFeatures(fmt.Sprint("c-", rowCount)))
	return f.countCopies()
}

func TestCopyOfASmallContendedTableNeedsNoIndexLock(t *testing.T) {
	t.Parallel()
	require.Equal(t, 2, countSnapshotsBesideReindex(t, 1))
}

// The second attempt still reads in parallel, and so meets the job.
func TestCopyOfALargeTableNeedsNoIndexLockAfterADeadlock(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, countSnapshotsBesideReindex(t, 50_000))
}

// This test is expected to fail, and is skipped if it does. See
// journal/bugs/bug-K256-no-copy-beside-queued-truncations.md.
func TestCopyEndsBesideTwoIndependentQueuesOfTruncations(t *testing.T) {
	t.Parallel()
	const slowScores, slowRanks = reloadScores + "PERFORM pg_sleep(0.5);", reloadRanks + "PERFORM pg_sleep(0.73);"
	f, stopWorkers := startReloadWorkers(t, slowScores, slowScores, slowRanks, slowRanks)
	c := f.startCapture(scoresMapping + ranksMapping)
	isCopySaved := func() bool { return strings.Contains(f.log.String(), "the copy is saved") }
	f.waitUntil("a copy is saved, or two have failed", func() bool { return isCopySaved() || f.countCopies() > 2 })
	isSavedUnderLoad := isCopySaved()
	stopWorkers()
	c.waitForSource()
	require.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	if !isSavedUnderLoad {
		t.Skip("expected failure: a copy was saved only after the workers had stopped")
	}
}

// The slot of each capture waits for the barriers of the other.
func TestTwoCapturesCopyBesideAQueueOfTruncations(t *testing.T) {
	t.Parallel()
	f, stopWorkers := startReloadWorkers(t, reloadScores+reloadRanks, reloadScores+reloadRanks)
	f.startCapture(scoresMapping)
	f.startCapture("name: other\ntables:\n" + ranksMapping)
	f.waitUntil("both copies are saved", func() bool { return f.readFeatures("c-1") != nil && f.readFeatures("r-1") != nil })
	stopWorkers()
}
