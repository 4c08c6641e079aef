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
