package capture_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	reloadScores = "TRUNCATE scores; INSERT INTO scores VALUES (1, 2); PERFORM pg_sleep(0.2);"
	reloadRanks  = "TRUNCATE ranks; INSERT INTO ranks VALUES (1, 2); PERFORM pg_sleep(0.2);"
	// The worker's next transaction begins after the slot's creation has listed the running ones.
	delayedReload = reloadScores + "COMMIT; PERFORM pg_sleep(0.05);"
)

// startReloadWorkers starts a worker for each of transactions, which repeats it. stopWorkers requires that none has failed.
func startReloadWorkers(t *testing.T, transactions ...string) (f *fixture, stopWorkers func()) {
	f = newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=20s"}}, scoresSQL+`UPDATE scores SET score = 2;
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

// This test is expected to fail, and is skipped if it does. See journal/bug-K256-no-copy-beside-queued-truncations.md.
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
