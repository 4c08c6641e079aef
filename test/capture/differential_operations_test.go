package capture_test

import (
	"fmt"

	"github.com/stretchr/testify/require"
)

// operation is a change of the source other than ordinary DML. It leaves the schema such that DML works.
type operation struct {
	name string
	// Each of transactions is followed by a commit to another mapped table.
	transactions []string
	// run replaces transactions.
	run func(d *differential)
	// isUnrelated is true if the operation must cause no copy.
	isUnrelated bool
	// minVersion is the first major version of PostgreSQL on which the operation is possible.
	minVersion int
}

const (
	raisePrices  = "UPDATE plans SET price = coalesce(price, 0) + 1"
	changeValues = "UPDATE readings SET value = coalesce(value, 0) + 1"
	// delayCapture changes nothing, but keeps a capture that catches up at the preceding state for long enough to read it.
	delayCapture = "INSERT INTO notes (id, body) SELECT i, repeat('x', 1500) FROM generate_series(100, 10000) i; DELETE FROM notes WHERE id >= 100"
	// fillTables makes sure that an operation has rows to affect.
	fillTables = `INSERT INTO plans (id, price, tier) VALUES (0, 5, ` + firstTier + `), (1, 6, ` + secondTier + `)
			ON CONFLICT (id) DO UPDATE SET price = excluded.price, tier = excluded.tier;
		INSERT INTO accounts (id, balance) VALUES ('00000000-0000-0000-0000-000000000000', 4) ON CONFLICT (id) DO UPDATE SET balance = 4;
		INSERT INTO samples (code, day, box) VALUES ('é 0', '2030-01-01', '(1,2)') ON CONFLICT (code, day) DO UPDATE SET box = excluded.box;
		INSERT INTO notes VALUES (0.5, 0, repeat('long', 800), '[1,0]') ON CONFLICT (id) DO UPDATE SET plan_id = 0, body = excluded.body, embedding = '[1,0]';
		INSERT INTO readings VALUES (0, 1), (4, 1) ON CONFLICT DO NOTHING`
)

