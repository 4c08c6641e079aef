package schema

import (
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A feature group has two slots in the store: the subkeys "name" and "name" + secondSlotSuffix. One is active. A backfill
// that replaces the group fills the other, and the generation that finishes it exchanges them. The cluster then sweeps
// the inactive slot, also after a backfill that did not finish.
//
// Invariants:
//   - Events and entries name only the group. The feed chooses the slot, because only the cut fixes an entry's schema.
//   - A read returns only rows of the slot that is active in the schema of its generation.
//   - A replacement begins only while the inactive slot is empty.

// secondSlotSuffix cannot occur in a name, and sorts the two slots of a group next to each other.
const secondSlotSuffix = "\x00"

// AppendSlots appends the subkeys of both slots of each group, in ascending order if groups is.
func AppendSlots(subkeys, groups []string) []string {
	for _, name := range groups {
		subkeys = append(subkeys, name, name+secondSlotSuffix)
	}
	return subkeys
}

// AppendSlot appends the subkey of one slot of the group called name.
func AppendSlot(destination, name []byte, isSecondSlot bool) []byte {
	destination = append(destination, name...)
	if isSecondSlot {
		destination = append(destination, secondSlotSuffix...)
	}
	return destination
}

// FindSlot returns the group of a subkey of the feature store, or nil, and whether that is its active slot.
func (x *Index) FindSlot(subkey []byte) (group *Group, isActive bool) {
	name, isSecondSlot := strings.CutSuffix(string(subkey), secondSlotSuffix)
	group = x.groups[name]
	return group, group != nil && group.usesSecondSlot == isSecondSlot
}

// UsesSecondSlot reports whether the second slot of group is active at generation. group is from the schema of
// generation or of a descendant.
func UsesSecondSlot(group *genpinv1.FeatureGroupSchema, generation uint64) (isSecondSlot bool) {
	for _, replacement := range group.Replacements {
		if replacement.SwitchGeneration != 0 && replacement.SwitchGeneration <= generation {
			isSecondSlot = !isSecondSlot
		}
	}
	return isSecondSlot
}

// FindUnsweptReplacement returns the last replacement of group unless its inactive slot has been swept since, or nil.
func FindUnsweptReplacement(group *genpinv1.FeatureGroupSchema) *genpinv1.GroupReplacement {
	if count := len(group.Replacements); count > 0 && group.Replacements[count-1].SweepGeneration == 0 {
		return group.Replacements[count-1]
	}
	return nil
}

// HasUnsweptGroups reports whether the inactive slot of a group of schema can have rows.
func HasUnsweptGroups(schema *genpinv1.Schema) bool {
	return slices.ContainsFunc(schema.GetFeatureGroups(), func(group *genpinv1.FeatureGroupSchema) bool {
		return FindUnsweptReplacement(group) != nil
	})
}

// reopenSweeps makes the sweeps of schema that ended after generation due again.
func reopenSweeps(schema *genpinv1.Schema, generation uint64) {
	for _, group := range schema.FeatureGroups {
		for _, replacement := range group.Replacements {
			if replacement.SweepGeneration > generation {
				replacement.SweepGeneration = 0
			}
		}
	}
}

// projectReplacements removes from group what happened after generation, except sweeps.
func projectReplacements(group *genpinv1.FeatureGroupSchema, generation uint64) {
	group.Replacements = removeLater(group.Replacements, generation)
	for _, replacement := range group.Replacements {
		if replacement.SwitchGeneration > generation {
			replacement.SwitchGeneration = 0
		}
	}
}
