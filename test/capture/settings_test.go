package capture_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// Every column's text form depends on a setting that change_settings sets.
const (
	formattedScoresSQL = scoresSQL + `ALTER TABLE scores REPLICA IDENTITY FULL, ADD day date DEFAULT '2020-03-04',
			ADD moment timestamptz DEFAULT '2020-03-04 05:06:07+00', ADD duration interval DEFAULT '1 day 2 hours', ADD bytes bytea DEFAULT 'a',
			ADD ratios float8[] DEFAULT '{1.125}', ADD letter text DEFAULT 'é';
		CREATE FUNCTION change_settings() RETURNS int LANGUAGE sql IMMUTABLE AS $$
			SELECT count(set_config(name, value, false))::int FROM (VALUES ('datestyle', 'German'), ('timezone', 'Asia/Tokyo'),
				('intervalstyle', 'iso_8601'), ('bytea_output', 'escape'), ('extra_float_digits', '-14'), ('client_encoding', 'LATIN1')) input (name, value) $$;`
	eventTriggerSQL = `CREATE FUNCTION handle_event() RETURNS event_trigger LANGUAGE plpgsql AS $$
			BEGIN IF current_setting('application_name') = 'genpin capture' THEN %s; END IF; END $$;
		CREATE EVENT TRIGGER handle_event ON %s EXECUTE FUNCTION handle_event()`
)

// checkFormattedScores checks the text forms in a copied row and in one from the slot.
func (f *fixture) checkFormattedScores() {
	c := f.startCapture(strings.Replace(scoresMapping, "[score]", "[day, moment, duration, bytes, ratios, letter]", 1))
	c.waitForSource()
	f.executeSQL("INSERT INTO scores VALUES (2)")
	c.waitForSource()
	expected := map[string]any{
		"day": "2020-03-04", "moment": "2020-03-04 05:06:07+00", "duration": "1 day 02:00:00", "bytes": `\x61`, "ratios": "{1.125}", "letter": "é",
	}
	assert.Equal(f.t, expected, f.readFeatures("c-1"), "the copied row")
	assert.Equal(f.t, expected, f.readFeatures("c-2"), "the row from the slot")
}

func TestEventTriggerCannotChangeTheSession(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"login", "ddl_command_end"} {
		for name, statements := range map[string]string{
			"text forms": "PERFORM public.change_settings()",
			"role":       "SET search_path = public, pg_catalog; SET default_transaction_read_only = on; SET SESSION AUTHORIZATION visitor; SET ROLE visitor",
		} {
			t.Run(event+" "+name, func(t *testing.T) {
				if event == "login" {
					postgrestest.RequireVersion(t, 17)
				}
				t.Parallel()
				newFixture(t, fixtureOptions{}, formattedScoresSQL+failingFunctionSQL+`CREATE ROLE visitor;
					CREATE FUNCTION public.unnest(oid[]) RETURNS SETOF oid LANGUAGE sql AS 'SELECT public.fail()::oid';`+
					fmt.Sprintf(eventTriggerSQL, statements, event)).checkFormattedScores()
			})
		}
	}
}

func TestConfiguredRoleIsKept(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*fixture){
		"URL":        func(f *fixture) { f.options.SourceURL += "&role=postgres" },
		"ALTER ROLE": func(f *fixture) { f.executeSQL("ALTER ROLE reader SET role = postgres") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE ROLE reader LOGIN REPLICATION NOINHERIT PASSWORD 'secret-of-reader' IN ROLE postgres")
			f.useReaderRole()
			configure(f)
			f.startCapture(scoresMapping).waitForSource()
			assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
		})
	}
}

// The planner evaluates a call with constant arguments.
func TestStatisticsExpressionCannotChangeTheSession(t *testing.T) {
	t.Parallel()
	newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}},
		formattedScoresSQL+"CREATE STATISTICS ids ON (id + change_settings()) FROM scores").checkFormattedScores()
}
