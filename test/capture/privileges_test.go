package capture_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
