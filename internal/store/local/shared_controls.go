package local

import (
	"fmt"
	"math"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A control has the whole schema, and all shards get the same one. So a commit logs its controls once, before the records of
// its shards, as a CommitBatch of controlRecordShard. A shard's slice has repeats_control instead. A checkpoint's position
// is never inside a commit, so every record that is replayed has the record of its controls.
const controlRecordShard = math.MaxUint32

// sharedControls has the controls of one commit, each in a slice with only its generation. The zero value is empty.
type sharedControls []*genpinv1.GenerationSlice

func (c sharedControls) findControl(generation uint64) *genpinv1.StoreControl {
	for _, slice := range c {
		if slice.Generation == generation {
			return slice.Control
		}
	}
	return nil
}

// extractControls returns what to log for batch, which it does not modify.
func (c *sharedControls) extractControls(batch *genpinv1.CommitBatch) *genpinv1.CommitBatch {
	logged := batch
	for index, slice := range batch.Slices {
		// Only a control of format.V4 has digests. They differ between shards, and can be too many for one record.
		if slice.Control == nil || len(slice.Control.ErasedKeyDigests) > 0 {
			continue
		}
		if shared := c.findControl(slice.Generation); shared == nil {
			*c = append(*c, &genpinv1.GenerationSlice{Generation: slice.Generation, Control: slice.Control})
		} else if shared != slice.Control {
			continue
		}
		if logged == batch {
			logged = &genpinv1.CommitBatch{
				HistoryId: batch.HistoryId, AfterGeneration: batch.AfterGeneration, ThroughGeneration: batch.ThroughGeneration,
				Floor: batch.Floor, Slices: slices.Clone(batch.Slices), Shard: batch.Shard,
			}
		}
		logged.Slices[index] = &genpinv1.GenerationSlice{
			Generation: slice.Generation, LiveMutations: slice.LiveMutations, BackfillMutations: slice.BackfillMutations, RepeatsControl: true,
		}
	}
	return logged
}

// insertControls is the inverse of extractControls.
func (c sharedControls) insertControls(batch *genpinv1.CommitBatch) error {
	for _, slice := range batch.Slices {
		if !slice.RepeatsControl {
			continue
		}
		if slice.Control = c.findControl(slice.Generation); slice.Control == nil {
			return fmt.Errorf("no record has the control of generation %d", slice.Generation)
		}
		slice.RepeatsControl = false
	}
	return nil
}

func (c sharedControls) prependRecord(records []logRecord) []logRecord {
	if len(c) == 0 {
		return records
	}
	data, _ := (&genpinv1.CommitBatch{Shard: new(uint32(controlRecordShard)), Slices: c}).MarshalVT() // It cannot fail for this message.
	return slices.Insert(records, 0, logRecord{data: data})
}

// decodeControlRecord returns no control for a malformed record, so insertControls fails for the shards that need one.
func decodeControlRecord(record []byte) sharedControls {
	var batch genpinv1.CommitBatch
	if batch.UnmarshalVT(record) != nil {
		return nil
	}
	return batch.Slices
}
