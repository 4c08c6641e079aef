package kafka_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/wait"
)

var differentialSeed = flag.Uint64("seed", 0, "the seed of TestRandomChangesAndFaults. With 0, it runs a short form whose "+
	"connector saves its offsets only when it stops, so that the verdict does not depend on where Debezium resumes")

var differentialStepName = flag.String("steps", "", "a regular expression; TestRandomChangesAndFaults runs each step whose name it matches")

// idCount bounds the ids and the phone numbers.
const idCount = 24

const telecomSchema = `
CREATE TABLE clock (id int PRIMARY KEY, version bigint NOT NULL);
CREATE TYPE line_state AS ENUM ('active');
CREATE TYPE color AS ENUM ('red');
CREATE TABLE lines (id int PRIMARY KEY, phone int UNIQUE, revision int NOT NULL DEFAULT 0, padding text,
	state line_state DEFAULT 'active', color color);
CREATE TABLE contracts (id int PRIMARY KEY, fee int, annual_fee int GENERATED ALWAYS AS (12 * fee) STORED) PARTITION BY RANGE (id);
CREATE TABLE contracts_low PARTITION OF contracts FOR VALUES FROM (0) TO (13);
CREATE TABLE contracts_high PARTITION OF contracts FOR VALUES FROM (13) TO (100);
CREATE TABLE tariffs (id int PRIMARY KEY, price int);
CREATE TABLE unmapped (id serial PRIMARY KEY);
ALTER TABLE lines REPLICA IDENTITY FULL, ADD note text DEFAULT '';
ALTER TABLE tariffs ADD note text DEFAULT '';
INSERT INTO clock VALUES (1, -1);
INSERT INTO lines SELECT i, i FROM generate_series(1, 12) i;
INSERT INTO contracts SELECT i, i FROM generate_series(1, 24, 2) i;
INSERT INTO tariffs VALUES (1, 10), (2, 20)`

const telecomMapping = `
max_source_lag: 8760h
debezium: {topic_prefix: shop}
tables:
  - table: clock
    features: [{group: clock, id: "clock-{id}", columns: all}]
  - table: lines
    features:
      - {group: line, id: "line-{id}", columns: [phone, revision, state]}
      - {group: phone, id: "phone-{phone}", columns: [id]}
    replica_identity_full: true
  - table: contracts
    features:
      - {group: contract, id: "contract-{id}", columns: [fee]}
      - {group: annual, id: "contract-{id}", columns: [annual_fee]}
  - table: tariffs
    features: [{group: tariff, id: "tariff-{id}", columns: [price]}]
`

const telecomQuery = `SELECT jsonb_object_agg(key, value) FROM (
	SELECT 'clock-1', to_jsonb(clock) FROM clock
	UNION ALL SELECT 'line-' || id, jsonb_build_object('phone', phone, 'revision', revision, 'state', state) FROM lines
	UNION ALL SELECT 'phone-' || phone, jsonb_build_object('id', id) FROM lines WHERE phone IS NOT NULL
	UNION ALL SELECT 'contract-' || id, jsonb_build_object('fee', fee) FROM contracts
	UNION ALL SELECT 'tariff-' || id, jsonb_build_object('price', price) FROM tariffs
) items (key, value)`

// differential is a database with its connector and capture, and the record of its commits.
type differential struct {
	t                          *testing.T
	random                     *rand.Rand
	servers                    *javaServers
	genpin                     *genpinCluster
	capture                    *process
	connection, other          *pgx.Conn
	connectorURL               string
	databaseProxy, brokerProxy *proxy
	commits                    []sourceCommit
	// failureCount is that of the current worker's task.
	failureCount int
}

func (d *differential) execute(connection *pgx.Conn, statements string) {
	_, err := connection.Exec(d.t.Context(), statements)
	require.NoError(d.t, err, statements)
}

// commit runs statements in a transaction that advances the version, and during which another one commits.
func (d *differential) commit(statements string) {
	d.execute(d.connection, "BEGIN; "+statements)
	if len(d.commits) > 0 {
		d.execute(d.other, "INSERT INTO unmapped DEFAULT VALUES")
	}
	d.execute(d.connection, "UPDATE clock SET version = version + 1; COMMIT")
	committed := sourceCommit{returnTime: time.Now()}
	require.NoError(d.t, d.connection.QueryRow(d.t.Context(), telecomQuery).Scan(&committed.state))
	d.commits = append(d.commits, committed)
}

