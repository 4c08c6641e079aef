package schema

import (
	"cmp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// encodeDocumentProperties appends StoredDocument.properties to the mutation's value, unless there are none.
func (c *Converter) encodeDocumentProperties(properties *structpb.Struct) *apierror.Error {
	if len(properties.GetFields()) == 0 {
		return nil
	}
	if err := checkProperties(properties); err != nil {
		return err
	}
	valueCount := 0
	for name, value := range properties.Fields {
		if err := cmp.Or(CheckName("properties", name), countIndexedValues(name, value, &valueCount)); err != nil {
			return err
		}
	}
	if valueCount > limits.MaxDocumentPropertyValues {
		return apierror.NewLimitExceeded("properties", valueCount, limits.MaxDocumentPropertyValues, "properties and list elements")
	}
	// Equal properties get equal bytes, so that HashValue recognizes an unchanged document.
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(properties)
	if err != nil {
		return apierror.NewInvalidField("properties", "", "%v", err)
	}
	c.value = wire.AppendBytes(c.value, fieldnumber.StoredDocumentProperties, encoded)
	return checkValueSize("properties", len(c.value))
}

// countIndexedValues adds value and its elements to count, and refuses a string among them that is too long to index.
// The members of an object are not indexed.
func countIndexedValues(name string, value *structpb.Value, count *int) *apierror.Error {
	*count++
	if size := len(value.GetStringValue()); size > limits.MaxDocumentPropertyBytes {
		return apierror.NewLimitExceeded("properties."+name, size, limits.MaxDocumentPropertyBytes, "bytes in a string")
	}
	for _, element := range value.GetListValue().GetValues() {
		if err := countIndexedValues(name, element, count); err != nil {
			return err
		}
	}
	return nil
}
