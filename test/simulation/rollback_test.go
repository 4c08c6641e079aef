package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simbucket"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

const (
	// archiveDelay lets the archive and the backups reach the head.
	archiveDelay = 8 * time.Second
	// refusalDuration outlasts every timeout of a cold start.
	refusalDuration = 25 * time.Second
)

// nodesWithDisks are all nodes except the gateways.
var nodesWithDisks = []string{"outbox", "coordinator", "feature", "graph", "document"}

// rollbackTest keeps one value, the type of the graph node "value".
type rollbackTest struct {
	*simulation.Cluster
	// stream, if set, takes the appends. Otherwise they are one-off appends, to any partition.
	stream string
}

// machineImages are copies of every disk and of the backup location, taken at one instant.
type machineImages struct {
	disks   map[string]*simdisk.Disk
	objects simbucket.Objects
}

func runRollbackTest(t *testing.T, options simulation.Options, scenario func(rollbackTest)) {
	t.Parallel()
	if options.Configure == nil {
		options.Configure = func(config *cluster.Config) { config.LeaseTTL = 10 * time.Minute }
	}
	simulation.Run(t, options, func(c *simulation.Cluster) { scenario(rollbackTest{Cluster: c}) })
}

func (r rollbackTest) copyImages() machineImages {
	images := machineImages{disks: map[string]*simdisk.Disk{}, objects: r.Platform.Bucket.GetObjects()}
	for _, name := range r.ListNodes(nodesWithDisks...) {
		images.disks[name] = r.CopyDisk(name)
	}
	return images
}

// installDisks kills the nodes, and gives them their disks of images.
func (r rollbackTest) installDisks(images machineImages, nodes ...string) {
	r.Kill(nodes...)
	for _, name := range r.ListNodes(nodes...) {
		r.SwapDisk(name, images.disks[name])
	}
}

// rollBackEverything leaves no evidence of what followed images, except in the gateways.
func (r rollbackTest) rollBackEverything(images machineImages) {
	r.installDisks(images, nodesWithDisks...)
	r.Platform.Bucket.SetObjects(images.objects)
}

func (r rollbackTest) appendValue(ctx context.Context, value string) (*genpinv1.AppendResponse, error) {
	node := &genpinv1.PutNode{Id: "value", Type: value}
	return r.appendEvent(ctx, &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: node}})
}

func (r rollbackTest) appendEvent(ctx context.Context, event *genpinv1.Event) (*genpinv1.AppendResponse, error) {
	if r.stream == "" {
		return r.Client.Append(ctx, event)
	}
	producer, err := r.Client.OpenProducer(ctx, r.stream)
	if err != nil {
		return nil, err
	}
	defer producer.Close()
	return producer.Append(ctx, []*genpinv1.Event{event}, nil)
}

// selectPartition returns a copy of r that appends to partition.
func (r rollbackTest) selectPartition(partition int) rollbackTest {
	r.stream = "s"
	for cluster.GetStreamPartition(r.stream, r.Config.Outbox.PartitionCount) != partition {
		r.stream += "s"
	}
	return r
}

// writeValue returns the response of the first read that has value.
func (r rollbackTest) writeValue(value string) *genpinv1.GetContextResponse {
	r.T.Helper()
	r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		_, err := r.appendValue(ctx, value)
		return err
	})
	var response *genpinv1.GetContextResponse
	r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
		response, err = r.Client.GetContext(ctx, newValueRequest("", ""))
		if found := response.GetWalk().GetStart().GetType(); err == nil && found != value {
			err = fmt.Errorf("the value is %q, expected %q", found, value)
		}
		return err
	})
	return response
}

func newValueRequest(sessionToken, leaseToken string) *genpinv1.GetContextRequest {
	walk := &genpinv1.WalkQuery{StartNodeId: "value"}
	return &genpinv1.GetContextRequest{Walk: walk, SessionToken: sessionToken, LeaseToken: leaseToken}
}

