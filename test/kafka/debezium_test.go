package kafka_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	accountCount = 8
	// tariffCount rows, with two items each, make a transaction that is staged.
	tariffCount = 5100
)

var shopSchema = fmt.Sprintf(`
CREATE TABLE clock (id int PRIMARY KEY, version bigint NOT NULL);
CREATE TABLE accounts (id int PRIMARY KEY, customer_id int, balance numeric(12, 2), changed timestamptz, opened date);
CREATE TABLE notes (id int PRIMARY KEY, body text, revision int, embedding vector(2));
CREATE TABLE tariffs (id int PRIMARY KEY, price int);
CREATE TABLE unmapped (id serial PRIMARY KEY);
ALTER TABLE accounts REPLICA IDENTITY FULL;
ALTER TABLE notes REPLICA IDENTITY FULL, ALTER body SET STORAGE EXTERNAL;
INSERT INTO clock VALUES (1, 0);
INSERT INTO accounts SELECT i, i %% 2, -0.05 * i, now(), '2020-02-29' FROM generate_series(1, %d) i;
INSERT INTO notes SELECT i, repeat(md5(i::text), 100), 0, '[1,0.1]' FROM generate_series(1, 2) i;
INSERT INTO tariffs SELECT i, 0 FROM generate_series(1, %d) i;`, accountCount, tariffCount)

// With this max_source_lag, every generation can be read.
const shopMapping = `
max_source_lag: 8760h
debezium: {topic_prefix: shop}
tables:
  - table: clock
    features: [{group: clock, id: "clock-{id}", columns: [version]}]
  - table: accounts
    features: [{group: account, id: "account-{id}", columns: [balance, changed, opened]}]
    nodes: [{type: account, id: "account-{id}"}]
    edges: [{type: holds, source: "tariff-{customer_id}", target: "account-{id}"}]
  - table: notes
    documents: [{id: "note-{id}", text: body, vector: embedding, dimension: 2, properties: [revision]}]
  - table: tariffs
    features: [{group: tariff, id: "tariff-{id}", columns: [price]}]
    nodes: [{type: tariff, id: "tariff-{id}"}]
`

// shopQuery gives what readShop does for a generation with the source's current state.
var shopQuery = fmt.Sprintf(`SELECT jsonb_object_agg(key, value) FROM (
	SELECT 'clock-1', jsonb_build_object('version', version) FROM clock
	UNION ALL SELECT 'account-' || id, jsonb_build_object('balance', balance, 'changed', changed::text, 'opened', opened)
		FROM accounts
	UNION ALL SELECT 'edge to account-' || id, 'true' FROM accounts WHERE customer_id = 1
	UNION ALL SELECT 'note-' || id, jsonb_build_object('body', body, 'revision', revision) FROM notes
	UNION ALL SELECT 'tariff-' || id, jsonb_build_object('price', price) FROM tariffs WHERE id IN (1, 2, 3, %d)
) items (key, value)`, tariffCount)

// shopState maps the name of each item to its value.
type shopState map[string]any

// sourceCommit is the source's state after the commit whose version is its index.
type sourceCommit struct {
	state shopState
	// returnTime is when the commit had returned.
	returnTime time.Time
}

// shopSource commits one transaction at a time.
type shopSource struct {
	t          *testing.T
	connection *pgx.Conn
	// writerMutex is held during a commit, and while the background writer is paused.
	writerMutex sync.Mutex
	commits     []sourceCommit
}

// commitLocked runs statements in a transaction that advances the version.
func (s *shopSource) commitLocked(statements string) {
	ctx := context.Background()
	if len(s.commits) > 0 {
		statements += "; UPDATE clock SET version = version + 1"
	}
	_, err := s.connection.Exec(ctx, statements)
	assert.NoError(s.t, err)
	committed := sourceCommit{returnTime: time.Now()}
	assert.NoError(s.t, s.connection.QueryRow(ctx, shopQuery).Scan(&committed.state))
	s.commits = append(s.commits, committed)
}

// commit returns the new version.
func (s *shopSource) commit(statements string) int {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.commitLocked(statements)
	return len(s.commits) - 1
}

func (s *shopSource) commitRandomChanges(ctx context.Context) {
	random := rand.New(rand.NewPCG(1, 2))
	for wait.Sleep(ctx, 50*time.Millisecond) == nil {
		s.commit(fmt.Sprintf(`
			UPDATE accounts SET balance = balance - 1.25, changed = now() WHERE id = %[1]d;
			DELETE FROM accounts WHERE id = %[2]d;
			INSERT INTO unmapped DEFAULT VALUES;
			INSERT INTO accounts VALUES (%[3]d, 1, 1.25, now(), NULL)
				ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1.25;
			UPDATE accounts SET customer_id = 1 - customer_id WHERE id = %[1]d;
			UPDATE notes SET revision = revision + 1 WHERE id = %[4]d`,
			1+random.IntN(accountCount), 1+random.IntN(2*accountCount), 1+random.IntN(accountCount), 1+random.IntN(2)))
	}
}

// observation is the result of one read.
type observation struct {
	state      shopState
	generation uint64
	// freshTime is a time before which, by the reported staleness, the source committed nothing that state lacks.
	freshTime time.Time
}

// getVersion returns -1 for the state before the first snapshot.
func (o observation) getVersion() int {
	if clock, exists := o.state["clock-1"].(map[string]any); exists {
		return int(clock["version"].(float64))
	}
	return -1
}

