package schema

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/row"
)

// Converter validates events and converts them to mutations. It reuses its buffers, so it is not
// safe for concurrent use.
type Converter struct {
	mutation genpinv1.Mutation
	value    []byte
	cells    []row.Cell
}

// AppendEdgePrefix appends the prefix that the subkeys of all edges of edgeType share.
func AppendEdgePrefix(destination []byte, edgeType string) []byte {
	return append(append(destination, edgeType...), 0)
}

// GetEventGroup returns the feature group that event writes, or "" if it is of another kind.
func GetEventGroup(event *genpinv1.Event) string {
	if mark := event.GetMarkInvalid(); mark.GetStore() == genpinv1.Store_STORE_FEATURE {
		return mark.Item.GetGroup()
	}
	return cmp.Or(event.GetPutFeatures().GetGroup(), event.GetDeleteFeatures().GetGroup())
}

// Convert returns the store and the mutation of event. The mutation is valid until the next call.
// The store of an erase_entity is unspecified, because it changes all.
// An error's field is relative to the event; prefix it with WithFieldPrefix.
func (c *Converter) Convert(index *Index, event *genpinv1.Event) (genpinv1.Store, *genpinv1.Mutation, *apierror.Error) {
	var (
		store       genpinv1.Store
		prefix, key string
		keyField    = "id"
		isDelete    bool
		err         *apierror.Error
	)
	c.mutation.Subkey, c.value = c.mutation.Subkey[:0], c.value[:0]
	switch change := event.GetChange().(type) {
	case *genpinv1.Event_PutFeatures:
		store, prefix, keyField, key = genpinv1.Store_STORE_FEATURE, "put_features.", "entity_id", change.PutFeatures.GetEntityId()
		err = c.encodeFeatures(index, change.PutFeatures)
	case *genpinv1.Event_DeleteFeatures:
		store, prefix, keyField, key = genpinv1.Store_STORE_FEATURE, "delete_features.", "entity_id", change.DeleteFeatures.GetEntityId()
		isDelete = true
		// The rows of a dropped group stay in the store until they are deleted.
		c.mutation.Subkey = append(c.mutation.Subkey, change.DeleteFeatures.GetGroup()...)
		_, err = index.findGroup("group", change.DeleteFeatures.GetGroup())
	case *genpinv1.Event_PutNode:
		node := change.PutNode
		store, prefix, key = genpinv1.Store_STORE_GRAPH, "put_node.", node.GetId()
		if err = cmp.Or(CheckName("type", node.GetType()), checkProperties(node.GetProperties())); err == nil {
			err = c.encodeValue("properties", &genpinv1.Node{Type: node.Type, Properties: node.Properties})
		}
	case *genpinv1.Event_DeleteNode:
		store, prefix, key, isDelete = genpinv1.Store_STORE_GRAPH, "delete_node.", change.DeleteNode.GetId(), true
	case *genpinv1.Event_PutEdge:
		edge := change.PutEdge
		store, prefix, keyField, key = genpinv1.Store_STORE_GRAPH, "put_edge.", "source_id", edge.GetSourceId()
		if err = cmp.Or(c.encodeEdgeSubkey(edge.GetType(), edge.GetTargetId()), checkProperties(edge.GetProperties())); err == nil {
			err = c.encodeValue("properties", (*vtstructpb.Struct)(edge.Properties))
		}
	case *genpinv1.Event_DeleteEdge:
		edge := change.DeleteEdge
		store, prefix, keyField, key, isDelete = genpinv1.Store_STORE_GRAPH, "delete_edge.", "source_id", edge.GetSourceId(), true
		err = c.encodeEdgeSubkey(edge.GetType(), edge.GetTargetId())
	case *genpinv1.Event_PutKey:
		store, prefix, keyField, key = genpinv1.Store_STORE_GRAPH, "put_key.", "value", change.PutKey.GetValue()
		err = c.encodeKey(index, change.PutKey)
	case *genpinv1.Event_DeleteKey:
		store, prefix, keyField, key = genpinv1.Store_STORE_GRAPH, "delete_key.", "value", change.DeleteKey.GetValue()
		isDelete = true
		err = c.encodeKeySubkey(index, "name", change.DeleteKey.GetName())
	case *genpinv1.Event_PutDocument:
		store, prefix, key = genpinv1.Store_STORE_DOCUMENT, "put_document.", change.PutDocument.GetId()
		err = c.encodeDocument(index, change.PutDocument)
	case *genpinv1.Event_RetractDocument:
		store, prefix, key, isDelete = genpinv1.Store_STORE_DOCUMENT, "retract_document.", change.RetractDocument.GetId(), true
	case *genpinv1.Event_PutOwnDocument, *genpinv1.Event_RetractOwnDocument,
		*genpinv1.Event_PutVector, *genpinv1.Event_DeleteVector:
		if err := c.convertDocumentRow(index, event); err != nil {
			return 0, nil, err
		}
		return genpinv1.Store_STORE_DOCUMENT, &c.mutation, nil
	case *genpinv1.Event_MarkInvalid:
		store = change.MarkInvalid.GetStore()
		prefix = "mark_invalid."
		keyField = "item.id"
		key = change.MarkInvalid.GetItem().GetId()
		err = c.encodeMark(index, change.MarkInvalid)
	case *genpinv1.Event_EraseEntity:
		prefix = "erase_entity."
		key = change.EraseEntity.GetId()
		isDelete = true
		c.mutation.Subkey = append(c.mutation.Subkey, storewire.ErasureSubkey...)
	default:
		return 0, nil, apierror.NewInvalidField("change", "", "an event needs one change, such as put_features")
	}
	if err = cmp.Or(CheckID(keyField, key), err); err != nil {
		return 0, nil, err.WithFieldPrefix(prefix)
	}
	c.mutation.Key, c.mutation.Value, c.mutation.Delete = append(c.mutation.Key[:0], key...), c.value, isDelete
	if item := event.GetMarkInvalid().GetItem(); item != nil && store == genpinv1.Store_STORE_DOCUMENT {
		c.setDocumentKey(storewire.DocumentRow{ID: item.Id, OwnerID: item.OwnerId, VectorName: item.VectorName})
	}
	return store, &c.mutation, nil
}