// requireValue requires that the first read that succeeds has expected.
func (r rollbackTest) requireValue(expected string, request *genpinv1.GetContextRequest) (response *genpinv1.GetContextResponse) {
	r.T.Helper()
	r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
		response, err = r.Client.GetContext(ctx, request)
		return err
	})
	require.Equal(r.T, expected, response.Walk.GetStart().GetType())
	return response
}

// requireFailures requires that call fails throughout duration, and returns its last error.
func (r rollbackTest) requireFailures(duration time.Duration, call func(context.Context) error) (err error) {
	r.T.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.T.Context(), time.Second)
		err = call(ctx)
		cancel()
		require.Error(r.T, err)
	}
	return err
}

func (r rollbackTest) requireRefusedRead(request *genpinv1.GetContextRequest) error {
	r.T.Helper()
	return r.requireFailures(3*time.Second, func(ctx context.Context) error {
		_, err := r.Client.GetContext(ctx, request)
		return err
	})
}

// requireNoService requires that neither an append nor a default read succeeds.
func (r rollbackTest) requireNoService() {
	r.T.Helper()
	_ = r.requireFailures(refusalDuration, func(ctx context.Context) error {
		if _, err := r.Client.GetContext(ctx, newValueRequest("", "")); err == nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(r.T.Context(), time.Second)
		defer cancel()
		_, err := r.appendValue(ctx, "refused")
		return err
	})
}

func (r rollbackTest) waitForLog(name, text string) {
	r.T.Helper()
	r.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		if !strings.Contains(r.ReadLog(name), text) {
			return fmt.Errorf("the log of %s lacks %q", name, text)
		}
		return nil
	})
}

func (r rollbackTest) restartGateways() {
	r.Kill("gateway")
	r.Start("gateway")
}

// writeTwoValues returns the images at the archived value "old" and at the archived value "right".
func (r rollbackTest) writeTwoValues() (old, right machineImages, rightResponse *genpinv1.GetContextResponse) {
	r.writeValue("old")
	time.Sleep(archiveDelay)
	old = r.copyImages()
	rightResponse = r.writeValue("right")
	time.Sleep(archiveDelay)
	return old, r.copyImages(), rightResponse
}

func TestTokensOutlastColdStarts(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		first := r.writeValue("first")
		for epoch := range uint64(3) {
			r.CutPower("all")
			r.Start("all")
			value := fmt.Sprint("epoch", epoch+1)
			require.Greater(r.T, lineage.GetEpoch(r.writeValue(value).Generation), epoch)
			r.requireValue(value, newValueRequest(first.SessionToken, ""))
			r.requireValue("first", newValueRequest("", first.LeaseToken))
		}
	})
}

func TestOldDisksOnAllNodesExposeNothingAndAreUndoneByARestart(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, response := r.writeTwoValues()
		r.installDisks(old, nodesWithDisks...)
		r.restartGateways()
		r.Platform.Bucket.SetAvailable(false)
		r.Start("all")
		r.requireNoService()

		// The location lacks its mount.
		r.Platform.Bucket.SetObjects(nil)
		r.Platform.Bucket.SetAvailable(true)
		r.requireNoService()
		r.WaitForOutput("status", "", "genpin backups mark")

		r.Platform.Bucket.SetObjects(right.objects)
		r.WaitForOutput("status", "", "set 0 has old disks")
		r.requireNoService()
		_ = r.requireRefusedRead(newValueRequest("", response.LeaseToken))

		r.installDisks(right, nodesWithDisks...)
		r.Start("all")
		r.requireValue("right", newValueRequest(response.SessionToken, ""))
		r.requireValue("right", newValueRequest("", response.LeaseToken))
		r.writeValue("later")
	})
}

// The third member's log has more, and conflicts with nothing.
func TestOldDisksOnAMajorityOfEachGroupLoseNothing(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, _, response := r.writeTwoValues()
		r.Kill("all")
		r.installDisks(old, "outbox-0", "outbox-1", "coordinator-1", "coordinator-2")
		r.Start("all")
		r.requireValue("right", newValueRequest("", ""))
		r.requireValue("right", newValueRequest(response.SessionToken, ""))
		r.writeValue("later")
	})
}

