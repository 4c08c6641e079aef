package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// KeySpace is the set of keys that one mapping can produce. Checkpoints store it as JSON.
type KeySpace struct {
	Kind itemKind `json:"kind"`
	// Name is the feature group, node type, edge type or vector.
	Name string `json:"name,omitempty"`
	// Prefix is the constant start of the id, or of an edge's source.
	Prefix string `json:"prefix,omitempty"`
	// Patterns are regular expressions for the id and an optional owner, or for an edge's source and target.
	Patterns [2]string `json:"patterns"`
}

// ListKeySpaces returns the key space of each mapping.
func (b *Binding) ListKeySpaces() []KeySpace {
	var spaces []KeySpace
	for _, item := range b.items {
		spaces = append(spaces, b.getKeySpace(item))
	}
	return spaces
}

func (b *Binding) getKeySpace(item *boundItem) KeySpace {
	space := KeySpace{Kind: item.kind, Name: item.name, Prefix: item.templates[0].literals[0]}
	for position, id := range item.templates {
		pattern := regexp.QuoteMeta(id.literals[0])
		for placeholder, columnIndex := range item.idIndexes[position] {
			valuePattern := anyTextPattern
			if !b.isForRecords() {
				valuePattern = b.columns[columnIndex].getIDPattern()
			}
			pattern += valuePattern + regexp.QuoteMeta(id.literals[placeholder+1])
		}
		space.Patterns[position] = pattern
	}
	return space
}

// anyTextPattern is the pattern of a column whose values have no fixed syntax.
const anyTextPattern = `.*`

// getIDPattern returns a regular expression for the column's values in an id. It also matches PostgreSQL's own text,
// which ids had under a checkpoint of format 1.
func (c Column) getIDPattern() string {
	switch {
	case c.Type.IsArray, c.IsSchemaless:
		return anyTextPattern
	case c.Type.Kind == Integer:
		return `-?\d+`
	case c.Type.Kind.isNumber():
		return `(?:-?\d[-+.e\d]*|-?Infinity|NaN)`
	case c.TypeName == "uuid":
		return `[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12}`
	case c.TypeName == "date" || c.TypeName == "timestamp" || c.TypeName == "timestamptz":
		return `(?:\d+-\d\d-\d\d(?: [+.:\d]+)?(?: BC)?|-?infinity)`
	}
	return anyTextPattern
}

// CheckDocumentReplacement returns an error if the templates of table can fit the ids of another table's documents or
// vectors, which a replacement of table alone would delete.
func (f *File) CheckDocumentReplacement(table *Table) error {
	for _, other := range f.Tables {
		for _, own := range table.items {
			isCovered := func(item itemMapping) bool {
				isSameKind := item.kind == own.kind && item.name == own.name && len(item.templates) == len(own.templates)
				return isSameKind && strings.HasPrefix(item.templates[0].literals[0], own.templates[0].literals[0])
			}
			index := slices.IndexFunc(other.items, isCovered)
			if other != table && index >= 0 && own.kind.getStore() == genpinv1.Store_STORE_DOCUMENT {
				return table.Errorf("replacing %s could delete %s of table %s; give each a prefix that the other's does not begin with",
					&own, &other.items[index], other)
			}
		}
	}
	return nil
}

// GetStore returns the store that holds the keys.
func (s KeySpace) GetStore() genpinv1.Store { return s.Kind.getStore() }

func (k itemKind) getStore() genpinv1.Store {
	switch k {
	case featureKind:
		return genpinv1.Store_STORE_FEATURE
	case documentKind, vectorKind:
		return genpinv1.Store_STORE_DOCUMENT
	}
	return genpinv1.Store_STORE_GRAPH
}

// CanOverlap is false only if no key is in both spaces.
func (s KeySpace) CanOverlap(other KeySpace) bool {
	isSameKind := s.Kind == other.Kind && s.Kind.isOwned(s.Patterns[1]) == other.Kind.isOwned(other.Patterns[1])
	return isSameKind && (s.Name == other.Name || s.Kind == nodeKind) && hasCommonPrefix(s.Prefix, other.Prefix)
}

