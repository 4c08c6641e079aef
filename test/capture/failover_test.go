package capture_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// startWithStandby returns a capture that connects through f.endpoint, and a fixture for SQL on the standby.
func startWithStandby(t *testing.T, mappingText string) (*runningCapture, *fixture) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	standby := &fixture{t: t, server: f.server.StartStandby()}
	f.enforcesSourceLag = strings.HasPrefix(mappingText, boundedLag)
	f.endpoint = f.startProxy()
	f.options.SourceURL = f.endpoint.url
	c := f.startCapture(mappingText)
	c.waitForSource()
	return c, standby
}

// synchronizeSlot returns once the standby has a lasting copy of the slot. That takes until the slot's catalog_xmin
// has reached the standby's next transaction id. Every call compares them anew, so the loop must not use up ids.
func (c *runningCapture) synchronizeSlot(standby *fixture) {
	postgrestest.RequireVersion(c.t, 17)
	connection := standby.connect()
	c.executeSQL("UPDATE scores SET score = score")
	c.waitUntil("the slot is synchronized", func() bool {
		c.executeSQL("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(false, 'test', '', flush => true)")
		c.waitForSource()
		_, err := connection.Exec(c.t.Context(), "SELECT pg_sync_replication_slots()")
		return err == nil && standby.queryText(countSlots+" WHERE synced AND NOT temporary") == "1"
	})
}

func (c *runningCapture) promote(standby *fixture) {
	c.server.Crash()
	standby.executeSQL("SELECT pg_promote()")
	c.routeEndpoint(standby)
}

func TestFailoverResumesFromASynchronizedSlot(t *testing.T) {
	c, standby := startWithStandby(t, boundedLag+scoresMapping)
	c.synchronizeSlot(standby)
	c.executeSQL("INSERT INTO scores VALUES (2, 2)")
	c.waitForSource()
	c.waitUntil("the standby has the commit", func() bool { return standby.queryText("SELECT count(*) FROM scores") == "2" })
	stopReads := c.startDefaultReads()
	c.promote(standby)
	c.executeSQL("INSERT INTO scores VALUES (3, 3)")
	c.waitForSource()
	stopReads()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-2"))
	assert.Equal(t, newScore(3.0), c.readFeatures("c-3"))
	assert.Equal(t, 1, c.countCopies())
}

func TestFailoverToALaggingStandbyCopiesAgain(t *testing.T) {
	c, standby := startWithStandby(t, scoresMapping)
	c.synchronizeSlot(standby)
	standby.server.Stop()
	c.executeSQL("INSERT INTO scores VALUES (2, 2)")
	c.waitForSource()
	c.stop()
	c.server.Crash()
	standby.server.Restart()
	c.promote(standby)
	c.executeSQL("INSERT INTO scores VALUES (3, 3)", "CREATE TABLE filler AS SELECT generate_series(1, 20000)", "INSERT INTO scores VALUES (4, 4)")
	c.startCapture(scoresMapping).waitForSource()
	assert.Nil(t, c.readFeatures("c-2"))
	assert.Equal(t, newScore(3.0), c.readFeatures("c-3"))
	assert.Contains(t, c.log.String(), "does not have the saved commit")
}

// The former primary's slot is beyond the last commit that capture took from its successor.
func TestReturnToADivergedPrimaryCopiesAgain(t *testing.T) {
	t.Parallel()
	for name, hasSynchronizedSlot := range map[string]bool{"after a copy": false, "after a synchronized slot": true} {
		t.Run(name, func(t *testing.T) {
			c, standby := startWithStandby(t, scoresMapping)
			if hasSynchronizedSlot {
				c.synchronizeSlot(standby)
			}
			c.waitUntil("the standby has the publication", func() bool { return standby.queryText("SELECT count(*) FROM pg_publication") == "1" })
			standby.server.Stop()
			writeFiller := func(rowCount int) {
				c.executeSQL(fmt.Sprintf("CREATE TABLE filler AS SELECT generate_series(1, %d); DROP TABLE filler", rowCount))
				c.waitForSource()
			}
			writeFiller(20_000)
			primary := c.server
			primary.Stop()
			standby.server.Restart()
			c.promote(standby)
			c.executeSQL("INSERT INTO scores VALUES (2, 2)")
			c.waitForSource()
			writeFiller(60_000)
			require.Equal(t, newScore(2.0), c.readFeatures("c-2"))

			standby.server.Stop()
			primary.Restart()
			c.routeEndpoint(&fixture{server: primary})
			c.executeSQL("INSERT INTO scores VALUES (3, 3)")
			c.waitForSource()
			c.requireSameIDs()
		})
	}
}

