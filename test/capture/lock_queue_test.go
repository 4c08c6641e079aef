package capture_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Each worker repeats one transaction, so a mapped table is always locked exclusively.
func TestCopyEndsBesideAQueueOfTruncations(t *testing.T) {
	t.Parallel()
	const (
		reloadScores = "TRUNCATE scores; INSERT INTO scores VALUES (1, 2); PERFORM pg_sleep(0.2);"
		reloadRanks  = "TRUNCATE ranks; INSERT INTO ranks VALUES (1, 2); PERFORM pg_sleep(0.2);"
		// The worker's next transaction begins after the slot's creation has listed the running ones.
		delayedReload = reloadScores + "COMMIT; PERFORM pg_sleep(0.05);"
	)
	for name, transactions := range map[string][]string{
		"one table":          {reloadScores, reloadScores},
		"delayed workers":    {delayedReload, delayedReload, delayedReload},
		"order of mapping":   {reloadScores + reloadRanks, reloadScores + reloadRanks},
		"opposite order":     {reloadRanks + reloadScores, reloadRanks + reloadScores},
		"independent tables": {reloadScores, reloadRanks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=20s"}}, scoresSQL+`UPDATE scores SET score = 2;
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
			c := f.startCapture(scoresMapping + ranksMapping)
			f.waitUntil("a copy is saved", func() bool { return strings.Contains(f.log.String(), "the copy is saved") })
			require.Equal(t, newScore(2.0), f.readFeatures("c-1"))
			require.Equal(t, newScore(2.0), f.readFeatures("r-1"))
			f.executeSQL("UPDATE job SET is_running = false")
			require.NoError(t, workers.Wait())
			f.executeSQL("UPDATE scores SET score = 3")
			c.waitForSource()
			require.Equal(t, newScore(3.0), f.readFeatures("c-1"))
		})
	}
}
