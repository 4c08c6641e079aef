package schema

import (
	"cmp"
	"fmt"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
)

// encodeMark sets the mutation's subkey and value for mark. The value holds the whole event, so whoever finds it can
// describe the item without knowing where it was stored.
func (c *Converter) encodeMark(index *Index, mark *genpinv1.MarkInvalid) *apierror.Error {
	item, err := c.encodeMarkedSubkey(index, mark.GetStore(), mark.GetItem())
	if err != nil {
		return err
	}
	if mark.Cause == "" {
		return apierror.NewInvalidField("cause", "", "a value is required")
	}
	err = cmp.Or(checkMarkText("row", mark.Row), checkMarkText("column", mark.Column), checkMarkText("cause", mark.Cause))
	if err != nil {
		return err
	}
	c.value = append(c.value, storewire.MarkPrefix...)
	stored := &genpinv1.MarkInvalid{Store: mark.Store, Item: item, Row: mark.Row, Column: mark.Column, Cause: mark.Cause}
	return c.encodeValue("cause", stored)
}

// encodeMarkedSubkey sets the mutation's subkey, and returns the fields of item that identify an item of store.
// It refuses an item with a field of another kind of item, because the producer may have meant that one.
func (c *Converter) encodeMarkedSubkey(
	index *Index, store genpinv1.Store, item *genpinv1.Item,
) (*genpinv1.Item, *apierror.Error) {
	identity := &genpinv1.Item{Id: item.GetId()}
	isEdge := item.GetEdgeType() != "" || item.GetTargetId() != ""
	var err *apierror.Error
	switch {
	case store == genpinv1.Store_STORE_FEATURE:
		identity.Group = item.GetGroup()
		c.mutation.Subkey = append(c.mutation.Subkey, identity.Group...)
		_, err = index.CheckGroup("item.group", identity.Group)
	case store == genpinv1.Store_STORE_GRAPH && item.GetKeyName() != "":
		identity.KeyName = item.KeyName
		identity.TargetId = item.TargetId
		err = c.encodeKeySubkey(index, "item.key_name", item.KeyName)
		if err == nil && item.TargetId != "" {
			err = CheckID("item.target_id", item.TargetId)
		}
	case store == genpinv1.Store_STORE_GRAPH && isEdge:
		identity.EdgeType = item.EdgeType
		identity.TargetId = item.TargetId
		c.mutation.Subkey = append(AppendEdgePrefix(c.mutation.Subkey, item.EdgeType), item.TargetId...)
		err = cmp.Or(CheckName("item.edge_type", item.EdgeType), CheckID("item.target_id", item.TargetId))
	case store == genpinv1.Store_STORE_GRAPH:
		identity.NodeType = item.GetNodeType()
		err = CheckName("item.node_type", identity.NodeType)
	case store == genpinv1.Store_STORE_DOCUMENT:
		identity.OwnerId = item.GetOwnerId()
		identity.VectorName = item.GetVectorName()
		err = checkOptionalOwnerID("item.owner_id", identity.OwnerId)
		if identity.VectorName != "" && err == nil {
			_, err = index.GetVector("item.vector_name", identity.VectorName)
		}
	default:
		err = apierror.NewInvalidField("store", store, "expected STORE_FEATURE, STORE_GRAPH or STORE_DOCUMENT")
	}
	hasOtherFields := identity.Group != item.GetGroup() || identity.NodeType != item.GetNodeType() ||
		identity.EdgeType != item.GetEdgeType() || identity.TargetId != item.GetTargetId() ||
		identity.KeyName != item.GetKeyName() || identity.OwnerId != item.GetOwnerId() || identity.VectorName != item.GetVectorName()
	if err == nil && hasOtherFields {
		err = apierror.NewInvalidField("item", item, "expected only the fields that identify %s", DescribeItem(identity))
	}
	return identity, err
}

func checkMarkText(field, text string) *apierror.Error {
	if len(text) > limits.MaxMarkTextBytes {
		return apierror.NewLimitExceeded(field, len(text), limits.MaxMarkTextBytes, "bytes")
	}
	if !utf8.ValidString(text) {
		return apierror.NewInvalidField(field, text, "expected UTF-8")
	}
	return nil
}

// DecodeMark returns the event that wrote value, for which storewire.IsMark must hold. It retains no part of value.
func DecodeMark(value []byte) (*genpinv1.MarkInvalid, error) {
	mark := &genpinv1.MarkInvalid{}
	if err := proto.Unmarshal(value[len(storewire.MarkPrefix):], mark); err != nil {
		return nil, fmt.Errorf("decode the mark of an invalid item: %w", err)
	}
	return mark, nil
}

// DescribeItem returns the kind and the quoted key of item.
func DescribeItem(item *genpinv1.Item) string {
	switch {
	case item.GetGroup() != "":
		return fmt.Sprintf("feature group %q of entity %q", item.Group, item.Id)
	case item.GetKeyName() != "":
		return fmt.Sprintf("value %q of unique key %q", item.Id, item.KeyName)
	case item.GetEdgeType() != "":
		return fmt.Sprintf("edge %q from %q to %q", item.EdgeType, item.Id, item.TargetId)
	case item.GetNodeType() != "":
		return fmt.Sprintf("node %q", item.Id)
	}
	description := fmt.Sprintf("document %q", item.GetId())
	if item.GetVectorName() != "" {
		description = fmt.Sprintf("vector %q of %s", item.VectorName, description)
	}
	if item.GetOwnerId() != "" {
		description += fmt.Sprintf(" of owner %q", item.OwnerId)
	}
	return description
}

// NewInvalidItemError returns the error of a read that needs a mark, which was written at writtenGeneration.
func NewInvalidItemError(value []byte, writtenGeneration uint64) *apierror.Error {
	mark, err := DecodeMark(value)
	if err != nil {
		return apierror.New(apierror.Internal, "%v", err)
	}
	location := ""
	if mark.Row != "" {
		location += "row " + mark.Row + ": "
	}
	if mark.Column != "" {
		location += "column " + strconv.Quote(mark.Column) + ": "
	}
	failure := apierror.New(apierror.InvalidItem, "%s is invalid since generation %d: %s%s",
		DescribeItem(mark.Item), writtenGeneration, location, mark.Cause)
	failure.Metadata = map[string]string{
		apierror.KeyStore:  apierror.GetStoreName(mark.Store),
		apierror.KeyRow:    mark.Row,
		apierror.KeyColumn: mark.Column,
	}
	return failure
}
