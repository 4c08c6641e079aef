package read

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// requestFeatures reads the selected groups, or else all groups after lastGroup.
func (r *Read) requestFeatures(byteLimit int) {
	lookup := &r.workspace.lookup
	*lookup = storewire.Lookup{Key: getBytes(r.featureQuery.EntityId), Subkeys: r.featureQuery.Groups, ByteLimit: byteLimit}
	if len(lookup.Subkeys) == 0 {
		lookup.ScanLimit = limits.MaxFeatureGroups
		lookup.ScanAfter = r.lastGroup
	}
	r.addLookup(featurePart, 0, genpinv1.Store_STORE_FEATURE, lookup)
}

func (r *Read) addFeatures(result *storewire.LookupResult) *apierror.Error {
	if result.RequiredBytes > limits.MaxResponseBytes {
		return errResponseTooLarge
	}
	if result.RequiredBytes > 0 {
		return r.continueFeatures(result.RequiredBytes)
	}
	for _, row := range result.Rows {
		// The mark of a group that the schema has dropped does not fail the read.
		r.hasFeatureMark = r.hasFeatureMark || storewire.IsMark(row.Value)
		features, start := wire.BeginLargeField(r.features, fieldnumber.GetContextResponseFeatures)
		features = wire.AppendBytes(features, fieldnumber.FeatureGroupName, row.Subkey)
		features = wire.AppendVarint(features, fieldnumber.FeatureGroupWrittenGeneration, row.Generation)
		features = wire.AppendBytes(features, fieldnumber.FeatureGroupPackedRow, row.Value)
		wire.EndLargeField(features, start)
		r.features = features
	}
	if err := r.checkResponseSize(); err != nil || !result.HasMore {
		return err
	}
	if len(result.Rows) == 0 || len(r.featureQuery.Groups) > 0 {
		return ErrProtocol
	}
	r.lastGroup = append(r.lastGroup[:0], result.Rows[len(result.Rows)-1].Subkey...)
	return r.continueFeatures(max(len(r.features), initialByteLimit))
}

func (r *Read) continueFeatures(byteLimit int) *apierror.Error {
	if err := r.checkWork(byteLimit); err != nil {
		return err
	}
	r.requestFeatures(byteLimit)
	return nil
}
