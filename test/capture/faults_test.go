package capture_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	customerCount = 16
	ticketCount   = 200_000
)

// The source's whole state is a function of the commit number in clock. Commit n replaces the device and the note
// of customer n % customerCount, and deletes ticket n, which is among the first rows of any copy.
var workloadSQL = fmt.Sprintf(`
	CREATE TABLE tickets AS SELECT id, id AS number FROM generate_series(%[1]d, %[2]d) id; ALTER TABLE tickets ADD PRIMARY KEY (id);
	CREATE TABLE clock (id int PRIMARY KEY, number int); INSERT INTO clock VALUES (1, %[1]d - 1);
	CREATE TABLE customers (id int PRIMARY KEY, number int);
	CREATE TABLE devices (id int PRIMARY KEY, customer_id int, note text, embedding vector(2)); ALTER TABLE devices REPLICA IDENTITY FULL;
	INSERT INTO customers SELECT i, i FROM generate_series(0, %[1]d - 1) i;
	INSERT INTO devices SELECT id, id, 'note ' || id, '[1,0]' FROM customers;
	CREATE PROCEDURE commit_next() LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
		UPDATE clock SET number = number + 1 RETURNING number INTO n;
		DELETE FROM tickets WHERE id = n;
		UPDATE devices SET id = n, note = 'note ' || n WHERE id = n - %[1]d;
		UPDATE customers SET number = n WHERE id = n %% %[1]d;
	END $$`, customerCount, ticketCount)

const workloadMapping = `
tables:
- table: clock
  features: [{group: state, id: "clock-{id}", columns: [number]}]
- table: customers
  features: [{group: state, id: "customer-{id}", columns: [number]}]
  nodes: [{type: customer, id: "customer-{id}"}]
- table: devices
  nodes: [{type: device, id: "device-{id}"}]
  edges: [{type: owns, source: "customer-{customer_id}", target: "device-{id}"}]
  documents: [{id: "note-{id}", text: note, vector: embedding, labels: [customer_id]}]
- table: tickets
  features: [{group: state, id: "ticket-{id}", columns: [number]}]
`

// commitUntilCancelled commits through restarts of the server.
func commitUntilCancelled(ctx context.Context, sourceURL string) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		connection, err := pgx.Connect(ctx, sourceURL)
		if err != nil {
			continue
		}
		for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, err = connection.Exec(context.WithoutCancel(ctx), "CALL commit_next()")
		}
		connection.Close(ctx)
	}
}

var errWrongAnswer = errors.New("wrong answer")

// checker compares snapshots with the source's state at the commit that each shows.
type checker struct {
	client                    *client.Client
	checkedCount, clockNumber atomic.Int64
}

// getNumber returns the number in a response's features, or -1 if there are none.
func getNumber(response *genpinv1.GetContextResponse) int {
	for _, group := range response.GetFeatures() {
		return int(group.Values.Fields["number"].GetNumberValue())
	}
	return -1
}

// checkSnapshot checks the clock, one customer and the tickets that selectTickets returns for the clock's number.
func (c *checker) checkSnapshot(ctx context.Context, customer int, selectTickets func(clock int) []int) error {
	snapshot := c.client.NewSnapshot()
	readNumber := func(id string) (int, error) {
		response, err := snapshot.GetContext(ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: id}})
		return getNumber(response), err
	}
	minClock := max(int(c.clockNumber.Load()), customerCount-1)
	clock, err := readNumber("clock-1")
	if err != nil {
		return err
	} else if clock < minClock {
		return fmt.Errorf("%w: the clock is %d, expected at least %d", errWrongAnswer, clock, minClock)
	}
	customerID := fmt.Sprint("customer-", customer)
	response, err := snapshot.GetContext(ctx, &genpinv1.GetContextRequest{
		Features:  &genpinv1.FeatureQuery{EntityId: customerID},
		Walk:      &genpinv1.WalkQuery{StartNodeId: customerID, EdgeTypes: []string{"owns"}},
		Documents: &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Filters: []*genpinv1.LabelFilter{{Name: "customer_id", Values: []string{fmt.Sprint(customer)}}}},
	})
	if err != nil {
		return err
	}
	actual := fmt.Sprint(getNumber(response), listTargets(response.Walk))
	for _, document := range response.Documents {
		actual += " " + document.Id + ":" + document.Text
	}
	if expected := fmt.Sprintf("%[1]d [device-%[1]d] note-%[1]d:note %[1]d", clock-(clock-customer)%customerCount); actual != expected {
		return fmt.Errorf("%w: at commit %d, %s is %q, expected %q", errWrongAnswer, clock, customerID, actual, expected)
	}
	for _, ticket := range selectTickets(clock) {
		expected := ticket
		if ticket <= clock || ticket > ticketCount {
			expected = -1
		}
		if number, err := readNumber(fmt.Sprint("ticket-", ticket)); err != nil {
			return err
		} else if number != expected {
			return fmt.Errorf("%w: at commit %d, ticket %d is %d, expected %d", errWrongAnswer, clock, ticket, number, expected)
		}
	}
	c.clockNumber.Store(int64(clock))
	c.checkedCount.Add(1)
	return nil
}

