package client

import (
	"maps"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/row"
)

// schemaCopy is the immutable schema of one schemaKey. If it has a MaxWrittenGeneration, a rollback may have discarded some of its
// columns, so a later row is decoded only with columns that a published row or schema has had.
type schemaCopy struct {
	index          *schema.Index
	verifiedGroups map[string]verifiedGroup
}

// verifiedGroup has the columns of a group, of which the first publishedCount are known to be published.
type verifiedGroup struct {
	columns        []*genpinv1.Column
	publishedCount uint64
}

// update returns the copy of fetched, which was fetched for group. It keeps the verified groups of s, which are all of them if s has no limit.
func (s schemaCopy) update(fetched *genpinv1.Schema, group *genpinv1.FeatureGroup) schemaCopy {
	updated := schemaCopy{index: schema.NewIndex(fetched)}
	if fetched.MaxWrittenGeneration == 0 {
		return updated
	}
	updated.verifiedGroups = map[string]verifiedGroup{}
	maps.Copy(updated.verifiedGroups, s.verifiedGroups)
	if s.index != nil && s.index.Schema.MaxWrittenGeneration == 0 {
		for _, published := range s.index.Schema.FeatureGroups {
			updated.verifiedGroups[published.Name] = verifiedGroup{published.Columns, uint64(len(published.Columns))}
		}
	}
	known, columnCount := updated.index.GetGroup(group.Name), row.GetColumnCount(group.PackedRow)
	if known != nil && columnCount >= updated.verifiedGroups[group.Name].publishedCount {
		updated.verifiedGroups[group.Name] = verifiedGroup{known.Columns, columnCount}
	}
	return updated
}

// findColumns returns the columns for the row of group, or false if that needs a fetch because they may have been discarded.
func (s schemaCopy) findColumns(group *genpinv1.FeatureGroup) ([]*genpinv1.Column, bool) {
	if limit := s.index.Schema.MaxWrittenGeneration; limit != 0 && group.WrittenGeneration > limit {
		verified, isVerified := s.verifiedGroups[group.Name]
		return verified.columns, isVerified && row.GetColumnCount(group.PackedRow) <= verified.publishedCount
	}
	if known := s.index.GetGroup(group.Name); known != nil {
		return known.Columns, true
	}
	return nil, true
}
