package sequencer

import (
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// beginReplacement records in the schema that a backfill of store, which begins in the draft, replaces groupName.
func (d *Draft) beginReplacement(store genpinv1.Store, groupName string) error {
	const field = "replaced_group"
	if err := format.Require(d.Cut.FormatVersion, format.V4, field); err != nil {
		return err
	}
	if store != genpinv1.Store_STORE_FEATURE {
		return apierror.NewInvalidField(field, groupName, "only a backfill of the feature store can replace a group")
	}
	changed := proto.CloneOf(d.Schema)
	group, refusal := schema.NewIndex(changed).CheckGroup(field, groupName)
	if refusal != nil {
		return refusal
	}
	if schema.FindUnsweptReplacement(group.FeatureGroupSchema) != nil {
		failure := apierror.New(apierror.BackfillConflict,
			"the cluster has yet to delete the rows that the last replacement of group %q has left; wait until it has", groupName)
		return failure.With(apierror.KeyStore, apierror.GetStoreName(store))
	}
	group.Replacements = append(group.Replacements, &genpinv1.GroupReplacement{FirstGeneration: d.Cut.Generation})
	if size := changed.SizeVT(); size > limits.MaxSchemaBytes {
		return apierror.NewLimitExceeded("schema", size, limits.MaxSchemaBytes, "bytes")
	}
	changed.Version++
	d.setSchema(changed)
	return nil
}

// switchSlots makes the rows of the open replacement of groupName the group's, from the draft's generation on.
func (d *Draft) switchSlots(groupName string) {
	changed := proto.CloneOf(d.Schema)
	group := schema.NewIndex(changed).GetGroup(groupName)
	schema.FindUnsweptReplacement(group.FeatureGroupSchema).SwitchGeneration = d.Cut.Generation
	changed.Version++
	d.setSchema(changed)
}

// completeSweeps records that no inactive slot has a row at endGeneration. A store has one open backfill, so every
// replacement had ended when the sweep began.
func completeSweeps(changed *genpinv1.Schema, _, endGeneration uint64) (isChanged bool) {
	for _, group := range changed.FeatureGroups {
		if replacement := schema.FindUnsweptReplacement(group); replacement != nil {
			replacement.SweepGeneration = endGeneration
			isChanged = true
		}
	}
	return isChanged
}
