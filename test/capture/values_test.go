package capture_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// Each row is a node with its value as a property, a document with it as a label, and an entity with it in the id.
func TestIDsAndFiltersAgreeWithEqualityInSQL(t *testing.T) {
	t.Parallel()
	textsByType := map[string][]string{
		"numeric":     {"19.90", "19.9", "20", "20.0", "89480312345678901234", "89480312345678901235", "1e21", "0.00000010", "0.1000000000000000001", "0.1"},
		"float8":      {"1e15", "0", "-0", "1e23", "1e-7", "0.1"},
		"real":        {"0.00001", "1e15", "0", "-0"},
		"int8":        {"1234567890123456789", "1234567890123456788", "1"},
		"bpchar":      {"a", "a  ", " a"},
		"citext":      {"Ann", "ann", "Émile", "émile"},
		"interval":    {"1 day", "24 hours", "1 mon -1 sec", "29 days 23:59:59", "-1 days +1 hour", "-23 hours", "360 days", "1 year", "0"},
		"timestamptz": {"2030-01-02 03:00+02", "2030-01-02 01:00Z", "2030-01-02 03:00Z"},
	}
	setupSQL, mappingText := "CREATE EXTENSION citext;", "tables:\n"
	for typeName, texts := range textsByType {
		setupSQL += fmt.Sprintf(`CREATE TABLE t_%[1]s (id int PRIMARY KEY, value %[1]s, vector real[] DEFAULT '{1}');
			ALTER TABLE t_%[1]s REPLICA IDENTITY FULL;
			INSERT INTO t_%[1]s SELECT id - 1, value::%[1]s FROM unnest(ARRAY['%[2]s']) WITH ORDINALITY input (value, id);`, typeName, strings.Join(texts, "','"))
		mappingText += strings.ReplaceAll(`- table: t_TYPE
  nodes: [{type: row, id: "TYPE-{id}", properties: [value], rename: {value: TYPE_value}}]
  documents: [{id: "TYPE-{id}", vector: vector, dimension: 1, labels: [value], rename: {value: TYPE}}]
  features: [{group: TYPE, id: "TYPE/{id}/{value}", columns: [id]}]
`, "TYPE", typeName)
	}
	f := newFixture(t, fixtureOptions{}, setupSQL)
	f.startCapture(mappingText).waitForSource()
	for typeName, texts := range textsByType {
		for index, text := range texts {
			filter := &genpinv1.LabelFilter{Name: typeName, FromWalk: &genpinv1.WalkProperty{Property: typeName + "_value"}}
			response := f.read(&genpinv1.GetContextRequest{
				Walk:      &genpinv1.WalkQuery{StartNodeId: fmt.Sprint(typeName, "-", index)},
				Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: []*genpinv1.LabelFilter{filter}},
			})
			var ids []string
			for _, document := range response.Documents {
				ids = append(ids, strings.TrimPrefix(document.Id, typeName+"-"))
			}
			expected := f.queryText(fmt.Sprintf("(SELECT string_agg(id::text, ',' ORDER BY id) FROM t_%[1]s WHERE value = '%[2]s'::%[1]s)", typeName, text))
			assert.Equal(t, expected, strings.Join(ids, ","), "%s %s", typeName, text)
		}
	}
	for _, id := range []string{
		"numeric/0/19.9", "numeric/3/20", "numeric/4/89480312345678901234", "float8/0/1000000000000000", "float8/2/0", "real/0/0.00001",
		"bpchar/1/a", "citext/0/ann", "interval/1/1 day",
	} {
		assert.NotNil(t, f.readFeatures(id), id)
	}
}

