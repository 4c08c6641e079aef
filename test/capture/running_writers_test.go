package capture_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	contractsSQL = `CREATE TYPE state AS ENUM ('active', 'canceled'); CREATE TYPE pair AS (a int);
		CREATE TABLE contracts (id int PRIMARY KEY, state state, pair pair); ALTER TABLE contracts REPLICA IDENTITY FULL;
		INSERT INTO contracts VALUES (1, 'active', ROW(1))`
	contractsMapping = `tables: [{table: contracts, features: [{group: contract, id: "c-{id}", columns: [state, pair]}]}]`
)

func (c *runningCapture) assertSameContract() {
	c.t.Helper()
	c.waitForSource()
	expected := map[string]any{"state": c.queryText("SELECT state FROM contracts"), "pair": c.queryText("SELECT pair FROM contracts")}
	assert.Equal(c.t, expected, c.readFeatures("c-1"))
}

// The slot decodes a row with the catalog at the time of its write, which here is older than the snapshot's.
func TestWriteBeforeACatalogChangeCommitsAfterTheSnapshot(t *testing.T) {
	t.Parallel()
	for afterWrite, beforeWrite := range map[string]string{
		"ALTER TYPE state RENAME VALUE 'canceled' TO 'ended'": "",
		"ALTER TYPE pair ADD ATTRIBUTE b int":                 "",
		"ALTER PUBLICATION genpin ADD TABLE contracts":        "ALTER PUBLICATION genpin DROP TABLE contracts",
		"CREATE PUBLICATION genpin FOR TABLE contracts":       "DROP PUBLICATION genpin",

		"ALTER PUBLICATION genpin SET (publish = 'insert, update, delete, truncate')": "ALTER PUBLICATION genpin SET (publish = 'insert')",
	} {
		t.Run(afterWrite, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, contractsSQL)
			c, blocker := f.startCaptureBehindTransaction(contractsMapping)
			f.executeSQL(beforeWrite)
			writer := f.connect()
			_, err := writer.Exec(t.Context(), "BEGIN; UPDATE contracts SET state = 'canceled'")
			require.NoError(t, err)
			f.executeSQL(afterWrite)
			require.NoError(t, blocker.Close(t.Context()))
			f.waitUntil("capture saves a copy or waits for the writer", func() bool {
				return f.isAwaited(writer) || strings.Contains(f.log.String(), "the copy is saved")
			})
			_, err = writer.Exec(t.Context(), "COMMIT")
			require.NoError(t, err)
			c.assertSameContract()
		})
	}
}

// A new enum value causes no copy, and the catalog does not show that it was renamed.
func TestWriteOfARenamedNewEnumValueCommitsAfterCaptureStarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, contractsSQL)
	c := f.startCapture(contractsMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL("ALTER TYPE state ADD VALUE 'paused'")
	writer := f.connect()
	_, err := writer.Exec(t.Context(), "BEGIN; UPDATE contracts SET state = 'paused'")
	require.NoError(t, err)
	f.executeSQL("ALTER TYPE state RENAME VALUE 'paused' TO 'suspended'")
	logOffset := len(f.log.String())
	c = f.startCapture(contractsMapping)
	f.waitUntil("capture follows the slot or waits for the writer", func() bool {
		output := f.log.String()[logOffset:]
		return strings.Contains(output, "following the source") || strings.Contains(output, "waiting for the running writers")
	})
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	c.assertSameContract()
}

func TestTwoNewEnumValuesBesideARunningWriterCauseNoCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, contractsSQL)
	c := f.startCapture(contractsMapping)
	c.waitForSource()
	expectedCopyCount := f.countCopies()
	writer := f.connect()
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO contracts VALUES (2, 'active', ROW(2)); DELETE FROM contracts WHERE id = 2")
	require.NoError(t, err)
	f.executeSQL("ALTER TYPE state ADD VALUE 'paused'; ALTER TYPE state ADD VALUE 'ended'")
	f.waitUntil("capture waits for the writer", func() bool { return strings.Contains(f.log.String(), "waiting for the running writers") })
	f.executeSQL("UPDATE contracts SET state = 'paused'")
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	c.assertSameContract()
	assert.Equal(t, expectedCopyCount, f.countCopies())
}

// Before version 18, the slot fails at a write from a time at which its publication did not exist.
func TestPublicationIsRecreatedWhileCaptureStarts(t *testing.T) {
	t.Parallel()
	for _, queryPart := range []string{"CREATE_REPLICATION_SLOT", "SET TRANSACTION SNAPSHOT", "START_REPLICATION"} {
		t.Run(queryPart, func(t *testing.T) {
			c := startScores(t, scoresMapping)
			c.stop()
			c.waitUntilSlotsAreReleased()
			c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
			waitUntilHeld, release := c.holdQuery(queryPart)
			c = c.startCapture(scoresMapping + ranksMapping)
			waitUntilHeld()
			c.executeSQL("DROP PUBLICATION genpin", "UPDATE scores SET score = 2", "CREATE PUBLICATION genpin FOR TABLE scores, ranks")
			release()
			c.waitForSource()
			assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
			assert.Equal(t, newScore(5.0), c.readFeatures("r-1"))
		})
	}
}

func TestPublicationIsRecreatedBeforeCaptureHasCaughtUp(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.waitUntilSlotsAreReleased()
	waitUntilHeld, release := c.holdQuery("START_REPLICATION")
	c = c.startCapture(scoresMapping)
	waitUntilHeld()
	c.executeSQL("DROP PUBLICATION genpin", "UPDATE scores SET score = 2", "CREATE PUBLICATION genpin FOR TABLE scores")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), c.readFeatures("c-1"))
}
