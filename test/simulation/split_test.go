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
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/test/simulation"
)

var storeNames = []string{"feature", "graph", "document"}

func useEngine(engine cluster.Engine) func(*cluster.Config) {
	return func(config *cluster.Config) {
		for _, kind := range cluster.StoreKinds {
			config.GetStore(kind).Engine = engine
		}
	}
}

func getSplitShardCount(c *simulation.Cluster, store string, splitCount int) int {
	return c.Config.GetStore(cluster.StoreKind(store)).ShardCount << splitCount
}

// startSplits returns once the split of each store to splitCount is recorded.
func startSplits(c *simulation.Cluster, splitCount int, stores ...string) {
	for _, store := range stores {
		shardCount := getSplitShardCount(c, store, splitCount)
		c.WaitForOutput(fmt.Sprintf("shards split %s --no-wait --shard-count %d", store, shardCount), "", fmt.Sprint("has ", shardCount, " shards"))
	}
}

// waitForSplits waits until every host has divided its shards, and all are in sync.
func waitForSplits(c *simulation.Cluster, splitCount int, stores ...string) {
	c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		leader := status.FindLeader()
		for _, store := range stores {
			shards := leader.FindStoreShards(genpinv1.Store(slices.Index(storeNames, store) + 1))
			if int(shards.GetShardCount()) != getSplitShardCount(c, store, splitCount) {
				return fmt.Errorf("the %s store has the shards {%v}: %w", store, shards, err)
			}
		}
		if len(leader.Moves) > 0 {
			return fmt.Errorf("the moves are %v", leader.Moves)
		}
		if slices.ContainsFunc(leader.Replicas, func(replica *genpinv1.ReplicaStatus) bool { return !replica.IsInSync }) {
			return fmt.Errorf("the replicas are %v", leader.Replicas)
		}
		return nil
	})
}

func setFailpoint(c *simulation.Cluster, failpoint *faultpb.Failpoint, nodes ...string) {
	c.SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{failpoint}}, nodes...)
}

// holdSplits keeps the hosts from replacing a shard by its halves, until they restart or release is called.
func holdSplits(c *simulation.Cluster, nodes ...string) (release func()) {
	setFailpoint(c, &faultpb.Failpoint{Name: host.FailpointHalvesReady, Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}, nodes...)
	return func() { setFailpoint(c, &faultpb.Failpoint{Name: host.FailpointHalvesReady}, nodes...) }
}

// TestSplitSurvivesPowerLossAtEachStep stops every host at the step, so that no sibling hides a loss.
func TestSplitSurvivesPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test simulates a cluster under load")
	}
	steps := []struct {
		failpoint string
		skipCount uint32
		engine    cluster.Engine
	}{
		{host.FailpointHalfOpened, 1, cluster.EngineMemory},
		{shard.FailpointRestoreChunk, 1, cluster.EngineDisk},
		{host.FailpointHalvesReady, 0, cluster.EngineMemory},
		{host.FailpointShardStopped, 0, cluster.EngineDisk},
	}
	for index, step := range steps {
		t.Run(step.failpoint, func(t *testing.T) {
			t.Parallel()
			simulation.Run(t, simulation.Options{Seed: uint64(index + 1), Configure: useEngine(step.engine)}, func(c *simulation.Cluster) {
				c.Audit(func() {
					time.Sleep(time.Second)
					crash := &faultpb.Failpoint{Name: step.failpoint, Action: faultpb.FailpointAction_FAILPOINT_ACTION_CRASH, SkipCount: step.skipCount}
					setFailpoint(c, crash, "store")
					startSplits(c, 1, storeNames...)
					c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
						if slices.ContainsFunc(c.ListNodes("store"), c.IsRunning) {
							return errors.New("a host has not crashed")
						}
						return nil
					})
					c.CutPower("store", "coordinator")
					c.Start("all")
					waitForSplits(c, 1, storeNames...)
				})
			})
		})
	}
}

// TestSplitsOutlastWrongDisks returns a host from before two splits, empties the coordinators, and then all hosts of a store.
func TestSplitsOutlastWrongDisks(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test simulates a cluster under load")
	}
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(time.Second)
			oldDisk := c.CopyDisk("document-0-0")
			for splitCount := 1; splitCount <= 2; splitCount++ {
				startSplits(c, splitCount, "feature", "document")
				waitForSplits(c, splitCount, "feature", "document")
			}
			c.Kill("document-0-0", "coordinator")
			c.SwapDisk("document-0-0", oldDisk)
			c.EraseDisks("coordinator")
			c.Start("all")
			waitForSplits(c, 2, "feature", "document")
			waitForBackupsOfHalves(c, "feature", 2)
			c.Kill("feature", "coordinator")
			c.EraseDisks("feature", "coordinator")
			c.Start("all")
			waitForSplits(c, 2, "feature", "document")
		})
	})
}

