package costs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// A workload may take maxRelativeTime times the CPU time of as many ordinary events as a request can have. At ten times
	// its size it may take maxGrowth times as long, where quadratic work would take 100 times. Both compare times of one machine.
	maxRelativeTime = 40
	maxGrowth       = 50
	// A process may have baseBytes, and its workload's share of maxAddedBytes.
	baseBytes     = 300 << 20
	maxAddedBytes = 3 << 30

	maxEvents = limits.MaxEventsPerRequest
	// valueBytes leaves room for the other fields of a row.
	valueBytes = limits.MaxValueBytes - 1024
)

var clusterShape = cluster.Shape{
	PartitionCount: 1, FeatureShardCount: 4, GraphShardCount: 4, DocumentShardCount: 4,
	FeatureShardsPerHost: 4, GraphShardsPerHost: 4, DocumentShardsPerHost: 4,
}

type workload struct {
	name string
	// prepare, which may be nil, is not measured.
	prepare, send func(*testCluster)
}

func newNode(id string, properties *structpb.Struct) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "t", Properties: properties}}}
}

func newEdge(sourceID, edgeType, targetID string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: sourceID, Type: edgeType, TargetId: targetID}}}
}

func newRow(index int, group string, values *structpb.Struct) *genpinv1.Event {
	put := &genpinv1.PutFeatures{EntityId: fmt.Sprint(index), Group: group, Values: values}
	return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}}
}

// newDocument sets the id of put, and gives it a vector.
func newDocument(index int, put *genpinv1.PutDocument) *genpinv1.Event {
	put.Id = fmt.Sprint(index)
	put.Vector = []float32{1, float32(index)}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: put}}
}

func newVector(index int, name string, vector []float32) *genpinv1.Event {
	put := &genpinv1.PutVector{Id: fmt.Sprint(index), Name: name, Vector: vector, ComputedFrom: &genpinv1.PutVector_Text{Text: "x"}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: put}}
}

func newErasure(id string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_EraseEntity{EraseEntity: &genpinv1.EraseEntity{Id: id}}}
}

func newStruct(count int, newField func(index int) (string, *structpb.Value)) *structpb.Struct {
	fields := map[string]*structpb.Value{}
	for index := range count {
		name, value := newField(index)
		fields[name] = value
	}
	return &structpb.Struct{Fields: fields}
}

func newProperty(name string, value *structpb.Value) *structpb.Struct {
	return &structpb.Struct{Fields: map[string]*structpb.Value{name: value}}
}

func newRepeatedList(element *structpb.Value, count int) *structpb.Value {
	return structpb.NewListValue(&structpb.ListValue{Values: slices.Repeat([]*structpb.Value{element}, count)})
}

// newNumbers returns the most properties of a document. Their values differ between documents.
func newNumbers(prefix string, documentIndex int) *structpb.Struct {
	return newStruct(limits.MaxDocumentPropertyValues, func(index int) (string, *structpb.Value) {
		return fmt.Sprint(prefix, index), structpb.NewNumberValue(float64(documentIndex*limits.MaxDocumentPropertyValues + index))
	})
}

func padName(index, size int) string { return fmt.Sprintf("%0*d", size, index) }

func repeatText(unit string) string { return strings.Repeat(unit, valueBytes/len(unit)) }

func newGroup(name string, columnCount int, columnType genpinv1.ColumnType) *genpinv1.FeatureGroupSchema {
	group := &genpinv1.FeatureGroupSchema{Name: name}
	for index := range columnCount {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint("c", index), Type: columnType})
	}
	return group
}

func addVectors(c *testCluster, count int, dimension uint32) {
	addition := &genpinv1.Schema{}
	for index := range count {
		addition.Vectors = append(addition.Vectors, &genpinv1.VectorSchema{Name: fmt.Sprint("v", index), Dimension: dimension, Metric: genpinv1.Metric_METRIC_COSINE})
	}
	c.extendSchema(addition)
}

func addWideGroup(c *testCluster) {
	c.extendSchema(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroup("wide", limits.MaxColumnsPerGroup, genpinv1.ColumnType_COLUMN_TYPE_BOOL)}})
}

// sendEach returns a workload's function that sends one request.
func sendEach(maxCount int, newEvent func(index int) *genpinv1.Event) func(*testCluster) {
	return func(c *testCluster) { c.appendEvents(maxCount, newEvent) }
}

