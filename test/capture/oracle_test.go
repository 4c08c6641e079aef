package capture_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
)

// itemState maps the description of each item's key, such as "node plan-1", to its value as JSON.
type itemState map[string]any

// sourceState is what SQL gave after one commit.
type sourceState struct {
	items      itemState
	commitTime time.Time
	statements string
}

// observation is every item of one published generation.
type observation struct {
	items      itemState
	generation uint64
	// freshTime is a time at which, by the reported staleness, the generation or a later one was the source's state.
	freshTime time.Time
}

// readItems reads all documents, and the features, the node and the edges of each id, at one generation.
func readItems(ctx context.Context, genpin *client.Client, ids []string) (observation, error) {
	snapshot := genpin.NewSnapshot()
	startTime := time.Now()
	response, err := snapshot.GetContext(ctx, &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1, 0}, K: 1000}})
	if err != nil {
		return observation{}, err
	}
	observed := observation{items: itemState{}, generation: response.Generation}
	if response.Staleness != nil {
		observed.freshTime = startTime.Add(-response.Staleness.AsDuration())
	}
	for _, document := range response.Documents {
		observed.items["document "+document.Id] = fmt.Sprintf("%s|%s|%g", document.Text, strings.Join(slices.Sorted(slices.Values(document.Labels)), ","), document.Score)
	}
	var mutex sync.Mutex
	var readers errgroup.Group
	for _, id := range ids {
		readers.Go(func() error {
			response, err := snapshot.GetContext(ctx, &genpinv1.GetContextRequest{
				Features: &genpinv1.FeatureQuery{EntityId: id}, Walk: &genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: []string{"has"}},
			})
			mutex.Lock()
			defer mutex.Unlock()
			if apierror.GetReason(err) == apierror.InvalidItem {
				observed.items["invalid "+id] = apierror.FromError(err).Metadata[apierror.KeyColumn]
				return nil
			}
			for _, group := range response.GetFeatures() {
				observed.items["features "+group.Name+" "+id] = group.Values.AsMap()
			}
			if node := response.GetWalk().GetStart(); node != nil {
				observed.items["node "+id] = node.Properties.AsMap()
			}
			for _, step := range response.GetWalk().GetSteps() {
				observed.items["edge "+id+" "+step.Target.Id] = step.EdgeProperties.AsMap()
			}
			return err
		})
	}
	return observed, readers.Wait()
}

// listDifferences describes each item that is not the same in both states.
func listDifferences(expected, actual itemState) []string {
	keys := slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
	slices.Sort(keys)
	var differences []string
	for _, key := range slices.Compact(keys) {
		expectedJSON, _ := json.Marshal(expected[key])
		actualJSON, _ := json.Marshal(actual[key])
		if string(expectedJSON) != string(actualJSON) {
			differences = append(differences, fmt.Sprintf("%s: SQL has %s, genpin has %s", key, expectedJSON, actualJSON))
		}
	}
	return differences
}

// oracle checks that the observed generations are states of the source, in the source's order and as fresh as reported.
type oracle struct {
	// mutex is held from before a commit until its state is recorded.
	mutex  sync.Mutex
	states []sourceState
	// index is that of the earliest state that can be the last observed one.
	index           int
	generationCount int
	lastGeneration  uint64
	isConverged     bool
	violation       error
}

func (o *oracle) checkObservation(observed observation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.violation != nil {
		return
	}
	if observed.generation != o.lastGeneration {
		o.generationCount++
		o.lastGeneration = observed.generation
	}
	freshIndex := o.index
	for freshIndex+1 < len(o.states) && o.states[freshIndex+1].commitTime.Before(observed.freshTime) {
		freshIndex++
	}
	isObserved := func(state sourceState) bool { return len(listDifferences(state.items, observed.items)) == 0 }
	if offset := slices.IndexFunc(o.states[freshIndex:], isObserved); offset >= 0 {
		o.index = freshIndex + offset
		o.isConverged = isObserved(o.states[len(o.states)-1])
		return
	}
	if slices.ContainsFunc(o.states[o.index:], isObserved) {
		o.violation = fmt.Errorf("falsely fresh: generation %d lacks a commit that is %v older than its staleness allows: %s",
			observed.generation, observed.freshTime.Sub(o.states[freshIndex].commitTime), o.states[freshIndex].statements)
		return
	}
	closest := slices.MinFunc(o.states[o.index:], func(x, y sourceState) int {
		return len(listDifferences(x.items, observed.items)) - len(listDifferences(y.items, observed.items))
	})
	o.violation = fmt.Errorf("mixed state: generation %d equals no commit of the source; the closest is after %q:\n%s",
		observed.generation, closest.statements, strings.Join(listDifferences(closest.items, observed.items), "\n"))
}

// getResult reports whether the last observation had the newest state, or the first violation.
func (o *oracle) getResult() (isConverged bool, violation error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isConverged, o.violation
}
