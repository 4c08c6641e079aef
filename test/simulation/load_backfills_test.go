package simulation_test

import (
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/load"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	twoStoreMapping = `tables: [{table: t, features: [{group: churn, id: "{id}", columns: [text]}], nodes: [{type: n, id: "{id}", properties: [text]}]}]`
	liveFeatures    = `{"put_features": {"entity_id": "0", "group": "churn", "values": {"text": "live"}}}`
	liveNode        = `{"put_node": {"id": "0", "type": "n", "properties": {"text": "live"}}}`
)

// runObservedLoad calls observe at the start of each phase.
func (e entityTest) runObservedLoad(ctx context.Context, path, mappingText string, isReplacement bool, observe phaseObserver) (load.Result, error) {
	file, err := mapping.Parse("mapping.yaml", []byte(mappingText))
	require.NoError(e.T, err)
	return load.Run(ctx, load.Options{
		Client: e.Client, CallTimeout: time.Minute, Locations: []string{path}, IsReplacement: isReplacement, Progress: observe,
		SelectMapping: func([]string) (*mapping.Table, error) { return file.Tables[0], nil },
	})
}

func (e entityTest) requireTexts(id, expected string) {
	e.T.Helper()
	require.Equal(e.T, expected, e.readScore(id)["text"])
	require.Equal(e.T, expected, e.requireRead(`{"walk": {"start_node_id": %q}}`, id).Walk.GetStart().GetProperties().AsMap()["text"])
}

func (e entityTest) findOpenBackfill(store genpinv1.Store) *genpinv1.BackfillState {
	status, err := e.Client.GetStatus(e.T.Context())
	require.NoError(e.T, err)
	for _, node := range status.OutboxNodes {
		for _, state := range node.Backfills {
			if state.Store == store && state.Phase == genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
				return state
			}
		}
	}
	return nil
}

func TestLoadKeepsWhatIsWrittenWhileItChecksItsInput(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.runLoad(e.writeFile("first.csv", formatDocuments(1, "first")), "--group churn --id {id}")
		path := e.writeFile("rows.csv", formatDocuments(3, "file"))
		_, err := e.runObservedLoad(e.T.Context(), path, twoStoreMapping, false, func(activity string) {
			if activity == "inspecting" {
				e.appendEvents(liveFeatures, liveNode, `{"erase_entity": {"id": "1"}}`)
			}
		})
		require.NoError(e.T, err)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		e.requireTexts("0", "live")
		require.Nil(e.T, e.readScore("1"))
		e.requireTexts("2", "file")

		const groupMapping = `tables: [{table: t, features: [{group: churn, id: "{id}", columns: [text]}]}]`
		_, err = e.runObservedLoad(e.T.Context(), path, groupMapping, true, func(activity string) {
			if activity == "inspecting" {
				e.appendEvents(`{"erase_entity": {"id": "2"}}`)
			}
		})
		require.NoError(e.T, err)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		require.Nil(e.T, e.readScore("2"))
		require.Equal(e.T, "file", e.readScore("1")["text"])
	})
}

func TestLoadReturnsOnceItsRowsArePublished(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		result, err := e.runObservedLoad(e.T.Context(), e.writeFile("rows.csv", formatDocuments(3, "file")), twoStoreMapping, false, func(string) {})
		require.NoError(e.T, err)
		status, err := e.Client.GetStatus(e.T.Context())
		require.NoError(e.T, err)
		var published uint64
		for _, node := range status.Coordinators {
			published = max(published, node.Publication.GetPublishedGeneration())
		}
		require.GreaterOrEqual(e.T, published, result.Generation)
	})
}

// lossyConnection drops the writes for which isKilled returns true.
type lossyConnection struct {
	net.Conn
	isKilled func() bool
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.isKilled() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// runKilledLoad writes live events once the rows are checked, and lets the load send only writeCount more writes.
func (e entityTest) runKilledLoad(path string, writeCount int64) {
	file, err := mapping.Parse("mapping.yaml", []byte(twoStoreMapping))
	require.NoError(e.T, err)
	ctx, cancel := context.WithTimeout(e.T.Context(), 5*time.Second)
	defer cancel()
	var remainingCount atomic.Int64
	remainingCount.Store(math.MaxInt64)
	options := e.ClientOptions
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := e.ClientOptions.Dial(ctx, address)
		return lossyConnection{connection, func() bool { return remainingCount.Add(-1) < 0 }}, err
	}
	killed, err := client.New(options)
	require.NoError(e.T, err)
	defer killed.Close()
	_, _ = load.Run(ctx, load.Options{
		Client: killed, CallTimeout: time.Second, Locations: []string{path},
		SelectMapping: func([]string) (*mapping.Table, error) { return file.Tables[0], nil },
		Progress: phaseObserver(func(activity string) {
			if activity == "loading" {
				e.appendEvents(liveFeatures, liveNode)
				remainingCount.Store(writeCount)
			}
		}),
	})
}

