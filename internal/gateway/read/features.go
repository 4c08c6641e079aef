package read

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
	"github.com/bilmora/genpin/row"
)

const (
	// namedValueBytes is about by how much a value grows in a google.protobuf.Struct, besides its name.
	namedValueBytes = 12
	// columnWorkBytes is what each column of the schema costs in the rewrite of a row, even if the row lacks it.
	columnWorkBytes = 4
)

// featureEntity is the state of one entity's lookups. Its index in attempt.entities is that of their queries.
type featureEntity struct {
	id string
	// lastGroup is the name of the last group that was read, if the scan goes on.
	lastGroup []byte
	// features is the entity's part of attempt.features until all entities are read. The first one writes there directly.
	features []byte
	// reservedBytes is the byte limit of the unanswered lookup, unless that is the first. requiredBytes is what the store has
	// said that it needs, or 0.
	reservedBytes, requiredBytes int
}

// startFeatures requests the rows of each entity. See listEntityIDs for when it may be called.
func (r *Read) startFeatures() *apierror.Error {
	if len(r.featureQuery.Entities) == 0 {
		r.entities = append(r.entities, featureEntity{id: r.featureQuery.EntityId})
	}
	for _, id := range r.listEntityIDs(r.featureQuery.Entities) {
		r.entities = append(r.entities, featureEntity{id: id})
	}
	if len(r.entities) > limits.MaxEntities {
		return apierror.NewLimitExceeded(entitiesField, len(r.entities), limits.MaxEntities, "entities")
	}
	for index := range r.entities {
		r.requestFeatures(index, r.getInitialFeatureLimit())
	}
	return nil
}

// getInitialFeatureLimit keeps the first results of all entities together within the work limit.
func (r *Read) getInitialFeatureLimit() int {
	return min(initialByteLimit, r.workspace.MaxWorkBytes/len(r.entities))
}

// requestFeatures reads the selected groups of r.entities[index], or else all groups after its lastGroup.
func (r *Read) requestFeatures(index, byteLimit int) {
	entity := &r.entities[index]
	lookup := &r.workspace.lookup
	// The schema that says which slot is active is known only once a replica has answered.
	r.workspace.subkeys = schema.AppendSlots(r.workspace.subkeys[:0], r.featureQuery.Groups)
	*lookup = storewire.Lookup{Key: getBytes(entity.id), Subkeys: r.workspace.subkeys, ByteLimit: byteLimit}
	if len(lookup.Subkeys) == 0 {
		lookup.ScanLimit = limits.MaxFeatureGroups
		lookup.ScanAfter = entity.lastGroup
	}
	r.addLookup(featurePart, index, genpinv1.Store_STORE_FEATURE, lookup)
}

func (r *Read) addFeatures(index int, result *storewire.LookupResult) *apierror.Error {
	entity := &r.entities[index]
	entity.reservedBytes = 0
	entity.requiredBytes = min(result.RequiredBytes, limits.MaxResponseBytes)
	if result.RequiredBytes > 0 {
		return r.continueFeatures(index, result.RequiredBytes)
	}
	if err := r.chargeFeatureRewrite(result.Rows); err != nil {
		return err
	}
	if index == 0 {
		r.features = r.appendRows(r.features, entity.id, result)
	} else {
		r.unmergedFeatureBytes -= len(entity.features)
		entity.features = r.appendRows(entity.features, entity.id, result)
		r.unmergedFeatureBytes += len(entity.features)
	}
	if err := r.checkResponseSize(); err != nil {
		return err
	}
	if !result.HasMore {
		r.mergeFeatures()
		return nil
	}
	if len(result.Rows) == 0 || len(r.featureQuery.Groups) > 0 {
		return ErrProtocol
	}
	entity.lastGroup = append(entity.lastGroup[:0], result.Rows[len(result.Rows)-1].Subkey...)
	receivedBytes := len(entity.features)
	if index == 0 {
		receivedBytes = len(r.features)
	}
	return r.continueFeatures(index, max(receivedBytes, r.getInitialFeatureLimit()))
}

// chargeFeatureRewrite counts what Complete will spend on rows. Until their schema is cached, it assumes the longest names.
func (r *Read) chargeFeatureRewrite(rows []storewire.Row) *apierror.Error {
	index := r.factory.schemas.FindSchema(r.schemaGeneration)
	if r.featureQuery.Packed && (index == nil || !index.HasHiddenValues) {
		return nil
	}
	nameBytes, columnCount := 0, 0
	for _, stored := range rows {
		var group *schema.Group
		if index != nil {
			group, _ = index.FindSlot(stored.Subkey)
		}
		valueCount := row.CountValues(stored.Value)
		if group == nil {
			nameBytes += valueCount * (limits.MaxNameBytes + namedValueBytes)
			continue
		}
		nameBytes += group.BoundNameBytes(valueCount) + valueCount*namedValueBytes
		columnCount += len(group.Columns)
	}
	if r.featureQuery.Packed {
		nameBytes = 0
	}
	r.featureNameBytes = min(r.featureNameBytes+nameBytes, limits.MaxResponseBytes)
	return r.chargeWork(nameBytes + columnCount*columnWorkBytes)
}

// appendRows appends a GetContextResponse.features field for each row of result.
func (r *Read) appendRows(features []byte, entityID string, result *storewire.LookupResult) []byte {
	for _, row := range result.Rows {
		// The mark of a group that the schema has dropped does not fail the read.
		r.hasFeatureMark = r.hasFeatureMark || storewire.IsMark(row.Value)
		var start int
		features, start = wire.BeginLargeField(features, fieldnumber.GetContextResponseFeatures)
		features = wire.AppendBytes(features, fieldnumber.FeatureGroupName, row.Subkey)
		features = wire.AppendVarint(features, fieldnumber.FeatureGroupWrittenGeneration, row.Generation)
		features = wire.AppendBytes(features, fieldnumber.FeatureGroupPackedRow, row.Value)
		if len(r.featureQuery.Entities) > 0 {
			features = wire.AppendBytes(features, fieldnumber.FeatureGroupEntityID, entityID)
		}
		wire.EndLargeField(features, start)
	}
	return features
}

// mergeFeatures completes r.features, in the order of the entities, once the last lookup has been answered.
func (r *Read) mergeFeatures() {
	if r.pendingCounts[featurePart] > 0 {
		return
	}
	r.features = slices.Grow(r.features, r.unmergedFeatureBytes)
	for index := range r.entities {
		r.features = append(r.features, r.entities[index].features...)
		r.entities[index].features = nil
	}
	r.unmergedFeatureBytes = 0
}

// continueFeatures requests byteLimit bytes if the read can afford them beside those that it has requested for other entities.
func (r *Read) continueFeatures(index, byteLimit int) *apierror.Error {
	r.entities[index].reservedBytes = byteLimit
	reservedBytes, requiredBytes := 0, 0
	for _, entity := range r.entities {
		reservedBytes += entity.reservedBytes
		requiredBytes += entity.requiredBytes
	}
	if r.getPayloadSize()+requiredBytes > limits.MaxResponseBytes {
		return errResponseTooLarge
	}
	if err := r.checkWork(reservedBytes); err != nil {
		return err
	}
	r.requestFeatures(index, byteLimit)
	return nil
}
