package source

import (
	"slices"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// The sizes that the read API uses by default, which the benchmark does not change.
const (
	K        = 20
	PageSize = 1000
)

// BuildSchema returns the schema of the data set.
func (d *Dataset) BuildSchema() *genpinv1.Schema {
	schema := &genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: uint32(d.Profile.Dimension), Metric: genpinv1.Metric_METRIC_COSINE}}
	schema.Documents.Recall = d.Profile.Recall
	if name := d.Profile.VectorName; name != "" {
		schema.Vectors = []*genpinv1.VectorSchema{{Name: name, Dimension: schema.Documents.Dimension, Metric: schema.Documents.Metric}}
		schema.Vectors[0].Recall = d.Profile.Recall
		schema.Documents = nil
	}
	for index := range d.Profile.FeatureGroupCount {
		group := &genpinv1.FeatureGroupSchema{Name: GetGroupName(index)}
		for _, name := range listNames("feature", d.Profile.FeaturesPerGroup) {
			group.Columns = append(group.Columns, &genpinv1.Column{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
		}
		schema.FeatureGroups = append(schema.FeatureGroups, group)
	}
	schema.ReversibleEdgeTypes = d.listReversibleEdgeTypes()
	if d.hasPhoneKeys() {
		schema.UniqueKeys = []*genpinv1.UniqueKeySchema{{Name: phoneKeyName}}
	}
	if d.hasLines() {
		schema.UniqueKeys = append(schema.UniqueKeys, &genpinv1.UniqueKeySchema{Name: lineKeyName})
	}
	return schema
}

// BuildEvents returns the events that perform writes.
func (d *Dataset) BuildEvents(writes []Write) []*genpinv1.Event {
	events := make([]*genpinv1.Event, 0, len(writes))
	for _, write := range writes {
		event := &genpinv1.Event{}
		events = append(events, event)
		switch {
		case write.Stamp.IsDelete():
			setDelete(event, write.Key)
		case write.Key.Kind() == KindLine:
			d.setLinePut(event, write.Key, write.Stamp)
		case write.Key.IsDocument():
			events = append(events, d.setDocumentPut(event, write)...)
		default:
			d.setPut(event, write.Key, write.Stamp)
		}
	}
	return events
}

// setDocumentPut returns the put of the document's named vector, if the profile has one.
func (d *Dataset) setDocumentPut(event *genpinv1.Event, write Write) []*genpinv1.Event {
	document := d.GetDocument(write.Key, write.Stamp)
	put := &genpinv1.PutDocument{Id: write.Key.FormatID(), Text: document.Text, Labels: document.Labels[:]}
	put.Properties = document.buildProperties()
	event.Change = &genpinv1.Event_PutDocument{PutDocument: put}
	ownerID := write.Key.FormatOwnerID()
	if ownerID != "" {
		event.Change = &genpinv1.Event_PutOwnDocument{PutOwnDocument: &genpinv1.PutOwnDocument{OwnerId: ownerID, Document: put}}
	}
	if d.Profile.VectorName == "" {
		put.Vector = d.buildVector(document.Vector)
		return nil
	}
	return []*genpinv1.Event{{Change: &genpinv1.Event_PutVector{PutVector: &genpinv1.PutVector{
		Id: put.Id, OwnerId: ownerID, Name: d.Profile.VectorName, Vector: d.buildVector(document.Vector),
		ComputedFrom: &genpinv1.PutVector_Text{Text: put.Text},
	}}}}
}

func getEdgeType(edge Key) string {
	if edge.Kind() == KindContractEdge {
		return ContractEdgeType
	}
	return DeviceEdgeType
}

func setDelete(event *genpinv1.Event, key Key) {
	switch {
	case key.Kind() == KindFeatures:
		event.Change = &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{EntityId: key.FormatID(), Group: GetGroupName(key.Ordinal())}}
	case key.Kind() == KindDocument:
		event.Change = &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: key.FormatID()}}
	case key.Kind() == KindOwnDocument:
		retraction := &genpinv1.RetractOwnDocument{OwnerId: key.FormatOwnerID(), Id: key.FormatID()}
		event.Change = &genpinv1.Event_RetractOwnDocument{RetractOwnDocument: retraction}
	case key.IsEdge():
		event.Change = &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{
			SourceId: key.GetSource().FormatID(), Type: getEdgeType(key), TargetId: key.GetTarget().FormatID(),
		}}
	default:
		event.Change = &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: key.FormatID()}}
	}
}

func (d *Dataset) setPut(event *genpinv1.Event, key Key, stamp Stamp) {
	switch {
	case key.Kind() == KindFeatures:
		event.Change = &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{
			EntityId: key.FormatID(), Group: GetGroupName(key.Ordinal()),
			PackedRow: d.AppendFeatureRow(make([]byte, 0, 3+4*d.Profile.FeaturesPerGroup), key, stamp),
		}}
	case key.IsEdge():
		event.Change = &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{
			SourceId: key.GetSource().FormatID(), Type: getEdgeType(key), TargetId: key.GetTarget().FormatID(),
			Properties: buildProperties(d.GetRevision(key, stamp)),
		}}
	default:
		revision := d.GetRevision(key, stamp)
		nodeType, property, value := DescribeNode(key.Kind(), revision)
		properties := buildProperties(revision)
		properties.Fields[property] = structpb.NewStringValue(value)
		event.Change = &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: key.FormatID(), Type: nodeType, Properties: properties}}
	}
}

