package kafka

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// gapProbeDelay is how long a partition stays below its end offset, without a new record, before it is probed.
	gapProbeDelay = time.Second
	maxProbeBytes = 64 << 10
)

// gap is a range of offsets without records. Compaction leaves one at the end of a partition, as an empty batch. The
// client passes it without telling, so the partition would never seem to reach its end offset.
type gap struct {
	partition *partition
	topicID   [16]byte
	start     int64
	// end is start until a probe has found the gap.
	end int64
	// stableOffset is as in a chunk.
	stableOffset int64
}

// listStalledPartitions returns an empty gap for each partition that needs a probe.
func (a *attempt) listStalledPartitions() (stalled []gap) {
	for _, p := range a.partitions {
		switch {
		case !p.isHeadUnknown() || p.progressTime.IsZero():
			p.progressTime = a.barrierTime
		case a.barrierTime.Sub(p.progressTime) >= gapProbeDelay:
			p.progressTime = a.barrierTime
			stalled = append(stalled, gap{partition: p, topicID: p.topic.id, start: p.fetchedOffset, end: p.fetchedOffset})
		}
	}
	return stalled
}

// probeGaps sends the gaps that it finds among candidates.
func (a *attempt) probeGaps(ctx context.Context, candidates <-chan []gap, found chan<- gap) error {
	for {
		var stalled []gap
		select {
		case stalled = <-candidates:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, probed := range stalled {
			if probed.end, probed.stableOffset = a.findGapEnd(ctx, probed); probed.end > probed.start {
				select {
				case found <- probed:
				case <-ctx.Done():
				}
			}
		}
	}
}

// findGapEnd returns the offset after the empty batches at probed.start. The fetcher reports any failure.
func (a *attempt) findGapEnd(ctx context.Context, probed gap) (endOffset, stableOffset int64) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	name := probed.partition.topic.name
	part := kmsg.NewFetchRequestTopicPartition()
	part.Partition = probed.partition.index
	part.FetchOffset = probed.start
	part.PartitionMaxBytes = maxProbeBytes
	request := kmsg.NewPtrFetchRequest()
	request.IsolationLevel = 1
	request.Topics = []kmsg.FetchRequestTopic{
		{Topic: name, TopicID: probed.topicID, Partitions: []kmsg.FetchRequestTopicPartition{part}},
	}
	leaderID, _, err := a.client.PartitionLeader(name, part.Partition)
	if err != nil || leaderID < 0 {
		return probed.start, 0
	}
	response, err := request.RequestWith(ctx, a.client.Broker(int(leaderID)))
	if err != nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return probed.start, 0
	}
	options := kgo.ProcessFetchPartitionOpts{
		KeepControlRecords: true, Offset: probed.start, IsolationLevel: kgo.ReadCommitted(),
		Topic: name, Partition: part.Partition,
	}
	fetched, end := kgo.ProcessFetchPartition(options, &response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	if fetched.Err != nil || len(fetched.Records) > 0 {
		return probed.start, 0
	}
	return end, getStableOffset(&fetched)
}

// getStableOffset returns the end of the decided records as of fetched. Brokers before Kafka 0.11 give no last stable offset.
func getStableOffset(fetched *kgo.FetchPartition) int64 {
	if fetched.LastStableOffset < 0 {
		return fetched.HighWatermark
	}
	return fetched.LastStableOffset
}

// queueGap queues a change without events, unless the partition has advanced since the probe.
func (a *attempt) queueGap(found gap) error {
	p := found.partition
	if p.fetchedOffset != found.start {
		return nil
	}
	if found.end > p.consumed.offset {
		if err := a.acceptGap(p, max(found.start, p.consumed.offset), found.stableOffset); err != nil {
			return err
		}
	}
	return queueChanges(p, []change{{next: position{offset: found.end, leaderEpoch: -1}}})
}

// acceptGap returns an error if the missing record at offset may leave a previous value readable. With transactions,
// the counts show every loss.
func (a *attempt) acceptGap(p *partition, offset, stableOffset int64) error {
	p.hasLostRecords = true
	guard := &p.topic.tombstones
	if a.transactions != nil || guard.Retention == unlimitedRetention {
		return nil
	}
	// A record that has replaced the missing one may lie beyond the barriers so far, but the log cleaner reads only stable ones.
	p.replacementEnd = max(p.replacementEnd, stableOffset)
	p.topic.compactedRecord = describeRecord(p.topic.name, p.index, offset)
	return guard.checkGap(p.topic.compactedRecord, time.Now())
}

// checkMovableIDs returns an error if an item can pass between rows whose records have no order.
func checkMovableIDs(t *topic, fetched *chunk) error {
	if fetched.idOutsideKey == "" || fetched.keyOutsideIDs == "" || len(t.partitions) == 1 {
		return nil
	}
	return &permanentError{fmt.Errorf("an id uses column %q and not the key's column %q, so it can pass to a row in "+
		`another partition of topic %s, and Kafka does not say which record is newer; remove "independent_records", or let `+
		"the connector write a snapshot to a topic with one partition%s", fetched.idOutsideKey, fetched.keyOutsideIDs, t.name,
		startOverRemedy)}
}

// checkCompactedIDs returns an error if a record that a later one has replaced may have been the only one to delete an item.
func checkCompactedIDs(t *topic, idOutsideKey string) error {
	if t.compactedRecord == "" || idOutsideKey == "" {
		return nil
	}
	return &permanentError{fmt.Errorf("compaction has removed the record at %s, which may have had the previous value of "+
		"column %q, which is in an id; let the connector write a snapshot to a topic without compaction%s",
		t.compactedRecord, idOutsideKey, startOverRemedy)}
}