func TestLoadThatWasKilledBetweenItsEndsKeepsLiveWrites(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		path := e.writeFile("rows.csv", formatDocuments(2, "file"))
		for writeCount := int64(0); ; writeCount++ {
			require.Less(e.T, writeCount, int64(100), "no run was killed between its two ends")
			e.runKilledLoad(path, writeCount)
			isHalfEnded := (e.findOpenBackfill(featureStore) == nil) != (e.findOpenBackfill(genpinv1.Store_STORE_GRAPH) == nil)
			if e.findOpenBackfill(featureStore) != nil || isHalfEnded {
				e.runLoad(path, "--mapping", e.writeFile("mapping.yaml", twoStoreMapping))
			}
			e.requireTexts("0", "live")
			e.requireTexts("1", "file")
			if isHalfEnded {
				return
			}
		}
	})
}

func TestLoadDoesNotContinueOneOfOtherRowsWithTheSameSize(t *testing.T) {
	runSlowLoadTest(t, func(e entityTest) {
		const flags = "--group churn --id {id}"
		e.interruptLoad(3*time.Second, e.writeFile("rows.csv", formatDocuments(6000, "old")), flags)
		abandoned := e.findOpenBackfill(featureStore)
		time.AfterFunc(5*time.Second, func() {
			_, _ = e.Client.EndBackfill(e.T.Context(), &genpinv1.EndBackfillRequest{Store: featureStore, BeginGeneration: abandoned.BeginGeneration, Cancel: true})
		})
		e.runLoad(e.writeFile("rows.csv", formatDocuments(6000, "new")), flags)
		require.Equal(e.T, "new", e.readScore("0")["text"])
		require.Equal(e.T, "new", e.readScore("5999")["text"])
	})
}

func TestLoadSplitsABatchWhoseEventsExceedARequest(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		const columnCount, rowCount = 180, 1000
		content := []byte("id")
		for index := range columnCount {
			content = fmt.Appendf(content, ",%0200d", index)
		}
		for id := range rowCount {
			content = fmt.Appendf(content, "\n%d%s", id, strings.Repeat(",1", columnCount))
		}
		mappingPath := e.writeFile("mapping.yaml", `tables: [{table: t, nodes: [{type: n, id: "{id}", properties: all}]}]`)
		e.runLoad(e.writeFile("wide.csv", string(content)), "--mapping", mappingPath)
		for _, id := range []string{"0", "500", "999"} {
			require.Len(e.T, e.requireRead(`{"walk": {"start_node_id": %q}}`, id).Walk.Start.Properties.Fields, columnCount+1)
		}
	})
}

func TestLoadWithABadRowDoesNotCancelAnotherOfTheSameSize(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		badPath := e.writeFile("part-2.csv", "id,text\n0;file\n")
		_, err := e.runObservedLoad(e.T.Context(), e.writeFile("part-1.csv", "id,text\n0,file\n"), twoStoreMapping, false, func(activity string) {
			if activity == "checking" {
				ctx, cancel := context.WithTimeout(e.T.Context(), 5*time.Second)
				defer cancel()
				_, err := e.runObservedLoad(ctx, badPath, twoStoreMapping, false, func(string) {})
				require.Error(e.T, err)
			}
		})
		require.NoError(e.T, err)
	})
}