func sendTexts(maxCount int, text string) func(*testCluster) {
	return func(c *testCluster) {
		// Scaling the text, and not the count, also gives the small workload its share.
		part := strings.ToValidUTF8(text[:c.scaleCount(len(text))], "")
		var events []*genpinv1.Event
		for index := range maxCount {
			events = append(events, newDocument(index, &genpinv1.PutDocument{Text: part}))
		}
		require.NoError(c.t, c.sendEvents(events))
	}
}

func sendNodes(element *structpb.Value, elementBytes int) func(*testCluster) {
	return func(c *testCluster) {
		properties := newProperty("p", newRepeatedList(element, c.scaleCount(valueBytes/elementBytes)))
		require.NoError(c.t, c.sendEvents(slices.Repeat([]*genpinv1.Event{newNode("a", properties)}, 15)))
	}
}

func sendOrdinaryEvents(c *testCluster) {
	c.appendEvents(maxEvents, func(index int) *genpinv1.Event {
		if index%2 == 0 {
			return newNode(fmt.Sprint(index), newProperty("status", structpb.NewStringValue("active")))
		}
		return newDocument(index, &genpinv1.PutDocument{Text: fmt.Sprint("How to reset router ", index), Labels: []string{"plan=small"}})
	})
}

func listWorkloads() []workload {
	nested := structpb.NewBoolValue(true)
	for range limits.MaxPropertyDepth - 2 {
		nested = structpb.NewStructValue(newProperty("", nested))
	}
	random := rand.New(rand.NewPCG(1, 2))
	var ideographs strings.Builder
	for ideographs.Len() < valueBytes {
		ideographs.WriteRune(0x4e00 + random.Int32N(20_000))
	}
	addReversibleType := func(c *testCluster) {
		c.extendSchema(&genpinv1.Schema{ReversibleEdgeTypes: []*genpinv1.ReversibleEdgeType{{Name: "e"}}})
	}
	addDocumentWithProperties := func(c *testCluster) {
		addVectors(c, limits.MaxNamedVectors, 2)
		c.appendEvents(1, func(int) *genpinv1.Event {
			return newDocument(0, &genpinv1.PutDocument{Text: "x", Properties: newNumbers("p", 0)})
		})
	}
	return []workload{
		{"longest ids", addReversibleType, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newEdge(padName(index, limits.MaxIDBytes), "e", padName(index+1, limits.MaxIDBytes))
		})},
		{"edges of one node", addReversibleType, sendEach(maxEvents, func(index int) *genpinv1.Event { return newEdge("hub", "e", fmt.Sprint(index)) })},
		{"distinct edge types", nil, sendEach(maxEvents, func(index int) *genpinv1.Event { return newEdge("hub", fmt.Sprint(index), "a") })},
		{"distinct node property names", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newNode(fmt.Sprint(index), newNumbersOfNode(index))
		})},
		{"K1383 tiny elements", nil, sendNodes(newRepeatedList(nil, 0), 4)},
		{"deepest nesting", nil, sendNodes(nested, 128)},
		{"widest rows", addWideGroup, func(c *testCluster) {
			values := newStruct(limits.MaxColumnsPerGroup, func(index int) (string, *structpb.Value) { return fmt.Sprint("c", index), structpb.NewBoolValue(true) })
			c.appendEvents(maxEvents, func(index int) *genpinv1.Event { return newRow(index, "wide", values) })
		}},
		{"first column of a wide group", addWideGroup, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newRow(index, "wide", newProperty("c0", structpb.NewBoolValue(true)))
		})},
		{"last column of a wide group", addWideGroup, sendEach(limits.MaxEncodedAppendBytes/(limits.MaxColumnsPerGroup/4+32), func(index int) *genpinv1.Event {
			return newRow(index, "wide", newProperty(fmt.Sprint("c", limits.MaxColumnsPerGroup-1), structpb.NewBoolValue(true)))
		})},
		{"distinct property values", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newDocument(index, &genpinv1.PutDocument{Properties: newNumbers("p", index)})
		})},
		{"K1387 distinct property names", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newDocument(index, &genpinv1.PutDocument{Properties: newNumbers(fmt.Sprint(index, "_"), index)})
		})},
		{"distinct labels", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			put := &genpinv1.PutDocument{}
			for number := range limits.MaxLabelsPerDocument {
				put.Labels = append(put.Labels, fmt.Sprintf("k=%x", index*limits.MaxLabelsPerDocument+number))
			}
			return newDocument(index, put)
		})},
		{"distinct terms", nil, sendTexts(15, ideographs.String())},
		{"K1386 expanding text", nil, sendTexts(2, repeatText("\ufdfa"))},
		{"combining marks", nil, sendTexts(15, repeatText("a\u0301"))},
		{"longest vectors", func(c *testCluster) {
			addVectors(c, 1, limits.MaxVectorDimension)
			c.appendEvents(2048, func(index int) *genpinv1.Event { return newDocument(index, &genpinv1.PutDocument{Text: "x"}) })
		}, sendEach(maxEvents, func(index int) *genpinv1.Event {
			vector := slices.Repeat([]float32{limits.MaxVectorComponent / 2}, limits.MaxVectorDimension)
			vector[index] = 0
			return newVector(index, "v0", vector)
		})},
		{"K1385 puts and retractions of one document", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			if index%2 == 0 {
				return newDocument(0, &genpinv1.PutDocument{Text: "x"})
			}
			return &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: "0"}}}
		})},
		{"K1385 vectors of one document", addDocumentWithProperties, sendEach(maxEvents, func(index int) *genpinv1.Event {
			return newVector(0, fmt.Sprint("v", index%limits.MaxNamedVectors), []float32{1, float32(index)})
		})},
		// Each vector indexes the properties of its document again, so this is bounded only by the stored documents (K1862).
		{"vectors of one request's documents", func(c *testCluster) {
			addVectors(c, 1, 2)
			c.appendEvents(1600, func(index int) *genpinv1.Event {
				return newDocument(index, &genpinv1.PutDocument{Text: "x", Properties: newNumbers("p", index)})
			})
		}, sendEach(1600, func(index int) *genpinv1.Event {
			return newVector(index, "v0", []float32{1, float32(index)})
		})},
		{"erasures of one node", sendEach(maxEvents, func(index int) *genpinv1.Event { return newEdge(fmt.Sprint(index), "e", "hub") }),
			sendEach(maxEvents, func(int) *genpinv1.Event { return newErasure("hub") })},
		{"distinct erasures", sendOrdinaryEvents, sendEach(maxEvents, func(index int) *genpinv1.Event { return newErasure(fmt.Sprint(index)) })},
		{"longest marks", nil, sendEach(maxEvents, func(index int) *genpinv1.Event {
			text := padName(index, limits.MaxMarkTextBytes)
			item := &genpinv1.Item{Id: fmt.Sprint(index)}
			mark := &genpinv1.MarkInvalid{Store: genpinv1.Store_STORE_DOCUMENT, Item: item, Row: text, Column: text, Cause: text}
			return &genpinv1.Event{Change: &genpinv1.Event_MarkInvalid{MarkInvalid: mark}}
		})},
		{"largest schema", nil, sendLargestSchema},
		{"most streams", nil, openMostStreams},
		{"most staged parts", nil, stageMostParts},
		{"most chunks ahead", nil, stageChunksInReverse},
	}
}