// randomStatements take two different ids.
var randomStatements = []string{
	"UPDATE lines SET revision = revision + 1, padding = repeat('x', 200) WHERE id IN ($1, $2) OR id % 3 = $1 % 3",
	"UPDATE lines SET phone = NULL WHERE phone = $2; UPDATE lines SET phone = $2 WHERE id = $1",
	"INSERT INTO lines (id) VALUES ($1), ($2) ON CONFLICT DO NOTHING",
	"DELETE FROM lines WHERE id = $1",
	"DELETE FROM lines WHERE id = $2; UPDATE lines SET id = $2 WHERE id = $1",
	"INSERT INTO contracts VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET fee = contracts.fee + 1",
	"DELETE FROM contracts WHERE id = $2; UPDATE contracts SET id = $2 WHERE id = $1",
	"SAVEPOINT s; DELETE FROM contracts; ROLLBACK TO s; UPDATE tariffs SET price = price + $1",
}

func (d *differential) commitRandomChanges() {
	for range 1 + d.random.IntN(4) {
		var statements []string
		for range 1 + d.random.IntN(40) {
			ids := d.random.Perm(idCount)
			replacer := strings.NewReplacer("$1", fmt.Sprint(ids[0]+1), "$2", fmt.Sprint(ids[1]+1))
			statements = append(statements, replacer.Replace(randomStatements[d.random.IntN(len(randomStatements))]))
		}
		d.commit(strings.Join(statements, "; "))
		if *differentialSeed != 0 && d.random.IntN(4) == 0 {
			d.execute(d.other, "SELECT pg_logical_emit_message(false, 'audit', 'text')")
		}
	}
}

func (d *differential) readState(ctx context.Context) (observation, error) {
	query := &genpinv1.FeatureQuery{Groups: []string{"clock", "line", "phone", "contract", "tariff"}}
	ids := []string{"clock-1", "tariff-1", "tariff-2", "tariff-3"}
	for id := 1; id <= idCount; id++ {
		ids = append(ids, fmt.Sprint("line-", id), fmt.Sprint("phone-", id), fmt.Sprint("contract-", id))
	}
	for _, id := range ids {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: id})
	}
	startTime := time.Now()
	response, err := d.genpin.read(ctx, &genpinv1.GetContextRequest{Features: query})
	if err != nil {
		return observation{}, err
	}
	observed := observation{state: shopState{}, generation: response.Generation}
	if response.Staleness != nil {
		observed.freshTime = startTime.Add(-response.Staleness.AsDuration())
	}
	for _, group := range response.Features {
		observed.state[group.EntityId] = group.Values.AsMap()
	}
	return observed, nil
}

func (d *differential) startCapture() {
	d.capture = d.genpin.startCapture(d.t, telecomMapping, nil, "--brokers", d.servers.brokerAddress, "--replace-existing-items")
}

func (d *differential) startConnector(overrides ...string) {
	d.failureCount = 0
	d.servers.startConnector(d.connectorURL, append(overrides, "producer.override.bootstrap.servers="+d.brokerProxy.address,
		"database.sslmode=disable", "retriable.restart.connector.wait.ms=1000")...)
}

// waitForLastCommit returns the cause if capture stops instead.
func (d *differential) waitForLastCommit() (stopCause string) {
	waitUntil(d.t, "capture has the last commit", func() bool {
		require.False(d.t, d.servers.connector.hasExited())
		d.restartFailedTask()
		if _, cause, hasStopped := strings.Cut(d.capture.getOutput(), "capture has stopped"); hasStopped {
			stopCause = cause
		}
		if d.capture.hasExited() {
			stopCause = d.capture.getOutput()
		}
		observed, err := d.readState(d.t.Context())
		return stopCause != "" || err == nil && observed.getVersion() == len(d.commits)-1
	})
	return stopCause
}

// restartFailedTask does what an operator would. A cut while the task starts ends it.
func (d *differential) restartFailedTask() {
	const failure = "Task is being killed"
	if count := strings.Count(d.servers.connector.getOutput(), failure); count > d.failureCount {
		d.t.Log("restarting the failed task")
		d.failureCount = count
		d.servers.restartTask()
	}
}

// takeSnapshot is the remedy for a stop.
func (d *differential) takeSnapshot() {
	d.resetConnector()
	d.startConnector()
	d.waitForSnapshot()
}