// K1961: only the location knows of the split, and nothing would replace the backups of the halves.
func TestSplitOutlastsARollbackOfAllDisks(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		r.writeValue("kept")
		time.Sleep(archiveDelay)
		images := r.copyImages()
		startSplits(r.Cluster, 1, "graph")
		waitForSplits(r.Cluster, 1, "graph")
		waitForBackupsOfHalves(r.Cluster, "graph", 1)
		r.installDisks(images, nodesWithDisks...)
		r.Start("all")
		waitForSplits(r.Cluster, 1, "graph")
		r.requireValue("kept", newValueRequest("", ""))
	})
}

// waitForBackupsOfHalves waits until the store has only backups of shards with splitCount.
func waitForBackupsOfHalves(c *simulation.Cluster, store string, splitCount int) {
	c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		for key := range c.Platform.Bucket.GetObjects() {
			isOfStore := strings.HasPrefix(key, c.Config.ClusterID+"/"+store+"-") && strings.HasSuffix(key, ".checkpoint")
			if isOfStore && !strings.Contains(key, fmt.Sprintf("-split-%d/", splitCount)) {
				return fmt.Errorf("the backup %s is left", key)
			}
		}
		return nil
	})
}

const splitCustomerCount = 24

// splitTest has customers with features, a phone number, devices, and shared and own documents.
type splitTest struct{ entityTest }

func runSplitTest(t *testing.T, options simulation.Options, scenario func(splitTest)) {
	t.Parallel()
	simulation.Run(t, options, func(c *simulation.Cluster) {
		s := splitTest{entityTest{c}}
		c.WaitForOutput("schema extend -", `{"unique_keys": [{"name": "phone"}], "documents": {"dimension": 2, "metric": "METRIC_COSINE"},
			"keywords": {}, "feature_groups": [{"name": "state", "columns": [{"name": "of", "type": "COLUMN_TYPE_STRING"}]}]}`, "UNIQUE KEY")
		s.writeCustomers(0)
		// The keyword statistics are published.
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			status, err := c.Client.GetStatus(ctx)
			if len(status.GetIndexes()) == 0 || status.Indexes[0].Entry.Active == nil {
				return fmt.Errorf("the indexes are %v: %w", status.GetIndexes(), err)
			}
			return nil
		})
		scenario(s)
	})
}

// writeCustomers changes every item, and adds a device to each customer.
func (s splitTest) writeCustomers(round int) {
	var events []string
	for number := range splitCustomerCount {
		id := fmt.Sprint("customer-", number)
		document := fmt.Sprintf(`{"id": "note-%d", "text": "word%d round%d", "vector": [%[1]d, %[4]d]}`, number, number%3, round, round+1)
		events = append(events, formatEntityEvents(fmt.Sprint("device-", round, "-", number/2))...)
		events = append(events,
			fmt.Sprintf(`{"put_node": {"id": %q, "type": "customer"}}`, id),
			fmt.Sprintf(`{"put_features": {"entity_id": %q, "group": "state", "values": {"of": "%d"}}}`, id, round),
			fmt.Sprintf(`{"put_key": {"name": "phone", "value": "%d", "entity_id": %q}}`, (number+round)%splitCustomerCount, id),
			fmt.Sprintf(`{"put_edge": {"source_id": %q, "type": "owns", "target_id": "device-%d-%d"}}`, id, round, number/2),
			fmt.Sprintf(`{"put_document": %s}`, document),
			fmt.Sprintf(`{"put_own_document": {"owner_id": %q, "document": %s}}`, id, strings.Replace(document, "note", "own", 1)))
	}
	s.appendEvents(events...)
}

// readCustomers returns the answers about every item, on leaseToken unless that is empty.
func (s splitTest) readCustomers(leaseToken string) (answers []string) {
	for number := range splitCustomerCount {
		search := fmt.Sprintf(`"vector": [1, %d]`, number)
		if number%2 == 0 {
			search = fmt.Sprintf(`"text": "word%d"`, number%3)
		}
		response := s.requireRead(`{"features": {"entities": [{"key": {"name": "phone", "value": "%d"}}]}, "lease_token": %q,
			"walk": {"start_node_id": "customer-%[1]d", "edge_types": ["owns"]},
			"documents": {%[3]s, "k": 50, "owner_id": "customer-%[1]d"}}`, number, leaseToken, search)
		require.Len(s.T, response.Features, 1)
		require.NotEmpty(s.T, response.Walk.Steps)
		require.NotEmpty(s.T, response.Documents)
		answer := fmt.Sprint(response.Features[0].EntityId, response.Features[0].Values.AsMap())
		for _, step := range response.Walk.Steps {
			answer += " " + step.Target.Id
		}
		for _, document := range response.Documents {
			answer += fmt.Sprint(" ", document.Id, document.Text, document.Score)
		}
		answers = append(answers, answer)
	}
	return answers
}