var operations = []operation{
	{name: "replace_table", transactions: []string{
		"CREATE TABLE new_plans (LIKE plans INCLUDING ALL); INSERT INTO new_plans SELECT * FROM plans WHERE id <> 1",
		"DROP TABLE plans", "ALTER TABLE new_plans RENAME TO plans", raisePrices,
	}},
	{name: "swap_table_and_back", transactions: []string{
		"CREATE TABLE other_plans (LIKE plans INCLUDING ALL); ALTER TABLE plans RENAME TO old_plans; ALTER TABLE other_plans RENAME TO plans",
		"UPDATE old_plans SET price = 77", delayCapture, "DROP TABLE plans; ALTER TABLE old_plans RENAME TO plans",
	}},
	{name: "swap_schema_and_back", transactions: []string{"ALTER SCHEMA public RENAME TO old", "UPDATE old.plans SET price = 78", "ALTER SCHEMA old RENAME TO public"}},
	{name: "unpublish_table", transactions: []string{"ALTER PUBLICATION genpin DROP TABLE plans", raisePrices, "ALTER PUBLICATION genpin ADD TABLE plans"}},
	{name: "filter_publication", transactions: []string{
		"ALTER PUBLICATION genpin DROP TABLE plans; ALTER PUBLICATION genpin ADD TABLE plans (id, price) WHERE (id > 0)", raisePrices,
		"ALTER PUBLICATION genpin DROP TABLE plans; ALTER PUBLICATION genpin ADD TABLE plans",
	}},
	{name: "publish_no_deletes", transactions: []string{
		"ALTER PUBLICATION genpin SET (publish = 'insert, update')", "DELETE FROM plans WHERE id = 0",
		"ALTER PUBLICATION genpin SET (publish = 'insert, update, delete, truncate')",
	}},
	{name: "publish_no_generated_columns", minVersion: generatedColumnsVersion, transactions: []string{
		"ALTER PUBLICATION genpin SET (publish_generated_columns = none)", "UPDATE accounts SET balance = 9",
		"ALTER PUBLICATION genpin SET (publish_generated_columns = stored)",
	}},
	{name: "rename_publication", transactions: []string{"ALTER PUBLICATION genpin RENAME TO old", raisePrices, "ALTER PUBLICATION old RENAME TO genpin"}},
	{name: "rename_enum_value", transactions: []string{"ALTER TYPE tier RENAME VALUE 'basic' TO 'starter'"}},
	{name: "rename_enum_value_and_back", transactions: []string{"ALTER TYPE tier RENAME VALUE 'plus' TO 'extra'", raisePrices, "ALTER TYPE tier RENAME VALUE 'extra' TO 'plus'"}},
	{name: "add_and_rename_enum_value", transactions: []string{
		"ALTER TYPE tier ADD VALUE 'glod'", "UPDATE plans SET tier = 'glod' WHERE id = 0", "ALTER TYPE tier RENAME VALUE 'glod' TO 'gold'",
	}},
	{name: "change_composite_type", transactions: []string{
		"ALTER TYPE size ADD ATTRIBUTE depth int", "UPDATE samples SET flag = flag IS NOT TRUE", "ALTER TYPE size DROP ATTRIBUTE depth",
	}},
	{name: "replace_column", transactions: []string{
		"ALTER TABLE plans ADD cents int", "UPDATE plans SET cents = 100 * (price % 1000)", "ALTER TABLE plans DROP price", "ALTER TABLE plans RENAME cents TO price",
	}},
	{name: "swap_columns_and_back", transactions: []string{swapColumns, "UPDATE plans SET price = 41, unmapped = 42", swapColumns}},
	{name: "add_column_with_default", transactions: []string{"ALTER TABLE accounts ADD is_active bool DEFAULT true"}},
	{name: "add_and_drop_column", transactions: []string{"ALTER TABLE accounts ADD level int DEFAULT 3", "UPDATE accounts SET balance = 8", "ALTER TABLE accounts DROP level"}},
	{name: "rewrite_column", transactions: []string{"ALTER TABLE plans ALTER price TYPE int USING price + 1000"}},
	{name: "round_column_and_back", transactions: []string{
		"UPDATE samples SET amount = 19.95", "ALTER TABLE samples ALTER amount TYPE numeric(6, 0)", "ALTER TABLE samples ALTER amount TYPE numeric(6, 2)",
	}},
	{name: "change_type_without_rewrite_and_back", transactions: []string{
		"ALTER TABLE samples ALTER created TYPE timestamp", "UPDATE samples SET created = '2031-01-01'", "ALTER TABLE samples ALTER created TYPE timestamptz",
	}},
	{name: "change_generation_expression", minVersion: generatedColumnsVersion, transactions: []string{"ALTER TABLE accounts ALTER doubled SET EXPRESSION AS (4 * balance)"}},
	{name: "weaken_replica_identity", transactions: []string{
		"ALTER TABLE notes REPLICA IDENTITY DEFAULT", "UPDATE notes SET plan_id = 1", "ALTER TABLE notes REPLICA IDENTITY FULL",
	}},
	{name: "drop_primary_key", transactions: []string{
		"ALTER TABLE notes DROP CONSTRAINT notes_pkey", "INSERT INTO notes SELECT * FROM notes",
		"DELETE FROM notes WHERE ctid NOT IN (SELECT min(ctid) FROM notes GROUP BY id)", "ALTER TABLE notes ADD PRIMARY KEY (id)",
	}},
	{name: "inherit", transactions: []string{"CREATE TABLE child () INHERITS (plans); INSERT INTO child (id, price) VALUES (6, 66)", raisePrices, "DROP TABLE child"}},
	{name: "truncate", transactions: []string{"TRUNCATE notes; INSERT INTO notes VALUES (1.5, 1, 'new', '[1,0]')"}},
	{name: "invalid_value", transactions: []string{"UPDATE accounts SET balance = 'NaN'", raisePrices, "UPDATE accounts SET balance = 1"}},
	{name: "add_partition", isUnrelated: true, transactions: []string{
		"CREATE TABLE readings_new PARTITION OF readings FOR VALUES FROM (6) TO (7)", "UPDATE readings SET id = 6 WHERE id = 0",
	}},
	{name: "attach_and_drop_partition", transactions: []string{
		"CREATE TABLE readings_other (LIKE readings); INSERT INTO readings_other VALUES (7, 70)",
		"ALTER TABLE readings ATTACH PARTITION readings_other FOR VALUES FROM (7) TO (8)", changeValues, delayCapture, "DROP TABLE readings_other",
	}},
	{name: "detach_and_attach_partition", transactions: []string{
		"ALTER TABLE readings DETACH PARTITION readings_high CONCURRENTLY", "UPDATE readings_high SET value = 90",
		"ALTER TABLE readings ATTACH PARTITION readings_high FOR VALUES FROM (3) TO (6)",
	}},
	{name: "truncate_partition", transactions: []string{"TRUNCATE readings_low"}},
	{name: "unlog_partition", transactions: []string{"ALTER TABLE readings_low SET UNLOGGED", changeValues, "ALTER TABLE readings_low SET LOGGED"}},

	{name: "change_unmapped_objects", isUnrelated: true, transactions: []string{
		"ALTER TABLE plans ADD comment int DEFAULT 1", raisePrices, "ALTER TABLE plans RENAME comment TO remark", "ALTER TABLE plans DROP remark",
		"ALTER PUBLICATION genpin ADD TABLE unmapped", "INSERT INTO unmapped VALUES (1)", "TRUNCATE unmapped", "ALTER PUBLICATION genpin DROP TABLE unmapped",
	}},
	{name: "change_column_settings", isUnrelated: true, transactions: []string{
		"ALTER TABLE plans ALTER price SET DEFAULT 3, ALTER price SET STATISTICS 50", raisePrices, "ALTER TABLE samples ALTER name TYPE varchar(40)",
		"ALTER DOMAIN quantity ADD CHECK (VALUE < 100)", "ALTER TABLE accounts ALTER id SET NOT NULL",
	}},
	{name: "migrate_tables", isUnrelated: true, transactions: []string{
		raisePrices, "ALTER TABLE plans ADD note text, ALTER tier SET STATISTICS 20; GRANT SELECT ON readings TO PUBLIC", raisePrices,
		changeValues, "ALTER TABLE readings ADD note int DEFAULT 1, ALTER value SET DEFAULT 0", changeValues,
	}},
	{name: "filter_partition", isUnrelated: true, transactions: []string{
		"ALTER PUBLICATION genpin ADD TABLE readings_low WHERE (id > 100)", changeValues, "ALTER PUBLICATION genpin DROP TABLE readings_low",
	}},
	{name: "maintain_tables", isUnrelated: true, transactions: []string{
		"VACUUM FULL notes", "VACUUM (FREEZE, ANALYZE)", "CREATE INDEX CONCURRENTLY ON plans (id)", "REINDEX TABLE CONCURRENTLY samples", raisePrices,
		"GRANT SELECT ON plans TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC; COMMENT ON TABLE plans IS 'x'; ALTER TABLE plans SET (fillfactor = 50)",
	}},
	{name: "add_enum_value", isUnrelated: true, transactions: []string{"ALTER TYPE tier ADD VALUE 'team'", "UPDATE plans SET tier = 'team' WHERE id = 0"}},
	{name: "roll_back_ddl", isUnrelated: true, transactions: []string{"BEGIN; ALTER PUBLICATION genpin DROP TABLE plans; TRUNCATE notes; ALTER TABLE plans DROP price; ROLLBACK"}},

	{name: "crash_source", isUnrelated: true, run: func(d *differential) { d.restartSource(d.server.Restart) }},
	{name: "drop_slot", run: func(d *differential) { d.changeSlot("pg_drop_replication_slot($slot)") }},
	{name: "advance_slot", run: func(d *differential) { d.changeSlot("pg_replication_slot_advance($slot, pg_current_wal_lsn())") }},
	{name: "restore_cold_copy", run: (*differential).restoreColdCopy},
	{name: "resume_copy_of_all_tables", run: func(d *differential) {
		d.changeSlot("pg_drop_replication_slot($slot)")
		d.interruptCopies("resuming an interrupted copy", raisePrices, "samples", "readings_high")
	}},
	{name: "resume_copy_of_some_tables", run: func(d *differential) {
		d.killCapture()
		d.commit("TRUNCATE bulk; ALTER TABLE bulk ALTER id TYPE int USING id + 0; ALTER TABLE plans ALTER price TYPE int USING price + 1")
		d.commit("ALTER TABLE notes ALTER plan_id TYPE int USING 2 - plan_id")
		d.interruptCopies("resuming an interrupted copy", raisePrices, "notes")
	}},
	{name: "rewrite_table_of_interrupted_copy", run: func(d *differential) {
		d.changeSlot("pg_drop_replication_slot($slot)")
		d.interruptCopies("discarding an interrupted copy", "ALTER TABLE plans ALTER price TYPE int USING price + 1", "notes")
	}},
}

