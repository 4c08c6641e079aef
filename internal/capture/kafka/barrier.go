package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/bilmora/genpin/internal/capture"
)

// The timestamps with which ListOffsets asks for the ends of a partition.
const (
	endTimestamp   = -1
	startTimestamp = -2
)

// barrier is a listing of the topics. Every record that a broker had acknowledged at time is below its end offsets.
// The end of the transaction topic was listed before the others.
type barrier struct {
	time time.Time
	// marker was created before time, or is 0.
	marker uint64
	// topics has an element for each topic of the attempt.
	topics []listedTopic
	// retentions has an element for each topic if the records are independent. They were read after configurationTime,
	// which is the time of this barrier or of an earlier one.
	retentions        []tombstoneRetention
	configurationTime time.Time
}

// listedTopic has no offsets if the topic does not exist.
type listedTopic struct {
	id [16]byte
	// endOffsets are the high watermarks. A committed record can be above the last stable offset, behind another
	// producer's open transaction.
	endOffsets []int64
	// startOffsets is nil unless the topic has more partitions than in the previous barrier.
	startOffsets []int64
	// earlierOffsets are the high watermarks of some partitions from before the listing of any endOffsets, or of the
	// partitions, began. So a record below them is older than one that is not below endOffsets, in any partition.
	earlierOffsets []int64
}

// barrierLister lists barriers for one goroutine.
type barrierLister struct {
	client *kgo.Client
	// names are those of the topics. The first tableCount are those of tables.
	names      []string
	tableCount int
	previous   *barrier
}

func (l *barrierLister) listBarrier(ctx context.Context, marker uint64) (*barrier, error) {
	b := &barrier{time: time.Now(), marker: marker, topics: make([]listedTopic, len(l.names))}
	isIndependent := l.tableCount == len(l.names)
	if isIndependent && l.previous != nil {
		l.listEarlierOffsets(ctx, b)
	}
	partitionCounts, err := l.describeTopics(ctx, b)
	if err != nil {
		return nil, err
	}
	logCounts := make([]int, len(l.names))
	tableCounts := make([]int, len(l.names))
	grownCounts := make([]int, len(l.names))
	for index, count := range partitionCounts {
		if index < l.tableCount {
			tableCounts[index] = count
		} else {
			logCounts[index] = count
		}
		if l.previous == nil || count > len(l.previous.topics[index].endOffsets) {
			grownCounts[index] = count
		}
	}
	setStarts := func(index int, offsets []int64) { b.topics[index].startOffsets = offsets }
	setEnds := func(index int, offsets []int64) { b.topics[index].endOffsets = offsets }
	if err := l.listOffsets(ctx, grownCounts, startTimestamp, setStarts); err != nil {
		return nil, err
	}
	if err := l.listOffsets(ctx, logCounts, endTimestamp, setEnds); err != nil {
		return nil, err
	}
	if err := l.listOffsets(ctx, tableCounts, endTimestamp, setEnds); err != nil {
		return nil, err
	}
	hasGrown := slices.Max(grownCounts) > 0
	switch {
	case !isIndependent:
	case l.previous != nil && !hasGrown && b.time.Sub(l.previous.configurationTime) < configurationInterval:
		b.retentions, b.configurationTime = l.previous.retentions, l.previous.configurationTime
	default:
		b.configurationTime = b.time
		if b.retentions, err = l.describeRetentions(ctx); err != nil {
			return nil, err
		}
	}
	l.previous = b
	return b, nil
}

// listEarlierOffsets sets none after a failure. The rest of the listing names the cause, such as a deleted topic.
func (l *barrierLister) listEarlierOffsets(ctx context.Context, b *barrier) {
	counts := make([]int, len(l.names))
	for index, listed := range l.previous.topics {
		counts[index] = len(listed.endOffsets)
	}
	listed := make([][]int64, len(l.names))
	if l.listOffsets(ctx, counts, endTimestamp, func(index int, offsets []int64) { listed[index] = offsets }) == nil {
		for index, offsets := range listed {
			b.topics[index].earlierOffsets = offsets
		}
	}
}

// describeTopics sets the ids of b, and returns the number of partitions of each topic. It
// bypasses the client's cache.
func (l *barrierLister) describeTopics(ctx context.Context, b *barrier) ([]int, error) {
	request := kmsg.NewPtrMetadataRequest()
	for _, name := range l.names {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	response, err := request.RequestWith(ctx, l.client)
	if err != nil {
		return nil, fmt.Errorf("connect to Kafka: %w", err)
	}
	describedByName := map[string]kmsg.MetadataResponseTopic{}
	for _, described := range response.Topics {
		if described.Topic != nil {
			describedByName[*described.Topic] = described
		}
	}
	counts := make([]int, len(l.names))
	for index, name := range l.names {
		described := describedByName[name]
		if err := kerr.ErrorForCode(described.ErrorCode); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
			return nil, fmt.Errorf("describe topic %s: %w", name, err)
		}
		b.topics[index].id = described.TopicID
		counts[index] = len(described.Partitions)
	}
	return counts, nil
}

// listOffsets calls setOffsets with the offsets at timestamp of each topic that has a nonzero partition count.
func (l *barrierLister) listOffsets(
	ctx context.Context, partitionCounts []int, timestamp int64, setOffsets func(topicIndex int, offsets []int64),
) error {
	request := kmsg.NewPtrListOffsetsRequest()
	offsetsByName := map[string][]int64{}
	missingCount := 0
	for index, count := range partitionCounts {
		if count == 0 {
			continue
		}
		requested := kmsg.ListOffsetsRequestTopic{Topic: l.names[index]}
		for partitionIndex := range int32(count) {
			part := kmsg.NewListOffsetsRequestTopicPartition()
			part.Partition = partitionIndex
			part.Timestamp = timestamp
			requested.Partitions = append(requested.Partitions, part)
		}
		request.Topics = append(request.Topics, requested)
		offsetsByName[requested.Topic] = make([]int64, count)
		setOffsets(index, offsetsByName[requested.Topic])
		missingCount += count
	}
	if missingCount == 0 {
		return nil
	}
	response, err := request.RequestWith(ctx, l.client)
	if err != nil {
		return fmt.Errorf("list the offsets of the topics: %w", err)
	}
	for _, listed := range response.Topics {
		for _, part := range listed.Partitions {
			if err := kerr.ErrorForCode(part.ErrorCode); err != nil {
				return fmt.Errorf("list the offsets of topic %s, partition %d: %w", listed.Topic, part.Partition, err)
			}
			if offsets := offsetsByName[listed.Topic]; uint(part.Partition) < uint(len(offsets)) && part.Offset >= 0 {
				offsets[part.Partition] = part.Offset
				missingCount--
			}
		}
	}
	if missingCount != 0 {
		return fmt.Errorf("%w: the brokers did not list the offsets of %d partitions", capture.ErrTransient, missingCount)
	}
	return nil
}
