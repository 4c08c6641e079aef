package kafka

import (
	"context"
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
			if probed.end = a.findGapEnd(ctx, probed); probed.end > probed.start {
				select {
				case found <- probed:
				case <-ctx.Done():
				}
			}
		}
	}
}

// findGapEnd returns the offset after the empty batches at probed.start. The fetcher reports any failure.
func (a *attempt) findGapEnd(ctx context.Context, probed gap) int64 {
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
		return probed.start
	}
	response, err := request.RequestWith(ctx, a.client.Broker(int(leaderID)))
	if err != nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return probed.start
	}
	options := kgo.ProcessFetchPartitionOpts{
		KeepControlRecords: true, Offset: probed.start, IsolationLevel: kgo.ReadCommitted(),
		Topic: name, Partition: part.Partition,
	}
	fetched, end := kgo.ProcessFetchPartition(options, &response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	if fetched.Err != nil || len(fetched.Records) > 0 {
		return probed.start
	}
	return end
}

// queueGap queues a change without events, unless the partition has advanced since the probe.
func queueGap(found gap) {
	if p := found.partition; p.fetchedOffset == found.start {
		p.push([]change{{next: position{offset: found.end, leaderEpoch: -1}}})
	}
}
