package recorder

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	// MinDimension is the number of components of a prototype that are not zero.
	MinDimension        = 16
	smallComponentCount = 4
	vectorNorm          = 1024
	prototypeCount      = 24
	modelCount          = 8
	maxFanOut           = 5
	// bucketSize is the number of documents or markers that one request of the final scan reads.
	bucketSize = 500
)

var (
	groupNames = []string{"billing", "profile", "usage"}
	// An edge of edgeTypes[i] leads from a node of nodeTypes[i] to one of the next type, so long walks have cycles.
	nodeTypes = []string{"customer", "contract", "device"}
	edgeTypes = []string{"signed", "covers", "belongs_to"}
	// boundaryValues are properties that a conversion to or from JSON could change.
	boundaryValues = []any{"", "\"\\\n\x00\x7f<&\u2028é😀", "1", 1e21, 1e-7, 0.30000000000000004, float64(1 << 53), math.MaxFloat64, math.SmallestNonzeroFloat64, []any{}, map[string]any{"": nil}}
)

// keySpace is a set of keys that no other key space has.
type keySpace struct {
	prefix                       string
	customerCount, documentCount int
}

func (r *Recorder) getSharedSpace() keySpace {
	return keySpace{"", r.CustomerCount, r.DocumentCount}
}

func (s keySpace) formatNodeID(typeIndex, index int) string {
	return fmt.Sprint(s.prefix, nodeTypes[typeIndex%len(nodeTypes)], "-", index%s.customerCount)
}

// drawIndex returns a skewed index below count: a few keys change in most generations, and most change rarely.
func (c *client) drawIndex(count int) int {
	return int(math.Pow(c.random.Float64(), 4) * float64(count))
}

func (r *Recorder) buildSchema(addedColumnCount int64) *genpinv1.Schema {
	columns := []*genpinv1.Column{
		{Name: "marker", Type: genpinv1.ColumnType_COLUMN_TYPE_STRING},
		{Name: "amount", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT64},
	}
	for index := range addedColumnCount {
		columns = append(columns, &genpinv1.Column{Name: fmt.Sprint("added_", index), Type: genpinv1.ColumnType_COLUMN_TYPE_INT64})
	}
	schema := &genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: uint32(r.Dimension), Metric: r.Header.Metric}}
	schema.UniqueKeys = r.listUniqueKeys()
	if r.usesNotes() {
		metric := history.GetVectorMetric(r.Header.Metric, history.VectorName)
		schema.Vectors = []*genpinv1.VectorSchema{{Name: history.VectorName, Dimension: uint32(r.Dimension), Metric: metric}}
	}
	for _, name := range groupNames {
		schema.FeatureGroups = append(schema.FeatureGroups, &genpinv1.FeatureGroupSchema{Name: name, Columns: columns})
	}
	return schema
}

// generatePrototypes returns integer vectors whose norm is exactly vectorNorm, a power of two. Their inner products
// and cosines are exact in float32 in any order of summation, so the checker needs no tolerance. The last four
// components are small.
func generatePrototypes(random *rand.Rand, dimension int) [][]float32 {
	var prototypes [][]float32
	for len(prototypes) < prototypeCount {
		vector := make([]float32, dimension)
		remainder := vectorNorm * vectorNorm
		for index := range MinDimension {
			component := int(math.Sqrt(float64(remainder)))
			if index < MinDimension-smallComponentCount-1 {
				component = random.IntN(601) - 300
			}
			remainder -= component * component
			// The large components are spread evenly.
			position := index * (dimension - smallComponentCount) / (MinDimension - smallComponentCount)
			vector[min(position, dimension-MinDimension+index)] = float32(component)
		}
		if remainder == 0 {
			prototypes = append(prototypes, vector)
		}
	}
	return prototypes
}

