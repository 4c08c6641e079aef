package capture_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/capture/postgres"
	"github.com/bilmora/genpin/internal/postgrestest"
)

func (f *fixture) getSlotName() string {
	if f.slotName == "" {
		historyID, err := f.client.GetHistoryID(f.t.Context())
		require.NoError(f.t, err)
		f.slotName = postgres.FormatSlotName(streamName, historyID)
	}
	return f.slotName
}

// formatSlotSQL replaces $slot in statement with the name of the slot of the fixture's cluster, as a literal.
func (f *fixture) formatSlotSQL(statement string) string {
	if !strings.Contains(statement, "$slot") {
		return statement
	}
	return strings.ReplaceAll(statement, "$slot", "'"+f.getSlotName()+"'")
}

const (
	createSlotStatement = "SELECT pg_create_logical_replication_slot($slot, 'pgoutput')"
	getSlotPosition     = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $slot"
)

func (f *fixture) waitUntilSlotsAreReleased() {
	f.t.Helper()
	f.waitUntil("no slot is active", func() bool { return f.queryText(countSlots+" WHERE active") == "0" })
}

func (f *fixture) dropSlot() {
	f.t.Helper()
	f.waitUntilSlotsAreReleased()
	f.executeSQL("SELECT pg_drop_replication_slot($slot)")
}

// requireOtherClusterKeepsItsSlot lets a second cluster create the slot, which the capture of f must then leave alone.
func (f *fixture) requireOtherClusterKeepsItsSlot() {
	other := &fixture{t: f.t, server: f.server}
	other.startCluster(fixtureOptions{})
	c := other.startCapture(scoresMapping)
	c.waitForSource()
	c.stop()
	f.waitUntilSlotsAreReleased()
	position := other.queryText(getSlotPosition)
	f.executeSQL("UPDATE scores SET score = 2")
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(f.t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(f.t, position, other.queryText(getSlotPosition))
	other.startCapture(scoresMapping).waitUntilFresh()
	assert.Equal(f.t, newScore(2.0), other.readFeatures("c-1"))
	assert.Equal(f.t, 1, other.countCopies())
}

func TestInterruptedCaptureDoesNotTakeTheSlotOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, queryPart := range []string{"CREATE_REPLICATION_SLOT", "LOCK TABLE ONLY"} {
		t.Run(queryPart, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL)
			proxy := f.startDroppingProxy(queryPart)
			process := f.startCaptureProcess(proxy.url, scoresMapping)
			f.waitUntil("capture sends the query", func() bool { return proxy.stallCount.Load() > 0 })
			process.kill()
			f.waitUntilSlotsAreReleased()
			f.executeSQL("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
			f.requireOtherClusterKeepsItsSlot()
		})
	}
}

func TestRetiredCaptureDoesNotTakeTheSlotOfAnotherCluster(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.dropSlot()
	c.requireOtherClusterKeepsItsSlot()
}

func TestSlotOfAnotherKindIsNotDropped(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.dropSlot()
	c.executeSQL("SELECT pg_create_physical_replication_slot('genpin', true)")
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, "1", c.queryText(countSlots+" WHERE slot_type = 'physical'"))
}

func TestInterruptedCaptureReplacesItsOwnInvalidatedSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"max_slot_wal_keep_size=16MB"}}, scoresSQL)
	proxy := f.startDroppingProxy("LOCK TABLE ONLY")
	process := f.startCaptureProcess(proxy.url, scoresMapping)
	f.waitUntil("the copy begins", func() bool { return proxy.stallCount.Load() > 0 })
	process.kill()
	f.waitUntil("the slot is invalidated", func() bool {
		f.executeSQL("UPDATE scores SET score = 1", "SELECT pg_switch_wal()", "CHECKPOINT")
		return f.queryText(countSlots+" WHERE slot_name = $slot AND wal_status = 'lost'") == "1"
	})
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

// The successor advances the slot while its predecessor is between two attempts.
func TestFencedInstanceNamesItsSuccessorAndLeavesTheSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	waitUntilHeld, release := f.holdQuery("START_REPLICATION")
	first := f.startCapture(scoresMapping)
	waitUntilHeld()
	second := f.startCapture(scoresMapping)
	f.executeSQL("UPDATE scores SET score = 2")
	second.waitForSource()
	release()
	first.requireFailure(`another capture named "genpin" has started`)
	assert.NotContains(t, first.err.Error(), "pg_drop_replication_slot")
	f.executeSQL("UPDATE scores SET score = 3")
	second.waitForSource()
	assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
	assert.Equal(t, 1, f.countCopies())
}

