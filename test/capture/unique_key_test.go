package capture_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUniqueIndexThatAdmitsTwoRowsWithOneIDIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE EXTENSION citext; CREATE DOMAIN login AS citext;
		CREATE TABLE scores (id login, score float8); ALTER TABLE scores REPLICA IDENTITY FULL;
		CREATE UNIQUE INDEX ON scores (id text_pattern_ops); CREATE UNIQUE INDEX ON scores (id text_ops) INCLUDE (score);
		INSERT INTO scores VALUES ('Ann', 1), ('ann', 2);
		CREATE TABLE ranks (id varchar(9), score float8); ALTER TABLE ranks REPLICA IDENTITY FULL;
		CREATE UNIQUE INDEX ON ranks (id text_pattern_ops); INSERT INTO ranks VALUES ('Ann', 1), ('ann', 2)`)
	c := f.startCapture(scoresMapping + ranksMapping)
	f.waitUntil("capture copies or stops", func() bool { return c.hasExited() || f.countCopies() > 0 })
	require.Zero(t, f.countCopies())
	c.requireFailure("table public.scores", "two rows could give the same item")

	f.executeSQL("DELETE FROM scores WHERE score = 2", "CREATE UNIQUE INDEX caseless ON scores (id citext_pattern_ops)")
	c = f.startCapture(scoresMapping + ranksMapping)
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("r-Ann"))
	assert.Equal(t, newScore(2.0), f.readFeatures("r-ann"))

	f.executeSQL("DROP INDEX caseless; INSERT INTO scores VALUES ('ann', 2)")
	c.requireStop("two rows could give the same item")
	assert.Equal(t, newScore(1.0), f.readFeatures("c-ann"))
}