func (c *Converter) encodeEdgeSubkey(edgeType, targetID string) *apierror.Error {
	c.mutation.Subkey = append(AppendEdgePrefix(c.mutation.Subkey, edgeType), targetID...)
	return cmp.Or(CheckName("type", edgeType), CheckID("target_id", targetID))
}

func (c *Converter) encodeFeatures(index *Index, put *genpinv1.PutFeatures) *apierror.Error {
	c.mutation.Subkey = append(c.mutation.Subkey, put.GetGroup()...)
	group, groupErr := index.CheckGroup("group", put.GetGroup())
	if groupErr != nil {
		return groupErr
	}
	var err error
	if len(put.PackedRow) > 0 {
		if put.Values != nil {
			return apierror.NewInvalidField("packed_row", fmt.Sprint(len(put.PackedRow), " bytes"), "set either values or packed_row")
		}
		if group.HasDroppedColumns() {
			c.cells, err = row.Decode(c.cells, group.Columns[:min(row.GetColumnCount(put.PackedRow), uint64(len(group.Columns)))], put.PackedRow)
		} else {
			err = row.Check(group.Columns, put.PackedRow)
		}
		if err != nil {
			return apierror.NewInvalidField("packed_row", fmt.Sprint(len(put.PackedRow), " bytes"), "%v", err)
		}
		if err := group.checkDroppedCells("packed_row", c.cells); err != nil {
			return err
		}
		c.value = append(c.value, put.PackedRow...)
		return checkValueSize("packed_row", len(c.value))
	}
	// The cells end with the last column that has a value, so a row costs no more than its encoding.
	c.cells = slices.Grow(c.cells[:0], len(group.Columns))
	for name, value := range put.Values.GetFields() {
		i, exists := group.columnIndexes[name]
		if !exists {
			return apierror.NewInvalidField("values", name, "feature group %q has no such column", put.Group)
		}
		if cellCount := len(c.cells); i >= cellCount {
			c.cells = c.cells[:i+1]
			clear(c.cells[cellCount:])
		}
		if c.cells[i], err = row.ParseCell(group.Columns[i].Type, value); err != nil {
			return apierror.NewInvalidField("values."+name, value.AsInterface(), "%v", err)
		}
	}
	if err := group.checkDroppedCells("values", c.cells); err != nil {
		return err
	}
	c.value = row.Append(c.value, group.Columns, c.cells)
	return checkValueSize("values", len(c.value))
}