func TestColumnsWithoutOneTextForEqualValuesAreRefusedInIDs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TYPE amount AS (value numeric); CREATE DOMAIN pair AS int[];
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE t (id int PRIMARY KEY, a amount, b numrange, c jsonb, d text COLLATE caseless, e pair[]);
		ALTER TABLE t REPLICA IDENTITY FULL`)
	for _, column := range []string{"a", "b", "c", "d", "e"} {
		f.startCapture("tables: [{table: t, nodes: [{type: row, id: '{id}/{" + column + "}'}]}]").requireFailure("cannot be part of an id")
	}
}

func TestComparedColumnsWithDifferentTextsForEqualValuesAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE EXTENSION citext;
		CREATE TABLE t (id int PRIMARY KEY, single real, precise float8, exact numeric(15, 2), whole int4, long int8, caseless citext, plain text, bounded varchar(4), padded char(4),
			day date, local timestamp, zoned timestamptz, host inet, network cidr, vector vector(1));
		ALTER TABLE t REPLICA IDENTITY FULL;
		INSERT INTO t (id, precise, exact, whole, plain, padded, vector) VALUES (1, 20, 20.00, 20, '20', '20', '[1]')`)
	const (
		ids    = "tables: [{table: t, nodes: [{type: n, id: '{id}/{%s}'}], edges: [{type: e, source: '{id}/{%s}', target: 't{id}'}]}]"
		labels = "tables: [{table: t, nodes: [{type: n, id: '{id}', properties: [%[1]s], rename: {%[1]s: x}}], " +
			"documents: [{id: '{id}', vector: vector, labels: [%[2]s], rename: {%[2]s: x}}]}]"
	)
	for _, pair := range [][2]string{
		{"single", "exact"}, {"precise", "single"}, {"single", "whole"}, {"caseless", "plain"}, {"day", "local"}, {"local", "zoned"}, {"host", "network"},
		{"precise", "long"}, {"padded", "bounded"},
	} {
		for _, format := range []string{ids, labels} {
			f.startCapture(fmt.Sprintf(format, pair[0], pair[1])).requireFailure(`"`+pair[0]+`"`, `"`+pair[1]+`"`, "can have different texts")
		}
	}
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication"))

	f.startCapture(`tables: [{table: t, nodes: [{type: n, id: "{id}/{exact}"}], edges: [
		{type: a, source: "{id}/{whole}", target: "{id}/{precise}"}, {type: b, source: "{id}/{plain}", target: "{id}/{padded}"}]}]`).waitForSource()
	assert.Equal(t, []string{"1/20", "1/20"}, listTargets(f.readWalk("1/20", "a", "b")))
}

