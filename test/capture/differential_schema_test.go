package capture_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// keyCount is the number of keys that each table of the differential test can have.
const keyCount = 6

// generationClause is left out before generatedColumnsVersion.
const (
	generationClause        = " GENERATED ALWAYS AS (2 * balance) STORED"
	generatedColumnsVersion = 18
)

const differentialSQL = `
	CREATE TYPE tier AS ENUM ('basic', 'plus', 'pro'); CREATE DOMAIN quantity AS int CHECK (VALUE >= 0); CREATE TYPE size AS (width int, height int);
	CREATE TABLE clock (id smallint PRIMARY KEY, tick bigint); INSERT INTO clock VALUES (1, 0);
	CREATE TABLE plans (id int PRIMARY KEY, price int, tier tier, unmapped int);
	CREATE TABLE accounts (id uuid PRIMARY KEY, balance float8, doubled float8` + generationClause + `);
	CREATE TABLE samples (code text, day date, flag bool, small int2, big int8, ratio real, amount numeric(6, 2), count quantity, name varchar(20),
		created timestamptz, data bytea, address inet, details jsonb, tags text[], tiers tier[], box size, PRIMARY KEY (code, day));
	CREATE TABLE notes (id numeric PRIMARY KEY, plan_id int, body text, embedding vector(2), tier tier);
	ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
	ALTER TABLE samples REPLICA IDENTITY FULL; ALTER TABLE notes REPLICA IDENTITY FULL;
	CREATE TABLE readings (id bigint PRIMARY KEY, value int) PARTITION BY RANGE (id);
	CREATE TABLE readings_low PARTITION OF readings FOR VALUES FROM (0) TO (3);
	CREATE TABLE readings_high (value int, id bigint PRIMARY KEY); ALTER TABLE readings ATTACH PARTITION readings_high FOR VALUES FROM (3) TO (6);
	CREATE TABLE bulk (id int PRIMARY KEY);
	CREATE TABLE unmapped (id int PRIMARY KEY)`

// The table bulk only makes a copy large enough to be resumed. Its items are not read.
const differentialMapping = `
tables:
- table: bulk
  features: [{group: bulk, id: "bulk-{id}", columns: all}]
- table: clock
  features: [{group: clock, id: "clock-{id}", columns: [tick]}]
- table: plans
  features: [{group: plan, id: "plan-{id}", columns: [price, tier]}]
  nodes: [{type: plan, id: "plan-{id}"}]
- table: accounts
  features: [{group: account, id: "{id}", columns: all}]
- table: samples
  nodes: [{type: sample, id: "sample-{code}/{day}", properties: all}]
- table: notes
  nodes: [{type: note, id: "note-{id}"}]
  edges: [{type: has, source: "plan-{plan_id}", target: "note-{id}", properties: [tier]}]
  documents: [{id: "note-{id}", text: body, vector: embedding, metric: inner_product, labels: [plan_id, tier]}]
`

const partitionedMapping = `- table: readings
  features: [{group: reading, id: "reading-{id}", columns: [value]}]
`

// truthSQL gives the itemState of differentialMapping without any of capture's code.
const truthSQL = `SELECT 'features clock clock-' || id, jsonb_build_object('tick', tick) FROM clock
	UNION ALL SELECT 'features plan plan-' || id, jsonb_build_object('price', price, 'tier', tier) FROM plans
	UNION ALL SELECT 'node plan-' || id, '{}' FROM plans
	UNION ALL SELECT 'features account ' || id, to_jsonb(accounts) FROM accounts
		WHERE to_jsonb(accounts)->>'balance' IS DISTINCT FROM 'NaN'
	UNION ALL SELECT 'invalid ' || id, '"balance"' FROM accounts WHERE to_jsonb(accounts)->>'balance' = 'NaN'
	UNION ALL SELECT 'node sample-' || code || '/' || day, (SELECT jsonb_object_agg(key, value)
		FROM jsonb_each(to_jsonb(samples) || jsonb_build_object('created', created::text, 'box', box::text)) WHERE value <> 'null') FROM samples
	UNION ALL SELECT 'node note-' || id, '{}' FROM notes
	UNION ALL SELECT 'edge plan-' || plan_id || ' note-' || id, jsonb_strip_nulls(jsonb_build_object('tier', tier)) FROM notes
		WHERE plan_id IN (SELECT id FROM plans)
	UNION ALL SELECT 'document note-' || id, to_jsonb(concat(body, '|', concat_ws(',', 'plan_id=' || plan_id, 'tier=' || tier), '|', (embedding::real[])[1]))
		FROM notes WHERE embedding IS NOT NULL`

const partitionedTruthSQL = ` UNION ALL SELECT 'features reading reading-' || id, jsonb_build_object('value', value) FROM readings`

