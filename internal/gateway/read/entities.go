package read

import (
	"cmp"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/walk"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// A request can name an entity indirectly, by a unique key or as a node of its walk. An attempt therefore has up to
// three stages, all at its one generation: the lookups of the keys, the walk, and the queries that need the walk.
// A query starts in the first stage in which all that it names is known.

const entitiesField = "features.entities"

// absentNodeID starts the walk from a key that no entity has. It is not UTF-8, so no node has it.
const absentNodeID = "\xff"

// requestedKey is one of the distinct unique keys of a request.
type requestedKey struct {
	// field is that of its first use, for errors.
	field string
	// ResolvedKey has an EntityId once the attempt has found one.
	*genpinv1.ResolvedKey
}

// findKey returns the index of key in r.keys, or -1.
func (r *request) findKey(key *genpinv1.UniqueKey) int {
	return slices.IndexFunc(r.keys, func(listed requestedKey) bool { return listed.Name == key.Name && listed.Value == key.Value })
}

// addKey checks key, and makes each attempt look it up.
func (r *request) addKey(field string, key *genpinv1.UniqueKey) *apierror.Error {
	if err := cmp.Or(schema.CheckName(field+".name", key.Name), schema.CheckID(field+".value", key.Value)); err != nil {
		return err
	}
	if r.findKey(key) < 0 {
		r.keys = append(r.keys, requestedKey{field, &genpinv1.ResolvedKey{Name: key.Name, Value: key.Value}})
		r.readSet.UniqueKeys = append(r.readSet.UniqueKeys, key.Name)
	}
	return nil
}

// addReference checks reference, and adds the key or the collector that resolves it.
func (r *request) addReference(field string, reference *genpinv1.EntityReference) *apierror.Error {
	hasID := reference.Id != ""
	hasKey := reference.Key != nil
	hasHop := reference.WalkHop != nil
	switch {
	case hasID && !hasKey && !hasHop:
		return schema.CheckID(field+".id", reference.Id)
	case hasKey && !hasID && !hasHop:
		return r.addKey(field+".key", reference.Key)
	case hasID || hasKey || !hasHop:
		return apierror.NewInvalidField(field, reference, "set exactly one of id, key and walk_hop")
	case !r.hasWalk:
		return apierror.NewInvalidField(field+".walk_hop", *reference.WalkHop, "the request has no walk")
	case int(*reference.WalkHop) > len(r.walkQuery.EdgeTypes):
		return apierror.NewInvalidField(field+".walk_hop", *reference.WalkHop,
			"expected 0 to %d, the number of walk.edge_types", len(r.walkQuery.EdgeTypes))
	}
	r.addCollector(&genpinv1.WalkProperty{Hop: *reference.WalkHop, Property: walk.IDProperty}, walk.NoFilterIndex)
	return nil
}

// checkEntities checks what names the entities of the features.
func (r *request) checkEntities() *apierror.Error {
	query := &r.featureQuery
	switch {
	case len(query.Entities) == 0:
		return schema.CheckID("features.entity_id", query.EntityId)
	case query.EntityId != "":
		return apierror.NewInvalidField("features.entity_id", query.EntityId, "set only one of entity_id and entities")
	}
	for index, reference := range query.Entities {
		if err := r.addReference(fmt.Sprintf("%s[%d]", entitiesField, index), reference); err != nil {
			return err
		}
	}
	return nil
}

// checkEntityCount refuses an encoded FeatureQuery with too many entities to decode.
func (r *request) checkEntityCount(encoded []byte) *apierror.Error {
	count := len(r.featureQuery.Entities)
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		if fields.Number == fieldnumber.FeatureQueryEntities {
			count++
		}
	}
	if count > limits.MaxEntities {
		return apierror.NewLimitExceeded(entitiesField, count, limits.MaxEntities, "entities")
	}
	return nil
}

// checkWalkStart checks what names the first node of the walk.
func (r *request) checkWalkStart() *apierror.Error {
	query := &r.walkQuery
	switch {
	case query.StartKey == nil:
		return schema.CheckID("walk.start_node_id", query.StartNodeId)
	case query.StartNodeId != "":
		return apierror.NewInvalidField("walk.start_node_id", query.StartNodeId, "set only one of start_node_id and start_key")
	}
	return r.addKey("walk.start_key", query.StartKey)
}

func hasWalkReference(references []*genpinv1.EntityReference) bool {
	return slices.ContainsFunc(references, func(reference *genpinv1.EntityReference) bool { return reference.WalkHop != nil })
}

func (r *Read) requestKeys() {
	for index, key := range r.keys {
		key.EntityId = ""
		key.WrittenGeneration = 0
		subkey := string(schema.AppendKeySubkey(nil, key.Name))
		r.workspace.lookup = storewire.Lookup{Key: getBytes(key.Value), Subkeys: []string{subkey}}
		r.addLookup(keyPart, index, genpinv1.Store_STORE_GRAPH, &r.workspace.lookup)
	}
}

// addKeyResult records the entity of r.keys[index]. After the last key it starts the queries.
func (r *Read) addKeyResult(index int, result *storewire.LookupResult) *apierror.Error {
	if len(result.Rows) > 1 || result.RequiredBytes > 0 {
		return ErrProtocol
	}
	for _, row := range result.Rows {
		if storewire.IsMark(row.Value) {
			return schema.NewInvalidItemError(row.Value, row.Generation)
		}
		entityID, err := schema.DecodeKeyEntity(row.Value)
		if err != nil || entityID == "" {
			return ErrProtocol
		}
		r.keys[index].EntityId = entityID
		r.keys[index].WrittenGeneration = row.Generation
	}
	if r.pendingCounts[keyPart] > 0 {
		return nil
	}
	return r.startQueries()
}

// getStartID returns the id of the walk's first node. The keys must have been resolved.
func (r *Read) getStartID() string {
	if r.walkQuery.StartKey == nil {
		return r.walkQuery.StartNodeId
	}
	return cmp.Or(r.keys[r.findKey(r.walkQuery.StartKey)].EntityId, absentNodeID)
}

// listEntityIDs returns the distinct ids of references, ascending. The keys must have been resolved, and the walk must
// have ended if hasWalkReference holds.
func (r *Read) listEntityIDs(references []*genpinv1.EntityReference) []string {
	var ids []string
	for _, reference := range references {
		switch {
		case reference.Key != nil:
			ids = append(ids, r.keys[r.findKey(reference.Key)].EntityId)
		case reference.WalkHop != nil:
			collector := r.findCollector(&genpinv1.WalkProperty{Hop: *reference.WalkHop, Property: walk.IDProperty})
			for id := range r.getWalker(r.getCollectingPart()).GetCollected(collector).All() {
				ids = append(ids, string(id))
			}
		default:
			ids = append(ids, reference.Id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return id == "" })
}

// appendKeys appends GetContextResponse.keys.
func (r *Read) appendKeys(destination []byte) []byte {
	for _, key := range r.keys {
		destination = wire.AppendMessage(destination, fieldnumber.GetContextResponseKeys, key.ResolvedKey)
	}
	return destination
}

func (r *request) getKeysSize() (size int) {
	const fieldHeaderBytes = 3
	for _, key := range r.keys {
		size += fieldHeaderBytes + key.SizeVT()
	}
	return size
}
