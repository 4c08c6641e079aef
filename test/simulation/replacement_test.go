package simulation_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	featureStore = genpinv1.Store_STORE_FEATURE
	// replacedEntityCount entities, named by their index, can have a row of the group "state".
	replacedEntityCount = 12
)

// groupRows maps an entity to its value.
type groupRows map[string]string

func newGroupRows(value string, indexes ...int) groupRows {
	rows := groupRows{}
	for _, index := range indexes {
		rows[fmt.Sprint(index)] = value
	}
	return rows
}

func (rows groupRows) formatEvents() (events []string) {
	for index := range replacedEntityCount {
		if value, exists := rows[fmt.Sprint(index)]; exists {
			events = append(events, fmt.Sprintf(
				`{"put_features": {"entity_id": "%d", "group": "state", "values": {"of": %q}}}`, index, value))
		}
	}
	return events
}

// readGroupRows reads every entity at one generation. The request's other fields are those of template.
func (e entityTest) readGroupRows(
	ctx context.Context, template *genpinv1.GetContextRequest, groups ...string,
) (groupRows, *genpinv1.GetContextResponse, error) {
	query := &genpinv1.FeatureQuery{Groups: groups}
	for index := range replacedEntityCount {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: fmt.Sprint(index)})
	}
	response, err := e.Client.GetContext(ctx, &genpinv1.GetContextRequest{
		Features: query, SessionToken: template.GetSessionToken(), LeaseToken: template.GetLeaseToken(),
	})
	rows := groupRows{}
	for _, group := range response.GetFeatures() {
		// A repeated or misnamed row makes the value differ.
		rows[group.EntityId] += group.Name[len("state"):] + group.Values.Fields["of"].GetStringValue()
	}
	return rows, response, err
}

// requireGroupRows returns the lease of the read.
func (e entityTest) requireGroupRows(expected groupRows, template *genpinv1.GetContextRequest) *genpinv1.GetContextRequest {
	e.T.Helper()
	var response *genpinv1.GetContextResponse
	for _, groups := range [][]string{nil, {"state"}} {
		var found groupRows
		e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			found, response, err = e.readGroupRows(ctx, template, groups...)
			return err
		})
		require.Equal(e.T, expected, found)
	}
	return &genpinv1.GetContextRequest{LeaseToken: response.LeaseToken}
}

// stageReplacement begins a replacement once the previous one is swept, and stages each row as a chunk.
func (e entityTest) stageReplacement(name string, rows groupRows) (state *genpinv1.BackfillState) {
	e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
		state, err = e.Client.BeginReplacement(ctx, "state", name)
		return err
	})
	for index, event := range e.parseEvents(rows.formatEvents()...) {
		_, err := e.Client.StageBackfillChunk(e.T.Context(), &genpinv1.BackfillChunk{
			Store: featureStore, BeginGeneration: state.BeginGeneration, Sequence: uint64(index + 1),
			Events: []*genpinv1.Event{event},
		})
		require.NoError(e.T, err)
	}
	return state
}

// endReplacement returns a session that has the end.
func (e entityTest) endReplacement(state *genpinv1.BackfillState, isCancel bool) *genpinv1.GetContextRequest {
	request := &genpinv1.EndBackfillRequest{Store: featureStore, BeginGeneration: state.BeginGeneration, Cancel: isCancel}
	ended, err := e.Client.EndBackfill(e.T.Context(), request)
	require.NoError(e.T, err)
	return &genpinv1.GetContextRequest{SessionToken: ended.SessionToken}
}

