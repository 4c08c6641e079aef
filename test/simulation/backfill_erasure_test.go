package simulation_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/test/erasure/planted"
)

// staleChunks are what a backfill of each of storeNames has read before the erasure of planted.EntityID.
var staleChunks = []string{
	`{"put_features": {"entity_id": "planted-entity", "group": "profile", "values": {"name": "planted-name"}}}`,
	`{"put_node": {"id": "planted-entity", "type": "customer"}}
{"put_edge": {"source_id": "other", "type": "likes", "target_id": "planted-entity"}}
{"put_key": {"name": "phone", "value": "kept-phone", "entity_id": "planted-entity"}}`,
	`{"put_own_document": {"owner_id": "planted-entity", "document": {"id": "note", "text": "planted-own", "vector": [1, 0]}}}`,
}

// listAllItems returns the items of all stores at generation or later, as text.
func (e erasureTest) listAllItems(generation uint64) (items []string) {
	e.WaitUntil(erasureDeadline, func(ctx context.Context) error {
		items = nil
		for index := range storeNames {
			err := e.Client.ListItems(ctx, genpinv1.Store(index+1), generation, func(item *genpinv1.Item) error {
				items = append(items, item.String())
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	return items
}

// The exclusions must survive a restart, a split and a restore, be no items, and leave the files after the backfill.
func TestBackfillsSkipAnErasedEntity(t *testing.T) {
	t.Parallel()
	for seed, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			runErasureTest(t, uint64(seed+1), engine, func(e erasureTest) {
				var exclusionKeys []string
				for index, store := range storeNames {
					state, err := e.Client.BeginBackfill(e.T.Context(), genpinv1.Store(index+1), store)
					require.NoError(e.T, err)
					exclusionKeys = append(exclusionKeys, string(storewire.GetExclusionKey(state.BeginGeneration)))
				}
				expected := e.listAllItems(e.eraseValues())
				require.NotContains(e.T, strings.Join(expected, ""), planted.EntityID)
				for index, store := range storeNames {
					require.NoError(e.T, e.readFiles().CheckPresent("/"+store+"-", exclusionKeys[index:index+1]))
				}

				e.CutPower("store")
				e.EraseDisks("feature-0-1", "graph-0-1", "document-0-1")
				e.Start("all")
				startSplits(e.Cluster, 1, storeNames...)
				waitForSplits(e.Cluster, 1, storeNames...)
				for index, store := range storeNames {
					e.WaitForOutput("backfill --store "+store+" --name "+store+" -", staleChunks[index]+"\n{\"end\":true}\n", "")
				}
				receipt, err := e.Client.Erase(e.T.Context(), "nobody")
				require.NoError(e.T, err)
				require.ElementsMatch(e.T, expected, e.listAllItems(receipt.Generation))

				e.requireErased(receipt.Generation, 2*erasureDeadline)
				for index, store := range storeNames {
					require.Empty(e.T, e.readFiles().FindValue("/"+store+"-", exclusionKeys[index]))
				}
			})
		})
	}
}
