package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
)

// permanentError ends every attempt of the process. A later one might miss a loss, such as a truncation that new records
// have covered.
type permanentError struct{ error }

func newTruncationError(p *partition, endOffset int64) error {
	return &permanentError{fmt.Errorf("topic %s, partition %d was truncated to offset %d after capture had read up to %d%s",
		p.topic.name, p.index, endOffset, p.committed.offset, startOverRemedy)}
}

// checkTopics returns an error if a topic of the first barrier of an attempt cannot be read.
func (a *attempt) checkTopics(first *barrier) error {
	for index, t := range a.topics {
		listed := first.topics[index]
		isTransactionTopic := index == len(a.Mapping.Tables)
		switch {
		case len(listed.endOffsets) > 0 || len(t.partitions) > 0:
		case isTransactionTopic:
			return fmt.Errorf("topic %s does not exist, so capture cannot tell Debezium's transactions apart; start the "+
				"connector with provide.transaction.metadata=true, notification.enabled.channels=sink and "+
				`notification.sink.topic.name=%[1]s, or set "independent_records: true" under "debezium" if no two records `+
				"need to become visible together", t.name)
		case a.Mapping.Debezium == nil:
			return fmt.Errorf("topic %s does not exist", t.name)
		case a.Mapping.Debezium.IndependentRecords:
			return fmt.Errorf("topic %s does not exist; create it if its table is empty", t.name)
		}
		if first.retentions != nil && first.retentions[index] == unknownRetention && len(listed.endOffsets) > 0 {
			a.Logger.Warn("cannot describe the topic's configuration, so a gap in its offsets will stop capture; "+
				"allow its user DescribeConfigs", "topic", t.name)
		}
		if err := checkOffsets(t, listed); err != nil {
			return err
		}
	}
	return nil
}

// checkIdentity returns an error unless listed is the topic that has been read.
func checkIdentity(t *topic, id [16]byte, partitionCount int) error {
	hasOtherID := id != t.id && id != [16]byte{} && t.id != [16]byte{}
	if hasOtherID || partitionCount < len(t.partitions) {
		return fmt.Errorf("topic %s was deleted or created anew after capture had read it%s", t.name, startOverRemedy)
	}
	return nil
}

// checkOffsets returns an error unless each saved offset of t is within its partition.
func checkOffsets(t *topic, listed listedTopic) error {
	if err := checkIdentity(t, listed.id, len(listed.endOffsets)); err != nil {
		return err
	}
	for index, p := range t.partitions {
		switch offset := p.committed.offset; {
		case offset < listed.startOffsets[index] && t.hasMessages:
			p.committed = position{offset: listed.startOffsets[index], leaderEpoch: -1}
			p.consumed = p.committed
		case offset < listed.startOffsets[index]:
			return newLossError(t, index, offset, listed.startOffsets[index])
		case offset > listed.endOffsets[index]:
			return newTruncationError(p, listed.endOffsets[index])
		case p.settledOffset < listed.startOffsets[index] && len(listed.endOffsets) > 1:
			return fmt.Errorf("the records at offsets %d to %d of topic %s, partition %d were deleted while capture still "+
				"had to compare their keys with those of other partitions%s", p.settledOffset, listed.startOffsets[index]-1,
				t.name, index, startOverRemedy)
		}
		p.settledOffset = max(p.settledOffset, listed.startOffsets[index])
	}
	return nil
}

func newLossError(t *topic, partitionIndex int, offset, startOffset int64) error {
	return fmt.Errorf("the records at offsets %d to %d of topic %s, partition %d were deleted before capture read them%s",
		offset, startOffset-1, t.name, partitionIndex, startOverRemedy)
}

