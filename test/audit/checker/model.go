package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
	"github.com/bilmora/genpin/test/audit/history"
)

const defaultK = 20

// table identifies a set of rows: an entity's groups, a node's edges of one type, all nodes or all documents.
type table struct {
	kind, owner, edgeType string
}

var (
	nodeTable     = table{kind: "node"}
	documentTable = table{kind: "document"}
)

type rowKey struct {
	table table
	name  string
}

// version is the put that a row currently holds.
type version struct {
	event  *genpinv1.Event
	writer *write
}

// model is the state of all stores at one generation.
type model struct {
	metric genpinv1.Metric
	tables map[table]map[string]version
	// documents holds the document table, as an array because every search scans it. A retracted one has no writer.
	documents       []hit
	documentIndexes map[string]int
	// liveGenerations holds the generation in which a live event last wrote or deleted a row.
	liveGenerations map[rowKey]uint64
	// erasedGenerations holds the generation in which an entity was last erased.
	erasedGenerations map[string]uint64
	// ownedRows holds the rows that each entity has owned since then.
	ownedRows         map[string][]rowKey
	skippedEventCount int
}

// hit is a document; score is set during a search.
type hit struct {
	*genpinv1.PutDocument
	writer      *write
	vector      []float32
	squaredNorm float64
	score       float32
	// ownerID is empty for a shared document.
	ownerID string
}

func newModel(metric genpinv1.Metric) *model {
	return &model{
		metric: metric, tables: map[table]map[string]version{}, documentIndexes: map[string]int{},
		liveGenerations: map[rowKey]uint64{}, erasedGenerations: map[string]uint64{}, ownedRows: map[string][]rowKey{},
	}
}

func (m *model) setDocument(id string, document *genpinv1.PutDocument, writer *write) {
	index, exists := m.documentIndexes[id]
	if !exists {
		index, m.documents = len(m.documents), append(m.documents, hit{})
		m.documentIndexes[id] = index
	}
	if document == nil {
		m.documents[index].writer = nil
		return
	}
	vector := append(m.documents[index].vector[:0], document.Vector...)
	m.documents[index] = hit{PutDocument: document, writer: writer, vector: vector, squaredNorm: computeInnerProduct(vector, vector)}
}

func getRowKey(event *genpinv1.Event) (key rowKey, isPut bool) {
	switch change := event.Change.(type) {
	case *genpinv1.Event_PutFeatures:
		return rowKey{table{"features", change.PutFeatures.EntityId, ""}, change.PutFeatures.Group}, true
	case *genpinv1.Event_DeleteFeatures:
		return rowKey{table{"features", change.DeleteFeatures.EntityId, ""}, change.DeleteFeatures.Group}, false
	case *genpinv1.Event_PutNode:
		return rowKey{nodeTable, change.PutNode.Id}, true
	case *genpinv1.Event_DeleteNode:
		return rowKey{nodeTable, change.DeleteNode.Id}, false
	case *genpinv1.Event_PutEdge:
		return rowKey{table{"edge", change.PutEdge.SourceId, change.PutEdge.Type}, change.PutEdge.TargetId}, true
	case *genpinv1.Event_DeleteEdge:
		return rowKey{table{"edge", change.DeleteEdge.SourceId, change.DeleteEdge.Type}, change.DeleteEdge.TargetId}, false
	case *genpinv1.Event_PutKey:
		return getKeyRow(change.PutKey.Name, change.PutKey.Value), true
	case *genpinv1.Event_DeleteKey:
		return getKeyRow(change.DeleteKey.Name, change.DeleteKey.Value), false
	case *genpinv1.Event_PutDocument:
		return rowKey{documentTable, change.PutDocument.Id}, true
	case *genpinv1.Event_PutOwnDocument:
		return rowKey{getOwnTable(change.PutOwnDocument.OwnerId), change.PutOwnDocument.Document.Id}, true
	case *genpinv1.Event_RetractOwnDocument:
		return rowKey{getOwnTable(change.RetractOwnDocument.OwnerId), change.RetractOwnDocument.Id}, false
	case *genpinv1.Event_PutVector:
		return rowKey{getVectorTable(change.PutVector.OwnerId, change.PutVector.Name), change.PutVector.Id}, true
	case *genpinv1.Event_DeleteVector:
		return rowKey{getVectorTable(change.DeleteVector.OwnerId, change.DeleteVector.Name), change.DeleteVector.Id}, false
	default:
		return rowKey{documentTable, event.GetRetractDocument().GetId()}, false
	}
}

