package check

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// item is one row of an answer. The digest of a node or edge is its revision, or 0 if its content
// does not belong to that revision.
type item struct {
	key               source.Key
	writtenGeneration uint64
	digest            uint64
}

// observation is an answer reduced to about 1 KB, which waits until the model has reached its generation.
type observation struct {
	query      source.Query
	generation uint64
	// oldestGeneration is set if the stores were read at generations in [oldestGeneration, generation].
	oldestGeneration uint64
	isReadBack       bool
	hasNextPage      bool
	// items is features, start, steps and documents, in that order. A step is an edge and its target.
	items                             []item
	features, start, steps, documents []item
	scores                            []float32
	// modelMask is the set of device models that documents may have, or 0 if uncertain writes leave it open.
	// A walk always has a device. The comparison sets it.
	modelMask uint64
}

func digestDocument(text string, labels []string) uint64 {
	digest := xxhash.Sum64String(text)
	for _, label := range labels {
		digest = digest*31 + xxhash.Sum64String(label)
	}
	return digest
}

func digestEdge(properties *structpb.Struct) uint64 {
	if len(properties.GetFields()) != 1 {
		return 0
	}
	return getRevision(properties)
}

func digestNode(kind source.Kind, node *genpinv1.Node) uint64 {
	revision, fields := getRevision(node.GetProperties()), node.GetProperties().GetFields()
	nodeType, property, value := source.DescribeNode(kind, revision)
	if node.GetType() != nodeType || len(fields) != 2 || fields[property].GetStringValue() != value {
		return 0
	}
	return revision
}

func getRevision(properties *structpb.Struct) uint64 {
	number := properties.GetFields()[source.RevisionName].GetNumberValue()
	if number < 1 || number != float64(uint64(number)) {
		return 0
	}
	return uint64(number)
}

// observe reduces response. It fails if response names something that query cannot return.
func observe(dataset *source.Dataset, query source.Query, response *genpinv1.GetContextResponse) (*observation, error) {
	walk := response.GetWalk()
	o := &observation{
		query: query, generation: response.Generation, hasNextPage: walk.GetNextPageToken() != "",
		items: make([]item, 0, len(response.Features)+1+2*len(walk.GetSteps())+len(response.Documents)),
	}
	sectionStart := 0
	endSection := func() (section []item) {
		section, sectionStart = o.items[sectionStart:], len(o.items)
		return section
	}
	for _, group := range response.Features {
		index := 0
		for index < dataset.Profile.FeatureGroupCount && source.GetGroupName(index) != group.Name {
			index++
		}
		if index == dataset.Profile.FeatureGroupCount {
			return nil, fmt.Errorf("unknown feature group %q", group.Name)
		}
		o.items = append(o.items, item{source.NewKey(source.KindFeatures, query.Customer, index, 0), group.WrittenGeneration, xxhash.Sum64(group.PackedRow)})
	}
	o.features = endSection()
	if start := walk.GetStart(); start != nil {
		key := source.NewKey(source.KindCustomer, query.Customer, 0, 0)
		if !key.HasID(start.Id) {
			return nil, fmt.Errorf("the walk starts at %q", start.Id)
		}
		o.items = append(o.items, item{key, start.WrittenGeneration, digestNode(source.KindCustomer, start)})
	}
	o.start = endSection()
	for _, step := range walk.GetSteps() {
		kind := source.KindContract
		if step.Hop == 2 {
			kind = source.KindDevice
		}
		key, isValid := source.ParseID(kind, step.Target.GetId())
		if !isValid || step.Hop < 1 || step.Hop > 2 || !key.GetEdge().GetSource().HasID(step.SourceId) {
			return nil, fmt.Errorf("the walk has a step from %q to %q at hop %d", step.SourceId, step.Target.GetId(), step.Hop)
		}
		o.items = append(o.items, item{key.GetEdge(), step.EdgeWrittenGeneration, digestEdge(step.EdgeProperties)},
			item{key, step.Target.WrittenGeneration, digestNode(kind, step.Target)})
	}
	o.steps = endSection()
	o.scores = make([]float32, len(response.Documents))
	for i, document := range response.Documents {
		key, isValid := source.ParseID(source.KindDocument, document.Id)
		if !isValid {
			return nil, fmt.Errorf("unknown document %q", document.Id)
		}
		o.items = append(o.items, item{key, document.WrittenGeneration, digestDocument(document.Text, document.Labels)})
		o.scores[i] = document.Score
	}
	o.documents = endSection()
	return o, nil
}

func findItem(items []item, key source.Key) (found item, exists bool) {
	for _, candidate := range items {
		if candidate.key == key {
			return candidate, true
		}
	}
	return item{}, false
}
