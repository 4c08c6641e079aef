package capture_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// The function fails with an error that capture does not retry, also in a read-only transaction.
const failingFunctionSQL = `CREATE FUNCTION public.fail() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a function of another user has run'; END $$;`

func TestFunctionsInTheSearchPathDoNotRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+failingFunctionSQL+`
		CREATE FUNCTION public.unnest(oid[]) RETURNS SETOF oid LANGUAGE sql AS 'SELECT public.fail()::oid';
		CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT to_timestamp(public.fail())';
		CREATE FUNCTION public.pg_is_in_recovery() RETURNS bool LANGUAGE sql AS 'SELECT public.fail() = 0';
		ALTER DATABASE postgres SET search_path = public, pg_catalog`)
	f.options.SourceURL += "&search_path=public,pg_catalog&options=-csearch_path%3Dpublic,pg_catalog"
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

const ddlTriggerSQL = `CREATE TABLE ddl_log (tag text);
	CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (lower(tg_tag::varchar)); END';
	CREATE EVENT TRIGGER log_ddl ON ddl_command_end WHEN tag IN ('CREATE PUBLICATION', 'ALTER PUBLICATION') EXECUTE FUNCTION log_ddl();`

func TestEventTriggerWithAnUnqualifiedNameAllowsThePublication(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+ddlTriggerSQL)
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Equal(t, "create publication", f.queryText("SELECT tag FROM ddl_log"))
}

func TestEventTriggerDoesNotUseTheSchemaOfAnotherUser(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+failingFunctionSQL+ddlTriggerSQL+`CREATE ROLE application;
		CREATE FUNCTION public.lower(varchar) RETURNS text LANGUAGE sql AS 'SELECT public.fail()::text'`)
	for _, statements := range []string{
		"GRANT CREATE ON SCHEMA public TO application",
		"REVOKE CREATE ON SCHEMA public FROM application, pg_database_owner; ALTER DATABASE postgres OWNER TO application",
	} {
		f.executeSQL(statements)
		f.startCapture(scoresMapping).requireFailure("an event trigger failed", "run CREATE PUBLICATION", `"ddl_log" does not exist`)
	}
}

func TestLoginEventTriggerHasTheDefaultSearchPathAndCannotChangeSettings(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`UPDATE scores SET score = 1.125; CREATE TABLE blocked_users (name text);
		CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM blocked_users; SET extra_float_digits = -14; END';
		CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()`)
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	assert.Equal(t, newScore(1.125), f.readFeatures("c-1"))
	f.executeSQL("UPDATE scores SET score = 2.125")
	c.waitForSource()
	assert.Equal(t, newScore(2.125), f.readFeatures("c-1"))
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
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE scores (id int PRIMARY KEY, score float8 GENERATED ALWAYS AS (id) STORED);"+unplannableScoresSQL)
	f.startCapture(scoresMapping).requireFailure("ALTER FUNCTION with SET search_path", "format_id")
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication"))
}

func TestTableWhoseCheckConstraintNeedsASearchPathIsCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"constraint_exclusion=on"}}, scoresSQL+`
		CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0';
		CREATE FUNCTION is_id(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT is_positive($1)';
		ALTER TABLE scores ADD CHECK (is_id(id))`)
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

func TestGrantOnTheSchemaDoesNotDiscardACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+unplannableScoresSQL+"CREATE ROLE analyst")
	waitUntilHeld, release := f.holdQuery("TO STDOUT")
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	f.executeSQL("GRANT USAGE ON SCHEMA public TO analyst")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Equal(t, 1, f.countCopies())
}

// COPY would refuse the generated column.
func TestTableOfATrustedOwnerIsReadWithSELECT(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE EXTENSION citext;"+applicationScoresSQL+`CREATE TYPE state AS ENUM ('new', 'old');
		ALTER TABLE scores ADD state state, ADD name citext, ADD twice int GENERATED ALWAYS AS (2 * id + get_zero()) STORED;
		CREATE INDEX ON scores (lower(name)) WHERE state = 'new' OR state = ANY ('{old}') OR name = 'a';
		RESET ROLE; ALTER PUBLICATION genpin SET (publish_generated_columns = stored)`)
	f.useReaderRole()
	mappingText := strings.Replace(scoresMapping, "[score]", "[twice]", 1)
	f.startCapture(mappingText).requireFailure(`the owner "application"`, "trusted_owners")
	f.startCapture("trusted_owners: [application]\n" + mappingText).waitForSource()
	assert.Equal(t, map[string]any{"twice": 2.0}, f.readFeatures("c-1"))
}

// The function was harmless when its owner created the expression. The planner evaluates a call with constant
// arguments.
const (
	applicationScoresSQL = scoresSQL + `CREATE ROLE application; ALTER TABLE scores OWNER TO application; GRANT CREATE ON SCHEMA public TO application;
		CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret-of-reader'; GRANT SELECT ON scores TO reader; CREATE PUBLICATION genpin FOR TABLE scores;
		SET ROLE application; CREATE FUNCTION get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 0; END';`
	logCallerSQL = `CREATE OR REPLACE FUNCTION get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
		BEGIN PERFORM pg_logical_emit_message(false, 'caller', 'called by ' || current_user); RETURN 0; END $$`
	enumCastSQL = `CREATE TYPE plan AS ENUM ('gold'); CREATE FUNCTION get_strict_zero() RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT public.get_zero()';
		CREATE FUNCTION format_plan(plan) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT (hashenum($1) + public.get_strict_zero())::text';
		CREATE CAST (plan AS text) WITH FUNCTION format_plan;`
	createObserverSQL = "SELECT pg_create_logical_replication_slot('observer', 'pgoutput')"
)

