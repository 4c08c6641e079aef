package indexer

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/wait"
)

// FailpointAppended follows each append of the controller.
const FailpointAppended = "store.index_appended"

const (
	pollInterval = 500 * time.Millisecond
	// catchUpInterval is the poll interval while the controller waits for its own write.
	catchUpInterval = 20 * time.Millisecond
	// The delay after a failed step doubles up to maxRetryDelay.
	maxRetryDelay = 16 * time.Second
	// deleteBatchChunks bounds the chunks that one append deletes.
	deleteBatchChunks = 64
)

// controller carries out the steps that definition.Decide returns. Its memory only saves work: the manifest has the state.
type controller struct {
	*Indexer
	// session is nil until a step is due, and after a failure.
	session   *session
	memories  map[definition.Key]*indexMemory
	startTime time.Time
}

// indexMemory is what the controller keeps about one index.
type indexMemory struct {
	// stagedCalibration belongs to the definition with the id calibratedID.
	stagedCalibration *genpinv1.Calibration
	calibratedID      uint64
	lastCalibration   timedStep
	lastTraining      timedStep
	// queries has the newest sampled searches of each class, oldest first.
	queries map[genpinv1.QueryClass][]definition.SampledQuery
}

type timedStep struct {
	endTime   time.Time
	durations definition.RecentDurations
}

func (s *timedStep) recordEnd(duration time.Duration) {
	s.endTime = time.Now()
	s.durations.AddDuration(duration)
}

func (s *timedStep) describe() definition.PastStep {
	return definition.PastStep{Age: time.Since(s.endTime), Duration: s.durations.EstimateWork()}
}

// stepInput is what one step is carried out on.
type stepInput struct {
	// appliedGeneration is that of this host. A sample has its rows, although they may not be published yet.
	appliedGeneration uint64

	key      definition.Key
	schema   *genpinv1.Schema
	manifest *genpinv1.IndexManifest
	topology *topology
	// index is zero for a step that concerns no index of the schema.
	index definition.IndexObservation
}

// Run acts as the controller whenever this host has that role, until ctx ends.
func (x *Indexer) Run(ctx context.Context) error {
	c := &controller{Indexer: x, memories: map[definition.Key]*indexMemory{}, startTime: time.Now()}
	retryDelay := pollInterval
	for {
		isBusy, err := c.runStep(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			c.session = nil
			x.node.Logger.Warn("a step of the index controller has failed", "error", err)
			c.reportFailure(err)
			_ = wait.Sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		case isBusy:
			_ = wait.Sleep(ctx, catchUpInterval)
		default:
			retryDelay = pollInterval
			_ = wait.SleepAligned(ctx, pollInterval)
		}
	}
}

// runStep carries out at most one step. isBusy says that the next one may be due at once.
func (c *controller) runStep(ctx context.Context) (isBusy bool, _ error) {
	shard, isReadable := c.findFirstShard()
	if !isReadable || !shard.IsBackupWriter {
		c.session = nil
		c.setProgress(nil)
		return false, nil
	}
	if c.session != nil && c.session.historyID != shard.State.HistoryId {
		return false, fmt.Errorf("the outbox has history %016x, but this host has history %016x", c.session.historyID, shard.State.HistoryId)
	}
	if c.session != nil && c.session.generation > shard.State.Generation {
		return true, nil
	}
	manifest, manifestGeneration, err := shard.Store.GetManifest(shard.State.Generation)
	if err != nil {
		// An initial load raises the floor with every generation.
		return false, nil
	}
	input := stepInput{appliedGeneration: shard.State.Generation, schema: shard.State.Control.GetSchema(), manifest: manifest}
	requirements := definition.ListRequirements(input.schema)
	if shard.State.Control.GetOpenGeneration() == 0 || len(requirements)+manifest.SizeVT() == 0 {
		c.setProgress(map[definition.Key]indexProgress{})
		return false, nil
	}
	if input.topology, err = fetchTopology(ctx, c.node); err != nil {
		return false, err
	}
	observation := c.observe(requirements, manifest, input.topology)
	step := definition.Decide(observation)
	c.reportProgress(observation, step, input.topology)
	switch {
	case step.Action == definition.ActionNone:
		return false, nil
	case c.session == nil:
		// The step is decided again, on a manifest that has the writes of every earlier session.
		c.session, err = openSession(ctx, c.node)
		return true, err
	case input.topology.publishedGeneration < max(manifestGeneration, 1):
		// That also keeps the controller from adding to a backlog.
		return false, nil
	}
	input.key = step.Key
	for _, index := range observation.Indexes {
		if index.Key == step.Key {
			input.index = index
		}
	}
	return true, c.runAction(ctx, step.Action, input)
}

