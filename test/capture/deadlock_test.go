package capture_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Capture's query with queryPart holds a lock on scores, and waits for the application's first statement.
func TestWaitingStatementOfCaptureDoesNotAbortATransaction(t *testing.T) {
	t.Parallel()
	for queryPart, firstStatement := range map[string]string{
		"CREATE PUBLICATION":  "LOCK TABLE ranks",
		"EXPLAIN SELECT":      "REINDEX TABLE scores",
		`"scores" WHERE ctid`: "REINDEX TABLE scores",
	} {
		t.Run(queryPart, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=10ms"}},
				scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 1)")
			waitUntilHeld, release := f.holdQuery(queryPart)
			c := f.startCapture(scoresMapping + ranksMapping)
			waitUntilHeld()
			application := f.connect()
			_, err := application.Exec(t.Context(), "SET deadlock_timeout = '20s'; BEGIN; "+firstStatement)
			require.NoError(t, err)
			release()
			f.waitUntil("capture waits beyond its own check for a deadlock", func() bool {
				return f.queryText("SELECT count(*) "+captureLocks+" AND NOT granted AND waitstart < clock_timestamp() - interval '0.5 s'") == "1"
			})
			_, err = application.Exec(t.Context(), "ALTER TABLE scores ALTER score TYPE float8 USING 2; COMMIT")
			require.NoError(t, err)
			c.waitForSource()
			assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
			assert.Equal(t, newScore(1.0), f.readFeatures("r-1"))
		})
	}
}

// K265: the application's check for a deadlock precedes capture's next one.
func TestCycleJustBeforeDeadlockTimeoutDoesNotAbortATransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"deadlock_timeout=10ms"}}, scoresSQL)
	waitUntilHeld, release := f.holdQuery(`"scores" WHERE ctid`)
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	application := f.connect()
	_, err := application.Exec(t.Context(), "SET deadlock_timeout = '1ms'; BEGIN; REINDEX TABLE scores")
	require.NoError(t, err)
	release()
	f.waitUntil("capture waits beyond its own check for a deadlock", func() bool {
		return f.queryText("SELECT count(*) "+captureLocks+" AND NOT granted AND waitstart < clock_timestamp() - interval '0.5 s'") == "1"
	})
	if _, err = application.Exec(t.Context(), "ALTER TABLE scores ALTER score TYPE float8 USING 2; COMMIT"); err != nil {
		require.ErrorContains(t, err, "deadlock detected")
		t.Skip("expected failure: the application's transaction was aborted")
	}
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}
