package capture_test

import (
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