const swapColumns = "ALTER TABLE plans RENAME price TO swapped; ALTER TABLE plans RENAME unmapped TO price; ALTER TABLE plans RENAME swapped TO unmapped"

func (d *differential) changeSlot(call string) {
	d.killCapture()
	d.commit(raisePrices)
	d.waitUntil("the slot is released", func() bool { return d.queryText(countSlots+" WHERE active") == "0" })
	d.executeSQL("SELECT " + call)
}

// interruptCopies kills a copy at each of the tables, and changes the source afterwards. Capture must then log expectedText.
func (d *differential) interruptCopies(expectedText, lastStatements string, tables ...string) {
	d.commit("INSERT INTO bulk SELECT generate_series(1, 10001)")
	for _, table := range tables {
		d.interruptCopy(d.mappingText, fmt.Sprintf(`%q WHERE ctid`, table))
		for range 10 {
			d.commit(formatRandomTransaction(d.random))
		}
	}
	d.commit(lastStatements)
	d.advanceClock()
	logLength := len(d.log.String())
	d.resumeCapture()
	d.waitForConvergence()
	require.Contains(d.t, d.log.String()[logLength:], expectedText)
	d.commit("DELETE FROM bulk")
}

// restoreColdCopy loses a captured commit, and then writes more WAL than was lost.
func (d *differential) restoreColdCopy() {
	d.killCapture()
	var restore func()
	d.restartSource(func() { restore = d.server.SaveColdCopy() })
	d.resumeCapture()
	d.commit("INSERT INTO plans (id, price) VALUES (7, 7)")
	d.waitForConvergence()
	d.killCapture()
	d.restartSource(restore)
	d.commit("DELETE FROM plans WHERE id = 0")
	d.commit("CREATE TABLE filler AS SELECT generate_series(1, 20000); DROP TABLE filler")
}
