package erasure

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	scanChunkBytes = 256 << 10
	lookupRowLimit = 1024
	lookupsPerCall = 256
)

// scanShard calls visit with the newest version of every row of backend.
func scanShard(ctx context.Context, backend storekit.Backend, visit func(*storekit.Version)) error {
	snapshot, err := backend.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var chunk []byte
	var previous storekit.Version
	for isLast := false; !isLast; {
		if chunk, isLast, err = snapshot.AppendChunk(chunk[:0], scanChunkBytes); err != nil {
			return err
		}
		err := storekit.VisitVersions(chunk, func(version storekit.Version) error {
			isOlder := bytes.Equal(version.Subkey, previous.Subkey) && bytes.Equal(version.Key, previous.Key)
			previous = version
			if !isOlder {
				visit(&previous)
			}
			return nil
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		previous.Key = bytes.Clone(previous.Key)
		previous.Subkey = bytes.Clone(previous.Subkey)
	}
	return nil
}

// readRows calls visit with each row that lookups select at generation. A scan leaves out the empty subkey, which neither
// an entity's features nor an owner's documents have.
func readRows(
	ctx context.Context, backend storekit.Backend, generation uint64, lookups iter.Seq[storekit.Lookup], visit func(*storekit.Version),
) error {
	var group []storekit.Lookup
	for lookup := range lookups {
		lookup.Generation = generation
		if group = append(group, lookup); len(group) < lookupsPerCall {
			continue
		}
		if err := readGroup(ctx, backend, group, visit); err != nil {
			return err
		}
		group = group[:0]
	}
	if len(group) == 0 {
		return nil
	}
	return readGroup(ctx, backend, group, visit)
}

// readGroup makes one call for lookups, and further ones for each result that is incomplete or did not fit the response.
func readGroup(ctx context.Context, backend storekit.Backend, lookups []storekit.Lookup, visit func(*storekit.Version)) error {
	results, err := runLookups(ctx, backend, lookups)
	if err != nil {
		return err
	}
	var version storekit.Version
	for index, result := range results {
		lookup := lookups[index]
		for {
			for _, row := range result.Rows {
				version.Mutation = storekit.Mutation{Key: lookup.Key, Subkey: row.Subkey, Value: row.Value}
				version.Generation = row.WrittenGeneration
				visit(&version)
				lookup.ScanAfter = row.Subkey
			}
			if result.Error == nil && !result.HasMore {
				break
			}
			if result, err = runLookup(ctx, backend, lookup); err != nil {
				return err
			}
		}
	}
	return nil
}

// runLookup returns a result without an error.
func runLookup(ctx context.Context, backend storekit.Backend, lookup storekit.Lookup) (*genpinv1.LookupResult, error) {
	results, err := runLookups(ctx, backend, []storekit.Lookup{lookup})
	if err != nil {
		return nil, err
	}
	if failure := results[0].Error; failure != nil {
		return nil, fmt.Errorf("a lookup has failed: %v", failure)
	}
	return results[0], nil
}

func runLookups(ctx context.Context, backend storekit.Backend, lookups []storekit.Lookup) ([]*genpinv1.LookupResult, error) {
	var results storekit.Results
	var response genpinv1.StoreReadResponse
	if err := backend.Lookup(ctx, lookups, &results); err != nil {
		return nil, err
	}
	if err := response.UnmarshalVTUnsafe(results.Buffer); err != nil {
		return nil, err
	}
	if len(response.Lookups) != len(lookups) {
		return nil, fmt.Errorf("the backend has returned %d results for %d lookups", len(response.Lookups), len(lookups))
	}
	return response.Lookups, nil
}