// Each type has a table of nodes and documents, and a filter pairs every property with every label.
func TestFiltersBetweenAnyTwoTypesAgreeWithSQLOrAreRefused(t *testing.T) {
	t.Parallel()
	words := []string{"a", "a ", "A"}
	times := []string{"2030-01-02", "2030-01-02 03:00"}
	textsByType := map[string][]string{
		"int2": {"1", "-1"}, "int4": {"1", "-1", "123456790", "123456792"}, "int8": {"1", "4294967295", "123456792"}, "oid": {"1", "4294967295"},
		"real": {"1", "0.1", "123456792"}, "float8": {"1", "0.1", "0.10000000149011612", "123456792"},
		"numeric": {"1.0", "0.1", "0.1000000000000000001"}, "numeric(15,1)": {"1", "0.1", "123456792"},
		"text": words, "varchar": words, "char(2)": words, "name": words, `"char"`: words, "citext": words,
		"date": times, "timestamp": times, "timestamptz": times,
		"time": {"01:00", "24:00"}, "timetz": {"01:00"}, "interval": {"1 hour", "1 day"},
		"inet": {"10.0.0.1"}, "cidr": {"10.0.0.1"}, "macaddr": {"08:00:2b:01:02:03"}, "macaddr8": {"08:00:2b:01:02:03"},
		"bit(2)": {"01"}, "varbit": {"01", "010"},
	}
	typeNames := slices.Sorted(maps.Keys(textsByType))
	setupSQL := "CREATE EXTENSION citext;"
	mappingText := "tables:\n"
	for index, typeName := range typeNames {
		setupSQL += fmt.Sprintf(`CREATE TABLE t%[1]d (id int PRIMARY KEY, value %[2]s, vector real[] DEFAULT '{1}'); ALTER TABLE t%[1]d REPLICA IDENTITY FULL;
			INSERT INTO t%[1]d SELECT id - 1, value::%[2]s FROM unnest(ARRAY['%[3]s']) WITH ORDINALITY input (value, id);`,
			index, typeName, strings.Join(textsByType[typeName], "','"))
		mappingText += fmt.Sprintf(`- table: t%[1]d
  nodes: [{type: row, id: "%[1]d-{id}", properties: [value], rename: {value: property%[1]d}}]
  documents: [{id: "%[1]d-{id}", vector: vector, dimension: 1, labels: [value], rename: {value: label%[1]d}}]
`, index)
	}
	f := newFixture(t, fixtureOptions{settings: []string{"timezone=UTC"}}, setupSQL)
	f.startCapture(mappingText).waitForSource()
	connection := f.connect()
	var refusedPairs []string
	for propertyIndex, propertyType := range typeNames {
		for labelIndex, labelType := range typeNames {
			for id := range textsByType[propertyType] {
				var expected string
				err := connection.QueryRow(t.Context(), fmt.Sprintf(`SELECT coalesce(string_agg('%[2]d-' || label.id, ',' ORDER BY label.id), '')
					FROM t%[1]d property JOIN t%[2]d label ON label.value = property.value WHERE property.id = %[3]d`, propertyIndex, labelIndex, id)).Scan(&expected)
				if err != nil {
					require.Regexp(t, "operator does not exist|operator is not unique|OID out of range", err)
					continue
				}
				actual, err := f.filterByWalk(fmt.Sprint(propertyIndex, "-", id), fmt.Sprint("property", propertyIndex), fmt.Sprint("label", labelIndex), "")
				if err != nil {
					require.ErrorContains(t, err, "can have different texts")
					refusedPairs = append(refusedPairs, propertyType+" "+labelType)
					break
				}
				assert.Equal(t, expected, actual, "property %s %q, label %s", propertyType, textsByType[propertyType][id], labelType)
			}
		}
	}
	for _, typeName := range typeNames {
		assert.NotContains(t, refusedPairs, typeName+" "+typeName)
	}
	for _, pair := range []string{"int4 int8", "int8 numeric", "float8 int4", "float8 numeric(15,1)", "real int2", "text varchar", "char(2) text"} {
		assert.NotContains(t, refusedPairs, pair)
	}
}

// filterByWalk returns the sorted ids of the documents whose label has a node's property, with commas between them.
func (f *fixture) filterByWalk(nodeID, property, label, leaseToken string) (string, error) {
	filter := &genpinv1.LabelFilter{Name: label, FromWalk: &genpinv1.WalkProperty{Property: property}}
	request := &genpinv1.GetContextRequest{
		Walk:       &genpinv1.WalkQuery{StartNodeId: nodeID},
		Documents:  &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: []*genpinv1.LabelFilter{filter}},
		LeaseToken: leaseToken,
	}
	var response *genpinv1.GetContextResponse
	var err error
	f.waitUntil("a read is answered or refused", func() bool {
		response, err = f.client.GetContext(f.t.Context(), request)
		return err == nil || !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded}, apierror.FromError(err).Code)
	})
	var ids []string
	for _, document := range response.GetDocuments() {
		ids = append(ids, document.Id)
	}
	slices.Sort(ids)
	return strings.Join(ids, ","), err
}