// resetConnector also stops capture.
func (d *differential) resetConnector() {
	d.servers.connector.stop(syscall.SIGKILL)
	d.capture.stop(syscall.SIGKILL)
	require.NoError(d.t, os.RemoveAll(filepath.Join(d.servers.directory, "offsets")))
	waitUntil(d.t, "the slot is dropped", func() bool {
		_, err := d.other.Exec(d.t.Context(), "SELECT pg_drop_replication_slot('debezium')")
		return err == nil
	})
}

// alterAfterSnapshot runs statements between a snapshot and the first heartbeat.
func (d *differential) alterAfterSnapshot(statements string) {
	d.commit("INSERT INTO contracts VALUES (13, 1) ON CONFLICT DO NOTHING")
	d.resetConnector()
	d.startConnector("heartbeat.interval.ms=0", "heartbeat.action.query=")
	d.servers.connector.waitForOutput(d.t, "Processing messages")
	d.commit(statements)
	d.execute(d.other, "INSERT INTO unmapped DEFAULT VALUES")
	d.servers.stopConnectorCleanly()
	d.startConnector()
	d.servers.connector.waitForOutput(d.t, "Processing messages")
	d.startCapture()
}

// attachAndDetachPartition lets a heartbeat see each state of an empty table.
func (d *differential) attachAndDetachPartition() {
	replacer := strings.NewReplacer("$n", fmt.Sprint(100+len(d.commits)))
	for _, statement := range []string{
		"CREATE TABLE contracts_$n (LIKE contracts INCLUDING ALL)",
		"ALTER TABLE contracts ATTACH PARTITION contracts_$n FOR VALUES FROM ($n) TO ($n + 1)",
		"ALTER TABLE contracts DETACH PARTITION contracts_$n",
		"DROP TABLE contracts_$n",
	} {
		d.commit(replacer.Replace(statement))
		if d.commitRandomChanges(); d.waitForLastCommit() != "" {
			return
		}
	}
}

// runTransactions runs statements that change no compared item, each of which commits by itself.
func (d *differential) runTransactions(statements ...string) {
	for _, statement := range statements {
		d.execute(d.other, strings.ReplaceAll(statement, "$n", fmt.Sprint(100+len(d.commits))))
	}
}

// waitForSnapshot starts capture once the connector streams.
func (d *differential) waitForSnapshot() {
	d.servers.connector.waitForOutput(d.t, "Processing messages")
	// Capture takes a change of an unmapped table only after a heartbeat has listed the tables.
	d.commit("SELECT")
	waitUntil(d.t, "capture has the snapshot", func() bool {
		// Until the notifications have arrived, it exits with the previous cause.
		if d.capture == nil || d.capture.hasExited() {
			d.startCapture()
		}
		observed, err := d.readState(d.t.Context())
		return err == nil && observed.getVersion() == len(d.commits)-1
	})
	d.servers.restartTask()
}

// checkGeneratedColumn accepts a mark, because the database does not publish such a column.
func (d *differential) checkGeneratedColumn() {
	for id := 1; id <= idCount; id++ {
		query := &genpinv1.FeatureQuery{EntityId: fmt.Sprint("contract-", id), Groups: []string{"annual", "contract"}}
		response, err := d.genpin.read(d.t.Context(), &genpinv1.GetContextRequest{Features: query})
		if err != nil || len(response.Features) == 0 {
			continue
		}
		values := map[string]any{}
		for _, group := range response.Features {
			for name, value := range group.Values.AsMap() {
				values[name] = value
			}
		}
		require.Equal(d.t, 12*values["fee"].(float64), values["annual_fee"], "contract %d", id)
	}
}

// differentialStep has the part of the cause with which it must stop capture, or "".
type differentialStep struct {
	name, expectedStop string
	run                func(d *differential)
}

func newStatementStep(name, expectedStop, statements string) differentialStep {
	return differentialStep{name, expectedStop, func(d *differential) {
		d.commit(strings.ReplaceAll(statements, "$n", fmt.Sprint(100+len(d.commits))))
	}}
}

func (d *differential) cutDuringChanges(link *proxy) {
	hasCut := link.scheduleCut(2000 + d.random.IntN(20_000))
	for index := 0; index < 10 && !hasCut(); index++ {
		d.commitRandomChanges()
	}
	waitUntil(d.t, "the proxy has cut the link", hasCut)
}