func newNumbersOfNode(nodeIndex int) *structpb.Struct {
	return newStruct(8, func(index int) (string, *structpb.Value) {
		return fmt.Sprint(nodeIndex, "_", index), structpb.NewBoolValue(true)
	})
}

// sendLargestSchema also makes small changes afterwards, each of which sends the whole schema to every host.
func sendLargestSchema(c *testCluster) {
	const changeCount, columnCount = 10, 100
	addition := &genpinv1.Schema{}
	for index := range c.scaleCount(limits.MaxFeatureGroups - changeCount) {
		name := fmt.Sprint("name", index)
		addition.FeatureGroups = append(addition.FeatureGroups, newGroup(name, columnCount, genpinv1.ColumnType_COLUMN_TYPE_FLOAT32))
		addition.EdgeTypes = append(addition.EdgeTypes, &genpinv1.EdgeTypeSchema{Name: name})
		addition.Labels = append(addition.Labels, &genpinv1.LabelSchema{Name: name})
		addition.UniqueKeys = append(addition.UniqueKeys, &genpinv1.UniqueKeySchema{Name: name})
	}
	c.extendSchema(addition)
	for index := range changeCount {
		c.extendSchema(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: fmt.Sprint("added", index)}}})
	}
}

// openMostStreams also fills the partition's space for source checkpoints.
func openMostStreams(c *testCluster) {
	var calls errgroup.Group
	calls.SetLimit(256)
	for index := range c.scaleCount(limits.MaxStreamsPerPartition - 1) {
		calls.Go(func() error {
			state, err := c.outbox.OpenStream(c.t.Context(), &genpinv1.OpenStreamRequest{Stream: padName(index, limits.MaxNameBytes)})
			if err != nil {
				return err
			}
			_, err = c.outbox.Append(c.t.Context(), &genpinv1.AppendRequest{
				Stream: state.Stream, Epoch: state.Epoch, FirstSequence: 1,
				SourceCheckpoint: make([]byte, limits.MaxCheckpointBytesPerPartition/limits.MaxStreamsPerPartition),
				Transactions:     []*genpinv1.Transaction{{Events: []*genpinv1.Event{newNode("a", nil)}}},
			})
			return err
		})
	}
	require.NoError(c.t, calls.Wait())
}