func TestFilterIsRefusedExactlyForTheGenerationsWhoseTypesDisagree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE EXTENSION citext;
		CREATE TABLE users (id int PRIMARY KEY, email text); CREATE TABLE notes (id int PRIMARY KEY, author text, vector vector(1));
		ALTER TABLE users REPLICA IDENTITY FULL; ALTER TABLE notes REPLICA IDENTITY FULL;
		INSERT INTO users VALUES (1, 'Ann'); INSERT INTO notes VALUES (1, 'Ann', '[1]'), (2, 'ann', '[1]')`)
	c := f.startCapture(`tables: [{table: users, nodes: [{type: user, id: "user-{id}", properties: [email]}]},
		{table: notes, documents: [{id: "note-{id}", vector: vector, labels: [author]}]}]`)
	c.waitForSource()
	var leaseTokens []string
	for _, statement := range []string{"SELECT", "ALTER TABLE users ALTER email TYPE citext", "ALTER TABLE notes ALTER author TYPE citext"} {
		f.executeSQL(statement)
		// The first fresh generation is that of the copy.
		f.waitUntilFresh()
		leaseTokens = append(leaseTokens, f.read(&genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "user-1"}}).LeaseToken)
	}
	ids, err := f.filterByWalk("user-1", "email", "author", leaseTokens[0])
	require.NoError(t, err)
	assert.Equal(t, "note-1", ids)
	_, err = f.filterByWalk("user-1", "email", "author", leaseTokens[1])
	assert.Equal(t, apierror.InvalidArgument, apierror.GetReason(err))
	assert.ErrorContains(t, err, `label "author": the label has a column of type text`)
	ids, err = f.filterByWalk("user-1", "email", "author", leaseTokens[2])
	require.NoError(t, err)
	assert.Equal(t, "note-1,note-2", ids)
}

// The edge of the user "group-1" must not start at group 1, also if the groups are mapped later.
func TestEdgeDoesNotEndAtTheNodeOfAnOverlappingTemplate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE users (name text PRIMARY KEY); CREATE TABLE groups (id int PRIMARY KEY);
		CREATE TABLE follows (follower text, followed text, PRIMARY KEY (follower, followed));
		INSERT INTO users VALUES ('ann'), ('bob'), ('group-1'); INSERT INTO groups VALUES (1);
		INSERT INTO follows VALUES ('ann', 'bob'), ('ann', 'group-1'), ('group-1', 'bob')`)
	const usersMapping = `tables:
- {table: users, on_invalid: omit, nodes: [{type: user, id: "user-{name}"}]}
- {table: follows, on_invalid: omit, edges: [{type: follows, source: "user-{follower}", target: "user-{followed}"}]}
`
	c := f.startCapture(usersMapping)
	c.waitForSource()
	assert.Equal(t, []string{"user-bob"}, listTargets(f.readWalk("user-group-1", "follows")))
	c.stop()
	f.startCapture(usersMapping + `- {table: groups, nodes: [{type: group, id: "user-group-{id}"}]}`).waitForSource()
	groupWalk := f.readWalk("user-group-1", "follows")
	assert.Equal(t, "group", groupWalk.Start.Type)
	assert.Empty(t, groupWalk.Steps)
	assert.Equal(t, []string{"user-bob"}, listTargets(f.readWalk("user-ann", "follows")))
}

func TestArraysAreListsWhateverTheirDelimiter(t *testing.T) {
	t.Parallel()
	const values = `'{(1,1),(0,0);NULL;(3,3),(2,2)}', '{"{1,2}","{3}"}'`
	f := newFixture(t, fixtureOptions{}, `CREATE DOMAIN pair AS int[]; CREATE TABLE cells (id int PRIMARY KEY, areas box[], pairs pair[]);
		ALTER TABLE cells REPLICA IDENTITY FULL; INSERT INTO cells VALUES (1, `+values+`)`)
	c := f.startCapture("tables: [{table: cells, nodes: [{type: cell, id: '{id}', properties: [areas, pairs]}]}]")
	c.waitForSource()
	f.executeSQL("INSERT INTO cells VALUES (2, " + values + ")")
	c.waitForSource()
	expected := map[string]any{"areas": []any{"(1,1),(0,0)", nil, "(3,3),(2,2)"}, "pairs": []any{"{1,2}", "{3}"}}
	for _, id := range []string{"1", "2"} {
		assert.Equal(t, expected, f.readWalk(id).Start.Properties.AsMap())
	}
}