func formatUUID(key int) string { return fmt.Sprintf("00000000-0000-0000-0000-%012d", key) }

func listDifferentialIDs() []string {
	ids := []string{"clock-1"}
	// Operations insert the keys from keyCount on.
	for key := range keyCount + 2 {
		ids = append(ids, fmt.Sprint("plan-", key), formatUUID(key), fmt.Sprintf("sample-é %d/2030-01-0%d", key, key+1),
			fmt.Sprintf("note-%d.5", key), fmt.Sprint("reading-", key))
	}
	return ids
}

// randomTable describes how to write rows of one table. Values are SQL expressions.
type randomTable struct {
	name, keyColumns string
	formatKey        func(key int) string
	valuesByColumn   [][]string // Each starts with the column's name.
}

const firstTier, secondTier = "(enum_range(NULL::tier))[1]", "(enum_range(NULL::tier))[2]"

var randomTables = []randomTable{
	{"plans", "id", func(key int) string { return fmt.Sprint(key) }, [][]string{
		{"price", "1", "20", "-300"}, {"tier", firstTier, secondTier},
	}},
	{"accounts", "id", func(key int) string { return "'" + formatUUID(key) + "'::uuid" }, [][]string{{"balance", "0.1", "-2.5", "1e15"}}},
	{"samples", "code, day", func(key int) string { return fmt.Sprintf("'é %d', '2030-01-0%d'::date", key, key+1) }, [][]string{
		{"flag", "true", "false"}, {"small", "-32768", "7"}, {"big", "9007199254740991", "-1"}, {"ratio", "0.00001", "1.5"}, {"amount", "19.90", "0"},
		{"count", "0", "5"}, {"name", "''", `E'a"b\n\\'`}, {"created", "'2030-01-02 03:04:05.678+02'"}, {"data", `'\x00ff'`}, {"address", "'10.0.0.0/8'"},
		{"details", `'{"a": [1, null]}'`, `'"text"'`}, {"tags", `'{"a,b",NULL}'`, "'{}'"}, {"tiers", "ARRAY[" + secondTier + "]"}, {"box", "'(1,2)'"},
	}},
	{"notes", "id", func(key int) string { return fmt.Sprint(key, ".5") }, [][]string{
		{"plan_id", "0", "1", "2"}, {"body", "'short'", "repeat('long', 800)"}, {"embedding", "'[1,0]'", "'[2,1]'"}, {"tier", firstTier, secondTier},
	}},
	{"readings", "id", func(key int) string { return fmt.Sprint(key) }, [][]string{{"value", "1", "2", "3"}}},
}

func pickValue(random *rand.Rand, values []string) string {
	if random.IntN(6) == 0 {
		return "NULL"
	}
	return values[1+random.IntN(len(values)-1)]
}

func (t randomTable) formatInsert(random *rand.Rand, key int) string {
	columns, values := []string{t.keyColumns}, []string{t.formatKey(key)}
	for _, candidates := range t.valuesByColumn {
		columns = append(columns, candidates[0])
		values = append(values, pickValue(random, candidates))
	}
	return fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s) ON CONFLICT DO NOTHING", t.name, strings.Join(columns, ", "), strings.Join(values, ", "))
}

// formatRandomTransaction returns inserts, updates, changes of keys, deletes and rolled-back savepoints.
func formatRandomTransaction(random *rand.Rand) string {
	var statements []string
	for range 1 + random.IntN(5) {
		table := randomTables[random.IntN(len(randomTables))]
		key := random.IntN(keyCount)
		rows := fmt.Sprintf("%s WHERE (%s) = (%s)", table.name, table.keyColumns, table.formatKey(key))
		update := func(assignment string) string {
			return "UPDATE " + strings.Replace(rows, " WHERE", " SET "+assignment+" WHERE", 1)
		}
		var statement string
		switch random.IntN(8) {
		case 0, 1, 2:
			statement = table.formatInsert(random, key)
		case 3, 4:
			candidates := table.valuesByColumn[random.IntN(len(table.valuesByColumn))]
			statement = update(candidates[0] + " = " + pickValue(random, candidates))
		case 5:
			newKey := table.formatKey(random.IntN(keyCount))
			statement = update(fmt.Sprintf("(%s) = ROW(%s)", table.keyColumns, newKey)) +
				fmt.Sprintf(" AND NOT EXISTS (SELECT FROM %s WHERE (%s) = (%s))", table.name, table.keyColumns, newKey)
		case 6:
			statement = "DELETE FROM " + rows
		default:
			statement = "BEGIN; SAVEPOINT s; DELETE FROM " + table.name + "; ROLLBACK TO s"
		}
		statements = append(statements, statement)
	}
	return "BEGIN; " + strings.Join(statements, "; ") + "; COMMIT"
}
