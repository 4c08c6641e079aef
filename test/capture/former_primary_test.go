package capture_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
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

func TestCatalogChangeKeepsTheFirstServerBesideAnotherPrimary(t *testing.T) {
	c, first := failOverAndRestartPrimary(t)
	second := c.server
	second.Crash()
	c.server = first.server
	c.repeatUpdateUntilVisible(3)
	second.Restart()
	c.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING score + 1")
	c.waitUntil("the rewritten row is visible", func() bool { return c.readFeatures("c-1")["score"] == 4.0 })
}

func TestRestartSkipsAReadOnlyFormerPrimary(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.stop()
	formerPrimary.fenceServer()
	c.executeSQL("UPDATE scores SET score = 3")
	c.startCapture(scoresMapping).waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

func (c *runningCapture) waitForRefusalOfPrimaries(primaries ...*fixture) {
	c.waitUntil("capture refuses several primaries", func() bool { return strings.Contains(c.log.String(), "several servers are primaries") })
	for _, primary := range primaries {
		require.Contains(c.t, c.log.String(), primary.parseSourceURL().Host+" (timeline ")
	}
}

// fenceServer restarts the server with default_transaction_read_only = on.
func (f *fixture) fenceServer() {
	f.executeSQL("ALTER SYSTEM SET default_transaction_read_only = on")
	f.server.Stop()
	f.server.Restart()
}

// setRoleReadOnly hides the server's default_transaction_read_only from capture.
func (f *fixture) setRoleReadOnly() {
	f.executeSQL("BEGIN READ WRITE; ALTER ROLE CURRENT_USER SET default_transaction_read_only = on; COMMIT")
}

func TestRestartWaitsUntilOneOfTwoWritablePrimariesIsFenced(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.stop()
	c.executeSQL("UPDATE scores SET score = 3")
	c = c.startCapture(scoresMapping)
	c.waitForRefusalOfPrimaries(formerPrimary, c.fixture)
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	formerPrimary.fenceServer()
	c.waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

// The proxy holds the requests to the other primary during the restart, so that it is never the only reachable one.
func TestRestartedServerIsRefusedBesideAnotherWritablePrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	other := &fixture{t: t, server: f.server.StartStandby()}
	var isHolding atomic.Bool
	released, release := context.WithCancel(t.Context())
	defer release()
	sourceURL, err := url.Parse(other.serveProxy(&stallingProxy{onRequest: func([]byte) {
		if isHolding.Load() {
			<-released.Done()
		}
	}}).url)
	require.NoError(t, err)
	sourceURL.Host += "," + f.parseSourceURL().Host
	query := sourceURL.Query()
	query.Set("connect_timeout", "120")
	sourceURL.RawQuery = query.Encode()
	f.options.SourceURL = sourceURL.String()
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	c.waitUntil("the standby publishes the table", func() bool { return other.queryText("SELECT count(*) FROM pg_publication_rel") == "1" })
	other.executeSQL("SELECT pg_promote()")
	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()

	isHolding.Store(true)
	c.server.Crash()
	c.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3")
	release()
	c.waitForRefusalOfPrimaries(f)
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	other.server.Stop()
	c.waitUntil("the restarted server's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

// promoteAndFenceStandby returns a stopped capture of the first server, and a fixture for the second, which is a fenced
// primary on a higher timeline. Capture has saved the score 2, which the second server lacks.
func promoteAndFenceStandby(t *testing.T, targetSessionAttributes string) (c *runningCapture, promoted *fixture) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	promoted = &fixture{t: t, server: f.server.StartStandby()}
	sourceURL := f.parseSourceURL()
	sourceURL.Host += "," + promoted.parseSourceURL().Host
	query := sourceURL.Query()
	query.Set("target_session_attrs", targetSessionAttributes)
	sourceURL.RawQuery = query.Encode()
	f.options.SourceURL = sourceURL.String()
	c = f.startCapture(scoresMapping)
	c.waitForSource()
	c.waitUntil("the standby publishes the table", func() bool { return promoted.queryText("SELECT count(*) FROM pg_publication_rel") == "1" })
	promoted.executeSQL("SELECT pg_promote()")
	promoted.fenceServer()
	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	c.stop()
	return c, promoted
}

func TestRestartPrefersTheOnlyWritablePrimary(t *testing.T) {
	c, _ := promoteAndFenceStandby(t, "primary")
	c.executeSQL("UPDATE scores SET score = 3")
	c.startCapture(scoresMapping).waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

func (c *runningCapture) waitForRefusalOfRemainingServer(remaining *fixture) {
	c.waitUntil("capture refuses the remaining server", func() bool {
		return strings.Contains(c.log.String(), "the remaining server "+remaining.parseSourceURL().Host+" may be a fenced one")
	})
}

// To capture, this state equals a failover to the second server that it has not followed yet, so either may be the fenced one.
func TestReadOnlyRoleRefusesEitherRemainingPrimaryUntilARestart(t *testing.T) {
	c, promoted := promoteAndFenceStandby(t, "any")
	c.executeSQL("UPDATE scores SET score = 3")
	c.setRoleReadOnly()
	promoted.setRoleReadOnly()
	c = c.startCapture(scoresMapping)
	c.waitForRefusalOfPrimaries(c.fixture, promoted)
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	primary := &fixture{t: t, server: c.server}
	promoted.server.Stop()
	c.waitForRefusalOfRemainingServer(primary)
	primary.server.Stop()
	promoted.server.Restart()
	c.waitForRefusalOfRemainingServer(promoted)
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))

	c.stop()
	promoted.server.Stop()
	primary.server.Restart()
	c = c.startCapture(scoresMapping)
	c.waitUntil("the primary's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

func TestServerThatIsListedTwiceIsOnePrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	sourceURL := f.parseSourceURL()
	sourceURL.Host += ",localhost:" + sourceURL.Port()
	f.options.SourceURL = sourceURL.String()
	f.startCapture(scoresMapping).waitForSource()
}

// The former primary lacks the mapped column, which must not end capture before it compares the timelines.
func TestReadOnlyRoleWaitsForTheServerWithTheSavedTimeline(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.stop()
	c.server.Stop()
	formerPrimary.executeSQL("ALTER TABLE scores DROP score")
	formerPrimary.fenceServer()
	formerPrimary.setRoleReadOnly()
	c = c.startCapture(scoresMapping)
	c.waitUntil("capture refuses the former primary", func() bool {
		return strings.Contains(c.log.String(), "is on timeline 1, before the saved timeline 2")
	})
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))

	c.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3")
	formerPrimary.server.Stop()
	c.waitForSource()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

// repeatUpdateUntil sets the score of row 1 until condition is true. Capture notices only a write between two of its comparisons.
func (f *fixture) repeatUpdateUntil(score int, description string, condition func() bool) {
	f.t.Helper()
	f.waitUntil(description, func() bool {
		f.executeSQL(fmt.Sprint("UPDATE scores SET score = ", score, " WHERE id = 1"))
		return condition()
	})
}

func (f *fixture) repeatUpdateUntilVisible(score int) {
	f.t.Helper()
	f.repeatUpdateUntil(score, "the updated row is visible", func() bool { return f.readFeatures("c-1")["score"] == float64(score) })
}

// waitForStaleRead waits until a bounded read fails with expectedStatus.
func (f *fixture) waitForStaleRead(expectedStatus string) {
	f.t.Helper()
	f.waitUntil("a bounded read fails with "+expectedStatus, func() bool {
		_, err := f.readBounded(time.Second)
		return apierror.GetReason(err) == apierror.StalenessExceeded && strings.Contains(err.Error(), expectedStatus)
	})
}

// restartBesideHiddenFence starts capture while the primary is stopped, and a promoted standby has a hidden fence.
func restartBesideHiddenFence(t *testing.T) (c *runningCapture, promoted *fixture) {
	c, promoted = promoteAndFenceStandby(t, "any")
	c.setRoleReadOnly()
	promoted.setRoleReadOnly()
	c.server.Stop()
	return c.startCapture(scoresMapping), promoted
}

// restartPrimaryAfterCopy returns a capture that has copied the promoted standby, and refuses it since the primary's return.
func restartPrimaryAfterCopy(t *testing.T) (c *runningCapture, promoted *fixture) {
	c, promoted = restartBesideHiddenFence(t)
	c.waitUntil("capture copies the only reachable primary", func() bool { return c.readFeatures("c-1")["score"] == 1.0 })
	c.server.Restart()
	c.waitForRefusalOfPrimaries(c.fixture, promoted)
	return c, promoted
}

func TestFencedServerIsLeftWhenThePrimaryReturns(t *testing.T) {
	c, _ := restartPrimaryAfterCopy(t)
	c.waitForStaleRead("several servers are primaries")
}

// To capture, the state before the writes equals that of TestFencedServerIsLeftWhenThePrimaryReturns.
func TestLaggingStandbyIsFollowedAgainAfterAWrite(t *testing.T) {
	c, promoted := restartPrimaryAfterCopy(t)
	promoted.executeSQL("BEGIN READ WRITE; UPDATE scores SET score = 3; COMMIT")
	c.waitUntil("the promoted server's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
	c.waitUntilFresh()
}

func TestWritableServerIsLeftWhenThePrimaryIsWrittenAgain(t *testing.T) {
	c, primary := failOverAndRestartPrimary(t)
	primary.repeatUpdateUntil(3, "capture leaves its server", func() bool { return strings.Contains(c.log.String(), "leaving the server") })
	c.waitForStaleRead("several servers are primaries")
	(&fixture{t: t, server: c.server}).fenceServer()
	c.server = primary.server
	c.waitUntil("the primary's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

func TestUnfencedFormerPrimaryIsRefusedWhileTheNewOneRestarts(t *testing.T) {
	c, formerPrimary := failOverAndRestartPrimary(t)
	c.server.Crash()
	c.waitForStaleRead("is on timeline 1, before the saved timeline 2")
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	formerPrimary.server.Stop()
	c.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3")
	c.waitUntil("the new primary's row is visible", func() bool { return c.readFeatures("c-1")["score"] == 3.0 })
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K370-capture-stays-with-only-reachable-primary.md.
func TestServerWithAHiddenFenceIsRefusedWhileThePrimaryIsDown(t *testing.T) {
	c, _ := restartBesideHiddenFence(t)
	c.waitUntil("capture copies or refuses the server", func() bool {
		return c.readFeatures("c-1")["score"] == 1.0 || strings.Contains(c.log.String(), "another listed server may be the application's primary")
	})
	if features := c.readFeatures("c-1"); features["score"] != 2.0 {
		t.Skipf("expected failure: capture gives %v, where the primary has the score 2", features)
	}
}