func (f *fixture) useReaderRole() {
	sourceURL, err := url.Parse(f.options.SourceURL)
	require.NoError(f.t, err)
	sourceURL.User = url.UserPassword("reader", "secret-of-reader")
	f.options.SourceURL = sourceURL.String()
}

// countLoggedCalls returns how often the function of logCallerSQL has run since createObserverSQL.
func (f *fixture) countLoggedCalls() string {
	f.executeSQL("SELECT pg_switch_wal()")
	return f.queryText(`SELECT count(*) FROM pg_logical_slot_peek_binary_changes('observer', NULL, NULL,
		'proto_version', '1', 'publication_names', 'genpin', 'messages', 'true') WHERE position('called by' IN data) > 0`)
}

func TestExpressionsOfAnotherOwnerDoNotRun(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"index":       "CREATE INDEX ON scores ((id + get_zero()))",
		"predicate":   "CREATE INDEX ON scores (id) WHERE id > get_zero()",
		"statistics":  "CREATE STATISTICS ids ON (id + get_zero()) FROM scores",
		"enum cast":   enumCastSQL + "CREATE STATISTICS plans ON (id::text || 'gold'::plan) FROM scores",
		"column cast": enumCastSQL + "ALTER TABLE scores ADD plan plan; CREATE STATISTICS plans ON (id::text || plan) FROM scores",
		"check":       "ALTER TABLE scores ADD CHECK (id > get_zero())",
		"domain":      "CREATE DOMAIN positive int CHECK (VALUE > get_zero()); CREATE INDEX ON scores ((id::positive + 1))",
		"operator": `CREATE FUNCTION add_zero(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 + get_zero();
			CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = add_zero); CREATE INDEX ON scores ((### id))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off", "constraint_exclusion=on"}}, applicationScoresSQL+statement+";"+logCallerSQL)
			f.executeSQL(createObserverSQL)
			f.useReaderRole()
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
			assert.Equal(t, "0", f.countLoggedCalls())
			f.executeSQL("SELECT FROM scores WHERE id = 1")
			assert.NotEqual(t, "0", f.countLoggedCalls(), "a SELECT runs the function")
		})
	}
}

func TestCodeOfAnUntrustedRoleDoesNotRunForATrustedOwnersTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, applicationScoresSQL+"CREATE INDEX ON scores ((id + get_zero()));"+
		logCallerSQL+"; RESET ROLE; CREATE ROLE migrator; ALTER TABLE scores OWNER TO migrator")
	f.executeSQL(createObserverSQL)
	f.useReaderRole()
	f.startCapture("trusted_owners: [migrator]\n" + scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	assert.Equal(t, "0", f.countLoggedCalls())
}

// countCallsOfLateExpression lets the owner of scores add an expression just before capture reads the rows.
func countCallsOfLateExpression(t *testing.T, isSuperuser bool) string {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, applicationScoresSQL+logCallerSQL)
	f.executeSQL(createObserverSQL)
	waitUntilHeld, release := f.holdQuery("SET LOCAL enable_seqscan")
	if !isSuperuser {
		f.useReaderRole()
	}
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	f.executeSQL("SET ROLE application; CREATE STATISTICS ids ON (id + get_zero()) FROM scores")
	require.Equal(t, "0", f.countLoggedCalls())
	release()
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
	return f.countLoggedCalls()
}

func TestExpressionThatIsAddedDuringACopyDoesNotRunAsSuperuser(t *testing.T) {
	assert.Equal(t, "0", countCallsOfLateExpression(t, true))
}

func TestExpressionThatIsAddedDuringACopyDoesNotRun(t *testing.T) {
	assert.Equal(t, "0", countCallsOfLateExpression(t, false))
}

func TestUnreadableTableThatIsAlreadyPublishedIsRefusedWithoutAChange(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE scores (id int PRIMARY KEY, score float8 GENERATED ALWAYS AS (id) STORED);"+unplannableScoresSQL+
		"CREATE PUBLICATION genpin FOR TABLE scores WITH (publish_generated_columns = stored)")
	f.startCapture(scoresMapping).requireFailure("ALTER FUNCTION with SET search_path", "format_id")
	f.waitUntil("no slot is left", func() bool { return f.queryText(countSlots) == "0" })
	_, err := f.client.GetStream(t.Context(), streamName)
	assert.Equal(t, apierror.StreamNotFound, apierror.GetReason(err))
	schema, err := f.client.GetOutboxSchema(t.Context())
	require.NoError(t, err)
	assert.Empty(t, schema.FeatureGroups)
}

// The replication slot needs no SELECT.
func TestTableThatBecomesUnreadableIsStillFollowed(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, "CREATE TABLE scores (id int PRIMARY KEY, score float8 GENERATED ALWAYS AS (id) STORED)")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL(unplannableScoresSQL, "INSERT INTO scores VALUES (2)")
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-2"))
}

func TestEarlyLocksNeedNoAccessToTheActivityView(t *testing.T) {
	checkContendedCopyWithoutPrivilege(t, "SELECT ON pg_stat_activity")
}

func TestContendedCopyNeedsNoAdvisoryLock(t *testing.T) {
	checkContendedCopyWithoutPrivilege(t, "EXECUTE ON FUNCTION pg_advisory_xact_lock_shared(int, int)")
}

func checkContendedCopyWithoutPrivilege(t *testing.T, privilege string) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "REVOKE "+privilege+" FROM PUBLIC;"+applicationScoresSQL)
	waitUntilHeld, release := f.holdQuery("LOCK TABLE ONLY")
	f.useReaderRole()
	c := f.startCapture(scoresMapping)
	waitUntilHeld()
	f.executeSQL("TRUNCATE scores; INSERT INTO scores VALUES (1, 2)")
	release()
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}
