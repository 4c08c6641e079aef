package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	checkScores   = "replacement and erasure: a group is its last finished replacement, with the erasures and later writes"
	checkSnapshot = "named snapshots: a snapshot is readable after its lease has expired, until it is deleted"
)

// scoreChange is a live write, an erasure or a replacement.
type scoreChange struct {
	generation uint64
	// beginGeneration is 0 unless the change is a replacement.
	beginGeneration uint64
	// stamps has the new value of each entity, which is "" for an erasure.
	stamps map[string]string
}

// scoreState is all of scoreGroup from a generation on.
type scoreState struct {
	generation uint64
	stamps     map[string]string
}

type scoreModel struct {
	// replacements is keyed by the begin generation. One that has not finished has the generation 0.
	replacements map[uint64]*scoreChange
	// scoreStates ascend by generation.
	scoreStates []scoreState
	// snapshotTokens has the lease token of each name, and snapshotLifetimes the time in which a token must work.
	snapshotTokens    map[string]string
	snapshotLifetimes map[string]interval
}

func (r read) isScoreRead() bool {
	return len(r.request.Features.GetEntities()) > 0 && r.getDataSet() == ""
}

// indexReplacementCall takes the calls of the replacer and the snapshot keeper, each in the order of their sending.
func (c *checker) indexReplacementCall(call *history.Call) {
	switch {
	case call.Method == deleteSnapshot:
		token := c.snapshotTokens[decodeMessage(call.Request, &genpinv1.DeleteSnapshotRequest{}).Name]
		lifetime := c.snapshotLifetimes[token]
		lifetime.end = min(lifetime.end, call.Sent)
		c.snapshotLifetimes[token] = lifetime
	case call.Error != nil:
	case call.Method == createSnapshot:
		request := decodeMessage(call.Request, &genpinv1.CreateSnapshotRequest{})
		c.snapshotTokens[request.Name] = request.LeaseToken
		c.snapshotLifetimes[request.LeaseToken] = interval{call.Received, math.MaxInt64}
	case call.Method == history.BeginBackfill:
		beginGeneration := decodeMessage(call.Response, &genpinv1.BackfillState{}).BeginGeneration
		c.replacements[beginGeneration] = &scoreChange{beginGeneration: beginGeneration, stamps: map[string]string{}}
	case call.Method == history.StageBackfillChunk:
		chunk := decodeMessage(call.Request, &genpinv1.BackfillChunk{})
		for _, event := range chunk.Events {
			put := event.GetPutFeatures()
			c.replacements[chunk.BeginGeneration].stamps[put.EntityId] = getStamp(put.Values)
		}
	case call.Method == history.EndBackfill:
		request := decodeMessage(call.Request, &genpinv1.EndBackfillRequest{})
		if request.Cancel {
			c.coverage["cancelled replacements"]++
			return
		}
		c.coverage["finished replacements"]++
		state := decodeMessage(call.Response, &genpinv1.BackfillState{})
		c.replacements[request.BeginGeneration].generation = state.EndGeneration
	}
}

// listScoreChanges returns the changes in their order. A replacement follows the live writes of its generation.
func (c *checker) listScoreChanges() (changes []scoreChange) {
	for _, t := range c.transactions {
		event := t.events[len(t.events)-1]
		if event.GetEraseEntity() == nil && event.GetPutFeatures().GetGroup() != scoreGroup {
			continue
		}
		entityID := cmp.Or(event.GetEraseEntity().GetId(), event.GetPutFeatures().GetEntityId())
		stamps := map[string]string{entityID: getStamp(event.GetPutFeatures().GetValues())}
		// The stream waits for each receipt, so a generation has at most one of its transactions.
		for generation := range t.generations {
			changes = append(changes, scoreChange{generation: generation, stamps: stamps})
		}
	}
	for _, replacement := range c.replacements {
		if replacement.generation != 0 {
			changes = append(changes, *replacement)
		}
	}
	slices.SortFunc(changes, func(a, b scoreChange) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.beginGeneration, b.beginGeneration))
	})
	return changes
}

// buildScoreStates needs the generations of the transactions.
func (c *checker) buildScoreStates() {
	c.scoreStates = []scoreState{{stamps: map[string]string{}}}
	erasureGenerations := map[string]uint64{}
	for _, change := range c.listScoreChanges() {
		stamps := map[string]string{}
		if change.beginGeneration == 0 {
			maps.Copy(stamps, c.scoreStates[len(c.scoreStates)-1].stamps)
		}
		for entityID, stamp := range change.stamps {
			switch {
			case stamp == "":
				c.coverage["erasures"]++
				erasureGenerations[entityID] = change.generation
				delete(stamps, entityID)
			case change.beginGeneration != 0 && erasureGenerations[entityID] > change.beginGeneration:
				c.coverage["rows that were erased during their replacement"]++
			default:
				stamps[entityID] = stamp
			}
		}
		c.scoreStates = append(c.scoreStates, scoreState{change.generation, stamps})
	}
}

func (c *checker) getScores(generation uint64) map[string]string {
	isLater := func(index int) bool { return c.scoreStates[index].generation > generation }
	return c.scoreStates[sort.Search(len(c.scoreStates), isLater)-1].stamps
}

func (c *checker) checkScoreRead(r read) {
	expected := c.getScores(r.response.Generation)
	actual := map[string]string{}
	for _, group := range r.response.Features {
		if group.Name == scoreGroup {
			actual[group.EntityId] = getStamp(group.Values)
		}
	}
	isEqual := len(r.response.Features) == len(expected) && maps.Equal(actual, expected)
	c.require(checkScores, isEqual, "%v: has %v, expected %v", r, r.response.Features, expected)
}

// checkSnapshotRead checks a read that only a named snapshot can serve. Other checks cover its generation and contents.
func (c *checker) checkSnapshotRead(r read) {
	lifetime, isSnapshot := c.snapshotLifetimes[r.request.LeaseToken]
	isAlive := isSnapshot && lifetime.start <= r.Sent && r.Received <= lifetime.end
	if !isAlive || r.Received < c.leases[r.request.LeaseToken].expiry {
		return
	}
	if r.Error == nil || r.Error.Reason == "LEASE_EXPIRED" || r.Error.Reason == "GENERATION_NOT_PUBLISHED" {
		c.require(checkSnapshot, r.Error == nil, "%v", r)
	}
}
