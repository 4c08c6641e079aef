package schema

import (
	"cmp"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// A unique key is a row of the graph store. Its key is the key's value, its subkey is U+0000 and the key's name, and
// its value is a Node with only the id of the entity. An edge type is never empty, so no walk reads such a row.

// AppendKeySubkey appends the subkey of the rows of the unique key called name.
func AppendKeySubkey(destination []byte, name string) []byte {
	return append(append(destination, 0), name...)
}

// CutKeySubkey returns the name of the unique key that a subkey of the graph store belongs to, if there is one.
func CutKeySubkey(subkey []byte) (name string, isKey bool) {
	if !IsKeySubkey(subkey) {
		return "", false
	}
	return string(subkey[1:]), true
}

// IsKeySubkey reports whether a subkey of the graph store is that of a unique key.
func IsKeySubkey(subkey []byte) bool { return len(subkey) > 0 && subkey[0] == 0 }

// FindKeyEntity returns the id of the entity that the value of a unique key's row names, or nil. Value may be a mark.
func FindKeyEntity(value []byte) []byte {
	if storewire.IsMark(value) {
		if mark, _ := DecodeMark(value); mark.GetItem().GetTargetId() != "" {
			return []byte(mark.Item.TargetId)
		}
		return nil
	}
	// The id is the only field.
	fields := wire.Reader{Rest: value}
	fields.Next()
	return fields.Bytes
}

// DecodeKeyEntity returns the entity id in the value of a unique key's row, which must not be a mark.
func DecodeKeyEntity(value []byte) (string, error) {
	var stored genpinv1.Node
	if err := stored.UnmarshalVT(value); err != nil {
		return "", fmt.Errorf("decode a unique key: %w", err)
	}
	return stored.Id, nil
}

// CheckUniqueKey refuses name unless the schema declares that unique key.
func (x *Index) CheckUniqueKey(field, name string) *apierror.Error {
	if len(x.uniqueKeys) == 0 {
		return apierror.NewInvalidField(field, name, "the schema declares no unique_keys")
	}
	return x.uniqueKeys.checkName(field, name, "unique key")
}

func (c *Converter) encodeKeySubkey(index *Index, field, name string) *apierror.Error {
	c.mutation.Subkey = AppendKeySubkey(c.mutation.Subkey, name)
	return index.CheckUniqueKey(field, name)
}

func (c *Converter) encodeKey(index *Index, put *genpinv1.PutKey) *apierror.Error {
	if err := cmp.Or(c.encodeKeySubkey(index, "name", put.GetName()), CheckID("entity_id", put.GetEntityId())); err != nil {
		return err
	}
	return c.encodeValue("entity_id", &genpinv1.Node{Id: put.EntityId})
}
