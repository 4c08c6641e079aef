package capture_test

import (
	"strings"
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

// The first server is promoted while the second is down. Both then have timeline 2.
func TestRestartedServerLosesItsPreference(t *testing.T) {
	c, first := failOverAndRestartPrimary(t)
	first.executeSQL("COPY (SELECT) TO '" + first.queryText("current_setting('data_directory')") + "/standby.signal'")
	first.server.Stop()
	c.server.Crash()
	first.server.Restart()
	first.executeSQL("SELECT pg_promote()")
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

func TestRestartPrefersTheHighestTimeline(t *testing.T) {
	c, _ := failOverAndRestartPrimary(t)
	c.stop()
	c.executeSQL("UPDATE scores SET score = 3")
	c.startCapture(scoresMapping).waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

// The role's setting hides that of the server from capture.
func TestReadOnlyRoleWaitsForTheServerWithTheSavedTimeline(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.stop()
	c.server.Stop()
	formerPrimary.executeSQL("ALTER SYSTEM SET default_transaction_read_only = on", "ALTER ROLE CURRENT_USER SET default_transaction_read_only = on")
	formerPrimary.server.Stop()
	formerPrimary.server.Restart()
	c = c.startCapture(scoresMapping)
	c.waitUntil("capture refuses the former primary", func() bool {
		return strings.Contains(c.log.String(), "is on timeline 1, before the saved timeline 2")
	})
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))

	c.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3")
	c.waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}