func readShop(ctx context.Context, genpin *genpinCluster) (observation, error) {
	ids := []string{"clock-1", "tariff-1", "tariff-2", "tariff-3", fmt.Sprint("tariff-", tariffCount)}
	for id := range accountCount {
		ids = append(ids, fmt.Sprint("account-", id+1))
	}
	request := &genpinv1.GetContextRequest{
		Features:  &genpinv1.FeatureQuery{},
		Walk:      &genpinv1.WalkQuery{StartNodeId: "tariff-1", EdgeTypes: []string{"holds"}},
		Documents: &genpinv1.DocumentQuery{Ids: []string{"note-1", "note-2"}},
	}
	for _, id := range ids {
		request.Features.Entities = append(request.Features.Entities, &genpinv1.EntityReference{Id: id})
	}
	startTime := time.Now()
	response, err := genpin.read(ctx, request)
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
	for _, step := range response.GetWalk().GetSteps() {
		observed.state["edge to "+step.Target.Id] = true
	}
	for _, document := range response.Documents {
		revision := document.Properties.AsMap()["revision"]
		observed.state[document.Id] = map[string]any{"body": document.Text, "revision": revision}
	}
	return observed, nil
}

// checkObservations verifies that each generation is one commit, that none goes back, and that staleness is a bound.
func checkObservations(t *testing.T, commits []sourceCommit, observations []observation) {
	previousVersion := -1
	versionCount := 0
	for _, observed := range observations {
		version := observed.getVersion()
		require.GreaterOrEqual(t, version, previousVersion, "generation %d", observed.generation)
		if version < 0 {
			require.Empty(t, observed.state, "generation %d has a part of the snapshot", observed.generation)
			continue
		}
		require.Equal(t, commits[version].state, observed.state, "generation %d", observed.generation)
		if version+1 < len(commits) {
			require.False(t, commits[version+1].returnTime.Before(observed.freshTime),
				"the staleness of generation %d hides version %d", observed.generation, version+1)
		}
		if version > previousVersion {
			versionCount++
		}
		previousVersion = version
	}
	t.Logf("%d reads saw %d of %d commits", len(observations), versionCount, len(commits))
}

func TestEachGenerationIsOneCommitThroughKillsOfBrokerConnectorAndCapture(t *testing.T) {
	if testing.Short() {
		t.Skip("starts Java servers")
	}
	t.Parallel()
	servers := startBroker(t)
	servers.createTopic("shop.transaction", 1, nil)
	database := postgrestest.Start(t, "timezone=UTC")
	database.CreateVectorExtension()
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	source := &shopSource{t: t, connection: connection}
	source.commit(shopSchema)
	servers.startConnector(database.URL)
	genpin := startCluster(t, cluster.Shape{PartitionCount: 1}, false)
	startCapture := func() *process {
		return genpin.startCapture(t, shopMapping, nil, "--brokers", servers.brokerAddress, "--replace-existing-items")
	}
	capture := startCapture()

	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	var observations []observation
	background.Go(func() { source.commitRandomChanges(ctx) })
	background.Go(func() {
		for wait.Sleep(ctx, 5*time.Millisecond) == nil {
			if observed, err := readShop(ctx, genpin); err == nil {
				observations = append(observations, observed)
			}
		}
	})
	// waitForSource waits for version, and for a staleness that says so.
	waitForSource := func(description string, version int) {
		startTime := time.Now()
		waitUntil(t, description, func() bool {
			require.False(t, capture.hasExited() || servers.broker.hasExited() || servers.connector.hasExited())
			observed, err := readShop(ctx, genpin)
			return err == nil && observed.getVersion() >= version && observed.freshTime.After(startTime)
		})
		t.Logf("%s after %v", description, time.Since(startTime).Round(time.Millisecond))
	}
	// whileIdle pauses the background writer during action.
	whileIdle := func(action func()) {
		source.writerMutex.Lock()
		defer source.writerMutex.Unlock()
		waitForSource("an idle source is fresh", len(source.commits)-1)
		action()
	}
	const largeTransaction = "UPDATE tariffs SET price = price + 1"

	waitForSource("the snapshot is visible", 0)
	whileIdle(servers.stopConnectorCleanly)
	servers.startConnector(database.URL)
	waitForSource("the connector has continued", source.commit("SELECT"))

	version := source.commit(largeTransaction)
	servers.broker.stop(syscall.SIGKILL)
	servers.restartBroker()
	waitForSource("the broker has recovered", version)

	for range 3 {
		version = source.commit("SELECT")
		capture.stop(syscall.SIGKILL)
		capture = startCapture()
		waitForSource("capture has recovered", version)
	}

	source.commit("UPDATE tariffs SET price = price + 1 WHERE id % 10 = 0")
	servers.connector.stop(syscall.SIGKILL)
	servers.startConnector(database.URL)
	waitForSource("the connector has repeated its records", source.commit("SELECT"))

	// Without its slot and offsets, the connector takes a snapshot, and no record tells of these deletes.
	servers.connector.stop(syscall.SIGKILL)
	version = source.commit("DELETE FROM tariffs WHERE id = 2 OR id BETWEEN 100 AND 5000; DELETE FROM notes WHERE id = 2")
	require.NoError(t, os.Remove(filepath.Join(servers.directory, "offsets")))
	waitUntil(t, "the slot is dropped", func() bool {
		source.writerMutex.Lock()
		defer source.writerMutex.Unlock()
		_, err := connection.Exec(ctx, "SELECT pg_drop_replication_slot('debezium')")
		return err == nil
	})
	servers.startConnector(database.URL)
	waitForSource("the second snapshot is visible", version)
	whileIdle(cancel)

	background.Wait()
	checkObservations(t, source.commits, observations)
}