// applyBarrier sets the end offsets of b, and adds its new partitions to the topics.
func (a *attempt) applyBarrier(b *barrier) error {
	for index, t := range a.topics {
		listed := b.topics[index]
		if err := checkIdentity(t, listed.id, len(listed.endOffsets)); err != nil {
			return err
		}
		if index == len(a.Mapping.Tables) && len(listed.endOffsets) != 1 {
			return fmt.Errorf("topic %s has %d partitions; it needs exactly 1, which gives the order of the transactions",
				t.name, len(listed.endOffsets))
		}
		if err := a.addPartitions(t, listed); err != nil {
			return err
		}
		for partitionIndex, p := range t.partitions {
			// A position after a gap has no epoch that confirmPositions could check. Only a confirmed leader is believed.
			isUnconfirmable := p.committed.leaderEpoch < 0 && b.marker != 0 && a.transactions == nil
			if endOffset := listed.endOffsets[partitionIndex]; isUnconfirmable && endOffset < min(p.endOffset, p.committed.offset) {
				return newTruncationError(p, endOffset)
			}
			p.endOffset = listed.endOffsets[partitionIndex]
		}
		if b.retentions != nil {
			t.tombstones.observeRetention(b.retentions[index])
		}
	}
	a.barrierTime = b.time
	return nil
}

// maxEarlierMessageCount bounds what a running stream reads from before it first follows the topic of logical messages.
const maxEarlierMessageCount = 16

func (a *attempt) addPartitions(t *topic, listed listedTopic) error {
	isNewTopic := len(t.partitions) == 0
	for index := len(t.partitions); index < len(listed.endOffsets); index++ {
		startOffset := listed.startOffsets[index]
		switch {
		case t.hasMessages && isNewTopic && a.positions.Applied != 0:
			// The messages so far may be those of days, and precede the applied commit.
			startOffset = max(startOffset, listed.endOffsets[index]-maxEarlierMessageCount)
		case startOffset == 0 || t.hasMessages:
		case a.Mapping.GetTransactionTopic() != "" && a.positions.Applied == 0:
			// The stream begins with a snapshot, and its counts and those of the ENDs show every loss.
		case a.Mapping.GetTransactionTopic() != "":
			return newLossError(t, index, 0, startOffset)
		case !isNewTopic:
			return newLossError(t, index, 0, startOffset)
		default:
			a.Logger.Warn("reading a partition whose first records were deleted",
				"topic", t.name, "partition", index, "start_offset", startOffset)
		}
		t.id = listed.id
		t.addPartition(position{offset: startOffset, leaderEpoch: -1})
		t.partitions[index].hasLostRecords = startOffset > 0
	}
	return nil
}

// startPartitions makes the client fetch the partitions that it does not fetch yet.
func (a *attempt) startPartitions() {
	offsets := map[string]map[int32]kgo.Offset{}
	for index, t := range a.topics {
		for _, p := range t.partitions[a.startedCounts[index]:] {
			if offsets[t.name] == nil {
				offsets[t.name] = map[int32]kgo.Offset{}
			}
			start := p.committed
			if p.settledOffset < start.offset {
				start = position{offset: p.settledOffset, leaderEpoch: -1}
			}
			p.fetchedOffset = start.offset
			offsets[t.name][p.index] = kgo.NoResetOffset().At(start.offset).WithEpoch(start.leaderEpoch)
			a.partitions = append(a.partitions, p)
		}
		a.startedCounts[index] = len(t.partitions)
	}
	if len(offsets) > 0 {
		a.client.AddConsumePartitions(offsets)
	}
}

// The records that wait for other partitions share maxQueuedBytes, but each partition may have minPartitionBytes.
const (
	maxQueuedBytes    = 128 << 20
	minPartitionBytes = 1 << 20
)

// limitQueues pauses the partitions whose queues are full, and resumes those whose queues are half empty.
func (a *attempt) limitQueues() {
	maxBytes := max(maxQueuedBytes/max(len(a.partitions), 1), minPartitionBytes)
	for _, p := range a.partitions {
		switch {
		case !p.isPaused && p.queuedBytes > maxBytes:
			p.isPaused = true
			a.client.PauseFetchPartitions(map[string][]int32{p.topic.name: {p.index}})
		case p.isPaused && p.queuedBytes <= maxBytes/2:
			p.isPaused = false
			a.client.ResumeFetchPartitions(map[string][]int32{p.topic.name: {p.index}})
		}
	}
}