// The archive lacks the later generations, so only the replicas and the coordinators show them.
func TestOldDisksOnTheOutboxAreRefusedWhileReadsContinue(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, response := r.writeTwoValues()
		r.installDisks(old, "outbox")
		r.Platform.Bucket.SetObjects(old.objects)
		r.Start("outbox")
		r.WaitForOutput("status", "", "the coordinators or the replicas have")
		err := r.requireFailures(refusalDuration, func(ctx context.Context) error {
			_, err := r.appendValue(ctx, "refused")
			return err
		})
		require.Equal(r.T, apierror.HistoryMismatch, apierror.GetReason(err))
		r.requireValue("right", newValueRequest("", ""))
		r.requireValue("right", newValueRequest("", response.LeaseToken))

		r.installDisks(right, "outbox")
		r.Start("outbox")
		r.writeValue("later")
	})
}

// Every node that saw the last publication restarts, and one shard stays down, so no memory has it.
func TestOldCoordinatorDisksResumeAtTheLastPublication(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, _, response := r.writeTwoValues()
		r.Kill("feature")
		_, err := r.appendValue(r.T.Context(), "unpublished")
		require.NoError(r.T, err)
		r.Kill("all")
		r.installDisks(old, "coordinator")
		r.Start("coordinator", "gateway", "graph", "document")
		r.requireNoService()
		r.Start("outbox")
		require.LessOrEqual(r.T, response.Generation, r.requireValue("right", newValueRequest("", "")).Generation)
		r.Start("feature")
		r.writeValue("later")
	})
}

func TestUndetectableRollbackRefusesTheDiscardedTokens(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		kept := r.writeValue("kept")
		images := r.copyImages()
		discardedResponses := []*genpinv1.GetContextResponse{r.writeValue("discarded")}
		// From the second rollback on, the location lacks the claim of an epoch that was used.
		for attempt := range 4 {
			r.rollBackEverything(images)
			r.Start("all")
			r.WaitUntilServing("all")
			var response *genpinv1.GetContextResponse
			for range 5 {
				response = r.writeValue(fmt.Sprint("attempt", attempt))
			}
			for _, discarded := range discardedResponses {
				_ = r.requireRefusedRead(newValueRequest(discarded.SessionToken, ""))
				_ = r.requireRefusedRead(newValueRequest("", discarded.LeaseToken))
			}
			err := r.requireRefusedRead(newValueRequest(discardedResponses[0].SessionToken, ""))
			require.Equal(r.T, apierror.HistoryMismatch, apierror.GetReason(err))
			r.requireValue("kept", newValueRequest("", kept.LeaseToken))
			discardedResponses = append(discardedResponses, response)
		}
	})
}

// writeDocument publishes a document, and reads it through every gateway, so that their caches have it.
func (r rollbackTest) writeDocument(text string) *genpinv1.GetContextResponse {
	r.T.Helper()
	document := &genpinv1.PutDocument{Id: "document", Text: text, Vector: []float32{1, 0}}
	r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		_, err := r.Client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: document}})
		return err
	})
	response := r.writeValue(text)
	r.requireDocument(text, response.LeaseToken)
	return response
}

func (r rollbackTest) requireDocument(expected, leaseToken string) {
	r.T.Helper()
	request := &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1, 0}, K: 1}, LeaseToken: leaseToken}
	for range 10 {
		r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			response, err := r.Client.GetContext(ctx, request)
			if err == nil {
				require.Equal(r.T, expected, response.Documents[0].Text)
			}
			return err
		})
	}
}

func (r rollbackTest) extendSchema(addition *genpinv1.Schema) {
	r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		_, err := r.Client.ExtendSchema(ctx, addition)
		return err
	})
}

func newGroupSchema(name string) *genpinv1.Schema {
	columns := []*genpinv1.Column{{Name: "count", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}}
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: name, Columns: columns}}}
}

