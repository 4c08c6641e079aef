package capture_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

// routeEndpoint makes new connections to the capture's endpoint reach the server of target. Open connections stay.
func (f *fixture) routeEndpoint(target *fixture) {
	f.server = target.server
	f.endpoint.target.Store(f.parseSourceURL().Host)
}

// waitForStaleRead waits until a bounded read fails with expectedStatus.
func (f *fixture) waitForStaleRead(expectedStatus string) {
	f.t.Helper()
	f.waitUntil("a bounded read fails with "+expectedStatus, func() bool {
		_, err := f.readBounded(time.Second)
		return apierror.GetReason(err) == apierror.StalenessExceeded && strings.Contains(err.Error(), expectedStatus)
	})
}

// startWithTwoPrimaries returns a capture of the first primary, and a fixture for a promoted standby.
func startWithTwoPrimaries(t *testing.T) (c *runningCapture, promoted *fixture) {
	c, promoted = startWithStandby(t, scoresMapping)
	c.waitUntil("the standby publishes the table", func() bool { return promoted.queryText("SELECT count(*) FROM pg_publication_rel") == "1" })
	promoted.executeSQL("SELECT pg_promote()")
	return c, promoted
}

func TestListOfHostsIsRefusedWithoutAChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	sourceURL := f.parseSourceURL()
	sourceURL.Host += ",localhost:" + sourceURL.Port()
	f.options.SourceURL = sourceURL.String()
	f.startCapture(scoresMapping).requireFailure("lists several hosts", "a proxy, a virtual address or a DNS name")
	assert.Equal(t, "0", f.queryText(countSlots))
}

// Both primaries stay writable, and capture's connections to the one that the endpoint has left stay open. So only a
// new connection shows the move, and no state of the former server may count as fresh after it.
func TestFreshStateIsThatOfTheEndpointsServer(t *testing.T) {
	c, promoted := startWithTwoPrimaries(t)
	former := &fixture{t: t, server: c.server}
	former.executeSQL("UPDATE scores SET score = 2")
	promoted.executeSQL("UPDATE scores SET score = 3")
	c.waitUntilFresh()
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))

	c.routeEndpoint(promoted)
	c.waitUntilFresh()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))

	c.routeEndpoint(former)
	c.waitUntilFresh()
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

func TestOtherPrimaryIsNotTakenWhileTheEndpointsServerIsDown(t *testing.T) {
	c, _ := startWithTwoPrimaries(t)
	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	c.server.Crash()
	c.waitForStaleRead("reconnecting")
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	c.server.Restart()
	c.executeSQL("UPDATE scores SET score = 3", "ALTER ROLE CURRENT_USER SET default_transaction_read_only = on")
	c.waitUntilFresh()
	require.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

func TestCaptureWaitsWhileTheEndpointLeadsToAStandby(t *testing.T) {
	c, standby := startWithStandby(t, scoresMapping)
	c.routeEndpoint(standby)
	c.waitForStaleRead("reconnecting")
	standby.executeSQL("SELECT pg_promote()", "UPDATE scores SET score = 2")
	c.waitUntilFresh()
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

func TestCommitsAreSavedButNotFreshWhileTheEndpointRefusesConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`CREATE PUBLICATION genpin FOR TABLE scores;
		CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_data`)
	sourceURL := f.parseSourceURL()
	sourceURL.User = url.UserPassword("reader", "secret")
	f.options.SourceURL = sourceURL.String()
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("ALTER ROLE reader CONNECTION LIMIT 0")
	f.waitForStaleRead("cannot check which server the endpoint leads to")
	f.executeSQL("UPDATE scores SET score = 2")
	f.waitUntil("the commit is visible", func() bool { return f.readFeatures("c-1")["score"] == 2.0 })
	f.executeSQL("ALTER ROLE reader CONNECTION LIMIT -1")
	f.waitUntilFresh()
}