// drawVector varies the small components of a prototype, which yields exact ties and scores that differ by less
// than the resolution of int8. Some vectors also have components exchanged, which keeps their norm and moves them
// between the clusters, so that a wrong bound of a cluster changes answers.
func (c *client) drawVector() []float32 {
	vector := slices.Clone(pickElement(c.random, c.prototypes))
	scale := float32(1 + c.random.IntN(2))
	for index := range vector {
		vector[index] *= scale
		if index >= c.Dimension-smallComponentCount && c.drawChance(0.5) {
			vector[index] = -vector[index]
		}
	}
	for range pickElement(c.random, []int{0, 0, 0, 1, 2, 4}) {
		first, second := c.random.IntN(c.Dimension), c.random.IntN(c.Dimension)
		vector[first], vector[second] = vector[second], vector[first]
	}
	return vector
}

// drawModel returns a property value of each kind that a filter from the walk distinguishes.
func (c *client) drawModel() any {
	model := c.random.IntN(modelCount)
	return pickElement(c.random, []any{
		fmt.Sprint(model), fmt.Sprint(model), model, true, nil, []any{model, fmt.Sprint(c.random.IntN(modelCount))}, map[string]any{"model": model},
	})
}

func buildStruct(fields map[string]any) *structpb.Struct {
	result, err := structpb.NewStruct(fields)
	if err != nil {
		panic(err) // Every caller passes JSON types.
	}
	return result
}

// marker identifies one transaction or chunk.
type marker struct {
	id, bucket string
}

func (r *Recorder) allocateMarker() marker {
	number := r.markerCount.Add(1)
	return marker{fmt.Sprint(history.MarkerPrefix, number), fmt.Sprint("bucket-", number/bucketSize)}
}

func (r *Recorder) addScan(scans map[string]*genpinv1.GetContextRequest, key string, request *genpinv1.GetContextRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	scans[key] = request
}

func buildFeatureScan(entityID string) *genpinv1.GetContextRequest {
	return &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: entityID}}
}

func buildWalkScan(nodeID string, edgeTypes ...string) *genpinv1.GetContextRequest {
	return &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: nodeID, EdgeTypes: edgeTypes}}
}

func (r *Recorder) buildDocumentScan(bucket string) *genpinv1.GetContextRequest {
	return &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{
		Vector: r.prototypes[0], K: bucketSize, Filters: []*genpinv1.LabelFilter{{Name: "bucket", Values: []string{bucket}}},
	}}
}

func buildPutNode(id, nodeType string, properties map[string]any) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: nodeType, Properties: buildStruct(properties)}}}
}

func buildPutEdge(sourceID, edgeType, targetID string, m marker) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{
		SourceId: sourceID, Type: edgeType, TargetId: targetID, Properties: buildStruct(map[string]any{"marker": m.id}),
	}}}
}

func buildPutFeatures(entityID, group string, values map[string]any) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: entityID, Group: group, Values: buildStruct(values)}}}
}

func (c *client) buildPutDocument(id, bucket string, m marker) *genpinv1.Event {
	labels := []string{"bucket=" + bucket, fmt.Sprint("model=", c.random.IntN(modelCount))}
	if c.drawChance(0.1) {
		labels = append(labels, "model=true")
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: &genpinv1.PutDocument{
		Id: id, Text: m.id, Labels: append(labels, fmt.Sprint("tier=", c.random.IntN(2))), Vector: c.drawVector(),
	}}}
}

// buildMarker returns the events that link a marker node to its bucket's node.
func (c *client) buildMarker(m marker) []*genpinv1.Event {
	c.addScan(c.markerScans, m.bucket, buildWalkScan(m.bucket, "lists"))
	return []*genpinv1.Event{
		buildPutNode(m.id, "marker", map[string]any{"marker": m.id}),
		buildPutNode(m.bucket, "bucket", map[string]any{"size": bucketSize}),
		buildPutEdge(m.bucket, "lists", m.id, m),
	}
}

