package executor

import (
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
)

// Fields of GetContextResponse and FeatureGroup.
const (
	responseFeaturesField = 7
	groupNameField        = 1
	groupGenerationField  = 2
	groupValuesField      = 3
	groupPackedRowField   = 4
)

// requestFeatures reads the selected groups, or all groups whose name is above after.
func (e *Executor) requestFeatures(read *Read, after []byte) {
	lookup := wire.Lookup{Key: getBytes(read.featureQuery.EntityId), Subkeys: read.featureQuery.Groups}
	if len(lookup.Subkeys) == 0 {
		lookup.ScanLimit, lookup.ScanAfter = limits.MaxFeatureGroups, after
	}
	e.addLookup(featureStore, read, featureQuery, 0, &lookup)
}

func (e *Executor) addFeatures(read *Read, result *wire.LookupResult) *apierror.Error {
	for _, row := range result.Rows {
		features, start := wire.BeginField(read.features, responseFeaturesField)
		features = wire.AppendVarint(wire.AppendBytes(features, groupNameField, row.Subkey), groupGenerationField, row.Generation)
		read.features = wire.EndField(wire.AppendBytes(features, groupPackedRowField, row.Value), start)
	}
	if result.HasMore {
		if len(result.Rows) == 0 || len(read.featureQuery.Groups) > 0 {
			return errProtocol
		}
		e.requestFeatures(read, result.Rows[len(result.Rows)-1].Subkey)
	}
	return checkResponseSize(len(read.features))
}
