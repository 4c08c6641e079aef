package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Sweeper compares a copy with the items that it replaces. The copy leaves out those that are stored as it would write
// them, which shortens the commit for which other appends wait, and the sweeper deletes those that no row gives.
type Sweeper struct {
	sink *Sink
	// generation holds everything that the stream has saved.
	generation uint64
	stores     []genpinv1.Store
	// owned has the keys that the copied and removed tables could give before.
	owned *mapping.KeyMatcher
	// savedDigest identifies the items in owned that the stream has saved.
	savedDigest mapping.KeyDigest
	// stored has the cluster's items whose keys fit the copied and removed tables.
	stored *itemSet
}

// Replacement says which items a copy replaces.
type Replacement struct {
	// RemovedKeySpaces are those of the saved tables that are copied again or are no longer mapped.
	RemovedKeySpaces []mapping.KeySpace
	// CopiedKeySpaces are those of the copied tables.
	CopiedKeySpaces []mapping.KeySpace
	// SavedDigest identifies the items in RemovedKeySpaces that the stream has saved.
	SavedDigest mapping.KeyDigest
}

// NewSweeper lists the replaced items, with everything that the outbox has acknowledged. It waits while a shard is
// unavailable, so the caller must hold nothing in its source.
func (s *Sink) NewSweeper(ctx context.Context, replacement Replacement) (*Sweeper, error) {
	generation, err := s.Client.CreateSourceMarker(ctx)
	if err != nil {
		return nil, err
	}
	spaces := slices.Concat(replacement.RemovedKeySpaces, replacement.CopiedKeySpaces)
	replaced, replacedErr := mapping.NewKeyMatcher(spaces)
	owned, ownedErr := mapping.NewKeyMatcher(replacement.RemovedKeySpaces)
	if err := errors.Join(replacedErr, ownedErr); err != nil {
		return nil, err
	}
	leftovers := &Sweeper{
		sink: s, generation: generation, owned: owned, savedDigest: replacement.SavedDigest, stored: newItemSet(),
	}
	for _, space := range spaces {
		if !slices.Contains(leftovers.stores, space.GetStore()) {
			leftovers.stores = append(leftovers.stores, space.GetStore())
		}
	}
	err = leftovers.listItems(ctx, func(key mapping.Key, valueHash uint64) error {
		if replaced.Contains(key) {
			leftovers.stored.add(key.GetStoredKey(), valueHash)
		}
		return nil
	})
	leftovers.stored.sort()
	return leftovers, err
}

func (s *Sweeper) listItems(ctx context.Context, visit func(key mapping.Key, valueHash uint64) error) error {
	s.sink.SetStatus("listing the cluster's items")
	for _, store := range s.stores {
		err := s.sink.Client.ListItems(ctx, store, s.generation, func(item *genpinv1.Item) error {
			return visit(mapping.GetItemKey(store, item), item.ValueHash)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// KeepKeys records that the copy has the items with keys. It is safe for concurrent use.
func (s *Sweeper) KeepKeys(keys []mapping.Key) {
	for _, key := range keys {
		s.stored.keep(key.GetStoredKey())
	}
}

// KeepPuts records that the copy has the items of puts, and returns puts without those that would change nothing. It
// is safe for concurrent use.
func (s *Sweeper) KeepPuts(puts []*genpinv1.Event, binding *mapping.Binding) []*genpinv1.Event {
	return slices.DeleteFunc(puts, func(put *genpinv1.Event) bool {
		valueHash, isStored := s.stored.keep(mapping.GetPutKey(put))
		return isStored && valueHash == binding.HashValue(put)
	})
}

// DeleteLeftovers adds a delete of each item that was not kept. It fails if one may be another producer's. The caller
// then discards the transaction.
func (s *Sweeper) DeleteLeftovers(ctx context.Context) error {
	if !s.stored.hasLeftovers() {
		return nil
	}
	deletedCount := 0
	var lastDeleted mapping.Key
	var ownedDigests []mapping.KeyDigest
	err := s.listItems(ctx, func(key mapping.Key, _ uint64) error {
		isOwned := s.owned.Contains(key)
		if isOwned && !s.sink.ReplaceExistingItems {
			ownedDigests = append(ownedDigests, key.GetDigest())
		}
		if !s.stored.isLeftover(key.GetStoredKey()) {
			return nil
		}
		if !s.sink.ReplaceExistingItems && !isOwned {
			return fmt.Errorf("the cluster has %s, whose id fits the mapping, but which no row gives and stream %q is not known to have written; "+
				"give the mapping's ids their own prefix, or pass --replace-existing-items to delete all such items", key, s.sink.Mapping.Name)
		}
		deletedCount++
		lastDeleted = key
		return s.sink.writer.AddEvents(ctx, key.NewDelete())
	})
	if err != nil {
		return err
	}
	if deletedCount > 0 && !s.sink.ReplaceExistingItems && sumDistinctDigests(ownedDigests) != s.savedDigest {
		return fmt.Errorf("another producer has added or deleted items whose ids fit the mapping of stream %q, so the %d that no row gives, such as %s, "+
			"may include that producer's; move its items to other ids, or pass --replace-existing-items to delete all such items",
			s.sink.Mapping.Name, deletedCount, lastDeleted)
	}
	s.sink.Logger.Info("removing the items that no row gives", "item_count", deletedCount)
	return nil
}

// sumDistinctDigests counts each digest once, because ListItems repeats items after a retry.
func sumDistinctDigests(digests []mapping.KeyDigest) mapping.KeyDigest {
	slices.Sort(digests)
	var sum mapping.KeyDigest
	for _, digest := range slices.Compact(digests) {
		sum += digest
	}
	return sum
}