// advanceSlot makes the connector skip some commits.
func (d *differential) advanceSlot() {
	if d.waitForLastCommit() != "" {
		return
	}
	d.servers.stopConnectorCleanly()
	d.commit("UPDATE tariffs SET price = price + 1")
	waitUntil(d.t, "the slot is advanced", func() bool {
		_, err := d.other.Exec(d.t.Context(), "SELECT pg_replication_slot_advance('debezium', pg_current_wal_lsn())")
		return err == nil
	})
	// Only the record of a mapped table shows which commit the connector has resumed from.
	d.execute(d.other, "UPDATE tariffs SET price = price")
	d.commit("SELECT")
	d.startConnector()
}

// renameEnumValue returns a statement that renames the first value of an enum.
func renameEnumValue(enum string) string {
	return fmt.Sprintf(`DO $$ BEGIN EXECUTE format('ALTER TYPE %[1]s RENAME VALUE %%L TO %%L', enum_first(NULL::%[1]s), 'renamed $n'); END $$`, enum)
}

// The short form runs the first shortStepCount of differentialSteps.
const shortStepCount = 7

var differentialSteps = []differentialStep{
	{"cut from the database", "", func(d *differential) { d.cutDuringChanges(d.databaseProxy) }},
	{"cut from the broker", "", func(d *differential) { d.cutDuringChanges(d.brokerProxy) }},
	newStatementStep("new partition, table and column", "", `ALTER TABLE lines ADD column_$n int;
		CREATE TABLE contracts_$n PARTITION OF contracts FOR VALUES FROM ($n) TO ($n + 1);
		CREATE TABLE other_$n (id int PRIMARY KEY); INSERT INTO other_$n VALUES (1);
		ALTER TYPE line_state ADD VALUE 'added $n'; `+renameEnumValue("color")),
	{"kill of capture", "", func(d *differential) {
		d.capture.stop(syscall.SIGKILL)
		d.startCapture()
	}},
	newStatementStep("swap", "was replaced", `CREATE TABLE new_tariffs (LIKE tariffs INCLUDING ALL);
		INSERT INTO new_tariffs VALUES (1, $n), (3, $n); DROP TABLE tariffs; ALTER TABLE new_tariffs RENAME TO tariffs`),
	newStatementStep("renamed enum value", "enum was renamed", renameEnumValue("line_state")),
	{"advanced slot", "slot was advanced", (*differential).advanceSlot},
	newStatementStep("replaced column", "the name of its mapped column", `ALTER TABLE tariffs ADD new_price int;
		UPDATE tariffs SET new_price = price + 1; ALTER TABLE tariffs DROP price; ALTER TABLE tariffs RENAME new_price TO price`),
	newStatementStep("filled partition", "before it became a partition", `CREATE TABLE contracts_$n (LIKE contracts INCLUDING ALL);
		INSERT INTO contracts_$n (id) VALUES ($n); ALTER TABLE contracts ATTACH PARTITION contracts_$n FOR VALUES FROM ($n) TO ($n + 1);
		DELETE FROM contracts WHERE id = $n`),
	{"restart of the task", "", func(d *differential) { d.servers.restartTask() }},
	{"kill of the connector", "", func(d *differential) {
		d.servers.connector.stop(syscall.SIGKILL)
		d.commitRandomChanges()
		d.startConnector()
	}},
	newStatementStep("cluster", "", "CLUSTER lines USING lines_pkey"),
	newStatementStep("rewrite", "was rewritten", "ALTER TABLE tariffs ALTER price TYPE int USING price + 1"),
	newStatementStep("dropped partition", "lost a partition", replacePartition),
	{"rewrite after a snapshot", "altered during the snapshot", func(d *differential) {
		d.alterAfterSnapshot("ALTER TABLE tariffs ALTER price TYPE int USING price + 1")
	}},
	{"dropped partition after a snapshot", "may have lost its partition", func(d *differential) { d.alterAfterSnapshot(replacePartition) }},
	{"added and used enum value", "", func(d *differential) {
		d.runTransactions("ALTER TYPE line_state ADD VALUE 'used $n'", "INSERT INTO lines (id, state) VALUES ($n, 'used $n')", "DELETE FROM lines WHERE id = $n")
	}},
	{"empty partition", "", (*differential).attachAndDetachPartition},
	newStatementStep("grants and defaults", "", `GRANT ALL ON SCHEMA public TO postgres; GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC;
		ALTER TABLE lines ALTER revision SET DEFAULT 0, ALTER padding SET DEFAULT ''`),
	{"added, used and renamed enum value", "enum was renamed", func(d *differential) {
		d.servers.stopConnectorCleanly()
		d.runTransactions("ALTER TYPE line_state ADD VALUE 'new $n'", "INSERT INTO lines (id, state) VALUES ($n, 'new $n')",
			"ALTER TYPE line_state RENAME VALUE 'new $n' TO 'newer $n'", "DELETE FROM lines WHERE id = $n")
		d.startConnector()
	}},
	newStatementStep("swapped column names", "to another column for a time", swapColumns+"UPDATE lines SET revision = revision;"+swapColumns),
	newStatementStep("renamed schema", "had the name", `ALTER SCHEMA public RENAME TO other;
		UPDATE other.tariffs SET price = price + 1; ALTER SCHEMA other RENAME TO public`),
	newStatementStep("unlogged table", "was rewritten", `ALTER TABLE tariffs SET UNLOGGED; UPDATE tariffs SET price = price + 1;
		ALTER TABLE tariffs SET LOGGED`),
}