// isOwned reports whether a key of kind k with secondID, or with that pattern for it, belongs to an own document.
func (k itemKind) isOwned(secondID string) bool {
	return k.getStore() == genpinv1.Store_STORE_DOCUMENT && secondID != ""
}

// Key identifies an item.
type Key struct {
	kind itemKind
	name string
	ids  [2]string
}

// KeyDigest identifies a set of keys. It is the sum of their hashes, so keys can be added and removed in any order.
// Checkpoints store it.
type KeyDigest uint64

// GetDigest returns the digest of the set that has only k.
func (k Key) GetDigest() KeyDigest {
	var hash xxhash.Digest
	hash.Reset()
	for _, part := range [...]string{string(k.kind), k.name, k.ids[0], k.ids[1]} {
		_, _ = hash.WriteString(part) // It cannot fail.
		_, _ = hash.WriteString("\x00")
	}
	return KeyDigest(hash.Sum64())
}

// GetItemKey returns the key of an item that store has listed.
func GetItemKey(store genpinv1.Store, item *genpinv1.Item) Key {
	ids := [2]string{item.Id, item.TargetId}
	switch {
	case store == genpinv1.Store_STORE_FEATURE:
		return Key{featureKind, item.Group, ids}
	case item.VectorName != "":
		return Key{vectorKind, item.VectorName, [2]string{item.Id, item.OwnerId}}
	case store == genpinv1.Store_STORE_DOCUMENT:
		return Key{documentKind, "", [2]string{item.Id, item.OwnerId}}
	case item.KeyName != "":
		return Key{uniqueKeyKind, item.KeyName, ids}
	case item.EdgeType != "":
		return Key{edgeKind, item.EdgeType, ids}
	}
	return Key{nodeKind, item.NodeType, ids}
}

// newItem is the inverse of GetItemKey.
func (k Key) newItem() *genpinv1.Item {
	item := &genpinv1.Item{Id: k.ids[0]}
	switch k.kind {
	case featureKind:
		item.Group = k.name
	case nodeKind:
		item.NodeType = k.name
	case edgeKind:
		item.EdgeType = k.name
		item.TargetId = k.ids[1]
	case uniqueKeyKind:
		item.KeyName = k.name
		item.TargetId = k.ids[1]
	case documentKind, vectorKind:
		item.VectorName = k.name
		item.OwnerId = k.ids[1]
	}
	return item
}

// GetPutKey returns the key that a put or a mark writes, without a node's type and a unique key's entity.
func GetPutKey(event *genpinv1.Event) Key {
	switch change := event.Change.(type) {
	case *genpinv1.Event_PutFeatures:
		return Key{featureKind, change.PutFeatures.Group, [2]string{change.PutFeatures.EntityId}}
	case *genpinv1.Event_PutNode:
		return Key{nodeKind, "", [2]string{change.PutNode.Id}}
	case *genpinv1.Event_PutEdge:
		return Key{edgeKind, change.PutEdge.Type, [2]string{change.PutEdge.SourceId, change.PutEdge.TargetId}}
	case *genpinv1.Event_PutKey:
		return Key{uniqueKeyKind, change.PutKey.Name, [2]string{change.PutKey.Value}}
	case *genpinv1.Event_PutOwnDocument:
		return Key{documentKind, "", [2]string{change.PutOwnDocument.Document.Id, change.PutOwnDocument.OwnerId}}
	case *genpinv1.Event_PutVector:
		return Key{vectorKind, change.PutVector.Name, [2]string{change.PutVector.Id, change.PutVector.OwnerId}}
	case *genpinv1.Event_MarkInvalid:
		return GetItemKey(change.MarkInvalid.Store, change.MarkInvalid.Item).GetStoredKey()
	}
	return Key{documentKind, "", [2]string{event.GetPutDocument().GetId()}}
}