func TestMoveToAnotherServerCopiesAgain(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.server = postgrestest.Start(t)
	c.options.SourceURL = c.server.URL
	c.executeSQL(scoresSQL, "UPDATE scores SET id = 2")
	c.startCapture(scoresMapping).waitForSource()
	assert.Nil(t, c.readFeatures("c-1"))
	assert.Equal(t, newScore(1.0), c.readFeatures("c-2"))
}

// pg_upgrade gives the server a new system identifier, and creates its slots again.
func TestOwnSlotOnAnotherServerIsReplaced(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.server = postgrestest.Start(t)
	c.options.SourceURL = c.server.URL
	c.executeSQL(scoresSQL, "UPDATE scores SET id = 2", createSlotStatement)
	c.startCapture(scoresMapping).waitForSource()
	c.requireSameIDs()
}

func TestCaptureContinuesAfterPgUpgrade(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	c := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL).startCapture(scoresMapping)
	c.waitForSource()
	c.stop()
	// pg_upgrade refuses a slot with a pending commit, such as capture's last logical message.
	c.waitUntil("capture's sessions have ended", func() bool {
		return c.queryText("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'genpin capture'") == "0"
	})
	c.executeSQL("SELECT pg_logical_emit_message(true, 'test', '')", "SELECT pg_replication_slot_advance($slot, pg_current_wal_flush_lsn())")
	c.server = c.server.StartUpgradedServer()
	c.options.SourceURL = c.server.URL
	require.Equal(t, "1", c.queryText(countSlots+" WHERE slot_name = $slot"), "pg_upgrade migrates the slot")
	c.executeSQL("UPDATE scores SET score = 2")
	c.startCapture(scoresMapping).waitForSource()
	require.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	require.Equal(t, c.getSlotName(), c.queryText(listSlotNames))
}

// A commit that waits for a synchronous standby is in the WAL, but no snapshot sees it.
func TestCommitIsHeldUntilEarlierCatalogChangesAreVisible(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_standby_names=absent", "synchronous_commit=local"}},
		scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	c := f.startCapture(scoresMapping + ranksMapping)
	c.waitForSource()
	waiting, finished := f.connect(), make(chan error)
	go func() {
		_, err := waiting.Exec(t.Context(), "SET synchronous_commit = on; ALTER PUBLICATION genpin DROP TABLE scores")
		finished <- err
	}()
	const waitingBackends = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	f.waitUntil("the commit waits", func() bool { return f.queryText("SELECT count(*) "+waitingBackends) == "1" })
	f.executeSQL("UPDATE scores SET score = 2", "INSERT INTO ranks VALUES (1, 2)")
	f.waitUntil("a bounded read fails with the cause", func() bool {
		_, err := f.readBounded(time.Second)
		return err != nil && strings.Contains(err.Error(), "changes the publication")
	})
	assert.Nil(t, f.readFeatures("r-1"))

	f.executeSQL("SELECT pg_cancel_backend(pid) " + waitingBackends)
	require.NoError(t, <-finished)
	c.requireStop("no longer in publication")
	f.executeSQL("ALTER PUBLICATION genpin ADD TABLE scores")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, newScore(2.0), f.readFeatures("r-1"))
}

func TestSourceThatCouldTakeCaptureForASynchronousStandbyIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_commit=local", "synchronous_standby_names=*"}}, scoresSQL)
	f.startCapture(scoresMapping).requireFailure("synchronous_standby_names = '*'")
	assert.Equal(t, "0", f.queryText(countSlots))
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication"))
}