// listItems returns the sorted items of all stores.
func (s splitTest) listItems() (items []string) {
	marker := s.requireRead(`{"walk": {"start_node_id": "ann"}}`).Generation
	for index := range storeNames {
		require.NoError(s.T, s.Client.ListItems(s.T.Context(), genpinv1.Store(index+1), marker, func(item *genpinv1.Item) error {
			items = append(items, fmt.Sprint(index, item))
			return nil
		}))
	}
	slices.Sort(items)
	return items
}

func TestSplitsAndMovesKeepEveryAnswerOfALease(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			shape := simulation.DefaultShape
			shape.DocumentShardsPerHost = 1
			runSplitTest(t, simulation.Options{Shape: shape, Configure: func(config *cluster.Config) {
				useEngine(engine)(config)
				config.LeaseTTL = time.Minute
			}}, func(s splitTest) {
				s.writeCustomers(1)
				const pageRequest = `{"walk": {"start_node_id": "customer-0", "edge_types": ["owns"], "page_size": 1, "page_token": %q}}`
				firstPage := s.requireRead(pageRequest, "")
				expected := s.readCustomers(firstPage.LeaseToken)
				s.writeCustomers(2)
				items := s.listItems()
				checkLease := func() {
					require.Equal(s.T, expected, s.readCustomers(firstPage.LeaseToken))
					require.Equal(s.T, "device-1-0", s.requireRead(pageRequest, firstPage.Walk.NextPageToken).Walk.Steps[0].Target.Id)
				}

				release := holdSplits(s.Cluster, "feature-0-0", "graph-0-0", "document-0-0")
				startSplits(s.Cluster, 1, storeNames...)
				s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
					checkLease()
					status, err := s.Client.GetStatus(ctx)
					if slices.ContainsFunc(status.FindLeader().GetMoves(), func(move *genpinv1.ShardMove) bool { return !strings.HasSuffix(move.Node, "-0-0") }) {
						return errors.New("a host that is not held has an undivided shard")
					}
					return err
				})
				require.Equal(s.T, items, s.listItems())
				_, err := s.RunCommand("shards split graph --shard-count 16", "")
				require.ErrorContains(s.T, err, "is being moved or divided on graph-0-0")
				s.WaitForOutput("shards split graph --no-wait", "", "has 8 shards")
				// Only the undivided replicas are left.
				s.Kill("feature-0-1", "graph-0-1", "document-0-1")
				checkLease()
				s.Start("all")
				release()
				waitForSplits(s.Cluster, 1, storeNames...)

				s.WaitForOutput("shards split document", "", "has 8 shards")
				s.WaitForOutput("shards move 1 2 --from document-0-0 --to document-1-0", "", "document-1-0")
				s.Kill("document-0-1")
				checkLease()
				require.Equal(s.T, items, s.listItems())

				// The copy of the older edges scans each half, and an erasure reaches each.
				s.WaitForOutput("schema extend -", `{"reversible_edge_types": [{"name": "owns"}]}`, "REVERSIBLE EDGE TYPE")
				const ownersRequest = `{"walk": {"start_node_id": "device-1-%d", "edge_types": ["owns"], "reverse_hops": [1]}}`
				s.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
					_, err := s.read(ownersRequest, 0)
					return err
				})
				for number := range splitCustomerCount / 2 {
					require.Len(s.T, s.requireRead(ownersRequest, number).Walk.Steps, 2)
					s.appendEvents(fmt.Sprintf(`{"erase_entity": {"id": "device-1-%d"}}`, number))
				}
				require.False(s.T, slices.ContainsFunc(s.listItems(), func(item string) bool { return strings.Contains(item, "device-1-") }))
			})
		})
	}
}