func (c *Converter) encodeDocument(index *Index, put *genpinv1.PutDocument) *apierror.Error {
	if len(put.GetVector()) > 0 {
		if err := index.CheckVector("vector", "", put.Vector); err != nil {
			return err
		}
	}
	if len(put.GetLabels()) > limits.MaxLabelsPerDocument {
		return apierror.NewLimitExceeded("labels", len(put.Labels), limits.MaxLabelsPerDocument, "labels")
	}
	for _, label := range put.GetLabels() {
		if err := checkText("labels", label, limits.MaxLabelBytes); err != nil {
			return err
		}
		name, _, hasValue := strings.Cut(label, "=")
		if name == "" || !hasValue {
			return apierror.NewInvalidField("labels", label, `expected the form "name=value"`)
		}
		if len(name) > limits.MaxNameBytes {
			return apierror.NewLimitExceeded("labels", len(name), limits.MaxNameBytes, "bytes in the name of a label")
		}
		if err := CheckName("labels", name); err != nil {
			return err
		}
	}
	if !utf8.ValidString(put.GetText()) {
		return apierror.NewInvalidField("text", put.Text, "expected UTF-8")
	}
	// The properties precede the text, although their field number is higher.
	if err := c.encodeValue("labels", &genpinv1.StoredDocument{Labels: put.GetLabels()}); err != nil {
		return err
	}
	if err := c.encodeDocumentProperties(put.GetProperties()); err != nil {
		return err
	}
	return c.encodeValue("text", &genpinv1.StoredDocument{Text: put.GetText(), Vector: put.GetVector()})
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(destination []byte) (int, error)
}

// encodeValue appends message to the mutation's value. The error for a value that becomes too large names field.
func (c *Converter) encodeValue(field string, message marshaler) *apierror.Error {
	size := message.SizeVT()
	if err := checkValueSize(field, len(c.value)+size); err != nil {
		return err
	}
	c.value = append(c.value, make([]byte, size)...)
	if _, err := message.MarshalToSizedBufferVT(c.value); err != nil {
		return apierror.NewInvalidField(field, "", "%v", err)
	}
	return nil
}

func checkValueSize(field string, size int) *apierror.Error {
	if size > limits.MaxValueBytes {
		return apierror.NewLimitExceeded(field, size, limits.MaxValueBytes, "bytes")
	}
	return nil
}

// checkProperties refuses properties that a reader could not get back as JSON.
func checkProperties(properties *structpb.Struct) *apierror.Error {
	for name, value := range properties.GetFields() {
		if !utf8.ValidString(name) {
			return apierror.NewInvalidField("properties", name, "expected a UTF-8 name")
		}
		if problem := findJSONProblem(value, 1); problem != "" {
			return apierror.NewInvalidField("properties."+name, value.AsInterface(), "%s", problem)
		}
	}
	return nil
}

func findJSONProblem(value *structpb.Value, depth int) (problem string) {
	if depth > limits.MaxPropertyDepth {
		return fmt.Sprintf("expected at most %d levels of nesting", limits.MaxPropertyDepth)
	}
	switch kind := value.GetKind().(type) {
	case nil:
		return "expected a JSON value"
	case *structpb.Value_NumberValue:
		if math.IsNaN(kind.NumberValue) || math.IsInf(kind.NumberValue, 0) {
			return "expected a finite number"
		}
	case *structpb.Value_StringValue:
		if !utf8.ValidString(kind.StringValue) {
			return "expected UTF-8"
		}
	case *structpb.Value_ListValue:
		for _, element := range kind.ListValue.GetValues() {
			problem = cmp.Or(problem, findJSONProblem(element, depth+1))
		}
	case *structpb.Value_StructValue:
		for name, element := range kind.StructValue.GetFields() {
			if !utf8.ValidString(name) {
				return "expected UTF-8 names"
			}
			problem = cmp.Or(problem, findJSONProblem(element, depth+1))
		}
	}
	return problem
}