// K1725: files with one name and size share their backfills until one load claims them.
func TestLoadOutlastsAnotherOfTheSameNameAndSize(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		for index, otherRow := range []string{"9;file", "9,file"} {
			id := fmt.Sprint(index + 1)
			var paths []string
			for _, rows := range []string{"0,file\n" + id + ",file", "0,file\n" + otherRow} {
				paths = append(paths, filepath.Join(e.T.TempDir(), "part.csv"))
				require.NoError(e.T, os.WriteFile(paths[len(paths)-1], []byte("id,text\n"+rows+"\n"), 0o600))
			}
			_, err := e.runObservedLoad(e.T.Context(), paths[0], twoStoreMapping, false, func(activity string) {
				if activity == "checking" {
					_, err := e.runObservedLoad(e.T.Context(), paths[1], twoStoreMapping, false, func(string) {})
					require.Equal(e.T, index == 0, err != nil, err)
					e.WaitForOutput("schema extend -", `{"feature_groups": [{"name": "churn", "columns": [{"name": "text", "type": "COLUMN_TYPE_STRING"}]}]}`, "churn")
					e.appendEvents(liveFeatures, liveNode)
				}
			})
			require.NoError(e.T, err)
			e.appendEvents(`{"delete_node": {"id": "absent"}}`)
			e.requireTexts("0", "live")
			e.requireTexts(id, "file")
		}
	})
}

// warningRecorder is a load.Progress that keeps the warnings.
type warningRecorder struct {
	phaseObserver
	warnings []string
}

func (r *warningRecorder) Warn(message string) { r.warnings = append(r.warnings, message) }

func TestLoadWithoutTheScopeAdminWaitsForThePublication(t *testing.T) {
	runTeamTest(t, "streams: [load-*], feature_groups: [state]", func(e teamTest) {
		file, err := mapping.Parse("mapping.yaml", []byte(`tables: [{table: t, features: [{group: state, id: "{id}", columns: [of]}]}]`))
		require.NoError(e.T, err)
		recorder := &warningRecorder{phaseObserver: func(string) {}}
		_, err = load.Run(e.T.Context(), load.Options{
			Client: e.team, CallTimeout: time.Minute, Locations: []string{e.writeFile("rows.csv", "id,of\n0,file\n")}, Progress: recorder,
			SelectMapping: func([]string) (*mapping.Table, error) { return file.Tables[0], nil },
		})
		require.NoError(e.T, err)
		require.Empty(e.T, recorder.warnings)
	})
}

// waitObserver is a load.Progress that calls observe when the load first waits for another backfill.
type waitObserver struct {
	phaseObserver
	observe func()
}

func (o *waitObserver) Warn(message string) {
	if observe := o.observe; observe != nil && strings.HasPrefix(message, "waiting") {
		o.observe = nil
		observe()
	}
}

// runWaitingLoad calls duringWait while the load waits for other, and then finishes that.
func (e entityTest) runWaitingLoad(other *genpinv1.BackfillState, mappingText string, duringWait func(), observe phaseObserver) error {
	file, err := mapping.Parse("mapping.yaml", []byte(mappingText))
	require.NoError(e.T, err)
	progress := &waitObserver{observe, func() {
		duringWait()
		_, err := e.Client.EndBackfill(e.T.Context(), &genpinv1.EndBackfillRequest{Store: other.Store, BeginGeneration: other.BeginGeneration})
		require.NoError(e.T, err)
	}}
	_, err = load.Run(e.T.Context(), load.Options{
		Client: e.Client, CallTimeout: time.Minute, Locations: []string{e.writeFile("rows.csv", formatDocuments(5, "file"))}, Progress: progress,
		SelectMapping: func([]string) (*mapping.Table, error) { return file.Tables[0], nil },
	})
	require.Nil(e.T, progress.observe, "the load has not waited")
	return err
}

// runRetainedLogTest has two outbox sets, and trims no generation.
func runRetainedLogTest(t *testing.T, scenario func(entityTest)) {
	t.Parallel()
	shape := cluster.Shape{OutboxNodeCount: 3, OutboxSetCount: 2, PartitionCount: 2, GraphShardCount: 4, GraphShardsPerHost: 4}
	configure := func(config *cluster.Config) { config.Checkpoint.Interval = time.Hour }
	simulation.Run(t, simulation.Options{Shape: shape, UsesTLS: true, Configure: configure}, func(c *simulation.Cluster) {
		e := entityTest{c}
		e.runLoad(e.writeFile("first.csv", formatDocuments(1, "first")), "--replace --group churn --id {id}")
		scenario(e)
	})
}

func (e entityTest) beginOtherBackfill(request *genpinv1.BeginBackfillRequest) (state *genpinv1.BackfillState) {
	e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
		state, err = e.Client.SendBeginBackfill(ctx, request)
		return err
	})
	return state
}

