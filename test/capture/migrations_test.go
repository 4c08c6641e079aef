package capture_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// boundedLag makes default reads fail while capture lags. It is above the default, so that a busy machine passes.
const boundedLag = "max_source_lag: 20s\n"

// startDefaultReads reads the entity c-1 without max_staleness. stopReads requires that no read has failed.
func (f *fixture) startDefaultReads() (stopReads func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var reader errgroup.Group
	reader.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "c-1"}}
			if _, err := f.client.GetContext(ctx, request); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(f.t, reader.Wait())
	}
}

// Rows are written before and after each migration, and an open transaction would hold back the snapshot of any copy.
func TestOrdinaryMigrationsCauseNoCopyAndNoFailedRead(t *testing.T) {
	t.Parallel()
	const columns = "(id int PRIMARY KEY, obsolete int, score float8, retired int, created date)"
	commonMigrations := []string{
		"ALTER TABLE scores DROP obsolete, ALTER score SET STATISTICS 10",
		"ALTER TABLE scores ADD note text; ALTER TABLE scores ALTER score SET DEFAULT 0",
		"ALTER TABLE scores ADD rank int NOT NULL DEFAULT 1, DROP retired, ALTER score SET NOT NULL; CREATE INDEX ON scores (rank)",
		"GRANT SELECT ON ALL TABLES IN SCHEMA public TO analyst; GRANT UPDATE (score) ON scores TO analyst",
		"ALTER TABLE scores RENAME note TO remark; ALTER TABLE scores ADD CHECK (score >= 0); COMMENT ON TABLE scores IS 'x'",
		"ALTER TABLE scores OWNER TO analyst",
	}
	for name, test := range map[string]struct {
		setupSQL   string
		migrations []string
	}{
		"ordinary table": {setupSQL: "CREATE TABLE scores " + columns},
		"partitioned table": {
			setupSQL: "CREATE TABLE scores " + columns + " PARTITION BY LIST (id); CREATE TABLE scores_1 PARTITION OF scores FOR VALUES IN (1)",
			migrations: []string{
				"CREATE TABLE scores_2 PARTITION OF scores FOR VALUES IN (2)",
				"INSERT INTO scores (id, score) VALUES (2, 0)",
				"CREATE TABLE scores_3 (LIKE scores INCLUDING ALL); ALTER TABLE scores ATTACH PARTITION scores_3 FOR VALUES IN (3)",
				"INSERT INTO scores (id, score) VALUES (3, 0)",
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, test.setupSQL+"; INSERT INTO scores (id, score) VALUES (1, 0); CREATE ROLE analyst")
			f.enforcesSourceLag = true
			c := f.startCapture(boundedLag + scoresMapping)
			c.waitForSource()
			_, err := f.connect().Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
			require.NoError(t, err)
			stopReads := f.startDefaultReads()
			score := 0.0
			for _, migration := range append(test.migrations, commonMigrations...) {
				const update = "UPDATE scores SET score = score + 1 WHERE id = 1;"
				f.executeSQL(update+migration+";"+update, update)
				f.waitUntil("the updates are visible or a copy begins", func() bool {
					return f.readFeatures("c-1")["score"] == score+3 || f.countCopies() > 1
				})
				require.Equal(t, 1, f.countCopies(), migration)
				score += 3
			}
			c.waitUntilFresh()
			stopReads()
			assert.Equal(t, 1, strings.Count(f.log.String(), "following the source"), "a new stream reads the WAL again from the open transaction")
			f.requireSameIDs()
		})
	}
}

// The names of the columns are the same in the slot's row and at the end, but the row has the values in other columns.
func TestRowWhoseColumnsMayHaveOtherNamesCausesACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE scores (id int PRIMARY KEY, other float8, score float8); INSERT INTO scores VALUES (1, 1, 1)")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL(`ALTER TABLE scores RENAME score TO extra; ALTER TABLE scores RENAME other TO score; UPDATE scores SET score = 2, extra = 3;
		ALTER TABLE scores DROP score; ALTER TABLE scores RENAME extra TO score; ALTER TABLE scores ADD extra float8`)
	c.waitForSource()
	assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
}

// K1401
func TestDDLThatKeepsKeysAndRowsCausesNoCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE scores (id int NOT NULL, score float8); CREATE UNIQUE INDEX scores_id ON scores (id);
		ALTER TABLE scores REPLICA IDENTITY FULL; INSERT INTO scores VALUES (1, 0); CREATE ROLE analyst;
		CREATE TABLE older (id int PRIMARY KEY, embedding vector(1) NOT NULL);
		CREATE TABLE notes (LIKE older INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE notes_1 PARTITION OF notes FOR VALUES IN (1);
		ALTER TABLE older REPLICA IDENTITY FULL; ALTER TABLE notes_1 REPLICA IDENTITY FULL; INSERT INTO notes VALUES (1, '[1]')`)
	c := f.startCapture(scoresMapping + "- table: notes\n  documents: [{id: 'n-{id}', vector: embedding}]\n")
	c.waitForSource()
	for _, migration := range []string{
		"ALTER TABLE scores ADD PRIMARY KEY USING INDEX scores_id",
		"REINDEX INDEX CONCURRENTLY scores_id",
		"GRANT SELECT (embedding) ON notes TO analyst; ALTER TABLE notes ALTER embedding SET DEFAULT '[2]'",
		"ALTER TABLE notes ATTACH PARTITION older FOR VALUES IN (2)",
		"INSERT INTO notes VALUES (2)",
	} {
		f.executeSQL(migration)
		c.waitForSource()
		require.Equal(t, 1, f.countCopies(), migration)
	}
	assert.ElementsMatch(t, []string{"n-1", "n-2"}, f.listDocumentIDs())

	f.executeSQL("CREATE TABLE filled (LIKE older INCLUDING ALL); CREATE TABLE notes_4 PARTITION OF notes FOR VALUES IN (4)",
		"ALTER TABLE filled REPLICA IDENTITY FULL; ALTER TABLE notes_4 REPLICA IDENTITY FULL")
	c.waitForSource()
	f.executeSQL("INSERT INTO filled VALUES (3, '[3]'); ALTER TABLE notes ATTACH PARTITION filled FOR VALUES IN (3)")
	c.waitForSource()
	assert.ElementsMatch(t, []string{"n-1", "n-2", "n-3"}, f.listDocumentIDs())
}
