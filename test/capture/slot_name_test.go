package capture_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

const listSlotNames = "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots"

// waitForStatus waits until the stream's status has expectedPart.
func (f *fixture) waitForStatus(expectedPart string) {
	f.t.Helper()
	f.waitUntil("the status has "+expectedPart, func() bool {
		state, _ := f.client.GetStream(f.t.Context(), streamName)
		return strings.Contains(state.GetSourceStatus(), expectedPart)
	})
}

// requireReportOfSlot waits until the log and the status have the statement that drops the slot name.
func (f *fixture) requireReportOfSlot(name string) {
	f.t.Helper()
	statement := fmt.Sprintf("SELECT pg_drop_replication_slot('%s')", name)
	f.waitForStatus(statement)
	require.Contains(f.t, f.log.String(), statement)
}

func TestClustersWithOneCaptureNameHaveSeparateSlots(t *testing.T) {
	c := startScores(t, scoresMapping)
	other := &fixture{t: t, server: c.server}
	other.startCluster(fixtureOptions{})
	otherCapture := other.startCapture(scoresMapping)
	other.waitUntil("the other capture follows its slot", func() bool {
		return strings.Contains(other.log.String(), "following the source")
	})
	assert.NotContains(t, other.log.String(), "unused replication slot")
	otherCapture.stop()

	c.executeSQL("UPDATE scores SET score = 2")
	c.waitForSource()
	c.requireReportOfSlot(other.getSlotName())
	other.startCapture(scoresMapping).waitUntilFresh()
	for _, f := range []*fixture{c.fixture, other} {
		assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
		assert.Equal(t, 1, f.countCopies())
	}
}

func TestLongCaptureNamesHaveSeparateSlots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	prefix := "name: " + strings.Repeat("n", 62)
	f.startCapture(prefix + "1\n" + scoresMapping)
	f.startCapture(prefix + "2\ntables:\n" + ranksMapping)
	f.waitUntil("both captures follow their slots", func() bool { return strings.Count(f.log.String(), "following the source") == 2 })
	assert.Equal(t, "2", f.queryText(countSlots+" WHERE NOT temporary"))
	assert.Equal(t, 2, f.countCopies())
}

// saveFormat2State stops capture, and leaves its checkpoint and the name of its slot as the previous release did.
func (c *runningCapture) saveFormat2State() {
	const formatOffset = 8
	c.stop()
	c.waitUntilSlotsAreReleased()
	c.executeSQL(fmt.Sprintf("SELECT pg_copy_logical_replication_slot('%s', 'genpin')", c.getSlotName()))
	c.dropSlot()
	producer, err := c.client.OpenProducer(c.t.Context(), streamName)
	require.NoError(c.t, err)
	defer producer.Close()
	checkpoint := producer.GetResumeState().SourceCheckpoint
	binary.BigEndian.PutUint64(checkpoint[formatOffset:], 0x67656e70696e0002)
	_, err = producer.Append(c.t.Context(), nil, checkpoint)
	require.NoError(c.t, err)
}

func TestSlotOfThePreviousReleaseIsRenamedWithoutACopy(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	c := startScores(t, scoresMapping)
	for index, interruptedQuery := range []string{"", "ALTER_REPLICATION_SLOT", "pg_drop_replication_slot", "START_REPLICATION"} {
		c.saveFormat2State()
		c.executeSQL(fmt.Sprint("UPDATE scores SET score = ", 2+index))
		if interruptedQuery != "" {
			proxy := c.startDroppingProxy(interruptedQuery)
			process := c.startCaptureProcess(proxy.url, scoresMapping)
			c.waitUntil("capture sends "+interruptedQuery, func() bool { return proxy.stallCount.Load() > 0 })
			process.kill()
		}
		c = c.startCapture(scoresMapping)
		c.waitForSource()
		assert.Equal(t, newScore(float64(2+index)), c.readFeatures("c-1"))
		assert.Equal(t, c.getSlotName(), c.queryText(listSlotNames))
		assert.Equal(t, "true", c.queryText("SELECT failover FROM pg_replication_slots"))
	}
	assert.Equal(t, 1, c.countCopies())
}

func TestSlotOfThePreviousReleaseThatMayBeAnothersIsOnlyReported(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.saveFormat2State()
	c.executeSQL("UPDATE scores SET score = 2", "SELECT pg_replication_slot_advance('genpin', pg_current_wal_lsn())")
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
	c.requireReportOfSlot("genpin")
	assert.Equal(t, "genpin "+c.getSlotName(), c.queryText(listSlotNames))
}
