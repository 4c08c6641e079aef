package definition

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
)

const modelChunkCount = 3

// modelCluster is the rows of a shard, with a controller that can crash after any write.
type modelCluster struct {
	t        *testing.T
	random   *rand.Rand
	manifest *genpinv1.IndexManifest
	// chunkCounts has the number of chunks of each definition that exist.
	chunkCounts map[uint64]int
	indexes     []IndexObservation
	isBuilt     map[uint64]bool
	isMoving    bool
	crashShare  float64
	lastID      uint64
}

// write checks the invariants after change, and reports whether the controller has survived.
func (m *modelCluster) write(change func()) bool {
	previous := m.manifest
	previousCopy := proto.CloneOf(previous)
	change()
	require.True(m.t, proto.Equal(previousCopy, previous), "a transition has modified its argument")
	isListed := map[uint64]bool{}
	for _, entry := range m.manifest.GetEntries() {
		for _, reference := range ListDefinitions(entry) {
			require.Equal(m.t, modelChunkCount, m.chunkCounts[reference.Id])
			isListed[reference.Id] = true
		}
		if activeID := entry.Active.GetId(); activeID != FindEntry(previous, GetKey(entry)).GetActive().GetId() {
			require.True(m.t, m.isBuilt[activeID] && !m.isMoving)
			require.NotNil(m.t, entry.Calibration)
		}
	}
	for _, unused := range m.manifest.GetUnused() {
		require.False(m.t, isListed[unused.Id])
		isListed[unused.Id] = true
	}
	for id, count := range m.chunkCounts {
		require.True(m.t, isListed[id] || count == 0, "the chunks of definition %d are orphaned", id)
	}
	if m.random.Float64() >= m.crashShare {
		return true
	}
	for index := range m.indexes {
		m.indexes[index].StagedCalibration = nil
	}
	return false
}

func (m *modelCluster) writeManifest(next *genpinv1.IndexManifest) bool {
	return m.write(func() { m.manifest = next })
}

func (m *modelCluster) runStep() Action {
	for index := range m.indexes {
		m.indexes[index].IsStagedBuilt = m.isBuilt[FindEntry(m.manifest, m.indexes[index].Key).GetStaged().GetId()]
	}
	step := Decide(Observation{Manifest: m.manifest, Indexes: m.indexes, IsMoving: m.isMoving})
	index := &IndexObservation{}
	if position := slices.IndexFunc(m.indexes, func(o IndexObservation) bool { return o.Key == step.Key }); position >= 0 {
		index = &m.indexes[position]
	}
	calibrate := func(reference *genpinv1.DefinitionReference) *genpinv1.Calibration {
		newRowShare := max(1-float64(reference.RowCount)/float64(index.RowCount), 0)
		return &genpinv1.Calibration{TargetRecall: index.TargetRecall, RowCount: index.RowCount, NewRowShare: newRowShare}
	}
	switch entry := FindEntry(m.manifest, step.Key); step.Action {
	case ActionTrain:
		m.lastID++
		reference := &genpinv1.DefinitionReference{Id: m.lastID, RowCount: index.RowCount}
		index.StagedCalibration = nil
		isAlive := m.writeManifest(Announce(m.manifest, reference))
		for isAlive && m.chunkCounts[reference.Id] < modelChunkCount {
			isAlive = m.write(func() { m.chunkCounts[reference.Id]++ })
		}
		if isAlive {
			m.writeManifest(Stage(m.manifest, step.Key, reference))
		}
	case ActionCalibrateStaged:
		index.StagedCalibration = calibrate(entry.Staged)
	case ActionActivate:
		m.writeManifest(Activate(m.manifest, step.Key, index.StagedCalibration))
	case ActionRecalibrate, ActionRecalibrateQuickly:
		index.UncalibratedRowShare = 0
		m.writeManifest(Recalibrate(m.manifest, step.Key, calibrate(entry.Active)))
	case ActionRemove:
		m.writeManifest(Remove(m.manifest, step.Key))
	case ActionDelete:
		if id := m.manifest.Unused[0].Id; m.write(func() { m.chunkCounts[id] = 0 }) {
			m.writeManifest(Forget(m.manifest, id))
		}
	}
	return step.Action
}

func (m *modelCluster) changeEnvironment() {
	switch m.random.IntN(8) {
	case 0:
		key := Key{genpinv1.IndexKind_INDEX_KIND_VECTOR, string(rune('a' + m.random.IntN(3)))}
		m.indexes = slices.DeleteFunc(m.indexes, func(index IndexObservation) bool { return index.Key == key })
		if m.random.IntN(4) > 0 {
			requirement := Requirement{key, 0.9 + 0.05*float64(m.random.IntN(2))}
			m.indexes = append(m.indexes, IndexObservation{
				Requirement: requirement, RowCount: m.random.Uint64N(8 * MinRowCount), UncalibratedRowShare: 1,
			})
		}
	case 1:
		m.isMoving = !m.isMoving
	case 4:
		if len(m.indexes) > 0 {
			m.indexes[0].TargetRecall = 0.9 + 0.01*float64(m.random.IntN(9))
		}
	case 2, 3:
		m.isBuilt[m.lastID-m.random.Uint64N(3)] = true
	}
}