func TestLoadKeepsWhatIsWrittenWhileItWaits(t *testing.T) {
	t.Parallel()
	for _, store := range []genpinv1.Store{featureStore, graphStore} {
		t.Run(store.String(), func(t *testing.T) {
			runRetainedLogTest(t, func(e entityTest) {
				other := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: store, Name: "other"})
				// These precede the load, which overwrites them.
				e.appendEvents(strings.Replace(liveFeatures, `"0"`, `"3"`, 1), strings.Replace(liveNode, `"0"`, `"3"`, 1), `{"erase_entity": {"id": "4"}}`)
				err := e.runWaitingLoad(other, twoStoreMapping, func() {
					for _, event := range []string{
						liveFeatures, liveNode, `{"erase_entity": {"id": "1"}}`,
						`{"delete_node": {"id": "2"}}`, `{"delete_features": {"entity_id": "2", "group": "churn"}}`,
					} {
						e.appendEvents(event)
					}
				}, func(activity string) {
					// The next leader has to read the log again.
					for _, name := range e.ListNodes("outbox") {
						if activity == "loading" {
							e.Kill(name)
							e.Start(name)
							e.WaitUntilServing("outbox")
						}
					}
				})
				require.NoError(e.T, err)
				// The load needs no leader of partition 1, so an append may still go to the killed one.
				e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
					_, err := e.Client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "absent"}}})
					return err
				})
				e.appendEvents(`{"delete_node": {"id": "absent"}}`)
				e.requireTexts("0", "live")
				for _, id := range []string{"1", "2"} {
					require.Nil(e.T, e.readScore(id))
					require.Nil(e.T, e.requireRead(`{"walk": {"start_node_id": %q}}`, id).Walk.GetStart())
				}
				e.requireTexts("3", "file")
				e.requireTexts("4", "file")
			})
		})
	}
}

func TestWaitingLoadWritesTheRowsThatAReplacementHasRemoved(t *testing.T) {
	runRetainedLogTest(t, func(e entityTest) {
		other := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: featureStore, Name: "other", ReplacedGroup: "churn"})
		require.NoError(e.T, e.runWaitingLoad(other, twoStoreMapping, func() { e.appendEvents(liveFeatures) }, func(string) {}))
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		e.requireTexts("0", "file")
	})
}

func TestReplacementOfANewGroupKeepsAnErasureDuringItsCheck(t *testing.T) {
	runRetainedLogTest(t, func(e entityTest) {
		const groupMapping = `tables: [{table: t, features: [{group: new, id: "{id}", columns: [text]}]}]`
		_, err := e.runObservedLoad(e.T.Context(), e.writeFile("rows.csv", formatDocuments(2, "file")), groupMapping, true, func(activity string) {
			if activity == "checking" {
				e.appendEvents(`{"erase_entity": {"id": "1"}}`)
			}
		})
		require.NoError(e.T, err)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		for id, isPresent := range map[string]bool{"0": true, "1": false} {
			response := e.requireRead(`{"features": {"entity_id": %q, "groups": ["new"]}}`, id)
			require.Equal(e.T, isPresent, strings.Contains(response.String(), "file"), id)
		}
	})
}

func TestLoadThatWaitsLongerThanTheLogIsRetainedFailsOnlyAfterLiveWrites(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.runLoad(e.writeFile("first.csv", formatDocuments(1, "first")), "--group churn --id {id}")
		for _, hasLiveWrites := range []bool{false, true} {
			other := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: graphStore, Name: fmt.Sprint("other-", hasLiveWrites)})
			err := e.runWaitingLoad(other, twoStoreMapping, func() {
				for range 30 {
					if hasLiveWrites {
						e.appendEvents(liveFeatures, liveNode)
					} else {
						chunk := &genpinv1.BackfillChunk{
							Store: graphStore, BeginGeneration: other.BeginGeneration, Sequence: other.NextSequence,
							Events: []*genpinv1.Event{{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "absent"}}}},
						}
						var err error
						other, err = e.Client.StageBackfillChunk(e.T.Context(), chunk)
						require.NoError(e.T, err)
					}
					time.Sleep(time.Second)
				}
			}, func(string) {})
			e.appendEvents(`{"delete_node": {"id": "absent"}}`)
			if !hasLiveWrites {
				require.NoError(e.T, err)
				e.requireTexts("0", "file")
				continue
			}
			require.ErrorContains(e.T, err, "no longer known")
			e.requireTexts("0", "live")
			require.Nil(e.T, e.findOpenBackfill(graphStore))
			require.Nil(e.T, e.findOpenBackfill(featureStore))
		}
	})
}
