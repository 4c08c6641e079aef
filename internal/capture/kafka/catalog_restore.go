package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture"
)

// restoreCatalog reads the last catalog of the checkpoint again, unless its topic has lost that record.
func (a *attempt) restoreCatalog(ctx context.Context, c *converter, first *barrier) error {
	state, index := &a.transactions.positions.Catalog, len(a.topics)-1
	listed := first.topics[index]
	if !state.isLost() || int(state.Partition) >= len(listed.startOffsets) || state.Offset < listed.startOffsets[state.Partition] {
		return nil
	}
	start := map[string]map[int32]kgo.Offset{a.topics[index].name: {state.Partition: kgo.NoResetOffset().At(state.Offset)}}
	client, err := kgo.NewClient(append(slices.Clip(a.clientOptions), kgo.ConsumePartitions(start))...)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	fetches := client.PollRecords(ctx, 1)
	if err := fetches.Err(); errors.Is(err, kerr.OffsetOutOfRange) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: read %s: %w", capture.ErrTransient, describeRecord(a.topics[index].name, state.Partition, state.Offset), err)
	}
	for source := range fetches.RecordsAll() {
		var heartbeat change
		if err := c.convertMessage(ctx, source, &heartbeat); err != nil && !isInvalid(err) {
			return err
		}
		// After compaction, this is a later record.
		if heartbeat.catalog != nil && heartbeat.logPosition == state.Position {
			state.last = heartbeat.catalog
		}
	}
	return nil
}
