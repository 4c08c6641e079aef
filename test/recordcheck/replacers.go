package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// One client replaces scoreGroup again and again, while a stream writes and erases its entities, and another client
// keeps named snapshots. Their model knows no discarded generations.
const (
	scoreGroup       = "scores"
	scoreEntityCount = 12
	scoreReaderCount = 6
	// A snapshot is deleted after snapshotCount times snapshotInterval, which is about twice the retention of a lease.
	snapshotCount    = 8
	snapshotInterval = 10 * time.Second

	createSnapshot, deleteSnapshot history.Method = "CreateSnapshot", "DeleteSnapshot"
)

func formatScoreEntity(index int) string { return fmt.Sprintf("scored-%02d", index) }

// runReplacer finishes its last replacement after ctx has ended, so that the record has the outcome of each.
func (c *clients) runReplacer(ctx context.Context, random *rand.Rand) error {
	for ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*recoveryTimeout)
		err := c.replaceScores(callContext, random)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceScores gives a random subset of the entities a row, in several chunks, and sometimes cancels that.
func (c *clients) replaceScores(ctx context.Context, random *rand.Rand) error {
	const store = genpinv1.Store_STORE_FEATURE
	stamp := c.newStamp("replacement")
	begin := &genpinv1.BeginBackfillRequest{Store: store, Name: stamp, ReplacedGroup: scoreGroup}
	state := &genpinv1.BackfillState{}
	// The sweep of the previous replacement refuses this one.
	for !c.repeatCall(ctx, history.BeginBackfill, begin, state) {
		if ctx.Err() != nil {
			return fmt.Errorf("%s has not begun", stamp)
		}
	}
	for sequence := range uint64(3) {
		chunk := &genpinv1.BackfillChunk{
			Store: store, BeginGeneration: state.BeginGeneration, HistoryId: state.HistoryId, Sequence: sequence + 1,
		}
		for _, index := range random.Perm(scoreEntityCount)[:scoreEntityCount/3] {
			values := buildValues(fmt.Sprint(stamp, "/", chunk.Sequence))
			chunk.Events = append(chunk.Events, buildRow(formatScoreEntity(index), scoreGroup, values))
		}
		if !c.repeatCall(ctx, history.StageBackfillChunk, chunk, &genpinv1.BackfillState{}) {
			return fmt.Errorf("chunk %d of %s was not staged", chunk.Sequence, stamp)
		}
		_ = wait.Sleep(ctx, drawDuration(random, 200*time.Millisecond))
	}
	end := &genpinv1.EndBackfillRequest{
		Store: store, BeginGeneration: state.BeginGeneration, HistoryId: state.HistoryId, Cancel: random.IntN(4) == 0,
	}
	if !c.repeatCall(ctx, history.EndBackfill, end, state) {
		return fmt.Errorf("%s has not ended", stamp)
	}
	return nil
}

// runScoreWriter writes or erases one entity in each transaction.
func (c *clients) runScoreWriter(ctx context.Context, random *rand.Rand) {
	c.runStream(ctx, &genpinv1.OpenStreamRequest{Stream: scoreGroup}, func(bool) *genpinv1.AppendRequest {
		_ = wait.Sleep(ctx, drawDuration(random, 200*time.Millisecond))
		stamp := c.newStamp(scoreGroup)
		entityID := formatScoreEntity(random.IntN(scoreEntityCount))
		event := buildRow(entityID, scoreGroup, buildValues(stamp))
		if random.IntN(3) == 0 {
			event.Change = &genpinv1.Event_EraseEntity{EraseEntity: &genpinv1.EraseEntity{Id: entityID}}
		}
		events := append(c.buildMarker(stamp), event)
		return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	})
}

// runSnapshotKeeper keeps the last snapshotCount snapshots.
func (c *clients) runSnapshotKeeper(ctx context.Context) {
	for ctx.Err() == nil {
		response := &genpinv1.GetContextResponse{}
		if !c.repeatCall(ctx, history.GetContext, buildScoreRead(), response) {
			continue
		}
		request := &genpinv1.CreateSnapshotRequest{
			Name:       fmt.Sprint("snapshot-", int64(c.writer.GetTime())),
			LeaseToken: response.LeaseToken,
			Ttl:        durationpb.New(2 * snapshotCount * recoveryTimeout),
		}
		if !c.repeatCall(ctx, createSnapshot, request, &genpinv1.NamedSnapshot{}) {
			continue
		}
		c.mutex.Lock()
		c.snapshots = append(c.snapshots, request)
		surplus := c.snapshots[:max(len(c.snapshots)-snapshotCount, 0)]
		c.snapshots = c.snapshots[len(surplus):]
		c.mutex.Unlock()
		for _, snapshot := range surplus {
			deletion := &genpinv1.DeleteSnapshotRequest{Name: snapshot.Name}
			c.repeatCall(ctx, deleteSnapshot, deletion, &genpinv1.NamedSnapshotList{})
		}
		_ = wait.Sleep(ctx, snapshotInterval)
	}
}

func buildScoreRead() *genpinv1.GetContextRequest {
	query := &genpinv1.FeatureQuery{Groups: []string{scoreGroup}}
	for index := range scoreEntityCount {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: formatScoreEntity(index)})
	}
	return &genpinv1.GetContextRequest{Features: query}
}

// runScoreReader reads all scores, at the newest generation or a lease's, and reads anything at a snapshot.
func (c *clients) runScoreReader(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, drawDuration(random, 20*time.Millisecond)) == nil {
		request := buildScoreRead()
		request.Features.Groups = pickElement(random, nil, request.Features.Groups)
		request.Features.Packed = random.IntN(3) == 0
		switch random.IntN(4) {
		case 0:
			request.LeaseToken = c.drawGrant(random).GetLeaseToken()
		case 1:
			request = pickElement(random, request, c.drawQueries(random))
			c.mutex.Lock()
			if len(c.snapshots) > 0 {
				request.LeaseToken = pickElement(random, c.snapshots...).LeaseToken
			}
			c.mutex.Unlock()
		}
		_ = c.call(history.GetContext, request, &genpinv1.GetContextResponse{}) // The record has the error.
	}
}