func TestArrayOfADroppedEnumGivesALabelForEachElement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TYPE tier AS ENUM ('basic', 'plus');
		CREATE TABLE offers (id int PRIMARY KEY, tiers tier[], vector vector(1)); ALTER TABLE offers REPLICA IDENTITY FULL`)
	const offersMapping = "tables: [{table: offers, documents: [{id: '{id}', vector: vector, labels: [tiers]}]}]"
	c := f.startCapture(offersMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL("INSERT INTO offers VALUES (1, '{basic,plus}', '[1]')", "ALTER TABLE offers ALTER tiers TYPE text[]; DROP TYPE tier")
	f.startCapture(offersMapping).waitForSource()
	documents := f.readDocuments([]float32{1})
	require.Len(t, documents, 1)
	assert.ElementsMatch(t, []string{"tiers=basic", "tiers=plus"}, documents[0].Labels)
}

func TestEdgesReachPaddedAndCaselessKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE EXTENSION citext; CREATE TABLE models (code char(6) PRIMARY KEY); CREATE TABLE users (email citext PRIMARY KEY);
		CREATE TABLE devices (id int PRIMARY KEY, model text, owner citext); ALTER TABLE devices REPLICA IDENTITY FULL;
		INSERT INTO models VALUES ('X2'); INSERT INTO users VALUES ('Ann'); INSERT INTO devices VALUES (1, 'X2', 'ANN')`)
	f.startCapture(`tables: [{table: models, nodes: [{type: model, id: "m-{code}"}]}, {table: users, nodes: [{type: user, id: "u-{email}"}]},
		{table: devices, nodes: [{type: device, id: "d-{id}"}],
			edges: [{type: model, source: "d-{id}", target: "m-{model}"}, {type: owner, source: "d-{id}", target: "u-{owner}"}]}]`).waitForSource()
	assert.Equal(t, []string{"m-X2"}, listTargets(f.readWalk("d-1", "model")))
	assert.Equal(t, []string{"u-ann"}, listTargets(f.readWalk("d-1", "owner")))
}

func TestCaselessKeysFollowTheLocaleOfTheSource(t *testing.T) {
	t.Parallel()
	// The keys of a database differ in SQL. An empty id means that the key is invalid.
	for options, idByKey := range map[string]map[string]string{
		"ENCODING UTF8":      {"ÉA": "Éa", "éA": "éa"},
		"ENCODING LATIN1":    {"ÉA": "Éa", "éA": "éa"},
		"ENCODING WIN1252":   {"ÉA": "Éa", "éA": "éa"},
		"ENCODING SQL_ASCII": {"ÉA": "Éa", "éA": "éa"},
		"ENCODING EUC_JP":    {"ЖA": "Жa", "жA": "жa"},

		"ENCODING WIN1252 LOCALE_PROVIDER icu ICU_LOCALE en": {"ÉA": "éa"},
		"ENCODING EUC_KR LOCALE_PROVIDER icu ICU_LOCALE ko":  {"가A": "가a", "ЖA": ""},
		"ENCODING UTF8 LOCALE_PROVIDER icu ICU_LOCALE en":    {"ÉÌ": "éì", "I\u0300": "i\u0300"},
		"ENCODING UTF8 LOCALE_PROVIDER icu ICU_LOCALE lt":    {"ÉA": "éa", "Ì": "", "ì": "ì", "J\u0300": ""},
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, "CREATE DATABASE other TEMPLATE template0 "+options)
			f.server.URL = strings.Replace(f.server.URL, "/postgres?", "/other?client_encoding=UTF8&", 1)
			f.options.SourceURL = f.server.URL
			f.executeSQL("CREATE EXTENSION citext; CREATE TABLE t (key citext PRIMARY KEY, vector real[] DEFAULT '{1}'); ALTER TABLE t REPLICA IDENTITY FULL")
			for key := range idByKey {
				f.executeSQL("INSERT INTO t VALUES ('" + key + "')")
			}
			f.startCapture("tables: [{table: t, on_invalid: omit, documents: [{id: '{key}', text: key, vector: vector, dimension: 1}]}]").waitForSource()
			actual := map[string]string{}
			for _, document := range f.readDocuments([]float32{1}) {
				actual[document.Text] = document.Id
			}
			maps.DeleteFunc(idByKey, func(_, id string) bool { return id == "" })
			assert.Equal(t, idByKey, actual)
		})
	}
}

