package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/test/audit/history"
)

const (
	checkLoadVersion  = "load --replace: a generation has exactly one input, and none older than an earlier generation's"
	checkLoadAge      = "load --replace: staleness covers each completed load"
	checkKafkaVersion = "Kafka: a generation has a prefix of a partition's committed records, and no shorter one than an earlier generation"
	checkKafkaAge     = "Kafka: staleness covers each committed record"
)

// dataSetModel has the versions of one data set. Version 0 is empty, and writes[i] has produced version i+1.
type dataSetModel struct {
	writes []*history.Call
	// versionNumbers is keyed by the formatted stamps.
	versionNumbers map[string]int
	reads          []read
}

// getDataSet returns the name of the data set that r reads, or "".
func (r read) getDataSet() string {
	if entities := r.request.Features.GetEntities(); len(entities) > 0 {
		return findDataSet(entities[0].Id)
	}
	if ids := r.request.Documents.GetIds(); len(ids) > 0 {
		return findDataSet(ids[0])
	}
	return ""
}

func (c *checker) getDataSetModel(name string) *dataSetModel {
	if c.dataSets[name] == nil {
		c.dataSets[name] = &dataSetModel{versionNumbers: map[string]int{fmt.Sprint(map[string]any{}): 0}}
	}
	return c.dataSets[name]
}

func (c *checker) indexDataSetWrite(call *history.Call) {
	set := c.getDataSetModel(call.Node)
	set.writes = append(set.writes, call)
	set.versionNumbers[fmt.Sprint(decodeMessage(call.Request, &structpb.Struct{}).AsMap())] = len(set.writes)
	c.coverage["versions of "+call.Node]++
}

func formatDataSetItems(r read) string {
	stamps := map[string]any{}
	for _, group := range r.response.Features {
		stamps[group.EntityId] = getStamp(group.Values)
	}
	for _, document := range r.response.Documents {
		stamps[document.Id] = document.Text
	}
	return fmt.Sprint(stamps)
}

func getDataSetChecks(name string) (versionCheck, ageCheck string) {
	if name == loadedRows.name || name == loadedDocuments.name {
		return checkLoadVersion, checkLoadAge
	}
	return checkKafkaVersion, checkKafkaAge
}

func (c *checker) checkDataSet(name string, set *dataSetModel) {
	versionCheck, ageCheck := getDataSetChecks(name)
	slices.SortFunc(set.reads, func(a, b read) int { return cmp.Compare(a.response.Generation, b.response.Generation) })
	var previousGeneration uint64
	previousNumber := 0
	for _, r := range set.reads {
		items := formatDataSetItems(r)
		number, isVersion := set.versionNumbers[items]
		isVersion = isVersion && (number == 0 || set.writes[number-1].Sent <= r.Received)
		isOrdered := number == previousNumber || number > previousNumber && r.response.Generation > previousGeneration
		c.require(versionCheck, isVersion && isOrdered, "%v: has version %d after %d of generation %d: %s",
			r, number, previousNumber, previousGeneration, items)
		if !isVersion {
			continue
		}
		previousGeneration = r.response.Generation
		previousNumber = number
		// Staleness leaves a source out until its stream has been opened.
		if r.response.Staleness == nil || ageCheck == checkKafkaAge && number == 0 {
			continue
		}
		var age time.Duration
		if number < len(set.writes) {
			age = r.Sent - set.writes[number].Received
		}
		staleness := r.response.Staleness.AsDuration()
		c.require(ageCheck, float64(age)*(1-clockRateTolerance) <= float64(staleness),
			"%v: staleness is %v, but version %d was replaced %v earlier", r, staleness, number, age)
	}
}
