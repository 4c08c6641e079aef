package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// writeDataSet records one version of a data set, from before its write until its writer has the outcome.
// Its node is the set's name, and its request has the stamp of each sampled item.
const writeDataSet history.Method = "WriteDataSet"

const dataSetReaderCount = 4

// dataSet is what a genpin command imports. One writer produces its versions in sequence, and no two are equal.
type dataSet struct {
	name string
	// group is "" for documents.
	group string
	// Readers sample every stride-th of the items.
	itemCount, stride int
}

var (
	loadedRows      = dataSet{name: "loaded-row", group: loadedGroup, itemCount: 20000, stride: 250}
	loadedDocuments = dataSet{name: "loaded-document", itemCount: 800, stride: 10}
	kafkaPartitions = []dataSet{
		{name: "kafka-0", group: kafkaSource, itemCount: 8, stride: 1},
		{name: "kafka-1", group: kafkaSource, itemCount: 8, stride: 1},
	}
	dataSets = append([]dataSet{loadedRows, loadedDocuments}, kafkaPartitions...)
)

func (s dataSet) formatID(index int) string { return fmt.Sprint(s.name, "-", index) }

func (s dataSet) buildRead() *genpinv1.GetContextRequest {
	var ids []string
	var entities []*genpinv1.EntityReference
	for index := 0; index < s.itemCount; index += s.stride {
		ids = append(ids, s.formatID(index))
		entities = append(entities, &genpinv1.EntityReference{Id: s.formatID(index)})
	}
	if s.group == "" {
		return &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Ids: ids}}
	}
	return &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{Groups: []string{s.group}, Entities: entities}}
}

// findDataSet returns the name of the set that has the item id, or "".
func findDataSet(id string) string {
	for _, set := range dataSets {
		if strings.HasPrefix(id, set.name+"-") {
			return set.name
		}
	}
	return ""
}

// sampleItems returns the sampled items of stamps, which has "" for an absent item.
func (s dataSet) sampleItems(stamps []string) *structpb.Struct {
	sample := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for index := 0; index < s.itemCount; index += s.stride {
		if stamps[index] != "" {
			sample.Fields[s.formatID(index)] = structpb.NewStringValue(stamps[index])
		}
	}
	return sample
}

func (c *clients) runDataSetReader(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, drawDuration(random, 40*time.Millisecond)) == nil {
		request := pickElement(random, dataSets...).buildRead()
		switch random.IntN(4) {
		case 0:
			request.LeaseToken = c.drawGrant(random).GetLeaseToken()
		case 1:
			request.MaxStaleness = durationpb.New(pickElement(random, time.Second, time.Minute))
		}
		_ = c.call(history.GetContext, request, &genpinv1.GetContextResponse{}) // The record has the error.
	}
}

// waitForLastVersion waits until a read is fresh enough to have every earlier write of each of sets.
func (c *clients) waitForLastVersion(ctx context.Context, sets ...dataSet) error {
	startTime := time.Now()
	for _, set := range sets {
		err := wait.Poll(ctx, retryDelay, recoveryTimeout, func() error {
			request := set.buildRead()
			request.MaxStaleness = durationpb.New(time.Since(startTime))
			if failure := c.call(history.GetContext, request, &genpinv1.GetContextResponse{}); failure != nil {
				return failure
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the last version of %s: %w", set.name, err)
		}
	}
	return nil
}
