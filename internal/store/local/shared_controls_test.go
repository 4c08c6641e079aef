package local

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

// K1388
func TestSchemaIsLoggedAndDecodedOnceForAllShards(t *testing.T) {
	const shardCount, schemaBytes = 8, 64 << 10
	fs := vfs.NewMem()
	d := openDisk(t, fs, "/host", nil)
	backends := openShards(t, d, shardCount)
	commitControls := func(generation uint64, getControl func(shard int) *genpinv1.StoreControl) {
		var batches []*genpinv1.CommitBatch
		for shard := range backends {
			batch := newBatch(t, generation, 0, 1, nil)
			batch.Slices[0].Control = getControl(shard)
			batches = append(batches, batch)
		}
		commitBatches(t, d, backends, batches, 1)
	}
	restartHost := func() {
		closeDisk(t, d)
		d = openDisk(t, fs, "/host", nil)
		backends = openShards(t, d, shardCount)
	}
	control := &genpinv1.StoreControl{Schema: &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: strings.Repeat("g", schemaBytes)}}}}
	requireSharedSchema := func() {
		for _, b := range backends {
			require.True(t, proto.Equal(control, b.state.Control))
			require.Same(t, backends[0].state.Control.Schema, b.state.Control.Schema)
		}
	}

	commitControls(1, func(int) *genpinv1.StoreControl { return control })
	commitControls(2, func(int) *genpinv1.StoreControl { return nil })
	require.Less(t, d.GetLogByteCount(), uint64(2*schemaBytes))
	restartHost()
	requireSharedSchema()

	for _, b := range backends {
		require.NoError(t, b.writeCheckpoint(t.Context()))
	}
	restartHost()
	requireSharedSchema()

	commitControls(3, func(shard int) *genpinv1.StoreControl {
		return &genpinv1.StoreControl{OpenGeneration: uint64(1 + shard%2)}
	})
	restartHost()
	for shard, b := range backends {
		require.EqualValues(t, 1+shard%2, b.state.Control.OpenGeneration)
	}
}

func TestRecordWithoutItsControlIsCorrupt(t *testing.T) {
	batch := newBatch(t, 1, 0, 1, nil)
	batch.Slices[0].RepeatsControl = true
	_, _, err := loadRecords(t, encodeBatch(t, batch))
	require.ErrorIs(t, err, storekit.ErrCorrupt)
}
