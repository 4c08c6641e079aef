package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Sweeper compares a copy with the items that it replaces. The copy leaves out those that are stored as it would write
// them, which shortens the commit for which other appends wait, and the sweeper deletes those that no row gives.
type Sweeper struct {
	client *client.Client
	// sink is set only by Sink.NewSweeper.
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
	// storedDigest is the sum of a hash of each listed key and value. A repeated listing changes it too.
	storedDigest uint64
}

// Replacement says which items a copy replaces.
type Replacement struct {
	// RemovedKeySpaces are those of the saved tables that are copied again or are no longer mapped.
	RemovedKeySpaces []mapping.KeySpace
	// CopiedKeySpaces are those of the copied tables.
	CopiedKeySpaces []mapping.KeySpace
	// SavedDigest identifies the items in RemovedKeySpaces that the stream has saved.
	SavedDigest mapping.KeyDigest
	// CheckItem, unless it is nil, can refuse a stored item that the copy replaces. isOwned is set for one in RemovedKeySpaces.
	CheckItem func(key mapping.Key, isOwned bool) error
}

const listingStatus = "listing the cluster's items"

// NewSweeper is the function NewSweeper for a copy of the sink's stream.
func (s *Sink) NewSweeper(ctx context.Context, replacement Replacement) (*Sweeper, error) {
	s.SetStatus(listingStatus)
	sweeper, err := NewSweeper(ctx, s.Client, replacement)
	if err != nil {
		return nil, err
	}
	sweeper.sink = s
	return sweeper, nil
}

// NewSweeper lists the replaced items, with everything that the outbox has acknowledged. It waits up to 30 s for an
// unavailable shard, so the caller must hold nothing in its source.
func NewSweeper(ctx context.Context, cluster *client.Client, replacement Replacement) (*Sweeper, error) {
	generation, err := cluster.CreateSourceMarker(ctx)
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
		client: cluster, generation: generation, owned: owned, savedDigest: replacement.SavedDigest, stored: newItemSet(),
	}
	for _, space := range spaces {
		if !slices.Contains(leftovers.stores, space.GetStore()) {
			leftovers.stores = append(leftovers.stores, space.GetStore())
		}
	}
	err = leftovers.listItems(ctx, func(key mapping.Key, valueHash uint64) error {
		if !replaced.Contains(key) {
			return nil
		}
		leftovers.stored.add(key.GetStoredKey(), valueHash)
		var item [8]byte
		binary.LittleEndian.PutUint64(item[:], uint64(key.GetDigest())^valueHash)
		leftovers.storedDigest += xxhash.Sum64(item[:])
		if replacement.CheckItem == nil {
			return nil
		}
		return replacement.CheckItem(key, owned.Contains(key))
	})
	leftovers.stored.sort()
	return leftovers, err
}

func (s *Sweeper) listItems(ctx context.Context, visit func(key mapping.Key, valueHash uint64) error) error {
	for _, store := range s.stores {
		visitItem := func(item *genpinv1.Item) error { return visit(mapping.GetItemKey(store, item), item.ValueHash) }
		err := s.client.ListItems(ctx, store, s.generation, visitItem)
		// A failure after a copy would repeat all of it.
		for s.sink != nil && isShardUnavailable(err) && ctx.Err() == nil {
			s.sink.Logger.Warn("cannot list the cluster's items; retrying", "error", err)
			err = s.client.ListItems(ctx, store, s.generation, visitItem)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isShardUnavailable(err error) bool {
	reason := apierror.GetReason(err)
	return reason == apierror.StoreUnavailable || reason == apierror.StoreLagging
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
		valueHash, isStored, _ := s.stored.keep(mapping.GetPutKey(put))
		return isStored && valueHash == binding.HashValue(put)
	})
}

// KeepOrderedPuts is KeepPuts for a copy in which the last put of an item counts. It returns every put of an item but
// the first, because an earlier one may have changed it. The calls must be in the order of the puts.
func (s *Sweeper) KeepOrderedPuts(puts []*genpinv1.Event, binding *mapping.Binding) []*genpinv1.Event {
	return slices.DeleteFunc(puts, func(put *genpinv1.Event) bool {
		valueHash, isStored, wasKept := s.stored.keep(mapping.GetPutKey(put))
		return isStored && !wasKept && valueHash == binding.HashValue(put)
	})
}

// GetStoredDigest identifies the replaced items and their values. Sweepers with the same one leave out the same puts.
func (s *Sweeper) GetStoredDigest() uint64 { return s.storedDigest }

// DeleteAllLeftovers passes addEvents a delete of each item that was not kept, whoever wrote it.
func (s *Sweeper) DeleteAllLeftovers(
	ctx context.Context, addEvents func(context.Context, ...*genpinv1.Event) error,
) (deletedCount int, err error) {
	if !s.stored.hasLeftovers() {
		return 0, nil
	}
	err = s.listItems(ctx, func(key mapping.Key, _ uint64) error {
		if !s.stored.isLeftover(key.GetStoredKey()) {
			return nil
		}
		deletedCount++
		return addEvents(ctx, key.NewDelete())
	})
	return deletedCount, err
}

// DeleteLeftovers adds a delete of each item that was not kept to the transaction of a sink. Without
// ReplaceExistingItems, it fails if one may be another producer's. The caller then discards the transaction.
func (s *Sweeper) DeleteLeftovers(ctx context.Context) error {
	if !s.stored.hasLeftovers() {
		return nil
	}
	s.sink.SetStatus(listingStatus)
	deleteLeftovers := s.deleteOwnLeftovers
	if s.sink.ReplaceExistingItems {
		deleteLeftovers = s.DeleteAllLeftovers
	}
	deletedCount, err := deleteLeftovers(ctx, s.sink.writer.AddEvents)
	if err == nil {
		s.sink.Logger.Info("removing the items that no row gives", "item_count", deletedCount)
	}
	return err
}

func (s *Sweeper) deleteOwnLeftovers(
	ctx context.Context, addEvents func(context.Context, ...*genpinv1.Event) error,
) (deletedCount int, err error) {
	var lastDeleted mapping.Key
	var ownedDigests []mapping.KeyDigest
	err = s.listItems(ctx, func(key mapping.Key, _ uint64) error {
		isOwned := s.owned.Contains(key)
		if isOwned {
			ownedDigests = append(ownedDigests, key.GetDigest())
		}
		if !s.stored.isLeftover(key.GetStoredKey()) {
			return nil
		}
		if !isOwned {
			return fmt.Errorf("the cluster has %s, whose id fits the mapping, but which no row gives and stream %q is not known to have written; "+
				"give the mapping's ids their own prefix, or pass --replace-existing-items to delete all such items", key, s.sink.Mapping.Name)
		}
		deletedCount++
		lastDeleted = key
		return addEvents(ctx, key.NewDelete())
	})
	if err == nil && deletedCount > 0 && sumDistinctDigests(ownedDigests) != s.savedDigest {
		return 0, fmt.Errorf("the items whose ids fit the mapping are not those that stream %q has saved: an erasure or a delete has removed some whose rows "+
			"stayed, or another producer has added some, which may be among the %d that no row gives, such as %s; move any such producer's items "+
			"to other ids, and pass --replace-existing-items to delete all that no row gives",
			s.sink.Mapping.Name, deletedCount, lastDeleted)
	}
	return deletedCount, err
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
