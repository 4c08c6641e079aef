package capture_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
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
			f.executeSQL("UPDATE scores SET score = 3", "SELECT pg_create_logical_replication_slot('genpin', 'pgoutput')")
			f.writeWALUntil(position)
			f.executeSQL("SELECT pg_replication_slot_advance('genpin', '" + position + "')")
			require.Equal(t, position, f.queryText(getSlotPosition))
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
			assert.Nil(t, f.readFeatures("c-2"))
		})
	}
}

// From version 17, a shutdown writes the slot's position to the disk.
func TestSlotOfAnIdleSourceSurvivesARestart(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	c := startScores(t, scoresMapping)
	c.waitUntil("capture has confirmed an odd position", func() bool { return c.queryText("(("+getSlotPosition+") - '0/0') % 2") == "1" })
	c.server.Stop()
	c.server.Restart()
	c.waitForSource()
	assert.Equal(t, 1, c.countCopies())
}

func TestSlotOfAnotherClusterWithinTheLostWALIsRefused(t *testing.T) {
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

	logOffset := len(f.log.String())
	c = f.startCapture(scoresMapping)
	f.waitUntil("capture follows the slot or stops", func() bool {
		return c.hasExited() || strings.Contains(f.log.String()[logOffset:], "following the source")
	})
	if !c.hasExited() {
		c.waitForSource()
		t.Fatalf("capture took the other cluster's slot, and gives %v where the source has the score 1", f.readFeatures("c-1"))
	}
	c.requireFailure(`replication slot "genpin"`, "set another name")
}
