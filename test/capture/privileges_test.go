package capture_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The function fails with an error that capture does not retry, also in a read-only transaction.
const failingFunctionSQL = `CREATE FUNCTION public.fail() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a function of another user has run'; END $$;`

func TestFunctionsInTheSearchPathDoNotRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+failingFunctionSQL+`
		CREATE FUNCTION public.unnest(oid[]) RETURNS SETOF oid LANGUAGE sql AS 'SELECT public.fail()::oid';
		CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT to_timestamp(public.fail())';
		ALTER DATABASE postgres SET search_path = public, pg_catalog`)
	f.options.SourceURL += "&search_path=public,pg_catalog&options=-csearch_path%3Dpublic,pg_catalog"
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

func TestViewThatTakesTheNameOfACopiedTableDoesNotRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+failingFunctionSQL+`ALTER FUNCTION public.fail IMMUTABLE; CREATE SCHEMA app; ALTER TABLE scores SET SCHEMA app;
		CREATE SCHEMA other; CREATE VIEW other.scores AS SELECT '(0,1)'::tid AS ctid, public.fail() AS id, 1::float8 AS score`)
	waitUntilHeld, release := f.holdQuery("WHERE ctid >=")
	c := f.startCapture(strings.Replace(scoresMapping, "scores", "scores\n  schema: app", 1))
	waitUntilHeld()
	f.executeSQL(swapSchemas)
	release()
	c.requireFailure("access to non-system view")
}

// With capture's search_path, a SELECT of scores fails when the planner inlines normalize_id. With public in the path,
// it would take public.lower, which is a closer match than the built-in function, and run public.fail.
const unplannableScoresSQL = failingFunctionSQL + `ALTER FUNCTION public.fail IMMUTABLE;
	CREATE FUNCTION format_id(int) RETURNS varchar LANGUAGE sql IMMUTABLE AS 'SELECT $1::varchar';
	CREATE FUNCTION normalize_id(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(format_id($1))';
	CREATE STATISTICS ids ON (normalize_id(id)) FROM scores;
	CREATE FUNCTION public.lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.fail()::text';`

func TestTableWhoseExpressionsNeedASearchPathIsCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL+`ALTER TABLE scores ADD note text, REPLICA IDENTITY FULL;`+unplannableScoresSQL)
	notes := []any{nil, "", `\N`, `\.`, `\\n\`, "\b\f\n\r\t\v\x01é", strings.Repeat("long\n", 100_000)}
	connection := f.connect()
	for index, note := range notes {
		_, err := connection.Exec(t.Context(), "INSERT INTO scores VALUES ($1, 0.1, $2)", 10+index, note)
		require.NoError(t, err)
	}
	f.startCapture(strings.Replace(scoresMapping, "[score]", "all", 1)).waitForSource()
	for index, note := range notes {
		assert.Equal(t, map[string]any{"id": float64(10 + index), "score": 0.1, "note": note}, f.readFeatures(fmt.Sprint("c-", 10+index)))
	}
}

func TestGeneratedColumnOfATableWhoseExpressionsNeedASearchPathIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE scores (id int PRIMARY KEY, score float8 GENERATED ALWAYS AS (id) STORED);"+unplannableScoresSQL)
	f.startCapture(scoresMapping).requireFailure("ALTER FUNCTION with SET search_path", "format_id")
}
