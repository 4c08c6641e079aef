package checkpoint

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// Digest identifies the rows that exist at a checkpoint's generation, by their keys, subkeys and generations. It depends neither
// on the order of the keys nor on what has been collected, so all checkpoints of one shard and generation have the same.
type Digest struct {
	RowCount, HashSum uint64
}

// Digester computes the Digest of the chunks of one checkpoint.
type Digester struct {
	digest Digest
	// droppedVectors has the names of the vectors whose rows may be removed without a mutation, and so do not count.
	droppedVectors map[string]bool
	// key and subkey are those of the previous version, if hasPrevious.
	key, subkey []byte
	hasPrevious bool
	buffer      []byte
}

// NewDigester returns the Digester of a checkpoint of shard that has state.
func NewDigester(shard *genpinv1.ShardIdentity, state *genpinv1.ReplicaState) *Digester {
	d := &Digester{droppedVectors: map[string]bool{}}
	if shard.Store == genpinv1.Store_STORE_DOCUMENT {
		for _, vector := range schema.ListVectors(state.Control.GetSchema()) {
			d.droppedVectors[vector.Name] = vector.Name != "" && vector.EndGeneration != 0
		}
	}
	return d
}

// AddChunk adds the next chunk. It fails if that is malformed.
func (d *Digester) AddChunk(chunk []byte) error {
	return storekit.VisitVersions(chunk, func(version storekit.Version) error {
		if d.hasPrevious && bytes.Equal(version.Subkey, d.subkey) && bytes.Equal(version.Key, d.key) {
			return nil
		}
		d.key, d.subkey, d.hasPrevious = append(d.key[:0], version.Key...), append(d.subkey[:0], version.Subkey...), true
		if version.Delete || d.droppedVectors[string(storewire.GetVectorName(version.Subkey))] {
			return nil
		}
		d.buffer = binary.AppendUvarint(binary.AppendUvarint(d.buffer[:0], version.Generation), uint64(len(d.key)))
		d.buffer = append(append(d.buffer, d.key...), d.subkey...)
		d.digest.RowCount++
		d.digest.HashSum += xxhash.Sum64(d.buffer)
		return nil
	})
}

// GetDigest returns the Digest of the chunks so far.
func (d *Digester) GetDigest() Digest { return d.digest }
