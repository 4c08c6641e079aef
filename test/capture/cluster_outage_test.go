package capture_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// countHeldResources counts capture's sessions that have a snapshot or a transaction.
const countHeldResources = `SELECT count(*) FROM pg_stat_activity
	WHERE application_name = 'genpin capture' AND (backend_xmin IS NOT NULL OR xact_start IS NOT NULL)`

func TestCopyTakesNothingInTheSourceWhileAShardIsDown(t *testing.T) {
	c := startScores(t, scoresMapping)
	hostName := c.processes.Config.ListReplicas(cluster.StoreFeature, 0)[0].Name
	require.NoError(t, c.processes.Pause(hostName))
	c.executeSQL("TRUNCATE scores; INSERT INTO scores VALUES (2, 2)")
	c.waitForStatus("listing the cluster's items")
	c.waitUntil("capture holds nothing", func() bool { return c.queryText(countHeldResources) == "0" })
	c.executeSQL("BEGIN; LOCK TABLE scores NOWAIT; ALTER TABLE scores ADD unmapped int; COMMIT")
	require.NoError(t, c.processes.Resume(hostName))
	c.waitForSource()
	c.requireSameIDs()
}

// startBlockedCopy returns once a copy with more rows than a producer's window holds its locks, and the outbox is paused.
func startBlockedCopy(t *testing.T, callTimeout time.Duration) (c *runningCapture, resumeOutbox func()) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, notesSQL+"INSERT INTO notes SELECT i, repeat('x', 1000000) FROM generate_series(1, 80) i")
	waitUntilHeld, release := f.holdQuery("WHERE ctid >=")
	f.options.CallTimeout = callTimeout
	c = f.startCapture(notesMapping)
	waitUntilHeld()
	outbox := listOutboxNames(f.processes.Config)[0]
	require.NoError(t, f.processes.Pause(outbox))
	release()
	return c, func() { require.NoError(t, f.processes.Resume(outbox)) }
}

func TestCopyYieldsItsLocksWhileTheOutboxIsDown(t *testing.T) {
	c, resumeOutbox := startBlockedCopy(t, time.Hour)
	c.executeSQL("SET lock_timeout = '1min'; ALTER TABLE notes ADD unmapped int")
	c.waitUntil("capture logs the cause", func() bool { return strings.Contains(c.log.String(), "the copy has released its locks") })
	resumeOutbox()
	c.waitForSource()
	assert.Len(t, c.readFeatures("n-80")["body"], 1000000)
}

func TestCopyReleasesItsSnapshotWhileTheOutboxIsDown(t *testing.T) {
	c, resumeOutbox := startBlockedCopy(t, time.Second)
	c.waitUntil("capture holds nothing", func() bool { return c.queryText(countHeldResources) == "0" })
	resumeOutbox()
	c.waitForSource()
	assert.Len(t, c.readFeatures("n-80")["body"], 1000000)
}
