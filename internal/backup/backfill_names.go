package backup

import (
	"context"
	"fmt"
	"strings"
)

// The object CLUSTER/outbox-0/HISTORY/GENERATION.names has the names of the backfills that began up to GENERATION.
const backfillNamesSuffix = ".names"

// StoreBackfillNames writes the result of encode as the object of generation unless that exists, and then removes the older objects.
func (r *SegmentRepository) StoreBackfillNames(ctx context.Context, generation uint64, encode func() ([]byte, error)) error {
	key := fmt.Sprintf("%s%020d%s", r.prefix, generation, backfillNamesSuffix)
	if exists, err := r.hasObject(ctx, key); exists || err != nil {
		return err
	}
	data, err := encode()
	if err != nil {
		return err
	}
	if err := r.writeBytes(ctx, key, data); err != nil {
		return err
	}
	keys, err := r.listKeys(ctx)
	for _, other := range keys {
		// A temporary file's name continues after the suffix.
		if err == nil && other < key && strings.Contains(strings.TrimPrefix(other, r.prefix), backfillNamesSuffix) {
			err = r.removeObject(ctx, other)
		}
	}
	return err
}

// ReadBackfillNames returns the bytes of the newest object, or nil if there is none.
func (r *SegmentRepository) ReadBackfillNames(ctx context.Context) ([]byte, error) {
	keys, err := r.listKeys(ctx)
	for _, key := range keys {
		if strings.HasSuffix(key, backfillNamesSuffix) {
			return r.readObject(ctx, key)
		}
	}
	return nil, err
}