// The old disks run beside an old copy of the location, for two epochs. The gateways never restart.
func TestRunningGatewaysFollowAnUndoneRollback(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		r.extendSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_COSINE}})
		old := r.copyImages()
		r.extendSchema(newGroupSchema("right"))
		response := r.writeDocument("right")
		right := r.copyImages()

		r.rollBackEverything(old)
		r.Start("all")
		r.extendSchema(newGroupSchema("discarded"))
		r.writeDocument("discarded")
		r.Kill("outbox")
		r.Start("outbox")
		discarded := r.writeDocument("discarded")

		r.rollBackEverything(right)
		r.Start("all")
		r.requireValue("right", newValueRequest("", ""))
		r.requireDocument("right", "")
		r.requireDocument("right", response.LeaseToken)
		_ = r.requireRefusedRead(newValueRequest("", discarded.LeaseToken))
		schema, err := r.Client.GetSchema(r.T.Context())
		require.NoError(r.T, err)
		require.Len(r.T, schema.FeatureGroups, 1)
		require.Equal(r.T, "right", schema.FeatureGroups[0].Name)
	})
}

func TestReplicaOfADiscardedGenerationAnswersNoReadAndKeepsItsData(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, _ := r.writeTwoValues()
		r.rollBackEverything(old)
		r.Start("outbox", "coordinator", "feature", "document", "graph-0-1")
		response := r.writeValue("kept")

		// Nothing but its own lineage tells the replica or a new gateway about the rollback.
		r.Kill("all")
		r.installDisks(right, "graph-0-0")
		r.Start("gateway", "graph-0-0")
		_ = r.requireRefusedRead(newValueRequest("", response.LeaseToken))

		r.Start("outbox", "coordinator", "feature", "document")
		r.waitForLog("graph-0-0", "has run on old disks")
		_ = r.requireRefusedRead(newValueRequest("", ""))
		r.Start("graph-0-1")
		r.requireValue("kept", newValueRequest("", response.LeaseToken))
		r.writeValue("later")
		require.NotContains(r.T, r.ReadLog("graph-0-0"), "restored data")

		r.Kill("graph")
		r.EraseDisks("graph-0-0")
		r.Start("graph-0-0")
		r.requireValue("later", newValueRequest("", ""))
	})
}

func TestEmptyingAReplicaThatIsAheadEndsTheRefusal(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, _ := r.writeTwoValues()
		r.rollBackEverything(old)
		r.installDisks(right, "graph")
		r.Start("all")
		r.WaitForOutput("status", "", "restart them with empty ones")
		r.requireNoService()
		r.Kill("graph")
		r.EraseDisks("graph")
		r.Start("graph")
		r.requireValue("old", newValueRequest("", ""))
		r.writeValue("later")
	})
}

// The segments and backups of the discarded generations reach the location after the next epoch has begun. The graph's
// hosts have lost their disks, and those are their newest backups.
func TestLateUploadsOfDiscardedGenerationsAreIgnored(t *testing.T) {
	for name, isOutboxUp := range map[string]bool{"with the outbox": true, "before the outbox starts": false} {
		t.Run(name, func(t *testing.T) {
			runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
				old, right, _ := r.writeTwoValues()
				require.True(r.T, slices.ContainsFunc(slices.Collect(maps.Keys(right.objects)), func(key string) bool {
					_, isOld := old.objects[key]
					return strings.Contains(key, "/graph-") && strings.HasSuffix(key, ".verified") && !isOld
				}))
				r.rollBackEverything(old)
				r.Start("outbox", "coordinator", "feature", "document")
				r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
					_, err := r.Client.CreateSourceMarker(ctx)
					return err
				})
				if !isOutboxUp {
					r.Kill("all")
				}
				objects := maps.Clone(right.objects)
				maps.Copy(objects, r.Platform.Bucket.GetObjects())
				r.Platform.Bucket.SetObjects(objects)

				r.EraseDisks("graph")
				r.Start("coordinator", "gateway", "graph")
				time.Sleep(5 * time.Second)
				r.Start("all")
				r.requireValue("old", newValueRequest("", ""))
				r.writeValue("later")
			})
		})
	}
}

