package postgres

import (
	"context"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// A capture deletes the items of a table that leaves its mapping, and cannot tell that another stream has taken them over.
// So a capture takes over no item that another capture's checkpoint still covers. That ends in the commit that deletes them.

// listReplacedItems is NewSweeper, unless the copy would take over or delete the items of another followed stream.
func (a *attempt) listReplacedItems(ctx context.Context, p *plan) (*capture.Sweeper, error) {
	replacement := capture.Replacement{
		RemovedKeySpaces: p.removedKeySpaces,
		CopiedKeySpaces:  p.listCopiedKeySpaces(),
		SavedDigest:      a.takeReplacedDigest(p),
	}
	// Items that leave the mapping may have a successor, and those that it has not saved a predecessor.
	hasForeignItem := false
	unmappedData := &genpinv1.WriteSet{}
	mapped, err := mapping.NewKeyMatcher(replacement.CopiedKeySpaces)
	if err != nil {
		return nil, err
	}
	replacement.CheckItem = func(key mapping.Key, isOwned bool) error {
		if !mapped.Contains(key) && !sourcelag.ContainsEvent(unmappedData, key.NewDelete()) {
			unmappedData = sourcelag.AddEvents(unmappedData, []*genpinv1.Event{key.NewDelete()})
			a.unmappedKeys = append(a.unmappedKeys, key)
		}
		hasForeignItem = hasForeignItem || !isOwned
		return nil
	}
	sweeper, err := a.NewSweeper(ctx, replacement)
	if err != nil || !hasForeignItem && len(a.unmappedKeys) == 0 {
		return sweeper, err
	}
	others, err := a.listOtherWriters(ctx)
	if err != nil {
		return nil, err
	}
	// A predecessor may have deleted its items since the first listing.
	replacement.CheckItem = func(key mapping.Key, isOwned bool) error {
		for _, other := range others {
			if err := other.checkItem(key, isOwned, mapped.Contains(key) || a.ReplaceExistingItems); err != nil {
				return err
			}
		}
		return nil
	}
	return a.NewSweeper(ctx, replacement)
}

// checkSuccessors fails if a stream that may have taken over the unmapped items was opened during the copy. Its producer
// does not know the checkpoints of this package.
func (a *attempt) checkSuccessors(ctx context.Context) error {
	if len(a.unmappedKeys) == 0 || a.ReplaceExistingItems {
		return nil
	}
	if err := a.writer.Flush(ctx); err != nil {
		return err
	}
	others, err := a.listOtherWriters(ctx)
	for _, other := range others {
		for _, key := range a.unmappedKeys {
			if err := other.checkItem(key, true, false); err != nil {
				return err
			}
		}
	}
	return err
}

// otherWriter is another stream that follows a source.
type otherWriter struct {
	*genpinv1.StreamState
	// saved is nil unless the stream is a capture from PostgreSQL.
	saved *mapping.KeyMatcher
}

func (a *attempt) listOtherWriters(ctx context.Context) (others []otherWriter, err error) {
	streams, err := a.ListOtherSources(ctx)
	for _, stream := range streams {
		other := otherWriter{StreamState: stream}
		if saved, err := decodeCheckpoint(stream.SourceCheckpoint); err == nil && len(stream.SourceCheckpoint) > 0 {
			var spaces []mapping.KeySpace
			for _, table := range saved.manifest.tables {
				spaces = slices.Concat(spaces, table.KeySpaces)
			}
			if other.saved, err = mapping.NewKeyMatcher(spaces); err != nil {
				return nil, err
			}
		}
		others = append(others, other)
	}
	return others, err
}

// checkItem returns why a copy must not replace the stored item with key, or nil. isOwned is set if the copy's own
// checkpoint covers it, and mayDelete if the copy need not look for a successor.
func (w otherWriter) checkItem(key mapping.Key, isOwned, mayDelete bool) error {
	switch {
	case !isOwned && w.saved != nil && w.saved.Contains(key):
		return fmt.Errorf("the cluster has %s, whose id fits the mapping, but which capture %q has saved and would delete with its table; "+
			"restart that capture without the table and wait for its copy, or run `genpin stream delete %[2]s` if it is retired", key, w.Stream)
	case mayDelete:
		return nil
	case w.saved != nil && w.saved.Contains(key),
		w.saved == nil && sourcelag.ContainsEvent(w.WriteSet, key.NewDelete()):
		return fmt.Errorf("%s leaves the mapping, but stream %q may have taken it over; stop that stream's producer and delete the stream "+
			"until this copy is saved, or pass --replace-existing-items if it writes other ids", key, w.Stream)
	}
	return nil
}