func buildProperties(revision uint64) *structpb.Struct {
	return &structpb.Struct{Fields: map[string]*structpb.Value{RevisionName: structpb.NewNumberValue(float64(revision))}}
}

func (d *Dataset) buildVector(id VectorID) []float32 {
	vector := make([]float32, d.Profile.Dimension)
	d.FillVector(vector, id)
	return vector
}

// Query is what a read asks for. It always includes the walk from Customer, or to it from StartDevice.
type Query struct {
	Customer     uint32
	HasFeatures  bool
	HasDocuments bool
	// HasFilter restricts the documents to the models of the walk's devices.
	HasFilter bool
	// HasPredicates leaves out the nodes that IsFilteredOut names, and the documents that MatchesDocument rejects.
	HasPredicates bool
	// HasKey names the customer by its unique key.
	HasKey   bool
	OmitText bool
	Vector   VectorID
	// StartDevice, unless it is 0, is where a reverse walk starts. The query then has only features besides.
	StartDevice Key
	// Line, unless it is 0, names the customer instead of Customer. The query then has no search.
	Line Key
	// SkippedStepCount is the number of steps on the earlier pages of the walk.
	SkippedStepCount int
}

// GetNextPage returns the query that only continues the walk of q, after a page of stepCount steps.
func (q Query) GetNextPage(stepCount int) Query {
	return Query{
		Customer: q.Customer, HasPredicates: q.HasPredicates, HasKey: q.HasKey, Line: q.Line,
		SkippedStepCount: q.SkippedStepCount + stepCount,
	}
}

// ownTopicShare of the queries are about the topic of their customer's own documents, if the profile has any.
const ownTopicShare = 0.5

// DrawQuery returns a query for all three stores, with a new vector.
func (d *Dataset) DrawQuery(random *Random) Query {
	query := Query{
		Customer: d.GetRankedCustomer(d.readRanks.drawRank(random)), HasFeatures: true, HasDocuments: true,
		Vector: d.drawQueryVector(random),
	}
	if d.Profile.OwnDocumentsPerCustomer > 0 && random.Float64() < ownTopicShare {
		query.Vector = VectorID{Topic: d.getDocumentTopic(query.Customer), Noise: random.Uint64()}
	}
	return query
}

var (
	walkEdgeTypes = []string{ContractEdgeType, DeviceEdgeType}
	modelFilters  = []*genpinv1.LabelFilter{{Name: ModelName, FromWalk: &genpinv1.WalkProperty{Hop: 2, Property: ModelName}}}
)

// RequestBuffer holds the memory of one request.
type RequestBuffer struct {
	request   genpinv1.GetContextRequest
	features  genpinv1.FeatureQuery
	walk      genpinv1.WalkQuery
	documents genpinv1.DocumentQuery
}

// BuildRequest returns the request for query, without tokens.
func (d *Dataset) BuildRequest(query Query) *genpinv1.GetContextRequest {
	return d.FillRequest(&RequestBuffer{}, query)
}

// FillRequest is BuildRequest in buffer, whose previous request it overwrites.
func (d *Dataset) FillRequest(buffer *RequestBuffer, query Query) *genpinv1.GetContextRequest {
	id := NewKey(KindCustomer, query.Customer, 0, 0).FormatID()
	buffer.walk = genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: walkEdgeTypes}
	if query.StartDevice != 0 {
		buffer.walk = genpinv1.WalkQuery{StartNodeId: query.StartDevice.FormatID(), EdgeTypes: reverseEdgeTypes, ReverseHops: reverseHops}
	}
	buffer.request = genpinv1.GetContextRequest{Walk: &buffer.walk}
	if query.HasPredicates {
		buffer.walk.Filters = d.getHopFilters()
	}
	if query.HasFeatures {
		buffer.features = genpinv1.FeatureQuery{EntityId: id, Packed: true}
		buffer.request.Features = &buffer.features
	}
	if query.HasDocuments {
		vector := slices.Grow(buffer.documents.Vector[:0], d.Profile.Dimension)[:d.Profile.Dimension]
		d.FillVector(vector, query.Vector)
		buffer.documents = genpinv1.DocumentQuery{Vector: vector, OmitText: query.OmitText, VectorName: d.Profile.VectorName}
		if d.Profile.OwnDocumentsPerCustomer > 0 {
			buffer.documents.OwnerId = id
		}
		if query.HasPredicates {
			buffer.documents.Predicate = d.getDocumentPredicate(query.Customer)
		}
		if query.HasFilter {
			buffer.documents.Filters = modelFilters
		}
		buffer.request.Documents = &buffer.documents
	}
	if query.HasKey {
		replaceIDsByKey(&buffer.request, query.Customer)
	}
	if query.Line != 0 {
		replaceIDsByLine(&buffer.request, query.Line)
	}
	return &buffer.request
}