// A node of set 1 has followed the discarded cuts, and is cut off while set 0 begins its epoch.
func TestDiscardedCutsOfAnotherSetAreNotMerged(t *testing.T) {
	t.Parallel()
	t.Run("write in set 0", func(t *testing.T) { testDiscardedCutsOfAnotherSet(t, 0, "old") })
	// Set 1 keeps its log, so a new cut covers the write again.
	t.Run("write in set 1", func(t *testing.T) { testDiscardedCutsOfAnotherSet(t, 1, "right") })
}

func testDiscardedCutsOfAnotherSet(t *testing.T, partition int, expectedValue string) {
	shape := simulation.DefaultShape
	shape.OutboxSetCount = 2
	shape.PartitionCount = 2
	runRollbackTest(t, simulation.Options{Shape: shape}, func(r rollbackTest) {
		old, _, discarded := r.selectPartition(partition).writeTwoValues()
		var firstSet, secondSet []string
		for _, spec := range r.Config.ListOutboxNodes() {
			if spec.Set == 0 {
				firstSet = append(firstSet, spec.Name)
			} else {
				secondSet = append(secondSet, spec.Name)
			}
		}
		r.Cut(firstSet, secondSet)
		// Set 1 would archive the discarded cuts again, and set 0 would then rightly refuse its disks.
		r.Pause(secondSet...)
		r.installDisks(old, slices.Concat(firstSet, nodesWithDisks[1:])...)
		r.Platform.Bucket.SetObjects(old.objects)
		r.restartGateways()
		r.Start("all")
		r.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
			hasEpoch := func(name string) bool { return strings.Contains(r.ReadLog(name), "continuing after a cold start") }
			if !slices.ContainsFunc(firstSet, hasEpoch) {
				return errors.New("set 0 has not begun its epoch")
			}
			return nil
		})
		r.Resume(secondSet...)
		time.Sleep(refusalDuration)
		r.requireValue("old", newValueRequest("", ""))
		r.Heal()
		r.WaitForOutput("status", "", "Restart it")
		r.Kill(secondSet...)
		r.Start(secondSet...)
		// The cut of an append to set 1 covers all of that set's earlier entries.
		marker := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "marker", Type: "marker"}}}
		var appended *genpinv1.AppendResponse
		r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			appended, err = r.selectPartition(1).appendEvent(ctx, marker)
			return err
		})
		response := r.requireValue(expectedValue, newValueRequest(appended.SessionToken, ""))
		require.Greater(r.T, lineage.GetEpoch(response.Generation), lineage.GetEpoch(discarded.Generation))
		r.selectPartition(0).writeValue("later")
		r.selectPartition(1).writeValue("last")
	})
}

func TestAuditAcrossColdStartsWithoutTheLocation(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{Seed: 3}, func(c *simulation.Cluster) {
		c.Audit(func() {
			for _, nodes := range [][]string{{"outbox"}, {"coordinator"}, {"outbox", "coordinator", "graph"}} {
				time.Sleep(3 * time.Second)
				c.CutPower(nodes...)
				c.Platform.Bucket.SetAvailable(false)
				c.Start(nodes...)
				time.Sleep(3 * time.Second)
				c.Platform.Bucket.SetAvailable(true)
				c.WaitUntilServing("all")
			}
		})
	})
}

func TestReceiptOfALaterEpochHidesNoDiscardedGenerationFromASession(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		validSession, discardedSession := r.Client.NewSession(), r.Client.NewSession()
		validSession.Observe(r.writeValue("kept"))
		images := r.copyImages()
		discardedSession.Observe(r.writeValue("discarded"))
		r.rollBackEverything(images)
		r.Start("all")
		later := r.writeValue("later")
		validSession.Observe(later)
		discardedSession.Observe(later)

		_, err := discardedSession.GetContext(r.T.Context(), newValueRequest("", ""))
		require.Equal(r.T, apierror.HistoryMismatch, apierror.GetReason(err))
		response, err := validSession.GetContext(r.T.Context(), newValueRequest("", ""))
		require.NoError(r.T, err)
		require.Equal(r.T, response.SessionToken, validSession.GetToken(), "the read has confirmed the earlier epoch")
	})
}
