package capture_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bilmora/genpin/internal/postgrestest"
)

func TestRevertedNameSwapWithAGeneratedColumnCausesACopy(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	const swapNames = "ALTER TABLE scores RENAME score TO other; ALTER TABLE scores RENAME percentage TO score; ALTER TABLE scores RENAME other TO percentage"
	for _, setting := range []string{"stored", "none"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL+`ALTER TABLE scores ADD percentage float8 GENERATED ALWAYS AS (score * 100) STORED;
				CREATE PUBLICATION genpin FOR TABLE scores WITH (publish_generated_columns = `+setting+")")
			c := f.startCapture(scoresMapping)
			c.waitForSource()
			c.stop()
			f.executeSQL("UPDATE scores SET score = 2", "ALTER TABLE scores ALTER score SET DEFAULT 0")
			c = f.startCapture(scoresMapping)
			c.waitForSource()
			assert.Equal(t, 1, f.countCopies(), "a new default needs no copy")
			c.stop()
			f.executeSQL(swapNames, "INSERT INTO scores VALUES (2, 7)", swapNames)
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(7.0), f.readFeatures("c-2"))
		})
	}
}

func TestRevertedReplicaIdentityKeepsTheKeyDigestCorrect(t *testing.T) {
	t.Parallel()
	const documentsMapping = "tables: [{table: t, documents: [{id: 't-{id}', vector: embedding, dimension: 1}]}]"
	for name, test := range map[string]struct {
		statements        string
		expectedCopyCount int
	}{
		"insert": {statements: "INSERT INTO t VALUES (3, NULL)", expectedCopyCount: 1},
		"update": {statements: "UPDATE t SET embedding = '{2}' WHERE id = 2", expectedCopyCount: 2},
		"delete from a column that is now NOT NULL": {statements: "DELETE FROM t WHERE id = 2; ALTER TABLE t ALTER embedding SET NOT NULL", expectedCopyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, `CREATE TABLE t (id int PRIMARY KEY, embedding real[]); ALTER TABLE t REPLICA IDENTITY FULL;
				INSERT INTO t VALUES (1, '{1}'), (2, NULL)`)
			c := f.startCapture(documentsMapping)
			c.waitForSource()
			c.stop()
			f.executeSQL("ALTER TABLE t REPLICA IDENTITY DEFAULT", test.statements, "ALTER TABLE t REPLICA IDENTITY FULL")
			f.startCapture(documentsMapping).waitForSource()
			assert.Equal(t, test.expectedCopyCount, f.countCopies())
			f.executeSQL("TRUNCATE t")
			isStopped := func() bool { return strings.Contains(f.log.String(), "capture has stopped") }
			f.waitUntil("capture removes the documents or stops", func() bool { return isStopped() || len(f.readDocuments([]float32{1})) == 0 })
			assert.False(t, isStopped())
		})
	}
}