const replacePartition = "DROP TABLE contracts_high; CREATE TABLE contracts_high PARTITION OF contracts FOR VALUES FROM (13) TO (100)"

const swapColumns = "ALTER TABLE lines RENAME revision TO x; ALTER TABLE lines RENAME phone TO revision; ALTER TABLE lines RENAME x TO phone;"

// TestRandomChangesAndFaults compares each generation that a reader sees with the database's commits.
func TestRandomChangesAndFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts Java servers")
	}
	t.Parallel()
	d := &differential{t: t, random: rand.New(rand.NewPCG(*differentialSeed, 0)), servers: startBroker(t)}
	d.servers.createTopic("shop.transaction", 1, nil)
	d.brokerProxy = startProxy(t, d.servers.proxyAddress, d.servers.proxiedAddress)
	database := postgrestest.Start(t)
	address, err := url.Parse(database.URL)
	require.NoError(t, err)
	d.databaseProxy = startProxy(t, "127.0.0.1:0", address.Host)
	address.Host = d.databaseProxy.address
	d.connectorURL = address.String()
	for _, connection := range []**pgx.Conn{&d.connection, &d.other} {
		*connection, err = pgx.Connect(t.Context(), database.URL)
		require.NoError(t, err)
	}
	steps := differentialSteps[:shortStepCount]
	if *differentialStepName != "" {
		steps = slices.DeleteFunc(slices.Clone(differentialSteps), func(step differentialStep) bool {
			return !regexp.MustCompile(*differentialStepName).MatchString(step.name)
		})
	} else if *differentialSeed != 0 {
		d.servers.offsetInterval = time.Duration(20+d.random.IntN(1000)) * time.Millisecond
		steps = nil
		for range 12 {
			// Half of the steps are cuts.
			steps = append(steps, differentialSteps[d.random.IntN([]int{2, len(differentialSteps)}[d.random.IntN(2)])])
		}
	}
	d.commit(telecomSchema)
	d.startConnector()
	d.genpin = startCluster(t, cluster.Shape{PartitionCount: 1}, false)

	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	var observations []observation
	var invalidErr error
	reader.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) == nil {
			if observed, err := d.readState(ctx); err == nil {
				observations = append(observations, observed)
			} else if apierror.GetReason(err) == apierror.InvalidItem {
				invalidErr = err
			}
		}
	})
	d.waitForSnapshot()
	for _, step := range steps {
		t.Logf("%s at version %d", step.name, len(d.commits))
		d.commitRandomChanges()
		step.run(d)
		d.commitRandomChanges()
		stopCause := d.waitForLastCommit()
		if isLostByConnector := strings.Contains(stopCause, "no setting prevents that"); !isLostByConnector {
			require.Equal(t, step.expectedStop != "", stopCause != "", stopCause)
			require.Contains(t, stopCause, step.expectedStop)
		}
		if stopCause != "" {
			d.takeSnapshot()
		}
		d.checkGeneratedColumn()
	}
	cancel()
	reader.Wait()
	require.NoError(t, invalidErr)
	checkObservations(t, d.commits, observations)
}