func TestReplacementSwitchesAGroupInOneGeneration(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx := e.T.Context()
		current := newGroupRows("initial", 0, 1, 2)
		e.appendEvents(current.formatEvents()...)
		// Each slot is used twice, so a row that a sweep has missed would appear.
		for round := range 4 {
			e.endReplacement(e.stageReplacement(fmt.Sprint("cancelled-", round), newGroupRows("cancelled", 10, 11)), true)
			loaded := newGroupRows(fmt.Sprint("loaded-", round), round+1, round+2)
			state := e.stageReplacement(fmt.Sprint("round-", round), loaded)
			live := newGroupRows("live", round+2, 9)
			e.appendEvents(live.formatEvents()...)
			maps.Copy(current, live)
			lease := e.requireGroupRows(current, nil)

			marker, err := e.Client.CreateSourceMarker(ctx)
			require.NoError(e.T, err)
			var listedIDs []string
			require.NoError(e.T, e.Client.ListItems(ctx, featureStore, marker, func(item *genpinv1.Item) error {
				require.Equal(e.T, "state", item.Group)
				listedIDs = append(listedIDs, item.Id)
				return nil
			}))
			expectedIDs := slices.Collect(maps.Keys(current))
			if round == 0 {
				expectedIDs = append(expectedIDs, "ann", "ann-0", "ann-1", "bob")
			}
			require.ElementsMatch(e.T, expectedIDs, listedIDs)

			e.requireGroupRows(loaded, e.endReplacement(state, false))
			e.requireGroupRows(current, lease)

			e.appendEvents(fmt.Sprintf(`{"delete_features": {"entity_id": "%d", "group": "state"}}`, round+1))
			current = newGroupRows(fmt.Sprint("loaded-", round), round+2)
			e.requireGroupRows(current, nil)

			var backfill *genpinv1.BackfillState
			e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
				backfill, err = e.Client.BeginBackfill(ctx, featureStore, fmt.Sprint("ordinary-", round))
				return err
			})
			current["8"] = "backfilled"
			_, err = e.Client.StageBackfillChunk(ctx, &genpinv1.BackfillChunk{
				Store: featureStore, BeginGeneration: backfill.BeginGeneration, Sequence: 1,
				Events: e.parseEvents(newGroupRows("backfilled", 8).formatEvents()...),
			})
			require.NoError(e.T, err)
			e.requireGroupRows(current, e.endReplacement(backfill, false))
		}
	})
}

func TestReplacementRefusesOtherGroupsAndStores(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx := e.T.Context()
		_, err := e.Client.BeginReplacement(ctx, "other", "unknown")
		require.ErrorContains(e.T, err, "no such feature group")
		e.WaitForOutput("schema extend -", `{"feature_groups": [{"name": "other"}]}`, "version")
		state := e.stageReplacement("open", nil)
		_, err = e.Client.BeginReplacement(ctx, "other", "open")
		require.ErrorContains(e.T, err, `began with "state"`)
		_, err = e.Client.BeginReplacement(ctx, "other", "second")
		require.Equal(e.T, apierror.BackfillConflict, apierror.GetReason(err), err)
		_, err = e.Client.StageBackfillChunk(ctx, &genpinv1.BackfillChunk{
			Store: featureStore, BeginGeneration: state.BeginGeneration, Sequence: 1,
			Events: e.parseEvents(`{"put_features": {"entity_id": "0", "group": "other"}}`),
		})
		require.ErrorContains(e.T, err, `expected an event of the replaced group "state"`)
	})
}

func TestReplacementsAreAtomicThroughPowerLosses(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx, cancel := context.WithCancel(e.T.Context())
		defer cancel()
		// Each read must equal the version whose switch generation is the last at or below its own.
		readsByGeneration := map[uint64]groupRows{}
		readerDone := make(chan struct{})
		go func() {
			defer close(readerDone)
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if rows, response, err := e.readGroupRows(ctx, nil); err == nil {
					readsByGeneration[response.Generation] = rows
				}
			}
		}()
		random := rand.New(rand.NewPCG(e.Platform.Seed, 0))
		victims := [][]string{{"outbox"}, {"feature"}, {"all"}, {"outbox-0", "feature-0-0"}, {"coordinator", "gateway"}}
		cutPower := func() {
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			nodes := victims[random.IntN(len(victims))]
			e.CutPower(nodes...)
			e.Start(nodes...)
			e.WaitUntilServing("all")
		}
		var versions []groupRows
		for round := range 4 {
			rows := newGroupRows(fmt.Sprint("round-", round), random.Perm(replacedEntityCount)[:5]...)
			versions = append(versions, rows)
			state := e.stageReplacement(fmt.Sprint("round-", round), rows)
			cutPower()
			session := e.endReplacement(state, false)
			cutPower()
			e.requireGroupRows(rows, session)
		}
		cancel()
		<-readerDone
		clusterSchema, err := e.Client.GetSchema(e.T.Context())
		require.NoError(e.T, err)
		require.Greater(e.T, len(readsByGeneration), len(versions))
		for generation, found := range readsByGeneration {
			expected := groupRows{}
			for index, replacement := range clusterSchema.FeatureGroups[0].Replacements {
				if replacement.SwitchGeneration <= generation {
					expected = versions[index]
				}
			}
			require.Equal(e.T, expected, found, "generation %d", generation)
		}
	})
}