// GetEventKey is GetPutKey for a delete too.
func GetEventKey(event *genpinv1.Event) Key {
	switch change := event.Change.(type) {
	case *genpinv1.Event_DeleteFeatures:
		return Key{featureKind, change.DeleteFeatures.Group, [2]string{change.DeleteFeatures.EntityId}}
	case *genpinv1.Event_DeleteNode:
		return Key{nodeKind, "", [2]string{change.DeleteNode.Id}}
	case *genpinv1.Event_DeleteEdge:
		return Key{edgeKind, change.DeleteEdge.Type, [2]string{change.DeleteEdge.SourceId, change.DeleteEdge.TargetId}}
	case *genpinv1.Event_DeleteKey:
		return Key{uniqueKeyKind, change.DeleteKey.Name, [2]string{change.DeleteKey.Value}}
	case *genpinv1.Event_RetractDocument:
		return Key{documentKind, "", [2]string{change.RetractDocument.Id}}
	case *genpinv1.Event_RetractOwnDocument:
		return Key{documentKind, "", [2]string{change.RetractOwnDocument.Id, change.RetractOwnDocument.OwnerId}}
	case *genpinv1.Event_DeleteVector:
		return Key{vectorKind, change.DeleteVector.Name, [2]string{change.DeleteVector.Id, change.DeleteVector.OwnerId}}
	}
	return GetPutKey(event)
}

// GetStoredKey returns k as GetPutKey does for the item's put.
func (k Key) GetStoredKey() Key {
	if k.kind == nodeKind {
		k.name = ""
	}
	if k.kind == uniqueKeyKind {
		k.ids[1] = ""
	}
	return k
}

// GetStore returns the store that holds the item.
func (k Key) GetStore() genpinv1.Store { return k.kind.getStore() }

// NewDelete returns the event that removes the item.
func (k Key) NewDelete() *genpinv1.Event {
	item := boundItem{itemMapping: &itemMapping{kind: k.kind, name: k.name}}
	return item.newDelete(itemKey{ids: k.ids})
}

func (k Key) String() string {
	text := strings.TrimSpace(string(k.kind) + " " + k.name)
	if k.kind == edgeKind {
		return fmt.Sprintf("%s %q -> %q", text, k.ids[0], k.ids[1])
	}
	if k.kind.isOwned(k.ids[1]) {
		return fmt.Sprintf("%s %q of owner %q", text, k.ids[0], k.ids[1])
	}
	return fmt.Sprintf("%s %q", text, k.ids[0])
}

// KeyMatcher tests whether a key is in any of several key spaces.
type KeyMatcher struct {
	spaces   []KeySpace
	patterns [][2]*regexp.Regexp
}

// NewKeyMatcher compiles the patterns of spaces.
func NewKeyMatcher(spaces []KeySpace) (*KeyMatcher, error) {
	matcher := &KeyMatcher{spaces: spaces, patterns: make([][2]*regexp.Regexp, len(spaces))}
	for index, space := range spaces {
		for position, pattern := range space.Patterns {
			compiled, err := regexp.Compile(`(?s)^` + pattern + `$`)
			if err != nil {
				return nil, err
			}
			matcher.patterns[index][position] = compiled
		}
	}
	return matcher, nil
}

// Contains reports whether key is in one of the spaces. A key with a surrogate id is only in the space that gave it,
// although other patterns may match it.
func (m *KeyMatcher) Contains(key Key) bool {
	if id := key.findSurrogateID(); id != "" {
		return slices.ContainsFunc(m.spaces, func(space KeySpace) bool {
			return strings.HasPrefix(id, space.formatSurrogatePrefix())
		})
	}
	for index, space := range m.spaces {
		patterns := m.patterns[index]
		isSameKind := space.Kind == key.kind && space.Kind.isOwned(space.Patterns[1]) == key.kind.isOwned(key.ids[1])
		if isSameKind && space.Name == key.name && patterns[0].MatchString(key.ids[0]) && patterns[1].MatchString(key.ids[1]) {
			return true
		}
	}
	return false
}
