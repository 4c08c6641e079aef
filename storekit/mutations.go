package storekit

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// Mutation is a put or a delete: Key, Subkey, Value, Delete, and Backfill for a mutation of the open backfill.
type Mutation = mvcc.Mutation

// Version is a Mutation together with the Generation that applied it.
type Version = mvcc.Version

// AppendVersion appends the encoding of version to a checkpoint chunk.
func AppendVersion(chunk []byte, version Version) []byte {
	return mvcc.AppendChunkVersion(chunk, version)
}

// VisitVersions calls visit for each version of a checkpoint chunk. The slices of a version alias chunk.
func VisitVersions(chunk []byte, visit func(Version) error) error {
	return mvcc.DecodeChunk(chunk, visit)
}

// VisitMutations calls visit for each mutation of a generation, in the order in which they must be applied. The last
// write of a (key, subkey) wins. The slices of a mutation alias slice. It returns the first error.
func VisitMutations(slice *genpinv1.GenerationSlice, visit func(Mutation) error) error {
	if err := visitList(slice.LiveMutations, false, visit); err != nil {
		return err
	}
	return visitList(slice.BackfillMutations, true, visit)
}

func visitList(encoded []byte, isBackfill bool, visit func(Mutation) error) error {
	list := wire.Reader{Rest: encoded}
	for list.Next() {
		if list.Number != storewire.ListMutations {
			continue
		}
		mutation := Mutation{Backfill: isBackfill}
		fields := wire.Reader{Rest: list.Bytes}
		for fields.Next() {
			switch fields.Number {
			case storewire.MutationKey:
				mutation.Key = fields.Bytes
			case storewire.MutationSubkey:
				mutation.Subkey = fields.Bytes
			case storewire.MutationValue:
				mutation.Value = fields.Bytes
			case storewire.MutationDelete:
				mutation.Delete = fields.Integer != 0
			}
		}
		if err := fields.GetError(); err != nil {
			return fmt.Errorf("decode mutation: %w", err)
		}
		if err := visit(mutation); err != nil {
			return err
		}
	}
	if err := list.GetError(); err != nil {
		return fmt.Errorf("decode mutation list: %w", err)
	}
	return nil
}