func (c *controller) getMemory(key definition.Key) *indexMemory {
	if c.memories[key] == nil {
		c.memories[key] = &indexMemory{
			lastCalibration: timedStep{endTime: c.startTime}, lastTraining: timedStep{endTime: c.startTime},
			queries: map[genpinv1.QueryClass][]definition.SampledQuery{},
		}
	}
	return c.memories[key]
}

func (c *controller) observe(requirements []definition.Requirement, manifest *genpinv1.IndexManifest, t *topology) definition.Observation {
	observation := definition.Observation{Manifest: manifest, IsMoving: t.isMoving}
	shards := c.listShards()
	for _, requirement := range requirements {
		memory := c.getMemory(requirement.Key)
		index := definition.IndexObservation{
			Requirement: requirement, LastCalibration: memory.lastCalibration.describe(), LastTraining: memory.lastTraining.describe(),
			MaxAge: erasure.Timing{Deadline: c.node.Config.GetErasureDeadline()}.GetMaxDefinitionAge(),
		}
		t.countRows(&index, listRowCounts(shards, requirement.Key))
		calibration := definition.FindEntry(manifest, requirement.Key).GetCalibration()
		if requirement.TargetRecall != 0 && calibration != nil && index.LastWriteGeneration > calibration.Generation {
			index.UncalibratedRowShare = estimateNewRowShare(shards[0], requirement.Key, calibration.Generation)
		}
		for _, host := range t.hosts {
			for _, status := range host.state.GetIndexes() {
				if definition.GetKey(status.Entry) == requirement.Key {
					index.UnfilteredQueryCount += int(status.UnfilteredQueryCount)
					index.FilteredQueryCount += int(status.FilteredQueryCount)
				}
			}
		}
		if staged := definition.FindEntry(manifest, requirement.Key).GetStaged(); staged != nil {
			index.IsStagedBuilt = t.isBuilt(staged.Id)
			if memory.calibratedID == staged.Id {
				index.StagedCalibration = memory.stagedCalibration
			}
		}
		observation.Indexes = append(observation.Indexes, index)
	}
	return observation
}

func (c *controller) runAction(ctx context.Context, action definition.Action, input stepInput) error {
	entry := definition.FindEntry(input.manifest, input.key)
	logger := c.node.Logger.With("kind", input.key.Kind, "name", input.key.Name)
	switch action {
	case definition.ActionTrain:
		startTime := time.Now()
		train := trainVectorDefinition
		if input.key == definition.KeywordsKey {
			train = trainKeywordStatistics
		}
		encoded, err := train(ctx, input)
		if err != nil {
			return fmt.Errorf("train: %w", err)
		}
		c.getMemory(input.key).lastTraining.recordEnd(time.Since(startTime))
		logger.Info("trained an index definition", "rows", input.index.RowCount, "bytes", len(encoded), "elapsed", time.Since(startTime))
		return c.stageDefinition(ctx, input, encoded)
	case definition.ActionCalibrateStaged:
		calibration, err := c.calibrate(ctx, input, entry.Staged, definition.InheritEfforts(entry.Calibration), definition.QuerySampleSize)
		memory := c.getMemory(input.key)
		memory.stagedCalibration = calibration
		memory.calibratedID = entry.Staged.Id
		return err
	case definition.ActionActivate:
		logger.Info("activating an index definition", "definition", fmt.Sprintf("%016x", entry.Staged.Id))
		return c.session.appendRows(ctx, definition.Activate(input.manifest, input.key, input.index.StagedCalibration))
	case definition.ActionRecalibrate, definition.ActionRecalibrateQuickly:
		queryCount := definition.QuerySampleSize
		if action == definition.ActionRecalibrateQuickly {
			queryCount = batchProbeCount
		}
		calibration, err := c.calibrate(ctx, input, entry.Active, entry.Calibration, queryCount)
		if err != nil {
			return err
		}
		return c.session.appendRows(ctx, definition.Recalibrate(input.manifest, input.key, calibration))
	case definition.ActionRemove:
		logger.Info("removing an index")
		delete(c.memories, input.key)
		return c.session.appendRows(ctx, definition.Remove(input.manifest, input.key))
	}
	return c.deleteDefinition(ctx, input.manifest, input.manifest.Unused[0])
}