func TestSplitChangesNoApproximateSearch(t *testing.T) {
	runSearchTest(t, 1, cluster.EngineMemory, func(s *searchTest) {
		s.checkSearchesDuring(true, func() {
			s.addDocuments(1000)
			first := s.waitForDefinition()
			// The next definition is trained from divided and undivided replicas.
			release := holdSplits(s.Cluster, "document-0-0")
			startSplits(s.Cluster, 1, "document")
			trainingCount := s.countTrainings()
			s.addDocuments(2000)
			s.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
				if s.countTrainings() == trainingCount {
					return errors.New("no definition has been trained")
				}
				return nil
			})
			release()
			require.NotEqual(s.T, first, s.waitForDefinition())
			waitForSplits(s.Cluster, 1, "document")
		})
	})
}

// restoreInPlace replaces the cluster by one of the same id that is restored from its backup location.
func (s splitTest) restoreInPlace() {
	s.Kill("all")
	s.EraseDisks("all")
	const intermediateID = "intermediate"
	_, err := restoreFromBucket(s.Cluster, intermediateID)
	require.NoError(s.T, err)
	objects := s.Platform.Bucket.GetObjects()
	maps.DeleteFunc(objects, func(key string, _ []byte) bool { return !strings.HasPrefix(key, intermediateID+"/") })
	s.Platform.Bucket.SetObjects(objects)
	intermediate := *s.Cluster
	intermediate.Config = new(*s.Config)
	intermediate.Config.ClusterID = intermediateID
	_, err = restoreFromBucket(&intermediate, s.Config.ClusterID)
	require.NoError(s.T, err)
	s.Start("all")
	s.WaitUntilServing("all")
}

func TestLostClusterIsRestoredAtEachStageOfASplit(t *testing.T) {
	hasObject := func(s splitTest, part string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(s.Platform.Bucket.GetObjects())), func(key string) bool {
			return strings.HasPrefix(key, s.Config.ClusterID+"/"+part) && strings.HasSuffix(key, ".verified")
		})
	}
	stages := map[string]func(splitTest) (splitCount int){
		"before any half has a backup": func(s splitTest) int {
			holdSplits(s.Cluster, "store")
			startSplits(s.Cluster, 1, storeNames...)
			return 0
		},
		"while some halves have backups": func(s splitTest) int {
			failpoint := &faultpb.Failpoint{Name: host.FailpointHalvesReady, Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE, SkipCount: 1}
			setFailpoint(s.Cluster, failpoint, "store")
			startSplits(s.Cluster, 1, storeNames...)
			s.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
				if slices.ContainsFunc(storeNames, func(store string) bool { return !hasObject(s, store+"-0-split-1/") }) {
					return errors.New("shard 0 of a store has no backup")
				}
				return nil
			})
			require.False(s.T, hasObject(s, "graph-7-split-1/"))
			return 1
		},
		"after the older backups are gone": func(s splitTest) int {
			startSplits(s.Cluster, 1, storeNames...)
			for _, store := range storeNames {
				waitForBackupsOfHalves(s.Cluster, store, 1)
			}
			return 1
		},
	}
	for name, reachStage := range stages {
		t.Run(name, func(t *testing.T) {
			runSplitTest(t, simulation.Options{Configure: useEngine(cluster.EngineDisk)}, func(s splitTest) {
				s.writeCustomers(1)
				waitForRestorableHead(s.Cluster)
				splitCount := reachStage(s)
				s.writeCustomers(2)
				expected := s.readCustomers("")
				items := s.listItems()
				waitForRestorableHead(s.Cluster)
				s.restoreInPlace()
				waitForSplits(s.Cluster, splitCount, storeNames...)
				require.Equal(s.T, expected, s.readCustomers(""))
				require.Equal(s.T, items, s.listItems())
			})
		})
	}
}

func TestSplitThatCannotWorkIsRefused(t *testing.T) {
	runSplitTest(t, simulation.Options{}, func(s splitTest) {
		waitForRefusal := func(commandLine, expected string) {
			s.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
				if _, err := s.RunCommand(commandLine, ""); err == nil || !strings.Contains(err.Error(), expected) {
					return fmt.Errorf("expected %q: %w", expected, err)
				}
				return nil
			})
		}
		s.WaitForOutput("shards split graph --dry-run", "", "would have 8 shards")
		waitForRefusal("shards split graph --shard-count 12", "the graph store has 4 shards, and a split doubles them")
		s.Kill("graph-0-1")
		waitForRefusal("shards split graph", "host graph-0-1 does not report")
		s.SetFaults(&faultpb.SetFaultsRequest{DiskFull: new(true)}, "feature-0-1")
		waitForRefusal("shards split feature --dry-run", "host feature-0-1 lacks the space")
		s.Start("graph-0-1")
		s.SetFaults(&faultpb.SetFaultsRequest{DiskFull: new(false)}, "feature-0-1")
		waitForSplits(s.Cluster, 0, storeNames...)
	})
}