// startBlockedReplay returns once a copy reads the slot, with more changes than a producer's window, and the outbox is
// paused.
func startBlockedReplay(t *testing.T, callTimeout time.Duration) (c *runningCapture, resumeOutbox func()) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+notesSQL)
	const bothTables = scoresMapping + "- {table: notes, features: [{group: note, id: 'n-{id}', columns: [body]}]}"
	c = f.startCapture(bothTables)
	c.waitForSource()
	c.stop()
	f.waitUntilSlotsAreReleased()
	f.executeSQL("INSERT INTO notes SELECT i, repeat('x', 1000000) FROM generate_series(1, 120) i", "ALTER TABLE scores ALTER score TYPE float8 USING 2")
	waitUntilHeld, release := f.holdQuery("START_REPLICATION")
	f.options.CallTimeout = callTimeout
	c = f.startCapture(bothTables)
	waitUntilHeld()
	isSlotActive := f.formatSlotSQL(countSlots + " WHERE slot_name = $slot AND active")
	outbox := listOutboxNames(f.processes.Config)[0]
	require.NoError(t, f.processes.Pause(outbox))
	release()
	f.waitUntil("capture reads the slot", func() bool {
		return f.queryText(isSlotActive) == "1" || strings.Contains(f.log.String(), "closing the replication connection")
	})
	return c, func() { require.NoError(t, f.processes.Resume(outbox)) }
}

func TestSourceShutsDownWhileTheOutboxIsUnreachable(t *testing.T) {
	c, resumeOutbox := startBlockedReplay(t, time.Hour)
	stopped := make(chan struct{})
	go func() {
		c.server.Stop()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(waitTimeout):
		resumeOutbox()
		<-stopped
		t.Fatal("the shutdown has waited for the outbox")
	}
	c.server.Restart()
	resumeOutbox()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	assert.Len(t, c.readFeatures("n-120")["body"], 1000000)
}

// A second instance can read the slot only then.
func TestSlotIsReleasedWhileTheOutboxIsUnreachable(t *testing.T) {
	c, resumeOutbox := startBlockedReplay(t, 2*time.Second)
	c.waitUntilSlotsAreReleased()
	resumeOutbox()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	assert.Len(t, c.readFeatures("n-120")["body"], 1000000)
}

func TestCopyAdvancesTheSlot(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.waitUntilSlotsAreReleased()
	c.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING 2")
	position := c.queryText("pg_current_wal_flush_lsn()")
	waitUntilHeld, _ := c.holdQuery("START_REPLICATION")
	c.startCapture(scoresMapping)
	waitUntilHeld()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	assert.Equal(t, "true", c.queryText("("+getSlotPosition+") >= '"+position+"'"))
}

func TestCopyEndsWhileASynchronizedStandbyIsDown(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	c := startScores(t, scoresMapping)
	c.stop()
	c.waitUntilSlotsAreReleased()
	c.executeSQL("SELECT pg_create_physical_replication_slot('standby', true)", "ALTER SYSTEM SET synchronized_standby_slots = 'standby'",
		"SELECT pg_reload_conf()", "ALTER TABLE scores ALTER score TYPE float8 USING 2")
	c.waitUntil("the setting is in effect", func() bool { return c.queryText("current_setting('synchronized_standby_slots')") == "standby" })
	waitUntilHeld, _ := c.holdQuery("START_REPLICATION")
	c.startCapture(scoresMapping)
	waitUntilHeld()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}

// addInactiveStandbySlot makes the source hold back the changes of its failover slots.
func (f *fixture) addInactiveStandbySlot() {
	f.executeSQL("SELECT pg_create_physical_replication_slot('standby', true)", "ALTER SYSTEM SET synchronized_standby_slots = 'standby'", "SELECT pg_reload_conf()")
	f.waitUntil("the setting is in effect", func() bool { return f.queryText("current_setting('synchronized_standby_slots')") == "standby" })
}

// The copy of scores needs the slot's changes to ranks, which the source holds back.
func TestCopyReleasesItsLocksWhileASynchronizedStandbyIsDown(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	c := f.startCapture(scoresMapping + ranksMapping)
	c.waitForSource()
	c.stop()
	f.waitUntilSlotsAreReleased()
	f.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING 2; INSERT INTO ranks VALUES (1, 2)")
	waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
	c = f.startCapture(scoresMapping + ranksMapping)
	waitUntilHeld()
	f.addInactiveStandbySlot()
	release()
	f.waitUntil("three attempts have failed", func() bool { return strings.Count(f.log.String(), "synchronized_standby_slots") >= 3 })
	assert.Equal(t, 2, f.countCopies())
	f.executeSQL("SET lock_timeout = '1min'", "ALTER TABLE scores ADD unmapped int", "ALTER SYSTEM RESET synchronized_standby_slots", "SELECT pg_reload_conf()")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
	assert.Equal(t, newScore(2.0), f.readFeatures("r-1"))
}