func TestControllerKeepsTheInvariantsAndSettlesAfterCrashes(t *testing.T) {
	seenActions := map[Action]bool{}
	for seed := range uint64(200) {
		m := &modelCluster{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), chunkCounts: map[uint64]int{}, isBuilt: map[uint64]bool{}, crashShare: 0.1,
		}
		for range 100 {
			m.changeEnvironment()
			seenActions[m.runStep()] = true
		}
		m.crashShare = 0
		m.isMoving = false
		for stepCount := 0; stepCount == 0 || m.runStep() != ActionNone; stepCount++ {
			require.Less(t, stepCount, 50, "seed %d does not settle", seed)
			for id := range m.lastID {
				m.isBuilt[id+1] = true
			}
		}
		require.Empty(t, m.manifest.GetUnused())
		for _, index := range m.indexes {
			if entry := FindEntry(m.manifest, index.Key); index.RowCount >= MinRowCount {
				require.Nil(t, entry.Staged)
				require.Equal(t, index.TargetRecall, entry.Calibration.TargetRecall)
				require.Less(t, max(index.RowCount, entry.Active.RowCount), 3*min(index.RowCount, entry.Active.RowCount))
			}
		}
	}
	require.Len(t, seenActions, int(ActionDelete)+1)
}

func TestActiveDefinitionIsMeasuredAndReplacedWhenDue(t *testing.T) {
	rested := PastStep{Age: time.Minute, Duration: time.Second}
	for name, test := range map[string]struct {
		change   func(*IndexObservation, *genpinv1.Calibration)
		expected Action
	}{
		"idle":        {func(*IndexObservation, *genpinv1.Calibration) {}, ActionNone},
		"a write":     {func(o *IndexObservation, _ *genpinv1.Calibration) { o.LastWriteGeneration = 8 }, ActionRecalibrate},
		"a search":    {func(o *IndexObservation, _ *genpinv1.Calibration) { o.FilteredQueryCount = 1 }, ActionRecalibrate},
		"retraction":  {func(o *IndexObservation, _ *genpinv1.Calibration) { o.RowCount = 8000 }, ActionRecalibrateQuickly},
		"replacement": {func(o *IndexObservation, _ *genpinv1.Calibration) { o.UncalibratedRowShare = 0.2 }, ActionRecalibrateQuickly},
		"a long bulk load": {func(o *IndexObservation, c *genpinv1.Calibration) {
			o.UncalibratedRowShare = 0.2
			o.LastCalibration.Age = 0
			c.NewRowShare = 0.5
		}, ActionTrain},
		"new target":            {func(o *IndexObservation, _ *genpinv1.Calibration) { o.TargetRecall = 0.99 }, ActionRecalibrate},
		"few rows":              {func(o *IndexObservation, _ *genpinv1.Calibration) { o.RowCount = 499 }, ActionRemove},
		"new rows":              {func(_ *IndexObservation, c *genpinv1.Calibration) { c.NewRowShare = 0.5 }, ActionTrain},
		"drift":                 {func(_ *IndexObservation, c *genpinv1.Calibration) { c.StoredEffort = maxEffortRise }, ActionTrain},
		"old age after a write": {func(o *IndexObservation, _ *genpinv1.Calibration) { o.MaxAge = time.Minute }, ActionTrain},
		"old age without a write": {func(o *IndexObservation, _ *genpinv1.Calibration) {
			o.MaxAge = time.Minute
			o.LastWriteGeneration = 0
		}, ActionNone},
		"a search after a long calibration": {func(o *IndexObservation, _ *genpinv1.Calibration) {
			o.FilteredQueryCount = 1
			o.LastCalibration.Duration = 10 * time.Second
		}, ActionNone},
		"new rows after a long training": {func(o *IndexObservation, c *genpinv1.Calibration) {
			c.NewRowShare = 0.5
			o.LastTraining.Duration = 10 * time.Second
		}, ActionNone},
	} {
		key := Key{Kind: genpinv1.IndexKind_INDEX_KIND_VECTOR}
		entry := key.NewEntry()
		entry.Active = &genpinv1.DefinitionReference{Id: 1, RowCount: 10_000}
		entry.Calibration = &genpinv1.Calibration{TargetRecall: 0.95, RowCount: 10_000, Generation: 7}
		index := IndexObservation{
			Requirement: Requirement{key, 0.95}, RowCount: 10_000, LastWriteGeneration: 7, LastCalibration: rested, LastTraining: rested,
		}
		test.change(&index, entry.Calibration)
		manifest := &genpinv1.IndexManifest{Entries: []*genpinv1.IndexEntry{entry}}
		require.Equal(t, test.expected, Decide(Observation{Manifest: manifest, Indexes: []IndexObservation{index}}).Action, name)
	}
}

func TestEveryShardHasAnIndexKey(t *testing.T) {
	for _, shardCount := range []int{1, 2, 12, 4096} {
		for shard, key := range ListKeys(shardCount) {
			require.True(t, storewire.IsIndexKey(key))
			require.Equal(t, shard, cluster.GetKeyBytesShard(key, shardCount))
		}
	}
}