// Capture's connection is the first that matches the wildcard.
func TestCommitsWaitOnlyForARealStandbyAfterTheWildcardIsSet(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"synchronous_commit=local"}}, scoresSQL+"CREATE TABLE unmapped (id int)")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	standby := c.server.StartStandby()
	standby.Stop()
	c.executeSQL("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	c.requireStop("synchronous_standby_names = '*'")
	waiting, finished := f.connect(), make(chan error)
	go func() {
		_, err := waiting.Exec(t.Context(), "SET synchronous_commit = on; INSERT INTO unmapped VALUES (1)")
		finished <- err
	}()
	c.waitUntil("the commit waits, and capture has no replication connection", func() bool {
		return c.queryText("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep') AND NOT EXISTS (SELECT FROM pg_stat_replication)") == "true"
	})
	standby.Restart()
	require.NoError(t, <-finished)
	c.executeSQL("SET synchronous_commit = on; UPDATE scores SET score = 2", "SET synchronous_commit = on; UPDATE scores SET score = 3")

	c.executeSQL("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'", "SELECT pg_reload_conf()")
	c.waitForSource()
	assert.Equal(t, newScore(3.0), c.readFeatures("c-1"))
}

func TestStandbyAsTheOnlyServerIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE PUBLICATION genpin FOR TABLE scores")
	standby := &fixture{t: t, server: f.server.StartStandby()}
	f.options.SourceURL = standby.server.URL
	f.startCapture(scoresMapping).requireFailure("the source is a standby")
	assert.Equal(t, "0", standby.queryText(countSlots))
}

// The new slot lies in the range of the lost WAL, between the last saved commit and the saved position.
func TestSlotThatIsCreatedAgainAfterALossOfWALCausesACopy(t *testing.T) {
	t.Parallel()
	for _, recovery := range []string{"failover", "cold copy"} {
		t.Run(recovery, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE PUBLICATION genpin FOR TABLE scores")
			var standby *fixture
			var restoreCopy func()
			if recovery == "failover" {
				standby = &fixture{t: t, server: f.server.StartStandby()}
				standby.server.Stop()
			} else {
				restoreCopy = f.server.SaveColdCopy()
			}
			c := f.startCapture(scoresMapping)
			c.waitForSource()
			f.executeSQL("INSERT INTO scores VALUES (2, 2)")
			lostCommitPosition := f.queryText("pg_current_wal_insert_lsn()")
			f.executeSQL("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 40000000))")
			c.waitForSource()
			c.stop()
			if recovery == "failover" {
				f.server.Crash()
				standby.server.Restart()
				standby.executeSQL("SELECT pg_promote()")
				f.server = standby.server
				f.options.SourceURL = f.server.URL
			} else {
				restoreCopy()
			}
			f.waitUntil("the WAL passes the lost commit", func() bool {
				f.executeSQL("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))")
				return f.queryText("pg_current_wal_insert_lsn() > '"+lostCommitPosition+"'") == "true"
			})
			f.executeSQL("UPDATE scores SET score = 3", createSlotStatement)
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
			assert.Nil(t, f.readFeatures("c-2"))
		})
	}
}

func TestSlotBeyondTheLastCommitSurvivesARestartAndAFailover(t *testing.T) {
	c, standby := startWithStandby(t, scoresMapping)
	c.synchronizeSlot(standby)
	c.executeSQL("CREATE TABLE unmapped (id int)")
	c.waitForSource()
	c.server.Stop()
	c.server.Restart()
	c.waitForSource()
	position := c.queryText(getSlotPosition)
	connection := standby.connect()
	c.waitUntil("the standby's slot reaches "+position, func() bool {
		_, err := connection.Exec(t.Context(), "SELECT pg_sync_replication_slots()")
		return err == nil && standby.queryText("("+c.formatSlotSQL(getSlotPosition)+") >= '"+position+"'") == "true"
	})
	c.promote(standby)
	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	assert.Equal(t, 1, c.countCopies())
}
