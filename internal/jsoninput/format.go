package jsoninput

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// requestField is the field of a refusal that concerns the whole input.
const requestField = "request"

// messageFormat is what the conversion needs from a message descriptor.
type messageFormat struct {
	// fields is keyed by the name in the .proto file and by its lowerCamelCase form.
	fields map[string]*fieldFormat
	// convert is set for a type whose JSON form is not an object of its fields.
	convert func(*converter) error
	// maxBytes limits the encoding of an input of this type.
	maxBytes      int
	newLimitError func(excess int) *apierror.Error
}

type fieldFormat struct {
	descriptor protoreflect.FieldDescriptor
	name       string
	number     protowire.Number
	// presenceBit is shared by the fields of a oneof.
	presenceBit uint64
	message     *messageFormat
	maxCount    int

	isList, isVector, isEventList, isID, isLabelValue bool
}

var (
	idFieldNames = []string{"id", "entity_id", "source_id", "target_id", "start_node_id", "value", "owner_id", "ids"}

	// maxCountByField has the lists whose limit is below MaxEventsPerRequest, which bounds all others.
	maxCountByField = map[protoreflect.FullName]int{
		"genpin.v1.PutDocument.labels":    limits.MaxLabelsPerDocument,
		"genpin.v1.DocumentQuery.filters": limits.MaxFilters,
		"genpin.v1.FeatureQuery.entities": limits.MaxEntities,
		"genpin.v1.DocumentQuery.ids":     limits.MaxFetchedDocuments,
		"genpin.v1.LabelFilter.values":    limits.MaxFilterValues,
		"genpin.v1.WalkQuery.filters":     limits.MaxWalkHops,
		"genpin.v1.Predicate.all_of":      limits.MaxComparisons,
		"genpin.v1.Predicate.any_of":      limits.MaxComparisons,
		"genpin.v1.Predicate.none_of":     limits.MaxComparisons,
		"genpin.v1.Predicate.values":      limits.MaxPredicateValues,
	}

	formatByName sync.Map
)

func getFormat(descriptor protoreflect.MessageDescriptor) *messageFormat {
	format, exists := formatByName.Load(descriptor.FullName())
	if !exists {
		format, _ = formatByName.LoadOrStore(descriptor.FullName(), newFormat(descriptor))
	}
	return format.(*messageFormat)
}

// newFormat supports the types of the public requests: they have no maps and at most 64 fields, and only
// Predicate is recursive.
func newFormat(descriptor protoreflect.MessageDescriptor) *messageFormat {
	format := &messageFormat{maxBytes: limits.MaxAppendRequestBytes}
	format.newLimitError = func(excess int) *apierror.Error {
		return apierror.NewLimitExceeded(requestField, format.maxBytes+excess, format.maxBytes, "or more bytes")
	}
	switch descriptor.FullName() {
	case "google.protobuf.Struct":
		format.convert = (*converter).convertProperties
		return format
	case "google.protobuf.Value":
		format.convert = func(c *converter) error { return c.convertProperty(1) }
		return format
	case "google.protobuf.Duration":
		format.convert = (*converter).convertDuration
		return format
	case "genpin.v1.GetContextRequest":
		format.maxBytes = limits.MaxReadRequestBytes
	case "genpin.v1.Schema":
		format.maxBytes = limits.MaxSchemaBytes
	}
	format.fields = map[string]*fieldFormat{}
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		field := newFieldFormat(source, format)
		format.fields[source.TextName()] = field
		format.fields[source.JSONName()] = field
	}
	return format
}

// newFieldFormat returns the format of a field of the message that has the format parent.
func newFieldFormat(source protoreflect.FieldDescriptor, parent *messageFormat) *fieldFormat {
	if source.IsMap() || source.Index() >= 64 {
		panic(fmt.Sprintf("jsoninput: field %s is not supported", source.FullName()))
	}
	field := &fieldFormat{
		descriptor:   source,
		name:         source.TextName(),
		number:       source.Number(),
		presenceBit:  1 << source.Index(),
		maxCount:     limits.MaxEventsPerRequest,
		isList:       source.IsList(),
		isVector:     source.IsList() && source.Kind() == protoreflect.FloatKind,
		isID:         slices.Contains(idFieldNames, source.TextName()),
		isLabelValue: source.FullName() == "genpin.v1.LabelFilter.values" || source.FullName() == "genpin.v1.Predicate.values",
	}
	if oneof := source.ContainingOneof(); oneof != nil {
		field.presenceBit = 1 << oneof.Fields().Get(0).Index()
	}
	if maxCount, exists := maxCountByField[source.FullName()]; exists {
		field.maxCount = maxCount
	}
	switch {
	case source.FullName() == "genpin.v1.PutFeatures.values":
		field.message = &messageFormat{convert: (*converter).convertFeatureValues}
	case source.Message() == source.ContainingMessage():
		field.message = &messageFormat{convert: func(c *converter) error { return c.convertOperand(parent) }}
	case source.Message() != nil:
		field.message = getFormat(source.Message())
		field.isEventList = source.Message().FullName() == "genpin.v1.Event"
	}
	return field
}