// buildChunkMarker returns a marker in the store of a backfill.
func (c *client) buildChunkMarker(store genpinv1.Store, m marker) *genpinv1.Event {
	switch store {
	case genpinv1.Store_STORE_FEATURE:
		c.addScan(c.markerScans, m.id, buildFeatureScan(m.id))
		return buildPutFeatures(m.id, groupNames[0], map[string]any{"marker": m.id})
	case genpinv1.Store_STORE_GRAPH:
		c.addScan(c.markerScans, m.id, buildWalkScan(m.id))
		return buildPutNode(m.id, "marker", map[string]any{"marker": m.id})
	default:
		c.addScan(c.markerScans, "documents "+m.bucket, c.buildDocumentScan(m.bucket))
		return c.buildPutDocument(m.id, m.bucket, m)
	}
}

// drawEvent returns a put or a delete in store, near the customer with the given index, and the event's key.
func (c *client) drawEvent(store genpinv1.Store, space keySpace, index int, m marker) (event *genpinv1.Event, key string) {
	isDelete := c.drawChance(0.2)
	switch store {
	case genpinv1.Store_STORE_FEATURE:
		id, group := space.formatNodeID(0, index), pickElement(c.random, groupNames)
		c.addScan(c.keyScans, "features "+id, buildFeatureScan(id))
		if isDelete {
			return &genpinv1.Event{Change: &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{EntityId: id, Group: group}}}, id + group
		}
		values := map[string]any{"marker": m.id}
		if c.drawChance(0.7) {
			values["amount"] = pickElement(c.random, []any{nil, c.random.NormFloat64()})
		}
		if count := c.addedColumnCount.Load(); count > 0 {
			values[fmt.Sprint("added_", count-1)] = c.random.IntN(1000)
		}
		return buildPutFeatures(id, group, values), id + group
	case genpinv1.Store_STORE_GRAPH:
		event, key = c.drawGraphEvent(space, index, isDelete, m)
		return c.addTestedProperties(event), key
	default:
		index = c.drawIndex(space.documentCount)
		id, bucket := fmt.Sprint(space.prefix, "document-", index), fmt.Sprint(space.prefix, index/bucketSize)
		c.addScan(c.keyScans, "documents "+bucket, c.buildDocumentScan(bucket))
		if isDelete {
			return &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: id}}}, id
		}
		return c.addTestedProperties(c.buildPutDocument(id, bucket, m)), id
	}
}

func (c *client) drawGraphEvent(space keySpace, index int, isDelete bool, m marker) (event *genpinv1.Event, key string) {
	typeIndex := c.random.IntN(len(nodeTypes))
	id, edgeType := space.formatNodeID(typeIndex, index), edgeTypes[typeIndex]
	c.addScan(c.keyScans, "walk "+id, buildWalkScan(id, edgeType))
	if c.drawChance(0.4) {
		if isDelete {
			return &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: id}}}, id
		}
		return buildPutNode(id, nodeTypes[typeIndex], map[string]any{"marker": m.id, "model": c.drawModel(), "note": pickElement(c.random, boundaryValues)}), id
	}
	targetID := space.formatNodeID(typeIndex+1, index+c.random.IntN(maxFanOut))
	if isDelete {
		return &genpinv1.Event{Change: &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{SourceId: id, Type: edgeType, TargetId: targetID}}}, id + targetID
	}
	return buildPutEdge(id, edgeType, targetID, m), id + targetID
}

// drawTransaction returns a transaction across all three stores. It may change one key several times.
func (c *client) drawTransaction(space keySpace) *genpinv1.Transaction {
	m := c.allocateMarker()
	return &genpinv1.Transaction{Events: append(c.buildMarker(m), c.drawEvents(space, m)...)}
}

// drawEvents returns events for all three stores, near one customer.
func (c *client) drawEvents(space keySpace, m marker) []*genpinv1.Event {
	index := c.drawIndex(space.customerCount)
	var events []*genpinv1.Event
	for _, store := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT} {
		for range 1 + c.random.IntN(2) {
			event, _ := c.drawEvent(store, space, index, m)
			events = append(events, event)
		}
	}
	events = append(events, c.drawKeyEvents(space, space.formatNodeID(0, index))...)
	events = c.addNoteEvents(events, space, m, map[string]bool{})
	if space != c.getSharedSpace() {
		return events
	}
	return c.insertErasure(events, index)
}