func stageMostParts(c *testCluster) {
	state, err := c.outbox.OpenStream(c.t.Context(), &genpinv1.OpenStreamRequest{Stream: "parts"})
	require.NoError(c.t, err)
	call, err := c.outbox.StreamAppends(c.t.Context())
	require.NoError(c.t, err)
	partCount := c.scaleCount(limits.MaxStagedParts)
	var sender errgroup.Group
	sender.Go(func() error {
		for index := range partCount + 1 {
			part := &genpinv1.TransactionPart{Number: uint64(index + 1), Commit: index == partCount}
			if !part.Commit {
				part.Events = []*genpinv1.Event{newNode(fmt.Sprint(index), nil)}
			}
			if err := call.Send(&genpinv1.AppendRequest{Stream: state.Stream, Epoch: state.Epoch, FirstSequence: 1, Part: part}); err != nil {
				return err
			}
		}
		return call.CloseSend()
	})
	for range partCount + 1 {
		_, err := call.Recv()
		require.NoError(c.t, err)
	}
	require.NoError(c.t, sender.Wait())
}

// stageChunksInReverse sends a chunk again if it has given up waiting for its predecessors.
func stageChunksInReverse(c *testCluster) {
	const store = genpinv1.Store_STORE_GRAPH
	state, err := c.outbox.BeginBackfill(c.t.Context(), &genpinv1.BeginBackfillRequest{Store: store, Name: "nodes"})
	require.NoError(c.t, err)
	properties := newProperty("p", newRepeatedList(newRepeatedList(nil, 0), c.scaleCount(valueBytes/4/4)))
	stageChunk := func(sequence uint64) error {
		events := []*genpinv1.Event{newNode(fmt.Sprint(sequence), properties)}
		_, err := c.outbox.StageBackfillChunk(c.t.Context(), &genpinv1.BackfillChunk{Store: store, BeginGeneration: state.BeginGeneration, Sequence: sequence, Events: events})
		return err
	}
	var calls errgroup.Group
	results := make([]error, limits.MaxPipelinedChunks)
	for index := len(results) - 1; index >= 0; index-- {
		calls.Go(func() error {
			results[index] = stageChunk(uint64(index + 1))
			return nil
		})
	}
	require.NoError(c.t, calls.Wait())
	for index, result := range results {
		if result != nil {
			require.NoError(c.t, stageChunk(uint64(index+1)))
		}
	}
	_, err = c.outbox.EndBackfill(c.t.Context(), &genpinv1.EndBackfillRequest{Store: store, BeginGeneration: state.BeginGeneration})
	require.NoError(c.t, err)
}

// measureWorkload uses a new cluster, and checks its memory.
func measureWorkload(t *testing.T, name string, measured workload, share float64) (result cost) {
	t.Run(name, func(t *testing.T) {
		c := startCluster(t, share)
		c.extendSchema(&genpinv1.Schema{
			Documents: &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_COSINE}, Keywords: &genpinv1.KeywordSchema{},
		})
		if measured.prepare != nil {
			measured.prepare(c)
		}
		result = c.measureCost(measured.send)
		t.Log(result, t.Name())
		require.Less(t, result.peakBytes, baseBytes+int(share*maxAddedBytes), "the resident memory of %s", result.peakNode)
	})
	return result
}

func TestCostliestRequestsTakeBoundedTimeAndMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector multiplies the memory")
	}
	share := 0.2
	if *isFull {
		share = 1
	}
	ordinary := measureWorkload(t, "ordinary events", workload{send: sendOrdinaryEvents}, share)
	for _, measured := range listWorkloads() {
		t.Run(measured.name, func(t *testing.T) {
			small := measureWorkload(t, "small", measured, share/10)
			large := measureWorkload(t, "large", measured, share)
			require.Less(t, large.cpuTime, maxRelativeTime*ordinary.cpuTime, "compared with ordinary events")
			// A small time has too few clock ticks to be compared.
			require.Less(t, large.cpuTime, maxGrowth*max(small.cpuTime, ordinary.cpuTime/2), "compared with a tenth of the size")
		})
	}
}