// checkUntilCancelled returns the first wrong answer. A failed read is not one.
func (c *checker) checkUntilCancelled(ctx context.Context) error {
	random := rand.New(rand.NewPCG(1, 2))
	for ctx.Err() == nil {
		err := c.checkSnapshot(ctx, random.IntN(customerCount), func(clock int) []int {
			return []int{clock, clock + 1, random.IntN(clock), random.IntN(ticketCount), ticketCount}
		})
		if errors.Is(err, errWrongAnswer) {
			return err
		} else if err != nil {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// restartOutboxLeader kills the leader of the stream's partition and starts it again.
func (f *fixture) restartOutboxLeader() {
	state, err := f.client.GetStream(f.t.Context(), streamName)
	require.NoError(f.t, err)
	nodes := f.processes.Config.ListNodes()
	name := nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Address == state.LeaderAddress })].Name
	require.NoError(f.t, f.processes.Restart(name))
}

func TestEveryAnswerEqualsOneCommitUnderFaults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{isClosed: true, shape: cluster.Shape{OutboxNodeCount: 3, FeatureShardCount: 2, GraphShardCount: 2}}, workloadSQL)
	var writers, readers sync.WaitGroup
	writeContext, stopWriters := context.WithCancel(t.Context())
	readContext, stopReaders := context.WithCancel(t.Context())
	defer func() { stopWriters(); stopReaders(); writers.Wait(); readers.Wait() }()
	for range 2 {
		writers.Go(func() { commitUntilCancelled(writeContext, f.server.URL) })
	}
	answers := &checker{client: f.client}
	readers.Go(func() { assert.NoError(t, answers.checkUntilCancelled(readContext)) })
	getClock := func() (number int) {
		_, err := fmt.Sscan(f.queryText("SELECT number FROM clock"), &number)
		require.NoError(t, err)
		return number
	}

	// Three copies are interrupted, each after it has staged rows that the source then deletes.
	proxy := f.startProxy()
	proxy.byteLimit.Store(1 << 20)
	kill := f.startCaptureProcess(proxy.url, workloadMapping, "--open").kill
	restartCapture := func() {
		kill()
		kill = f.startCaptureProcess(proxy.url, workloadMapping, "--open").kill
	}
	var previousEpoch uint64
	for index, injectFault := range []func(){
		restartCapture,
		func() { f.server.Restart(); proxy.byteLimit.Add(1) },
		func() { proxy.byteLimit.Store(0); f.restartOutboxLeader() },
	} {
		f.waitUntil("a copy stalls", func() bool {
			state, _ := f.client.GetStream(t.Context(), streamName)
			isStalled := proxy.stallCount.Load() > int64(index) && state.GetEpoch() > previousEpoch && state.GetStagedEventCount() > 0
			if isStalled {
				previousEpoch = state.Epoch
			}
			return isStalled
		})
		clock := getClock()
		f.waitUntil("the source deletes copied rows", func() bool { return getClock() > clock+100 })
		require.Zero(t, answers.checkedCount.Load(), "a partial copy was readable")
		require.NotContains(t, f.log.String(), "read the rows of the copy")
		injectFault()
	}

	waitForProgress := func() {
		clock := getClock()
		f.waitUntil("readers see new commits", func() bool { return t.Failed() || answers.clockNumber.Load() > int64(clock+100) })
		require.NoError(t, f.processes.WaitUntilServing(t.Context()))
	}
	waitForProgress()
	for range 2 {
		for _, injectFault := range []func(){
			restartCapture, f.server.Restart, f.restartOutboxLeader,
			func() { f.restartOutboxLeader(); restartCapture(); f.server.Restart() },
		} {
			injectFault()
			waitForProgress()
		}
	}

	stopWriters()
	writers.Wait()
	finalClock := getClock()
	f.waitUntil("readers see the last commit", func() bool { return t.Failed() || answers.clockNumber.Load() == int64(finalClock) })
	for customer := range customerCount {
		require.NoError(t, answers.checkSnapshot(t.Context(), customer, func(int) (tickets []int) {
			for ticket := customer; ticket <= finalClock+customerCount; ticket += customerCount {
				tickets = append(tickets, ticket)
			}
			return tickets
		}))
	}
	t.Logf("checked %d snapshots over %d commits and %d reconnections", answers.checkedCount.Load(), finalClock, strings.Count(f.log.String(), "reconnecting"))
}

// Each rewrite makes capture copy one table, and take the commits to the others from the slot up to the copy's
// snapshot.
func TestEveryAnswerEqualsOneCommitDuringCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{shape: cluster.Shape{FeatureShardCount: 2, GraphShardCount: 2}}, workloadSQL)
	process := f.startCaptureProcess(f.server.URL, workloadMapping)
	f.waitUntil("the initial copy is readable", func() bool { return f.readFeatures("clock-1") != nil })
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer clients.Wait()
	defer cancel()
	for range 2 {
		clients.Go(func() { commitUntilCancelled(ctx, f.server.URL) })
	}
	answers := &checker{client: f.client}
	clients.Go(func() { assert.NoError(t, answers.checkUntilCancelled(ctx)) })
	for index, table := range []string{"customers", "devices", "tickets", "clock", "devices", "tickets"} {
		copyCount := f.countCopies()
		f.executeSQL("ALTER TABLE " + table + " ALTER id TYPE int USING id + 0")
		f.waitUntil("a copy begins", func() bool { return f.countCopies() > copyCount })
		if index >= 4 {
			process.kill()
			process = f.startCaptureProcess(f.server.URL, workloadMapping)
		}
		clock, err := strconv.ParseInt(f.queryText("SELECT number FROM clock"), 10, 64)
		require.NoError(t, err)
		f.waitUntil("readers see new commits", func() bool { return t.Failed() || answers.clockNumber.Load() > clock+100 })
	}
}
