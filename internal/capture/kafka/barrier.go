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
	"golang.org/x/sync/errgroup"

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
	// leaders has an element for each partition, in any order. Those leaders have listed the offsets.
	leaders []kmsg.MetadataResponseTopicPartition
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
	// layout has the partitions of each topic as they were last described, or is nil after a failure.
	layout [][]kmsg.MetadataResponseTopicPartition
}

func (l *barrierLister) listBarrier(ctx context.Context, marker uint64) (_ *barrier, err error) {
	defer func() {
		if err != nil {
			l.layout = nil
		}
	}()
	b := &barrier{time: time.Now(), marker: marker, topics: make([]listedTopic, len(l.names))}
	isIndependent := l.tableCount == len(l.names)
	if isIndependent && l.layout != nil {
		l.listEarlierOffsets(ctx, b)
	}
	partitionCounts, err := l.describeTopics(ctx, b)
	if err != nil {
		return nil, err
	}
	// With transactions, a commit's time proves a marker, and a deposed leader has no new commit.
	if isIndependent && marker != 0 {
		if err := l.confirmLeaders(ctx); err != nil {
			return nil, err
		}
	}
	logCounts := make([]int, len(l.names))
	tableCounts := make([]int, len(l.names))
	grownCounts := make([]int, len(l.names))
	for index, count := range partitionCounts {
		if index == l.tableCount {
			logCounts[index] = count
		} else {
			tableCounts[index] = count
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

// describeTopics sets the ids of b and l.layout, and returns the number of partitions of each topic. It
// bypasses the client's cache.
func (l *barrierLister) describeTopics(ctx context.Context, b *barrier) ([]int, error) {
	request := kmsg.NewPtrMetadataRequest()
	for _, name := range l.names {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	response, err := request.RequestWith(ctx, l.getRequestor())
	if err != nil && l.layout != nil {
		// The client may not know that broker any more.
		return nil, fmt.Errorf("%w: connect to Kafka: %w", capture.ErrTransient, err)
	}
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
	l.layout = make([][]kmsg.MetadataResponseTopicPartition, len(l.names))
	for index, name := range l.names {
		described := describedByName[name]
		err := kerr.ErrorForCode(described.ErrorCode)
		isOptional := index > l.tableCount && errors.Is(err, kerr.TopicAuthorizationFailed)
		if err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) && !isOptional {
			return nil, fmt.Errorf("describe topic %s: %w", name, err)
		}
		for _, part := range described.Partitions {
			if part.Leader < 0 {
				return nil, fmt.Errorf("describe topic %s, partition %d: %w", name, part.Partition, kerr.LeaderNotAvailable)
			}
		}
		b.topics[index].id, b.topics[index].leaders = described.TopicID, described.Partitions
		counts[index] = len(described.Partitions)
		l.layout[index] = described.Partitions
	}
	return counts, nil
}

// listOffsets calls setOffsets with the offsets at timestamp of each topic that has a nonzero partition count. It asks
// the leaders of l.layout, because the client would ask any broker for them.
func (l *barrierLister) listOffsets(
	ctx context.Context, partitionCounts []int, timestamp int64, setOffsets func(topicIndex int, offsets []int64),
) error {
	requestByLeader := map[int32]*kmsg.ListOffsetsRequest{}
	offsetsByName := map[string][]int64{}
	for index, count := range partitionCounts {
		if count == 0 {
			continue
		}
		name := l.names[index]
		for _, described := range l.layout[index] {
			if requestByLeader[described.Leader] == nil {
				requestByLeader[described.Leader] = kmsg.NewPtrListOffsetsRequest()
			}
			request := requestByLeader[described.Leader]
			if len(request.Topics) == 0 || request.Topics[len(request.Topics)-1].Topic != name {
				request.Topics = append(request.Topics, kmsg.ListOffsetsRequestTopic{Topic: name})
			}
			part := kmsg.NewListOffsetsRequestTopicPartition()
			part.Partition = described.Partition
			part.CurrentLeaderEpoch = described.LeaderEpoch
			part.Timestamp = timestamp
			requested := &request.Topics[len(request.Topics)-1]
			requested.Partitions = append(requested.Partitions, part)
		}
		offsetsByName[name] = slices.Repeat([]int64{-1}, count)
		setOffsets(index, offsetsByName[name])
	}
	var group errgroup.Group
	for leaderID, request := range requestByLeader {
		group.Go(func() error { return l.requestOffsets(ctx, leaderID, request, offsetsByName) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for name, offsets := range offsetsByName {
		if slices.Min(offsets) < 0 {
			return fmt.Errorf("%w: the brokers did not list all offsets of topic %s", capture.ErrTransient, name)
		}
	}
	return nil
}

// requestOffsets sets the elements of offsetsByName for the partitions of request.
func (l *barrierLister) requestOffsets(
	ctx context.Context, leaderID int32, request *kmsg.ListOffsetsRequest, offsetsByName map[string][]int64,
) error {
	response, err := request.RequestWith(ctx, l.client.Broker(int(leaderID)))
	if err != nil {
		return fmt.Errorf("%w: list the offsets of the topics at broker %d: %w", capture.ErrTransient, leaderID, err)
	}
	for _, listed := range response.Topics {
		for _, part := range listed.Partitions {
			if err := kerr.ErrorForCode(part.ErrorCode); err != nil {
				// The leader or its epoch has changed since the description.
				if errors.Is(err, kerr.FencedLeaderEpoch) {
					err = kerr.NotLeaderForPartition
				}
				return fmt.Errorf("list the offsets of topic %s, partition %d: %w", listed.Topic, part.Partition, err)
			}
			if offsets := offsetsByName[listed.Topic]; uint(part.Partition) < uint(len(offsets)) {
				offsets[part.Partition] = part.Offset
			}
		}
	}
	return nil
}