func (m *model) applyWrite(w *write) {
	for _, event := range w.events {
		if erasure := event.GetEraseEntity(); erasure != nil {
			m.eraseEntity(erasure.Id, w.generation)
			continue
		}
		key, isPut := getRowKey(event)
		if w.chunk == nil {
			m.liveGenerations[key] = w.generation
		} else if m.liveGenerations[key] > w.chunk.BeginGeneration {
			m.skippedEventCount++
			continue
		}
		if key.table == documentTable {
			m.setDocument(key.name, event.GetPutDocument(), w)
			continue
		}
		if !isPut || w.chunk != nil && m.isErasedAfter(event, w.chunk.BeginGeneration) {
			delete(m.tables[key.table], key.name)
			continue
		}
		if m.tables[key.table] == nil {
			m.tables[key.table] = map[string]version{}
		}
		m.indexOwners(key, event)
		m.tables[key.table][key.name] = version{event, w}
	}
}

// item is one feature group, node, edge or document of an answer. writer is set in expected items only.
type item struct {
	message proto.Message
	writer  *write
}

func (m *model) readFeatures(query *genpinv1.FeatureQuery, walk []visit) []item {
	items := m.readEntityFeatures(query, query.GetEntityId())
	for _, id := range m.listEntityIDs(query.GetEntities(), walk) {
		items = append(items, m.readEntityFeatures(query, id)...)
	}
	return items
}

func (m *model) readEntityFeatures(query *genpinv1.FeatureQuery, entityID string) []item {
	var items []item
	groups := m.tables[table{"features", entityID, ""}]
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if len(query.Groups) > 0 && !slices.Contains(query.Groups, name) {
			continue
		}
		group := &genpinv1.FeatureGroup{Name: name, WrittenGeneration: groups[name].writer.generation}
		if len(query.Entities) > 0 {
			group.EntityId = entityID
		}
		if !query.Packed {
			group.Values = groups[name].event.GetPutFeatures().Values
		}
		items = append(items, item{group, groups[name].writer})
	}
	return items
}

// visit is the start of a walk, at hop 0, or one of its steps.
type visit struct {
	hop        uint32
	edge, node version
}

// readWalk returns the whole walk in depth-first pre-order.
func (m *model) readWalk(query *genpinv1.WalkQuery) []visit {
	var visits []visit
	var visitNode func(id string, hop int, edge version)
	visitNode = func(id string, hop int, edge version) {
		node, exists := m.tables[nodeTable][id]
		edgeProperties := edge.event.GetPutEdge().GetProperties()
		if !exists || !predicatetest.MatchStep(query.Filters, hop, edgeProperties, node.event.GetPutNode().Properties) {
			return
		}
		visits = append(visits, visit{uint32(hop), edge, node})
		if hop < len(query.EdgeTypes) {
			edges := m.listHopEdges(query, hop+1, id)
			for _, targetID := range slices.Sorted(maps.Keys(edges)) {
				visitNode(targetID, hop+1, edges[targetID])
			}
		}
	}
	visitNode(m.getStartID(query), 0, version{})
	return visits
}

func convertVisits(visits []visit) []item {
	var items []item
	for _, v := range visits {
		if edge := v.edge.event.GetPutEdge(); edge != nil {
			step := &genpinv1.WalkStep{Hop: v.hop, SourceId: edge.SourceId, EdgeProperties: edge.Properties, EdgeWrittenGeneration: v.edge.writer.generation}
			// Only a reverse hop arrives at the source of an edge that is no loop.
			if v.node.event.GetPutNode().Id == edge.SourceId {
				step.SourceId = edge.TargetId
			}
			items = append(items, item{step, v.edge.writer})
		}
		node := v.node.event.GetPutNode()
		items = append(items, item{&genpinv1.Node{Id: node.Id, WrittenGeneration: v.node.writer.generation, Type: node.Type, Properties: node.Properties}, v.node.writer})
	}
	return items
}