func TestOmitLeavesOutOnlyTheValuesBeyondTheLimits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE t (id int PRIMARY KEY, plan text, a text, b text, profile jsonb, vector vector(1));
		ALTER TABLE t REPLICA IDENTITY FULL;
		INSERT INTO t VALUES (1, 'basic', repeat('x', 2200000), repeat('y', 2200000), (repeat('[', 17) || '1' || repeat(']', 17))::jsonb, '[1]')`)
	c := f.startCapture(`tables: [{table: t, on_invalid: omit, features: [{group: g, id: "{id}", columns: [plan, a, b]}],
		nodes: [{type: n, id: "{id}", properties: [plan, a, b, profile]}], documents: [{id: "{id}", vector: vector, text: a, labels: [plan]}]}]`)
	c.waitForSource()
	f.executeSQL("INSERT INTO t SELECT 2, plan, a, b, profile, vector FROM t")
	c.waitForSource()
	documents := f.readDocuments([]float32{1})
	require.Len(t, documents, 2)
	for index, id := range []string{"1", "2"} {
		assert.Equal(t, map[string]any{"plan": "basic"}, f.readFeatures(id))
		assert.Equal(t, map[string]any{"plan": "basic"}, f.readWalk(id).GetStart().GetProperties().AsMap())
		assert.Equal(t, []string{"plan=basic"}, documents[index].Labels)
		assert.Empty(t, documents[index].Text)
	}
}

func TestFilterFromAPropertyWithANondeterministicCollationIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE t (id int PRIMARY KEY, caseless text COLLATE caseless, plain text, vector vector(1)); ALTER TABLE t REPLICA IDENTITY FULL;
		INSERT INTO t VALUES (1, 'X2', 'x2', '[1]')`)
	const format = "tables: [{table: t, nodes: [{type: n, id: '{id}', properties: [plain, caseless]}], documents: [{id: '{id}', vector: vector, labels: [plain], rename: {plain: %s}}]}]"
	f.startCapture(fmt.Sprintf(format, "caseless")).requireFailure("nondeterministic collation", "can have different texts")
	f.startCapture(fmt.Sprintf(format, "model")).waitForSource()
	_, err := f.filterByWalk("1", "caseless", "model", "")
	assert.ErrorContains(t, err, "nondeterministic collation")
	ids, err := f.filterByWalk("1", "plain", "model", "")
	require.NoError(t, err)
	assert.Equal(t, "1", ids)
}

func TestFilterBetweenCaselessTextAndJSONIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE EXTENSION citext; CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE t (id int PRIMARY KEY, collated text COLLATE caseless, folded citext, plain text, model jsonb, vector vector(1));
		ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 'x2', 'X2', 'X2', '"X2"', '[1]')`)
	f.startCapture("tables: [{table: t, nodes: [{type: n, id: '{id}', properties: [collated, folded, plain]}], documents: [{id: '{id}', vector: vector, labels: [model]}]}]").waitForSource()
	for _, property := range []string{"collated", "folded"} {
		require.Equal(t, "1", f.queryText("SELECT count(*) FROM t WHERE model #>> '{}' = "+property))
		_, err := f.filterByWalk("1", property, "model", "")
		assert.ErrorContains(t, err, "can have different texts", property)
	}
	ids, err := f.filterByWalk("1", "plain", "model", "")
	require.NoError(t, err)
	assert.Equal(t, "1", ids)
}
