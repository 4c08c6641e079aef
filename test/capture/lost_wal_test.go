package capture_test

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeWALUntil commits unmapped messages until the source has flushed its WAL beyond position.
func (f *fixture) writeWALUntil(position string) {
	f.t.Helper()
	f.waitUntil("the WAL passes "+position, func() bool {
		f.executeSQL("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))")
		return f.queryText("pg_current_wal_flush_lsn() > '"+position+"'") == "true"
	})
}

// getSavedEndPosition returns the end of the last saved commit, or the position of a later copy.
func (f *fixture) getSavedEndPosition() string {
	const endPositionOffset = 36
	state, err := f.client.GetStream(f.t.Context(), streamName)
	require.NoError(f.t, err)
	return pglogrepl.LSN(binary.BigEndian.Uint64(state.SourceCheckpoint[endPositionOffset:])).String()
}

// A restored server gets to the same position by itself if it writes records of the same sizes.
func TestNewSlotAtTheEndOfALostStateCausesACopy(t *testing.T) {
	t.Parallel()
	for lastState, statement := range map[string]string{"copy": "", "commit": "UPDATE scores SET score = 2"} {
		t.Run(lastState, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE PUBLICATION genpin FOR TABLE scores")
			restoreCopy := f.server.SaveColdCopy()
			f.executeSQL("INSERT INTO scores VALUES (2, 2)", "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 4000000))")
			c := f.startCapture(scoresMapping)
			c.waitForSource()
			f.executeSQL(statement)
			c.waitForSource()
			c.stop()
			position := f.getSavedEndPosition()
			restoreCopy()
			f.executeSQL("UPDATE scores SET score = 3", createSlotStatement)
			f.writeWALUntil(position)
			f.executeSQL("SELECT pg_replication_slot_advance($slot, '" + position + "')")
			require.Equal(t, position, f.queryText(getSlotPosition))
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
			assert.Nil(t, f.readFeatures("c-2"))
		})
	}
}

func TestSlotOfAnotherClusterWithinTheLostWALIsNotUsed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE PUBLICATION genpin FOR TABLE scores")
	restoreCopy := f.server.SaveColdCopy()
	f.executeSQL("UPDATE scores SET score = 2")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	const writeFiller = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 40000000))"
	f.executeSQL(writeFiller)
	c.waitForSource()
	c.stop()
	restoreCopy()
	f.writeWALUntil(f.getSavedEndPosition())
	other := &fixture{t: t, server: f.server}
	other.startCluster(fixtureOptions{})
	c = other.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("CREATE TABLE unmapped (id int)")
	c.waitForSource()
	c.stop()
	f.waitUntilSlotsAreReleased()
	f.executeSQL(writeFiller)

	position := other.queryText(getSlotPosition)
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Equal(t, position, other.queryText(getSlotPosition))
}

// A standby synchronizes a slot once it has received the WAL up to the slot's position, but its promotion discards an
// incomplete record. A position inside a record would then skip the new primary's first commits.
func TestSlotIsNotConfirmedInsideARecord(t *testing.T) {
	c := startScores(t, scoresMapping)
	const messageBytes = 1_000_000
	recordEnd := c.queryText("pg_logical_emit_message(true, 'filler', repeat('x', " + strconv.Itoa(messageBytes) + "))")
	var distance int
	c.waitUntil("the slot is beyond the start of the record", func() bool {
		var err error
		distance, err = strconv.Atoi(c.queryText("'" + recordEnd + "' - (" + getSlotPosition + ")"))
		require.NoError(t, err)
		return distance < messageBytes
	})
	assert.LessOrEqual(t, distance, 1, "bytes between confirmed_flush_lsn and the end of the record")
}