func formatProperty(value *structpb.Value) []string {
	switch kind := value.GetKind().(type) {
	case *structpb.Value_StringValue:
		return []string{kind.StringValue}
	case *structpb.Value_NumberValue:
		return []string{strconv.FormatFloat(kind.NumberValue, 'f', -1, 64)}
	case *structpb.Value_BoolValue:
		return []string{strconv.FormatBool(kind.BoolValue)}
	}
	var values []string
	for _, element := range value.GetListValue().GetValues() {
		values = append(values, formatProperty(element)...)
	}
	return values
}

// listLabels returns the labels of which a document needs one to match filter.
func listLabels(filter *genpinv1.LabelFilter, walk []visit) []string {
	labels := slices.Clone(filter.Values)
	for _, v := range walk {
		if filter.FromWalk != nil && v.hop == filter.FromWalk.Hop {
			labels = append(labels, formatProperty(v.node.event.GetPutNode().Properties.GetFields()[filter.FromWalk.Property])...)
		}
	}
	for index, value := range labels {
		labels[index] = filter.Name + "=" + value
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

func computeInnerProduct(a, b []float32) float64 {
	sum := 0.0
	for index := range a {
		sum += float64(a[index]) * float64(b[index])
	}
	return sum
}

func matchesFilters(labels []string, filters [][]string) bool {
	for _, accepted := range filters {
		if !slices.ContainsFunc(labels, func(label string) bool { return slices.Contains(accepted, label) }) {
			return false
		}
	}
	return true
}

// searchResult is the expected answer of a search.
type searchResult struct {
	items              []item
	missingVectorCount uint64
	// isTied reports whether an id decided which documents are in the top k.
	isTied bool
}

// searchDocuments scores every document.
func (m *model) searchDocuments(query *genpinv1.DocumentQuery, walk []visit) (result searchResult) {
	var filters [][]string
	for _, filter := range query.Filters {
		filters = append(filters, listLabels(filter, walk))
	}
	if slices.ContainsFunc(filters, func(labels []string) bool { return len(labels) == 0 }) {
		return result
	}
	walkNodes := map[uint32][]*structpb.Struct{}
	for _, v := range walk {
		walkNodes[v.hop] = append(walkNodes[v.hop], v.node.event.GetPutNode().Properties)
	}
	isMatch := func(document hit) bool {
		item := predicatetest.Item{Labels: document.Labels, Properties: document.Properties, WalkNodes: walkNodes}
		return matchesFilters(document.Labels, filters) && predicatetest.Match(query.Predicate, item)
	}
	k, squaredNorm := int(cmp.Or(query.K, defaultK)), computeInnerProduct(query.Vector, query.Vector)
	// Most components of a wide query are 0.
	var usedIndexes []int
	for index, component := range query.Vector {
		if component != 0 {
			usedIndexes = append(usedIndexes, index)
		}
	}
	metric := history.GetVectorMetric(m.metric, query.VectorName)
	var hits []hit // The best k+1, in order.
	for _, candidate := range m.listCandidates(query) {
		if candidate.writer == nil {
			continue
		}
		if len(candidate.vector) == 0 {
			result.missingVectorCount++
			continue
		}
		score := 0.0
		for _, index := range usedIndexes {
			score += float64(query.Vector[index]) * float64(candidate.vector[index])
		}
		if metric == genpinv1.Metric_METRIC_COSINE {
			score /= math.Sqrt(squaredNorm * candidate.squaredNorm)
		}
		if candidate.score = float32(score); (len(hits) <= k || candidate.score >= hits[k].score) && isMatch(candidate) {
			index, _ := slices.BinarySearchFunc(hits, candidate, compareHits)
			hits = slices.Insert(hits, index, candidate)[:min(len(hits)+1, k+1)]
		}
	}
	for _, h := range hits[:min(k, len(hits))] {
		result.items = append(result.items, h.buildItem(query))
	}
	result.isTied = len(hits) > k && hits[k].score == hits[k-1].score
	return result
}