// stageDefinition writes one chunk at a time, so that each generation has at most one.
func (c *controller) stageDefinition(ctx context.Context, input stepInput, encoded []byte) error {
	chunks := slices.Collect(slices.Chunk(encoded, definition.GetChunkBytes(input.topology.shardCount)))
	reference := &genpinv1.DefinitionReference{
		Id: rand.Uint64() | 1, ChunkCount: uint32(len(chunks)),
		RowCount: input.index.RowCount, TrainedGeneration: max(input.topology.publishedGeneration, input.appliedGeneration),
	}
	manifest := definition.Announce(input.manifest, reference)
	if err := c.session.appendRows(ctx, manifest); err != nil {
		return err
	}
	for number, data := range chunks {
		startTime := time.Now()
		if err := c.session.appendRows(ctx, nil, &genpinv1.DefinitionChunk{DefinitionId: reference.Id, Number: uint32(number), Data: data}); err != nil {
			return err
		}
		// The outbox spends at most half of its time on the chunks.
		_ = wait.Sleep(ctx, min(time.Since(startTime), pollInterval))
	}
	return c.session.appendRows(ctx, definition.Stage(manifest, input.key, reference))
}

func (c *controller) deleteDefinition(ctx context.Context, manifest *genpinv1.IndexManifest, unused *genpinv1.DefinitionReference) error {
	var deletions []*genpinv1.DefinitionChunk
	for number := range unused.ChunkCount {
		deletions = append(deletions, &genpinv1.DefinitionChunk{DefinitionId: unused.Id, Number: number})
	}
	for batch := range slices.Chunk(deletions, deleteBatchChunks) {
		if err := c.session.appendRows(ctx, nil, batch...); err != nil {
			return err
		}
	}
	return c.session.appendRows(ctx, definition.Forget(manifest, unused.Id))
}

var activityByAction = map[definition.Action]string{
	definition.ActionTrain:              "training",
	definition.ActionCalibrateStaged:    "calibrating a new definition",
	definition.ActionActivate:           "activating a new definition",
	definition.ActionRecalibrate:        "measuring the recall",
	definition.ActionRecalibrateQuickly: "measuring the recall again, because many documents have changed",
}

func (c *controller) reportProgress(observation definition.Observation, step definition.Step, t *topology) {
	progressByKey := map[definition.Key]indexProgress{}
	for _, index := range observation.Indexes {
		var progress indexProgress
		entry := definition.FindEntry(observation.Manifest, index.Key)
		for _, host := range t.hosts {
			isMissing := func(reference *genpinv1.DefinitionReference) bool { return !host.hasBuilt(reference.Id) }
			if slices.ContainsFunc(definition.ListDefinitions(entry), isMissing) {
				progress.buildingHosts = append(progress.buildingHosts, host.name)
			}
		}
		switch {
		case step.Key == index.Key && step.Action != definition.ActionNone:
			progress.activity = activityByAction[step.Action]
		case entry.GetStaged() != nil && index.IsStagedBuilt && observation.IsMoving:
			progress.activity = "waiting for shard moves"
		case entry.GetStaged() != nil:
			progress.activity = "building a new definition"
		case entry == nil && index.Key != definition.KeywordsKey && index.RowCount < definition.MinRowCount:
			progress.activity = fmt.Sprintf("waiting for %d documents", definition.MinRowCount)
		}
		progressByKey[index.Key] = progress
	}
	c.setProgress(progressByKey)
}

// reportFailure shows err until the next observation.
func (c *controller) reportFailure(err error) {
	progressByKey := maps.Clone(c.getProgress())
	for key, progress := range progressByKey {
		progress.activity = fmt.Sprint("will try again after: ", err)
		progressByKey[key] = progress
	}
	c.setProgress(progressByKey)
}
