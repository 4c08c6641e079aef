package capture_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "the seed of the differential test")
	operationsFlag = flag.String("operations", "", "a regular expression that selects the operations of the differential test")
	releasedFlag   = flag.String("released-binary", "", "run the differential test, without the partitioned table, with this genpin executable")
)

// captureMode is what capture does while an operation runs.
type captureMode int

const (
	running captureMode = iota
	paused
	killed
	captureModeCount
)

// differential changes the source, and records its state after every commit.
type differential struct {
	*fixture
	oracle       oracle
	random       *rand.Rand
	connection   *pgx.Conn
	mappingText  string
	truthSQL     string
	tick         int
	majorVersion int
	// process is nil while capture is killed.
	process *captureProcess
}

// Three runs take the operations in different orders, and together run each with capture in each mode.
func TestEveryGenerationEqualsTheSourceAtOneCommit(t *testing.T) {
	t.Parallel()
	selection := regexp.MustCompile(*operationsFlag)
	for run := range captureModeCount {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			d := startDifferential(t, rand.New(rand.NewPCG(*seedFlag, uint64(run))))
			for _, index := range d.random.Perm(len(operations)) {
				if selection.MatchString(operations[index].name) && d.majorVersion >= operations[index].minVersion {
					d.runOperation(operations[index], (run+captureMode(index))%captureModeCount)
				}
			}
			d.oracle.mutex.Lock()
			defer d.oracle.mutex.Unlock()
			t.Logf("checked %d generations against %d commits, with %d copies", d.oracle.generationCount, len(d.oracle.states), d.countCopies())
		})
	}
}

func startDifferential(t *testing.T, random *rand.Rand) *differential {
	options := fixtureOptions{shape: cluster.Shape{FeatureShardCount: 2}, settings: []string{"timezone=UTC", "fsync=off"}, binary: *releasedFlag}
	d := &differential{fixture: newFixture(t, options, "SELECT"), random: random, mappingText: differentialMapping, truthSQL: truthSQL}
	_, err := fmt.Sscan(d.queryText("current_setting('server_version_num')::int / 10000"), &d.majorVersion)
	require.NoError(t, err)
	if d.majorVersion >= generatedColumnsVersion {
		d.executeSQL(differentialSQL)
	} else {
		d.executeSQL(strings.Replace(differentialSQL, generationClause, "", 1))
	}
	if *releasedFlag == "" {
		d.mappingText += partitionedMapping
		d.truthSQL += partitionedTruthSQL
	}
	d.oracle.states = []sourceState{{items: itemState{}}}
	d.connection = d.connect()
	for range 10 {
		d.commit(formatRandomTransaction(random))
	}
	d.resumeCapture()
	// Until the gateway knows of the stream, staleness cannot include its source.
	d.waitUntil("a bounded read names the stream", func() bool {
		_, err := d.readBounded(time.Nanosecond)
		return *releasedFlag != "" || err != nil && strings.Contains(err.Error(), `stream "`+streamName+`"`)
	})
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		reader.Wait()
	})
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if observed, err := readItems(ctx, d.client, listDifferentialIDs()); err == nil {
				if *releasedFlag != "" {
					observed.freshTime = time.Time{} // Its staleness is known to ignore the source.
				}
				d.oracle.checkObservation(observed)
			}
		}
	})
	d.waitForConvergence()
	return d
}

func (d *differential) runOperation(selected operation, mode captureMode) {
	d.t.Logf("operation %s, with capture %s", selected.name, []string{"running", "paused", "killed"}[mode])
	for range 3 {
		d.commit(formatRandomTransaction(d.random))
	}
	d.commit(fillTables)
	d.waitForConvergence()
	copyCount := d.countCopies()
	switch mode {
	case paused:
		require.NoError(d.t, d.process.Process.Signal(syscall.SIGSTOP))
	case killed:
		d.killCapture()
	}
	if selected.run != nil {
		selected.run(d)
	}
	for _, statements := range selected.transactions {
		d.commit(statements)
		d.advanceClock()
		if mode == running {
			time.Sleep(time.Duration(d.random.IntN(4)) * 20 * time.Millisecond)
		}
	}
	d.advanceClock()
	d.resumeCapture()
	d.waitForConvergence()
	if selected.isUnrelated {
		require.Equal(d.t, copyCount, d.countCopies(), "%s caused a copy", selected.name)
	}
}

func (d *differential) advanceClock() {
	d.tick++
	d.commit(fmt.Sprintf(`DO $$ BEGIN EXECUTE format('UPDATE %%s SET tick = %d', (SELECT oid::regclass FROM pg_class WHERE relname = 'clock')); END $$`, d.tick))
}

// commit runs statements, which must succeed, and records the result. There is none while the mapping does not fit.
func (d *differential) commit(statements string) {
	d.t.Helper()
	d.oracle.mutex.Lock()
	defer d.oracle.mutex.Unlock()
	_, err := d.connection.Exec(d.t.Context(), statements, pgx.QueryExecModeSimpleProtocol)
	require.NoError(d.t, err, statements)
	state := sourceState{items: itemState{}, commitTime: time.Now(), statements: statements}
	var key string
	var value any
	rows, _ := d.connection.Query(d.t.Context(), d.truthSQL, pgx.QueryExecModeSimpleProtocol)
	if _, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		state.items[key] = value
		return nil
	}); err != nil {
		require.ErrorContains(d.t, err, "does not exist")
		state.items = itemState{"the mapping does not fit": true}
	}
	d.oracle.states = append(d.oracle.states, state)
	d.oracle.isConverged = false
}

func (d *differential) waitForConvergence() {
	d.t.Helper()
	d.waitUntil("genpin has the source's state", func() bool {
		isConverged, violation := d.oracle.getResult()
		require.NoError(d.t, violation)
		return isConverged
	})
}

func (d *differential) killCapture() {
	if d.process != nil {
		d.process.kill()
		d.process = nil
	}
}

func (d *differential) resumeCapture() {
	if d.process == nil {
		d.process = d.startCaptureProcess(d.server.URL, d.mappingText)
	}
	require.NoError(d.t, d.process.Process.Signal(syscall.SIGCONT))
}

func (d *differential) restartSource(restart func()) {
	restart()
	d.connection = d.connect()
	d.commit("SELECT 'the source has restarted'")
}
