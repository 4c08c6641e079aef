package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// failOverAndRestartPrimary returns a capture that follows the second server of its connection string, and a fixture for
// the first, which has restarted as a primary.
func failOverAndRestartPrimary(t *testing.T) (c *runningCapture, formerPrimary *fixture) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	formerPrimary, standby := &fixture{t: t, server: f.server}, &fixture{t: t, server: f.server.StartStandby()}
	sourceURL := f.parseSourceURL()
	sourceURL.Host += "," + standby.parseSourceURL().Host
	f.options.SourceURL = sourceURL.String()
	c = f.startCapture(scoresMapping)
	c.waitForSource()
	c.waitUntil("the standby publishes the table", func() bool { return standby.queryText("SELECT count(*) FROM pg_publication_rel") == "1" })
	c.promote(standby)
	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	formerPrimary.server.Restart()
	return c, formerPrimary
}

func TestCatalogChangeDoesNotReturnToTheFormerPrimary(t *testing.T) {
	c, _ := failOverAndRestartPrimary(t)
	c.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING score + 1")
	c.waitUntil("the rewritten row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

// The second server could have been replaced as the primary while it was down.
func TestRestartedServerLosesItsPreference(t *testing.T) {
	c, first := failOverAndRestartPrimary(t)
	c.server.Crash()
	c.server.Restart()
	c.server = first.server
	c.executeSQL("UPDATE scores SET score = 3")
	c.waitUntil("the first server's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

func TestRestartSkipsAReadOnlyFormerPrimary(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.stop()
	formerPrimary.executeSQL("ALTER SYSTEM SET default_transaction_read_only = on")
	formerPrimary.server.Stop()
	formerPrimary.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3")
	c.startCapture(scoresMapping).waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}
